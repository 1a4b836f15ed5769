package admin

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/net/security"
)

// outcome is the response of every RPC that changes the cluster.
type outcome = twinkvv1.OperationResponse

// getActor returns the name under which the audit log records a caller.
func getActor(ctx context.Context) string {
	if caller, found := peer.FromContext(ctx); found {
		if name := security.GetGRPCCaller(ctx).GetName(); name != "" {
			return name + "@" + caller.Addr.String()
		}
		return caller.Addr.String()
	}
	return "local"
}

// forwardRequest passes request to the controller leader through the node's agent, and waits for the response.
func forwardRequest[Response proto.Message](ctx context.Context, s *Service, request proto.Message) (Response, error) {
	type reply struct {
		response proto.Message
		err      error
	}
	actor, certificateName := getActor(ctx), security.GetGRPCCaller(ctx).GetName()
	result, err := awaitResult(ctx, s.thread, func(done func(reply)) {
		s.node.GetAgent().SubmitCallerRequest(actor, certificateName, request, func(response proto.Message, err error) {
			done(reply{response, err})
		})
	})
	response, hasExpectedType := result.response.(Response)
	switch {
	case err != nil && ctx.Err() != nil:
		return response, status.FromContextError(ctx.Err()).Err()
	case err != nil:
		return response, status.Error(codes.Unavailable, err.Error())
	case result.err == nil && !hasExpectedType:
		return response, status.Errorf(codes.Internal, "the controller answered with %T, expected %T",
			result.response, response)
	default:
		return response, result.err
	}
}

func (s *Service) forwardOperation(ctx context.Context, request proto.Message) (*outcome, error) {
	return forwardRequest[*outcome](ctx, s, request)
}

// GetStatus adds the notices itself, because the controller leader may run an earlier binary.
func (s *Service) GetStatus(ctx context.Context, request *twinkvv1.GetStatusRequest) (*twinkvv1.Status, error) {
	current, err := forwardRequest[*twinkvv1.Status](ctx, s, request)
	if err != nil {
		return nil, err
	}
	current = proto.CloneOf(current) // The agent may retain the response.
	current.Notices = controlpb.ListNotices(current)
	return current, nil
}

// The following methods of twinkvv1.AdminServer only forward their request.

func (s *Service) FinalizeUpgrade(ctx context.Context, request *twinkvv1.FinalizeUpgradeRequest) (*outcome, error) {
	return s.forwardOperation(ctx, request)
}

func (s *Service) GetHistory(
	ctx context.Context, request *twinkvv1.GetHistoryRequest,
) (*twinkvv1.GetHistoryResponse, error) {
	return forwardRequest[*twinkvv1.GetHistoryResponse](ctx, s, request)
}

func (s *Service) AddNode(ctx context.Context, request *twinkvv1.AddNodeRequest) (*outcome, error) {
	return s.forwardOperation(ctx, request)
}

func (s *Service) DrainNode(ctx context.Context, request *twinkvv1.DrainNodeRequest) (*outcome, error) {
	return s.forwardOperation(ctx, request)
}

func (s *Service) RemoveNode(ctx context.Context, request *twinkvv1.RemoveNodeRequest) (*outcome, error) {
	return s.forwardOperation(ctx, request)
}

func (s *Service) PlaceShards(ctx context.Context, request *twinkvv1.PlaceShardsRequest) (*outcome, error) {
	if err := checkSalvageCaller(ctx); err != nil && len(request.LostRecords) > 0 {
		return nil, err
	}
	return s.forwardOperation(ctx, request)
}

func (s *Service) RetireNodes(ctx context.Context, request *twinkvv1.RetireNodesRequest) (*outcome, error) {
	return s.forwardOperation(ctx, request)
}

func (s *Service) SetMaintenance(ctx context.Context, request *twinkvv1.SetMaintenanceRequest) (*outcome, error) {
	return s.forwardOperation(ctx, request)
}

func (s *Service) RecoverControllers(ctx context.Context, request *twinkvv1.RecoverControllersRequest) (*outcome, error) {
	return s.forwardOperation(ctx, request)
}

func (s *Service) ForceAsync(ctx context.Context, request *twinkvv1.ForceAsyncRequest) (*outcome, error) {
	return s.forwardOperation(ctx, request)
}

func (s *Service) UpdateSettings(ctx context.Context, request *twinkvv1.UpdateSettingsRequest) (*outcome, error) {
	if name := security.GetGRPCCaller(ctx).GetName(); name != "" && slices.Contains(request.Settings.GetRevokedNames(), name) {
		return nil, status.Errorf(codes.InvalidArgument, "name=%q is that of the caller's certificate; use another operator's", name)
	}
	return s.forwardOperation(ctx, request)
}

func (s *Service) Switchover(ctx context.Context, request *twinkvv1.SwitchoverRequest) (*outcome, error) {
	return s.forwardOperation(ctx, request)
}

func (s *Service) Rejoin(ctx context.Context, request *twinkvv1.RejoinRequest) (*outcome, error) {
	return s.forwardOperation(ctx, request)
}

func (s *Service) ConfirmNoPromotion(ctx context.Context, request *twinkvv1.ConfirmNoPromotionRequest) (*outcome, error) {
	return s.forwardOperation(ctx, request)
}

func (s *Service) TrustDisk(ctx context.Context, request *twinkvv1.TrustDiskRequest) (*outcome, error) {
	return s.forwardOperation(ctx, request)
}

func (s *Service) RecordBackupEvent(ctx context.Context, request *twinkvv1.RecordBackupEventRequest) (*outcome, error) {
	return s.forwardOperation(ctx, request)
}

func (s *Service) RecordExport(ctx context.Context, request *twinkvv1.RecordExportRequest) (*outcome, error) {
	return s.forwardOperation(ctx, request)
}

func (s *Service) RecordApply(ctx context.Context, request *twinkvv1.RecordApplyRequest) (*outcome, error) {
	return s.forwardOperation(ctx, request)
}

func (s *Service) RecordConflicts(ctx context.Context, request *twinkvv1.RecordConflictsRequest) (*outcome, error) {
	return s.forwardOperation(ctx, request)
}

func (s *Service) AcceptLoss(ctx context.Context, request *twinkvv1.AcceptLossRequest) (*outcome, error) {
	return s.forwardOperation(ctx, request)
}

func (s *Service) CheckPurge(ctx context.Context, request *twinkvv1.CheckPurgeRequest) (*outcome, error) {
	return s.forwardOperation(ctx, request)
}
