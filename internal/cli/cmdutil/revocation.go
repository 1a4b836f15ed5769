package cmdutil

import (
	"context"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/ops/adminclient"
)

// revocationAccess implements backup.RevocationAccess.
type revocationAccess struct{ admin adminclient.Client }

func (r revocationAccess) FetchStatus(ctx context.Context) (*twinkvv1.Status, error) {
	current, _, err := r.admin.FetchStatus(ctx)
	return current, err
}

func (r revocationAccess) RevokeNames(ctx context.Context, names []string) (lackingNodes []string, isRetryable bool, err error) {
	_, lackingNodes, err = r.admin.RevokeNames(ctx, names)
	return lackingNodes, GetExitCode(err) == ExitUnreachable, err
}
