package kv

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/intents"
)

// A read that fails after the first change of an entry leaves a Batch that cannot be committed, so the store must be reopened.
// The replay would meet the same damage. It therefore refuses that entry before any change, which starts the shard's repair.

type entryPosition struct {
	shard base.ShardID
	index base.LogIndex
}

// PartialEntries are the entries that damage has left partly applied in earlier Stores. The zero value has none.
type PartialEntries struct{ positions []entryPosition }

// RecordError takes the error that has ended the use of a Store. It reports whether a Store that is opened with p avoids it. If
// not, it returns err, or the damage itself if the repair of the shard has not removed it.
func (p *PartialEntries) RecordError(err error) (isAvoidable bool, _ error) {
	partial, isPartial := errors.AsType[*intents.PartialEntryError](err)
	if !isPartial || !errors.Is(partial.Cause, ErrCorrupt) {
		return false, err
	}
	position := entryPosition{partial.Shard, partial.Index}
	if slices.Contains(p.positions, position) {
		return false, fmt.Errorf("%w, also after a repair: %w", err, partial.Cause)
	}
	p.positions = append(p.positions, position)
	return true, err
}

// makeRefusalFlags returns the value of Store.partialEntries.
func (p *PartialEntries) makeRefusalFlags() map[entryPosition]*atomic.Bool {
	flags := map[entryPosition]*atomic.Bool{}
	for _, position := range p.positions {
		flags[position] = &atomic.Bool{}
	}
	return flags
}

// refusePartialEntry returns ErrCorrupt once for each entry of Options.PartialEntries.
func (s *Store) refusePartialEntry(shard base.ShardID, index base.LogIndex) error {
	if isRefused := s.partialEntries[entryPosition{shard, index}]; isRefused == nil || isRefused.Swap(true) {
		return nil
	}
	return fmt.Errorf("%w: the entry has met an unreadable record before the store was reopened", ErrCorrupt)
}
