package sim

import (
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
)

// CheckRecovered returns an error unless the synced disk is at least as recent as lost, its contents before a
// rollback, in everything that a promotion reads: the state IDs, and each replica's term and log.
func (p *Process) CheckRecovered(lost *DiskImage) error {
	current := p.InspectDisk()
	if current.Identity.StateID < lost.Identity.StateID {
		return fmt.Errorf("its stateID=%d was %d", current.Identity.StateID, lost.Identity.StateID)
	}
	preparedID := max(current.GetAgentRecord().PreparedId, uint64(current.Identity.StateID))
	if lostID := lost.GetAgentRecord().PreparedId; preparedID < lostID {
		return fmt.Errorf("its preparedID=%d was %d", preparedID, lostID)
	}
	for shard := range base.ShardID(p.Cluster.Options.ShardCount) {
		before, after := lost.RecoverGroup(shard), current.RecoverGroup(shard)
		switch {
		case before == nil, current.hasRemoved(shard, before.GetID()):
		case after == nil:
			return fmt.Errorf("it has lost replica=%s of shard=%d", before.GetID(), shard)
		case after.GetTerm() < before.GetTerm(), after.GetLastID().IsBehind(before.GetLastID()):
			return fmt.Errorf("shard=%d has {%s}, and had {%s}", shard, describeGroup(after), describeGroup(before))
		}
	}
	return nil
}

// hasRemoved reports whether the store has deleted the replica id because its group removed it.
func (i *DiskImage) hasRemoved(shard base.ShardID, id base.ReplicaID) bool {
	logged := i.Log.Replicas[shard]
	return logged != nil && logged.RemovedSerial >= id.GetSerial()
}
