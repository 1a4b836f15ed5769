package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// runRecoveryTest runs script on one settled shard that has a write.
func runRecoveryTest(t *testing.T, script func(c *Cluster, layout shardLayout)) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 4, ShardCount: 1}, func(c *Cluster) {
		c.AllowsRebuilds = true
		c.WaitUntilSettled()
		c.runPuts(1)
		c.RunFor(time.Second)
		script(c, c.GetLayout(0))
	})
}

// holdDownNodes returns the names of nodes.
func holdDownNodes(nodes ...*Process) (names []string) {
	for _, p := range nodes {
		p.holdDown()
		names = append(names, p.Spec.Name)
	}
	return names
}

// recoverShards runs `dr recover`, which must list shard 0.
func (c *Cluster) recoverShards(t *testing.T, deadNodes []string) *twinkvv1.AffectedShard {
	report, err := c.NewCoordinator(nil).RecoverShards(c.MakeRecoverOptions(deadNodes...))
	require.NoError(t, err)
	require.Equal(t, failover.VerdictPossibleDataLoss, report.Verdict)
	require.Len(t, report.Shards, 1)
	return report.Shards[0]
}

func (c *Cluster) waitForRecoveryNumber(expected uint32) {
	c.PollUntil("a leader with data after the recovery", 30*time.Second, func() bool {
		leader := c.FindLeader(0)
		return leader != nil && !leader.GetGroup(0).IsLogOnly() && leader.GetGroup(0).GetTerm().GetRecoveryNumber() == expected
	})
}

func TestForcedShardContinuesAfterEveryPublishedSnapshot(t *testing.T) {
	for _, procedure := range []string{"recover", "import"} {
		t.Run(procedure, func(t *testing.T) {
			runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
				pair := layout[:2]
				heal := c.Network.Block(pair, slices.DeleteFunc(slices.Clone(c.GetNodes()), func(p *Process) bool { return slices.Contains(pair, p) }))
				c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
				c.RunFor(20 * time.Second)
				published := layout[0].GetNode().GetSnapshotCatalog().GetNewest()
				deadNodes := holdDownNodes(pair...)
				c.RunFor(2 * maxRetransmissionTime)
				heal()
				if procedure == "recover" {
					c.recoverShards(t, deadNodes)
				} else {
					_, err := c.NewCoordinator(nil).ImportShards(c.makeImportOptionsWithout(layout[2:]...))
					require.NoError(t, err)
				}
				c.waitForRecoveryNumber(1)
				require.Greater(t, c.FindLeader(0).GetGroup(0).GetEpoch(), published.Epoch)
				c.RunFor(30 * time.Second)
				c.FindLeader(0).WaitForSnapshotCode(published, 0, command.CodeSnapshotExpired)
			})
		})
	}
}

// makeImportOptionsWithout stops nodes before it calls MakeImportOptions.
func (c *Cluster) makeImportOptionsWithout(nodes ...*Process) failover.ImportOptions {
	holdDownNodes(nodes...)
	c.RunFor(2 * time.Second)
	return c.MakeImportOptions()
}

func TestRecoveryForcesLeaderThatHasAppendedSinceTheSurvey(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		deadNodes := holdDownNodes(layout[1:]...)
		surveyed := layout[0].GetGroup(0).GetLastID()
		report, err := c.NewCoordinator(func(request *failoverpb.Request) bool {
			if request.GetForce() != nil {
				layout[0].submitRequest(c.NewPut(0, 0).request, func(*command.Response) {})
				c.RunFor(50 * time.Millisecond)
				require.NotEqual(t, surveyed, layout[0].GetGroup(0).GetLastID())
			}
			return false
		}).RecoverShards(c.MakeRecoverOptions(deadNodes...))
		require.NoError(t, err)
		require.Len(t, report.Shards, 1)
		require.EqualValues(t, 1, layout[0].GetGroup(0).GetLastID().Term.GetRecoveryNumber())
	})
}

func TestInterruptedRecoveryAndItsRerunListForcedShards(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		deadNodes := holdDownNodes(layout[:2]...)
		bystander := c.GetNodes()[slices.IndexFunc(c.GetNodes(), func(p *Process) bool { return !slices.Contains(layout[:], p) })]
		c.RunFor(3 * time.Second)
		report, err := c.NewCoordinator(func(request *failoverpb.Request) bool {
			if request.GetForce() != nil {
				bystander.Kill()
			}
			return false
		}).RecoverShards(c.MakeRecoverOptions(deadNodes...))
		require.ErrorContains(t, err, "some shards are not forced yet")
		require.Len(t, report.GetShards(), 1)
		bystander.Start()
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		repeated := c.recoverShards(t, deadNodes)
		require.Equal(t, report.Shards[0].GetLastRetainedVersion(), repeated.GetLastRetainedVersion())
		require.ElementsMatch(t, deadNodes, repeated.MissingMembers)

		c.RestoreSite(east)
		c.Converge()
		later, err := c.NewCoordinator(nil).RecoverShards(c.MakeRecoverOptions(holdDownNodes(c.GetLayout(0)[0])...))
		require.NoError(t, err)
		require.Equal(t, failover.VerdictNoDataLoss, later.Verdict, "the loss of another disk has no earlier run")
	})
}

func TestRecoveryAfterRemovalIsAudited(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		store := layout[0].GetNode().GetIdentity().Store
		deadNodes := holdDownNodes(layout[:2]...)
		c.RunFor(3 * time.Second)
		for _, name := range deadNodes {
			c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: name, ConfirmDataLoss: ClusterName})
		}
		c.RunFor(time.Second)
		c.recoverShards(t, deadNodes)
		events := c.RunAdmin(&twinkvv1.GetHistoryRequest{}).(*twinkvv1.GetHistoryResponse).Events
		index := slices.IndexFunc(events, func(event *twinkvv1.AuditEvent) bool {
			return strings.Contains(event.Detail, failover.VerdictPossibleDataLoss)
		})
		require.GreaterOrEqual(t, index, 0)
		require.True(t, controlpb.IsLossEvent(events[index]))
		require.Contains(t, events[index].CurrentStores, uint32(store+1))
	})
}

// The only survivor of the second loss has never heard of the first recovery.
func TestRecoveryFromSupersededReplicaUsesNewVersions(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		learner := layout[3]
		heal := c.Network.Block([]*Process{learner}, c.GetNodes())
		c.runPuts(3)
		deadNodes := holdDownNodes(layout[:2]...)
		c.RunFor(3 * time.Second)
		c.recoverShards(t, deadNodes)
		deadNodes = append(deadNodes, holdDownNodes(layout[2])...)
		c.RunFor(2 * maxRetransmissionTime)
		heal()
		c.recoverShards(t, deadNodes)
		require.EqualValues(t, 2, learner.GetGroup(0).GetLastID().Term.GetRecoveryNumber())
	})
}

// The third voter keeps its entries for the primary replica that failed first. The secondary has caught up to the first
// of them, but the link fails again before it becomes a voter.
func TestRecoveryKeepsWritesOfThirdVoter(t *testing.T) {
	for name, restartsSurvivors := range map[string]bool{"running survivors": false, "restarted survivors": true} {
		t.Run(name, func(t *testing.T) {
			runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
				heal := c.Network.CutLink()
				third := c.waitForThirdVoter()
				layout[1].holdDown()
				firstIndex := third.GetGroup(0).GetLastID().Index + 1
				c.runPuts(3)
				heal()
				c.WaitUntil("the secondary to catch up", time.Minute, func() bool { return layout[2].GetGroup(0).GetLastID().Index >= firstIndex })
				heal = c.Network.CutLink()
				c.RunOperations(time.Minute, c.NewPut(0, 0))
				c.runPuts(300)
				c.RunFor(time.Second)
				deadNodes := holdDownNodes(layout[:2]...)
				c.RunFor(2 * maxRetransmissionTime)
				heal()
				for _, p := range []*Process{third, layout[2], layout[3]} {
					if restartsSurvivors {
						p.Kill()
						p.Start()
					}
				}
				c.RunFor(10 * time.Second)
				c.recoverShards(t, deadNodes)
				c.waitForRecoveryNumber(1)
				c.RunOperations(30*time.Second, c.NewScan(0))
				c.RestoreSite(east)
				c.Converge()
			})
		})
	}
}

func TestImportDoesNotCountThirdVoterWithLaterEntries(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		heal := c.Network.CutLink()
		c.waitForThirdVoter()
		layout[1].holdDown()
		c.runPuts(3)
		options := c.makeImportOptionsWithout(layout[0])
		options.Stores = slices.DeleteFunc(options.Stores, func(store failover.StoppedStore) bool { return store.ID.GetNode() == layout[0].Spec.ID })
		report, err := c.NewCoordinator(nil).ImportShards(options)
		require.ErrorIs(t, err, failover.ErrCopiesIncomplete)
		require.Empty(t, report.Shards)

		for range 2 {
			report, err = c.NewCoordinator(nil).ImportShards(c.MakeImportOptions())
			require.NoError(t, err)
			require.Len(t, report.Shards, 1)
		}
		heal()
		c.RestoreSite(east)
		c.Converge()
	})
}

func TestImportDoesNotCountSupersededStores(t *testing.T) {
	for name, supersedeStores := range map[string]func(*testing.T, *Cluster, shardLayout){
		"promotion": func(_ *testing.T, c *Cluster, _ shardLayout) { c.promoteAndRejoin() },
		"recovery": func(t *testing.T, c *Cluster, layout shardLayout) {
			deadNodes := holdDownNodes(layout[:2]...)
			c.RunFor(3 * time.Second)
			c.recoverShards(t, deadNodes)
			c.RestoreSite(east)
			c.WaitUntilSettled()
			c.runPuts(3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
				supersedeStores(t, c, layout)
				superseded, current := c.MakeImportOptions().Stores, c.GetLayout(0)
				options := c.makeImportOptionsWithout(current[:]...)
				options.Stores = superseded
				report, err := c.NewCoordinator(nil).ImportShards(options)
				require.ErrorIs(t, err, failover.ErrCopiesIncomplete)
				require.Empty(t, report.Shards)

				_, err = c.NewCoordinator(nil).ImportShards(c.MakeImportOptions())
				require.NoError(t, err)
				c.RestoreSite(east)
				c.RestoreSite(west)
				c.Converge()
			})
		})
	}
}

// Every member that the paused leader knows has been replaced when it resumes, so none answers it.
func TestRemovedLeaderLearnsOfItsRemoval(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		heal := c.Network.Block(layout[:1], c.Processes)
		for _, p := range layout {
			c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: p.Spec.Name})
		}
		c.PollUntil("the replacement of every member", 20*time.Minute, func() bool {
			return !slices.ContainsFunc(layout[1:], func(p *Process) bool { return p.GetGroup(0) != nil })
		})
		for _, p := range layout[1:] { // This discards their unsent frames.
			p.Kill()
			p.Start()
		}
		c.RunFor(2 * maxRetransmissionTime)
		// A pending configuration keeps the leader from adding a node of the new layout, whose replica would depose it.
		group := layout[0].GetGroup(0)
		require.NoError(t, group.ProposeConfig(&raft.Config{Members: slices.Clone(group.GetConfig().Members), NextSerial: group.GetConfig().NextSerial + 1}))
		heal()
		c.WaitUntil("the removal of the earlier leader", 30*time.Second, func() bool {
			if layout[0].GetGroup(0) == nil {
				return true
			}
			require.Equal(t, raft.RoleLeader, group.GetRole(), "only the inquiry may end the leadership")
			return false
		})
		c.Converge()
	})
}

func TestShardForcedOutsideItsLayoutIsRepaired(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		heal := c.Network.CutLink()
		third := c.waitForThirdVoter()
		c.PollUntil("the third voter to copy the data", time.Hour, func() bool { return !third.GetGroup(0).IsLogOnly() })
		deadNodes := holdDownNodes(layout[:]...)
		heal()
		c.RunFor(3 * time.Second)
		c.recoverShards(t, deadNodes)
		c.PollUntil("the repair", time.Minute, func() bool { return len(third.GetGroup(0).GetConfig().Members) == len(layout) })
		c.RestoreSite(east)
		c.RestoreSite(west)
		c.Converge()
	})
}
