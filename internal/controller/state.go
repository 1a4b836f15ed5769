package controller

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

const (
	// maxAuditCount bounds the audit log. Each controller also writes every event to its own log output.
	maxAuditCount = 10_000
	// maxDeltaCount is the number of topology versions that a node can be behind and still get a delta.
	maxDeltaCount = 64
)

// clusterState is the applied state, with decoded views of its parts.
type clusterState struct {
	stored   *controlpb.ClusterState // without layouts
	topology *topology.Topology      // Nodes is parallel to stored.Nodes
	mode     mode.State
	settings topology.Settings

	deltas []topologyDelta // the changes that led to the last versions
	// fullUpdate caches the encoded topology.
	fullUpdate *controlpb.TopologyUpdate
}

type topologyDelta struct {
	shards       []uint32
	changesNodes bool
}

// decodeState takes ownership of stored.
func decodeState(stored *controlpb.ClusterState) (*clusterState, error) {
	layouts, err := controlpb.UnpackLayouts(stored.GetLayouts())
	if err != nil {
		return nil, err
	}
	if len(layouts) == 0 || stored.Roles == nil || slices.ContainsFunc(stored.Nodes, func(record *controlpb.NodeRecord) bool { return record.Node.GetSpec() == nil }) {
		return nil, fmt.Errorf("%w: cluster state lacks layouts, roles or a node", codec.ErrMalformed)
	}
	stored.Layouts = nil
	s := &clusterState{stored: stored, mode: decodeMode(stored.Mode), settings: controlpb.DecodeSettings(stored.Settings)}
	s.rebuildTopology(layouts)
	return s, nil
}

// encode returns a message that shares memory with s, for immediate use.
func (s *clusterState) encode() *controlpb.ClusterState {
	stored := s.stored
	return &controlpb.ClusterState{
		ClusterId: stored.ClusterId, Generation: stored.Generation, GroupId: stored.GroupId, SiteNames: stored.SiteNames,
		ClusterVersion: stored.ClusterVersion, ScatterWidth: stored.ScatterWidth, TopologyVersion: stored.TopologyVersion, Nodes: stored.Nodes,
		Layouts: s.getTopologyUpdate(0).Layouts.Layouts, BootstrapLayouts: stored.BootstrapLayouts,
		SettingsVersion: stored.SettingsVersion, Settings: stored.Settings, Mode: stored.Mode, Roles: stored.Roles, Audit: stored.Audit,
		Promotion: stored.Promotion,
	}
}

func (s *clusterState) rebuildTopology(layouts []topology.Layout) {
	s.fullUpdate = nil
	s.topology = &topology.Topology{
		ClusterID: base.ClusterID(s.stored.ClusterId), Generation: base.Generation(s.stored.Generation),
		Version: s.stored.TopologyVersion, PrimarySite: controlpb.DecodeSite(s.stored.Roles.PrimarySite), Layouts: layouts,
		ClusterVersion: version.DecodeStored(s.stored.ClusterVersion),
	}
	copy(s.topology.SiteNames[:], s.stored.SiteNames)
	for _, record := range s.stored.Nodes {
		s.topology.Nodes = append(s.topology.Nodes, controlpb.DecodeNode(record.Node))
	}
}

func (s *clusterState) searchRecord(id base.NodeID) (index int, found bool) {
	return slices.BinarySearchFunc(s.stored.Nodes, id, func(record *controlpb.NodeRecord, id base.NodeID) int {
		return cmp.Compare(record.Node.Spec.Id, uint32(id))
	})
}

// findRecord returns the record of a node, or nil. The caller must not modify it.
func (s *clusterState) findRecord(id base.NodeID) *controlpb.NodeRecord {
	if index, found := s.searchRecord(id); found {
		return s.stored.Nodes[index]
	}
	return nil
}

func (s *clusterState) applyChange(change *controlpb.Change) error {
	layouts, err := change.Layouts.ApplyTo(s.topology.Layouts)
	if err != nil {
		return err
	}
	delta := topologyDelta{shards: change.Layouts.GetShards()}
	for _, record := range change.Nodes {
		index, found := s.searchRecord(base.NodeID(record.Node.Spec.Id))
		if !found {
			s.stored.Nodes = slices.Insert(s.stored.Nodes, index, &controlpb.NodeRecord{})
		}
		delta.changesNodes = delta.changesNodes || !proto.Equal(s.stored.Nodes[index].Node, record.Node)
		s.stored.Nodes[index] = record
	}
	for _, witness := range change.Witnesses {
		s.findRecord(base.StoreID(witness.Store).GetNode()).Witness = witness
	}
	if change.Settings != nil {
		s.stored.Settings, s.settings = change.Settings, controlpb.DecodeSettings(change.Settings)
		s.stored.SettingsVersion++
	}
	if change.Mode != nil {
		s.stored.Mode, s.mode = change.Mode, decodeMode(change.Mode)
	}
	if change.Roles != nil {
		delta.changesNodes = delta.changesNodes || change.Roles.PrimarySite != s.stored.Roles.PrimarySite
		s.stored.Roles = change.Roles
	}
	if change.ClusterVersion != 0 {
		s.stored.ClusterVersion, delta.changesNodes = change.ClusterVersion, true
	}
	s.stored.Promotion = cmp.Or(change.Promotion, s.stored.Promotion)
	s.appendAudit(change.Events)
	if delta.changesNodes || len(delta.shards) > 0 {
		s.stored.TopologyVersion++
		s.deltas = append(s.deltas[max(0, len(s.deltas)+1-maxDeltaCount):], delta)
		s.rebuildTopology(layouts)
	}
	return nil
}

// appendAudit keeps the log ordered by generation, because a rejoining site brings events of an earlier one.
func (s *clusterState) appendAudit(events []*twinkvv1.AuditEvent) {
	if len(events) == 0 {
		return
	}
	audit := append(s.stored.Audit, events...)
	slices.SortStableFunc(audit, func(a, b *twinkvv1.AuditEvent) int { return cmp.Compare(a.Generation, b.Generation) })
	s.stored.Audit = audit[max(0, len(audit)-maxAuditCount):]
}

// getTopologyUpdate returns what takes a node from baseVersion to the current topology.
func (s *clusterState) getTopologyUpdate(baseVersion uint64) *controlpb.TopologyUpdate {
	if s.fullUpdate == nil {
		s.fullUpdate = controlpb.EncodeTopology(s.topology)
	}
	full := s.fullUpdate
	if baseVersion == 0 || baseVersion > full.Version || full.Version-baseVersion > uint64(len(s.deltas)) {
		return full
	}
	update := &controlpb.TopologyUpdate{
		BaseVersion: baseVersion, Version: full.Version, PrimarySite: full.PrimarySite, SiteNames: full.SiteNames, ShardCount: full.ShardCount,
		ClusterVersion: full.ClusterVersion,
	}
	var shards []uint32
	for _, delta := range s.deltas[len(s.deltas)-int(full.Version-baseVersion):] {
		shards = append(shards, delta.shards...)
		if delta.changesNodes {
			update.Nodes = full.Nodes
		}
	}
	if len(shards) > len(s.topology.Layouts)/2 {
		return full
	}
	if len(shards) > 0 {
		layouts := make([]topology.Layout, len(shards))
		for index, shard := range shards {
			layouts[index] = s.topology.Layouts[shard]
		}
		update.Layouts = &controlpb.LayoutChanges{Shards: shards, Layouts: controlpb.PackLayouts(layouts)}
	}
	return update
}

func encodeNodeSet(set mode.NodeSet) *controlpb.NodeSet {
	return &controlpb.NodeSet{Version: set.Version, Nodes: controlpb.ConvertIDs[uint32](set.Nodes)}
}

func encodeMode(state *mode.State) *controlpb.ModeState {
	var limits []*controlpb.LeaseLimit
	for _, limit := range state.LeaseLimits {
		limits = append(limits, &controlpb.LeaseLimit{Node: uint32(limit.Node), DurationNs: int64(limit.Duration)})
	}
	return &controlpb.ModeState{
		ActiveId: uint64(state.ActiveID), ConfirmedId: uint64(state.ConfirmedID), RelapseCount: uint32(state.RelapseCount),
		Maintenance: state.Maintenance, LeaseLimits: limits,
		Sets: []*controlpb.NodeSet{encodeNodeSet(state.Sets[0]), encodeNodeSet(state.Sets[1])},
	}
}

func decodeMode(stored *controlpb.ModeState) mode.State {
	state := mode.State{
		ActiveID: base.StateID(stored.GetActiveId()), ConfirmedID: base.StateID(stored.GetConfirmedId()),
		RelapseCount: int(stored.GetRelapseCount()), Maintenance: stored.GetMaintenance(),
	}
	for site, set := range stored.GetSets() {
		state.Sets[site%base.SiteCount] = mode.NodeSet{Version: set.Version, Nodes: controlpb.ConvertIDs[base.NodeID](set.Nodes)}
	}
	for _, limit := range stored.GetLeaseLimits() {
		state.LeaseLimits = append(state.LeaseLimits, mode.LeaseLimit{Node: base.NodeID(limit.Node), Duration: time.Duration(limit.DurationNs)})
	}
	if stored.GetPreviousLeaseNs() > 0 {
		state.LimitLeases(time.Duration(stored.PreviousLeaseNs))
	}
	return state
}
