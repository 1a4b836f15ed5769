package snapshots_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/test/e2e"
)

// findSecondaryNodeWithout returns the name of a secondary node that has no replica of key.
func (f *fixture) findSecondaryNodeWithout(key string) string {
	shard := e2e.RunJSON[[]map[string]any](f.Fixture, "shard", "list")[f.store.ComputeShard([]byte(key))]
	isMember := func(name string) bool { return name == shard["secondary_voter"] || name == shard["learner"] }
	names := slices.DeleteFunc([]string{"west-1", "west-2", "west-3", "west-4"}, isMember)
	require.Len(f.T, names, 2)
	return names[0]
}

func TestConsistentPromotionWithMissingNode(t *testing.T) {
	for name, failsInSync := range map[string]bool{"down since sync": true, "lost with the primary site": false} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			// If the only lagging shard had a missing member, nothing would prove that sync had not started.
			missingNode := f.findSecondaryNodeWithout("{backlog}")
			stopChains := f.startChains()
			defer stopChains()
			f.advanceChains()
			lostProcesses := []string{missingNode, devcluster.SiteEast}
			if failsInSync {
				require.NoError(t, f.Cluster.KillProcesses(f.Context, missingNode))
				f.WaitForNode(missingNode, func(node *twinkvv1.NodeStatus) bool { return node.Health == "down" })
				lostProcesses = lostProcesses[1:]
				f.advanceChains()
			}
			require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
			f.WaitForMode("async")
			asyncSteps, asyncSnapshot := f.advanceChains(), f.createSnapshot()

			f.enterSyncRecover()
			f.waitForSecondarySnapshot(asyncSnapshot)
			f.advanceChains()
			require.NoError(t, f.Cluster.KillProcesses(f.Context, lostProcesses...))
			stopChains()
			f.checkConsistentPromotion(asyncSteps)
		})
	}
}
