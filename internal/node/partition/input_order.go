package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
)

// orderedInput refers to one input of a parallel step.
type orderedInput struct {
	shard base.ShardID
	index int32
}

// inputSorter orders the inputs of a parallel step by shard. A replica is then loaded and flushed once for all its
// inputs, so its new entries share one message and one log record. The sorter keeps its arrays between uses.
type inputSorter struct{ inputs, spare []orderedInput }

// sortInputs is a radix sort, which keeps the order of the inputs of each shard. No shard may exceed maxShard.
func (s *inputSorter) sortInputs(maxShard base.ShardID) {
	s.spare = slices.Grow(s.spare[:0], len(s.inputs))[:len(s.inputs)]
	for shift := 0; maxShard>>shift != 0; shift += 8 {
		var offsets [256]int32
		for _, input := range s.inputs {
			offsets[byte(input.shard>>shift)]++
		}
		var total int32
		for digit, count := range &offsets {
			offsets[digit], total = total, total+count
		}
		for _, input := range s.inputs {
			offset := &offsets[byte(input.shard>>shift)]
			s.spare[*offset] = input
			*offset++
		}
		s.inputs, s.spare = s.spare, s.inputs
	}
}
