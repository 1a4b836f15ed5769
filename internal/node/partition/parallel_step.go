package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
)

// A parallel step handles a large group of inputs on several threads:
//
//  1. The inputs are sorted by shard, and each stripe handles those of a range of shards in order. A stripe changes
//     only its own replicas and buffers. All other state is constant meanwhile, so a state ID, a fence or an epoch
//     changes only between steps, and for all shards at once.
//  2. A stripe postpones an input that could change anything else (parallel_rules.go), and every later input of that
//     shard.
//  3. Once all stripes have finished, their output is merged, and the postponed inputs are handled serially.
//
// The result equals that of a serial order which keeps the order within each shard. It depends on the number of
// stripes, but not on the timing of their threads. The number may differ from step to step.

// inputHandler describes one type of input.
type inputHandler[T any] struct {
	getShard func(*T) base.ShardID
	// getData, unless it is nil, returns bytes that handle reads, so that they can be prefetched.
	getData func(*T) []byte
	// decode, unless it is nil, precedes isParallel and handle. It fills the scratch space of the stripe, or returns
	// false to drop the input.
	decode func(*Partition, *T) bool
	// isParallel reports whether handle changes only the given replica, which isSteady, and its stripe.
	isParallel func(*replica, *T) bool
	handle     func(*Partition, *T)
}

// handleInputs calls handler.handle for each input. The inputs of one shard keep their order.
func handleInputs[T any](p *Partition, inputs []T, handler inputHandler[T]) {
	if len(inputs) == 0 {
		return
	}
	if count := p.environment.ChooseParallelism(len(inputs)); count > 1 && !p.isMerging {
		runParallelStep(p, inputs, handler, min(count, maxStripeCount))
	} else {
		handleSerially(p, inputs, handler)
	}
}

// handleSerially calls handler.handle for each input, in order.
func handleSerially[T any](p *Partition, inputs []T, handler inputHandler[T]) {
	p.assertSerial()
	for group := range slices.Chunk(inputs, prefetchCount) {
		p.serial.prefetchSum += p.prefetchShards(len(group), func(i int) base.ShardID { return handler.getShard(&group[i]) })
		for i := range group {
			if handler.decode == nil || handler.decode(p, &group[i]) {
				handler.handle(p, &group[i])
			}
		}
		if len(p.serial.dirty) >= maxDirtyCount {
			p.FlushReplicas()
		}
	}
}

func runParallelStep[T any](p *Partition, inputs []T, handler inputHandler[T], stripeCount int) {
	p.assertSerial()
	maxShard := base.ShardID(len(p.replicas)) // It stands for all higher shards, none of which has a replica.
	p.sorter.inputs = p.sorter.inputs[:0]
	for i := range inputs {
		p.sorter.inputs = append(p.sorter.inputs, orderedInput{min(handler.getShard(&inputs[i]), maxShard), int32(i)})
	}
	p.activateStripes(stripeCount, maxShard)
	stripes := p.activeStripes
	p.environment.RunParallel(stripeCount, func(index int) { runStripe(p, stripes[index], inputs, handler) })
	p.activeStripes, p.isMerging = stripes[:0], true
	p.mergeStripes(stripes)
	var postponed []T
	for _, s := range stripes {
		for _, index := range s.postponedIndexes {
			if r := p.findReplicaIncludingRemoved(handler.getShard(&inputs[index])); r != nil {
				r.hasPostponedInput = false
			}
			postponed = append(postponed, inputs[index])
		}
	}
	p.isMerging = false
	handleSerially(p, postponed, handler)
}

// runStripe runs concurrently with the other stripes of its step.
func runStripe[T any](p *Partition, s *stripe, inputs []T, handler inputHandler[T]) {
	for group := range slices.Chunk(s.inputs, prefetchCount) {
		s.prefetchSum += p.prefetchShards(len(group), func(i int) base.ShardID { return group[i].shard })
		for i := 0; i < len(group) && handler.getData != nil; i++ {
			s.prefetchSum += prefetchData(handler.getData(&inputs[group[i].index]))
		}
		for _, ordered := range group {
			index, input := ordered.index, &inputs[ordered.index]
			switch r := p.findReplicaIncludingRemoved(ordered.shard); {
			case handler.decode != nil && !handler.decode(p, input):
			case r == nil:
				s.postponedIndexes = append(s.postponedIndexes, index)
			case r.hasPostponedInput || !r.isSteady() || !handler.isParallel(r, input):
				r.hasPostponedInput = true
				s.postponedIndexes = append(s.postponedIndexes, index)
			default:
				handler.handle(p, input)
			}
		}
		if len(s.dirty) >= maxDirtyCount {
			s.flushInParallel()
		}
	}
	s.flushInParallel()
}

// flushInParallel is FlushReplicas within a parallel step.
func (s *stripe) flushInParallel() {
	for _, r := range s.dirty {
		s.prefetchSum += r.group.PrefetchCommitted()
	}
	for i := 0; i < len(s.dirty); i++ { //nolint:intrange // flush can append to s.dirty.
		if r := s.dirty[i]; r.canFlushInParallel() {
			r.isDirty = false
			r.flush()
		} else {
			s.output.unflushed = append(s.output.unflushed, r)
		}
	}
	s.dirty = s.dirty[:0]
}
