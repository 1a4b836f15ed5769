package requests

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/space"
	"github.com/puvela/twinkv/internal/storage/staging"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

const (
	testReserveSize = 3 << 20
	// A job of spacePartCount parts has over five times testReserveSize.
	spacePartCount, spacePartSize = 64, 256 << 10
)

func measureFiles(t *testing.T, p *sim.Process) (size int64) {
	for _, directory := range []*disk.Memory{p.Storage.Log, p.Storage.State.Tables} {
		names, err := directory.ListFiles()
		require.NoError(t, err)
		for _, name := range names {
			file, err := directory.OpenFile(name)
			require.NoError(t, err)
			fileSize, err := file.GetSize()
			require.NoError(t, err)
			size += fileSize
		}
	}
	return size
}

// limitDisks gives each node freeSize bytes, and fails the scenario if its files grow by more.
func limitDisks(s *simtest.ReconciledShard, freeSize int64, nodes ...*sim.Process) (removeLimit func()) {
	isLimited := true
	for _, p := range nodes {
		capacity := measureFiles(s.T, p) + freeSize
		var measureDisk func()
		measureDisk = func() {
			if !isLimited {
				p.DiskUsage = space.Usage{}
				return
			}
			usage := &p.DiskUsage
			usage.ReserveSize, usage.MinHeadroomSize, usage.HeadroomSize = testReserveSize, testReserveSize/8, capacity-measureFiles(s.T, p)
			if usage.SetFreeSize(usage.HeadroomSize); usage.FreeSize < 0 {
				s.Failf("%s has exceeded its disk by %d bytes", p, -usage.FreeSize)
			}
			s.Schedule(20*time.Millisecond, measureDisk)
		}
		measureDisk()
	}
	s.RunFor(300 * time.Millisecond)
	return func() { isLimited = false }
}

// stageLargeValues stages a restore, and returns its commit once the files have settled.
func stageLargeValues(s *simtest.ReconciledShard) *command.JobCommand {
	var writes []command.Write
	for index := range spacePartCount {
		writes = append(writes, command.Write{Key: s.MakeKey(fmt.Sprint("job", index)), Value: make([]byte, spacePartSize)})
	}
	commit := stageRewind(s, "job", 0, writes...)
	s.RunFor(15 * time.Second)
	return commit
}

func waitForInstalledJob(s *simtest.ReconciledShard, id command.JobID, nodes ...*sim.Process) {
	for _, p := range nodes {
		s.PollUntil("the installed job", 5*time.Minute, func() bool {
			jobs, _ := p.GetNode().GetStore().GetJobs(0)
			job, _ := jobs.FindJob(id)
			return job.Phase == staging.PhaseInstalled
		})
	}
	s.RunFor(time.Second) // The last parts reach the disks.
}

func runSpaceTest(t *testing.T, script func(s *simtest.ReconciledShard)) {
	simtest.RunReconcileTest(t, sim.Options{NodeCount: 2, CheckpointSize: 1 << 20}, script)
}

func TestJobLargerThanFreeSpaceIsInstalled(t *testing.T) {
	for name, isLinkCut := range map[string]bool{"sync": false, "async": true} {
		t.Run(name, func(t *testing.T) {
			runSpaceTest(t, func(s *simtest.ReconciledShard) {
				commit, nodes := stageLargeValues(s), s.GetNodes()
				if isLinkCut { // The other site lacks each step, so no trim of the archive frees a part.
					defer simtest.CutLinkUntilAsync(s.Cluster)()
					nodes = s.GetSiteNodes(simtest.East)
				}
				defer limitDisks(s, 7*testReserveSize/2, nodes...)()
				commitUntilStep(s, commit, 2*spacePartCount)
				waitForInstalledJob(s, commit.ID, nodes...)
				s.PollUntil("a put", time.Minute, func() bool { return simtest.RunAttempt(s.Cluster, s.NewPut(0, 0)) == command.CodeOK })
			})
		})
	}
}

// A node of version.V5 exits in this state: it has committed steps, installed parts, and almost no space.
func TestRestartedNodeFreesPartsBeforeFurtherSteps(t *testing.T) {
	runSpaceTest(t, func(s *simtest.ReconciledShard) {
		commit, p := stageLargeValues(s), s.GetLayout(0)[1]
		s.FindLeader(0).DiskLatency = 100 * time.Millisecond // The follower applies each round of steps before the next.
		commitUntilStep(s, commit, 2*spacePartCount)
		s.WaitUntil("half of the steps of a follower", 5*time.Second, func() bool {
			jobs, _ := p.GetNode().GetStore().GetJobs(0)
			job, _ := jobs.FindJob(commit.ID)
			return job.Phase == staging.PhaseInstalling && job.Cursor == spacePartCount/2
		})
		require.NoError(s.T, p.GetNode().GetStore().Flush())
		p.Kill()
		s.FindLeader(0).DiskLatency = 0
		waitForInstalledJob(s, commit.ID, s.FindLeader(0))
		defer limitDisks(s, testReserveSize/2, p)()
		p.Start()
		waitForInstalledJob(s, commit.ID, p)
	})
}

func stageSmallItems(s *simtest.ReconciledShard, prefix []byte) *command.JobWriter {
	writer := command.JobWriter{ID: 1}
	runJobCommand(s, &command.JobCommand{
		Operation: command.JobBegin, ID: writer.ID, Kind: command.JobRewind, Prefix: prefix, Descriptor: command.RewindDescriptor{ShardCount: 1}.Encode(),
	})
	part := command.RewindPart{ComparedEpoch: s.CreateSnapshot(time.Minute).Epoch}
	for index := range 1000 {
		part.Writes = append(part.Writes, command.RewindWrite{Write: command.Write{Key: fmt.Append(slices.Clip(prefix), index)}})
	}
	for range spacePartCount {
		runJobCommand(s, writer.MakeStage(command.AppendRewindPart(nil, &part), false))
	}
	return &writer
}

// The records of small items take more space than their parts.
func TestJobWithoutSpaceForItsRecordsIsRefused(t *testing.T) {
	runSpaceTest(t, func(s *simtest.ReconciledShard) {
		writer := stageSmallItems(s, s.MakeKey(""))
		learner := s.GetLayout(0)[3]
		defer limitDisks(s, 5*testReserveSize/2, learner)()
		commit := &sim.Operation{Command: &command.Command{}, Request: command.Request{Command: command.AppendJobCommand(nil, writer.MakeCommit())}}
		require.Equal(s.T, command.CodeDiskFull, simtest.RunAttempt(s.Cluster, commit))
		require.Equal(s.T, command.CodeOK, simtest.RunAttempt(s.Cluster, s.NewPut(0, 0)), "the reservation must not refuse a put")
		runJobCommand(s, &command.JobCommand{Operation: command.JobAbort, ID: writer.ID})
		s.RunFor(time.Second)
		require.Equal(s.T, command.CodeOK, simtest.RunAttempt(s.Cluster, s.NewPut(0, 0)))
	})
}

func TestJobWithoutSpaceRefusesNoOtherJobs(t *testing.T) {
	runSpaceTest(t, func(s *simtest.ReconciledShard) {
		large := stageSmallItems(s, s.MakeKey("a"))
		defer limitDisks(s, 5*testReserveSize/2, s.GetLayout(0)[3])()
		send := func(c *command.JobCommand) command.Code {
			return simtest.RunAttempt(s.Cluster, &sim.Operation{Command: &command.Command{}, Request: command.Request{Command: command.AppendJobCommand(nil, c)}})
		}
		small := command.JobWriter{ID: large.ID + 1}
		require.Equal(s.T, command.CodeOK, send(&command.JobCommand{
			Operation: command.JobBegin, ID: small.ID, Kind: command.JobRewind, Prefix: s.MakeKey("b"), Descriptor: command.RewindDescriptor{ShardCount: 1}.Encode(),
		}))
		part := command.RewindPart{ComparedEpoch: s.CreateSnapshot(time.Minute).Epoch, Writes: []command.RewindWrite{{Write: command.Write{Key: s.MakeKey("b1")}}}}
		require.Equal(s.T, command.CodeOK, send(small.MakeStage(command.AppendRewindPart(nil, &part), false)))
		s.RunFor(time.Second)
		require.Equal(s.T, command.CodeDiskFull, send(large.MakeCommit()))
		require.Equal(s.T, command.CodeOK, send(small.MakeCommit()))
		waitForInstalledJob(s, small.ID, s.GetNodes()...)
		runJobCommand(s, &command.JobCommand{Operation: command.JobAbort, ID: large.ID})
	})
}

// A part of spacePartSize could have 1,000 items, whose reservation exceeds the disk.
func TestJobReservesSpaceOnlyForItsItems(t *testing.T) {
	runSpaceTest(t, func(s *simtest.ReconciledShard) {
		commit := stageLargeValues(s)
		defer limitDisks(s, 5*testReserveSize/2, s.GetLayout(0)[3])()
		operation := &sim.Operation{Command: &command.Command{}, Request: command.Request{Command: command.AppendJobCommand(nil, commit)}}
		require.NotEqual(s.T, command.CodeDiskFull, simtest.RunAttempt(s.Cluster, operation))
		waitForInstalledJob(s, commit.ID, s.GetNodes()...)
	})
}

// A job does not declare its size, so only space.LevelFull ends its staging.
func TestKnownIssueOversizedRestoreFillsDisk(t *testing.T) {
	runSpaceTest(t, func(s *simtest.ReconciledShard) {
		defer limitDisks(s, 4*testReserveSize, s.GetLayout(0)[3])()
		writer, epoch, code := command.JobWriter{ID: 1}, s.CreateSnapshot(time.Minute).Epoch, command.CodeOK
		runJobCommand(s, &command.JobCommand{
			Operation: command.JobBegin, ID: writer.ID, Kind: command.JobRewind, Prefix: s.MakeKey("job"), Descriptor: command.RewindDescriptor{ShardCount: 1}.Encode(),
		})
		for index := 0; index < spacePartCount && code == command.CodeOK; index++ {
			write := command.Write{Key: s.MakeKey(fmt.Sprint("job", index)), Value: make([]byte, spacePartSize)}
			part := command.AppendRewindPart(nil, &command.RewindPart{ComparedEpoch: epoch, Writes: []command.RewindWrite{{Write: write}}})
			request := command.Request{Command: command.AppendJobCommand(nil, writer.MakeStage(part, false))}
			code = simtest.RunAttempt(s.Cluster, &sim.Operation{Command: &command.Command{}, Request: request})
			s.RunFor(200 * time.Millisecond)
		}
		require.Equal(s.T, command.CodeDiskFull, code)
		code = simtest.RunAttempt(s.Cluster, s.NewPut(0, 0))
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, command.CodeOK, code, "a put outside the prefix") })
		runJobCommand(s, &command.JobCommand{Operation: command.JobAbort, ID: writer.ID})
	})
}
