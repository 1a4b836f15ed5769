package backup

import (
	"context"
	"fmt"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
)

// RevocationAccess reads and extends the revoked certificate names of a cluster.
type RevocationAccess interface {
	// FetchStatus needs no controller leader. It fails only while no node answers.
	FetchStatus(context.Context) (*twinkvv1.Status, error)
	// RevokeNames returns the processes that have not confirmed the revocation.
	RevokeNames(ctx context.Context, names []string) (lackingNodes []string, isRetryable bool, err error)
}

// revocationList is the part of a manifest that keeps a restore from making a revoked certificate valid again.
type revocationList struct {
	// ClusterName is that in the certificates. A cluster with another name accepts none of them anyway.
	ClusterName string   `json:"cluster_name"`
	Names       []string `json:"names"`
}

func (f *nodeCaller) fetchStatus(ctx context.Context) (current *twinkvv1.Status, err error) {
	err = f.options.retryAttempts(ctx, func() (_ bool, err error) {
		current, err = f.Revocations.FetchStatus(ctx)
		return true, err
	})
	if err != nil {
		return nil, fmt.Errorf("read the revoked names: %w", err)
	}
	return current, nil
}

// fetchRevocations returns nil if the cluster has none, or if its version still allows a return to an earlier program.
func (f *nodeCaller) fetchRevocations(ctx context.Context) (*revocationList, error) {
	if f.Revocations == nil {
		return nil, nil
	}
	current, err := f.fetchStatus(ctx)
	names := current.GetSettings().GetRevokedNames()
	if len(names) == 0 {
		return nil, err
	}
	if current.ClusterVersion >= uint32(version.V6) {
		return &revocationList{ClusterName: current.ClusterName, Names: names}, nil
	}
	if f.options.ReportWarning != nil {
		f.options.ReportWarning(fmt.Errorf("the backup omits %d revoked names, because the upgrade is not known to be finalized; "+
			"revoke them again after a restore", len(names)))
	}
	return nil, nil
}

// restoreRevocations returns the names of whole that the cluster lacked. A revocation is permanent, so the restored snapshot and
// the prefix are irrelevant.
func (f *nodeCaller) restoreRevocations(ctx context.Context, whole *chain) (names []string, err error) {
	namesByCluster := map[string][]string{}
	for _, backup := range whole.backups {
		if list := backup.Revocations; list != nil {
			namesByCluster[list.ClusterName] = append(namesByCluster[list.ClusterName], list.Names...)
		}
	}
	if len(namesByCluster) == 0 {
		return nil, nil
	}
	current, err := f.fetchStatus(ctx)
	if err != nil {
		return nil, err
	}
	names = topology.MakeNameList(current.Settings.GetRevokedNames()).ListMissing(namesByCluster[current.ClusterName])
	if len(names) == 0 {
		return nil, nil
	}
	var lackingNodes []string
	err = f.options.retryAttempts(ctx, func() (isRetryable bool, err error) {
		lackingNodes, isRetryable, err = f.Revocations.RevokeNames(ctx, names)
		return isRetryable, err
	})
	if err != nil {
		return nil, fmt.Errorf("no key was changed, because the revoked names of the backup could not be restored: %w", err)
	}
	if len(lackingNodes) > 0 && f.options.ReportWarning != nil {
		f.options.ReportWarning(fmt.Errorf("%q accept the revoked names of the backup until they reach a controller", lackingNodes))
	}
	return names, nil
}
