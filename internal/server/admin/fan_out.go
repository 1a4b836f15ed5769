package admin

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/membudget"
	"github.com/puvela/twinkv/internal/core/topology"
)

// nodeCallTimeout is how long a silent node delays callStorageNodes. It exceeds sizeTimeout.
const nodeCallTimeout = 3 * time.Second

type nodeResult[Response any] struct {
	node  topology.Node
	value Response
	err   error
}

// connectionSize approximates the memory of a gRPC connection with TLS.
const connectionSize = 256 << 10

// callStorageNodes runs call concurrently for each storage node that is not removed, and returns the results in ID order.
func callStorageNodes[Response any](
	ctx context.Context, s *Service, current *topology.Topology, call func(context.Context, twinkvv1.AdminClient) (Response, error),
) (results []*nodeResult[Response]) {
	ctx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
	defer cancel()
	memory := membudget.Reservation{Budget: membudget.GetBudget(ctx)}
	defer memory.ReleaseAll()
	var calls sync.WaitGroup
	for _, node := range current.Nodes {
		if node.Role != topology.RoleStorage || node.State == topology.NodeRemoved {
			continue
		}
		result := &nodeResult[Response]{node: node}
		results = append(results, result)
		if !memory.TryAdd(connectionSize) {
			result.err = status.Error(codes.ResourceExhausted, "the asking node has no buffer memory free for the connection")
			continue
		}
		calls.Go(func() {
			connection, err := s.options.Peers.Dial(node.Addresses.GRPC)
			if err != nil {
				result.err = err
				return
			}
			defer connection.Close()
			result.value, result.err = call(ctx, twinkvv1.NewAdminClient(connection))
		})
	}
	calls.Wait()
	return results
}
