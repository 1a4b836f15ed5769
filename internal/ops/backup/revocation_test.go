package backup

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/version"
)

type fixedStatusAccess struct {
	RevocationAccess
	status *twinkvv1.Status
}

func (a fixedStatusAccess) FetchStatus(context.Context) (*twinkvv1.Status, error) {
	return a.status, nil
}

func TestBackupHasRevokedNamesOnlyAfterFinalization(t *testing.T) {
	for _, clusterVersion := range []version.Version{0, version.V5, version.V6} {
		for _, isStale := range []bool{false, true} {
			current := &twinkvv1.Status{ClusterVersion: uint32(clusterVersion), Settings: &twinkvv1.Settings{RevokedNames: []string{"former"}}}
			if isStale {
				controlpb.RedactStatus(current)
			}
			var caller nodeCaller
			var warning error
			caller.Revocations, caller.options.ReportWarning = fixedStatusAccess{status: current}, func(err error) { warning = err }
			list, err := caller.fetchRevocations(t.Context())
			require.NoError(t, err)
			require.Equal(t, clusterVersion == version.V6, list != nil, "clusterVersion=%d isStale=%t", clusterVersion, isStale)
			require.Equal(t, list == nil, warning != nil)
		}
	}
}
