package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// version3Caller models nodes that have started on disks of cluster version 3, which record no rejoin.
type version3Caller struct{ failover.Caller }

func (c version3Caller) CallNodes(nodes []topology.Node, request *failoverpb.Request, timeout time.Duration) []failover.Reply {
	replies := c.Caller.CallNodes(nodes, request, timeout)
	for _, reply := range replies {
		if state := reply.Response.GetState(); state != nil {
			state.Rejoined, state.Membership.Topology.ClusterVersion = false, uint32(version.V3)
		}
	}
	return replies
}

func TestVersion3NodesNeedSilentSiteThatHasRejoined(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 3, ShardCount: 1}, func(c *Cluster) {
		c.promoteAndRejoin()
		c.DestroySite(east)
		deadNodes := holdDownNodes(c.FindLeader(0))
		c.RunFor(time.Second)
		coordinator, options := c.NewCoordinator(nil), c.MakeImportOptions()
		coordinator.Caller, options.DeadNodes = version3Caller{coordinator.Caller}, deadNodes

		_, err := coordinator.RecoverShards(options.RecoverOptions)
		require.ErrorContains(t, err, "not named as dead")
		_, err = coordinator.ImportShards(options)
		require.ErrorContains(t, err, "not named as dead")
		_, err = coordinator.FencePrimary(noEvidence)
		require.ErrorIs(t, err, failover.ErrNoMajority)
		_, err = coordinator.PromoteSecondary(failover.PromoteOptions{})
		require.ErrorIs(t, err, failover.ErrNoMajority)
	})
}
