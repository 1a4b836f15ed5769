package requests

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/staging"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// largeJobKeyCount needs several rounds of steps in each phase, with one key in each part.
const largeJobKeyCount = 120

// runJobCommand returns the result of the first attempt that commits.
func runJobCommand(s *simtest.ReconciledShard, c *command.JobCommand) command.Result {
	return s.RetryTransaction(&sim.Operation{Command: &command.Command{}, Request: command.Request{Command: command.AppendJobCommand(nil, c)}})
}

// stageRewind stages a revert of prefix with one part for each write, and returns its commit. It is a restore if target is zero.
func stageRewind(s *simtest.ReconciledShard, prefix string, target base.Epoch, writes ...command.Write) *command.JobCommand {
	writer := command.JobWriter{ID: command.JobID(s.GetTime())}
	runJobCommand(s, &command.JobCommand{
		Operation: command.JobBegin, ID: writer.ID, Kind: command.JobRewind, Prefix: s.MakeKey(prefix),
		Descriptor: command.RewindDescriptor{Target: target, ShardCount: 1}.Encode(),
	})
	comparedEpoch := s.CreateSnapshot(time.Minute).Epoch
	stagePart := func(part command.RewindPart) {
		part.ComparedEpoch = comparedEpoch
		require.Equal(s.T, command.StatusJobStaging, runJobCommand(s, writer.MakeStage(command.AppendRewindPart(nil, &part), part.HasExpiry())).Status)
	}
	for _, write := range writes {
		staged, get := command.RewindWrite{Write: write}, s.NewRead(0, command.Query{Kind: command.QueryGet, Key: write.Key})
		s.RunOperations(time.Minute, get)
		for _, item := range get.Response.Page.Items {
			staged.ReplacedVersion = item.Version
		}
		stagePart(command.RewindPart{Writes: []command.RewindWrite{staged}})
	}
	stagePart(command.RewindPart{Rewinds: []command.Rewind{{Prefix: s.MakeKey(prefix), First: target, End: comparedEpoch, IsFinished: true}}})
	return writer.MakeCommit()
}

// stageLargeJob stages a revert that creates largeJobKeyCount keys.
func stageLargeJob(s *simtest.ReconciledShard) *command.JobCommand {
	var writes []command.Write
	for index := range largeJobKeyCount {
		writes = append(writes, s.MakePut(fmt.Sprintf("job%d/0", index), 100))
	}
	commit := stageRewind(s, "job", s.CreateSnapshot(time.Minute).Epoch, writes...)
	s.CommitTransaction(command.Write{Key: s.MakeKey("other0"), Delete: true}) // The job then needs its validation.
	return commit
}

// commitUntilStep sends commit once, and returns when at most remainingStepCount steps are left at the leader.
func commitUntilStep(s *simtest.ReconciledShard, commit *command.JobCommand, remainingStepCount int) {
	leader := s.FindLeader(0)
	leader.Call(func() {
		leader.GetNode().SubmitRequests(command.Request{Command: command.AppendJobCommand(nil, commit), Responder: simtest.IgnoringResponder{}})
	})
	s.WaitUntil("the steps", time.Minute, func() bool {
		jobs, _ := leader.GetNode().GetStore().GetJobs(0)
		job, _ := jobs.FindJob(commit.ID)
		return job.Phase != staging.PhaseStaging && job.CountRemainingSteps() <= remainingStepCount
	})
}

// runInterruptedJobTests passes script a number of remaining steps in each phase of a large job.
func runInterruptedJobTests(t *testing.T, script func(s *simtest.ReconciledShard, remainingStepCount int)) {
	t.Parallel()
	for _, remainingStepCount := range []int{3 * largeJobKeyCount, 3 * largeJobKeyCount / 2, 3 * largeJobKeyCount / 4, 0} {
		t.Run(fmt.Sprint(remainingStepCount), func(t *testing.T) {
			simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) { script(s, remainingStepCount) })
		})
	}
}

// scanContinuously counts the scans of shard 0 by their number of keys. It reads the current state and the newest snapshot at every node.
func scanContinuously(s *simtest.ReconciledShard, end time.Duration, scanCounts map[int]int) {
	responder := new(sim.ResponderFunc(func(response *command.Response) {
		if response.Code == command.CodeOK {
			scanCounts[len(response.Page.Items)]++
		}
	}))
	for _, p := range s.GetNodes() {
		if !p.IsRunning() {
			continue
		}
		p.Call(func() {
			for _, snapshot := range []*base.Snapshot{nil, new(p.GetNode().GetSnapshotCatalog().GetNewest())} {
				query := command.Query{Kind: command.QueryScan, Limit: command.MaxPageItemCount, Snapshot: snapshot}
				p.GetNode().SubmitRequests(command.Request{Query: query, Responder: responder})
			}
		})
	}
	if s.GetTime() < end {
		s.Schedule(3*time.Millisecond, func() { scanContinuously(s, end, scanCounts) })
	}
}

func TestNextLeaderEndsJobAndNoReadSeesPart(t *testing.T) {
	runInterruptedJobTests(t, func(s *simtest.ReconciledShard, remainingStepCount int) {
		commit, scanCounts := stageLargeJob(s), map[int]int{}
		scanContinuously(s, s.GetTime()+3*time.Second, scanCounts)
		s.RunFor(100 * time.Millisecond)
		commitUntilStep(s, commit, remainingStepCount)
		leader := s.FindLeader(0)
		leader.CutPower()
		s.RunFor(5 * time.Second)
		require.Len(s.T, s.ReadContents(), largeJobKeyCount)
		require.Len(s.T, scanCounts, 2)
		require.Positive(s.T, scanCounts[0]*scanCounts[largeJobKeyCount])
		leader.Start()
		s.WaitUntilSettled()
		s.CheckReplicas()
	})
}

func TestWriteDuringJobFollowsIt(t *testing.T) {
	runInterruptedJobTests(t, func(s *simtest.ReconciledShard, remainingStepCount int) {
		commitUntilStep(s, stageLargeJob(s), remainingStepCount)
		s.CommitTransaction(command.Write{Key: s.MakeKey(fmt.Sprintf("job%d/0", largeJobKeyCount-1)), Delete: true})
		require.Len(s.T, s.ReadContents(), largeJobKeyCount-1)
	})
}

func TestPromotedSiteEndsCommittedJob(t *testing.T) {
	runInterruptedJobTests(t, func(s *simtest.ReconciledShard, remainingStepCount int) {
		commitUntilStep(s, stageLargeJob(s), remainingStepCount)
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		require.Len(s.T, s.ReadContents(), largeJobKeyCount)
		file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		require.Empty(s.T, file)
	})
}

// The promoted site has all parts of the job, but not its commit.
func TestDroppedJobIsExportedWhole(t *testing.T) {
	runInterruptedJobTests(t, func(s *simtest.ReconciledShard, remainingStepCount int) {
		commit := stageLargeJob(s)
		simtest.CutLinkUntilAsync(s.Cluster)
		commitUntilStep(s, commit, remainingStepCount)
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		require.Empty(s.T, s.ReadContents())
		file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		if len(file) > 0 || remainingStepCount == 0 { // Nobody has seen a job without its last step.
			require.Empty(s.T, s.ApplyExport(file))
			require.Len(s.T, s.ReadContents(), largeJobKeyCount)
		}
	})
}

func TestConsistentPromotionLeavesJobWholeOrAbsent(t *testing.T) {
	runInterruptedJobTests(t, func(s *simtest.ReconciledShard, remainingStepCount int) {
		commit := stageLargeJob(s)
		s.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		s.RunFor(4 * time.Second)
		s.WaitBetweenSnapshotRounds()
		commitUntilStep(s, commit, remainingStepCount)
		s.RunFor(20 * time.Millisecond)
		s.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{HoldWrites: true, CreateExport: sim.RemovalRecorder{}.CreateExport})
		keyCount, status := len(s.ReadContents()), runJobCommand(s, &command.JobCommand{Operation: command.JobQuery, ID: commit.ID}).Status
		require.Contains(s.T, []int{0, largeJobKeyCount}, keyCount)
		require.Equal(s.T, keyCount > 0, status == command.StatusApplied, "status=%d", status)
	})
}

func TestLeaderAbortsAbandonedJob(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		commit := stageRewind(s, "job", 0, s.MakePut("job0", 0))
		leader := s.FindLeader(0)
		leader.Kill()
		leader.Start() // Each leadership starts the timeout again.
		s.RunFor(staging.AbandonTimeout + time.Minute)
		require.Equal(t, command.StatusJobUnknown, runJobCommand(s, commit).Status)
		require.Empty(t, s.ReadContents())
	})
}

// The next leader applies no job entry during its leadership, so it must find the job in its store. A spare node would
// allow a rebuild, whose leadership transfer restarts staging.AbandonTimeout.
func TestNextLeaderAbortsJobThatItAppliedAsFollower(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{NodeCount: 2}, func(s *simtest.ReconciledShard) {
		commit := stageRewind(s, "job", 0, s.MakePut("job0", 0))
		leader := s.FindLeader(0)
		_, stagedIndex := leader.GetNode().GetStore().GetJobs(0)
		for _, p := range s.GetLayout(0) {
			s.WaitUntil("the application of the job entries", time.Minute, func() bool {
				_, appliedIndex := p.GetNode().GetStore().GetJobs(0)
				return appliedIndex >= stagedIndex
			})
		}
		leader.Kill() // After a restart it could lead again, and apply the job entries from its log.
		s.RunFor(staging.AbandonTimeout + time.Minute)
		require.Equal(t, command.StatusJobUnknown, runJobCommand(s, commit).Status)
		require.Empty(t, s.ReadContents())
	})
}

func TestSecondarySnapshotIsReadableAfterLinkCutDuringJob(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		const partCount = 4000 // The steps then outlast a snapshot round.
		var writes []command.Write
		for index := range partCount {
			writes = append(writes, s.MakePut(fmt.Sprintf("job%d/0", index), 0))
		}
		commit := stageRewind(s, "job", 0, writes...)
		s.CommitTransaction(s.MakePut("other0", 0))
		commitUntilStep(s, commit, 3*partCount)
		snapshot, secondary := s.CreateSnapshot(time.Minute), s.GetLayout(0)[topology.SlotSecondaryVoter]
		s.WaitUntil("the secondary snapshot", time.Minute, func() bool { return secondary.GetNode().GetSnapshotProgress().Snapshot.Epoch >= snapshot.Epoch })
		simtest.CutLinkUntilAsync(s.Cluster)
		code := command.CodeTimeout
		secondary.Call(func() {
			secondary.GetNode().ReadAtSnapshot(0, snapshot, (*kv.Image).Close, func(result command.Code) { code = result })
		})
		s.RunFor(time.Second)
		require.Equal(t, command.CodeOK, code)
	})
}

// newLargeCommand returns a write of one value that the node counts as a command with many keys.
func newLargeCommand(c *sim.Cluster, shard base.ShardID) *sim.Operation {
	var large command.Command
	for range 100 {
		large.Writes = append(large.Writes, command.Write{Key: c.GetKey(shard, 0), Value: fmt.Append(nil, "large", len(c.Operations))})
	}
	return c.NewWrite(shard, large)
}

// A hung worker stands for a costly request. Every write and every get of the other shards must succeed beside it.
func TestCostlyRequestDelaysNoOtherShard(t *testing.T) {
	t.Parallel()
	for queue, newRequest := range map[env.Queue]func(*sim.Cluster) *sim.Operation{
		env.QueueLargeCommands: func(c *sim.Cluster) *sim.Operation { return newLargeCommand(c, 1) },
		env.QueueScan:          func(c *sim.Cluster) *sim.Operation { return c.NewScan(1) },
	} {
		simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 12}, func(c *sim.Cluster) {
			c.WaitUntilSettled()
			leader := c.FindLeader(1)
			leader.HungQueues[queue] = true
			costly := c.SubmitAttempt(leader, newRequest(c))
			for shard := range base.ShardID(c.Options.ShardCount) {
				c.RunFor(400 * time.Millisecond)
				if shard != 1 {
					put := c.SubmitAttempt(c.FindLeader(shard), c.NewPut(shard, 0))
					get := c.SubmitAttempt(c.FindLeader(shard), c.NewGet(shard, 0))
					c.WaitUntil("the answers", 100*time.Millisecond, func() bool { return put.Response != nil && get.Response != nil })
					require.Equal(t, command.CodeOK, put.Response.Code)
					require.Equal(t, command.CodeOK, get.Response.Code)
				}
			}
			require.Nil(t, costly.Response)
			clear(leader.HungQueues)
			simtest.WaitForResponse(c, costly)
			require.Equal(t, command.CodeOK, costly.Response.Code)
			c.Converge()
		})
	}
}

// The store refuses an entry that does not follow the applied index, which stops the node and fails the test.
func TestShardsKeepTheirOrderBetweenApplyQueues(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 12}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		for range 300 {
			shard := base.ShardID(c.Random.IntN(c.Options.ShardCount))
			leader := c.FindLeader(shard)
			leader.HungQueues[env.QueueApply] = c.DrawChance(0.2)
			leader.HungQueues[env.QueueLargeCommands] = c.DrawChance(0.2)
			for _, operation := range []*sim.Operation{c.NewPut(shard, 0), newLargeCommand(c, shard), c.NewGet(shard, 0)} {
				c.SubmitAttempt(leader, operation)
				c.RunFor(c.DrawDuration(0, 5*time.Millisecond))
			}
		}
		for _, p := range c.GetNodes() {
			clear(p.HungQueues)
		}
		c.Converge()
	})
}

// runRequestImportTest calls script while a restore of the prefix "restored" installs request IDs.
func runRequestImportTest(t *testing.T, script func(s *simtest.ReconciledShard)) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		s.CommitTransaction(s.MakePut("other0", 1))
		const partCount = 120
		writer := command.JobWriter{ID: 1}
		runJobCommand(s, &command.JobCommand{
			Operation: command.JobBegin, ID: writer.ID, Kind: command.JobRewind, Prefix: s.MakeKey("restored"),
			Descriptor: command.RewindDescriptor{ShardCount: 1}.Encode(),
		})
		comparedEpoch := s.CreateSnapshot(time.Minute).Epoch
		for index := range partCount {
			record := command.RequestRecord{RequestID: fmt.Append(nil, index), Result: command.Result{Status: command.StatusApplied, Version: 1}}
			part := &command.RewindPart{ComparedEpoch: comparedEpoch, Requests: []command.RequestRecord{record}}
			runJobCommand(s, writer.MakeStage(command.AppendRewindPart(nil, part), false))
		}
		s.FindLeader(0).DiskLatency = 100 * time.Millisecond
		commitUntilStep(s, writer.MakeCommit(), partCount-1)
		script(s)
		jobs, _ := s.FindLeader(0).GetNode().GetStore().GetJobs(0)
		require.True(t, jobs.IsLockedAt(base.MaxEpoch), "the job has ended before the script")
		s.FindLeader(0).DiskLatency = 0
		s.RunFor(time.Second)
		require.Equal(t, command.StatusApplied, runJobCommand(s, writer.MakeCommit()).Status)
	})
}

func TestRunningJobRefusesOnlyReadsOfItsPrefix(t *testing.T) {
	runRequestImportTest(t, func(s *simtest.ReconciledShard) {
		get := s.NewRead(0, command.Query{Kind: command.QueryGet, Key: s.MakeKey("other0")})
		require.Equal(t, command.CodeOK, simtest.RunAttempt(s.Cluster, get))
		for _, query := range []command.Query{{Kind: command.QueryGet, Key: s.MakeKey("restored0")}, {Kind: command.QueryScan, Key: s.MakeKey("re")}} {
			require.Equal(t, command.CodeNotServing, simtest.RunAttempt(s.Cluster, s.NewRead(0, query)))
		}
	})
}

// The duration of the lock is proportional to the number of steps.
func TestKnownIssueImportOfRequestIDsLocksShard(t *testing.T) {
	runRequestImportTest(t, func(s *simtest.ReconciledShard) {
		code := simtest.RunAttempt(s.Cluster, s.NewPut(0, 0))
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, command.CodeOK, code, "a put outside the prefix") })
	})
}
