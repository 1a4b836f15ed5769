package promotion

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// silentCaller waits for the whole timeout if a node does not answer. slowNode answers only within the default timeout.
type silentCaller struct {
	*sim.RecoveryCaller
	slowNode string
}

func (s silentCaller) CallNodes(nodes []topology.Node, request *failoverpb.Request, timeout time.Duration) []failoverpb.Reply {
	replies := s.RecoveryCaller.CallNodes(nodes, request, timeout)
	for index, node := range nodes {
		if s.Cluster.GetProcess(node.ID).Spec.Name == s.slowNode && timeout < failover.DefaultProbeTimeout {
			replies[index] = failoverpb.Reply{Err: sim.ErrNoReply}
		}
	}
	if slices.ContainsFunc(replies, func(reply failoverpb.Reply) bool { return reply.Err != nil }) {
		s.Cluster.RunFor(timeout)
	}
	return replies
}

func TestPromotionDoesNotWaitAgainForFencedSite(t *testing.T) {
	for _, test := range []struct {
		name                        string
		fenceAge                    time.Duration
		hasSlowNode, expectsTimeout bool
	}{
		{"recent fence", time.Second, false, false},
		{"old fence", 2 * time.Minute, false, true},
		{"slow secondary node", time.Second, true, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			simtest.RunDisasterTest(t, func(c *sim.Cluster) {
				_, err := promotion.FencePrimary(c.NewCoordinator(nil), c.DestroySite(simtest.East))
				require.NoError(t, err)
				c.RunFor(test.fenceAge)
				coordinator, caller := c.NewCoordinator(nil), silentCaller{RecoveryCaller: &sim.RecoveryCaller{Cluster: c}}
				if test.hasSlowNode {
					caller.slowNode = c.GetSiteNodes(simtest.West)[0].Spec.Name
				}
				coordinator.Caller = caller
				start := c.GetWallTime()

				report, err := promotion.PromoteSecondary(coordinator, promotion.PromoteOptions{})

				require.NoError(t, err)
				require.Empty(t, report.MissingNodes)
				require.Equal(t, test.expectsTimeout, c.GetWallTime().Sub(start) >= failover.DefaultProbeTimeout)
			})
		})
	}
}
