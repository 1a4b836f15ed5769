package hotspot

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
)

const (
	// A Report covers the current window and the previous one.
	windowDuration = 5 * time.Second
	// A window halves its sampling probability when it exceeds maxSampleCount samples or maxKeysSize bytes of keys.
	maxSampleCount = 4096
	maxKeysSize    = 1 << 20
	// Each request gets a random priority below priorityCount.
	priorityCount = 1 << 62
)

// sample is one request.
type sample struct {
	priority uint64
	// commandSize is zero for a read.
	commandSize int
	// shard is that of key, if there is one. partSize is its share of commandSize. shardWeight is the inverse of the
	// probability that the choice of key selects shard among those of the request.
	shard       base.ShardID
	partSize    int
	shardWeight float64
	// key is a random one of the keyCount keys that the request gets or writes. writeSize is its size with its value.
	key                 string
	keyCount, writeSize int
}

// selectPart attributes a multi-tag transaction with writes to shard instead of its home.
func (s *sample) selectPart(writes []command.Write, shard base.ShardID, shardCount int) {
	var partWriteCount, partSize, totalSize int
	for _, write := range writes {
		size := len(write.Key) + len(write.Value)
		totalSize += size
		if topology.ComputeShard(write.Key, shardCount) == shard {
			partWriteCount, partSize = partWriteCount+1, partSize+size
		}
	}
	s.shard, s.shardWeight = shard, float64(len(writes))/float64(partWriteCount)
	s.partSize = max(s.commandSize*partSize/max(totalSize, 1), 1)
}

// window holds exactly those requests since startedAt whose priority is below threshold.
type window struct {
	startedAt time.Time
	threshold uint64
	samples   []sample
	keysSize  int
}

func (w *window) addSample(added sample) {
	if added.priority >= w.threshold {
		return
	}
	w.samples = append(w.samples, added)
	w.keysSize += len(added.key)
	for len(w.samples) > maxSampleCount || w.keysSize > maxKeysSize {
		w.threshold /= 2
		w.samples = slices.DeleteFunc(w.samples, func(s sample) bool { return s.priority >= w.threshold })
		w.keysSize = 0
		for index := range w.samples {
			w.keysSize += len(w.samples[index].key)
		}
	}
}

// Sampler is safe for concurrent use.
type Sampler struct {
	// drawRandom returns a uniform number below its argument, on any goroutine.
	drawRandom func(uint64) uint64
	// getShardCount returns zero while the node has no shard map, on any goroutine.
	getShardCount func() int
	// threshold repeats current.threshold, so that only a sampled request takes the mutex.
	threshold atomic.Uint64

	mutex             sync.Mutex // Guards the fields below.
	current, previous window
}

// StartSampler returns a Sampler that starts a new window every windowDuration, until ctx ends.
func StartSampler(ctx context.Context, getShardCount func() int) *Sampler {
	s := newSampler(time.Now(), rand.Uint64N, getShardCount)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(windowDuration):
				s.startWindow(time.Now())
			}
		}
	}()
	return s
}

func newSampler(now time.Time, drawRandom func(uint64) uint64, getShardCount func() int) *Sampler {
	s := &Sampler{drawRandom: drawRandom, getShardCount: getShardCount, current: window{startedAt: now, threshold: priorityCount}}
	s.startWindow(now)
	return s
}

func (s *Sampler) startWindow(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.previous, s.current = s.current, window{startedAt: now, threshold: priorityCount}
	s.threshold.Store(priorityCount)
}

// ObserveRequests keeps no reference to requests or their data.
func (s *Sampler) ObserveRequests(requests []command.Request) {
	for index := range requests {
		if priority := s.drawRandom(priorityCount); priority < s.threshold.Load() {
			s.addRequest(&requests[index], priority)
		}
	}
}

func (s *Sampler) addRequest(request *command.Request, priority uint64) {
	added := sample{priority: priority, shard: request.Shard, commandSize: len(request.Command), partSize: len(request.Command), shardWeight: 1}
	switch {
	case request.Command != nil:
		var decoded command.Command
		if command.DecodeCommand(request.Command, &decoded) == nil && len(decoded.Writes) > 0 {
			write := decoded.Writes[s.drawRandom(uint64(len(decoded.Writes)))]
			added.key, added.keyCount = string(write.Key), len(decoded.Writes)
			added.writeSize = len(write.Key) + len(write.Value)
			if shardCount := s.getShardCount(); request.IsMultiTag && shardCount > 0 {
				added.selectPart(decoded.Writes, topology.ComputeShard(write.Key, shardCount), shardCount)
			}
		}
	case request.Query.Kind == command.QueryGet:
		added.key, added.keyCount = string(request.Query.Key), 1
	case request.Query.Kind != command.QueryScan:
		return // The request has no shard.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.current.addSample(added)
	s.threshold.Store(s.current.threshold)
}

// copyWindows returns the previous window and the current one.
func (s *Sampler) copyWindows() [2]window {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.current
	current.samples = slices.Clone(current.samples) // Those of the previous window no longer change.
	return [2]window{s.previous, current}
}
