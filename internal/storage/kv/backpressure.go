package kv

import "github.com/puvela/twinkv/internal/storage/engine"

// IsBufferFull reports that every Batch.Commit will soon have to wait for a flush. It never blocks.
func (s *Store) IsBufferFull() bool {
	buffered, isBuffered := s.engine.(engine.Buffered)
	return isBuffered && buffered.IsBufferFull()
}
