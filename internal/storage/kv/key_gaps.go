package kv

import (
	"bytes"
	"errors"
	"slices"
)

const (
	// maxGapCount is the number of ascending key sequences per shard whose new keys need no lookup.
	maxGapCount = 3
	// Learning a gap costs an engine scan, and is useless for random keys. So the first is learned after
	// minGapMissCount new keys outside all gaps, and that number grows with each one up to maxGapMissCount.
	minGapMissCount = 16
	maxGapMissCount = 16 << 10
	gapMissGrowth   = 4
)

// keyGap is an open interval of user keys. A nil high means no upper bound.
type keyGap struct{ low, high []byte }

// keyGaps are intervals in which a shard has no key. They prove that a key is new without a lookup, which a put
// would otherwise need to find the value that it replaces. They are in memory only, and affect only speed.
type keyGaps struct {
	// The first count elements of gaps are valid and disjoint. The latest one to be learned is first.
	gaps  [maxGapCount]keyGap
	count uint8
	// hasUncommittedKey is set while the engine may lack a key of the shard.
	hasUncommittedKey bool
	// missCount counts the new keys outside all gaps since a gap was learned, which took lastMissCount.
	missCount, lastMissCount int32
}

// makeEmptyShardGaps returns the gaps of a shard that has no key.
func makeEmptyShardGaps() keyGaps { return keyGaps{count: 1} }

func (g *keyGaps) findGap(key []byte) *keyGap {
	for i := range g.count {
		gap := &g.gaps[i]
		if bytes.Compare(gap.low, key) < 0 && (gap.high == nil || bytes.Compare(key, gap.high) < 0) {
			return gap
		}
	}
	return nil
}

// addKey must be called for every key that is stored. A gap keeps the part above key, where a sequence continues.
func (g *keyGaps) addKey(key []byte) {
	g.hasUncommittedKey = true
	if gap := g.findGap(key); gap != nil {
		gap.low = append(gap.low[:0], key...)
	}
}

// addGap adds an interval whose lower bound is in no gap, and drops the gaps that start inside it.
func (g *keyGaps) addGap(added keyGap) {
	kept := slices.DeleteFunc(slices.Clone(g.gaps[:g.count]), func(gap keyGap) bool {
		return bytes.Compare(added.low, gap.low) <= 0 && (added.high == nil || bytes.Compare(gap.low, added.high) < 0)
	})
	g.gaps[0] = added
	g.count = uint8(1 + copy(g.gaps[1:], kept))
}

// learnGap is called before a new key is stored. It sometimes looks up the interval from there to the next key.
func (b *Batch) learnGap(handle *shardHandle, key []byte) error {
	g := &handle.gaps
	if len(b.command.Conditions) > 0 || g.findGap(key) != nil {
		return nil
	}
	g.missCount++
	if g.hasUncommittedKey || g.missCount < min(max(minGapMissCount, gapMissGrowth*g.lastMissCount), maxGapMissCount) {
		return nil
	}
	g.missCount, g.lastMissCount = 0, min(g.missCount, maxGapMissCount)
	gap := keyGap{low: bytes.Clone(key)}
	prefix := appendSlotPrefix(nil, kindData, handle.Shard, handle.slot)
	err := b.store.engine.Scan(slices.Concat(prefix, key), makePrefixEnd(prefix), func(next, _ []byte) bool {
		gap.high = bytes.Clone(next[slotPrefixSize:])
		return false
	})
	if errors.Is(err, ErrCorrupt) {
		return nil // The write does not depend on the damaged key.
	}
	g.addGap(gap)
	return err
}
