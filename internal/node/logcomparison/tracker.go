package logcomparison

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// Replica is a member of a shard that has had a Comparison.
type Replica interface {
	GetShard() base.ShardID
	GetGroup() *raft.Group
	// GetComparison returns nil once the comparison has ended. FinishComparison ends it if the replica has seen a leader commit.
	GetComparison() *Comparison
	FinishComparison()
	HasReachableLeader() bool
	IsDetached() bool
	IsRemoved() bool
}

// Records are the named records of the node's log.
type Records interface {
	LoadRecord(key string) []byte
	SaveRecord(key string, value []byte, done func())
}

// Tracker has the unfinished comparisons of a node.
type Tracker struct {
	records Records
	disk    *DiskVerification
	// restarted lists the replicas that have had a comparison since the last FinishComparisons.
	restarted []Replica
}

// NewTracker returns an empty Tracker. Its owner keeps disk current.
func NewTracker(records Records, disk *DiskVerification) *Tracker {
	return &Tracker{records: records, disk: disk}
}

// AddReplica must follow the Start of the comparison of r.
func (t *Tracker) AddReplica(r Replica) { t.restarted = append(t.restarted, r) }

// HasComparisons reports whether a restarted replica had not seen a leader commit at the last FinishComparisons.
func (t *Tracker) HasComparisons() bool { return len(t.restarted) > 0 }

// HasComparisonWith reports whether such a replica may have a member on the node id. An unverified disk may have lost
// the addition of any node.
func (t *Tracker) HasComparisonWith(id base.NodeID) bool {
	return slices.ContainsFunc(t.restarted, func(r Replica) bool { return !t.disk.IsVerified || r.GetGroup().GetConfig().FindNode(id) != nil })
}

// FinishComparisons ends the comparison of each restarted replica that has seen a leader commit, or is removed.
func (t *Tracker) FinishComparisons(isInSecondarySite bool) {
	t.restarted = slices.DeleteFunc(t.restarted, func(r Replica) bool {
		r.FinishComparison()
		return r.IsRemoved() || r.GetComparison() == nil
	})
	if isInSecondarySite {
		t.saveNewMembers()
	}
}

// ListAwaitedNodes returns the unreachable nodes that keep restarted replicas from voting, and the number of those
// replicas. It must directly follow FinishComparisons.
func (t *Tracker) ListAwaitedNodes() (nodes []base.NodeID, shardCount int) {
	for _, r := range t.restarted {
		if r.HasReachableLeader() || r.IsDetached() {
			continue
		}
		awaited := r.GetComparison().ListUnreachableAwaited()
		shardCount += min(len(awaited), 1)
		for _, id := range awaited {
			if !slices.Contains(nodes, id) {
				nodes = append(nodes, id)
			}
		}
	}
	return nodes, shardCount
}

// An empty replica is either a new member, or stands for one that a rollback has erased with all that it acknowledged. A
// promotion trusts the disk only in the first case, which the answer of a leader proves. After a disaster no leader can
// repeat that answer, so a secondary node stores it.

// newMembersKey names the record with the shard and the serial number of each proven new member that is still empty.
const newMembersKey = "new-members"

// LoadNewMembers returns the serial numbers of the stored new members by shard. A malformed record proves nothing.
func (t *Tracker) LoadNewMembers() map[uint32]uint32 {
	serials, reader := map[uint32]uint32{}, codec.MakeReader(t.records.LoadRecord(newMembersKey))
	for reader.GetRemaining() > 0 {
		shard := uint32(reader.ReadUvarint())
		serials[shard] = uint32(reader.ReadUvarint())
	}
	if reader.Finish() != nil {
		clear(serials)
	}
	return serials
}

func (t *Tracker) saveNewMembers() {
	isUnsaved := func(r Replica) bool {
		return r.GetComparison().IsProvenNew() && !r.GetComparison().IsProofSaved && r.GetGroup().GetLastID().Index == 0
	}
	if !slices.ContainsFunc(t.restarted, isUnsaved) {
		return
	}
	var record []byte
	stored := t.LoadNewMembers()
	for _, r := range t.restarted {
		serial := r.GetGroup().GetID().GetSerial()
		if r.GetGroup().GetLastID().Index == 0 && (r.GetComparison().IsProvenNew() || stored[uint32(r.GetShard())] == serial) {
			record, r.GetComparison().IsProofSaved = codec.AppendUvarint(codec.AppendUvarint(record, r.GetShard()), serial), true
		}
	}
	t.records.SaveRecord(newMembersKey, record, nil)
}
