package metadata

import (
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/stores"
	"github.com/puvela/twinkv/internal/controller/stores/storespb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
)

// GetStores returns the table of stores, which the caller must not modify.
func (s *State) GetStores() stores.Table { return stores.NewTable(s.loadStores()) }

// loadStores returns the stored table. Below cluster version 5 there is none, so it derives one from the audit log
// and the node records.
func (s *State) loadStores() *storespb.Table {
	if s.Stored.Stores != nil {
		return s.Stored.Stores
	}
	derived := &storespb.Table{}
	table := stores.NewTable(derived)
	for _, event := range s.Stored.Audit {
		generation := base.Generation(event.Generation)
		if event.Kind == controlpb.EventPromotion {
			table.RecordPromotion(controlpb.ConvertIDs[base.StoreID](event.CurrentStores), generation)
		} else if event.Action == twinkvv1.AuditAction_AUDIT_ACTION_NEW_STORE && !event.Unconfirmed {
			index := slices.IndexFunc(s.Topology.Nodes, func(node topology.Node) bool {
				return node.Name == event.Subject && node.Role == topology.RoleStorage
			})
			if index >= 0 {
				table.RecordAdmission(base.MakeStoreID(s.Topology.Nodes[index].ID, base.StoreSerial(event.StoreSerial)), generation)
			}
		}
	}
	for _, record := range s.Stored.Nodes {
		s.recordNodeChange(table, nil, record)
	}
	return derived
}

// updateStores runs before change replaces any node record. The change that finalizes version 5 stores the table.
func (s *State) updateStores(change *controlpb.Change) {
	if version.DecodeStored(max(s.Stored.ClusterVersion, change.ClusterVersion)) < version.V5 {
		return
	}
	s.Stored.Stores = s.loadStores()
	s.GetStores().RecordPromotion(controlpb.ConvertIDs[base.StoreID](change.PromotedStores), base.Generation(s.Stored.Generation))
	for _, record := range change.Nodes {
		s.recordNodeChange(s.GetStores(), s.FindRecord(base.NodeID(record.Node.Spec.Id)), record)
	}
}

// LacksPromotedStores reports whether Change.PromotedStores would change the table. That follows a promotion whose audit
// event named no stores, or was trimmed before the finalization of version 5.
func (s *State) LacksPromotedStores(promotedStores []uint32) bool {
	if s.Stored.Stores == nil || len(promotedStores) == 0 {
		return false
	}
	extended := proto.CloneOf(s.Stored.Stores)
	stores.NewTable(extended).RecordPromotion(controlpb.ConvertIDs[base.StoreID](promotedStores), base.Generation(s.Stored.Generation))
	return !proto.Equal(extended, s.Stored.Stores)
}

// recordNodeChange adds to table what follows if next replaces previous, which may be nil.
func (s *State) recordNodeChange(table stores.Table, previous, next *controlpb.NodeRecord) {
	node, generation := controlpb.DecodeNode(next.Node), base.Generation(s.Stored.Generation)
	if node.Role != topology.RoleStorage {
		return
	}
	if serial := base.StoreSerial(previous.GetNode().GetStoreSerial()); serial != 0 && serial < node.StoreSerial {
		table.RecordRetirement(base.MakeStoreID(node.ID, serial), generation)
	}
	if node.State == topology.NodeRemoved {
		table.RecordRetirement(node.GetStore(), generation)
	} else if next.DiskId != 0 && !next.Retired {
		table.RecordAdmission(node.GetStore(), generation)
	}
}

// copyStores returns the table for next, the first state of a later generation, whose only event is its promotion.
func (s *State) copyStores(next *controlpb.ClusterState) *storespb.Table {
	copied := proto.CloneOf(s.loadStores())
	stores.NewTable(copied).RecordPromotion(controlpb.ConvertIDs[base.StoreID](next.Audit[0].CurrentStores), base.Generation(next.Generation))
	return copied
}
