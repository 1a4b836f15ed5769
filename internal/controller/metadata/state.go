// Package metadata is the state that the controllers replicate: nodes, layouts, settings, mode and audit log.
//
// A State is a deterministic function of its first image and the changes applied to it. Its active state ID never
// decreases (I5), and its topology version increases with each change of nodes, layouts or site roles.
package metadata

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

const (
	// ControllerActor is the actor of the audit events that no operator caused.
	ControllerActor = "controller"
	// MaxAuditCount bounds the audit log. Each controller also writes every event to its own log output.
	MaxAuditCount = 10_000
	// maxDeltaCount is the number of topology versions that a node can be behind and still get a delta.
	maxDeltaCount = 64
)

// State is the applied state, with decoded views of its parts. Only ApplyChange modifies it.
type State struct {
	// Stored has everything but the layouts.
	Stored *controlpb.ClusterState
	// Topology is replaced by each change to it, never modified. Its Nodes are parallel to Stored.Nodes.
	Topology *topology.Topology
	Mode     mode.State
	Settings topology.Settings

	// deltas are the changes that led to the last topology versions, the newest last.
	deltas []topologyDelta
	// fullUpdate caches the encoded Topology.
	fullUpdate *controlpb.TopologyUpdate
	// controlCopy is replaced, never modified.
	controlCopy *controlpb.ClusterState
	// legacyLosses caches the result of GetLosses while no ledger is stored.
	legacyLosses *losses.Ledger
}

// topologyDelta is what one topology version changed.
type topologyDelta struct {
	shards []uint32
	// changesNodes is set if anything but layouts changed.
	changesNodes bool
}

// DecodeState takes ownership of stored.
func DecodeState(stored *controlpb.ClusterState) (*State, error) {
	layouts, err := controlpb.UnpackLayouts(stored.GetLayouts())
	if err != nil {
		return nil, err
	}
	lacksSpec := func(record *controlpb.NodeRecord) bool { return record.Node.GetSpec() == nil }
	if len(layouts) == 0 || stored.Roles == nil || slices.ContainsFunc(stored.Nodes, lacksSpec) {
		return nil, fmt.Errorf("%w: cluster state lacks layouts, roles or a node", codec.ErrMalformed)
	}
	stored.Layouts = nil
	s := &State{Stored: stored, Mode: DecodeMode(stored.Mode), Settings: controlpb.DecodeSettings(stored.Settings)}
	s.convertAudit()
	s.controlCopy = s.buildCopy()
	s.rebuildTopology(layouts)
	return s, nil
}

// Encode returns a message that shares memory with s, for immediate use.
func (s *State) Encode() *controlpb.ClusterState {
	stored := s.Stored
	return &controlpb.ClusterState{
		ClusterId: stored.ClusterId, Generation: stored.Generation, GroupId: stored.GroupId, SiteNames: stored.SiteNames,
		ClusterVersion: stored.ClusterVersion, ScatterWidth: stored.ScatterWidth, StateIdGaps: stored.StateIdGaps,
		TopologyVersion: stored.TopologyVersion, Nodes: stored.Nodes,
		Layouts: s.GetTopologyUpdate(0).Layouts.Layouts, BootstrapLayouts: stored.BootstrapLayouts,
		SettingsVersion: stored.SettingsVersion, Settings: stored.Settings, Mode: stored.Mode, Roles: stored.Roles,
		Audit: stored.Audit, Promotion: stored.Promotion, FormerLayouts: stored.FormerLayouts, PromotionUnixNs: stored.PromotionUnixNs,
		PromotionPlan: stored.PromotionPlan, Losses: stored.Losses, Stores: stored.Stores, AuditFacts: stored.AuditFacts,
		CopyVersion: stored.CopyVersion, StateKey: stored.StateKey,
	}
}

func (s *State) rebuildTopology(layouts []topology.Layout) {
	s.fullUpdate = nil
	s.Topology = &topology.Topology{
		ClusterID: base.ClusterID(s.Stored.ClusterId), Generation: base.Generation(s.Stored.Generation),
		Version: s.Stored.TopologyVersion, PrimarySite: controlpb.DecodeSite(s.Stored.Roles.PrimarySite),
		Layouts:          layouts,
		ClusterVersion:   version.DecodeStored(s.Stored.ClusterVersion),
		StateIDGaps:      controlpb.DecodeStateIDGaps(s.Stored.StateIdGaps),
		ForcedRecoveries: s.countForcedRecoveries(),
	}
	copy(s.Topology.SiteNames[:], s.Stored.SiteNames)
	for _, record := range s.Stored.Nodes {
		s.Topology.Nodes = append(s.Topology.Nodes, controlpb.DecodeNode(record.Node))
	}
}

// countForcedRecoveries returns topology.Topology.ForcedRecoveries.
func (s *State) countForcedRecoveries() (counts []uint8) {
	if version.DecodeStored(s.Stored.ClusterVersion) < version.V5 {
		return nil // A controller of an earlier release must compute the same topology versions.
	}
	numbers := s.Stored.Promotion.GetImportRecoveryNumbers()
	for shard, number := range numbers {
		if count := recoverytoken.CountForcedRecoveries(number, base.Generation(s.Stored.Generation)); count > 0 {
			if counts == nil {
				counts = make([]uint8, len(numbers))
			}
			counts[shard] = count
		}
	}
	return counts
}

func (s *State) searchRecord(id base.NodeID) (index int, found bool) {
	return slices.BinarySearchFunc(s.Stored.Nodes, id, func(record *controlpb.NodeRecord, id base.NodeID) int {
		return cmp.Compare(record.Node.Spec.Id, uint32(id))
	})
}

// FindRecord returns the record of a node, or nil. The caller must not modify it.
func (s *State) FindRecord(id base.NodeID) *controlpb.NodeRecord {
	if index, found := s.searchRecord(id); found {
		return s.Stored.Nodes[index]
	}
	return nil
}

// IsFenced reports whether a node has reported a fence against this generation.
func (s *State) IsFenced() bool { return s.Stored.Roles.Fenced }

// ListControllers returns the controllers of site that are not removed.
func (s *State) ListControllers(site base.SiteID) (controllers mode.NodeSet) {
	for _, node := range s.Topology.Nodes {
		if node.Role == topology.RoleController && node.Site == site && node.State != topology.NodeRemoved {
			controllers.Nodes = append(controllers.Nodes, node.ID)
		}
	}
	return controllers
}

// CheckChange returns an error if change would violate I5. It runs before a proposal, and again in ApplyChange.
func (s *State) CheckChange(change *controlpb.Change) error {
	if change.Mode != nil && base.StateID(change.Mode.ActiveId) < s.Mode.ActiveID {
		return fmt.Errorf("I5: stateID=%d is below the active stateID=%d", change.Mode.ActiveId, s.Mode.ActiveID)
	}
	return nil
}

// ApplyChange takes ownership of change, and replaces the parts that it sets. After an error s is unchanged.
func (s *State) ApplyChange(change *controlpb.Change) error {
	if err := s.CheckChange(change); err != nil {
		return err
	}
	layouts, err := change.Layouts.ApplyTo(s.Topology.Layouts)
	if err != nil {
		return err
	}
	s.updateStores(change)
	delta := topologyDelta{shards: change.Layouts.GetShards()}
	for _, record := range change.Nodes {
		index, found := s.searchRecord(base.NodeID(record.Node.Spec.Id))
		if !found {
			s.Stored.Nodes = slices.Insert(s.Stored.Nodes, index, &controlpb.NodeRecord{})
		}
		if !proto.Equal(s.Stored.Nodes[index].Node, record.Node) {
			delta.changesNodes = true
		}
		s.Stored.Nodes[index] = record
	}
	for _, witness := range change.Witnesses {
		s.FindRecord(base.StoreID(witness.Store).GetNode()).Witness = witness
	}
	if change.Settings != nil {
		// Nodes of cluster version 5 expose rolled-back controllers only by the topology version, and a promotion may rely on these.
		next := controlpb.DecodeSettings(change.Settings)
		if next.AsyncPolicy != s.Settings.AsyncPolicy || next.ArbiterAddress != s.Settings.ArbiterAddress {
			delta.changesNodes = true
		}
		s.Stored.Settings, s.Settings = change.Settings, next
		s.Stored.SettingsVersion++
	}
	if change.Mode != nil {
		s.Stored.Mode, s.Mode = change.Mode, DecodeMode(change.Mode)
	}
	if change.Roles != nil {
		if change.Roles.PrimarySite != s.Stored.Roles.PrimarySite {
			delta.changesNodes = true
		}
		s.Stored.Roles = change.Roles
	}
	if change.ClusterVersion != 0 {
		s.Stored.ClusterVersion, delta.changesNodes = change.ClusterVersion, true
	}
	s.Stored.Promotion = cmp.Or(change.Promotion, s.Stored.Promotion)
	if change.Promotion != nil && !slices.Equal(s.countForcedRecoveries(), s.Topology.ForcedRecoveries) {
		delta.changesNodes = true
	}
	s.Stored.Losses = cmp.Or(change.Losses, s.Stored.Losses)
	if len(change.StateKey) > 0 {
		s.Stored.StateKey = change.StateKey
	}
	if len(change.PromotionPlan) > 0 {
		s.Stored.PromotionPlan = change.PromotionPlan
	}
	s.appendAudit(change.Events)
	s.updateCopy()
	if delta.changesNodes || len(delta.shards) > 0 {
		s.Stored.TopologyVersion++
		s.deltas = append(s.deltas[max(0, len(s.deltas)+1-maxDeltaCount):], delta)
		s.rebuildTopology(layouts)
	}
	return nil
}

// GetTopologyUpdate returns what takes a node from baseVersion to the current topology.
func (s *State) GetTopologyUpdate(baseVersion uint64) *controlpb.TopologyUpdate {
	if s.fullUpdate == nil {
		s.fullUpdate = controlpb.EncodeTopology(s.Topology)
	}
	full := s.fullUpdate
	if baseVersion == 0 || baseVersion > full.Version || full.Version-baseVersion > uint64(len(s.deltas)) {
		return full
	}
	update := &controlpb.TopologyUpdate{
		BaseVersion: baseVersion, Version: full.Version, PrimarySite: full.PrimarySite, SiteNames: full.SiteNames,
		ShardCount: full.ShardCount, ClusterVersion: full.ClusterVersion, StateIdGaps: full.StateIdGaps,
	}
	var shards []uint32
	for _, delta := range s.deltas[len(s.deltas)-int(full.Version-baseVersion):] {
		shards = append(shards, delta.shards...)
		if delta.changesNodes {
			update.Nodes, update.ForcedRecoveries = full.Nodes, full.ForcedRecoveries
		}
	}
	if len(shards) > len(s.Topology.Layouts)/2 {
		return full
	}
	if len(shards) > 0 {
		layouts := make([]topology.Layout, len(shards))
		for index, shard := range shards {
			layouts[index] = s.Topology.Layouts[shard]
		}
		update.Layouts = &controlpb.LayoutChanges{Shards: shards, Layouts: controlpb.PackLayouts(layouts)}
	}
	return update
}
