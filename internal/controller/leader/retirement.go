package leader

import (
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

// A promotion ignores a retired store if any survivor knows of the retirement. A retirement is confirmed once every majority
// of the store's site has such a node. No verdict can then rely on that store's log; see raft.Group.SetRetiredStores.

// retireStore replaces the store of record, which must be a copy.
func (l *Leader) retireStore(record *controlpb.NodeRecord) {
	record.Node.StoreSerial++
	record.UnconfirmedRetirementId = uint64(l.state.Mode.ActiveID)
}

// decideRetirements confirms one retirement.
func (l *Leader) decideRetirements() *controlpb.Change {
	for node := range l.iterateStorageNodes {
		if record := l.state.FindRecord(node.ID); record.UnconfirmedRetirementId != 0 && l.isNodeTableStored(node.Site) {
			record = proto.CloneOf(record)
			record.UnconfirmedRetirementId, record.ConfirmedRetiredStore = 0, uint32(base.MakeStoreID(node.ID, node.StoreSerial-1))
			return makeNodeChange(record)
		}
	}
	return nil
}

// isNodeTableStored reports whether every majority of site has a node with the current node table on its disk.
func (l *Leader) isNodeTableStored(site base.SiteID) bool {
	set := l.state.Mode.Sets[site]
	if len(set.Nodes) == 0 { // A switchover gives the primary site this set.
		set = mode.NodeSet{}
		for node := range l.iterateStorageNodes {
			if node.Site == site {
				set.Nodes = append(set.Nodes, node.ID)
			}
		}
	}
	return set.IntersectsEveryMajority(func(id base.NodeID) bool {
		// The retired disk can answer for its node, until a majority has persisted a later sync state.
		retirementID := base.StateID(l.state.FindRecord(id).GetUnconfirmedRetirementId())
		hasOneDisk := retirementID == 0 || retirementID+2 <= l.state.Mode.ConfirmedID
		s := l.getSession(id)
		return hasOneDisk && s.isAdmitted && s.report.MembershipStored && s.report.TopologyVersion == l.state.Topology.Version
	})
}

// listRetiredStores returns each node's last store whose retirement is confirmed.
func (l *Leader) listRetiredStores() (stores []uint32) {
	for _, record := range l.state.Stored.Nodes {
		if record.ConfirmedRetiredStore != 0 {
			stores = append(stores, record.ConfirmedRetiredStore)
		}
	}
	return stores
}
