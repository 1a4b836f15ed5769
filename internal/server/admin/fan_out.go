package admin

import (
	"context"
	"sync"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
)

// nodeCallTimeout is how long a silent node delays callStorageNodes. It exceeds sizeTimeout.
const nodeCallTimeout = 3 * time.Second

type nodeResult[Response any] struct {
	node  topology.Node
	value Response
	err   error
}

// callStorageNodes runs call concurrently for each storage node that is not removed, and returns the results in ID order.
func callStorageNodes[Response any](
	ctx context.Context, s *Service, current *topology.Topology, call func(context.Context, twinkvv1.AdminClient) (Response, error),
) (results []*nodeResult[Response]) {
	ctx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, node := range current.Nodes {
		if node.Role != topology.RoleStorage || node.State == topology.NodeRemoved {
			continue
		}
		result := &nodeResult[Response]{node: node}
		results = append(results, result)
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
