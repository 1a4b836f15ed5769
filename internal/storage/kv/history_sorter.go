package kv

import (
	"cmp"
	"slices"
	"strings"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/membudget"
)

const (
	// The buffer of a changeSorter has the target size of its membudget.Share, within these limits.
	minSortBufferSize = 4 << 20
	maxSortBufferSize = 96 << 20
	// keyEpochOverhead is the memory of a keyEpoch in changeSorter.selected and changeSorter.isSelected, without its key.
	keyEpochOverhead = 96
	// sortChargeStep is the growth of a buffer after which its Share is charged.
	sortChargeStep = 256 << 10
	// pivotSampleCount elements estimate the upper quartile of a full buffer.
	pivotSampleCount = 64
)

// keyEpoch is a changed key. The user of a changeSorter defines epoch.
type keyEpoch struct {
	key   string
	epoch base.Epoch
}

func compareKeyEpochs(a, b keyEpoch) int {
	return cmp.Or(strings.Compare(a.key, b.key), cmp.Compare(a.epoch, b.epoch))
}

// compareTo is compareKeyEpochs without a copy of key.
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

// changeSorter orders any number of changes, which a shard stores in log order, in bounded memory. Each pass reads all of
// them, and selects the lowest ones that no earlier pass has.
type changeSorter struct {
	memory *membudget.Share
	// The pass selects the changes above lowerBound and below upperBound. Either is nil if there is none.
	lowerBound, upperBound *keyEpoch
	selected               []keyEpoch
	isSelected             map[keyEpoch]struct{}
	// size is that of selected, and chargedSize its highest value in this pass, rounded up.
	size, chargedSize int
}

// SetMemory makes s charge the buffers of IterateRevisions, IterateDifferences and FindSplitKey to memory.
func (s *Image) SetMemory(memory *membudget.Share) { s.memory = memory }

// visitSortedChanges passes each distinct change of scan to visit in order, until that returns false or an error. Each
// call of scan must add the same changes.
func visitSortedChanges(memory *membudget.Share, scan func(add func([]byte, base.Epoch)) error, visit func(keyEpoch) (bool, error)) error {
	s := &changeSorter{memory: memory}
	defer func() { memory.Add(-s.chargedSize) }()
	for {
		s.isSelected = map[keyEpoch]struct{}{}
		if err := scan(s.addChange); err != nil {
			return err
		}
		slices.SortFunc(s.selected, compareKeyEpochs)
		if s.isSelected = nil; s.upperBound != nil {
			s.selected = append(s.selected, *s.upperBound)
		}
		for _, selected := range s.selected {
			if needsMore, err := visit(selected); !needsMore || err != nil {
				return err
			}
		}
		if s.upperBound == nil {
			return nil
		}
		memory.Add(-s.chargedSize)
		*s = changeSorter{memory: memory, lowerBound: s.upperBound}
	}
}

func (s *changeSorter) addChange(key []byte, epoch base.Epoch) {
	if s.lowerBound != nil && s.lowerBound.compareTo(key, epoch) >= 0 || s.upperBound != nil && s.upperBound.compareTo(key, epoch) <= 0 {
		return
	}
	if _, isSelected := s.isSelected[keyEpoch{string(key), epoch}]; isSelected {
		return
	}
	s.selectChange(keyEpoch{string(key), epoch})
	switch {
	case s.size <= s.chargedSize:
	case s.chargedSize < min(max(s.memory.GetTargetSize(), minSortBufferSize), maxSortBufferSize):
		s.memory.Add(sortChargeStep)
		s.chargedSize += sortChargeStep
	default:
		s.lowerUpperBound()
	}
}

func (s *changeSorter) selectChange(added keyEpoch) {
	s.selected, s.isSelected[added] = append(s.selected, added), struct{}{}
	s.size += len(added.key) + keyEpochOverhead
}

// lowerUpperBound leaves about a quarter of the selected changes to later passes.
func (s *changeSorter) lowerUpperBound() {
	sample := make([]keyEpoch, pivotSampleCount)
	for index := range sample {
		sample[index] = s.selected[index*len(s.selected)/pivotSampleCount]
	}
	slices.SortFunc(sample, compareKeyEpochs)
	s.upperBound = new(sample[pivotSampleCount/4*3])
	previous := s.selected
	s.selected, s.size = previous[:0], 0
	clear(s.isSelected)
	for _, selected := range previous {
		if compareKeyEpochs(selected, *s.upperBound) < 0 {
			s.selectChange(selected)
		}
	}
	clear(previous[len(s.selected):])
}
