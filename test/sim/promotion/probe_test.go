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
		evidence                    string
		probeTimeout                time.Duration
	}{
		{"recent fence", time.Second, false, false, "", 0},
		{"old fence", 2 * time.Minute, false, true, "", 0},
		{"slow secondary node", time.Second, true, true, "", 0},
		{"stop time", time.Second, false, true, "time", 0},
		{"state ID", time.Second, false, true, "state", 0},
		{"longer timeout", time.Second, false, true, "", 3 * time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			simtest.RunDisasterTest(t, func(c *sim.Cluster) {
				options := c.DestroySite(simtest.East)
				if test.evidence != "time" {
					options.PrimaryStoppedAt = time.Time{}
				}
				if options.HighestAckedStateID = 0; test.evidence == "state" {
					options.HighestAckedStateID = 1
				}
				_, err := promotion.FencePrimary(c.NewCoordinator(nil), options)
				require.NoError(t, err)
				c.RunFor(test.fenceAge)
				coordinator, caller := c.NewCoordinator(nil), silentCaller{RecoveryCaller: &sim.RecoveryCaller{Cluster: c}}
				if test.hasSlowNode {
					caller.slowNode = c.GetSiteNodes(simtest.West)[0].Spec.Name
				}
				coordinator.Caller, coordinator.ProbeTimeout = caller, test.probeTimeout
				start := c.GetWallTime()

				report, err := promotion.PromoteSecondary(coordinator, promotion.PromoteOptions{})

				require.NoError(t, err)
				require.Empty(t, report.MissingNodes)
				require.Equal(t, test.expectsTimeout, c.GetWallTime().Sub(start) >= failover.DefaultProbeTimeout)
			})
		})
	}
}
