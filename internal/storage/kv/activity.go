package kv

import "github.com/puvela/twinkv/internal/core/base"

// HasRecentCommand reports whether any shard has applied a command of currentEpoch or the epoch before it. Those last
// about a second each. It takes constant time, and is safe on any goroutine.
func (s *Store) HasRecentCommand(currentEpoch base.Epoch) bool {
	return base.Epoch(s.lastCommandEpoch.Load()) >= max(currentEpoch, 1)-1
}

// observeCommandEpoch writes only once in each epoch, so the apply workers share the cache line.
func (s *Store) observeCommandEpoch(epoch base.Epoch) {
	for last := s.lastCommandEpoch.Load(); last < uint64(epoch) && !s.lastCommandEpoch.CompareAndSwap(last, uint64(epoch)); {
		last = s.lastCommandEpoch.Load()
	}
}
