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

// findSecondaryNode returns the name of the secondary node with role for key. Any other role selects a node without it.
func (f *fixture) findSecondaryNode(key, role string) string {
	shard := e2e.RunJSON[[]map[string]any](f.Fixture, "shard", "list")[f.store.ComputeShard([]byte(key))]
	if name, hasRole := shard[role].(string); hasRole {
		return name
	}
	isMember := func(name string) bool { return name == shard["secondary_voter"] || name == shard["learner"] }
	return slices.DeleteFunc([]string{"west-1", "west-2", "west-3", "west-4"}, isMember)[0]
}

func TestConsistentPromotionWithMissingNode(t *testing.T) {
	for name, test := range map[string]struct {
		// role is that of the missing node in the only shard that is still catching up.
		role        string
		failsInSync bool
	}{
		"voter down since sync":                 {"secondary_voter", true},
		"voter lost with the primary site":      {"secondary_voter", false},
		"learner lost with the primary site":    {"learner", false},
		"other node lost with the primary site": {"none", false},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			missingNode := f.findSecondaryNode("{backlog}", test.role)
			stopChains := f.startChains()
			defer stopChains()
			f.advanceChains()
			lostProcesses := []string{missingNode, devcluster.SiteEast}
			if test.failsInSync {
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
