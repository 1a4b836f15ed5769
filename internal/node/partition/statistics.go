package partition

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
)

const (
	latencyWindow     = time.Second
	maxTrackedLatency = time.Minute
)

// statistics are the partition's traffic counters since it started, and its latency in the last window.
type statistics struct {
	writeCount           uint64
	syncWriteCount       uint64
	singleSiteWriteCount uint64
	readCount            uint64
	crossSiteSize        uint64
	allLatencies         LatencyHistogram

	// statusVersion increases with every change of the statusSet of a shard.
	statusVersion uint64
	// laggingWriteSize is the size of the commands that shards with statusLagging have accepted.
	laggingWriteSize uint64
	// lagEntryCount is the sum over replicaTable.lags.
	lagEntryCount uint64

	windowStart env.Instant
	latencies   *hdrhistogram.Histogram // Microseconds.
	// lastLatencies is the histogram of the last complete window. It is replaced, never modified.
	lastLatencies []*controlpb.LatencyBucket
}

func makeStatistics() statistics {
	return statistics{latencies: hdrhistogram.New(1, maxTrackedLatency.Microseconds(), 1)}
}

func (s *statistics) recordWrite(response *command.Response, latency time.Duration) {
	s.writeCount++
	s.allLatencies.addSample(latency)
	if response.StateID.GetMode() == base.ModeSync {
		s.syncWriteCount++
	}
	if !response.BothSites {
		s.singleSiteWriteCount++
	}
	_ = s.latencies.RecordValue(min(latency, maxTrackedLatency).Microseconds()) // It fails only above the maximum.
}

// hasRecentWrites reports whether a write was acknowledged in the current latencyWindow or the previous one.
func (s *statistics) hasRecentWrites() bool {
	return s.latencies.TotalCount() > 0 || len(s.lastLatencies) > 0
}

func (s *statistics) rotate(now env.Instant) {
	if now.Sub(s.windowStart) < latencyWindow {
		return
	}
	s.windowStart = now
	s.lastLatencies = nil
	for _, bar := range s.latencies.Distribution() {
		if bar.Count > 0 {
			s.lastLatencies = append(s.lastLatencies, &controlpb.LatencyBucket{Microseconds: bar.To, Count: bar.Count})
		}
	}
	s.latencies.Reset()
}

// WriteLatencyBounds are the upper bounds of the buckets of a LatencyHistogram.
var WriteLatencyBounds = [...]time.Duration{
	time.Millisecond, 2 * time.Millisecond, 3 * time.Millisecond, 5 * time.Millisecond, 7500 * time.Microsecond,
	10 * time.Millisecond, 20 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond,
	time.Second, 2500 * time.Millisecond, 5 * time.Second, 10 * time.Second,
}

// LatencyHistogram covers all writes since the process started.
type LatencyHistogram struct {
	// Counts is parallel to WriteLatencyBounds. Each write is in at most one bucket.
	Counts [len(WriteLatencyBounds)]uint64
	Sum    time.Duration
}

func (h *LatencyHistogram) addSample(latency time.Duration) {
	h.Sum += latency
	for index, bound := range &WriteLatencyBounds {
		if latency <= bound {
			h.Counts[index]++
			return
		}
	}
}
