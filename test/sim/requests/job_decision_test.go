package requests

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/storage/staging"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

const (
	decidedShardCount = 4
	decidedKeyCount   = 3
)

// multiShardJob is a restore that creates decidedKeyCount keys in every shard.
type multiShardJob struct {
	*simtest.ReconciledShard
	writers  [decidedShardCount]command.JobWriter
	decision command.Decision
}

func runDecisionTest(t *testing.T, script func(*multiShardJob)) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: decidedShardCount}, func(c *sim.Cluster) {
		job := &multiShardJob{ReconciledShard: simtest.NewReconciledShard(t, c)}
		job.stageShards()
		script(job)
	})
}

func (j *multiShardJob) makeJobPrefix(shard base.ShardID) []byte {
	return append(j.GetKeyPrefix(shard), "job"...)
}

func (j *multiShardJob) runCommand(shard base.ShardID, c *command.JobCommand) command.Status {
	operation := &sim.Operation{Shard: shard, Command: &command.Command{}, Request: command.Request{Shard: shard, Command: command.AppendJobCommand(nil, c)}}
	j.RunOperations(time.Minute, operation)
	return operation.Response.Result.Status
}

func (j *multiShardJob) stageShards() {
	descriptor := command.RewindDescriptor{ShardCount: decidedShardCount}.Encode()
	for shard := range base.ShardID(decidedShardCount) {
		j.writers[shard].ID = 1
		j.runCommand(shard, &command.JobCommand{Operation: command.JobBegin, ID: 1, Kind: command.JobRewind, Prefix: j.makeJobPrefix(shard), Descriptor: descriptor})
	}
	comparedEpoch := j.CreateSnapshot(time.Minute).Epoch
	for shard := range base.ShardID(decidedShardCount) {
		for index := range decidedKeyCount {
			write := command.Write{Key: fmt.Append(j.makeJobPrefix(shard), index, "/0"), Value: []byte("restored")}
			part := command.RewindPart{ComparedEpoch: comparedEpoch, Writes: []command.RewindWrite{{Write: write}}}
			j.runCommand(shard, j.writers[shard].MakeStage(command.AppendRewindPart(nil, &part), false))
		}
	}
	j.RunOperations(time.Minute, j.NewPut(1, 0)) // That shard then needs its validation.
}

func (j *multiShardJob) findJob(shard base.ShardID, id command.JobID) staging.Job {
	jobs, _ := j.FindLeader(shard).GetNode().GetStore().GetJobs(shard)
	job, _ := jobs.FindJob(id)
	return job
}

func (j *multiShardJob) beginDecision() {
	j.runCommand(command.DecisionShard, &command.JobCommand{Operation: command.JobBegin, ID: 2, Kind: command.JobDecision})
}

// prepareShards prepares the first shardCount shards.
func (j *multiShardJob) prepareShards(shardCount base.ShardID) {
	j.beginDecision()
	j.decision = j.findJob(command.DecisionShard, 2).Decision
	for shard := range shardCount {
		j.runCommand(shard, j.writers[shard].MakePrepare(j.decision))
		j.WaitUntil("the validation", time.Minute, func() bool { return j.findJob(shard, 1).Phase == staging.PhasePrepared })
	}
}

func (j *multiShardJob) commitDecision() command.Status {
	return j.runCommand(command.DecisionShard, &command.JobCommand{Operation: command.JobDecide, ID: 2, Decision: j.decision})
}

func (j *multiShardJob) requireKeyCount(expected int) {
	for shard := range base.ShardID(decidedShardCount) {
		scan := j.NewRead(shard, command.Query{Kind: command.QueryScan, Key: j.makeJobPrefix(shard)})
		j.RunOperations(time.Minute, scan)
		require.Len(j.T, scan.Response.Page.Items, expected, "shard=%d", shard)
	}
}

// checkReadsContinuously fails if a read misses the change after another has seen it, or if a snapshot has a part of it.
func (j *multiShardJob) checkReadsContinuously(duration time.Duration) {
	end, hasSeenChange, countsBySnapshot := j.GetTime()+duration, false, map[base.Snapshot]int{}
	var readShards func()
	readShards = func() {
		for shard := range base.ShardID(decidedShardCount) {
			leader := j.FindLeader(shard)
			if leader == nil {
				continue
			}
			query, mustSeeChange := command.Query{Kind: command.QueryScan, Key: j.makeJobPrefix(shard)}, hasSeenChange
			leader.SubmitRequest(command.Request{Shard: shard, Query: query}, func(response *command.Response) {
				count := len(response.Page.Items)
				if response.Code == command.CodeOK && count != decidedKeyCount && (count > 0 || mustSeeChange) {
					j.Failf("I16: shard=%d has %d keys, expected %d", shard, count, decidedKeyCount)
				}
				hasSeenChange = hasSeenChange || count > 0
			})
			snapshot := leader.GetNode().GetSnapshotCatalog().GetNewest()
			query.Snapshot = &snapshot
			leader.SubmitRequest(command.Request{Shard: shard, Query: query}, func(response *command.Response) {
				if response.Code != command.CodeOK {
					return
				}
				if expected, isKnown := countsBySnapshot[snapshot]; isKnown && expected != len(response.Page.Items) {
					j.Failf("I16: snapshot=%s has %d keys in shard=%d, and %d in another", snapshot, len(response.Page.Items), shard, expected)
				}
				countsBySnapshot[snapshot] = len(response.Page.Items)
			})
		}
		j.RequestSnapshot(func(base.Snapshot) {})
		if j.GetTime() < end {
			j.Schedule(5*time.Millisecond, readShards)
		}
	}
	readShards()
}

func TestClusterCompletesDecidedJobAndNoReadSeesPart(t *testing.T) {
	t.Parallel()
	for failedShard := range base.ShardID(decidedShardCount + 1) {
		t.Run(fmt.Sprint(failedShard), func(t *testing.T) {
			runDecisionTest(t, func(j *multiShardJob) {
				j.checkReadsContinuously(4 * time.Second)
				j.prepareShards(decidedShardCount)
				require.Equal(t, command.StatusApplied, j.commitDecision())
				decisionEpoch := j.findJob(command.DecisionShard, 2).Commit.Epoch
				job := j.findJob(2, 1)
				j.runCommand(2, job.MakeCommit(decisionEpoch)) // The sender dies after this shard.
				if failedShard < decidedShardCount {
					leader := j.FindLeader(failedShard)
					leader.CutPower()
					j.Schedule(3*time.Second, leader.Start)
				}
				j.RunFor(5 * time.Second)
				j.requireKeyCount(decidedKeyCount)
				j.WaitUntilSettled()
				j.CheckReplicas()
			})
		})
	}
}

func TestClusterAbortsUndecidedJob(t *testing.T) {
	runDecisionTest(t, func(j *multiShardJob) {
		j.prepareShards(decidedShardCount - 1)
		preparedAt := j.GetTime()
		j.RunOperations(time.Second, j.NewPut(1, 0), j.NewGet(2, 0)) // These are outside the prefix.
		put := j.NewWrite(1, command.Command{Writes: []command.Write{{Key: append(j.makeJobPrefix(1), "9/0"...), Delete: true}}})
		require.Equal(t, command.CodeNotServing, simtest.RunSingleAttempt(j.Cluster, put).Response.Code)
		j.requireKeyCount(0)
		require.Less(t, j.GetTime()-preparedAt, staging.DecisionTimeout+2*time.Second)
		j.beginDecision() // A delayed repetition.
		require.Equal(t, command.StatusOutOfOrder, j.commitDecision())
		j.CreateSnapshot(5 * time.Second)
	})
}

func TestPromotedSiteFollowsDecision(t *testing.T) {
	t.Parallel()
	for _, expectedKeyCount := range []int{0, decidedKeyCount} {
		for name, createExport := range map[string]bool{"plain": false, "consistent": true} {
			t.Run(fmt.Sprint(name, expectedKeyCount), func(t *testing.T) {
				runDecisionTest(t, func(j *multiShardJob) {
					j.prepareShards(decidedShardCount)
					if expectedKeyCount > 0 {
						require.Equal(t, command.StatusApplied, j.commitDecision())
					}
					simtest.CutLinkUntilAsync(j.Cluster)
					options := promotion.PromoteOptions{HoldWrites: true}
					if createExport {
						options.CreateExport = sim.RemovalRecorder{}.CreateExport
					}
					j.PromoteAfterLoss(simtest.East, options)
					j.requireKeyCount(expectedKeyCount)
				})
			})
		}
	}
}

// A snapshot between the commits of two shards would have a part of the change.
func TestNoSnapshotRoundBeginsWhileJobIsPrepared(t *testing.T) {
	runDecisionTest(t, func(j *multiShardJob) {
		j.prepareShards(decidedShardCount)
		getNewest := func() base.Snapshot { return j.FindLeader(0).GetNode().GetSnapshotCatalog().GetNewest() }
		j.RunFor(200 * time.Millisecond) // A round that had begun ends.
		newest := getNewest()
		j.RunFor(2 * time.Second)
		require.Equal(t, staging.PhasePrepared, j.findJob(1, 1).Phase)
		require.Equal(t, newest, getNewest())
		require.Equal(t, command.StatusApplied, j.commitDecision())
		j.WaitUntil("the next snapshot", time.Minute, func() bool { return getNewest() != newest })
		j.requireKeyCount(decidedKeyCount)
	})
}

// Another shard may have installed its part already, so the earlier keys are no valid answer.
func TestPreparedJobRefusesReadsOfItsPrefix(t *testing.T) {
	runDecisionTest(t, func(j *multiShardJob) {
		j.prepareShards(decidedShardCount)
		for shard := range base.ShardID(decidedShardCount) {
			var code *command.Code
			query := command.Query{Kind: command.QueryScan, Key: j.makeJobPrefix(shard)}
			j.FindLeader(shard).SubmitQuery(shard, query, func(response *command.Response) { code = new(response.Code) })
			j.WaitUntil("the response", time.Second, func() bool { return code != nil })
			require.Equal(t, command.CodeNotServing, *code, "shard=%d", shard)
		}
	})
}
