package transactions

import (
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/node/txmessage"
	"github.com/puvela/twinkv/test/sim"
)

// The kinds of the items of a wire.KindShardMessages frame, as package partition encodes them.
const (
	itemRaft            = 1
	itemEpoch           = 4
	itemRaftWithEntries = 5
	itemJob             = 7
	itemTransaction     = 8
)

// item is one message of a frame. message is nil unless kind is itemTransaction, and body is set otherwise.
type item struct {
	frame   *sim.Frame
	kind    uint8
	shard   base.ShardID
	message *txmessage.Message
	body    []byte
	encoded []byte
}

// rule drops the items that it selects, until its release.
type rule struct {
	isSelected func(*item) bool
	isReleased bool
	dropped    []*item
}

func (r *rule) release() { r.isReleased = true }

func (f *fixture) dropItems(isSelected func(*item) bool) *rule {
	f.rules, f.Network.Filter = append(f.rules, &rule{isSelected: isSelected}), f.filterFrame
	return f.rules[len(f.rules)-1]
}

// dropSteps drops the requests to shard for steps of kind, including the polls of a prepare.
func (f *fixture) dropSteps(shard base.ShardID, kind transaction.StepKind) *rule {
	return f.dropItems(func(i *item) bool {
		return i.message != nil && i.shard == shard && i.message.Step.Kind == kind && i.message.GetAddressedShard() == shard
	})
}

// dropVotes drops the results of the prepares of shard.
func (f *fixture) dropVotes(shard base.ShardID) *rule {
	return f.dropItems(func(i *item) bool {
		return i.message != nil && i.shard == shard && i.message.Kind == txmessage.KindResult && i.message.Step.Kind == transaction.StepPrepare
	})
}

// blockLog keeps the present leader of shard from replicating further entries, once isBlocked holds.
func (f *fixture) blockLog(shard base.ShardID, isBlocked func() bool) *rule {
	leader := f.FindLeader(shard).Run
	return f.dropItems(func(i *item) bool {
		return i.kind == itemRaftWithEntries && i.shard == shard && i.frame.From.Run == leader && isBlocked()
	})
}

// frameFlagCompressed is in the first byte of the payload.
const frameFlagCompressed = 2

// filterFrame leaves the rest of a frame unchanged from the first item of another kind. It passes a compressed frame on uncompressed.
func (f *fixture) filterFrame(frame *sim.Frame) bool {
	if frame.Header.Kind != wire.KindShardMessages {
		return true
	}
	kept, remaining := slices.Clone(frame.Data[:wire.HeaderSize+1]), frame.Payload[1:]
	if kept[wire.HeaderSize]&frameFlagCompressed != 0 {
		var err error
		remaining, err = zstd.DecodeTo(nil, remaining)
		require.NoError(f.t, err)
		kept[wire.HeaderSize] &^= frameFlagCompressed
	}
	for len(remaining) > 0 && slices.Contains([]byte{itemRaft, itemEpoch, itemRaftWithEntries, itemJob, itemTransaction}, remaining[0]) {
		reader := codec.MakeReader(remaining)
		next := &item{frame: frame, kind: reader.ReadUint8(), shard: base.ShardID(reader.ReadUvarint())}
		if next.kind == itemTransaction {
			if isRelayed := reader.ReadUvarint() != 0; isRelayed {
				reader.ReadUvarint()
			}
			next.message = &txmessage.Message{}
			next.message.ReadFrom(&reader, next.shard)
		} else {
			next.body = reader.ReadBytes()
		}
		require.NoError(f.t, reader.GetError())
		size := len(remaining) - reader.GetRemaining()
		next.encoded, remaining = remaining[:size], remaining[size:]
		if index := slices.IndexFunc(f.rules, func(r *rule) bool { return !r.isReleased && r.isSelected(next) }); index >= 0 {
			f.rules[index].dropped = append(f.rules[index].dropped, next)
		} else {
			kept = append(kept, next.encoded...)
		}
	}
	frame.Data = append(kept, remaining...)
	return true
}

// deliverItem passes a dropped item to its receiver now.
func (f *fixture) deliverItem(i *item) {
	to := i.frame.To
	to.Call(func() {
		to.GetNode().ReceiveFrame(i.frame.Lane, slices.Concat(i.frame.Data[:wire.HeaderSize+1], i.encoded))
	})
}

func (f *fixture) waitForDrop(r *rule) *item {
	f.WaitUntil("a dropped item", 10*time.Second, func() bool { return len(r.dropped) > 0 })
	return r.dropped[0]
}

// waitForIntents returns once the leader of shard has received the results of the entry that leaves count intents.
func (f *fixture) waitForIntents(shard base.ShardID, count int) {
	f.WaitUntil("the intents", 10*time.Second, func() bool { return f.loadTable(shard).CountIntents() == count })
	f.RunFor(time.Millisecond)
}

// replaceLeader kills the leader of shard, and starts that node again once another one of its site leads.
func (f *fixture) replaceLeader(shard base.ShardID) {
	previous := f.FindLeader(shard)
	previous.Kill()
	f.WaitUntil("a new leader", 10*time.Second, func() bool {
		return f.FindLeader(shard) != nil && f.FindLeader(shard).Spec.Site == previous.Spec.Site
	})
	f.Schedule(time.Second, previous.Start)
}

// dropFirstResolves delays the write of each part of shard until its resolve is repeated.
func (f *fixture) dropFirstResolves(shard base.ShardID) *rule {
	isDelayed := map[transaction.AttemptID]bool{}
	return f.dropItems(func(i *item) bool {
		if i.message == nil || i.message.Step.Kind != transaction.StepResolve || i.message.GetAddressedShard() != shard || isDelayed[i.message.Step.Attempt] {
			return false
		}
		isDelayed[i.message.Step.Attempt] = true
		return true
	})
}
