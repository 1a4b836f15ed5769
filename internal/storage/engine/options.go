package engine

import (
	"cmp"
	"log/slog"
	"math"
	"time"
)

const (
	defaultCacheSize     = 256 << 20
	defaultMaxInlineSize = 64
	defaultCleanupDelay  = time.Minute
	minBufferSize        = 1 << 20
	maxBufferSize        = 96 << 20
	// MaxStepCost is about a quarter of a millisecond of work. A unit is a byte that is read or written.
	MaxStepCost = 64 << 10
)

// Kind describes the keys with one first byte. Keys with different lifetimes have different kinds, so that merging
// the ones does not rewrite the others.
type Kind struct {
	Prefix byte
	// Separation says where large bodies are stored.
	Separation Separation
	// HasFilter makes a lookup of an absent key free of I/O, for up to two bytes of memory per key.
	HasFilter bool
	// SummaryOffset, unless it is zero, is the size of a part of the key that a scan does not leave. Each table then
	// has a keySummary of the other part.
	SummaryOffset int
	// IsCompressed suits values that repeat each other, and that no get reads.
	IsCompressed bool
	// IsDeferred is set for the kind of every DeferredRecord.
	IsDeferred bool
	// MergeWidth is the number of runs of one tier that start a merge. More make writes cheaper and reads costlier.
	MergeWidth int
	// GetLifetime, if it is set, serves Cursor.SkipOtherEpochs. A record must not replace one of its key whose Lifetime has
	// an epoch that its own lacks, unless no scan asks for that epoch any more.
	GetLifetime func(key []byte, record Record) Lifetime
	// MakeExpiryTest, if it is set, is called by each merge with the durable state. The merge drops the keys that the
	// result accepts, which it passes in order. A key that has expired in one state must be unused in all later ones.
	MakeExpiryTest func(durable Reader) func(key []byte) (isExpired bool)
	// HasLongExpiry makes Conditions.LongExpiryAge replace Conditions.ExpiryAge.
	HasLongExpiry bool
}

// Separation is the treatment of the bodies of a Kind that exceed Options.MaxInlineSize.
type Separation uint8

const (
	// SeparateNothing keeps every body in the index.
	SeparateNothing Separation = iota
	// SeparateLasting leaves a body in the log, or else writes it to a value file.
	SeparateLasting
	// SeparateTemporary suits a backlog, which is scanned once and then deleted. It leaves a body in the log too.
	// Any other body goes to a value file without lasting ones, whose removal needs no copying.
	SeparateTemporary
)

func (k *Kind) getRange() KeyRange {
	return KeyRange{allBytes[k.Prefix:][:1:1], allBytes[k.Prefix+1:][:1:1]}
}

// allBytes supplies one-byte keys without an allocation.
var allBytes = func() (all [256]byte) {
	for index := range all {
		all[index] = byte(index)
	}
	return all
}()

// Options configures Open. Only Kinds is required.
type Options struct {
	// Kinds are sorted, and their prefixes are lowercase letters.
	Kinds []Kind
	// CacheSize is the memory for the write buffer and the filters. The default is 256 MiB.
	CacheSize int64
	// BufferSize is the size of the buffered changes that starts a flush. The sizes of files and steps follow from it.
	// The default depends on CacheSize.
	BufferSize int
	// MaxInlineSize is the largest body that is always stored in the index. The default is 64.
	MaxInlineSize int
	// MaxLogSegmentCount is the number of retained log segments, which are all open, above which they are cleaned. The
	// default is no limit.
	MaxLogSegmentCount int
	// CleanupDelay is how long a small amount of garbage waits for its removal. The default is one minute.
	CleanupDelay time.Duration
	// RunParallel, if it is set, calls work for each index below count, in any order or concurrently, and returns after
	// the last call. A flush that is behind then writes the runs of all Kinds at the same time.
	RunParallel func(count int, work func(index int))
	// ReadOnly changes no file. Batches can still be committed, and stay in memory.
	ReadOnly bool
	Logger   *slog.Logger
}

func (o *Options) applyDefaults() {
	o.CacheSize = cmp.Or(o.CacheSize, defaultCacheSize)
	o.BufferSize = cmp.Or(o.BufferSize, int(max(minBufferSize, min(o.CacheSize/3, maxBufferSize))))
	o.MaxInlineSize = cmp.Or(o.MaxInlineSize, defaultMaxInlineSize)
	o.MaxLogSegmentCount = cmp.Or(o.MaxLogSegmentCount, math.MaxInt)
	o.CleanupDelay = cmp.Or(o.CleanupDelay, defaultCleanupDelay)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
}

func (o *Options) getTableSize() int64     { return int64(o.BufferSize) / 2 }
func (o *Options) getValueFileSize() int64 { return int64(o.BufferSize) * 3 }
func (o *Options) getStepCost() int        { return min(o.BufferSize/2, MaxStepCost) }

// getFilterBudget returns three quarters of what the write buffer leaves of CacheSize. Block indexes need the rest.
func (o *Options) getFilterBudget() int64 { return (o.CacheSize - 2*int64(o.BufferSize)) / 4 * 3 }
