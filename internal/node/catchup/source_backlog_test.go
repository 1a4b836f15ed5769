package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/node/maintenance"
)

func TestSourceWithoutOptionalRateFinishesBacklog(t *testing.T) {
	for backlogSize, expectedDuration := range map[int64]time.Duration{
		100e6: backlogDuration, 300e6: backlogDuration, 11e9: 219 * time.Second,
	} {
		puller := &peer{backlog: peerBacklog{sizesByShard: map[base.ShardID]int64{}}}
		s := server{peers: []*peer{puller}}
		s.entryPacer.Pacer = new(maintenance.Scheduler).NewPacer(maintenance.Rates{Loaded: 1, Idle: 1})
		startedAt := env.Instant(time.Second)
		now := startedAt
		for ; backlogSize > 0; backlogSize -= maxChunkSize {
			puller.backlog.setSize(0, backlogSize)
			s.chargeRequest(now, &request{sizeLimit: maxChunkSize, pulls: []pull{{}}})
			now = max(now, s.entryPacer.GetStartAt())
		}
		require.InEpsilon(t, expectedDuration, now.Sub(startedAt), 0.02)
	}
}

func TestSourceLearnsBacklogFromItsAnswers(t *testing.T) {
	c, backlogSize := newLaggingCluster(t, []int{2000, 6000})
	source := c.nodes[leaderNode].manager.server
	source.entryPacer.Rates.Idle, c.nodes[followerNode].isDown = 1, true
	c.startCatchUp(voterNode)
	c.runFor(backlogDuration / 2)
	require.InEpsilon(t, backlogSize/2, source.peers[0].backlog.totalSize, 0.1)
	require.InEpsilon(t, backlogDuration/2, c.requireCaughtUp(voterNode), 0.05)
}

func TestCatchUpYieldsToLateWritesWithoutStarving(t *testing.T) {
	const syncLatency, logBytesPerSecond, secondCount = 10 * time.Millisecond, 2_000_000, 20
	scheduler, puller := new(maintenance.Scheduler), &peer{backlog: peerBacklog{totalSize: 10e9}}
	s := server{peers: []*peer{puller}}
	s.entryPacer.Pacer = scheduler.NewPacer(entryRates)
	now, logSize, sentSize := env.Instant(time.Second), 0, 0
	runWrites := func(latency time.Duration, isSync bool) {
		for range secondCount * 1000 {
			now, logSize = now.Add(time.Millisecond), logSize+logBytesPerSecond/1000
			scheduler.ObserveWrite(latency)
			if now.Sub(0)%timing.TickInterval == 0 {
				scheduler.RunTick(now, logSize, isSync)
			}
			for ; !isSync && s.entryPacer.GetStartAt() <= now; sentSize += maxChunkSize {
				s.chargeRequest(now, &request{sizeLimit: maxChunkSize, pulls: []pull{{}}})
			}
		}
	}
	runWrites(syncLatency, true)
	runWrites(3*syncLatency, false)
	require.Less(t, scheduler.GetOptionalShare(), 0.1)
	require.Greater(t, sentSize/secondCount, logBytesPerSecond)
	require.Less(t, sentSize/secondCount, 5*logBytesPerSecond)

	s.entryPacer.Rates.Loaded = 1
	for range debtRiseDuration / time.Second / secondCount {
		runWrites(3*syncLatency, false)
	}
	sentSize = 0
	runWrites(3*syncLatency, false)
	require.Greater(t, sentSize/secondCount, 2*logBytesPerSecond, "an old backlog shrinks whatever part of the log it has")

	runWrites(syncLatency*3/2, false)
	sentSize = 0
	runWrites(syncLatency*3/2, false)
	require.InEpsilon(t, float64(maxRequiredRate), sentSize/secondCount, 0.05, "writes that are only a little late do not slow it")
}
