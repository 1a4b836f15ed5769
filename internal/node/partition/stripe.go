package partition

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/raftlog"
)

// stripeHashFactor is 2^32 divided by the golden ratio. A remainder would not do: layouts repeat with a short period,
// so all the shards that a node leads can have the same one.
const stripeHashFactor = 0x9E3779B1

// stripe is the mutable state that the replicas on one thread share. See parallel_step.go.
type stripe struct {
	// dirty lists the replicas that must be flushed, and watched those that the next tick visits.
	dirty   []*replica
	watched []watchedReplica
	// isLazyInput is set while the stripe handles input that no client waits for.
	isLazyInput bool
	// frameResult describes the messages of the current frame that the stripe has decoded.
	frameResult frameResult
	// waitingLeaderCount counts the leaders of this tick that await an acknowledgment.
	waitingLeaderCount int
	// records receives the log records. That of the serial stripe belongs to the Log.
	records *raftlog.Buffer[SyncedMessage]
	// output is nil in the serial stripe, whose output takes effect at once.
	output *stripeOutput
	// inputIndexes are the stripe's inputs in the running step. postponedIndexes are those that it has not handled.
	inputIndexes, postponedIndexes []int32
	// prefetchSum has no meaning. It keeps the loads of prefetch.go.
	prefetchSum uint64
	// message is the decoded form of the current inboundItem.
	message raft.Message
	// The padding keeps the next stripe out of the same pair of cache lines.
	_ [128]byte
}

// stripeOutput holds the effects of a parallel step on state outside its replicas, until the stripes are merged.
type stripeOutput struct {
	// syncUrgency is that of the most urgent waiter in stripe.records.
	syncUrgency urgency
	// outboxes is indexed by node ID.
	outboxes        []stripeOutbox
	committed       []committedEntries
	acknowledgments []acknowledgment
	// acceptedSizes are those of the new writes, which the limiter must count.
	acceptedSizes []int
	// laggingWriteSize is the increment of statistics.laggingWriteSize.
	laggingWriteSize uint64
	// unflushed lists the dirty replicas that only the serial stripe may flush.
	unflushed []*replica
	// actions are the arguments of runSerially.
	actions []func()
	_       [128]byte
}

// stripeTable assigns each shard to a stripe.
type stripeTable struct {
	// serial has every shard, except during a parallel step.
	serial stripe
	// activeStripes are those of the running parallel step, and otherwise empty. The array keeps their buffers.
	activeStripes []*stripe
	// isMerging is set from the end of a step's parallel part until its buffers are free again.
	isMerging bool
}

func (t *stripeTable) getStripe(shard base.ShardID) *stripe {
	if len(t.activeStripes) == 0 {
		return &t.serial
	}
	return t.activeStripes[uint64(uint32(shard)*stripeHashFactor)*uint64(len(t.activeStripes))>>32]
}

func (r *replica) getStripe() *stripe { return r.partition.getStripe(r.shard) }

// activateStripes divides the shards among count stripes.
func (t *stripeTable) activateStripes(count int) {
	stripes := t.activeStripes[:cap(t.activeStripes)]
	for len(stripes) < count {
		stripes = append(stripes, &stripe{records: &raftlog.Buffer[SyncedMessage]{}, output: &stripeOutput{}})
	}
	t.activeStripes = stripes[:count:len(stripes)]
	for _, s := range t.activeStripes {
		s.isLazyInput, s.output.syncUrgency = t.serial.isLazyInput, urgencyLazy
		s.inputIndexes, s.postponedIndexes = s.inputIndexes[:0], s.postponedIndexes[:0]
	}
}

// assertSerial guards code that changes state outside one replica.
func (t *stripeTable) assertSerial() {
	invariants.Assert(len(t.activeStripes) == 0, "a parallel step reached code that changes shared state")
}

// runSerially runs action, which concerns shard and changes shared state: at once, or after the parallel step.
func (t *stripeTable) runSerially(shard base.ShardID, action func()) {
	if output := t.getStripe(shard).output; output != nil {
		output.actions = append(output.actions, action)
		return
	}
	action()
}

// mergeStripes gives the output of a parallel step the effect that it would have had in the serial stripe.
func (p *Partition) mergeStripes(stripes []*stripe) {
	for _, s := range stripes {
		p.log.DrainBuffer(s.records, p.getDeadline(s.output.syncUrgency))
		for id := range s.output.outboxes {
			p.drainStripeOutbox(base.NodeID(id), &s.output.outboxes[id])
		}
		drainItems(&s.output.committed, p.queueCommittedEntries)
		drainItems(&s.output.acceptedSizes, func(size *int) { p.load.AcceptRequest(*size) })
		p.statistics.laggingWriteSize += s.output.laggingWriteSize
		s.output.laggingWriteSize = 0
		moveItems(&p.serial.dirty, &s.output.unflushed)
		moveItems(&p.serial.watched, &s.watched)
		p.serial.waitingLeaderCount += s.waitingLeaderCount
		s.waitingLeaderCount = 0
		p.serial.frameResult |= s.takeFrameResult()
	}
	// A responder may submit a request for any shard, whose earlier output must be merged by then.
	for _, s := range stripes {
		drainItems(&s.output.actions, func(action *func()) { (*action)() })
		drainItems(&s.output.acknowledgments, p.sendAcknowledgment)
	}
}

// drainItems calls handle for each of items, and empties it.
func drainItems[T any](items *[]T, handle func(*T)) {
	for i := range *items {
		handle(&(*items)[i])
	}
	clear(*items)
	*items = (*items)[:0]
}

// moveItems appends source to target, and empties it.
func moveItems[T any](target, source *[]T) {
	*target = append(*target, *source...)
	clear(*source)
	*source = (*source)[:0]
}
