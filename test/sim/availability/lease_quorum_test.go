package availability

import (
	"fmt"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/ops/failoverclient"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// listNodesWithoutSecondaries returns the storage nodes except the two secondary ones of shard 0.
func listNodesWithoutSecondaries(c *sim.Cluster) []*sim.Process {
	layout := c.GetLayout(0)
	return slices.DeleteFunc(slices.Clone(c.GetNodes()), func(p *sim.Process) bool { return slices.Contains(layout[topology.SlotSecondaryVoter:], p) })
}

// The command's own IsNodeStopped gets an address beyond loopback at which this machine resets each connection, like a firewall.
func TestRecoveryRefusesRunningNodesBehindConnectionResets(t *testing.T) {
	t.Parallel()
	addresses, release, err := devcluster.ReserveAddresses(1)
	defer release()
	require.NoError(t, err)
	address := fmt.Sprintf("0.0.0.0:%d", addresses[0].Port())
	_, err = net.Dial("tcp", address)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
	isNodeStopped := failoverclient.NewCoordinator(t.Context(), rpc.Endpoints{AllowPlaintext: true}, "operator").IsNodeStopped
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		startAsyncMaintenance(c)
		coordinator := c.NewCoordinator(nil)
		coordinator.IsNodeStopped = func(node topology.Node) bool {
			node.Addresses.GRPC = address
			return isNodeStopped(node)
		}
		_, err := recoverWithCoordinator(c, t, coordinator, listNodesWithoutSecondaries(c), "")
		require.ErrorIs(t, err, shardrecovery.ErrDeadNodesMayServe)
	})
}

// The isolated nodes miss the removal of one of them, and still count it for their leases.
func TestRecoveryCountsRemovedNodeThatMayRun(t *testing.T) {
	t.Parallel()
	for _, isNamed := range []bool{false, true} {
		t.Run(fmt.Sprint("isNamed=", isNamed), func(t *testing.T) {
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				startAsyncMaintenance(c)
				isolated := listNodesWithoutSecondaries(c)
				removed := isolated[slices.IndexFunc(isolated, func(p *sim.Process) bool { return p.Spec.Site == simtest.West })]
				isolateProcesses(c, isolated)
				c.RunFor(10 * time.Second)
				c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: removed.Spec.Name, ConfirmDataLoss: sim.ClusterName})
				c.RunFor(3 * time.Second)
				options := c.MakeRecoverOptions()
				for _, p := range isolated {
					if isNamed || p != removed {
						options.DeadNodes = append(options.DeadNodes, p.Spec.Name)
					}
				}
				coordinator := c.NewCoordinator(nil)
				coordinator.Caller = partitionedCaller{coordinator.Caller, isolated}
				_, err := shardrecovery.RecoverShards(coordinator, options)
				require.ErrorIs(t, err, shardrecovery.ErrDeadNodesMayServe)
				require.ErrorContains(t, err, removed.Spec.Name)
			})
		})
	}
}

// Every shard has had a leader since the removal, so the three isolated nodes are only half of the remaining six.
func TestRecoveryIgnoresEarlierRemoval(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 4, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		for _, site := range [][]*sim.Process{c.GetSiteNodes(simtest.East), c.GetSiteNodes(simtest.West)} {
			removed := site[slices.IndexFunc(site, func(p *sim.Process) bool { return !slices.Contains(layout[:], p) })]
			removed.HoldDown()
			c.RunFor(10 * time.Second)
			c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: removed.Spec.Name})
			removed.Decommission()
		}
		startAsyncMaintenance(c)
		coordinator := c.NewCoordinator(nil)
		coordinator.IsNodeStopped = func(topology.Node) bool { return false }
		isServed, err := recoverWithCoordinator(c, t, coordinator, c.GetSiteNodes(simtest.East), "")
		require.NoError(t, err)
		require.False(t, isServed)
	})
}

// A site fails within less than ReportInterval, so its sessions expire one after another. That must lower none of its stored quorum sizes.
func TestRecoveryOfHalfOfNodesNeedsNoConfirmation(t *testing.T) {
	t.Parallel()
	for offset := time.Duration(0); offset < timing.ReportInterval; offset += timing.TickInterval {
		t.Run(fmt.Sprint("offset=", offset), func(t *testing.T) {
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				startAsyncMaintenance(c)
				c.RunFor(offset)
				isolated := c.GetSiteNodes(simtest.East)
				c.Network.Block(isolated[:1], c.GetControllers())
				c.RunFor(2 * timing.TickInterval)
				isolateProcesses(c, isolated)
				c.RunFor(3 * time.Second)
				isServed, err := recoverBesideIsolatedNodes(c, t, isolated, "")
				require.NoError(t, err)
				require.False(t, isServed)
			})
		})
	}
}

// Only the two primary voters are named. The secondary nodes that answer the operator have no controller, and renew the leases of those voters.
func TestRecoveryCountsSurvivorsWithoutControllers(t *testing.T) {
	t.Parallel()
	for _, isIsolatedBeforeProbe := range []bool{true, false} {
		t.Run(fmt.Sprint("isIsolatedBeforeProbe=", isIsolatedBeforeProbe), func(t *testing.T) {
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				startAsyncMaintenance(c)
				layout := c.GetLayout(0)
				options := c.MakeRecoverOptions(layout[0].Spec.Name, layout[1].Spec.Name)
				options.RetireNodes = func(request *twinkvv1.RetireNodesRequest) (failure error) {
					require.False(t, isIsolatedBeforeProbe, "the refusal must retire nothing")
					isolateProcesses(c, listNodesWithoutSecondaries(c))
					isDone := false
					layout[topology.SlotSecondaryVoter].SubmitAdmin(request, func(_ proto.Message, err error) { isDone, failure = true, err })
					c.WaitUntil("the response of the controllers", time.Minute, func() bool { return isDone })
					return failure
				}
				if isIsolatedBeforeProbe {
					isolateProcesses(c, listNodesWithoutSecondaries(c))
					c.RunFor(10 * time.Second)
				}
				coordinator := c.NewCoordinator(nil)
				coordinator.Caller = partitionedCaller{coordinator.Caller, layout[:2]}
				_, err := shardrecovery.RecoverShards(coordinator, options)
				require.ErrorIs(t, err, shardrecovery.ErrDeadNodesMayServe)
				require.ErrorContains(t, err, "no contact with the controllers")
			})
		})
	}
}

// A node has one simulated process, so the replaced store has stopped. The command cannot distinguish that from a store behind the partition.
func TestRecoveryCountsReplacedStoreThatMayRun(t *testing.T) {
	t.Parallel()
	for _, isAdmitted := range []bool{false, true} {
		t.Run(fmt.Sprint("isAdmitted=", isAdmitted), func(t *testing.T) {
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				isolated := listNodesWithoutSecondaries(c)
				index := slices.IndexFunc(isolated, func(p *sim.Process) bool { return p.Spec.Site == simtest.West })
				replaced := isolated[index]
				isolated = slices.Delete(isolated, index, index+1)
				expectedText := replaced.Spec.Name + ", and the 4 dead nodes"
				if isAdmitted {
					c.Network.Block(isolated, []*sim.Process{replaced})
					replaced.RebuildStore()
					expectedText = "the earlier stores of " + replaced.Spec.Name
				}
				startAsyncMaintenance(c)
				isolateProcesses(c, isolated)
				if !isAdmitted {
					replaced.WipeDisk()
					replaced.Start()
					c.RunFor(10 * time.Second)
				}
				options := c.MakeRecoverOptions(replaced.Spec.Name)
				for _, p := range isolated {
					options.DeadNodes = append(options.DeadNodes, p.Spec.Name)
				}
				coordinator := c.NewCoordinator(nil)
				coordinator.IsAddressExclusive = func(topology.Node) bool { return false }
				coordinator.Caller = partitionedCaller{coordinator.Caller, isolated}
				_, err := shardrecovery.RecoverShards(coordinator, options)
				require.ErrorIs(t, err, shardrecovery.ErrDeadNodesMayServe)
				require.ErrorContains(t, err, expectedText)
			})
		})
	}
}

// Both dead nodes have had contact with the new store, so they are only half of the nodes that they count.
func TestRecoveryIgnoresKnownReplacement(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.GetLayout(0)[topology.SlotSecondaryVoter].RebuildStore()
		startAsyncMaintenance(c)
		coordinator := c.NewCoordinator(nil)
		coordinator.IsAddressExclusive = func(topology.Node) bool { return false }
		isServed, err := recoverWithCoordinator(c, t, coordinator, c.GetSiteNodes(simtest.East), "")
		require.NoError(t, err)
		require.False(t, isServed)
	})
}
