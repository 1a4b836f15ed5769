package kv

import "github.com/puvela/twinkv/internal/core/base"

// HasCommandSince reports whether any shard has applied a command of epoch or a later one. It does no I/O, and is safe
// on any goroutine.
func (s *Store) HasCommandSince(epoch base.Epoch) bool {
	for shard := range s.getHandles() {
		if handle := s.findHandle(base.ShardID(shard)); handle != nil && handle.getCommitted().lastChangeEpoch >= epoch {
			return true
		}
	}
	return false
}
