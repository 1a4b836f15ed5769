package partition

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

const syncBoundKey = "sync-bound"

// loadSyncBound returns the result of computeSyncBound for the state in which the node last saved it.
func (p *Partition) loadSyncBound() (base.StateID, base.Epoch) {
	reader := codec.MakeReader(p.log.GetLatestRecord(syncBoundKey))
	return base.StateID(reader.ReadUvarint()), base.ReadEpoch(&reader) // Both are zero without a record.
}

// computeSyncBound returns the highest epoch that this node can have confirmed for a response in a sync state before
// stateID. A leader adopts the state of each frame first, so such an entry was here before the node activated a later
// state. The node may not have heard of the sync state itself, but it then has the marker that precedes it.
func (p *Partition) computeSyncBound(stateID base.StateID) base.Epoch {
	savedID, bound := p.loadSyncBound()
	if savedID >= stateID {
		return bound
	}
	for r := range p.iterateReplicas {
		if markerID, _ := r.group.GetMarker(); savedID.GetMode() == base.ModeSync || markerID >= savedID {
			bound = max(bound, r.group.GetEpoch())
		}
	}
	return bound
}

// updateSyncBound must precede the first entry of each state.
func (p *Partition) updateSyncBound() {
	stateID := p.identity.StateID
	if savedID, _ := p.loadSyncBound(); savedID != stateID {
		p.log.SaveRecord(syncBoundKey, codec.AppendUvarint(codec.AppendUvarint(nil, stateID), p.computeSyncBound(stateID)), nil)
	}
}
