package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// TestRandomOperatorErrors runs RunRandomOperatorErrors for each seed. It takes the flags of TestRandomFaults.
func TestRandomOperatorErrors(t *testing.T) {
	runSeedsWithOptions(t, RunRandomOperatorErrors, func(seed uint64) Options {
		options := DrawOptions(seed)
		options.NodeCount += int(seed % 3) // A promotion without both replicas of a shard needs five nodes.
		return options
	})
}

// runLateNodeTest promotes without the two secondary nodes of shard 0. Only the voter has its last write.
func runLateNodeTest(t *testing.T, script func(c *Cluster, voter, learner *Process), expectedLostCount int) {
	runPreparedLateNodeTest(t, func(*Cluster) {}, script, expectedLostCount)
}

// runPreparedLateNodeTest is runLateNodeTest that calls prepareNodes before the first fault.
func runPreparedLateNodeTest(t *testing.T, prepareNodes func(*Cluster), script func(c *Cluster, voter, learner *Process), expectedLostCount int) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 5, ShardCount: 8}, func(c *Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		c.RunOperations(time.Second, c.NewPut(0, 0))
		c.RunFor(time.Second)
		prepareNodes(c)
		layout[3].holdDown()
		c.RunOperations(time.Second, c.NewPut(0, 1))
		layout[2].holdDown()
		evidence := c.DestroySite(east)
		_, err := c.NewCoordinator(nil).FencePrimary(evidence)
		require.ErrorIs(t, err, failover.ErrShardsUncovered)
		require.False(t, slices.ContainsFunc(c.GetNodes(), func(p *Process) bool { return p.InspectDisk().Identity.Fenced }))
		require.True(t, findAffectedShard(c.promoteAfterRefusal(west, evidence).Shards, 0).Unavailable)
		c.RunFor(recordDelay)
		require.Contains(t, c.GetSummary().WaitingFor, "the return of")

		c.AllowsRebuilds = true
		script(c, layout[2], layout[3])
		c.RunFor(recordDelay)
		report := c.ReadPlan().Report
		require.Zero(t, report.UnavailableShardCount)
		lost := c.CheckPromotion(report)
		require.Len(t, lost, expectedLostCount)
		c.CheckExport(east, lost)
		c.RestoreSite(west)
		c.Rejoin(east)
		c.Converge()
	})
}

func (p *Process) release() {
	p.isHeldDown = false
	p.Start()
}

func TestUnavailableShardResumesWhenBothReplicasReturn(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, voter, learner *Process) {
		learner.release()
		c.RunResumers(10*time.Second, nil)
		require.Nil(t, c.FindLeader(0))
		voter.release()
		c.RunResumers(10*time.Second, nil)
	}, 0)
}

// makeReadmission returns the request of a `dr readmit` that only node has answered.
func makeReadmission(node *Process) *twinkvv1.PlaceShardsRequest {
	return &twinkvv1.PlaceShardsRequest{LateNodes: []string{node.Spec.Name}, RunningNodes: []uint32{uint32(node.Spec.ID)}}
}

func TestUnavailableShardContinuesAfterReadmission(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, voter, learner *Process) {
		learner.release()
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
	runLateNodeTest(t, func(c *Cluster, voter, learner *Process) {
		learner.release()
		c.RunResumers(10*time.Second, nil)
		voter.release()
		c.RunFor(3 * time.Second)
		require.ErrorContains(t, c.TryAdmin(makeReadmission(learner)), voter.Spec.Name+" is running")
		c.RunResumers(10*time.Second, nil)
	}, 0)
}

// The voter runs with its earlier store. At first no controller hears it, and then it hears no controller.
func TestReadmissionWaitsForNodeBeforeItsAdmission(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, voter, learner *Process) {
		learner.release()
		c.RunResumers(10*time.Second, nil)
		require.NoError(t, c.checkLateNodes())
		controllers := c.GetControllers()
		c.Network.Filter = func(frame *Frame) bool { return frame.From != voter || !slices.Contains(controllers, frame.To) }
		voter.release()
		c.RunFor(time.Second)
		require.ErrorIs(t, c.checkLateNodes(), failover.ErrOfferPending)
		c.Network.Filter = func(frame *Frame) bool { return frame.To != voter || !slices.Contains(controllers, frame.From) }
		c.RunFor(3 * time.Second)
		require.Empty(t, voter.Quarantined)
		err := c.TryAdmin(makeReadmission(learner))
		require.ErrorContains(t, err, voter.Spec.Name+" is running")
		require.True(t, controlpb.IsTemporaryRefusal(err))
		c.Network.Filter = nil
		c.RunResumers(10*time.Second, nil)
		require.NoError(t, c.checkLateNodes())
	}, 0)
}

// The voter restarts after it has moved its earlier store aside, and no controller hears the new process.
func TestReadmissionWaitsForRestartedLateNode(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, voter, learner *Process) {
		voter.release()
		c.RunResumers(10*time.Second, nil)
		require.NotEmpty(t, voter.Quarantined)
		voter.holdDown()
		learner.release()
		c.RunResumers(10*time.Second, nil)
		require.NoError(t, c.checkLateNodes())
		controllers := c.GetControllers()
		c.Network.Filter = func(frame *Frame) bool { return frame.From != voter || !slices.Contains(controllers, frame.To) }
		voter.release()
		c.RunFor(time.Second)
		err := c.checkLateNodes()
		require.ErrorIs(t, err, failover.ErrOfferPending)
		require.ErrorContains(t, err, voter.Spec.Name)
		c.Network.Filter = nil
		c.RunResumers(10*time.Second, nil)
		require.NoError(t, c.checkLateNodes())
	}, 0)
}

func (c *Cluster) checkLateNodes() error {
	_, err := c.NewCoordinator(nil).CheckLateNodes()
	return err
}

// readmitWithDisconnectedVoter returns the result of a readmission of learner. The voter is admitted and has offered the
// last write. It still answers the command, but no controller hears it.
func (c *Cluster) readmitWithDisconnectedVoter(voter, learner *Process) error {
	voter.release()
	c.RunResumers(10*time.Second, nil)
	controllers := c.GetControllers()
	c.Network.Filter = func(frame *Frame) bool { return frame.From != voter || !slices.Contains(controllers, frame.To) }
	defer func() { c.Network.Filter = nil }()
	c.RunFor(3 * time.Second)
	learner.release()
	c.RunResumers(10*time.Second, nil)
	return c.readmitNode(learner)
}

func (c *Cluster) readmitNode(node *Process) error {
	runningNodes, err := c.NewCoordinator(nil).CheckLateNodes()
	if err != nil {
		return err
	}
	_, err = node.CallAdmin(&twinkvv1.PlaceShardsRequest{LateNodes: []string{node.Spec.Name}, RunningNodes: runningNodes})
	return err
}

func TestReadmissionWaitsForDisconnectedNode(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, voter, learner *Process) {
		err := c.readmitWithDisconnectedVoter(voter, learner)
		require.ErrorContains(t, err, voter.Spec.Name+" is running")
		require.True(t, controlpb.IsTemporaryRefusal(err))
		c.RunResumers(10*time.Second, nil)
	}, 0)
}

func TestReadmissionRequiresProbeOfPromotedSite(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, voter, learner *Process) {
		learner.release()
		c.RunResumers(10*time.Second, nil)
		for _, runningNodes := range [][]uint32{nil, {uint32(c.GetSiteNodes(east)[0].Spec.ID)}} {
			request := &twinkvv1.PlaceShardsRequest{LateNodes: []string{learner.Spec.Name}, RunningNodes: runningNodes}
			require.ErrorContains(t, c.TryAdmin(request), "running_nodes")
		}
		voter.release()
		c.RunResumers(10*time.Second, nil)
	}, 0)
}

func TestReadmissionProceedsOnceDisconnectedNodeStops(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, voter, learner *Process) {
		require.ErrorContains(t, c.readmitWithDisconnectedVoter(voter, learner), "stop that node")
		voter.holdDown()
		require.NoError(t, c.readmitNode(learner))
		c.RunResumers(10*time.Second, nil)
	}, 1)
}

// The voter is up, and only its quarantined store has replicas.
func TestLateNodeIsNotRemovedWhileShardIsUnavailable(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, voter, learner *Process) {
		voter.release()
		c.RunResumers(10*time.Second, nil)
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: voter.Spec.Name})
		c.RunResumers(10*time.Second, nil)
		require.ErrorContains(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: voter.Spec.Name}), "missed the promotion")
		require.ErrorContains(t, c.TryAdmin(&twinkvv1.RetireNodesRequest{Names: []string{voter.Spec.Name}}), "missed the promotion")
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: voter.Spec.Name, Cancel: true})
		learner.release()
		c.RunResumers(10*time.Second, nil)
	}, 0)
}

func TestCorruptLateReplicaDoesNotBlockImport(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, voter, learner *Process) {
		voter.DamageValue(0, 0)
		learner.release()
		voter.release()
		c.RunResumers(10*time.Second, nil)
		require.Equal(t, voter, c.GetLayout(0)[0])
		require.Nil(t, c.FindLeader(0))
		require.Contains(t, c.GetSummary().WaitingFor, "`twinkv dr import` for 1 shard ")

		report, err := c.NewCoordinator(nil).ImportShards(c.MakeImportOptions())
		require.NoError(t, err)
		require.NotNil(t, findAffectedShard(report.Shards, 0))
		c.RunFor(recordDelay)
		require.NotContains(t, c.GetSummary().WaitingFor, "dr import")
	}, 0)
}

func TestUnavailableShardIsImportedFromOldPrimary(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, _, learner *Process) {
		options := c.MakeImportOptions()
		options.Stores = slices.DeleteFunc(options.Stores, func(store failover.StoppedStore) bool { return store.ID.GetNode() != learner.Spec.ID })
		_, err := c.NewCoordinator(nil).ImportShards(options)
		require.ErrorIs(t, err, failover.ErrCopiesIncomplete)

		options = c.MakeImportOptions()
		options.Stores = slices.DeleteFunc(options.Stores, func(store failover.StoppedStore) bool { return c.GetProcess(store.ID.GetNode()).Spec.Site == west })
		report, err := c.NewCoordinator(nil).ImportShards(options)
		require.NoError(t, err)
		require.NotNil(t, findAffectedShard(report.Shards, 0))
		require.Zero(t, c.ReadPlan().Report.UnavailableShardCount) // An export may follow at once.
		rerun, err := c.NewCoordinator(func(request *failoverpb.Request) bool {
			require.Nil(t, request.GetImport())
			return false
		}).ImportShards(options)
		require.NoError(t, err)
		require.Len(t, rerun.Shards, len(report.Shards))
	}, 0)
}

// Both primary voters of a shard stop in async. Removing them needs a confirmation, and their disks still
// restore the write that only they hold.
func TestRemovedVotersAreImported(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 4, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		layout, heal := c.GetLayout(0), c.Network.CutLink()
		c.waitForState(2)
		c.RunOperations(5*time.Second, c.NewPut(0, 0))
		layout[0].holdDown()
		layout[1].holdDown()
		heal()
		c.RunFor(3 * time.Second)
		c.HasChangedNodes = true
		var names []string
		for _, p := range layout[:2] {
			names = append(names, p.Spec.Name)
			require.ErrorContains(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: p.Spec.Name}), "no majority")
			require.ErrorContains(t, c.TryAdmin(&twinkvv1.RetireNodesRequest{Names: []string{p.Spec.Name}}), "no majority")
			require.ErrorContains(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: p.Spec.Name, ConfirmDataLoss: "other"}), `names cluster "other"`)
			require.NoError(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: p.Spec.Name, ConfirmDataLoss: ClusterName}))
		}
		c.RunFor(time.Second)
		options := c.MakeRecoverOptions(names...)
		options.DryRun = true
		report, err := c.NewCoordinator(nil).RecoverShards(options)
		require.NoError(t, err)
		require.Len(t, report.Shards, 1)
		_, err = c.NewCoordinator(nil).ImportShards(c.MakeImportOptions())
		require.NoError(t, err)
		c.Converge()
	})
}

// All replicas of a shard are lost twice, and the same disks are imported each time.
func TestRepeatedImportReusesNoVersion(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 6, ShardCount: 1}, func(c *Cluster) {
		c.HasChangedNodes = true
		var stores []failover.StoppedStore
		var lastVersion base.Version
		for range 2 {
			c.WaitUntilSettled()
			for _, p := range c.GetLayout(0) {
				p.holdDown()
			}
			options := c.MakeImportOptions()
			if stores == nil {
				stores = options.Stores
			}
			options.Stores = stores
			_, err := c.NewCoordinator(nil).ImportShards(options)
			if lastVersion != 0 {
				require.ErrorIs(t, err, failover.ErrCopiesIncomplete, "the stores lack the writes since the first import")
				options.ConfirmDataLoss = ClusterName
				_, err = c.NewCoordinator(nil).ImportShards(options)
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
	runScenario(t, Options{Seed: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Second, c.NewPut(0, 0))
		c.PollUntil("the switchover", time.Minute, func() bool { return c.TryAdmin(&twinkvv1.SwitchoverRequest{Site: SiteNames[west]}) == nil })
		c.WaitUntil("the first exchange", time.Minute, func() bool { return c.GetLayout(0)[0].Spec.Site == west })
		for _, p := range c.GetSiteNodes(east) {
			p.WipeDisk()
			p.Start()
		}
		c.RunFor(10 * time.Second)
		require.Empty(t, c.CheckPromotion(c.promoteAfterRefusal(west, noEvidence)))
	})
}

// The operator gives the time of a link cut as the stop time, although the primary went on in async.
func TestDisprovedVerdictIsAmended(t *testing.T) {
	for source, reveal := range map[string]func(c *Cluster){
		"the returning disk":       func(c *Cluster) { c.GetSiteNodes(east)[0].release() },
		"the returning controller": func(c *Cluster) { c.GetControllers()[0].release() },
		"the export":               (*Cluster).ExportDroppedWrites,
	} {
		t.Run(source, func(t *testing.T) {
			// A storage node persists a state before it uses it (I5). A controller knows it only once its commit index is durable.
			delay := map[string]time.Duration{"the returning controller": time.Second}[source]
			runFalseVerdictTest(t, delay, func(c *Cluster) {
				reveal(c)
				c.RunFor(recordDelay)
				c.DestroySite(west)
				c.RestoreSite(west)
				report := c.ReadPlan().Report
				requireVerdict(t, report, 2)
				require.Len(t, report.Amendments, 1)
				require.Contains(t, report.Amendments[0].Evidence, source)
				require.Len(t, c.CheckPromotion(report), 1)
				require.True(t, c.GetSummary().Promotion.Amended)
				require.Equal(t, failover.VerdictPossibleDataLoss, c.GetSummary().Promotion.Verdict)
				history, err := c.GetSiteNodes(west)[0].CallAdmin(&twinkvv1.GetHistoryRequest{})
				require.NoError(t, err)
				isOther := func(event *twinkvv1.AuditEvent) bool { return event.Kind != controlpb.EventAmendment }
				require.Len(t, slices.DeleteFunc(history.(*twinkvv1.GetHistoryResponse).Events, isOther), 1)
			})
		})
	}
}

// runFalseVerdictTest destroys the primary site delay after its first write in async.
func runFalseVerdictTest(t *testing.T, delay time.Duration, script func(c *Cluster)) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunFor(2 * time.Second)
		evidence := failover.FenceOptions{ClusterName: ClusterName, PrimaryStoppedAt: c.GetWallTime().Add(time.Nanosecond)}
		heal := c.dropCrossSiteFrames()
		c.waitForState(2)
		c.RunOperations(5*time.Second, c.NewPut(0, 0))
		c.RunFor(delay)
		c.DestroySite(east)
		c.RunFor(time.Second)
		heal()
		requireVerdict(t, c.promoteAfterRefusal(west, evidence))
		c.RunFor(recordDelay)
		require.Equal(t, failover.VerdictNoDataLoss, c.GetSummary().Promotion.Verdict)
		script(c)
	})
}

func TestNoDiskRejoinsBeforeExport(t *testing.T) {
	for name, allow := range map[string]func(c *Cluster){
		"export":       (*Cluster).ExportDroppedWrites,
		"confirmation": func(c *Cluster) { c.RunAdmin(&twinkvv1.RejoinRequest{ConfirmDataLoss: ClusterName}) },
	} {
		t.Run(name, func(t *testing.T) {
			runFalseVerdictTest(t, 0, func(c *Cluster) {
				require.NoError(t, c.TryAdmin(&twinkvv1.RejoinRequest{})) // No disk has disproved the verdict yet.
				c.RestoreSite(east)
				c.RunFor(10 * time.Second) // A quarantine fails the run, because AllowsRebuilds is not set.
				require.Len(t, c.GetSummary().Promotion.UnexportedNodes, len(c.GetSiteNodes(east)))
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
	runScenario(t, Options{Seed: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunFor(2 * time.Second)
		evidence := failover.FenceOptions{ClusterName: ClusterName, PrimaryStoppedAt: c.GetWallTime().Add(time.Nanosecond)}
		controllers := slices.DeleteFunc(slices.Clone(c.GetControllers()), func(p *Process) bool { return p.Spec.Site == east })
		isWithPrimary := func(p *Process) bool { return p.Spec.Site == east || p == controllers[0] }
		c.Network.Filter = func(frame *Frame) bool { return isWithPrimary(frame.From) == isWithPrimary(frame.To) }
		c.waitForState(2)
		c.RunFor(time.Second)
		c.DestroySite(east)
		for _, p := range controllers {
			p.holdDown()
		}
		c.RunFor(maxRetransmissionTime + time.Second) // A delayed frame of the primary site would show the state first.
		c.Network.Filter = nil
		requireVerdict(t, c.promoteAfterRefusal(west, evidence))
		c.RestoreSite(west)
		c.RunFor(recordDelay)
		requireVerdict(t, c.ReadPlan().Report, 2)
		require.Contains(t, c.ReadPlan().Report.Amendments[0].Evidence, "the history")
	})
}

// The operator attests disks that were rolled back. No state ID shows that; only the export does.
func TestExportOfSyncWriteAmendsVerdict(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: 1, CheckpointSize: 8 << 10}, func(c *Cluster) {
		c.WaitUntilSettled()
		rollBack := c.scheduleRollback(0)
		c.StartClients(2, 20*time.Millisecond)
		c.RunFor(5 * time.Second)
		c.DestroySite(east)
		for _, p := range c.GetControllers() {
			p.holdDown()
		}
		c.RunFor(time.Second)
		rollBack(west)
		_, err := c.NewCoordinator(nil).FencePrimary(c.MakeClientEvidence())
		require.NoError(t, err)
		report, err := c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{ConfirmDisksIntact: true})
		require.NoError(t, err)
		requireVerdict(t, report)
		c.ExportDroppedWrites()
		requireVerdict(t, c.ReadPlan().Report, 1)
	})
}
