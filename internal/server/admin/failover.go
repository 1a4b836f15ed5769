package admin

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/node/maintenance"
)

// failoverService serves a node's participant.Participant.
type failoverService struct {
	failoverpb.UnimplementedRecoveryServer
	thread Thread
	node   *node.Node
	logger *slog.Logger
}

// Execute implements failoverpb.RecoveryServer.
func (s *failoverService) Execute(ctx context.Context, request *failoverpb.Request) (*failoverpb.Response, error) {
	// The operator's name in a request is the caller's own statement. This name is authenticated.
	request.Certificate = security.GetGRPCCaller(ctx).GetName()
	isRead := request.GetRead() != nil || request.GetSurvey() != nil || request.GetReadChanges() != nil || request.IsRemovedPartRead()
	if message := request.ProtoReflect(); request.Step != nil && !isRead {
		caller, _ := peer.FromContext(ctx)
		s.logger.Info("received a recovery step", "step",
			message.WhichOneof(message.Descriptor().Oneofs().ByName("step")).Name(),
			"certificate", request.Certificate, "remote_address", caller.Addr.String())
	}
	reply, err := awaitResult(ctx, s.thread, func(done func(failoverpb.Reply)) { s.node.SubmitRecovery(request, done) })
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	if errors.Is(reply.Err, failoverpb.ErrBallotTaken) {
		return nil, status.Error(codes.AlreadyExists, reply.Err.Error())
	}
	if errors.Is(reply.Err, failoverpb.ErrRevisionReserved) {
		return nil, status.Error(codes.Aborted, reply.Err.Error())
	}
	if reply.Err != nil {
		return nil, status.Error(codes.FailedPrecondition, reply.Err.Error())
	}
	if size := reply.Response.GetRemovedWrites().GetPartsSize(); size > 0 { // The caller has few requests in flight, so this paces it.
		workDuration := time.Duration(size) * time.Second / time.Duration(maintenance.ProcessorRate)
		if err := pauseBulkRead(ctx, s.thread, s.node, workDuration); err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
	}
	return reply.Response, nil
}
