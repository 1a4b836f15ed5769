// Package engine provides the ordered key-value stores that hold applied state: Pebble on disk, a deterministic
// one in memory, and an overlay that keeps changes away from a read-only one. It knows nothing about shards.
package engine

import (
	"errors"
	"math"
)

// ErrCorrupt reports damage in the applied state. The node's replicas must be rebuilt.
var ErrCorrupt = errors.New("applied state is corrupt")

// WholeValue is the maxSize of a Reader.Get that does not truncate.
const WholeValue = math.MaxInt

// Reader reads an ordered key space. It is safe for concurrent use.
type Reader interface {
	// Get appends the first maxSize bytes of the value of key to buffer.
	Get(key, buffer []byte, maxSize int) (value []byte, found bool, err error)
	// Scan visits a consistent view of the keys from start up to but excluding end, until visit returns
	// false. The arguments of visit are valid only during the call, and visit must not use the Engine.
	Scan(start, end []byte, visit func(key, value []byte) bool) error
}

// View is a Reader of the state at one instant.
type View interface {
	Reader
	Close() error
}

// Writer collects changes, which take effect in order. It copies its arguments.
type Writer interface {
	// Set stores the concatenation of header and body.
	Set(key, header, body []byte)
	Delete(key []byte)
	DeleteRange(start, end []byte)
}

// WriteBatch is a Writer for an Engine.
type WriteBatch interface {
	Writer
	// Commit makes the changes visible atomically, but not durable, and empties the WriteBatch.
	Commit() error
}

// Engine is an ordered key-value store. After a crash it holds a prefix of the committed batches.
type Engine interface {
	Reader
	NewWriteBatch() WriteBatch
	OpenView() View
	// EstimateSize returns the approximate stored size of a key range.
	EstimateSize(start, end []byte) (int64, error)
	// Flush makes every batch that was committed before the call durable.
	Flush() error
	// Close also closes every open View. It does not flush. No other call may be in progress.
	Close() error
}

// MakeSuccessor returns the lowest key above key.
func MakeSuccessor(key []byte) []byte { return append(key[:len(key):len(key)], 0) }
