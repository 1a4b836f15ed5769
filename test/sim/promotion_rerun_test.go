package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// The last request of an interrupted promotion arrives after the rerun has probed the nodes.
func TestPromotionRerunToleratesLateRequest(t *testing.T) {
	t.Parallel()
	for name, isLate := range map[string]func(*failoverpb.Request) bool{
		"prepare":  func(request *failoverpb.Request) bool { return request.GetPrepare() != nil },
		"accept":   func(request *failoverpb.Request) bool { return request.GetAccept() != nil },
		"activate": func(request *failoverpb.Request) bool { return request.GetActivate() != nil },
	} {
		t.Run(name, func(t *testing.T) {
			runUnevenScenario(t, func(u *unevenCluster) {
				written := u.runOperation(u.NewPut(u.currentShard, 0))
				u.fencePrimary()
				var late *failoverpb.Request
				interrupted := u.NewCoordinator(nil)
				caller := interrupted.Caller
				interrupted.Caller = interruptingCaller{caller, isLate, &late}
				_, err := interrupted.PromoteSecondary(failover.PromoteOptions{})
				require.Error(t, err)
				_, err = u.NewCoordinator(func(request *failoverpb.Request) bool {
					if request.Step != nil && late != nil {
						for _, p := range u.GetSiteNodes(west) {
							require.NoError(t, caller.CallNodes([]topology.Node{p.Spec}, late, time.Second)[0].Err)
						}
						late = nil
					}
					return false
				}).PromoteSecondary(failover.PromoteOptions{})
				require.NoError(t, err)
				require.Equal(t, written.Response.Result.Version, u.getVersion(0))
			})
		})
	}
}

// interruptingCaller stores the first request for which isLate holds in *late, and sends no request from that one on.
type interruptingCaller struct {
	failover.Caller
	isLate func(*failoverpb.Request) bool
	late   **failoverpb.Request
}

func (c interruptingCaller) CallNodes(nodes []topology.Node, request *failoverpb.Request, timeout time.Duration) []failover.Reply {
	if *c.late == nil && c.isLate(request) {
		*c.late = request
	}
	if *c.late != nil {
		return slices.Repeat([]failover.Reply{{Err: errCommandKilled}}, len(nodes))
	}
	return c.Caller.CallNodes(nodes, request, timeout)
}
