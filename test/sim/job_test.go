package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/staging"
)

// largeJobKeyCount needs several rounds of steps in each phase, with one key in each part.
const largeJobKeyCount = 120

// runJobCommand returns the result of the first attempt that commits.
func (s *reconciledShard) runJobCommand(c *command.JobCommand) command.Result {
	return s.retryTransaction(&Operation{Command: &command.Command{}, request: command.Request{Command: command.AppendJobCommand(nil, c)}})
}

// stageRewind stages a revert of prefix with one part for each write, and returns its commit. It is a restore if target is zero.
func (s *reconciledShard) stageRewind(prefix string, target base.Epoch, writes ...command.Write) *command.JobCommand {
	writer := command.JobWriter{ID: command.JobID(s.GetTime())}
	s.runJobCommand(&command.JobCommand{
		Operation: command.JobBegin, ID: writer.ID, Kind: command.JobRewind, Prefix: s.makeKey(prefix),
		Descriptor: command.RewindDescriptor{Target: target, ShardCount: 1}.Encode(),
	})
	comparedEpoch := s.CreateSnapshot(time.Minute).Epoch
	stagePart := func(part command.RewindPart) {
		part.ComparedEpoch = comparedEpoch
		require.Equal(s.t, command.StatusJobStaging, s.runJobCommand(writer.MakeStage(command.AppendRewindPart(nil, &part), part.HasExpiry())).Status)
	}
	for _, write := range writes {
		staged, get := command.RewindWrite{Write: write}, s.newRead(0, command.Query{Kind: command.QueryGet, Key: write.Key})
		s.RunOperations(time.Minute, get)
		for _, item := range get.Response.Page.Items {
			staged.ReplacedVersion = item.Version
		}
		stagePart(command.RewindPart{Writes: []command.RewindWrite{staged}})
	}
	stagePart(command.RewindPart{Rewinds: []command.Rewind{{Prefix: s.makeKey(prefix), First: target, End: comparedEpoch, IsFinished: true}}})
	return writer.MakeCommit()
}

// stageLargeJob stages a revert that creates largeJobKeyCount keys.
func (s *reconciledShard) stageLargeJob() *command.JobCommand {
	var writes []command.Write
	for index := range largeJobKeyCount {
		writes = append(writes, s.makePut(fmt.Sprintf("job%d/0", index), 100))
	}
	commit := s.stageRewind("job", s.CreateSnapshot(time.Minute).Epoch, writes...)
	s.commitTransaction(command.Write{Key: s.makeKey("other0"), Delete: true}) // The job then needs its validation.
	return commit
}

// commitUntilStep sends commit once, and returns when at most remainingStepCount steps are left at the leader.
func (s *reconciledShard) commitUntilStep(commit *command.JobCommand, remainingStepCount int) {
	leader := s.FindLeader(0)
	leader.Call(func() {
		leader.GetNode().SubmitRequests(command.Request{Command: command.AppendJobCommand(nil, commit), Responder: ignoringResponder{}})
	})
	s.WaitUntil("the steps", time.Minute, func() bool {
		jobs, _ := leader.GetNode().GetStore().GetJobs(0)
		job, _ := jobs.FindJob(commit.ID)
		return job.Phase != staging.PhaseStaging && job.CountRemainingSteps() <= remainingStepCount
	})
}

// runInterruptedJobTests passes script a number of remaining steps in each phase of a large job.
func runInterruptedJobTests(t *testing.T, script func(s *reconciledShard, remainingStepCount int)) {
	t.Parallel()
	for _, remainingStepCount := range []int{3 * largeJobKeyCount, 3 * largeJobKeyCount / 2, 3 * largeJobKeyCount / 4, 0} {
		t.Run(fmt.Sprint(remainingStepCount), func(t *testing.T) {
			runReconcileTest(t, Options{}, func(s *reconciledShard) { script(s, remainingStepCount) })
		})
	}
}

// scanContinuously counts the scans of shard 0 by their number of keys. It reads the current state and the newest snapshot at every node.
func (s *reconciledShard) scanContinuously(end time.Duration, scanCounts map[int]int) {
	responder := new(responderFunc(func(response *command.Response) {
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
		s.Schedule(3*time.Millisecond, func() { s.scanContinuously(end, scanCounts) })
	}
}

func TestNextLeaderEndsJobAndNoReadSeesPart(t *testing.T) {
	runInterruptedJobTests(t, func(s *reconciledShard, remainingStepCount int) {
		commit, scanCounts := s.stageLargeJob(), map[int]int{}
		s.scanContinuously(s.GetTime()+3*time.Second, scanCounts)
		s.RunFor(100 * time.Millisecond)
		s.commitUntilStep(commit, remainingStepCount)
		leader := s.FindLeader(0)
		leader.CutPower()
		s.RunFor(5 * time.Second)
		require.Len(s.t, s.readContents(), largeJobKeyCount)
		require.Len(s.t, scanCounts, 2)
		require.Positive(s.t, scanCounts[0]*scanCounts[largeJobKeyCount])
		leader.Start()
		s.WaitUntilSettled()
		s.CheckReplicas()
	})
}

func TestWriteDuringJobFollowsIt(t *testing.T) {
	runInterruptedJobTests(t, func(s *reconciledShard, remainingStepCount int) {
		s.commitUntilStep(s.stageLargeJob(), remainingStepCount)
		s.commitTransaction(command.Write{Key: s.makeKey(fmt.Sprintf("job%d/0", largeJobKeyCount-1)), Delete: true})
		require.Len(s.t, s.readContents(), largeJobKeyCount-1)
	})
}

func TestPromotedSiteEndsCommittedJob(t *testing.T) {
	runInterruptedJobTests(t, func(s *reconciledShard, remainingStepCount int) {
		s.commitUntilStep(s.stageLargeJob(), remainingStepCount)
		s.promoteAfterLoss(east, heldPromotion)
		require.Len(s.t, s.readContents(), largeJobKeyCount)
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		require.Empty(s.t, file)
	})
}

// The promoted site has all parts of the job, but not its commit.
func TestDroppedJobIsExportedWhole(t *testing.T) {
	runInterruptedJobTests(t, func(s *reconciledShard, remainingStepCount int) {
		commit := s.stageLargeJob()
		s.cutLinkUntilAsync()
		s.commitUntilStep(commit, remainingStepCount)
		s.promoteAfterLoss(east, heldPromotion)
		require.Empty(s.t, s.readContents())
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		if len(file) > 0 || remainingStepCount == 0 { // Nobody has seen a job without its last step.
			require.Empty(s.t, s.applyExport(file))
			require.Len(s.t, s.readContents(), largeJobKeyCount)
		}
	})
}

func TestConsistentPromotionLeavesJobWholeOrAbsent(t *testing.T) {
	runInterruptedJobTests(t, func(s *reconciledShard, remainingStepCount int) {
		commit := s.stageLargeJob()
		s.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		s.RunFor(4 * time.Second)
		s.WaitBetweenSnapshotRounds()
		s.commitUntilStep(commit, remainingStepCount)
		s.RunFor(20 * time.Millisecond)
		s.promoteAfterLoss(east, failover.PromoteOptions{HoldWrites: true, CreateExport: removalRecorder{}.createExport})
		keyCount, status := len(s.readContents()), s.runJobCommand(&command.JobCommand{Operation: command.JobQuery, ID: commit.ID}).Status
		require.Contains(s.t, []int{0, largeJobKeyCount}, keyCount)
		require.Equal(s.t, keyCount > 0, status == command.StatusApplied, "status=%d", status)
	})
}

func TestLeaderAbortsAbandonedJob(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		commit := s.stageRewind("job", 0, s.makePut("job0", 0))
		leader := s.FindLeader(0)
		leader.Kill()
		leader.Start() // Each leadership starts the timeout again.
		s.RunFor(staging.AbandonTimeout + time.Minute)
		require.Equal(t, command.StatusJobUnknown, s.runJobCommand(commit).Status)
		require.Empty(t, s.readContents())
	})
}

func TestKnownIssueLinkCutDuringJobBlocksSecondarySnapshot(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		const partCount = 4000 // The steps then outlast a snapshot round.
		var writes []command.Write
		for index := range partCount {
			writes = append(writes, s.makePut(fmt.Sprintf("job%d/0", index), 0))
		}
		commit := s.stageRewind("job", 0, writes...)
		s.commitTransaction(s.makePut("other0", 0))
		s.commitUntilStep(commit, 3*partCount)
		snapshot, secondary := s.CreateSnapshot(time.Minute), s.GetLayout(0)[topology.SlotSecondaryVoter]
		s.WaitUntil("the secondary snapshot", time.Minute, func() bool { return secondary.GetNode().GetSnapshotProgress().Snapshot.Epoch >= snapshot.Epoch })
		s.cutLinkUntilAsync()
		code := command.CodeTimeout
		secondary.Call(func() {
			secondary.GetNode().ReadAtSnapshot(0, snapshot, (*kv.Image).Close, func(result command.Code) { code = result })
		})
		s.RunFor(time.Second)
		require.Contains(t, []command.Code{command.CodeOK, command.CodeSnapshotUnavailable}, code)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, command.CodeOK, code) })
	})
}
