package metadata

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/mode"
	"github.com/puvela/twinkv/internal/protocol/placement"
)

// Spec is the cluster file's description of a cluster.
type Spec struct {
	Nodes        []topology.Node
	SiteNames    [base.SiteCount]string
	PrimarySite  base.SiteID
	ShardCount   int
	ScatterWidth int
	Settings     topology.Settings
}

// MakeSecondarySet returns the first node set of the secondary site.
func (s *Spec) MakeSecondarySet() mode.NodeSet {
	set := mode.NodeSet{Version: 1}
	for _, node := range placement.ListStorageNodes(s.Nodes, s.PrimarySite.GetOther()) {
		set.Nodes = append(set.Nodes, node.ID)
	}
	slices.Sort(set.Nodes)
	return set
}

// MakeBootstrapState returns the first state of a new cluster, which is in sync mode.
func (s *Spec) MakeBootstrapState(
	id base.ClusterID, clusterVersion version.Version, createdAt time.Time,
) *controlpb.ClusterState {
	compareIDs := func(a, b topology.Node) int { return cmp.Compare(a.ID, b.ID) }
	initial := &topology.Topology{
		ClusterID: id, Generation: 1, Version: 1,
		PrimarySite: s.PrimarySite, SiteNames: s.SiteNames, ClusterVersion: clusterVersion,
		Nodes:   slices.SortedFunc(slices.Values(s.Nodes), compareIDs),
		Layouts: placement.PlanBootstrap(s.Nodes, s.PrimarySite, s.ShardCount, s.ScatterWidth),
	}
	modeState := &mode.State{ActiveID: base.InitialStateID, ConfirmedID: base.InitialStateID}
	modeState.Sets[s.PrimarySite.GetOther()] = s.MakeSecondarySet()
	settings := s.Settings
	if clusterVersion >= version.V6 {
		settings.FeedVersion6Epoch = base.InitialStateID.GetFirstEpoch()
	}
	state := s.makeState(initial, controlpb.EncodeSettings(settings), modeState, &twinkvv1.AuditEvent{
		Time: timestamppb.New(createdAt), Kind: controlpb.EventMode, StateId: uint64(base.InitialStateID),
		Mode: base.ModeSync.String(), Generation: 1, Actor: ControllerActor, Detail: "the cluster was created",
		Action: twinkvv1.AuditAction_AUDIT_ACTION_OTHER,
	})
	state.BootstrapLayouts = state.Layouts
	for _, record := range state.Nodes {
		record.Node.StoreSerial, record.StoreSerialUnused = 1, true
	}
	return state
}

// MakePromotedState returns the first state of the generation of promotion, whose decoded topology is promoted.
func (s *Spec) MakePromotedState(promoted *topology.Topology, promotion *controlpb.Promotion) *controlpb.ClusterState {
	modeState := &mode.State{ActiveID: base.StateID(promotion.Event.StateId)}
	event := proto.CloneOf(promotion.Event)
	event.CurrentStores = controlpb.ListCurrentStores(promoted.Nodes)
	state := s.makeState(promoted, promotion.Settings, modeState, event)
	state.Roles.AwaitingRejoin, state.FormerLayouts = true, promotion.FormerLayouts
	return state
}

func (s *Spec) makeState(
	current *topology.Topology, settings *twinkvv1.Settings, modeState *mode.State, event *twinkvv1.AuditEvent,
) *controlpb.ClusterState {
	state := &controlpb.ClusterState{
		ClusterId: uint64(current.ClusterID), Generation: uint32(current.Generation), SiteNames: current.SiteNames[:],
		ClusterVersion: uint32(current.ClusterVersion), ScatterWidth: uint32(s.ScatterWidth),
		StateIdGaps:     controlpb.EncodeStateIDGaps(current.StateIDGaps),
		TopologyVersion: current.Version, Layouts: controlpb.PackLayouts(current.Layouts),
		SettingsVersion: 1, Settings: settings, Mode: EncodeMode(modeState),
		Roles: &controlpb.SiteRoles{PrimarySite: uint32(current.PrimarySite)}, Audit: []*twinkvv1.AuditEvent{event},
	}
	if current.ClusterVersion >= version.V5 {
		var ledger losses.Ledger
		if event.Kind == controlpb.EventPromotion {
			ledger = ledger.AddPromotion(event)
		}
		state.Losses = ledger.Encode()
	}
	for index := range current.Nodes {
		state.Nodes = append(state.Nodes, &controlpb.NodeRecord{Node: controlpb.EncodeNode(&current.Nodes[index])})
	}
	return state
}

// CopyHistory adds the scatter width, the stores, the recovery numbers, ledger and audit, which it may modify, to next, the
// first state of a later generation. It copies no witness: the promotion has adopted each disk as it was, even a rolled-back one.
func (s *State) CopyHistory(next *controlpb.ClusterState, audit []*twinkvv1.AuditEvent, ledger losses.Ledger) {
	if next.Losses != nil {
		next.Losses = ledger.SelectBefore(next.Generation).Merge(losses.Decode(next.Losses)).Encode()
		next.Stores = s.copyStores(next)
	}
	isLater := func(event *twinkvv1.AuditEvent) bool { return event.Generation >= next.Generation }
	next.ScatterWidth, next.Audit = s.Stored.ScatterWidth, append(slices.DeleteFunc(audit, isLater), next.Audit...)
	if numbers := s.Stored.Promotion.ListServedNumbers(); len(numbers) > 0 {
		next.Promotion = &controlpb.PromotionState{ImportStores: make([]uint32, len(numbers)), ImportRecoveryNumbers: numbers}
	}
	for _, record := range next.Nodes {
		known := s.FindRecord(base.NodeID(record.Node.Spec.Id))
		if known == nil {
			continue
		}
		if record.Node.Spec.Role == controlpb.RoleController || record.Node.Spec.Site != next.Roles.PrimarySite {
			record.Node.StoreSerial = max(record.Node.StoreSerial, known.Node.StoreSerial)
		}
	}
}
