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
)

// These are the measured costs of an export of removed writes at a node (journal/design/removed-writes-export.md).
const (
	removedByteDuration  = 2 * time.Nanosecond
	removedPieceDuration = 2 * time.Microsecond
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
	if request.IsRemovedPartRead() {
		if err := pauseBulkRead(ctx, s.thread, s.node, estimateReadDuration(reply.Response.RemovedWrites)); err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
	}
	return reply.Response, nil
}

// estimateReadDuration returns the processor time of reading and sending the parts of result, which several threads share.
func estimateReadDuration(result *failoverpb.RemovedWrites) (duration time.Duration) {
	for _, part := range result.GetParts() {
		duration += time.Duration(part.ComputeSize())*removedByteDuration + time.Duration(len(part.Pieces))*removedPieceDuration
	}
	return duration
}
