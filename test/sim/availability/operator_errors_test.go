package availability

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// TestRandomOperatorErrors runs RunRandomOperatorErrors for each seed. It takes the flags of TestRandomFaults.
func TestRandomOperatorErrors(t *testing.T) {
	simtest.RunSeedsWithOptions(t, sim.RunRandomOperatorErrors, func(seed uint64) sim.Options {
		options := sim.DrawOptions(seed)
		options.NodeCount += int(seed % 3) // A promotion without both replicas of a shard needs five nodes.
		return options
	})
}

func TestUnavailableShardResumesWhenBothReplicasReturn(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, voter, learner *sim.Process) {
		simtest.Release(learner)
		c.RunResumers(10*time.Second, nil)
		require.Nil(t, c.FindLeader(0))
		simtest.Release(voter)
		c.RunResumers(10*time.Second, nil)
	}, 0)
}

// makeReadmission returns the request of a `dr readmit` that only node has answered.
func makeReadmission(node *sim.Process) *twinkvv1.PlaceShardsRequest {
	return &twinkvv1.PlaceShardsRequest{LateNodes: []string{node.Spec.Name}, RunningNodes: []uint32{uint32(node.Spec.ID)}, ConfirmDataLoss: sim.ClusterName}
}

func TestUnavailableShardContinuesAfterReadmission(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, voter, learner *sim.Process) {
		simtest.Release(learner)
		c.RunResumers(10*time.Second, nil)
		require.ErrorContains(t, c.TryAdmin(&twinkvv1.PlaceShardsRequest{LateNodes: []string{voter.Spec.Name}}), "has not offered")
		for range 2 {
			require.NoError(t, c.TryAdmin(makeReadmission(learner)))
		}
		require.ErrorContains(t, c.TryAdmin(&twinkvv1.PlaceShardsRequest{Shards: []uint32{0}, Nodes: []uint32{uint32(voter.Spec.ID)}}), "is importing")
		c.RunResumers(5*time.Second, nil)
	}, 1)
}

// The voter runs, but has not read its earlier store yet.
func TestReadmissionWaitsForOfferOfRunningNode(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, voter, learner *sim.Process) {
		simtest.Release(learner)
		c.RunResumers(10*time.Second, nil)
		simtest.Release(voter)
		c.RunFor(3 * time.Second)
		require.ErrorContains(t, c.TryAdmin(makeReadmission(learner)), voter.Spec.Name+" is running")
		c.RunResumers(10*time.Second, nil)
	}, 0)
}

// The voter runs with its earlier store. At first no controller hears it, and then it hears no controller.
func TestReadmissionWaitsForNodeBeforeItsAdmission(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, voter, learner *sim.Process) {
		simtest.Release(learner)
		c.RunResumers(10*time.Second, nil)
		require.NoError(t, checkLateNodes(c))
		controllers := c.GetControllers()
		c.Network.Filter = func(frame *sim.Frame) bool { return frame.From != voter || !slices.Contains(controllers, frame.To) }
		simtest.Release(voter)
		c.RunFor(time.Second)
		require.ErrorIs(t, checkLateNodes(c), shardrecovery.ErrOfferPending)
		c.Network.Filter = func(frame *sim.Frame) bool { return frame.To != voter || !slices.Contains(controllers, frame.From) }
		c.RunFor(3 * time.Second)
		require.Empty(t, voter.Quarantined)
		err := c.TryAdmin(makeReadmission(learner))
		require.ErrorContains(t, err, voter.Spec.Name+" is running")
		require.True(t, controlpb.IsTemporaryRefusal(err))
		c.Network.Filter = nil
		c.RunResumers(10*time.Second, nil)
		require.NoError(t, checkLateNodes(c))
	}, 0)
}

// The voter restarts after it has moved its earlier store aside, and no controller hears the new process.
func TestReadmissionWaitsForRestartedLateNode(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, voter, learner *sim.Process) {
		simtest.Release(voter)
		c.RunResumers(10*time.Second, nil)
		require.NotEmpty(t, voter.Quarantined)
		voter.HoldDown()
		simtest.Release(learner)
		c.RunResumers(10*time.Second, nil)
		require.NoError(t, checkLateNodes(c))
		controllers := c.GetControllers()
		c.Network.Filter = func(frame *sim.Frame) bool { return frame.From != voter || !slices.Contains(controllers, frame.To) }
		simtest.Release(voter)
		c.RunFor(time.Second)
		err := checkLateNodes(c)
		require.ErrorIs(t, err, shardrecovery.ErrOfferPending)
		require.ErrorContains(t, err, voter.Spec.Name)
		c.Network.Filter = nil
		c.RunResumers(10*time.Second, nil)
		require.NoError(t, checkLateNodes(c))
	}, 0)
}

func checkLateNodes(c *sim.Cluster) error {
	_, err := shardrecovery.CheckLateNodes(c.NewCoordinator(nil))
	return err
}

// readmitWithDisconnectedVoter returns the result of a readmission of learner. The voter is admitted and has offered the
// last write. It still answers the command, but no controller hears it.
func readmitWithDisconnectedVoter(c *sim.Cluster, voter, learner *sim.Process) error {
	simtest.Release(voter)
	c.RunResumers(10*time.Second, nil)
	controllers := c.GetControllers()
	c.Network.Filter = func(frame *sim.Frame) bool { return frame.From != voter || !slices.Contains(controllers, frame.To) }
	defer func() { c.Network.Filter = nil }()
	c.RunFor(3 * time.Second)
	simtest.Release(learner)
	c.RunResumers(10*time.Second, nil)
	return simtest.ReadmitNode(c, learner)
}

func TestReadmissionWaitsForDisconnectedNode(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, voter, learner *sim.Process) {
		err := readmitWithDisconnectedVoter(c, voter, learner)
		require.ErrorContains(t, err, voter.Spec.Name+" is running")
		require.True(t, controlpb.IsTemporaryRefusal(err))
		c.RunResumers(10*time.Second, nil)
	}, 0)
}

func TestReadmissionRequiresProbeOfPromotedSite(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, voter, learner *sim.Process) {
		simtest.Release(learner)
		c.RunResumers(10*time.Second, nil)
		for _, runningNodes := range [][]uint32{nil, {uint32(c.GetSiteNodes(simtest.East)[0].Spec.ID)}} {
			request := &twinkvv1.PlaceShardsRequest{LateNodes: []string{learner.Spec.Name}, RunningNodes: runningNodes}
			require.ErrorContains(t, c.TryAdmin(request), "running_nodes")
		}
		simtest.Release(voter)
		c.RunResumers(10*time.Second, nil)
	}, 0)
}

func TestReadmissionProceedsOnceDisconnectedNodeStops(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, voter, learner *sim.Process) {
		require.ErrorContains(t, readmitWithDisconnectedVoter(c, voter, learner), "stop that node")
		voter.HoldDown()
		require.NoError(t, simtest.ReadmitNode(c, learner))
		c.RunResumers(10*time.Second, nil)
	}, 1)
}

// The voter is up, and only its quarantined store has replicas.
func TestLateNodeIsNotRemovedWhileShardIsUnavailable(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, voter, learner *sim.Process) {
		simtest.Release(voter)
		c.RunResumers(10*time.Second, nil)
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: voter.Spec.Name})
		c.RunResumers(10*time.Second, nil)
		require.ErrorContains(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: voter.Spec.Name}), "missed the promotion")
		require.ErrorContains(t, c.TryAdmin(&twinkvv1.RetireNodesRequest{Names: []string{voter.Spec.Name}}), "missed the promotion")
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: voter.Spec.Name, Cancel: true})
		simtest.Release(learner)
		c.RunResumers(10*time.Second, nil)
	}, 0)
}

func TestCorruptLateReplicaDoesNotBlockImport(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, voter, learner *sim.Process) {
		voter.DamageValue(0, 0)
		simtest.Release(learner)
		simtest.Release(voter)
		c.RunResumers(10*time.Second, nil)
		require.Equal(t, voter, c.GetLayout(0)[0])
		require.Nil(t, c.FindLeader(0))
		require.Contains(t, c.GetSummary().WaitingFor, "`twinkv dr import` for 1 shard ")

		report, err := shardrecovery.ImportShards(c.NewCoordinator(nil), c.MakeImportOptions())
		require.NoError(t, err)
		require.NotNil(t, sim.FindAffectedShard(report.Shards, 0))
		c.RunFor(sim.RecordDelay)
		require.NotContains(t, c.GetSummary().WaitingFor, "dr import")
	}, 0)
}

func TestUnavailableShardIsImportedFromOldPrimary(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, _, learner *sim.Process) {
		options := c.MakeImportOptions()
		options.Stores = slices.DeleteFunc(options.Stores, func(store shardrecovery.StoppedStore) bool { return store.ID.GetNode() != learner.Spec.ID })
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), options)
		require.ErrorIs(t, err, shardrecovery.ErrCopiesIncomplete)

		options = c.MakeImportOptions()
		options.Stores = slices.DeleteFunc(options.Stores, func(store shardrecovery.StoppedStore) bool {
			return c.GetProcess(store.ID.GetNode()).Spec.Site == simtest.West
		})
		report, err := shardrecovery.ImportShards(c.NewCoordinator(nil), options)
		require.NoError(t, err)
		require.NotNil(t, sim.FindAffectedShard(report.Shards, 0))
		require.Zero(t, c.ReadPlan().Report.UnavailableShardCount) // An export may follow at once.
		rerun, err := shardrecovery.ImportShards(c.NewCoordinator(func(request *failoverpb.Request) bool {
			require.Nil(t, request.GetImport())
			return false
		}), options)

		require.NoError(t, err)
		require.Len(t, rerun.Shards, len(report.Shards))
	}, 0)
}

// Both primary voters of a shard stop in async. Removing them needs a confirmation, and their disks still
// restore the write that only they hold.
func TestRemovedVotersAreImported(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 4, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout, heal := c.GetLayout(0), c.Network.CutLink()
		simtest.WaitForState(c, 2)
		c.RunOperations(5*time.Second, c.NewPut(0, 0))
		layout[0].HoldDown()
		layout[1].HoldDown()
		heal()
		c.RunFor(3 * time.Second)
		c.HasChangedNodes = true
		var names []string
		for _, p := range layout[:2] {
			names = append(names, p.Spec.Name)
			require.ErrorContains(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: p.Spec.Name}), "no majority")
			require.ErrorContains(t, c.TryAdmin(&twinkvv1.RetireNodesRequest{Names: []string{p.Spec.Name}}), "no majority")
			require.ErrorContains(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: p.Spec.Name, ConfirmDataLoss: "other"}), `names cluster "other"`)
			require.NoError(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: p.Spec.Name, ConfirmDataLoss: sim.ClusterName}))
		}
		c.RunFor(time.Second)
		options := c.MakeRecoverOptions(names...)
		options.DryRun = true
		report, err := shardrecovery.RecoverShards(c.NewCoordinator(nil), options)
		require.NoError(t, err)
		require.Len(t, report.Shards, 1)
		_, err = shardrecovery.ImportShards(c.NewCoordinator(nil), c.MakeImportOptions())
		require.NoError(t, err)
		c.Converge()
	})
}

// All replicas of a shard are lost twice, and the same disks are imported each time.
func TestRepeatedImportReusesNoVersion(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 6, ShardCount: 1}, func(c *sim.Cluster) {
		c.HasChangedNodes = true
		var stores []shardrecovery.StoppedStore
		var lastVersion base.Version
		for range 2 {
			c.WaitUntilSettled()
			for _, p := range c.GetLayout(0) {
				p.HoldDown()
			}
			options := c.MakeImportOptions()
			if stores == nil {
				stores = options.Stores
			}
			options.Stores = stores
			_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), options)
			if lastVersion != 0 {
				require.ErrorIs(t, err, shardrecovery.ErrCopiesIncomplete, "the stores lack the writes since the first import")
				options.ConfirmDataLoss = sim.ClusterName
				_, err = shardrecovery.ImportShards(c.NewCoordinator(nil), options)
			}
			require.NoError(t, err)
			for range 20 {
				write := c.NewPut(0, 0)
				c.RunOperations(time.Minute, write)
				require.Greater(t, write.Response.Result.Version, lastVersion)
				lastVersion = write.Response.Result.Version
			}
		}
	})
}

// The old primary site is lost in a switchover and returns empty. The fence must not choose it.
func TestFenceInSwitchoverKeepsSiteWithData(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Second, c.NewPut(0, 0))
		c.PollUntil("the switchover", time.Minute, func() bool { return c.TryAdmin(&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[simtest.West]}) == nil })
		c.WaitUntil("the first exchange", time.Minute, func() bool { return c.GetLayout(0)[0].Spec.Site == simtest.West })
		for _, p := range c.GetSiteNodes(simtest.East) {
			p.WipeDisk()
			p.Start()
		}
		c.RunFor(10 * time.Second)
		require.Empty(t, c.CheckPromotion(c.PromoteAfterRefusal(simtest.West, simtest.NoEvidence)))
	})
}

// The operator gives the time of a link cut as the stop time, although the primary went on in async.
func TestDisprovedVerdictIsAmended(t *testing.T) {
	for source, reveal := range map[string]func(c *sim.Cluster){
		"the returning disk":       func(c *sim.Cluster) { simtest.Release(c.GetSiteNodes(simtest.East)[0]) },
		"the returning controller": func(c *sim.Cluster) { simtest.Release(c.GetControllers()[0]) },
		"the export":               (*sim.Cluster).ExportDroppedWrites,
	} {
		t.Run(source, func(t *testing.T) {
			// A storage node persists a state before it uses it (I5). A controller knows it only once its commit index is durable.
			delay := map[string]time.Duration{"the returning controller": time.Second}[source]
			runFalseVerdictTest(t, delay, func(c *sim.Cluster) {
				reveal(c)
				c.RunFor(sim.RecordDelay)
				c.DestroySite(simtest.West)
				c.RestoreSite(simtest.West)
				report := c.ReadPlan().Report
				simtest.RequireVerdict(t, report, 2)
				require.Len(t, report.Amendments, 1)
				require.Contains(t, report.Amendments[0].Evidence, source)
				require.Len(t, c.CheckPromotion(report), 1)
				require.True(t, c.GetSummary().Promotion.Amended)
				require.Equal(t, verdict.PossibleDataLoss, c.GetSummary().Promotion.Verdict)
				history, err := c.GetSiteNodes(simtest.West)[0].CallAdmin(&twinkvv1.GetHistoryRequest{})
				require.NoError(t, err)
				isOther := func(event *twinkvv1.AuditEvent) bool { return event.Kind != controlpb.EventAmendment }
				require.Len(t, slices.DeleteFunc(history.(*twinkvv1.GetHistoryResponse).Events, isOther), 1)
			})
		})
	}
}

// runFalseVerdictTest destroys the primary site delay after its first write in async.
func runFalseVerdictTest(t *testing.T, delay time.Duration, script func(c *sim.Cluster)) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(2 * time.Second)
		evidence := promotion.FenceOptions{ClusterName: sim.ClusterName, PrimaryStoppedAt: c.GetWallTime().Add(time.Nanosecond)}
		heal := c.DropCrossSiteFrames()
		simtest.WaitForState(c, 2)
		c.RunOperations(5*time.Second, c.NewPut(0, 0))
		c.RunFor(delay)
		c.DestroySite(simtest.East)
		c.RunFor(time.Second)
		heal()
		simtest.RequireVerdict(t, c.PromoteAfterRefusal(simtest.West, evidence))
		c.RunFor(sim.RecordDelay)
		require.Equal(t, verdict.NoDataLoss, c.GetSummary().Promotion.Verdict)
		script(c)
	})
}

func TestNoDiskRejoinsBeforeExport(t *testing.T) {
	for name, allow := range map[string]func(c *sim.Cluster){
		"export":       (*sim.Cluster).ExportDroppedWrites,
		"confirmation": func(c *sim.Cluster) { c.RunAdmin(&twinkvv1.RejoinRequest{ConfirmDataLoss: sim.ClusterName}) },
	} {
		t.Run(name, func(t *testing.T) {
			runFalseVerdictTest(t, 0, func(c *sim.Cluster) {
				require.NoError(t, c.TryAdmin(&twinkvv1.RejoinRequest{})) // No disk has disproved the verdict yet.
				c.RestoreSite(simtest.East)
				c.RunFor(10 * time.Second) // A quarantine fails the run, because AllowsRebuilds is not set.
				require.Len(t, c.GetSummary().Promotion.UnexportedNodes, len(c.GetSiteNodes(simtest.East)))
				require.Contains(t, c.GetSummary().WaitingFor, "dr reconcile")
				require.ErrorContains(t, c.TryAdmin(&twinkvv1.RejoinRequest{}), "dr reconcile")
				require.Len(t, c.CheckPromotion(c.ReadPlan().Report), 1)
				c.AllowsRebuilds = true
				allow(c)
				c.Converge()
			})
		})
	}
}

// Only one secondary controller has heard of state 2, and it is down during the promotion.
func TestHistoryAmendsVerdict(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(2 * time.Second)
		evidence := promotion.FenceOptions{ClusterName: sim.ClusterName, PrimaryStoppedAt: c.GetWallTime().Add(time.Nanosecond)}
		controllers := slices.DeleteFunc(slices.Clone(c.GetControllers()), func(p *sim.Process) bool { return p.Spec.Site == simtest.East })
		isWithPrimary := func(p *sim.Process) bool { return p.Spec.Site == simtest.East || p == controllers[0] }
		c.Network.Filter = func(frame *sim.Frame) bool { return isWithPrimary(frame.From) == isWithPrimary(frame.To) }
		simtest.WaitForState(c, 2)
		c.RunFor(time.Second)
		c.DestroySite(simtest.East)
		for _, p := range controllers {
			p.HoldDown()
		}
		c.RunFor(sim.MaxRetransmissionTime + time.Second) // A delayed frame of the primary site would show the state first.
		c.Network.Filter = nil
		simtest.RequireVerdict(t, c.PromoteAfterRefusal(simtest.West, evidence))
		c.RestoreSite(simtest.West)
		c.RunFor(sim.RecordDelay)
		simtest.RequireVerdict(t, c.ReadPlan().Report, 2)
		require.Contains(t, c.ReadPlan().Report.Amendments[0].Evidence, "the history")
	})
}

// The operator attests disks that were rolled back. No state ID shows that; only the export does.
func TestExportOfSyncWriteAmendsVerdict(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1, CheckpointSize: 8 << 10}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		rollBack := c.ScheduleRollback(0)
		c.StartClients(2, 20*time.Millisecond)
		c.RunFor(5 * time.Second)
		c.DestroySite(simtest.East)
		for _, p := range c.GetControllers() {
			p.HoldDown()
		}
		c.RunFor(time.Second)
		rollBack(simtest.West)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), c.MakeClientEvidence())
		require.NoError(t, err)
		report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{ConfirmDisksIntact: true})
		require.NoError(t, err)
		simtest.RequireVerdict(t, report)
		c.ExportDroppedWrites()
		simtest.RequireVerdict(t, c.ReadPlan().Report, 1)
	})
}
