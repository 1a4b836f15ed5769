package leader

import (
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/admission"
	"github.com/puvela/twinkv/internal/controller/audit"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
)

// planOperation validates the request of actor. It returns the change, or nil if there is nothing to change, and the
// text for the operator and the audit log. An error has a gRPC status.
func (l *Leader) planOperation(request proto.Message, actor string) (*controlpb.Change, string, error) {
	if confirmation, isConfirmation := request.(*twinkvv1.ConfirmNoPromotionRequest); isConfirmation {
		return l.confirmNoPromotion(confirmation.ClusterName)
	}
	if recovery, isRecovery := request.(*twinkvv1.RecoverControllersRequest); isRecovery && !l.state.IsFenced() {
		return nil, "the controllers have a leader", l.checkClusterName(recovery.ClusterName)
	}
	if l.state.IsFenced() {
		return nil, "", status.Error(codes.FailedPrecondition,
			"this generation is fenced; run `twinkv dr promote` in the secondary site")
	}
	if !l.group.IsGenerationConfirmed() {
		// This may be the former primary site, where the action would be accepted and have no effect.
		return nil, "", status.Error(codes.FailedPrecondition, admission.ColdStartRefusal)
	}
	if err := checkOperationVersion(request, l.state.Topology.ClusterVersion); err != nil {
		return nil, "", err
	}
	switch request := request.(type) {
	case *twinkvv1.AddNodeRequest:
		return l.roster.AddNode(request.Node, request.SiteName)
	case *twinkvv1.DrainNodeRequest:
		return l.roster.DrainNode(request.Name, request.Cancel)
	case *twinkvv1.RemoveNodeRequest:
		return l.roster.RemoveNode(request.Name, request.ConfirmDataLoss)
	case *twinkvv1.RetireNodesRequest:
		return l.roster.RetireNodes(request.Names, request.Reason, request.ConfirmDataLoss)
	case *twinkvv1.TrustDiskRequest:
		return l.gate.TrustDisk(request)
	case *twinkvv1.FinalizeUpgradeRequest:
		return l.finalizeUpgrade(request)
	case *twinkvv1.PlaceShardsRequest:
		return l.recoveries.PlaceShards(request)
	case *twinkvv1.SetMaintenanceRequest:
		return l.setMaintenance(request.Enabled)
	case *twinkvv1.ForceAsyncRequest:
		return l.forceAsync(request.ClusterName)
	case *twinkvv1.UpdateSettingsRequest:
		return l.updateSettings(request.Settings)
	case *twinkvv1.SwitchoverRequest:
		return l.switchover.PlanStart(request.Site, l.buildStatus)
	case *twinkvv1.RejoinRequest:
		return l.promotion.AllowRejoin(request.ConfirmDataLoss)
	case *twinkvv1.RecordExportRequest:
		return l.losses.RecordExport(request)
	case *twinkvv1.RecordApplyRequest:
		return l.losses.RecordApply(request)
	case *twinkvv1.RecordConflictsRequest:
		return l.losses.RecordConflicts(request)
	case *twinkvv1.AcceptLossRequest:
		return l.losses.AcceptLoss(request, actor)
	case *twinkvv1.CheckPurgeRequest:
		return nil, "the store holds no missing write", l.losses.CheckPurge(request, l.buildStatus)
	case *controlpb.RecordSalvageRequest:
		return audit.PlanSalvageEvent(request)
	case *twinkvv1.RecordBackupEventRequest:
		return audit.PlanBackupEvent(request)
	default:
		return nil, "", status.Errorf(codes.Unimplemented, "unknown request type %T", request)
	}
}

func (l *Leader) setMaintenance(enabled bool) (*controlpb.Change, string, error) {
	next := l.state.Mode
	switch {
	case !enabled && !next.Maintenance && next.UnplannedAsyncCount > 0:
		next.UnplannedAsyncCount = 0
		return &controlpb.Change{Mode: metadata.EncodeMode(&next)}, "reset the wait before sync-recover", nil
	case next.Maintenance == enabled:
		return nil, fmt.Sprintf("maintenance is already set to %t", enabled), nil
	case l.state.Stored.Roles.SwitchoverSite != nil:
		return nil, "", status.Error(codes.FailedPrecondition, "a switchover is running")
	case enabled:
		next.Maintenance = true
		return &controlpb.Change{Mode: metadata.EncodeMode(&next)}, "started link maintenance", nil
	default:
		next.Maintenance, next.UnplannedAsyncCount = false, 0
		return &controlpb.Change{Mode: metadata.EncodeMode(&next)}, "ended link maintenance", nil
	}
}

func (l *Leader) confirmNoPromotion(clusterName string) (*controlpb.Change, string, error) {
	if err := l.checkClusterName(clusterName); err != nil {
		return nil, "", err
	}
	return l.gate.ColdStart.PlanConfirmation()
}

func (l *Leader) checkClusterName(clusterName string) error {
	if clusterName != l.options.ClusterName {
		return status.Errorf(codes.InvalidArgument, "cluster name=%.64q: this cluster is %q", clusterName, l.options.ClusterName)
	}
	return nil
}
