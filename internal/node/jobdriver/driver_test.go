package jobdriver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/storage/staging"
)

// fakeLeadership has one job, and a log of only the proposed operations.
type fakeLeadership struct {
	Shard
	job                  staging.Job
	log                  []command.JobOperation
	appliedIndex         base.LogIndex
	hasEnded, isRefusing bool
}

func (l *fakeLeadership) HasEnded() bool { return l.hasEnded }

func (l *fakeLeadership) GetJobs() (*staging.Table, base.LogIndex) {
	return new(staging.Table).PutJob(l.job), l.appliedIndex
}

func (l *fakeLeadership) ProposeCommand(data []byte) base.LogIndex {
	if l.isRefusing {
		return 0
	}
	l.log = append(l.log, command.GetJobOperation(data))
	return base.LogIndex(len(l.log))
}

func (l *fakeLeadership) applySteps() (stepCount int) {
	stepCount, l.job.Cursor, l.appliedIndex = len(l.log)-l.job.Cursor, len(l.log), base.LogIndex(len(l.log))
	if l.job.Cursor >= l.job.PartCount {
		l.job.Phase = staging.PhaseInstalled
	}
	return stepCount
}

func TestDriverEndsEveryJobWithBoundedSteps(t *testing.T) {
	const partCount = 100
	var driver Driver
	leaderships := make([]*fakeLeadership, 20)
	for index := range leaderships {
		l := &fakeLeadership{job: staging.Job{Phase: staging.PhaseInstalling, PartCount: partCount}, isRefusing: index == 1}
		leaderships[index] = l
		driver.WatchShard(&l.Shard, l, 0, true)
	}
	driver.AdvanceJobs()
	leaderships[0].hasEnded, leaderships[1].isRefusing = true, false
	for range partCount {
		driver.AdvanceJobs()
		driver.AdvanceJobs()
		stepCount := 0
		for _, l := range leaderships[1:] {
			stepCount += l.applySteps()
		}
		require.LessOrEqual(t, stepCount, maxPendingStepCount)
	}
	require.Empty(t, driver.locked)
	for _, l := range leaderships[1:] {
		require.Len(t, l.log, partCount)
		require.False(t, l.isLocked)
	}
}

func TestDriverAbortsOnlyIdleJob(t *testing.T) {
	var driver Driver
	var now env.Instant
	runTicks := func(duration time.Duration) {
		for end := now.Add(duration); now < end; now = now.Add(timing.TickInterval) {
			driver.RunTick(now, nil)
		}
	}
	l := &fakeLeadership{}
	driver.WatchShard(&l.Shard, l, 0, false)
	for range 3 {
		l.job.LastIndex++
		runTicks(staging.AbandonTimeout - time.Second)
	}
	require.Empty(t, l.log)
	runTicks(time.Minute)
	require.Equal(t, []command.JobOperation{command.JobAbort}, l.log)
	l.applySteps()
	runTicks(time.Minute)
	require.Empty(t, driver.shards)
}

// loopback is the Network of a node whose command.DecisionShard has no job.
type loopback struct {
	driver         *Driver
	appliedVersion base.Version
}

func (*loopback) ListReachableNodes() []base.NodeID { return []base.NodeID{1} }

func (n *loopback) SendMessage(to base.NodeID, data []byte) { _ = n.driver.ReceiveMessage(n, to, data) }

func (n *loopback) GetDecisions() (*staging.Table, base.Version) { return nil, n.appliedVersion }

func TestStateBeforeDecisionGivesNoOutcome(t *testing.T) {
	network := &loopback{driver: &Driver{}, appliedVersion: 6}
	l := &fakeLeadership{job: staging.Job{Phase: staging.PhasePrepared, Decision: command.Decision{ID: 1, Version: 7}}}
	network.driver.WatchShard(&l.Shard, l, 0, true)
	network.driver.RunTick(0, network)
	require.Empty(t, l.log)
	network.appliedVersion++
	network.driver.RunTick(0, network)
	require.Equal(t, []command.JobOperation{command.JobAbort}, l.log)
}
