// Package failoverrpc carries the requests of a failover.Coordinator to each failover.Participant over gRPC.
package failoverrpc

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/net/security"
)

// SubmitFunc passes a request to a node's Participant and waits for the reply.
type SubmitFunc func(context.Context, *failoverpb.Request) (failover.Reply, error)

type service struct {
	failoverpb.UnimplementedRecoveryServer
	submit SubmitFunc
	logger *slog.Logger
}

// RegisterService serves a node's Participant on server.
func RegisterService(server *grpc.Server, logger *slog.Logger, submit SubmitFunc) {
	failoverpb.RegisterRecoveryServer(server, &service{submit: submit, logger: logger})
}

func (s *service) Execute(ctx context.Context, request *failoverpb.Request) (*failoverpb.Response, error) {
	// The operator's name in a request is the caller's own statement. This record is authenticated.
	if message := request.ProtoReflect(); request.Step != nil && request.GetRead() == nil {
		caller, _ := peer.FromContext(ctx)
		s.logger.Info("received a recovery step", "step", message.WhichOneof(message.Descriptor().Oneofs().ByName("step")).Name(),
			"certificate", security.GetGRPCCaller(ctx).GetName(), "remote_address", caller.Addr.String())
	}
	reply, err := s.submit(ctx, request)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	if reply.Err != nil {
		return nil, status.Error(codes.FailedPrecondition, reply.Err.Error())
	}
	return reply.Response, nil
}

// NewCoordinator returns a Coordinator that starts from the gRPC addresses endpoints. Its calls fail
// once ctx has ended.
func NewCoordinator(ctx context.Context, endpoints rpc.Endpoints, operator string) *failover.Coordinator {
	if endpoints.TLS != nil {
		operator += " (certificate " + endpoints.TLS().Certificates[0].Leaf.Subject.CommonName + ")"
	}
	coordinator := &failover.Coordinator{Caller: grpcCaller{ctx, endpoints}, Operator: operator, GetWallTime: time.Now}
	for _, endpoint := range endpoints.Addresses {
		coordinator.Seeds = append(coordinator.Seeds, topology.Node{Addresses: topology.Addresses{GRPC: endpoint}})
	}
	return coordinator
}

type grpcCaller struct {
	ctx       context.Context
	endpoints rpc.Endpoints
}

func (c grpcCaller) CallNodes(nodes []topology.Node, request *failoverpb.Request, timeout time.Duration) []failover.Reply {
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	replies := make([]failover.Reply, len(nodes))
	var group sync.WaitGroup
	for i := range nodes {
		group.Go(func() { replies[i] = c.callNode(ctx, nodes[i].Addresses.GRPC, request) })
	}
	group.Wait()
	return replies
}

func (c grpcCaller) callNode(ctx context.Context, address string, request *failoverpb.Request) failover.Reply {
	connection, err := c.endpoints.Dial(address)
	if err != nil {
		return failover.Reply{Err: err}
	}
	defer connection.Close()
	response, err := failoverpb.NewRecoveryClient(connection).Execute(ctx, request)
	if status.Code(err) == codes.PermissionDenied {
		return failover.Reply{Err: fmt.Errorf("%w: %s", failover.ErrForbidden, status.Convert(err).Message())}
	}
	if err != nil {
		return failover.Reply{Err: errors.New(status.Convert(err).Message())}
	}
	return failover.Reply{Response: response}
}
