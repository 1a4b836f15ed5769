package epoch

import (
	"slices"
	"strconv"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

// Requested snapshots can fill the ring of a Catalog in less than the history's retention. A chunk that the ring evicts
// therefore moves to an overflow slot, where it stays until its history has expired.

// maxOverflowCount covers the longest retention at the highest rate of snapshots.
const maxOverflowCount = int(topology.MaxHistoryRetention / timing.MinSnapshotInterval / chunkLength)

// overflowSlots allocates the records "snapshot-overflow/0" and following, without gaps.
type overflowSlots struct {
	// used has the slot of each of the catalog's first chunks.
	used []int
	// obsolete slots hold a chunk that no catalog needs. They become free once that is overwritten.
	obsolete, free []int
}

func makeOverflowKey(slot int) string { return "snapshot-overflow/" + strconv.Itoa(slot) }

func (s *overflowSlots) allocateSlot() int {
	slot := len(s.used)
	if len(s.obsolete) > 0 {
		slot, s.obsolete = s.obsolete[0], s.obsolete[1:]
	} else if len(s.free) > 0 {
		slot, s.free = s.free[0], s.free[1:]
	}
	s.used = append(s.used, slot)
	return slot
}

// releaseSlots makes the first count used slots obsolete.
func (s *overflowSlots) releaseSlots(count int) {
	s.obsolete, s.used = append(s.obsolete, s.used[:count]...), s.used[count:]
}

// saveOverflow saves the chunks that no longer fit in the ring. It must precede the saves that overwrite them there.
func (c *Catalog) saveOverflow(storage Records) {
	for len(c.records) > (len(c.overflow.used)+chunkCount)*chunkLength {
		chunk := c.encodeChunk(len(c.overflow.used))
		storage.SaveRecord(makeOverflowKey(c.overflow.allocateSlot()), chunk, nil)
	}
}

// ExpireSnapshots drops the overflow chunks whose snapshots are all older than the epoch oldestRetained.
func (m *Machine) ExpireSnapshots(oldestRetained base.Epoch) {
	c := &m.catalog
	if usedCount := len(c.overflow.used); usedCount > 0 {
		expiredCount := max(c.countThrough(oldestRetained)-1, 0) / chunkLength
		count := min(max(expiredCount, usedCount-maxOverflowCount), usedCount)
		c.records, c.firstChunk = c.records[count*chunkLength:], c.firstChunk+count
		c.overflow.releaseSlots(count)
	}
	for _, slot := range c.overflow.obsolete {
		m.records.SaveRecord(makeOverflowKey(slot), new(Catalog).encodeChunk(0), nil)
	}
	c.overflow.free, c.overflow.obsolete = append(c.overflow.free, c.overflow.obsolete...), nil
}

// loadOverflow prepends the overflow chunks that directly precede the ring. A binary of cluster version 3 advances only
// the ring, so others may exist.
func (c *Catalog) loadOverflow(storage Records) error {
	chunks, err := readChunks(storage, makeOverflowKey)
	if err != nil {
		return err
	}
	slotsByNumber := map[int]int{}
	for slot, chunk := range chunks {
		if len(chunk.records) == chunkLength && chunk.cluster == c.cluster && chunk.generation == c.generation {
			slotsByNumber[chunk.firstChunk] = slot
		}
	}
	for slot, found := slotsByNumber[c.firstChunk-1]; found; slot, found = slotsByNumber[c.firstChunk-1] {
		c.overflow.used = append(c.overflow.used, slot)
		c.firstChunk--
	}
	slices.Reverse(c.overflow.used)
	var records []record
	isUsed := make([]bool, len(chunks))
	for _, slot := range c.overflow.used {
		records, isUsed[slot] = append(records, chunks[slot].records...), true
	}
	c.records = append(records, c.records...)
	for slot := range chunks {
		if !isUsed[slot] {
			c.overflow.obsolete = append(c.overflow.obsolete, slot)
		}
	}
	return nil
}
