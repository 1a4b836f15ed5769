package admin

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// salvageService implements adminpb.SalvageServer on a storage node.
type salvageService struct {
	adminpb.UnimplementedSalvageServer
	admin *Service
}

// FindLosses implements adminpb.SalvageServer.
func (s *salvageService) FindLosses(ctx context.Context, _ *adminpb.FindLossesRequest) (*adminpb.FindLossesResponse, error) {
	losses, err := awaitResult(ctx, s.admin.thread, s.admin.node.FindLosses)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	response := &adminpb.FindLossesResponse{}
	for _, loss := range losses {
		described := &adminpb.ShardLoss{Shard: uint32(loss.Shard)}
		if loss.Refusal != nil {
			described.Refusal = loss.Refusal.Error()
		} else {
			described.Records, described.Plan = loss.Plan.Loss.DescribeRanges(), loss.Plan.Encode()
		}
		response.Losses = append(response.Losses, described)
	}
	return response, nil
}

// ConfirmLoss implements adminpb.SalvageServer. Nothing is dropped unless the audit event has committed.
func (s *salvageService) ConfirmLoss(
	ctx context.Context, request *adminpb.ConfirmLossRequest,
) (*adminpb.ConfirmLossResponse, error) {
	plan, err := kv.DecodeSalvagePlan(request.Plan)
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "plan of shard=%d: %v", request.Shard, err)
	}
	event := &controlpb.RecordSalvageRequest{Shard: request.Shard, Records: plan.Loss.DescribeRanges()}
	if _, err := s.admin.forwardOperation(ctx, event); err != nil {
		return nil, err
	}
	var refusal error
	err = s.admin.thread.Call(ctx, func() { refusal = s.admin.node.ProposeSalvage(base.ShardID(request.Shard), &plan) })
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	if refusal != nil {
		return nil, status.Error(codes.FailedPrecondition, refusal.Error())
	}
	return &adminpb.ConfirmLossResponse{}, nil
}
