// Package engine provides the ordered key-value stores that hold applied state: Pebble on disk, a deterministic
// one in memory, and an overlay that keeps changes away from a read-only one. It knows nothing about shards.
package engine

import (
	"bytes"
	"errors"
	"math"
)

// ErrCorrupt reports damage in the applied state. It fails only the call that returns it.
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
	// FindChange reports whether an uncommitted change affects key, and returns the value that it leaves, if any.
	FindChange(key []byte) (value []byte, isChanged bool)
	// GetSize returns the bytes of the keys and values of the uncommitted changes.
	GetSize() int
	// DeferRecord makes a change of record part of the batch. No batch may change its key in another way.
	DeferRecord(record DeferredRecord)
	// Commit makes the changes visible atomically, but not durable, and empties the WriteBatch.
	Commit() error
}

// Engine is an ordered key-value store. After a crash it holds a prefix of the committed batches.
type Engine interface {
	Reader
	// MarkPossibleKeys sets isPossible[i] unless keys[i] is certainly absent. It does no I/O, and its cache misses
	// overlap, so it is much cheaper than a Get of each key.
	MarkPossibleKeys(keys [][]byte, isPossible []bool)
	NewWriteBatch() WriteBatch
	OpenView() View
	OpenReadSession() ReadSession
	// EstimateSize returns the approximate stored size of a key range. It never returns ErrCorrupt.
	EstimateSize(start, end []byte) (int64, error)
	// Flush makes every batch that was committed before the call durable.
	Flush() error
	// TakeDamage does no I/O. It returns each of Damage.Keys once, and Damage.Ranges until they are replaced.
	TakeDamage() Damage
	// FindUnreadableValues returns their keys. It fails with ErrCorrupt if a key in the range is itself unreadable.
	FindUnreadableValues(searched KeyRange) (keys [][]byte, err error)
	// ReplaceRange flushes, and then atomically and durably replaces all keys in a range, which it does not read,
	// by items, which are sorted. No batch may be committed and no View opened during the call. Reads of the
	// range in open views may fail afterwards. If it returns ErrCorrupt, it has replaced nothing.
	ReplaceRange(replaced KeyRange, items []Item) error
	// Close also closes every open View. It does not flush. No other call may be in progress.
	Close() error
}

// MakeSuccessor returns the lowest key above key.
func MakeSuccessor(key []byte) []byte { return append(key[:len(key):len(key)], 0) }

// KeyRange holds the keys from Start up to but excluding End.
type KeyRange struct{ Start, End []byte }

// allKeys holds every key. No key is empty or starts with 0xff.
var allKeys = KeyRange{[]byte{0}, []byte{0xff}}

// Contains reports whether key is in r.
func (r KeyRange) Contains(key []byte) bool {
	return bytes.Compare(r.Start, key) <= 0 && bytes.Compare(key, r.End) < 0
}

// Overlaps reports whether a key is in both ranges.
func (r KeyRange) Overlaps(other KeyRange) bool {
	return bytes.Compare(r.Start, other.End) < 0 && bytes.Compare(other.Start, r.End) < 0
}

// Item is a key with its value.
type Item struct{ Key, Value []byte }

// Damage is what reads, compactions and the scrub have found to be unreadable.
type Damage struct {
	// Keys have unreadable values. Overwriting or deleting such a key removes the damage.
	Keys [][]byte
	// Ranges have unreadable keys. Reads and compactions of such a range can fail until ReplaceRange.
	Ranges []KeyRange
	// FileCount is the number of damaged files since the engine was opened, including those that are gone.
	FileCount int
}
