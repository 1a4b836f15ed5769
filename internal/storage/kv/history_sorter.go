package kv

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/membudget"
)

const (
	// The buffer of a changeSorter has the target size of its membudget.Share, within these limits.
	minSortBufferSize = 4 << 20
	maxSortBufferSize = 64 << 20
	// sortEntryOverhead is the memory of a sortEntry and of its slots, with their spare capacity.
	sortEntryOverhead = 32
	// sortChargeStep is the growth of a buffer after which its Share is charged.
	sortChargeStep = 256 << 10
	// pivotSampleCount entries estimate the upper quartile of a full buffer.
	pivotSampleCount = 64
	minSlotCount     = 64
	// hashMultiplier spreads the consecutive epochs of one key.
	hashMultiplier = 0x9e3779b97f4a7c15
)

// keyEpoch is a changed key. The user of a changeSorter defines epoch.
type keyEpoch struct {
	key   string
	epoch base.Epoch
}

// compareTo compares k with key and epoch, without a copy of key.
func (k *keyEpoch) compareTo(key []byte, epoch base.Epoch) int {
	switch {
	case k.key < string(key):
		return -1
	case k.key > string(key):
		return 1
	default:
		return cmp.Compare(k.epoch, epoch)
	}
}

// sortEntry is a keyEpoch whose key is in changeSorter.keys.
type sortEntry struct {
	start, end uint32
	epoch      base.Epoch
}

// changeSorter orders any number of changes, which a shard stores in log order, in bounded memory. Each pass reads all of
// them, and selects the lowest ones that no earlier pass has.
type changeSorter struct {
	memory *membudget.Share
	// The pass selects the changes above lowerBound and below upperBound. Either is nil if there is none.
	lowerBound, upperBound *keyEpoch
	keys                   []byte
	entries                []sortEntry
	// slots is a hash set with linear probing. Each is zero, or an index of entries plus one. A map would halve the keys of a pass.
	slots       []uint32
	chargedSize int
}

// SetMemory makes s charge the buffers of IterateRevisions, IterateDifferences and FindSplitKey to memory.
func (s *Image) SetMemory(memory *membudget.Share) { s.memory = memory }

// progressStep is the number of changes between two calls of the function of SetProgressReport.
const progressStep = 256

// scanProgress counts the changes that the scans of an Image have read.
type scanProgress struct {
	report      func()
	changeCount int
}

// SetProgressReport makes IterateRevisions, IterateDifferences and FindSplitKey call report while they advance, also without a result.
func (s *Image) SetProgressReport(report func()) { s.progress.report = report }

func (p *scanProgress) countChange() {
	if p.report == nil {
		return
	}
	if p.changeCount++; p.changeCount%progressStep == 0 {
		p.report()
	}
}

// visitSortedChanges passes each distinct change of scan to visit in order, until that returns false or an error. Each
// call of scan must add the same changes.
func visitSortedChanges(memory *membudget.Share, scan func(add func([]byte, base.Epoch)) error, visit func(keyEpoch) (bool, error)) error {
	s := &changeSorter{memory: memory, slots: make([]uint32, minSlotCount)}
	defer func() { memory.Add(-s.chargedSize) }()
	for ; ; s.startNextPass() {
		if err := scan(s.addChange); err != nil {
			return err
		}
		slices.SortFunc(s.entries, s.compareEntries)
		for _, entry := range s.entries {
			if needsMore, err := visit(keyEpoch{string(s.getKey(entry)), entry.epoch}); !needsMore || err != nil {
				return err
			}
		}
		if s.upperBound == nil {
			return nil
		}
		if needsMore, err := visit(*s.upperBound); !needsMore || err != nil {
			return err
		}
	}
}

func (s *changeSorter) getKey(entry sortEntry) []byte { return s.keys[entry.start:entry.end] }

func (s *changeSorter) compareEntries(a, b sortEntry) int {
	return cmp.Or(bytes.Compare(s.getKey(a), s.getKey(b)), cmp.Compare(a.epoch, b.epoch))
}

func (s *changeSorter) getTargetSize() int {
	return min(max(s.memory.GetTargetSize(), minSortBufferSize), maxSortBufferSize)
}

// startNextPass reuses the buffer, unless its target size has fallen.
func (s *changeSorter) startNextPass() {
	if s.chargedSize > s.getTargetSize()+sortChargeStep {
		s.memory.Add(-s.chargedSize)
		s.keys, s.entries, s.slots, s.chargedSize = nil, nil, make([]uint32, minSlotCount), 0
	}
	s.lowerBound, s.upperBound, s.keys, s.entries = s.upperBound, nil, s.keys[:0], s.entries[:0]
	clear(s.slots)
}

func (s *changeSorter) addChange(key []byte, epoch base.Epoch) {
	if s.lowerBound != nil && s.lowerBound.compareTo(key, epoch) >= 0 || s.upperBound != nil && s.upperBound.compareTo(key, epoch) <= 0 {
		return
	}
	s.selectChange(key, epoch)
	if 4*len(s.entries) > 3*len(s.slots) {
		s.slots = make([]uint32, 2*len(s.slots))
		s.selectAgain()
	}
	switch {
	case len(s.keys)+len(s.keys)/8+len(s.entries)*sortEntryOverhead <= s.chargedSize:
	case s.chargedSize < s.getTargetSize():
		s.memory.Add(sortChargeStep)
		s.chargedSize += sortChargeStep
	default:
		s.lowerUpperBound()
	}
}

// selectChange has no effect if the pass already has the change.
func (s *changeSorter) selectChange(key []byte, epoch base.Epoch) {
	mask := uint64(len(s.slots) - 1)
	index := (xxhash.Sum64(key) + uint64(epoch)*hashMultiplier>>32) & mask
	for ; s.slots[index] != 0; index = (index + 1) & mask {
		if entry := s.entries[s.slots[index]-1]; entry.epoch == epoch && bytes.Equal(s.getKey(entry), key) {
			return
		}
	}
	s.entries = append(s.entries, sortEntry{uint32(len(s.keys)), uint32(len(s.keys) + len(key)), epoch})
	s.keys, s.slots[index] = append(s.keys, key...), uint32(len(s.entries))
}

// selectAgain fills the empty slots with the entries below upperBound, and moves those to the front.
func (s *changeSorter) selectAgain() {
	keys, entries := s.keys, s.entries
	s.keys, s.entries = keys[:0], entries[:0]
	for _, entry := range entries {
		if key := keys[entry.start:entry.end]; s.upperBound == nil || s.upperBound.compareTo(key, entry.epoch) > 0 {
			s.selectChange(key, entry.epoch)
		}
	}
}

// lowerUpperBound leaves about a quarter of the selected changes to later passes.
func (s *changeSorter) lowerUpperBound() {
	sample := make([]sortEntry, pivotSampleCount)
	for index := range sample {
		sample[index] = s.entries[index*len(s.entries)/pivotSampleCount]
	}
	slices.SortFunc(sample, s.compareEntries)
	pivot := sample[pivotSampleCount/4*3]
	s.upperBound = &keyEpoch{string(s.getKey(pivot)), pivot.epoch}
	clear(s.slots)
	s.selectAgain()
}
