package disks

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/storage/space"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// blockPrimaryCopies keeps every new primary replica empty.
func blockPrimaryCopies(c *sim.Cluster) {
	c.Network.Filter = func(frame *sim.Frame) bool { return frame.Lane != env.LaneBulk || frame.To.Spec.Site != simtest.East }
}

// requireWriteOnTwoPrimaryDisks runs a put in shard 0.
func requireWriteOnTwoPrimaryDisks(c *sim.Cluster, t *testing.T) *sim.Operation {
	put := c.NewPut(0, 0)
	c.RunOperations(20*time.Second, put)
	entry := put.Attempts[len(put.Attempts)-1].Entry
	holders := slices.DeleteFunc(c.GetSiteNodes(simtest.East), func(p *sim.Process) bool { return !p.IsRunning() || !p.HoldsEntry(0, entry) })
	require.GreaterOrEqual(t, len(holders), 2)
	return put
}

// findSecondVoter returns the running node with a log-only replica of shard 0, or nil.
func findSecondVoter(c *sim.Cluster) *sim.Process {
	for _, p := range c.GetNodes() {
		if p.GetGroup(0) != nil && p.GetGroup(0).IsLogOnly() {
			return p
		}
	}
	return nil
}

func TestRecoveredShardKeepsMajorityAfterLinkCut(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		deadNodes := simtest.HoldDownNodes(layout[1:topology.SlotLearner]...)
		c.RunFor(2 * time.Second)
		simtest.RecoverShards(c, t, deadNodes)
		heal := c.Network.CutLink()
		requireWriteOnTwoPrimaryDisks(c, t)
		heal()
		c.RestoreSite(simtest.East)
		c.RestoreSite(simtest.West)
		c.Converge()
		require.Nil(t, findSecondVoter(c))
	})
}

func TestRecoveredShardWithVoterInEachSiteStaysInSync(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		deadNodes := simtest.HoldDownNodes(layout[1:topology.SlotLearner]...)
		c.RunFor(time.Second)
		simtest.RecoverShards(c, t, deadNodes)
		put := c.NewPut(0, 0)
		c.RunOperations(2*time.Second, put)
		require.Equal(t, base.InitialStateID, put.Response.StateID)
	})
}

func TestRecoveryBehindCutLinkResumesShard(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		simtest.CutLinkUntilAsync(c)
		thirdVoter := simtest.WaitForThirdVoter(c)
		simtest.RunPuts(c, 1)
		deadNodes := simtest.HoldDownNodes(layout[topology.SlotPrimaryVoter], thirdVoter)
		c.RunFor(5 * time.Second)
		simtest.RecoverShards(c, t, deadNodes)
		requireWriteOnTwoPrimaryDisks(c, t)
	})
}

// The only other primary node still has the log-only replica of an earlier outage, which lacks the last entries.
func TestNodeOfOutdatedThirdVoterHostsSecondVoter(t *testing.T) {
	t.Parallel()
	for name, delay := range map[string]time.Duration{"member of the chosen log": 0, "removed member": time.Second} {
		t.Run(name, func(t *testing.T) {
			simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
				c.AllowsRebuilds = true
				c.WaitUntilSettled()
				simtest.PreventOptionalCopies(c)
				layout, heal := c.GetLayout(0), simtest.CutLinkUntilAsync(c)
				thirdVoter := simtest.WaitForThirdVoter(c)
				id := thirdVoter.GetGroup(0).GetID()
				c.Network.Filter = func(frame *sim.Frame) bool {
					return frame.To != thirdVoter || frame.Header.Kind != wire.KindShardMessages
				}
				heal()
				c.WaitUntil("the removal of the third voter", time.Minute, func() bool { return simtest.GetLeaderConfig(c).FindMember(id) == nil })
				c.RunFor(delay)
				deadNodes := simtest.HoldDownNodes(layout[topology.SlotLeader], layout[topology.SlotSecondaryVoter])
				c.RunFor(2 * time.Second)
				c.Network.Filter = nil
				require.Equal(t, id, thirdVoter.GetGroup(0).GetID())
				require.Equal(t, delay == 0, layout[topology.SlotPrimaryVoter].GetGroup(0).GetConfig().FindMember(id) != nil)
				simtest.RecoverShards(c, t, deadNodes)
				c.Network.CutLink()
				requireWriteOnTwoPrimaryDisks(c, t)
			})
		})
	}
}

// The second voter follows the new leader for a while before it gets the entries that it lacks. If it began to copy the data
// meanwhile, it would pull only an image, which the leader cannot supply before their first commit.
func TestLaggingSecondVoterPullsEntriesBeforeData(t *testing.T) {
	t.Parallel()
	const catchUpDelay = 2 * time.Second
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
		c.AllowsRebuilds = true
		c.WaitUntilSettled()
		simtest.PreventOptionalCopies(c)
		layout, heal := c.GetLayout(0), simtest.CutLinkUntilAsync(c)
		thirdVoter := simtest.WaitForThirdVoter(c)
		id := thirdVoter.GetGroup(0).GetID()
		c.Network.Filter = func(frame *sim.Frame) bool {
			return frame.To != thirdVoter || frame.Header.Kind != wire.KindShardMessages
		}
		simtest.RunPuts(c, 50)
		heal()
		c.WaitUntil("the removal of the third voter", time.Minute, func() bool { return simtest.GetLeaderConfig(c).FindMember(id) == nil })
		deadNodes := simtest.HoldDownNodes(layout[topology.SlotLeader], layout[topology.SlotSecondaryVoter])
		c.RunFor(2 * time.Second)
		var firstCatchUpAt time.Duration
		c.Network.Filter = func(frame *sim.Frame) bool {
			if frame.To != thirdVoter || frame.Header.Kind != wire.KindCatchUp {
				return true
			}
			if firstCatchUpAt == 0 {
				firstCatchUpAt = c.GetTime()
				group := thirdVoter.GetGroup(0)
				require.NotZero(t, group.GetLeader(), "a log-only replica without a leader starts no copy")
				require.Less(t, group.GetAppliedMeta().Term, base.MakeRecoveryTerm(1))
			}
			return c.GetTime() >= firstCatchUpAt+catchUpDelay
		}
		simtest.RecoverShards(c, t, deadNodes)
		c.Network.CutLink()
		requireWriteOnTwoPrimaryDisks(c, t)
		require.NotZero(t, firstCatchUpAt, "the second voter must need a catch-up")
	})
}

// Two voters die while a primary replica moves. Its successor has the data but no vote, and no other primary node is left.
func TestPrimaryLearnerBecomesSecondVoter(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: layout[topology.SlotPrimaryVoter].Spec.Name})
		c.WaitUntil("the copy of the successor", time.Minute, func() bool {
			return !slices.ContainsFunc(c.GetSiteNodes(simtest.East), func(p *sim.Process) bool {
				return p.GetGroup(0) == nil || p.GetGroup(0).GetCommitIndex() == 0
			})
		})
		deadNodes := simtest.HoldDownNodes(layout[1:topology.SlotLearner]...)
		c.RunFor(3 * time.Second)
		simtest.RecoverShards(c, t, deadNodes)
		c.Network.CutLink()
		requireWriteOnTwoPrimaryDisks(c, t)
	})
}

// Behind a cut link, the voters are two primary replicas and a third voter. The disk of one replica is lost.
func TestStoppedThirdVoterCountsInImport(t *testing.T) {
	for name, isAhead := range map[string]bool{"equal log": false, "longer log": true} {
		t.Run(name, func(t *testing.T) {
			simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
				simtest.PreventOptionalCopies(c)
				heal := simtest.CutLinkUntilAsync(c)
				thirdVoter := simtest.WaitForThirdVoter(c)
				simtest.RunPuts(c, 1)
				c.RunFor(time.Second)
				if isAhead {
					simtest.DropEntriesTo(c, layout[topology.SlotPrimaryVoter])
					simtest.RunPuts(c, 1)
				}
				require.True(t, thirdVoter.GetGroup(0).IsLogOnly())
				options := simtest.MakeImportOptionsWithout(c, layout[topology.SlotLeader], layout[topology.SlotPrimaryVoter], thirdVoter)
				heal()
				options.Stores = slices.DeleteFunc(options.Stores, func(store shardrecovery.StoppedStore) bool {
					return store.ID.GetNode() == layout[topology.SlotLeader].Spec.ID
				})
				_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), options)
				if isAhead {
					require.ErrorIs(t, err, shardrecovery.ErrCopiesIncomplete)
				} else {
					require.NoError(t, err)
					simtest.RunPuts(c, 1)
				}
			})
		})
	}
}

// Of the two running primary nodes, one can receive the import while the other has a replica.
func TestPrimaryReplicaBecomesSecondVoterOfImport(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 3, ShardCount: 6}, func(c *sim.Cluster) {
		c.AllowsRebuilds = true
		c.WaitUntilSettled()
		dead := c.GetLayout(0)[topology.SlotLeader]
		for shard := range base.ShardID(c.Options.ShardCount) {
			c.RunOperations(time.Second, c.NewPut(shard, 0))
		}
		secondaries := c.GetSiteNodes(simtest.West)
		options := simtest.MakeImportOptionsWithout(c, dead, secondaries[0], secondaries[1])
		report, err := shardrecovery.ImportShards(c.NewCoordinator(nil), options)
		require.NoError(t, err)
		require.NotEmpty(t, report.Shards)
		c.Network.CutLink()
		for _, affected := range report.Shards {
			put := c.NewPut(base.ShardID(affected.Shard), 1)
			c.RunOperations(20*time.Second, put)
			for _, p := range c.GetSiteNodes(simtest.East) {
				require.True(t, p == dead || p.HoldsEntry(base.ShardID(affected.Shard), put.Attempts[len(put.Attempts)-1].Entry), "node=%s", p)
			}
		}
	})
}

// As above, but no replica can read one key of the imported shard. The running primary replica cannot follow the salvaged image.
func TestSalvagedImportWithoutFreeHostHasSecondVoter(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 6}, func(c *sim.Cluster) {
		c.AllowsRebuilds, c.HasChangedNodes = true, true
		c.WaitUntilSettled()
		const shard = 1 // Its import goes to the node without a replica.
		layout := c.GetLayout(shard)
		c.RunOperations(time.Second, c.NewPut(shard, 0))
		c.RunFor(time.Second)
		for _, p := range layout {
			p.DamageValue(shard, 0)
		}
		options := simtest.MakeImportOptionsWithout(c, layout[topology.SlotLeader], layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner])
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), options)
		var unconfirmed *shardrecovery.UnconfirmedLossError
		require.ErrorAs(t, err, &unconfirmed)
		blockPrimaryCopies(c)
		_, err = c.ConfirmImportLoss(unconfirmed)
		require.NoError(t, err)
		c.Network.CutLink()
		put := c.NewPut(shard, 1)
		c.RunOperations(20*time.Second, put)
		entry := put.Attempts[len(put.Attempts)-1].Entry
		holders := slices.DeleteFunc(c.GetSiteNodes(simtest.East), func(p *sim.Process) bool { return !p.IsRunning() || !p.HoldsEntry(shard, entry) })
		require.Len(t, holders, 2)
	})
}

// Both running primary nodes have a replica with data, and one of those is no member any more. Its node hosts no log-only voter.
func TestSoleVoterWaitsForCopyOfOccupiedHost(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
		c.AllowsRebuilds, c.HasChangedNodes = true, true
		c.WaitUntilSettled()
		simtest.RunPuts(c, 1)
		stale := c.GetLayout(0)[topology.SlotPrimaryVoter]
		replaceAbsentReplica(c, stale)
		blockPrimaryCopies(c)
		importSalvageBesideStaleReplica(c, t, c.GetLayout(0), stale)
		c.Network.CutLink()
		c.RunFor(20 * time.Second)
		var code command.Code
		c.FindLeader(0).SubmitRequest(c.NewPut(0, 1).Request, func(response *command.Response) { code = response.Code })
		c.RunFor(time.Second)
		require.Equal(t, command.CodeNoMajority, code)
		c.Network.Filter = nil
		requireWriteOnTwoPrimaryDisks(c, t)
	})
}

// replaceAbsentReplica keeps absent down until another node has taken its part in shard 0.
func replaceAbsentReplica(c *sim.Cluster, absent *sim.Process) {
	absent.HoldDown()
	c.WaitUntil("the repair of shard 0", time.Hour, func() bool {
		layout, leader := c.GetLayout(0), c.FindLeader(0)
		return !slices.Contains(layout[:], absent) && leader != nil && leader.GetGroup(0).GetCommittedConfig().FindNode(absent.Spec.ID) == nil
	})
	c.RunFor(10 * time.Second)
}

// importSalvageBesideStaleReplica loses all nodes of layout but the primary voter, and starts stale. No replica can read one key.
func importSalvageBesideStaleReplica(c *sim.Cluster, t *testing.T, layout simtest.ShardLayout, stale *sim.Process) {
	c.RunOperations(time.Second, c.NewPut(0, 0))
	c.RunFor(time.Second)
	for _, p := range layout {
		p.DamageValue(0, 0)
	}
	options := simtest.MakeImportOptionsWithout(c, layout[topology.SlotLeader], layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner])
	simtest.Release(stale)
	options.DeadNodes = slices.DeleteFunc(options.DeadNodes, func(name string) bool { return name == stale.Spec.Name })
	c.RunFor(2 * time.Second)
	_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), options)
	var unconfirmed *shardrecovery.UnconfirmedLossError
	require.ErrorAs(t, err, &unconfirmed)
	_, err = c.ConfirmImportLoss(unconfirmed)
	require.NoError(t, err)
}

// No other primary node is left, so the survivor must be the only voter.
func TestRecoveryBehindCutLinkResumesShardOnLastNode(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		partner := c.GetLayout(0)[topology.SlotPrimaryVoter]
		simtest.CutLinkUntilAsync(c)
		thirdVoter := simtest.WaitForThirdVoter(c)
		simtest.RunPuts(c, 1)
		deadNodes := simtest.HoldDownNodes(partner, thirdVoter)
		c.RunFor(5 * time.Second)
		simtest.RecoverShards(c, t, deadNodes)
		c.RunOperations(20*time.Second, c.NewPut(0, 0))
	})
}

func TestImportedShardKeepsMajorityAfterLinkCut(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		options := simtest.MakeImportOptionsWithout(c, layout[:topology.SlotSecondaryVoter]...)
		blockPrimaryCopies(c)
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), options)
		require.NoError(t, err)
		c.RunFor(10 * time.Second)
		c.Network.CutLink()
		requireWriteOnTwoPrimaryDisks(c, t)
	})
}

func TestOnlySurvivorAcknowledgesNoWriteAlone(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		deadNodes := simtest.HoldDownNodes(layout[1:]...)
		c.RunFor(2 * time.Second)
		blockPrimaryCopies(c)
		simtest.RecoverShards(c, t, deadNodes)
		requireWriteOnTwoPrimaryDisks(c, t)
	})
}

func TestSecondVoterAvoidsUnfitHost(t *testing.T) {
	fillDisk := func(p *sim.Process) {
		p.DiskUsage.Level = space.LevelLow
		p.Cluster.RunFor(2 * time.Second)
	}
	for name, impairHost := range map[string]func(*sim.Process){"hung": (*sim.Process).Pause, "full": fillDisk} {
		t.Run(name, func(t *testing.T) {
			simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
				deadNodes := simtest.HoldDownNodes(layout[1:topology.SlotLearner]...)
				spares := slices.DeleteFunc(c.GetSiteNodes(simtest.East), func(p *sim.Process) bool { return slices.Contains(layout[:], p) })
				if spares[0].Spec.Rack == layout[0].Spec.Rack {
					slices.Reverse(spares)
				}
				c.RunFor(2 * time.Second)
				requestCount := 0
				_, err := shardrecovery.RecoverShards(c.NewCoordinator(func(request *failoverpb.Request) bool {
					if request.GetSecondVoters() != nil {
						if requestCount++; requestCount == 1 {
							impairHost(spares[0])
						}
					}
					return false
				}), c.MakeRecoverOptions(deadNodes...))

				require.Equal(t, name == "hung", err != nil, "every node must confirm the last step: %v", err)
				require.Equal(t, 2, requestCount)
				require.True(t, layout[0].GetGroup(0).GetConfig().FindNode(spares[1].Spec.ID).Voter)
			})
		})
	}
}

// The second voter of the interrupted import starts after the end of the secondary replicas' logs, but holds no entry.
func TestUnusedSecondVoterNeedsNoConfirmation(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		c.Network.Filter = func(frame *sim.Frame) bool {
			return frame.Lane != env.LaneForeground || frame.To.Spec.Site == simtest.East
		}
		layout[0].SubmitRequest(c.NewPut(0, 0).Request, func(*command.Response) {})
		c.RunFor(100 * time.Millisecond)
		options := simtest.MakeImportOptionsWithout(c, layout[:topology.SlotSecondaryVoter]...)
		c.RunFor(2 * sim.MaxRetransmissionTime)
		c.Network.Filter = nil
		for index := range options.Stores {
			options.Stores[index].SendShards = func([]base.ShardID, shardrecovery.ChunkSender) ([]uint32, error) { return nil, sim.ErrCommandKilled }
		}
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), options)
		require.ErrorIs(t, err, sim.ErrCommandKilled)
		require.True(t, layout[topology.SlotSecondaryVoter].GetGroup(0).GetLastID().IsBehind(findSecondVoter(c).GetGroup(0).GetLastID()))
		simtest.RecoverShards(c, t, options.DeadNodes)
		c.RestoreSite(simtest.East)
		c.Converge()
		require.Nil(t, findSecondVoter(c))
	})
}

// recoverFromSecondaryReplicas loses both primary replicas of shard 0 at once.
func recoverFromSecondaryReplicas(c *sim.Cluster, t *testing.T, layout simtest.ShardLayout) *twinkvv1.ShardRecoveryReport {
	deadNodes := simtest.HoldDownNodes(layout[:topology.SlotSecondaryVoter]...)
	c.RunFor(2 * time.Second)
	report, err := shardrecovery.RecoverShards(c.NewCoordinator(nil), c.MakeRecoverOptions(deadNodes...))
	require.NoError(t, err)
	return report
}

func waitForPrimaryMajority(c *sim.Cluster, report *twinkvv1.ShardRecoveryReport) error {
	return shardrecovery.WaitForPrimaryMajority(c.NewCoordinator(nil), report, func(_, failureCount int) bool { return c.WaitForLeaders(failureCount) })
}

func TestRecoveryFromSecondaryReplicasSurvivesLinkCut(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		require.NoError(t, waitForPrimaryMajority(c, recoverFromSecondaryReplicas(c, t, layout)))
		c.Network.CutLink()
		requireWriteOnTwoPrimaryDisks(c, t)
	})
}

// I19: a log-only voter represents the primary site until that has the data.
func TestRecoveryFromSecondaryReplicasStaysInSync(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		blockPrimaryCopies(c)
		report := recoverFromSecondaryReplicas(c, t, layout)
		simtest.RunPuts(c, 1)
		require.ErrorIs(t, waitForPrimaryMajority(c, report), shardrecovery.ErrLinkNeeded)
		c.Network.Filter = nil
		require.NoError(t, waitForPrimaryMajority(c, report))
		c.RunFor(10 * time.Second)
		simtest.RunPuts(c, 1)
		require.EqualValues(t, base.InitialStateID, c.GetSummary().StateId)
	})
}

// One secondary replica receives no entry after its return, and is then the only survivor.
func TestPromotionAfterRecoveryFromSecondaryReplicasNamesLostWrites(t *testing.T) {
	for name, slot := range map[string]int{"voter": topology.SlotSecondaryVoter, "learner": topology.SlotLearner} {
		t.Run(name, func(t *testing.T) {
			simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
				absent := layout[slot]
				absent.HoldDown()
				c.RunFor(4 * time.Second)
				simtest.RunPuts(c, 1)
				simtest.HoldDownNodes(layout[:topology.SlotSecondaryVoter]...)
				simtest.Release(absent)
				simtest.DropEntriesTo(c, absent)
				recoverFromSecondaryReplicas(c, t, layout)
				c.RunOperations(20*time.Second, c.NewPut(0, 1))
				evidence := c.DestroySite(simtest.East)
				layout[topology.SlotSecondaryVoter+topology.SlotLearner-slot].HoldDown()
				_, lost := c.Promote(evidence)
				require.NotEmpty(t, lost)
			})
		})
	}
}

func TestSnapshotsContinueAfterRecoveryOfAllPrimaryNodes(t *testing.T) {
	t.Parallel()
	// With so few shards, some leader shares none with the coordinator.
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 12, ShardCount: 3}, func(c *sim.Cluster) {
		c.AllowsRebuilds = true
		c.WaitUntilSettled()
		deadNodes := simtest.HoldDownNodes(c.GetSiteNodes(simtest.East)...)
		c.RunFor(3 * time.Second)
		_, err := shardrecovery.RecoverShards(c.NewCoordinator(nil), c.MakeRecoverOptions(deadNodes...))
		require.NoError(t, err)
		c.CreateSnapshot(20 * time.Second)
	})
}

// No command creates its second voter, and no image arrives that would make the new member of its layout one.
func TestResumedShardAcknowledgesNoWriteAlone(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, voter, learner *sim.Process) {
		c.Network.Filter = func(frame *sim.Frame) bool {
			return frame.Lane != env.LaneBulk || frame.To.Spec.ID != c.GetTopology().Layouts[0][topology.SlotPrimaryVoter]
		}
		simtest.Release(learner)
		simtest.Release(voter)
		for c.FindLeader(0) == nil {
			require.Less(t, c.GetTime(), 5*time.Minute)
			c.RunResumers(100*time.Millisecond, nil)
		}
		put := c.NewPut(0, 2)
		c.RunOperations(4*time.Second, put)
		entry := put.Attempts[len(put.Attempts)-1].Entry
		holders := slices.DeleteFunc(c.GetSiteNodes(simtest.West), func(p *sim.Process) bool { return !p.HoldsEntry(0, entry) })
		require.GreaterOrEqual(t, len(holders), 2)
		c.Network.Filter = nil
	}, 0)
}
