package disks

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/bank"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func waitForRecoveryNumber(c *sim.Cluster, expected uint32) {
	c.PollUntil("a leader with data after the recovery", 30*time.Second, func() bool {
		leader := c.FindLeader(0)
		return leader != nil && !leader.GetGroup(0).IsLogOnly() && leader.GetGroup(0).GetTerm().GetRecoveryNumber() == expected
	})
}

func TestForcedShardContinuesAfterEveryPublishedSnapshot(t *testing.T) {
	for _, procedure := range []string{"recover", "import"} {
		t.Run(procedure, func(t *testing.T) {
			simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
				pair := layout[:2]
				heal := c.Network.Block(pair, slices.DeleteFunc(slices.Clone(c.GetNodes()), func(p *sim.Process) bool { return slices.Contains(pair, p) }))
				c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
				c.RunFor(20 * time.Second)
				published := layout[0].GetNode().GetSnapshotCatalog().GetNewest()
				deadNodes := simtest.HoldDownNodes(pair...)
				c.RunFor(2 * sim.MaxRetransmissionTime)
				heal()
				if procedure == "recover" {
					simtest.RecoverShards(c, t, deadNodes)
				} else {
					_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), simtest.MakeImportOptionsWithout(c, layout[2:]...))
					require.NoError(t, err)
				}
				waitForRecoveryNumber(c, 1)
				require.Greater(t, c.FindLeader(0).GetGroup(0).GetEpoch(), published.Epoch)
				c.RunFor(30 * time.Second)
				c.FindLeader(0).WaitForSnapshotCode(published, 0, command.CodeSnapshotExpired)
			})
		})
	}
}

func TestRecoveryForcesLeaderThatHasAppendedSinceTheSurvey(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		deadNodes := simtest.HoldDownNodes(layout[1:]...)
		surveyed := layout[0].GetGroup(0).GetLastID()
		report, err := shardrecovery.RecoverShards(c.NewCoordinator(func(request *failoverpb.Request) bool {
			if request.GetForce() != nil {
				layout[0].SubmitRequest(c.NewPut(0, 0).Request, func(*command.Response) {})
				c.RunFor(50 * time.Millisecond)
				require.NotEqual(t, surveyed, layout[0].GetGroup(0).GetLastID())
			}
			return false
		}), c.MakeRecoverOptions(deadNodes...))

		require.NoError(t, err)
		require.Len(t, report.Shards, 1)
		require.EqualValues(t, 1, layout[0].GetGroup(0).GetLastID().Term.GetRecoveryNumber())
	})
}

func TestInterruptedRecoveryAndItsRerunListForcedShards(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		deadNodes := simtest.HoldDownNodes(layout[:3]...)
		bystander := c.GetNodes()[slices.IndexFunc(c.GetNodes(), func(p *sim.Process) bool { return !slices.Contains(layout[:], p) })]
		c.RunFor(3 * time.Second)
		report, err := shardrecovery.RecoverShards(c.NewCoordinator(func(request *failoverpb.Request) bool {
			if request.GetForce() != nil {
				bystander.Kill()
			}
			return false
		}), c.MakeRecoverOptions(deadNodes...))

		require.ErrorContains(t, err, "some shards are not forced yet")
		require.Len(t, report.GetShards(), 1)
		bystander.Start()
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		repeated := simtest.RecoverShards(c, t, deadNodes)
		require.Equal(t, report.Shards[0].GetLastRetainedVersion(), repeated.GetLastRetainedVersion())
		require.ElementsMatch(t, deadNodes, repeated.MissingMembers)

		c.RestoreSite(simtest.East)
		c.RestoreSite(simtest.West)
		c.Converge()
		later, err := shardrecovery.RecoverShards(c.NewCoordinator(nil), c.MakeRecoverOptions(simtest.HoldDownNodes(c.GetLayout(0)[0])...))
		require.NoError(t, err)
		require.Equal(t, verdict.NoDataLoss, later.Verdict, "the loss of another disk has no earlier run")
	})
}

func TestRecoveryAfterRemovalIsAudited(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		store := layout[0].GetNode().GetIdentity().Store
		deadNodes := simtest.HoldDownNodes(layout[:3]...)
		c.RunFor(3 * time.Second)
		for _, name := range deadNodes {
			c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: name, ConfirmDataLoss: sim.ClusterName})
		}
		c.RunFor(time.Second)
		simtest.RecoverShards(c, t, deadNodes)
		events := c.RunAdmin(&twinkvv1.GetHistoryRequest{}).(*twinkvv1.GetHistoryResponse).Events
		index := slices.IndexFunc(events, func(event *twinkvv1.AuditEvent) bool {
			return strings.Contains(event.Detail, verdict.PossibleDataLoss)
		})
		require.GreaterOrEqual(t, index, 0)
		require.True(t, controlpb.IsLossEvent(events[index]))
		require.Contains(t, events[index].CurrentStores, uint32(store+1))
	})
}

// The only survivor of the second loss has never heard of the first recovery.
func TestRecoveryFromSupersededReplicaUsesNewVersions(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		learner := layout[3]
		heal := c.Network.Block([]*sim.Process{learner}, c.GetNodes())
		simtest.RunPuts(c, 3)
		deadNodes := simtest.HoldDownNodes(layout[:2]...)
		c.RunFor(3 * time.Second)
		simtest.RecoverShards(c, t, deadNodes)
		deadNodes = append(deadNodes, simtest.HoldDownNodes(layout[2])...)
		c.RunFor(2 * sim.MaxRetransmissionTime)
		heal()
		simtest.RecoverShards(c, t, deadNodes)
		require.EqualValues(t, 2, learner.GetGroup(0).GetLastID().Term.GetRecoveryNumber())
	})
}

// The third voter keeps its entries for the primary replica that failed first. The secondary has caught up to the first
// of them, but the link fails again before it becomes a voter.
func TestRecoveryKeepsWritesOfThirdVoter(t *testing.T) {
	for name, restartsSurvivors := range map[string]bool{"running survivors": false, "restarted survivors": true} {
		t.Run(name, func(t *testing.T) {
			simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
				heal := c.Network.CutLink()
				third := simtest.WaitForThirdVoter(c)
				layout[1].HoldDown()
				firstIndex := third.GetGroup(0).GetLastID().Index + 1
				simtest.RunPuts(c, 3)
				heal()
				c.WaitUntil("the secondary to catch up", time.Minute, func() bool { return layout[2].GetGroup(0).GetLastID().Index >= firstIndex })
				heal = c.Network.CutLink()
				c.RunOperations(time.Minute, c.NewPut(0, 0))
				simtest.RunPuts(c, 300)
				c.RunFor(time.Second)
				deadNodes := simtest.HoldDownNodes(layout[:2]...)
				c.RunFor(2 * sim.MaxRetransmissionTime)
				heal()
				for _, p := range []*sim.Process{third, layout[2], layout[3]} {
					if restartsSurvivors {
						p.Kill()
						p.Start()
					}
				}
				c.RunFor(10 * time.Second)
				simtest.RecoverShards(c, t, deadNodes)
				waitForRecoveryNumber(c, 1)
				c.RunOperations(30*time.Second, c.NewScan(0))
				c.RestoreSite(simtest.East)
				c.Converge()
			})
		})
	}
}

func TestImportDoesNotCountThirdVoterWithLaterEntries(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		heal := c.Network.CutLink()
		simtest.WaitForThirdVoter(c)
		layout[1].HoldDown()
		simtest.RunPuts(c, 3)
		options := simtest.MakeImportOptionsWithout(c, layout[0])
		options.Stores = slices.DeleteFunc(options.Stores, func(store shardrecovery.StoppedStore) bool { return store.ID.GetNode() == layout[0].Spec.ID })
		report, err := shardrecovery.ImportShards(c.NewCoordinator(nil), options)
		require.ErrorIs(t, err, shardrecovery.ErrCopiesIncomplete)
		require.Empty(t, report.Shards)

		for range 2 {
			report, err = shardrecovery.ImportShards(c.NewCoordinator(nil), c.MakeImportOptions())
			require.NoError(t, err)
			require.Len(t, report.Shards, 1)
		}
		heal()
		c.RestoreSite(simtest.East)
		c.Converge()
	})
}

func TestImportDoesNotCountSupersededStores(t *testing.T) {
	for name, supersedeStores := range map[string]func(*testing.T, *sim.Cluster, simtest.ShardLayout){
		"promotion": func(_ *testing.T, c *sim.Cluster, _ simtest.ShardLayout) { simtest.PromoteAndRejoin(c) },
		"recovery": func(t *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
			deadNodes := simtest.HoldDownNodes(layout[:2]...)
			c.RunFor(3 * time.Second)
			simtest.RecoverShards(c, t, deadNodes)
			c.RestoreSite(simtest.East)
			c.WaitUntilSettled()
			simtest.RunPuts(c, 3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
				supersedeStores(t, c, layout)
				superseded, current := c.MakeImportOptions().Stores, c.GetLayout(0)
				options := simtest.MakeImportOptionsWithout(c, current[:]...)
				options.Stores = superseded
				report, err := shardrecovery.ImportShards(c.NewCoordinator(nil), options)
				require.ErrorIs(t, err, shardrecovery.ErrCopiesIncomplete)
				require.Empty(t, report.Shards)

				_, err = shardrecovery.ImportShards(c.NewCoordinator(nil), c.MakeImportOptions())
				require.NoError(t, err)
				c.RestoreSite(simtest.East)
				c.RestoreSite(simtest.West)
				c.Converge()
			})
		})
	}
}

// Every member that the paused leader knows has been replaced when it resumes, so none answers it.
func TestRemovedLeaderLearnsOfItsRemoval(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		heal := c.Network.Block(layout[:1], c.Processes)
		for _, p := range layout {
			c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: p.Spec.Name})
		}
		c.PollUntil("the replacement of every member", 20*time.Minute, func() bool {
			return !slices.ContainsFunc(layout[1:], func(p *sim.Process) bool { return p.GetGroup(0) != nil })
		})
		for _, p := range layout[1:] { // This discards their unsent frames.
			p.Kill()
			p.Start()
		}
		c.RunFor(2 * sim.MaxRetransmissionTime)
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
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		heal := c.Network.CutLink()
		third := simtest.WaitForThirdVoter(c)
		c.PollUntil("the third voter to copy the data", time.Hour, func() bool { return !third.GetGroup(0).IsLogOnly() })
		deadNodes := simtest.HoldDownNodes(layout[:]...)
		heal()
		c.RunFor(3 * time.Second)
		simtest.RecoverShards(c, t, deadNodes)
		c.PollUntil("the repair", time.Minute, func() bool { return len(third.GetGroup(0).GetConfig().Members) == len(layout) })
		c.RestoreSite(simtest.East)
		c.RestoreSite(simtest.West)
		c.Converge()
	})
}

// Up to three nodes fail one after another, around a link cut. Each run of `dr recover` may be killed at any step. The
// report of the last run must tell exactly which acknowledged writes are lost.
func TestRandomForcedRecoveries(t *testing.T) {
	simtest.RunSeedsWithOptions(t, func(c *sim.Cluster) {
		c.AllowsRebuilds = true
		c.WaitUntilSettled()
		c.StartClients(3, 200*time.Millisecond)
		c.StartBank()
		var deadNodes []string
		var heal func()
		cutIndex := c.Random.IntN(3)
		for index := range 3 {
			if index == cutIndex {
				heal = c.Network.CutLink()
			}
			c.RunFor(c.DrawDuration(0, 12*time.Second))
			c.Bank.RunIntoBurst()
			deadNodes = append(deadNodes, simtest.HoldDownNodes(sim.DrawItem(c, slices.DeleteFunc(slices.Clone(c.GetNodes()), func(p *sim.Process) bool { return !p.IsRunning() })))...)
		}
		heal()
		c.RunFor(c.DrawDuration(0, 5*time.Second))
		c.StopClients()
		c.RunFor(sim.AttemptTimeout)
		earlier, recoveredAt := map[*command.Response]bool{}, c.GetTime()
		for _, operation := range c.Operations {
			earlier[operation.Response] = true
		}
		options := c.MakeRecoverOptions(deadNodes...)
		options.ConfirmDataLoss = sim.ClusterName
		var report *twinkvv1.ShardRecoveryReport
		for err := sim.ErrCommandKilled; err != nil; c.RunFor(time.Second) {
			isKilled := false
			report, err = shardrecovery.RecoverShards(c.NewCoordinator(func(*failoverpb.Request) bool {
				isKilled = c.DrawChance(0.15)
				return isKilled
			}), options)

			if err != nil && !isKilled {
				c.Failf("recover: %v", err)
			}
		}
		c.RestoreSite(simtest.East)
		c.RestoreSite(simtest.West)
		for _, write := range c.FindLostWrites(report.Shards, func(response *command.Response) bool { return earlier[response] }) {
			if sim.FindAffectedShard(report.Shards, write.Operation.Shard) == nil {
				c.Failf("the report does not list the shard of the lost write %s", write.Operation)
			}
		}
		mayLoseWrites := report.Verdict != verdict.NoDataLoss
		c.Bank.CheckRecovery("dr recover", recoveredAt, 0, bank.Cut{MayBePartial: mayLoseWrites, IsProtected: func(*bank.Call) bool { return !mayLoseWrites }})
		c.Converge()
	}, func(seed uint64) sim.Options {
		return sim.Options{Seed: seed, NodeCount: 3 + int(seed%2), ShardCount: 8}
	})
}

// The forced voters are in one site, so no write can commit in sync, and the policy leaves async to an operator.
func TestRecoveryUnderManualPolicyNamesForceAsync(t *testing.T) {
	for name, recoverShard := range map[string]func(*sim.Cluster, simtest.ShardLayout) (*twinkvv1.ShardRecoveryReport, error){
		"recover from two replicas": func(c *sim.Cluster, layout simtest.ShardLayout) (*twinkvv1.ShardRecoveryReport, error) {
			coordinator := c.NewCoordinator(nil)
			coordinator.GetWallTime = func() time.Time { return c.GetWallTime().Add(time.Minute) } // No lease proves the logs complete.
			return shardrecovery.RecoverShards(coordinator, c.MakeRecoverOptions(simtest.HoldDownNodes(layout[:2]...)...))
		},
		"recover from the learner": func(c *sim.Cluster, layout simtest.ShardLayout) (*twinkvv1.ShardRecoveryReport, error) {
			return shardrecovery.RecoverShards(c.NewCoordinator(nil), c.MakeRecoverOptions(simtest.HoldDownNodes(layout[:3]...)...))
		},
		"import": func(c *sim.Cluster, layout simtest.ShardLayout) (*twinkvv1.ShardRecoveryReport, error) {
			return shardrecovery.ImportShards(c.NewCoordinator(nil), simtest.MakeImportOptionsWithout(c, layout[:]...))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := sim.Options{Seed: *simtest.FirstSeed, NodeCount: 5, ShardCount: 1, Settings: topology.MakeDefaultSettings()}
			options.Settings.AsyncPolicy = topology.AsyncManual
			simtest.RunScenario(t, options, func(c *sim.Cluster) {
				c.AllowsRebuilds = true
				c.WaitUntilSettled()
				simtest.RunPuts(c, 20)
				c.RunFor(time.Second)
				report, err := recoverShard(c, c.GetLayout(0))
				require.NoError(t, err)
				require.Contains(t, report.Summary, "`twinkv dr force-async --confirm-no-promotion "+sim.ClusterName+"`")
				c.RunFor(20 * time.Second)
				require.EqualValues(t, 1, c.GetStateID())
				require.True(t, c.GetSummary().AsyncBlocked)
				require.Contains(t, c.GetSummary().WaitingFor, "an operator")
				c.RunAdmin(simtest.ForceRequest)
				c.RunOperations(10*time.Second, c.NewPut(0, 0))
				c.WaitUntilSettled()
				require.EqualValues(t, 4, c.GetStateID())
				promotion, _ := c.Promote(c.DestroySite(simtest.East))
				require.Equal(t, verdict.NoDataLoss, promotion.Verdict)
			})
		})
	}
}
