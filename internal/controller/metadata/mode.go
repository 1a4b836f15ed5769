package metadata

import (
	"time"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

// EncodeNodeSet converts set.
func EncodeNodeSet(set mode.NodeSet) *controlpb.NodeSet {
	return &controlpb.NodeSet{Version: set.Version, Nodes: controlpb.ConvertIDs[uint32](set.Nodes)}
}

// EncodeGuardedSet returns the node set of site as its members store it.
func EncodeGuardedSet(state *mode.State, site base.SiteID) *controlpb.NodeSet {
	set := EncodeNodeSet(state.Sets[site])
	if len(set.Nodes) > 0 && state.Guard != (mode.Guard{}) {
		set.Guard, set.GuardedAfterId = encodeGuard(state.Guard), uint64(state.ActiveID)
	}
	return set
}

func encodeGuard(guard mode.Guard) *controlpb.AsyncGuard {
	if guard == (mode.Guard{}) {
		return nil
	}
	return &controlpb.AsyncGuard{Manual: guard.IsManual, ArbiterAddress: guard.ArbiterAddress, ArbiterId: guard.ArbiterID}
}

func decodeGuard(stored *controlpb.AsyncGuard) mode.Guard {
	return mode.Guard{
		IsManual: stored.GetManual(), ArbiterAddress: stored.GetArbiterAddress(), ArbiterID: stored.GetArbiterId(),
	}
}

// EncodeMode converts state.
func EncodeMode(state *mode.State) *controlpb.ModeState {
	var limits []*controlpb.LeaseLimit
	for _, limit := range state.LeaseLimits {
		limits = append(limits, &controlpb.LeaseLimit{Node: uint32(limit.Node), DurationNs: int64(limit.Duration)})
	}
	var previousGuards []*controlpb.AsyncGuard
	for _, guard := range state.PreviousGuards {
		previousGuards = append(previousGuards, encodeGuard(guard))
	}
	var sets []*controlpb.NodeSet
	for site, set := range state.Sets {
		sets = append(sets, EncodeNodeSet(set))
		sets[site].Confirmed = set.IsConfirmed
	}
	return &controlpb.ModeState{
		ActiveId: uint64(state.ActiveID), ConfirmedId: uint64(state.ConfirmedID),
		UnplannedAsyncCount: uint32(state.UnplannedAsyncCount),
		Maintenance:         state.Maintenance, LeaseLimits: limits,
		Sets:  sets,
		Guard: encodeGuard(state.Guard), PreviousGuards: previousGuards, ForcedId: uint64(state.ForcedID),
		ProposedSyncId: uint64(state.ProposedSyncID), RequiredAsyncId: uint64(state.RequiredAsyncID),
		BarrierPending: state.IsBarrierPending, CompleteBarrierId: uint64(state.CompleteBarrierID),
	}
}

// DecodeMode is the inverse of EncodeMode.
func DecodeMode(stored *controlpb.ModeState) mode.State {
	state := mode.State{
		ActiveID: base.StateID(stored.GetActiveId()), ConfirmedID: base.StateID(stored.GetConfirmedId()),
		UnplannedAsyncCount: int(stored.GetUnplannedAsyncCount()), Maintenance: stored.GetMaintenance(),
		Guard: decodeGuard(stored.GetGuard()), ForcedID: base.StateID(stored.GetForcedId()),
		ProposedSyncID: base.StateID(stored.GetProposedSyncId()), RequiredAsyncID: base.StateID(stored.GetRequiredAsyncId()),
		IsBarrierPending: stored.GetBarrierPending(), CompleteBarrierID: base.StateID(stored.GetCompleteBarrierId()),
	}
	for _, guard := range stored.GetPreviousGuards() {
		state.PreviousGuards = append(state.PreviousGuards, decodeGuard(guard))
	}
	for site, set := range stored.GetSets() {
		nodes := controlpb.ConvertIDs[base.NodeID](set.Nodes)
		state.Sets[site%base.SiteCount] = mode.NodeSet{Version: set.Version, Nodes: nodes, IsConfirmed: set.Confirmed}
	}
	for _, limit := range stored.GetLeaseLimits() {
		state.LeaseLimits = append(state.LeaseLimits,
			mode.LeaseLimit{Node: base.NodeID(limit.Node), Duration: time.Duration(limit.DurationNs)})
	}
	if stored.GetPreviousLeaseNs() > 0 {
		state.LimitLeases(time.Duration(stored.PreviousLeaseNs))
	}
	return state
}
