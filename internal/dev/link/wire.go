package link

import (
	"sync"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/net/dial"
)

const (
	minMegabits = 0.01
	// turnDuration is the link time that one connection uses before the next waiting one has its turn.
	turnDuration = 100 * time.Microsecond
	minTurnSize  = 1500
	maxTurnSize  = 256 << 10
	// historySize is the number of seconds for which byte counts are kept.
	historySize = 3600
)

// LaneBytes counts payload bytes by kind of connection.
type LaneBytes struct {
	Control    int64 `json:"control"`
	Foreground int64 `json:"foreground"`
	Bulk       int64 `json:"bulk"`
	// Stream counts client requests that a node forwards to the other site.
	Stream int64 `json:"stream"`
}

// GetSum returns the bytes of all lanes.
func (b LaneBytes) GetSum() int64 { return b.Control + b.Foreground + b.Bulk + b.Stream }

func (b *LaneBytes) addBytes(lane env.Lane, size int) {
	counters := [...]*int64{env.LaneControl: &b.Control, env.LaneForeground: &b.Foreground, env.LaneBulk: &b.Bulk, dial.LaneStream: &b.Stream}
	*counters[lane] += int64(size)
}

// DirectionCounters describes what one site has sent. Bytes that a cut discarded are not counted.
type DirectionCounters struct {
	FromSite string    `json:"from_site"`
	ToSite   string    `json:"to_site"`
	Total    LaneBytes `json:"total_bytes"`
	// SegmentCount is the number of reads, which is about the number of write system calls of the senders.
	SegmentCount int64 `json:"segment_count"`
	// Seconds holds the latest complete seconds, oldest first.
	Seconds []LaneBytes `json:"bytes_by_second"`
}

// wire is one direction of the link: a FIFO queue in which each connection has about one turn
// waiting, so that busy connections get equal shares.
type wire struct {
	mutex        sync.Mutex
	busyUntil    time.Duration
	total        LaneBytes
	segmentCount int64
	// history is indexed by second modulo historySize.
	history [historySize]struct {
		second int64
		bytes  LaneBytes
	}
}

func computeTurnSize(bytesPerSecond float64) int {
	return int(min(max(bytesPerSecond*turnDuration.Seconds(), minTurnSize), maxTurnSize))
}

// transmit reserves link time for size bytes and returns when their last bit leaves.
func (w *wire) transmit(now time.Duration, lane env.Lane, size int, bytesPerSecond float64) time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.busyUntil = max(w.busyUntil, now) + time.Duration(float64(size)/bytesPerSecond*float64(time.Second))
	second := int64(w.busyUntil / time.Second)
	entry := &w.history[second%historySize]
	if entry.second != second {
		entry.second, entry.bytes = second, LaneBytes{}
	}
	entry.bytes.addBytes(lane, size)
	w.total.addBytes(lane, size)
	w.segmentCount++
	return w.busyUntil
}

// getCounters returns the totals, and the seconds from firstSecond up to but excluding endSecond.
func (w *wire) getCounters(firstSecond, endSecond int64) DirectionCounters {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	counters := DirectionCounters{Total: w.total, SegmentCount: w.segmentCount, Seconds: make([]LaneBytes, endSecond-firstSecond)}
	for second := firstSecond; second < endSecond; second++ {
		if entry := &w.history[second%historySize]; entry.second == second {
			counters.Seconds[second-firstSecond] = entry.bytes
		}
	}
	return counters
}
