package controlpb

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ParseLossConfirmation reports whether the operator has confirmed a loss of data by typing the cluster's name.
func ParseLossConfirmation(clusterName, confirmation string) (bool, error) {
	if confirmation != "" && confirmation != clusterName {
		return false, status.Errorf(codes.InvalidArgument,
			"the confirmation of data loss names cluster %q, but this is %q", confirmation, clusterName)
	}
	return confirmation != "", nil
}
