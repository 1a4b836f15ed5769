package feed

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/net/feedreader"
	"github.com/puvela/twinkv/internal/ops/exportfile"
	"github.com/puvela/twinkv/internal/storage/schema"
	"github.com/puvela/twinkv/internal/storage/space"
	"github.com/puvela/twinkv/internal/storage/staging"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// fixture is a settled cluster whose history is much shorter than its feed.
type fixture struct {
	*simtest.ReconciledShard
	*Observer
}

func runSchedule(t *testing.T, options sim.Options, script func(f *fixture)) {
	t.Parallel()
	options.Seed, options.Settings = *simtest.FirstSeed, topology.MakeDefaultSettings()
	options.Settings.RecoverAfter, options.Settings.HistoryRetention, options.Settings.FeedRetention = 2*time.Second, 3*time.Second, time.Hour
	simtest.RunScenario(t, options, func(c *sim.Cluster) { script(&fixture{simtest.NewReconciledShard(t, c), StartObserver(c)}) })
}

var singleShard = sim.Options{NodeCount: 4, ShardCount: 1}

// expectError returns Options that excuse only expected.
func expectError(expected error) Options {
	return Options{IsExcused: func(err error) bool { return errors.Is(err, expected) }}
}

func (f *fixture) waitForError(consumer *Consumer) {
	f.WaitUntil("the error of the consumer", time.Minute, func() bool { return len(consumer.Errors) > 0 })
}

func (f *fixture) setRetention(retention time.Duration) {
	f.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{FeedRetentionMs: new(retention.Milliseconds())}})
	f.RunFor(time.Second)
}

func (f *fixture) waitUntilRecordsExpire() {
	f.PollUntil("the expiry of all commit records", 2*time.Minute, func() bool {
		return !slices.ContainsFunc(f.GetNodes(), func(p *sim.Process) bool {
			state := p.GetShardState(0)
			return state.Feed.HasItemsFrom(0)
		})
	})
}

func listCauses(consumer *Consumer) (causes []feedreader.Cause) {
	for _, change := range consumer.ListChanges() {
		causes = append(causes, change.Cause)
	}
	return causes
}

func TestRejectionsAndReplaysAreNoChanges(t *testing.T) {
	runSchedule(t, singleShard, func(f *fixture) {
		consumer := f.StartConsumer(Options{})
		payment := f.CommitTransaction(f.MakeAddition("balance", 5), f.MakePut("note", 100))
		require.True(t, f.RetryTransaction(payment).Replayed)
		require.Equal(t, command.StatusOutOfBounds, f.CommitTransaction(f.MakePut("note", 100), f.MakeAddition("balance", -6)).Response.Result.Status)
		f.RunOperations(time.Minute, f.NewExpiringPut(0, 0, time.Second))
		f.RunFor(4 * time.Second)
		consumer.CheckCompleteness()
		require.Equal(t, []feedreader.Cause{feedreader.CauseRequest, feedreader.CauseRequest, feedreader.CauseExpiry}, listCauses(consumer))
	})
}

func TestBacklogOutlastsHistoryAndEveryOriginalReplica(t *testing.T) {
	runSchedule(t, singleShard, func(f *fixture) {
		consumer := f.StartConsumer(Options{})
		consumer.Stop()
		f.CreateHolds()
		f.CommitPayments(40)
		f.RunFor(20 * time.Second)
		for _, p := range f.GetLayout(0) {
			f.RunAdmin(&twinkvv1.DrainNodeRequest{Name: p.Spec.Name})
			f.PollUntil("the move", time.Minute, func() bool { return p.GetGroup(0) == nil && f.IsSettled() })
		}
		consumer.Start()
		consumer.CheckCompleteness()
		require.Greater(t, len(consumer.ListChanges()), 20)
	})
}

func TestReplayAfterPowerLossLeavesNoGap(t *testing.T) {
	runSchedule(t, sim.Options{ShardCount: 1, CheckpointSize: 64 << 20}, func(f *fixture) {
		consumer := f.StartConsumer(Options{IncludesSingleSite: true})
		consumer.Stop()
		simtest.RunPuts(f.Cluster, 10)
		f.RunFor(3 * time.Second)
		snapshot, layout := f.GetLayout(0)[2].GetNode().GetSnapshotProgress().Snapshot, f.GetLayout(0)
		simtest.CutPowerOfAll(f.Processes)
		for _, p := range layout[2:] { // Each replays its log before any controller sends the settings.
			p.Start()
			p.WaitForSnapshotCode(snapshot, 0, command.CodeOK)
		}
		f.RestoreSite(simtest.West)
		f.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{ConfirmDataLoss: sim.ClusterName})
		consumer.Start()
		consumer.CheckCompleteness()
	})
}

func TestOnlySingleSiteConsumerPassesFloorAndRollsBack(t *testing.T) {
	runSchedule(t, singleShard, func(f *fixture) {
		safe, singleSite := f.StartConsumer(Options{}), f.StartConsumer(Options{IncludesSingleSite: true})
		f.CommitTransaction(f.MakePut("kept", 100))
		f.RunFor(4 * time.Second)
		heal := simtest.CutLinkUntilAsync(f.Cluster)
		dropped := f.CommitTransaction(f.MakePut("dropped", 100))
		f.RunFor(4 * time.Second)
		require.Len(t, safe.ListChanges(), 1)
		require.Len(t, singleSite.ListChanges(), 2)
		require.Equal(t, dropped.Response.StateID, singleSite.ListChanges()[1].StateID)

		f.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{})
		f.CommitTransaction(f.MakePut("promoted", 100))
		singleSite.CheckCompleteness()
		require.Equal(t, 1, singleSite.RollbackCount)
		require.Len(t, singleSite.ListChanges(), 2)
		require.Len(t, safe.ListChanges(), 1, "the feed pauses until the rejoin")

		heal()
		f.Rejoin(simtest.East)
		f.WaitUntilSettled()
		safe.CheckCompleteness()
		require.Len(t, safe.ListChanges(), 2)
	})
}

func TestCursorSurvivesPromotionWithoutOneCurrentReplica(t *testing.T) {
	t.Parallel()
	for _, slot := range []int{topology.SlotSecondaryVoter, topology.SlotLearner} {
		t.Run(fmt.Sprint(slot), func(t *testing.T) {
			runSchedule(t, sim.Options{NodeCount: 3, ShardCount: 3}, func(f *fixture) {
				consumer, layout := f.StartConsumer(Options{}), f.GetLayout(0)
				workload := startWorkload(f.Cluster)
				f.RunFor(5 * time.Second)
				f.DestroySite(simtest.East)
				f.RunFor(time.Second)
				layout[slot].HoldDown()
				simtest.CutPowerOfAll(layout[2:])
				simtest.StartAllExcept(f.Cluster)
				f.RunFor(time.Second)
				f.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{KeepsAllWrites: true, ConfirmDataLoss: sim.ClusterName})
				consumer.MayBePartial, workload.isStopped = func() bool { return true }, true
				f.RestoreSite(simtest.West)
				f.Rejoin(simtest.East)
				f.WaitUntilSettled()
				consumer.CheckCompleteness()
			})
		})
	}
}

func TestPromotionWithoutDeliveredWriteEndsCursor(t *testing.T) {
	runSchedule(t, sim.Options{NodeCount: 3, ShardCount: 1}, func(f *fixture) {
		consumer, layout := f.StartConsumer(expectError(feedreader.ErrLost)), f.GetLayout(0)
		backups := []sim.Backup{layout[2].CopyDisk(), layout[3].CopyDisk()}
		f.CommitTransaction(f.MakePut("delivered", 100))
		consumer.CheckCompleteness()
		f.DestroySite(simtest.East)
		for index, p := range layout[2:] {
			p.RestoreDisk(backups[index])
			p.Start()
		}
		f.RunFor(5 * time.Second)
		f.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{ConfirmDataLoss: sim.ClusterName})
		f.waitForError(consumer)
	})
}

// loseOnlyNodeWithWrite fences the primary site, and returns the secondary node, which is down.
func (f *fixture) loseOnlyNodeWithWrite() (voter *sim.Process) {
	layout := f.GetLayout(0)
	voter, learner := layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]
	learner.HoldDown()
	f.RunFor(5 * time.Second)
	f.CommitTransaction(f.MakePut("one-copy", 100))
	f.RunFor(30 * time.Second)
	fence := f.DestroySite(simtest.East)
	voter.HoldDown()
	simtest.Release(learner)
	f.RunFor(3 * time.Second)
	_, err := promotion.FencePrimary(f.NewCoordinator(nil), fence)
	require.NoError(f.T, err)
	return voter
}

// The floor advances with one secondary replica while the other is down, and the feed must not.
func TestConfirmedPromotionTakesBackNoDeliveredChange(t *testing.T) {
	runSchedule(t, sim.Options{NodeCount: 3, ShardCount: 1}, func(f *fixture) {
		consumer := f.StartConsumer(Options{})
		f.loseOnlyNodeWithWrite()
		require.Empty(t, consumer.ListChanges())
		f.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{ConfirmDataLoss: sim.ClusterName})
		require.NotContains(t, f.ReadContents(), string(f.MakeKey("one-copy")))
		f.CommitTransaction(f.MakePut("promoted", 100))
		f.RestoreSite(simtest.West)
		f.Rejoin(simtest.East)
		f.WaitUntilSettled()
		consumer.CheckCompleteness()
		require.Len(t, consumer.ListChanges(), 1)
	})
}

func TestFeedResumesAfterRepairOfSecondaryNode(t *testing.T) {
	runSchedule(t, sim.Options{NodeCount: 3, ShardCount: 2}, func(f *fixture) {
		f.AllowsRebuilds = true
		consumer := f.StartConsumer(Options{})
		f.GetLayout(0)[topology.SlotLearner].HoldDown()
		f.RunFor(5 * time.Second)
		f.CommitTransaction(f.MakePut("one-copy", 100))
		f.RunFor(10 * time.Second)
		require.Empty(t, consumer.ListChanges())
		f.PollUntil("the change", 6*time.Minute, func() bool { return len(consumer.ListChanges()) == 1 })
	})
}

// The feed has delivered nothing, and must skip none of the writes after the promotion.
func TestFeedWithoutStartContinuesAfterPromotion(t *testing.T) {
	runSchedule(t, singleShard, func(f *fixture) {
		consumer := f.StartConsumer(Options{})
		consumer.Stop()
		healLink := simtest.CutLinkUntilAsync(f.Cluster)
		reader := feedreader.New(consumer.client.Router, feedreader.Options{RetryTimeout: time.Hour, Wake: func() {}})
		defer reader.Close()
		pollReader := func(duration time.Duration) (events []feedreader.Event, err error) {
			for end := f.GetTime() + duration; f.GetTime() < end && len(events) == 0 && err == nil; f.RunFor(50 * time.Millisecond) {
				events, err = reader.Poll()
			}
			return events, err
		}
		events, err := pollReader(5 * time.Second)
		require.NoError(t, err)
		require.Empty(t, events)
		f.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{})
		f.CommitTransaction(f.MakePut("promoted", 100))
		healLink()
		f.Rejoin(simtest.East)
		f.WaitUntilSettled()
		for isDelivered := false; !isDelivered; {
			events, err = pollReader(time.Minute)
			require.NoError(t, err)
			require.NotEmpty(t, events)
			require.Less(t, f.GetTime(), 10*time.Minute)
			isDelivered = slices.ContainsFunc(events, func(event feedreader.Event) bool {
				return event.Change != nil && slices.Equal(event.Change.Writes[0].Key, f.MakeKey("promoted"))
			})
		}
	})
}

func TestPromotionWaitsForOnlyNodeWithFloor(t *testing.T) {
	runSchedule(t, sim.Options{NodeCount: 3, ShardCount: 1}, func(f *fixture) {
		consumer := f.StartConsumer(Options{})
		voter := f.loseOnlyNodeWithWrite()
		_, err := promotion.PromoteSecondary(f.NewCoordinator(nil), promotion.PromoteOptions{})
		require.ErrorIs(t, err, promotion.ErrFeedChangesMissing)
		require.ErrorContains(t, err, voter.Spec.Name)
		preview, previewErr := promotion.PromoteSecondary(f.NewCoordinator(nil), promotion.PromoteOptions{DryRun: true})
		require.NoError(t, previewErr)
		require.Equal(t, []string{err.Error()}, preview.Refusals)

		simtest.Release(voter)
		f.RunFor(3 * time.Second)
		f.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{})
		f.Rejoin(simtest.East)
		f.WaitUntilSettled()
		consumer.CheckCompleteness()
		require.Len(t, consumer.ListChanges(), 1)
	})
}

func TestPromotionWithRolledBackNodeNeedsConfirmation(t *testing.T) {
	runSchedule(t, sim.Options{NodeCount: 3, ShardCount: 1}, func(f *fixture) {
		consumer, layout := f.StartConsumer(expectError(feedreader.ErrLost)), f.GetLayout(0)
		voter, learner := layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]
		backup, learnerBackup := voter.CopyDisk(), learner.CopyDisk()
		f.CommitTransaction(f.MakePut("delivered", 100))
		consumer.CheckCompleteness()
		fence := f.DestroySite(simtest.East)
		voter.RestoreDisk(backup)
		voter.Start()
		learner.RestoreDisk(learnerBackup)
		learner.Start()
		f.RunFor(3 * time.Second)
		_, err := promotion.FencePrimary(f.NewCoordinator(nil), fence)
		require.NoError(t, err)
		_, err = promotion.PromoteSecondary(f.NewCoordinator(nil), promotion.PromoteOptions{})
		require.ErrorIs(t, err, promotion.ErrFeedChangesMissing)
		require.ErrorContains(t, err, voter.Spec.Name)

		f.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{ConfirmDataLoss: sim.ClusterName})
		f.waitForError(consumer)
	})
}

func TestReappliedJobIsOneChange(t *testing.T) {
	runSchedule(t, singleShard, func(f *fixture) {
		consumer := f.StartConsumer(Options{IncludesSingleSite: true})
		dropped := f.CommitTransaction(f.MakePut("kept", 0)).Response.Result.Version + 1
		f.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		const writeCount = 20
		var file bytes.Buffer
		writer := exportfile.NewWriter(&file, exportfile.MakeOrigin(f.ReadPlan()))
		for index := range writeCount {
			exported := command.ExportedWrite{Write: f.MakePut(fmt.Sprint("note", index), 200), Version: dropped}
			require.NoError(t, writer.WriteDropped(&reconcile.Write{ExportedWrite: exported, Transaction: dropped}))
		}
		require.NoError(t, writer.Flush())
		f.PartSize = 500
		require.Empty(t, f.ApplyExport(file.Bytes()))
		consumer.CheckCompleteness()
		require.Equal(t, []feedreader.Cause{feedreader.CauseRequest, feedreader.CauseReapplied}, listCauses(consumer))
		require.Len(t, consumer.ListChanges()[1].Writes, writeCount)
	})
}

func (f *fixture) runJobCommand(shard base.ShardID, c *command.JobCommand) {
	f.RunOperations(time.Minute, &sim.Operation{Shard: shard, Command: &command.Command{}, Request: command.Request{Shard: shard, Command: command.AppendJobCommand(nil, c)}})
}

func (f *fixture) findJob(shard base.ShardID, id command.JobID) staging.Job {
	jobs, _ := f.FindLeader(shard).GetNode().GetStore().GetJobs(shard)
	job, _ := jobs.FindJob(id)
	return job
}

// restoreKeys runs the jobs of a restore that creates three keys with prefix in each shard.
func (f *fixture) restoreKeys(prefix string) {
	const jobID, decisionID = 1, 2
	writers, descriptor := make([]command.JobWriter, f.Options.ShardCount), command.RewindDescriptor{ShardCount: f.Options.ShardCount}.Encode()
	for shard := range base.ShardID(len(writers)) {
		writers[shard].ID = jobID
		f.runJobCommand(shard, &command.JobCommand{Operation: command.JobBegin, ID: jobID, Kind: command.JobRewind, Prefix: []byte(prefix), Descriptor: descriptor})
	}
	part := command.RewindPart{ComparedEpoch: f.CreateSnapshot(time.Minute).Epoch}
	f.runJobCommand(command.DecisionShard, &command.JobCommand{Operation: command.JobBegin, ID: decisionID, Kind: command.JobDecision})
	decision := f.findJob(command.DecisionShard, decisionID).Decision
	for shard := range base.ShardID(len(writers)) {
		for index := range 3 {
			part.Writes = []command.RewindWrite{{Write: command.Write{Key: fmt.Appendf(nil, "%s%s%d", prefix, f.GetKeyPrefix(shard), index)}}}
			f.runJobCommand(shard, writers[shard].MakeStage(command.AppendRewindPart(nil, &part), false))
		}
		f.runJobCommand(shard, writers[shard].MakePrepare(decision))
		f.WaitUntil("the validation", time.Minute, func() bool { return f.findJob(shard, jobID).Phase == staging.PhasePrepared })
	}
	f.runJobCommand(command.DecisionShard, &command.JobCommand{Operation: command.JobDecide, ID: decisionID, Decision: decision})
}

func TestRestoreIsOneResetOfItsPrefix(t *testing.T) {
	runSchedule(t, sim.Options{ShardCount: 3}, func(f *fixture) {
		expectedCounts := []int{1, 1, 0}
		var consumers []*Consumer
		for _, prefix := range []string{"", "restored/{", "other/"} {
			consumers = append(consumers, f.StartConsumer(Options{Prefix: prefix}))
		}
		f.restoreKeys("restored/")
		f.RunFor(10 * time.Second)
		for index, consumer := range consumers {
			consumer.CheckCompleteness()
			require.Equal(t, expectedCounts[index], consumer.ResetCount, "prefix=%q", consumer.Prefix)
		}
	})
}

func TestForcedRecoveryEndsCursor(t *testing.T) {
	runSchedule(t, singleShard, func(f *fixture) {
		consumer := f.StartConsumer(expectError(feedreader.ErrLost))
		simtest.RunPuts(f.Cluster, 1)
		layout := f.GetLayout(0)
		deadNodes := simtest.HoldDownNodes(layout[:3]...)
		f.RunFor(3 * time.Second)
		simtest.RecoverShards(f.Cluster, t, deadNodes)
		for _, name := range deadNodes {
			f.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: name, ConfirmDataLoss: sim.ClusterName})
		}
		f.waitForError(consumer)
		f.RunFor(10 * time.Second)
		simtest.RunPuts(f.Cluster, 1)
		consumer.CheckCompleteness()
		require.Len(t, consumer.Errors, 1)
	})
}

func TestSalvageEndsCursor(t *testing.T) {
	runSchedule(t, sim.Options{NodeCount: 2, ShardCount: 1}, func(f *fixture) {
		consumer := f.StartConsumer(expectError(feedreader.ErrLost))
		f.RunOperations(time.Minute, f.NewPut(0, 0), f.NewPut(0, 1))
		f.CheckReplicas()
		consumer.CheckCompleteness()
		for _, p := range f.GetLayout(0) {
			p.DamageValue(0, 1)
			p.Storage.State.StartScrub()
		}
		f.RunFor(sim.RepairRoundDuration)
		leader := f.FindLeader(0)
		leader.SalvageShard(leader.FindLosses()[0])()
		f.waitForError(consumer)
		consumer.CheckCompleteness()
	})
}

func TestAbsentConsumerExpires(t *testing.T) {
	t.Parallel()
	causes := map[string]func(f *fixture){
		"retention": func(f *fixture) {
			f.setRetention(5 * time.Second)
			f.waitUntilRecordsExpire()
		},
		"low disk space": func(f *fixture) {
			for _, level := range []space.Level{space.LevelLow, space.LevelNormal} {
				for _, p := range f.GetNodes() {
					p.DiskUsage.Level = level
				}
				f.waitUntilRecordsExpire()
			}
		},
		"disabled feed": func(f *fixture) {
			f.setRetention(0)
			f.waitUntilRecordsExpire()
			f.setRetention(time.Hour)
		},
	}
	for name, dropRecords := range causes {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, singleShard, func(f *fixture) {
				consumer := f.StartConsumer(expectError(feedreader.ErrExpired))
				consumer.Stop()
				f.CommitTransaction(f.MakePut("note", 100))
				f.CheckReplicas()
				dropRecords(f)
				f.CommitTransaction(f.MakePut("later", 100))
				consumer.Start()
				f.waitForError(consumer)
				consumer.CheckCompleteness()
			})
		})
	}
}

func TestDisabledFeedExpiresCursorOnlyAfterWrite(t *testing.T) {
	runSchedule(t, singleShard, func(f *fixture) {
		consumer := f.StartConsumer(expectError(feedreader.ErrExpired))
		f.CommitTransaction(f.MakePut("note", 100))
		for _, hasWrite := range []bool{false, true} {
			f.RunFor(10 * time.Second)
			consumer.Stop()
			if f.setRetention(0); hasWrite {
				f.CommitTransaction(f.MakePut("unrecorded", 100))
				f.CheckReplicas()
			}
			f.setRetention(time.Hour)
			consumer.Start()
			consumer.CheckCompleteness()
			require.Equal(t, hasWrite, len(consumer.Errors) > 0)
		}
	})
}

func TestRetentionCountsFromFloor(t *testing.T) {
	runSchedule(t, singleShard, func(f *fixture) {
		consumer := f.StartConsumer(Options{})
		f.setRetention(15 * time.Second)
		heal := simtest.CutLinkUntilAsync(f.Cluster)
		f.CommitTransaction(f.MakePut("note", 100))
		f.RunFor(30 * time.Second)
		consumer.Stop()
		heal()
		f.WaitUntilSettled()
		f.RunFor(3 * time.Second)
		consumer.Start()
		consumer.CheckCompleteness()
	})
}

func TestDisabledFeedStoresNothing(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		startWorkload(c)
		c.RunFor(5 * time.Second)
		for _, p := range c.GetNodes() {
			require.NotEmpty(t, p.ListStateKeys([]byte{byte(schema.KindData)}))
			require.Empty(t, p.ListStateKeys([]byte{byte(schema.KindFeed)}))
			require.Zero(t, p.GetShardState(0).Feed)
		}
	})
}
