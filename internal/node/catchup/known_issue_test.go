package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/node/maintenance"
)

// The latency itself depends on the processors. This test shows its cause: writes that take three times as long as in
// sync do not slow the catch-up to the rate that it needs to finish.
func TestKnownIssueCatchUpDoesNotYieldToLateWrites(t *testing.T) {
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
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Less(t, sentSize/secondCount, 5*logBytesPerSecond) })
}
