package kv

import "github.com/puvela/twinkv/internal/core/base"

// HasRecentCommand reports whether any shard has applied a command of currentEpoch or the epoch before it. Those last
// about a second each. It does no I/O, and is safe on any goroutine.
func (s *Store) HasRecentCommand(currentEpoch base.Epoch) bool {
	epoch := max(currentEpoch, 1) - 1
	for shard := range s.getHandles() {
		if handle := s.findHandle(base.ShardID(shard)); handle != nil && handle.getCommitted().lastChangeEpoch >= epoch {
			return true
		}
	}
	return false
}
