package partition

import (
	"cmp"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/protocol/membership"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/raftlog"
)

// maxStripeCount is the limit of stripeTable.stripeIndexes.
const maxStripeCount = 1 << 8

// stripeLifetime bounds the reuse of the buffers of stripes. They keep the capacity of their largest step, such as the
// backlog of a mode switch, and each garbage collection scans all of it.
const stripeLifetime = 5 * time.Second

// stripe is the mutable state that the replicas on one thread share. See parallel_step.go.
type stripe struct {
	// dirty lists the replicas that must be flushed, and watched those that the next tick visits.
	dirty   []*replica
	watched []watchedReplica
	// isLazyInput is set while the stripe handles input that no client waits for.
	isLazyInput bool
	// malformedSender is the store that sent the last malformed message among the queued ones, or zero.
	malformedSender base.StoreID
	// waitingLeaderCount counts the leaders of this tick that await an acknowledgment.
	waitingLeaderCount int
	// records receives the log records. That of the serial stripe belongs to the Log.
	records *raftlog.Buffer[SyncedMessage]
	// output is nil in the serial stripe, whose output takes effect at once.
	output *stripeOutput
	// inputs are the stripe's part of the running step. postponedIndexes are of those that it has not handled.
	inputs           []orderedInput
	postponedIndexes []int32
	// prefetchSum has no meaning. It keeps the loads of prefetch.go.
	prefetchSum uint64
	// message is the decoded form of the current inboundItem.
	message raft.Message
	// view is the result of buildView.
	view membership.View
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
	// exemptSize is the sum of their pendingWrite.exemptSize.
	exemptSize int
	// laggingWriteSize is the increment of traffic.LaggingWriteSize.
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
	// stripeIndexes has the index in activeStripes of each shard with an input. Its last element stands for all higher shards.
	stripeIndexes []uint8
	sorter        inputSorter
	// isMerging is set from the end of a step's parallel part until its buffers are free again.
	isMerging bool
	// stripesExpireAt is when expireStripes next drops the array of activeStripes.
	stripesExpireAt env.Instant
}

func (t *stripeTable) getStripe(shard base.ShardID) *stripe {
	if len(t.activeStripes) == 0 {
		return &t.serial
	}
	return t.activeStripes[t.stripeIndexes[min(int(shard), len(t.stripeIndexes)-1)]]
}

func (r *replica) getStripe() *stripe { return r.partition.getStripe(r.shard) }

// activateStripes sorts t.sorter.inputs, and gives each of count stripes a range of shards with an equal share of them.
// No shard may exceed maxShard.
func (t *stripeTable) activateStripes(count int, maxShard base.ShardID) {
	stripes := t.activeStripes[:cap(t.activeStripes)]
	for len(stripes) < count {
		stripes = append(stripes, &stripe{records: &raftlog.Buffer[SyncedMessage]{}, output: &stripeOutput{}})
	}
	t.activeStripes = stripes[:count:len(stripes)]
	t.stripeIndexes = slices.Grow(t.stripeIndexes[:0], int(maxShard)+1)[:maxShard+1]
	t.sorter.sortInputs(maxShard)
	remaining := t.sorter.inputs
	for index, s := range t.activeStripes {
		end, share := 0, len(remaining)/(count-index)
		for ; end < share || end > 0 && end < len(remaining) && remaining[end].shard == remaining[end-1].shard; end++ {
			t.stripeIndexes[remaining[end].shard] = uint8(index)
		}
		s.inputs, remaining = remaining[:end], remaining[end:]
		s.output.syncUrgency, s.postponedIndexes = urgencyLazy, s.postponedIndexes[:0]
	}
}

// expireStripes runs at every tick.
func (t *stripeTable) expireStripes(now env.Instant) {
	if t.assertSerial(); now >= t.stripesExpireAt {
		t.activeStripes, t.stripesExpireAt = nil, now.Add(stripeLifetime)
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
		p.load.AddExemptSize(s.output.exemptSize)
		p.traffic.LaggingWriteSize += s.output.laggingWriteSize
		s.output.exemptSize, s.output.laggingWriteSize = 0, 0
		moveItems(&p.serial.dirty, &s.output.unflushed)
		moveItems(&p.serial.watched, &s.watched)
		p.serial.waitingLeaderCount += s.waitingLeaderCount
		s.waitingLeaderCount = 0
		p.serial.malformedSender = cmp.Or(s.takeMalformedSender(), p.serial.malformedSender)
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
