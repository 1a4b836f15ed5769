package controlpb

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/core/topology"
)

// CheckCaller returns a gRPC status error if certificateName, that of an AdminRequest, is among revokedNames. The forwarding
// node may not know of the revocation.
func CheckCaller(certificateName string, revokedNames topology.NameList) error {
	if revokedNames.Contains(certificateName) {
		return status.Errorf(codes.PermissionDenied, "permission denied: certificate name=%q is revoked", certificateName)
	}
	return nil
}
