package node

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
)

const (
	latencyWindow     = time.Second
	maxTrackedLatency = time.Minute
)

// statistics are the node's traffic counters since it started, and its latency in the last window.
type statistics struct {
	writeCount           uint64
	syncWriteCount       uint64
	singleSiteWriteCount uint64
	readCount            uint64
	crossSiteSize        uint64
	allLatencies         LatencyHistogram

	windowStart env.Instant
	latencies   *hdrhistogram.Histogram // Microseconds.
	writeP50    time.Duration
	writeP99    time.Duration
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

func (s *statistics) rotate(now env.Instant) {
	if now.Sub(s.windowStart) < latencyWindow {
		return
	}
	s.windowStart = now
	s.writeP50 = time.Duration(s.latencies.ValueAtQuantile(50)) * time.Microsecond
	s.writeP99 = time.Duration(s.latencies.ValueAtQuantile(99)) * time.Microsecond
	s.latencies.Reset()
}
