package availability

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// A node reports no store serial until its first admission is durable, so after a retirement the controller admits the
// same process again. The disk then completes the first admission, whose store serial is retired.
func TestRetirementDuringFirstAdmission(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{ShardCount: 1}, func(c *sim.Cluster) {
		p := c.GetSiteNodes(simtest.West)[1]
		for queue := range sim.QueueCount {
			p.HungQueues[queue] = true
		}
		c.RunFor(5 * time.Second)
		c.AllowsRebuilds, c.HasChangedNodes = true, true
		c.RunAdmin(&twinkvv1.RetireNodesRequest{Names: []string{p.Spec.Name}})
		c.RunFor(time.Second)
		clear(p.HungQueues)
		c.Converge()
		require.EqualValues(t, 3, c.GetTopology().FindNode(p.Spec.ID).StoreSerial)
	})
}

// L hears no controller, so it replicates after its removal. It stops as soon as it learns of that.
func TestRemovedLearnerTakesNoVote(t *testing.T) {
	for name, delay := range map[string]time.Duration{"leader knows the survey": 0, "leader knows the removal": 300 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, layout simtest.ShardLayout) {
				a, s, l := layout[0], layout[2], layout[3]
				c.HasChangedNodes = true
				defer simtest.BlockSpareNodes(c, layout)()
				defer c.Network.Block([]*sim.Process{l}, c.GetControllers())()
				c.RunFor(2 * time.Second)
				require.NoError(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: l.Spec.Name}))
				c.RunFor(delay)
				defer c.Network.Block([]*sim.Process{a}, c.GetControllers())()
				s.Kill()
				defer s.Start()
				require.False(t, c.RunUntil(time.Second, func() bool { return simtest.IsVoterIn(a.GetGroup(0), l) }))
			})
		})
	}
}

// B still runs after its removal, but A and B are no majority that outlasts the removal of S.
// From version.V6 on, B also learns of its removal when it asks its peers to renew its serving lease.
func TestRemovedVoterDoesNotJustifyNextRemoval(t *testing.T) {
	for name, versions := range map[string]version.Range{"newest version": {}, "version 5": {Min: version.V4, Max: version.V5}} {
		t.Run(name, func(t *testing.T) { checkRemovalAfterRemovedVoter(t, versions) })
	}
}

func checkRemovalAfterRemovedVoter(t *testing.T, versions version.Range) {
	simtest.RunThirdVoterTest(t, sim.Options{Versions: versions}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		b, s := layout[1], layout[2]
		c.HasChangedNodes = true
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		simtest.WaitForState(c, 2)
		defer c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
		defer simtest.BlockSpareNodes(c, layout)()
		defer c.Network.Block([]*sim.Process{b}, c.GetControllers())()
		c.RunFor(2 * time.Second)
		require.NoError(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: b.Spec.Name}))
		defer c.Network.Block([]*sim.Process{s}, c.GetControllers())()
		c.RunFor(2 * time.Second)
		require.ErrorContains(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: s.Spec.Name}), "no majority without")
	})
}

// B hears no controller, and succeeds A after the removal of L. Only its peers' heartbeats can tell it of that.
func TestUninformedLeaderDoesNotPromoteRemovedLearner(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		a, b, s, l := layout[0], layout[1], layout[2], layout[3]
		c.HasChangedNodes = true
		defer simtest.BlockSpareNodes(c, layout)()
		defer c.Network.Block([]*sim.Process{l}, c.GetControllers())()
		c.RunFor(2 * time.Second)
		defer c.Network.Block([]*sim.Process{b}, c.GetControllers())()
		// A learns of the removal only after its restart. As the leader, it would remove L from the configuration.
		reconnectA := c.Network.Block([]*sim.Process{a}, c.GetControllers())
		members := slices.Clone(a.GetGroup(0).GetConfig().Members)
		defer c.Network.Block([]*sim.Process{a, s}, []*sim.Process{l})() // They would tell L of its removal.
		c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: l.Spec.Name, ConfirmDataLoss: sim.ClusterName})
		a.Kill()
		reconnectA()
		c.Network.Filter = func(frame *sim.Frame) bool { // B receives no vote request before its own campaign.
			return frame.Header.Kind != wire.KindShardMessages || frame.From != s || b.GetGroup(0).GetRole() != raft.RoleFollower
		}
		c.PollUntil("B to lead", 2*time.Second, func() bool { return b.GetGroup(0).HasCommittedInTerm() })
		c.Network.Filter = nil
		a.Start()
		c.RunFor(time.Second)
		require.Equal(t, members, b.GetGroup(0).GetConfig().Members)
		s.Kill()
		defer s.Start()
		require.False(t, c.RunUntil(2*time.Second, func() bool { return simtest.IsVoterIn(b.GetGroup(0), l) }))
		require.Same(t, b, c.FindLeader(0))
	})
}

// B and S are a majority that could elect a leader, and neither could tell it of the removal.
func TestRemovalNeedsInformedMajority(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		c.HasChangedNodes = true
		removal := &twinkvv1.RemoveNodeRequest{Name: layout[3].Spec.Name}
		defer simtest.BlockSpareNodes(c, layout)()
		defer c.Network.Block(layout[2:], c.GetControllers())()
		heal := c.Network.Block(layout[1:2], c.GetControllers())
		c.RunFor(2 * time.Second)
		require.ErrorContains(t, c.TryAdmin(removal), "no majority without")
		heal()
		c.RunFor(2 * time.Second)
		require.NoError(t, c.TryAdmin(removal))
	})
}

// Both primary replicas hang in async, and resume after `dr recover` has retired them. They are still a majority of their configuration.
func TestResumedRetiredNodesServeNothing(t *testing.T) {
	for name, isUnreachable := range map[string]func(p *sim.Process, retired []*sim.Process) bool{
		"all processes": func(*sim.Process, []*sim.Process) bool { return false },
		"storage nodes": func(p *sim.Process, _ []*sim.Process) bool { return p.Spec.Role == topology.RoleController },
		"each other":    func(p *sim.Process, retired []*sim.Process) bool { return !slices.Contains(retired, p) },
	} {
		t.Run("reach "+name, func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 4, ShardCount: 1}, func(c *sim.Cluster) {
				checkResumedRetiredNodes(c, t, [base.SiteCount]int{}, isUnreachable)
			})
		})
	}
}

// The retired nodes are 8 of 14, and so renew each other's serving lease. They are no majority of the secondary site,
// and none of them is informed after its pause.
func TestResumedRetiredMajorityServesNothing(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 7, ShardCount: 1}, func(c *sim.Cluster) {
		checkResumedRetiredNodes(c, t, [base.SiteCount]int{3, 3}, func(p *sim.Process, retired []*sim.Process) bool {
			return !slices.Contains(retired, p)
		})
	})
}

// checkResumedRetiredNodes pauses and retires both primary replicas, and spareCounts[site] nodes without a replica in each site.
// It requires that the earlier leader serves no request after they resume.
func checkResumedRetiredNodes(
	c *sim.Cluster, t *testing.T, spareCounts [base.SiteCount]int, isUnreachable func(p *sim.Process, retired []*sim.Process) bool,
) {
	c.WaitUntilSettled()
	c.AllowsRebuilds = true
	c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
	simtest.WaitForState(c, 2)
	simtest.RunPuts(c, 1)
	layout := c.GetLayout(0)
	retired := slices.Clone(layout[:topology.SlotSecondaryVoter])
	for site, spareCount := range spareCounts {
		spares := slices.DeleteFunc(slices.Clone(c.GetSiteNodes(base.SiteID(site))), func(p *sim.Process) bool { return slices.Contains(layout[:], p) })
		retired = append(retired, spares[:spareCount]...)
	}
	var names []string
	for _, p := range retired {
		names = append(names, p.Spec.Name)
		p.Pause()
	}
	c.RunFor(3 * time.Second)
	options := c.MakeRecoverOptions(names...)
	options.ConfirmPoweredOff = sim.ClusterName
	_, err := shardrecovery.RecoverShards(c.NewCoordinator(nil), options)
	require.NoError(t, err)
	c.RunFor(time.Minute)
	put := c.SubmitAttempt(c.GetLayout(0)[0], c.NewPut(0, 1)) // A client could select only paused nodes.
	simtest.WaitForResponse(c, put)
	require.Equal(t, command.CodeOK, put.Response.Code)
	defer c.Network.Block(c.SelectProcesses(func(p *sim.Process) bool { return isUnreachable(p, retired) }), retired)()
	for _, p := range retired {
		p.Resume()
	}
	var attempts []*sim.Attempt
	for delay := 100 * time.Microsecond; delay < 2*time.Second && retired[0].IsRunning(); delay += delay / 2 {
		attempts = append(attempts, c.StartAttempt(retired[0], c.NewPut(0, 1), nil), c.StartAttempt(retired[0], c.NewGet(0, 0), nil))
		c.RunFor(delay)
	}
	require.NotEmpty(t, attempts)
	for _, attempt := range attempts {
		require.False(t, attempt.Response != nil && attempt.Response.Code == command.CodeOK, "operation=%s", attempt.Operation)
	}
}

// The retired nodes were only cut off, so no pause makes them doubt their admission.
// Either a heartbeat or the answer to a request for a serving lease tells them of their retirement.
func TestPeersStopRetiredNodesThatNeverPaused(t *testing.T) {
	for name, filter := range map[string]func(*sim.Frame) bool{
		"all frames":      nil,
		"only heartbeats": func(frame *sim.Frame) bool { return frame.Header.Kind == wire.KindHeartbeat },
	} {
		t.Run(name, func(t *testing.T) { checkRetirementNotice(t, filter) })
	}
}

// checkRetirementNotice applies filter, which may be nil, to the frames that the retired nodes receive from other nodes.
func checkRetirementNotice(t *testing.T, filter func(*sim.Frame) bool) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 4, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(time.Second) // The controllers store the quorum size of each node.
		c.AllowsRebuilds = true
		layout := c.GetLayout(0)
		retired := layout[:topology.SlotSecondaryVoter]
		defer c.Network.Block(retired, c.GetControllers())()
		reconnectNodes := c.Network.Block(retired, slices.DeleteFunc(slices.Clone(c.GetNodes()), func(p *sim.Process) bool {
			return slices.Contains(retired, p)
		}))
		c.RunFor(3 * time.Second)
		coordinator := c.NewCoordinator(nil)
		coordinator.Caller = partialCaller{coordinator.Caller, retired}
		options := c.MakeRecoverOptions(retired[0].Spec.Name, retired[1].Spec.Name)
		_, err := shardrecovery.RecoverShards(coordinator, options)
		require.NoError(t, err)
		c.RunFor(5 * time.Second)
		require.True(t, retired[0].GetNode().IsServing())
		c.Network.Filter = func(frame *sim.Frame) bool {
			return filter == nil || slices.Contains(retired, frame.From) || !slices.Contains(retired, frame.To) || filter(frame)
		}
		reconnectNodes()
		c.WaitUntil("the notice", 5*time.Second, func() bool { return !retired[0].GetNode().IsServing() })
	})
}

// partialCaller is that of an operator who does not reach some nodes.
type partialCaller struct {
	failover.Caller
	unreachable []*sim.Process
}

func (c partialCaller) CallNodes(nodes []topology.Node, request *failoverpb.Request, timeout time.Duration) []failoverpb.Reply {
	replies := make([]failoverpb.Reply, len(nodes))
	for index := range nodes {
		if slices.ContainsFunc(c.unreachable, func(p *sim.Process) bool { return p.Spec.ID == nodes[index].ID }) {
			replies[index].Err = errors.New("the node is unreachable")
		} else {
			replies[index] = c.Caller.CallNodes(nodes[index:index+1], request, timeout)[0]
		}
	}
	return replies
}
