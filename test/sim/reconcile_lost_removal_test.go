package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/knownissue"
)

func TestKnownIssueLostRemovalExportIsNotRegenerated(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		u.startUnevenReplication(west)
		removed := u.runOperation(u.NewPut(u.currentShard, 0))
		u.RunFor(time.Second)
		u.Network.CutLink()
		dropped := u.runOperation(u.NewPut(u.currentShard, 1))
		u.fencePrimary()
		report, err := u.promoteConsistently(heldPromotion)
		require.NoError(t, err)
		require.True(t, isRemoved(report, u.currentShard, removed.Response))

		s := &reconciledShard{Cluster: u.Cluster, t: t}
		file, summary := s.exportDisks(u.GetSiteNodes(east)...)
		require.Len(t, summary.ExportedStores, len(u.GetSiteNodes(east))) // This allows `node purge`.
		_, err = s.tryApply(file, false)
		removedVersion, droppedVersion := u.getVersion(0), u.getVersion(1)
		knownissue.ExpectFailure(t, func(t assert.TestingT) {
			assert.NoError(t, err)
			assert.Equal(t, removed.Response.Result.Version, removedVersion)
			assert.Equal(t, dropped.Response.Result.Version, droppedVersion)
		})
	})
}
