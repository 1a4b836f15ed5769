package kv

import (
	"cmp"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/reapply"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// A key with a ttl has a deadline on its shard's expiryClock. The leader finds the due keys in its expiry index, and
// lists them in an expiration command. Each replica then deletes those whose deadline is unchanged and has passed
// (journal/design/key-expiry.md).

// driftDivisor extends each lifetime by a thousandth, which covers a monotonic clock that runs 1,000 ppm fast.
const driftDivisor = 1000

// expiryClock counts the milliseconds between the stamped entries of a shard that one leader appended in one term. It
// omits the time between two terms, and no wall clock affects it. So it never advances faster than real time.
type expiryClock struct {
	now int64
	// lastTerm and lastReading are the term and the command.Stamp.Monotonic of the last stamped entry, or zero.
	lastTerm    base.Term
	lastReading int64
}

// isStarted reports whether the shard may have a key with a deadline.
func (c expiryClock) isStarted() bool { return c != expiryClock{} }

// advanceTo returns the clock after an entry with term and reading.
func (c expiryClock) advanceTo(term base.Term, reading int64) expiryClock {
	if term == c.lastTerm {
		reading = max(reading, c.lastReading)
		c.now += reading - c.lastReading
	}
	return expiryClock{c.now, term, reading}
}

func (c expiryClock) appendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, c.now), c.lastTerm), c.lastReading)
}

func readExpiryClock(reader *codec.Reader) expiryClock {
	return expiryClock{int64(reader.ReadUvarint()), base.Term(reader.ReadUvarint()), int64(reader.ReadUvarint())}
}

// computeDeadline converts the expiry of a write. c must have advanced to stamp.
func (c expiryClock) computeDeadline(expiry command.Expiry, stamp command.Stamp) schema.Expiry {
	if !expiry.IsSet() {
		return schema.Expiry{}
	}
	expiry = stamp.ResolveExpiry(expiry)
	return schema.Expiry{Deadline: c.now + expiry.TTL + expiry.TTL/driftDivisor + 1, ExpiresAt: expiry.ExpiresAt} // A reading is rounded down.
}

// describeExpiry returns the expiry of a command.Item. An outdated c only makes the TTL longer.
func (c expiryClock) describeExpiry(stored schema.Expiry) command.Expiry {
	if stored.Deadline == 0 {
		return command.Expiry{}
	}
	return command.Expiry{TTL: min(max(stored.Deadline-c.now, 1), command.MaxTTL.Milliseconds()), ExpiresAt: stored.ExpiresAt}
}

// applyExpiration executes b.command, after the expiry clock has advanced to its stamp.
func (b *Batch) applyExpiration(handle *shardHandle, version base.Version) error {
	handle.clock.lost = handle.clock.lost.advanceTo(handle.clock.expiry, b.store.windowSeconds)
	if err := b.omitLockedKeys(handle); err != nil {
		return err
	}
	now, deletes := handle.clock.expiry.now, b.command.Writes
	b.beforeWait.Call()
	p := &b.prefetch
	p.keys, p.keyData = p.keys[:0], p.keyData[:0]
	for _, due := range b.command.DueKeys {
		p.addKey(handle, due.Key)
	}
	b.excludeAbsentKeys() // Its cache misses overlap.
	b.store.engine.CollectRecords(p.keys, &b.knownRecords)
	for _, due := range b.command.DueKeys {
		header, err := b.readHeader(handle, due.Key)
		if err != nil {
			return err
		}
		if header.Expiry.Deadline == due.Deadline && due.Deadline <= now {
			deletes = append(deletes, command.Write{Key: due.Key, Delete: true})
		}
	}
	b.command.Writes = deletes
	if err := b.recordExpiryTombstones(handle, deletes); err != nil {
		return err
	}
	for index := range deletes {
		if err := b.writeKey(handle, &deletes[index], version); err != nil {
			return err
		}
	}
	for _, due := range b.command.DueKeys {
		if due.Deadline <= now {
			b.deleteExpiryRecord(handle, due)
		}
	}
	return nil
}

// recordExpiryTombstones adds each key to the deleted keys of the generation that wrote its value. That write is then
// still a conflict for a Reapplication from an earlier generation. The expiry itself is none.
func (b *Batch) recordExpiryTombstones(handle *shardHandle, deletes []command.Write) error {
	if countPromotions(b.entry.Term) == 0 {
		return nil
	}
	deletesBySet, origins := map[tombstoneSet][]command.Write{}, make([]reapply.ValueOrigin, len(deletes))
	shard := &reapplyShard{b, handle, b.entry.Term}
	for index, write := range deletes {
		var err error
		if origins[index], err = shard.findValueOrigin(write.Key); err != nil {
			return err
		}
		set, err := b.selectExpiryTombstones(handle, origins[index].Version)
		if generation := origins[index].RetainedGeneration; generation != 0 {
			set.promotionCount = uint32(generation) - 1
		}
		if err == nil && deletesBySet[set] == nil { // Damage must be found before the first change.
			_, _, err = b.loadTombstoneHeader(handle, set)
		}
		if err != nil {
			return err
		}
		deletesBySet[set] = append(deletesBySet[set], write)
	}
	compareSets := func(a, b tombstoneSet) int { return cmp.Compare(a.promotionCount, b.promotionCount) }
	for _, set := range slices.SortedFunc(maps.Keys(deletesBySet), compareSets) {
		if err := b.recordTombstones(handle, set, deletesBySet[set]); err != nil {
			return err
		}
	}
	for index, origin := range origins {
		if origin.RetainedGeneration != 0 {
			handle.updateReapplyState(func(state *reapply.State) { state.RecordRetainedExpiry(shard, deletes[index].Key, origin) })
		}
	}
	return nil
}

func (s *reapplyShard) findValueOrigin(key []byte) (reapply.ValueOrigin, error) {
	version, err := s.ReadVersion(key)
	if err != nil || s.handle.reapplyState == nil {
		return reapply.ValueOrigin{Version: version}, err
	}
	return s.handle.reapplyState.FindValueOrigin(s, key, version)
}
