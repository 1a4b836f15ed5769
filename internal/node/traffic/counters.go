// Package traffic counts the requests that a storage node has served, and measures the latency of its writes.
package traffic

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

// Counters describe the traffic since the process started, and its latency in the last window.
type Counters struct {
	WriteCount           uint64
	SyncWriteCount       uint64
	SingleSiteWriteCount uint64
	ReadCount            uint64
	CrossSiteSize        uint64
	AllLatencies         LatencyHistogram

	// LaggingWriteSize is the size of the commands that lagging shards have accepted.
	LaggingWriteSize uint64

	windowStart   env.Instant
	latencies     *hdrhistogram.Histogram // Microseconds.
	lastLatencies []*controlpb.LatencyBucket
}

// MakeCounters returns Counters without traffic.
func MakeCounters() Counters {
	return Counters{latencies: hdrhistogram.New(1, maxTrackedLatency.Microseconds(), 1)}
}

// RecordWrite counts an acknowledged write.
func (c *Counters) RecordWrite(response *command.Response, latency time.Duration) {
	c.WriteCount++
	c.AllLatencies.addSample(latency)
	if response.StateID.GetMode() == base.ModeSync {
		c.SyncWriteCount++
	}
	if !response.BothSites {
		c.SingleSiteWriteCount++
	}
	_ = c.latencies.RecordValue(min(latency, maxTrackedLatency).Microseconds()) // It fails only above the maximum.
}

// HasRecentWrites reports whether a write was acknowledged in the current latencyWindow or the previous one.
func (c *Counters) HasRecentWrites() bool {
	return c.latencies.TotalCount() > 0 || len(c.lastLatencies) > 0
}

// GetRecentLatencies returns the histogram of the last complete window. The slice is never modified.
func (c *Counters) GetRecentLatencies() []*controlpb.LatencyBucket { return c.lastLatencies }

// RunTick starts the next window when the current one is complete.
func (c *Counters) RunTick(now env.Instant) {
	if now.Sub(c.windowStart) < latencyWindow {
		return
	}
	c.windowStart = now
	c.lastLatencies = nil
	for _, bar := range c.latencies.Distribution() {
		if bar.Count > 0 {
			c.lastLatencies = append(c.lastLatencies, &controlpb.LatencyBucket{Microseconds: bar.To, Count: bar.Count})
		}
	}
	c.latencies.Reset()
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
