package admission

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

// A promotion takes no proof from a retired store if any survivor knows of the retirement. A retirement is confirmed once every
// majority of the store's site has such a node. No verdict can then rely on that store's log; see raft.Group.SetRetiredStores.

// replaceStore retires the store of record for a new disk, without an operator's confirmation. In sync the survey has shown
// another copy in the site. In other modes only the new disk may be able to provide one, so the store stays promotable.
func (g *Gate) replaceStore(record *controlpb.NodeRecord) {
	promotableSerial := record.Node.PromotableSerial
	if record.DiskId != 0 && g.state.Mode.ActiveID.GetMode() != base.ModeSync {
		promotableSerial = cmp.Or(promotableSerial, record.Node.StoreSerial)
	}
	g.RetireStore(record)
	record.Node.PromotableSerial = promotableSerial
}

// DecideRefills ends the promotability of all earlier stores in sync, when each site has every shard without them (I7).
func (g *Gate) DecideRefills() *controlpb.Change {
	if g.state.Mode.ActiveID.GetMode() != base.ModeSync {
		return nil
	}
	var records []*controlpb.NodeRecord
	for _, record := range g.state.Stored.Nodes {
		if record.Node.PromotableSerial != 0 {
			record = proto.CloneOf(record)
			record.Node.PromotableSerial = 0
			records = append(records, record)
		}
	}
	if len(records) == 0 {
		return nil
	}
	return &controlpb.Change{Nodes: records}
}

// RetireStore retires all stores of record, which must be a copy.
func (g *Gate) RetireStore(record *controlpb.NodeRecord) {
	record.Node.StoreSerial++
	record.Node.PromotableSerial, record.Node.MovedLocationId = 0, 0
	record.LocationId, record.MoveStateId = 0, 0
	record.UnconfirmedRetirementId = uint64(g.state.Mode.ActiveID)
}

// DecideRetirements confirms one retirement.
func (g *Gate) DecideRetirements() *controlpb.Change {
	for node := range g.sessions.IterateStorageNodes {
		if record := g.state.FindRecord(node.ID); record.UnconfirmedRetirementId != 0 && g.isNodeTableStored(node.Site) {
			record = proto.CloneOf(record)
			record.UnconfirmedRetirementId, record.ConfirmedRetiredStore = 0, uint32(base.MakeStoreID(node.ID, node.StoreSerial-1))
			return &controlpb.Change{Nodes: []*controlpb.NodeRecord{record}}
		}
	}
	return nil
}

// isNodeTableStored reports whether every majority of site has a node with the current node table on its disk.
func (g *Gate) isNodeTableStored(site base.SiteID) bool {
	set := g.state.Mode.Sets[site]
	if len(set.Nodes) == 0 { // A switchover gives the primary site this set.
		set = mode.NodeSet{}
		for node := range g.sessions.IterateStorageNodes {
			if node.Site == site {
				set.Nodes = append(set.Nodes, node.ID)
			}
		}
	}
	return set.IntersectsEveryMajority(func(id base.NodeID) bool {
		// The retired disk can answer for its node, until a majority has persisted a later sync state.
		retirementID := base.StateID(g.state.FindRecord(id).GetUnconfirmedRetirementId())
		hasOneDisk := retirementID == 0 || retirementID+2 <= g.state.Mode.ConfirmedID
		s := g.sessions.Get(id)
		return hasOneDisk && s.IsAdmitted && s.Report.MembershipStored && s.Report.TopologyVersion == g.state.Topology.Version
	})
}
