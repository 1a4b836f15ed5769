package availability

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// partitionedCaller reaches none of the isolated nodes. Those calls fail at once, so that no probe outlasts a lease.
type partitionedCaller struct {
	failover.Caller
	isolated []*sim.Process
}

func (c partitionedCaller) CallNodes(nodes []topology.Node, request *failoverpb.Request, timeout time.Duration) []failoverpb.Reply {
	isIsolated := func(node topology.Node) bool {
		return slices.ContainsFunc(c.isolated, func(p *sim.Process) bool { return p.Spec.ID == node.ID })
	}
	replies := c.Caller.CallNodes(slices.DeleteFunc(slices.Clone(nodes), isIsolated), request, timeout)
	for index, node := range nodes {
		if isIsolated(node) {
			replies = slices.Insert(replies, index, failoverpb.Reply{Err: syscall.EHOSTUNREACH})
		}
	}
	return replies
}

func isolateProcesses(c *sim.Cluster, isolated []*sim.Process) {
	c.Network.Block(isolated, c.SelectProcesses(func(p *sim.Process) bool { return !slices.Contains(isolated, p) }))
}

func startAsyncMaintenance(c *sim.Cluster) {
	c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
	simtest.WaitForState(c, 2)
	c.RunFor(time.Second)
}

// recoverBesideIsolatedNodes separates the nodes from all other servers and from the operator, who retires them at once.
// It reports whether one of them then answers a client's get or put.
func recoverBesideIsolatedNodes(c *sim.Cluster, t *testing.T, isolated []*sim.Process, confirmPoweredOff string) (isServed bool, err error) {
	return recoverWithCoordinator(c, t, c.NewCoordinator(nil), isolated, confirmPoweredOff)
}

func recoverWithCoordinator(
	c *sim.Cluster, t *testing.T, coordinator *failover.Coordinator, isolated []*sim.Process, confirmPoweredOff string,
) (isServed bool, err error) {
	isolateProcesses(c, isolated)
	coordinator.Caller = partitionedCaller{coordinator.Caller, isolated}
	var names []string
	for _, p := range isolated {
		names = append(names, p.Spec.Name)
	}
	survivor := c.GetNodes()[slices.IndexFunc(c.GetNodes(), func(p *sim.Process) bool { return p.IsRunning() && !slices.Contains(isolated, p) })]
	callAdmin := func(request proto.Message) (response proto.Message, failure error) { // An isolated node would time out first.
		isDone := false
		survivor.SubmitAdmin(request, func(result proto.Message, err error) { isDone, response, failure = true, result, err })
		c.WaitUntil("the response of the controllers", time.Minute, func() bool { return isDone })
		return response, failure
	}
	options := c.MakeRecoverOptions(names...)
	options.ConfirmPoweredOff = confirmPoweredOff
	options.RetireNodes = func(request *twinkvv1.RetireNodesRequest) error {
		_, err := callAdmin(request)
		return err
	}
	options.PlaceShards = func(request *twinkvv1.PlaceShardsRequest) (*twinkvv1.OperationResponse, error) {
		response, err := callAdmin(request)
		placed, _ := response.(*twinkvv1.OperationResponse)
		return placed, err
	}
	report, err := shardrecovery.RecoverShards(coordinator, options)
	if err != nil {
		return false, err
	}
	require.Len(t, report.Shards, 1)
	for _, p := range isolated {
		for _, operation := range []*sim.Operation{c.NewGet(0, 1), c.NewPut(0, 1)} {
			attempt := c.SubmitAttempt(p, operation)
			simtest.WaitForResponse(c, attempt)
			isServed = isServed || attempt.Response.Code == command.CodeOK
		}
	}
	return isServed, nil
}

func TestRetiredNodesServeNothingBehindPartition(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		nodeCount, partnerSlot int
		isAsync                bool
	}{"async": {5, 1, true}, "all primary nodes": {2, 1, true}, "sync": {5, 1, false}, "a voter in each site": {5, 2, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: test.nodeCount, ShardCount: 1}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				simtest.RunPuts(c, 1)
				if test.isAsync {
					startAsyncMaintenance(c)
				}
				layout := c.GetLayout(0)
				isServed, err := recoverBesideIsolatedNodes(c, t, []*sim.Process{layout[0], layout[test.partnerSlot]}, "")
				require.NoError(t, err)
				require.False(t, isServed)
			})
		})
	}
}

// The operator confirms a power-off that has not happened. The isolated nodes receive the same messages as in TestMajorityOfRunningNodesServesWithoutControllers.
func TestLimitRetiredMajorityOfNodesServes(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		startAsyncMaintenance(c)
		layout := c.GetLayout(0)
		isolated := slices.DeleteFunc(slices.Clone(c.GetNodes()), func(p *sim.Process) bool { return p == layout[2] || p == layout[3] })
		_, err := recoverBesideIsolatedNodes(c, t, isolated, "")
		require.ErrorIs(t, err, shardrecovery.ErrDeadNodesMayServe)
		isServed, err := recoverBesideIsolatedNodes(c, t, isolated, sim.ClusterName)
		require.NoError(t, err)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.False(t, isServed) })
	})
}

// The two voters have had no directive since the promotion, so they need no lease.
func TestRecoveryRefusesPromotedNodesWithoutLease(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 5, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		isolated := layout[topology.SlotSecondaryVoter:]
		evidence := c.DestroySite(simtest.East)
		c.Network.Block(isolated, c.GetControllers())
		c.PromoteAfterRefusal(simtest.West, evidence)
		c.RunFor(30 * time.Second)
		isServed, err := recoverBesideIsolatedNodes(c, t, isolated, "")
		require.False(t, isServed)
		require.ErrorIs(t, err, shardrecovery.ErrDeadNodesMayServe)
	})
}

func TestMajorityOfRunningNodesServesWithoutControllers(t *testing.T) {
	t.Parallel()
	for name, isSecondaryLost := range map[string]bool{"both sites": false, "one site": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				if isSecondaryLost {
					c.DestroySite(simtest.West)
					simtest.WaitForState(c, 2)
					simtest.WaitForThirdVoter(c)
				}
				simtest.HoldDownNodes(c.SelectProcesses(func(p *sim.Process) bool { return p.Spec.Role == topology.RoleController })...)
				c.GetLayout(0)[1].HoldDown()
				c.RunFor(2 * time.Second)
				requireContinuousService(c, t)
			})
		})
	}
}

func TestPeerPassesLeaseToNodeWithoutControllers(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 5, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		c.Network.Block(layout[:1], c.SelectProcesses(func(p *sim.Process) bool { return !slices.Contains(layout[:], p) }))
		requireContinuousService(c, t)
	})
}

func requireContinuousService(c *sim.Cluster, t *testing.T) {
	const putCount = 100
	for range putCount {
		require.Equal(t, command.CodeOK, simtest.RunSingleAttempt(c, c.NewPut(0, 1)).Response.Code)
		c.RunFor(3 * timing.ServingLeaseDuration / putCount)
	}
}

func TestRestartedNodesLearnQuorumSizeFromPeers(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		startAsyncMaintenance(c)
		simtest.HoldDownNodes(c.SelectProcesses(func(p *sim.Process) bool { return p.Spec.Role == topology.RoleController })...)
		layout := c.GetLayout(0)
		for _, p := range layout[:2] {
			p.Kill()
			p.Start()
			c.RunFor(2 * timing.ControllerAbsentAfter)
		}
		simtest.HoldDownNodes(layout[2:]...)
		c.RunFor(2 * time.Second)
		requireContinuousService(c, t)
	})
}

// The last node restarts after the admission of the first one, and before that one first renews its lease.
func TestNodeLearnsQuorumSizeAtPeerAdmission(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		startAsyncMaintenance(c)
		simtest.HoldDownNodes(c.SelectProcesses(func(p *sim.Process) bool { return p.Spec.Role == topology.RoleController })...)
		c.RunFor(2 * timing.ControllerAbsentAfter)
		layout := c.GetLayout(0)
		for _, p := range c.GetNodes() {
			p.Kill()
			p.Start()
			c.RunFor(timing.ControllerAbsentAfter * 3 / 10)
		}
		c.RunFor(2 * timing.ControllerAbsentAfter)
		require.Equal(t, command.CodeOK, simtest.RunSingleAttempt(c, c.NewPut(0, 1)).Response.Code)
		simtest.HoldDownNodes(layout[2:]...)
		c.RunFor(2 * timing.ServingLeaseDuration)
		requireContinuousService(c, t)
	})
}

// Every node restarts before the first one queries its peers, so an admission has only the stored layouts.
func TestSimultaneousRestartNeedsNoControllers(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		simtest.HoldDownNodes(c.SelectProcesses(func(p *sim.Process) bool { return p.Spec.Role == topology.RoleController })...)
		c.RunFor(2 * timing.ControllerAbsentAfter)
		require.NotNil(t, c.FindLeader(0))
		for _, p := range c.GetNodes() {
			p.Kill()
			p.Start()
		}
		c.RunFor(3 * timing.ControllerAbsentAfter)
		requireContinuousService(c, t)
	})
}

// The last grant to the isolated nodes named two nodes as a quorum, because the controllers then heard only three.
func TestRecoveryRefusesMinorityWithEarlierQuorumSize(t *testing.T) {
	t.Parallel()
	for name, isHealedFirst := range map[string]bool{"isolated in the outage": false, "isolated after it": true} {
		t.Run(name, func(t *testing.T) {
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				heal, layout := c.Network.CutLink(), c.GetLayout(0)
				simtest.WaitForState(c, 2)
				c.RunFor(time.Second)
				if !isHealedFirst {
					isolateProcesses(c, layout[:2])
				}
				heal()
				c.RunFor(3 * time.Second)
				isServed, err := recoverBesideIsolatedNodes(c, t, layout[:2], "")
				if isHealedFirst {
					require.NoError(t, err)
					require.False(t, isServed)
					return
				}
				require.ErrorIs(t, err, shardrecovery.ErrDeadNodesMayServe)
				require.EqualValues(t, 1, c.GetTopology().FindNode(layout[0].Spec.ID).StoreSerial, "the refusal must retire nothing")
			})
		})
	}
}

// While two nodes are down, their peers get a lower quorum size. The two restart without controllers, and are isolated before a grant.
func TestRestartedMinorityKeepsStoredQuorumSize(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		startAsyncMaintenance(c)
		layout := c.GetLayout(0)
		stopped := []*sim.Process{layout[0], layout[1], layout[2]}
		for _, p := range stopped {
			p.Kill()
		}
		c.RunFor(4 * time.Second)
		controllers := c.SelectProcesses(func(p *sim.Process) bool { return p.Spec.Role == topology.RoleController })
		for _, p := range controllers {
			p.Kill()
		}
		c.RunFor(3 * time.Second)
		sim.MakeGroupStart(stopped)()
		c.RunFor(3 * timing.ControllerAbsentAfter)
		require.Equal(t, command.CodeOK, simtest.RunSingleAttempt(c, c.NewPut(0, 1)).Response.Code)
		isolateProcesses(c, layout[:2])
		sim.MakeGroupStart(controllers)()
		c.RunFor(10 * time.Second)
		isServed, err := recoverBesideIsolatedNodes(c, t, layout[:2], "")
		require.NoError(t, err)
		require.False(t, isServed)
	})
}
