package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/node/maintenance"
)

func TestSourceWithoutOptionalRateFinishesBacklog(t *testing.T) {
	for backlogSize, expectedDuration := range map[int64]time.Duration{
		100e6: backlogDuration, 300e6: backlogDuration, 11e9: 328 * time.Second,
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
	source.entryPacer.Rates.Idle = 1
	c.startCatchUp(voterNode)
	c.runFor(backlogDuration / 2)
	require.InEpsilon(t, backlogSize/2, source.peers[0].backlog.totalSize, 0.1)
	require.InEpsilon(t, backlogDuration/2, c.requireCaughtUp(voterNode), 0.05)
}
