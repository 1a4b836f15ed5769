package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// An empty replica is either a new member, or stands for one that a rollback has erased with all that it acknowledged. A
// promotion trusts the disk only in the first case, which the answer of a leader proves. After a disaster no leader can
// repeat that answer, so a secondary node stores it.

// newMembersKey names the record with the shard and the serial number of each proven new member that is still empty.
const newMembersKey = "new-members"

// loadNewMembers returns serial numbers by shard. A malformed record proves nothing.
func (p *Partition) loadNewMembers() map[uint32]uint32 {
	serials, reader := map[uint32]uint32{}, codec.MakeReader(p.log.LoadRecord(newMembersKey))
	for reader.GetRemaining() > 0 {
		shard := uint32(reader.ReadUvarint())
		serials[shard] = uint32(reader.ReadUvarint())
	}
	if reader.Finish() != nil {
		clear(serials)
	}
	return serials
}

func (p *Partition) saveNewMembers() {
	isUnsaved := func(r *replica) bool {
		return r.comparison.IsProvenNew() && !r.comparison.IsProofSaved && r.group.GetLastID().Index == 0
	}
	if !p.isInSecondarySite() || !slices.ContainsFunc(p.restarted, isUnsaved) {
		return
	}
	var record []byte
	stored := p.loadNewMembers()
	for _, r := range p.restarted {
		serial := r.group.GetID().GetSerial()
		if r.group.GetLastID().Index == 0 && (r.comparison.IsProvenNew() || stored[uint32(r.shard)] == serial) {
			record, r.comparison.IsProofSaved = codec.AppendUvarint(codec.AppendUvarint(record, r.shard), serial), true
		}
	}
	p.log.SaveRecord(newMembersKey, record, nil)
}

// DescribeUnerasedReplicas returns the last replica of each shard that the store has removed, or that is a proven new member.
func (p *Partition) DescribeUnerasedReplicas() *failoverpb.UnerasedReplicas {
	serials, stored := map[uint32]uint32{}, p.loadNewMembers()
	// Order-independent: the loop only copies.
	for shard, serial := range p.removedSerials {
		serials[uint32(shard)] = serial
	}
	for r := range p.iterateReplicas {
		// A rollback can return to the stored proof. But the disk then stays unverified until a leader has refilled the replica.
		if serial := r.group.GetID().GetSerial(); r.comparison.IsProvenNew() || stored[uint32(r.shard)] == serial {
			serials[uint32(r.shard)] = serial
		}
	}
	return &failoverpb.UnerasedReplicas{Serials: serials}
}
