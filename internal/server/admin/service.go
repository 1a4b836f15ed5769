// Package admin implements the Admin gRPC service of a storage node on top of its agent.
package admin

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/node/agent"
)

// CallFunc runs a function on the node's thread and waits for it.
type CallFunc func(ctx context.Context, run func(*agent.Agent)) error

// Service is the Admin service. It is safe for concurrent use.
type Service struct {
	twinkvv1.UnimplementedAdminServer
	call CallFunc
}

// NewService returns a Service that reaches the node's agent through call.
func NewService(call CallFunc) *Service { return &Service{call: call} }

// Register adds the service to server.
func (s *Service) Register(server *grpc.Server) { twinkvv1.RegisterAdminServer(server, s) }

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

func forwardRequest[Response proto.Message](ctx context.Context, s *Service, request proto.Message) (Response, error) {
	type outcome struct {
		response proto.Message
		err      error
	}
	var none Response
	actor, outcomes := getActor(ctx), make(chan outcome, 1)
	if err := s.call(ctx, func(nodeAgent *agent.Agent) {
		nodeAgent.SubmitAdmin(actor, request, func(response proto.Message, err error) { outcomes <- outcome{response, err} })
	}); err != nil {
		return none, status.Error(codes.Unavailable, err.Error())
	}
	select {
	case <-ctx.Done():
		return none, status.FromContextError(ctx.Err()).Err()
	case result := <-outcomes:
		response, matches := result.response.(Response)
		if result.err == nil && !matches {
			return none, status.Errorf(codes.Internal, "the controller answered with %T, expected %T", result.response, none)
		}
		return response, result.err
	}
}

// GetStatus implements the RPC.
func (s *Service) GetStatus(ctx context.Context, request *twinkvv1.GetStatusRequest) (*twinkvv1.Status, error) {
	return forwardRequest[*twinkvv1.Status](ctx, s, request)
}

// GetHistory implements the RPC.
func (s *Service) GetHistory(ctx context.Context, request *twinkvv1.GetHistoryRequest) (*twinkvv1.GetHistoryResponse, error) {
	return forwardRequest[*twinkvv1.GetHistoryResponse](ctx, s, request)
}

// ListShards adds the node's own copy of the layouts to the controller's list of lagging shards.
func (s *Service) ListShards(ctx context.Context, request *twinkvv1.ListShardsRequest) (*twinkvv1.ListShardsResponse, error) {
	response, err := forwardRequest[*twinkvv1.ListShardsResponse](ctx, s, request)
	if err != nil {
		return nil, err
	}
	var current *topology.Topology
	if err := s.call(ctx, func(nodeAgent *agent.Agent) { current = nodeAgent.GetTopology() }); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	if current == nil || len(current.Layouts) == 0 {
		return nil, status.Error(codes.Unavailable, "the node has not received the shard map from a controller")
	}
	response.Shards = slices.DeleteFunc(response.Shards, func(shard *twinkvv1.ShardStatus) bool { return int(shard.Shard) >= len(current.Layouts) })
	if !request.Lagging {
		all := make([]*twinkvv1.ShardStatus, len(current.Layouts))
		for index := range all {
			all[index] = &twinkvv1.ShardStatus{Shard: uint32(index)}
		}
		for _, shard := range response.Shards {
			all[shard.Shard] = shard
		}
		response.Shards = all
	}
	getName := func(id base.NodeID) string {
		if node := current.FindNode(id); node != nil {
			return node.Name
		}
		return ""
	}
	for _, shard := range response.Shards {
		layout := current.Layouts[shard.Shard]
		shard.Leader, shard.PrimaryVoter = getName(layout[topology.SlotLeader]), getName(layout[topology.SlotPrimaryVoter])
		shard.SecondaryVoter, shard.Learner = getName(layout[topology.SlotSecondaryVoter]), getName(layout[topology.SlotLearner])
	}
	return response, nil
}

// AddNode implements the RPC.
func (s *Service) AddNode(ctx context.Context, request *twinkvv1.AddNodeRequest) (*twinkvv1.OperationResponse, error) {
	return forwardRequest[*twinkvv1.OperationResponse](ctx, s, request)
}

// DrainNode implements the RPC.
func (s *Service) DrainNode(ctx context.Context, request *twinkvv1.DrainNodeRequest) (*twinkvv1.OperationResponse, error) {
	return forwardRequest[*twinkvv1.OperationResponse](ctx, s, request)
}

// RemoveNode implements the RPC.
func (s *Service) RemoveNode(ctx context.Context, request *twinkvv1.RemoveNodeRequest) (*twinkvv1.OperationResponse, error) {
	return forwardRequest[*twinkvv1.OperationResponse](ctx, s, request)
}

// PlaceShards implements the RPC.
func (s *Service) PlaceShards(ctx context.Context, request *twinkvv1.PlaceShardsRequest) (*twinkvv1.OperationResponse, error) {
	return forwardRequest[*twinkvv1.OperationResponse](ctx, s, request)
}

// RetireNodes implements the RPC.
func (s *Service) RetireNodes(ctx context.Context, request *twinkvv1.RetireNodesRequest) (*twinkvv1.OperationResponse, error) {
	return forwardRequest[*twinkvv1.OperationResponse](ctx, s, request)
}

// SetMaintenance implements the RPC.
func (s *Service) SetMaintenance(ctx context.Context, request *twinkvv1.SetMaintenanceRequest) (*twinkvv1.OperationResponse, error) {
	return forwardRequest[*twinkvv1.OperationResponse](ctx, s, request)
}

// UpdateSettings implements the RPC.
func (s *Service) UpdateSettings(ctx context.Context, request *twinkvv1.UpdateSettingsRequest) (*twinkvv1.OperationResponse, error) {
	return forwardRequest[*twinkvv1.OperationResponse](ctx, s, request)
}

// Switchover implements the RPC.
func (s *Service) Switchover(ctx context.Context, request *twinkvv1.SwitchoverRequest) (*twinkvv1.OperationResponse, error) {
	return forwardRequest[*twinkvv1.OperationResponse](ctx, s, request)
}

// Rejoin implements the RPC.
func (s *Service) Rejoin(ctx context.Context, request *twinkvv1.RejoinRequest) (*twinkvv1.OperationResponse, error) {
	return forwardRequest[*twinkvv1.OperationResponse](ctx, s, request)
}

// ConfirmNoPromotion implements the RPC.
func (s *Service) ConfirmNoPromotion(ctx context.Context, request *twinkvv1.ConfirmNoPromotionRequest) (*twinkvv1.OperationResponse, error) {
	return forwardRequest[*twinkvv1.OperationResponse](ctx, s, request)
}

// TrustDisk implements the RPC.
func (s *Service) TrustDisk(ctx context.Context, request *twinkvv1.TrustDiskRequest) (*twinkvv1.OperationResponse, error) {
	return forwardRequest[*twinkvv1.OperationResponse](ctx, s, request)
}
