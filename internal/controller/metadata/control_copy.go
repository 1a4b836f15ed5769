package metadata

import (
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/version"
)

// GetCopy returns the control copy, which the caller must not modify, or nil below cluster version 5.
//
// Every storage node stores it. With the node's topology and settings, it has all that package reconstruction needs to
// replace the controllers. It omits what is large or changes often: the audit log, the witnesses and the admitted processes.
func (s *State) GetCopy() *controlpb.ClusterState { return s.controlCopy }

// updateCopy raises the version of the control copy if a change has modified its content.
func (s *State) updateCopy() {
	if next := s.buildCopy(); next != nil && (next.CopyVersion == 0 || !proto.Equal(next, s.controlCopy)) {
		s.Stored.CopyVersion++
		s.controlCopy, next.CopyVersion = next, s.Stored.CopyVersion
	}
}

func (s *State) buildCopy() *controlpb.ClusterState {
	stored := s.Stored
	if version.DecodeStored(stored.ClusterVersion) < version.V5 {
		return nil
	}
	next := &controlpb.ClusterState{
		Generation: stored.Generation, CopyVersion: stored.CopyVersion, ScatterWidth: stored.ScatterWidth,
		PromotionUnixNs: stored.PromotionUnixNs, Mode: stored.Mode, Roles: stored.Roles, Losses: stored.Losses, StateKey: stored.StateKey,
		Stores: proto.CloneOf(stored.Stores), AuditFacts: proto.CloneOf(stored.AuditFacts), Promotion: copyPromotion(stored.Promotion),
	}
	for _, record := range stored.Nodes {
		if record.Node.Spec.Role == controlpb.RoleStorage {
			next.Nodes = append(next.Nodes, &controlpb.NodeRecord{
				Node: &controlpb.Node{
					Spec: &twinkvv1.NodeSpec{Id: record.Node.Spec.Id}, StoreSerial: record.Node.StoreSerial, PromotableSerial: record.Node.PromotableSerial,
				},
				DiskId: record.DiskId, StoreSerialUnused: record.StoreSerialUnused, Retired: record.Retired, ReservedEpoch: record.ReservedEpoch,
				UnconfirmedRetirementId: record.UnconfirmedRetirementId, ConfirmedRetiredStore: record.ConfirmedRetiredStore,
				LocationId: record.LocationId, MoveStateId: record.MoveStateId, MinQuorumSize: record.MinQuorumSize,
			})
		}
	}
	return next
}

// copyPromotion has the lists by shard only while an import is unfinished. The topology has the recovery numbers otherwise.
func copyPromotion(state *controlpb.PromotionState) *controlpb.PromotionState {
	next := &controlpb.PromotionState{ExportWaived: state.GetExportWaived()}
	if len(state.GetUnimportedShards()) > 0 {
		next.Grants, next.UnimportedShards, next.ImportStores = state.Grants, state.UnimportedShards, state.ImportStores
		next.ImportRecoveryNumbers, next.PreviousRecoveryNumbers = state.ImportRecoveryNumbers, state.PreviousRecoveryNumbers
	}
	return next
}
