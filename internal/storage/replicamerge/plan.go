package replicamerge

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/recordloss"
)

// Plan is an operator's confirmation that a shard may lose the records in Loss (journal/design/salvage.md).
//
// Every replica fails at the plan's log entry with engine.ErrCorrupt, so their states hold still while a Merger combines
// them. Only Replica passes the entry, through kv.Store.SalvageShard, and the others continue from an image of its result.
// Replicas therefore cannot diverge, whichever records they can still read.
type Plan struct {
	Replica base.ReplicaID
	Loss    recordloss.Loss
	// Discardable has the unreadable ranges of all replicas. Each of their records is in Loss or readable elsewhere.
	Discardable recordloss.Loss
}

// Encode returns the data of a raft.EntrySalvage.
func (p *Plan) Encode() []byte {
	return p.Discardable.AppendTo(p.Loss.AppendTerminated(codec.AppendUint64(nil, p.Replica)))
}

// DecodePlan decodes the result of Encode, or a plan of cluster version 2, which ends within Loss.
func DecodePlan(data []byte) (Plan, error) {
	reader := codec.MakeReader(data)
	plan := Plan{Replica: base.ReplicaID(reader.ReadUint64()), Loss: recordloss.Read(&reader), Discardable: recordloss.Read(&reader)}
	return plan, reader.Finish()
}

// FindPlan returns the plan that entry holds, if any.
func FindPlan(entry *raft.Entry) (plan Plan, found bool) {
	if entry.Kind != raft.EntrySalvage {
		return Plan{}, false
	}
	plan, err := DecodePlan(entry.Data)
	return plan, err == nil
}
