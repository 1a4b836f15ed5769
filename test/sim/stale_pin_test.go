package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/failover"
)

func TestRequestAnsweredInSyncPinsNoLaterWrite(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		syncWrite := u.runOperation(u.NewPut(u.currentShard, 0).RequireBothSites())
		u.startUnevenReplication(west)
		u.runOperation(u.NewPut(u.cutShard, 0))
		u.runOperation(u.NewPut(u.currentShard, 0))
		u.fencePrimary()
		report, err := u.promoteConsistently(failover.PromoteOptions{})
		require.NoError(t, err)
		require.True(t, report.Consistent)
		require.Equal(t, syncWrite.Response.Result.Version, u.getVersion(0))
	})
}
