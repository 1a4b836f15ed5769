// Package failoverclient carries the requests of a failover.Coordinator to each participant.Participant over gRPC.
package failoverclient

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/arbiter/arbiterpb"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/net/resolve"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/server/arbiterrpc"
)

// NewCoordinator returns a Coordinator that starts from the gRPC addresses endpoints. Its calls fail
// once ctx has ended.
func NewCoordinator(ctx context.Context, endpoints rpc.Endpoints, operator string) *failover.Coordinator {
	if endpoints.TLS != nil {
		operator = failoverpb.FormatOperator(operator, endpoints.TLS().Certificates[0].Leaf.Subject.CommonName)
	}
	coordinator := &failover.Coordinator{Caller: &grpcCaller{ctx: ctx, endpoints: endpoints}, Operator: operator, GetWallTime: time.Now}
	coordinator.Sleep = func(duration time.Duration) error {
		select {
		case <-time.After(duration):
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	coordinator.RunConcurrently = func(tasks []func()) {
		var group sync.WaitGroup
		for _, task := range tasks {
			group.Go(task)
		}
		group.Wait()
	}
	coordinator.CallArbiter = func(address string, request *arbiterpb.Request) (*arbiterpb.State, error) {
		return arbiterrpc.SendRequest(ctx, endpoints, address, request)
	}
	coordinator.IsNodeStopped = isStoppedLocally
	coordinator.IsAddressExclusive = func(node topology.Node) bool { return topology.IsLoopbackAddress(node.Addresses.GRPC) }
	for _, endpoint := range endpoints.Addresses {
		coordinator.Seeds = append(coordinator.Seeds, topology.Node{Addresses: topology.Addresses{GRPC: endpoint}})
	}
	return coordinator
}

// isStoppedLocally reports whether node belongs to this machine, and no process listens on its address. It sends no packet,
// because a firewall refuses a connection just as a host without the process does. Only a loopback address shows the machine:
// with net.ipv4.ip_nonlocal_bind, the bind to any other address succeeds.
func isStoppedLocally(node topology.Node) bool {
	if !topology.IsLoopbackAddress(node.Addresses.GRPC) {
		return false
	}
	listener, err := resolve.Default.Listen(node.Addresses.GRPC)
	return err == nil && listener.Close() == nil
}

type grpcCaller struct {
	ctx       context.Context
	endpoints rpc.Endpoints
	// idleConnections has, by address, those whose last request satisfies reusesConnection.
	mutex           sync.Mutex
	idleConnections map[string][]*grpc.ClientConn
}

// reusesConnection reports whether one run sends thousands of requests of this kind.
func reusesConnection(request *failoverpb.Request) bool {
	return request.GetReapply() != nil || request.IsRemovedPartRead()
}

// takeConnection dials again for any other request, which must not wait for the backoff of a node that has restarted.
func (c *grpcCaller) takeConnection(address string, request *failoverpb.Request) (*grpc.ClientConn, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if idle := c.idleConnections[address]; len(idle) > 0 && reusesConnection(request) {
		c.idleConnections[address] = idle[1:]
		return idle[0], nil
	}
	return c.endpoints.Dial(address)
}

// releaseConnection closes connection, at the latest when c.ctx ends.
func (c *grpcCaller) releaseConnection(address string, connection *grpc.ClientConn, isReusable bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !isReusable || c.ctx.Err() != nil {
		_ = connection.Close() // Its call has ended.
		return
	}
	if c.idleConnections == nil {
		c.idleConnections = map[string][]*grpc.ClientConn{}
		context.AfterFunc(c.ctx, c.closeIdleConnections)
	}
	c.idleConnections[address] = append(c.idleConnections[address], connection)
}

func (c *grpcCaller) closeIdleConnections() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, connections := range c.idleConnections {
		for _, connection := range connections {
			_ = connection.Close() // It has no call.
		}
	}
	clear(c.idleConnections)
}

func (c *grpcCaller) CallNodes(
	nodes []topology.Node, request *failoverpb.Request, timeout time.Duration,
) []failoverpb.Reply {
	addresses := make([]string, len(nodes))
	for i := range nodes {
		addresses[i] = nodes[i].Addresses.GRPC
	}
	resolve.Default.Preload(c.ctx, addresses) // A slow name server must not make a node count as absent.
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	replies := make([]failoverpb.Reply, len(nodes))
	var group sync.WaitGroup
	for i := range nodes {
		group.Go(func() { replies[i] = c.callNode(ctx, addresses[i], request) })
	}
	group.Wait()
	return replies
}

func (c *grpcCaller) callNode(ctx context.Context, address string, request *failoverpb.Request) failoverpb.Reply {
	connection, err := c.takeConnection(address, request)
	if err != nil {
		return failoverpb.Reply{Err: fmt.Errorf("%w: %w", failover.ErrAddressRefused, err)}
	}
	response, err := failoverpb.NewRecoveryClient(connection).Execute(ctx, request)
	c.releaseConnection(address, connection, err == nil && reusesConnection(request))
	if status.Code(err) == codes.PermissionDenied {
		return failoverpb.Reply{Err: fmt.Errorf("%w: %s", failover.ErrForbidden, status.Convert(err).Message())}
	}
	if status.Code(err) == codes.Aborted {
		return failoverpb.Reply{Err: failoverpb.ErrRevisionReserved}
	}
	if status.Code(err) == codes.AlreadyExists {
		return failoverpb.Reply{Err: failoverpb.ErrBallotTaken}
	}
	if status.Code(err) == codes.DeadlineExceeded {
		return failoverpb.Reply{Err: fmt.Errorf("no answer before the timeout, so the node's disk, process or network may be stalled: %s",
			status.Convert(err).Message())}
	}
	if err != nil {
		return failoverpb.Reply{Err: errors.New(status.Convert(err).Message())}
	}
	return failoverpb.Reply{Response: response}
}
