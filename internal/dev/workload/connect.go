package workload

import (
	"context"
	"fmt"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/net/rpc"
)

const (
	maxConnectionCount = 50_000
	maxClientCount     = 8
)

// Pool is a set of connected clients.
type Pool struct {
	Clients []Client
	// ConnectionCount is the number of connections once every node of the primary site gets requests.
	ConnectionCount int
	closers         []func()
	endpoints       rpc.Endpoints
	// requestedConnectionCount is the argument of Connect.
	requestedConnectionCount int
	// primaryNodes are the active storage nodes of the primary site.
	primaryNodes []*twinkvv1.NodeStatus
}

// ValidateConnectionCount checks an argument for Connect.
func ValidateConnectionCount(count int) error {
	if count < 0 || count > maxConnectionCount {
		return fmt.Errorf("--connections=%d: must be from 0 to %d", count, maxConnectionCount)
	}
	return nil
}

// Connect returns clients that together spread their requests over at least connectionCount connections,
// with the same number, at least one, to each storage node of the primary site.
func Connect(ctx context.Context, endpoints rpc.Endpoints, connectionCount int) (*Pool, error) {
	status, _, err := rpc.FetchStatus(ctx, endpoints)
	if err != nil {
		return nil, err
	}
	pool := &Pool{endpoints: endpoints, requestedConnectionCount: connectionCount}
	for _, node := range status.Nodes {
		if node.Site == status.PrimarySite && node.Role == "storage" && node.State == "active" {
			pool.primaryNodes = append(pool.primaryNodes, node)
		}
	}
	nodeCount := len(pool.primaryNodes)
	perNode := max(1, (connectionCount+nodeCount-1)/max(1, nodeCount))
	pool.ConnectionCount = perNode * nodeCount
	clientCount := min(perNode, maxClientCount)
	for index := range clientCount {
		connected, err := client.Connect(ctx, client.Options{
			Endpoints: endpoints.Addresses, GetTLSConfig: endpoints.TLS, AllowPlaintext: endpoints.AllowPlaintext,
			ConnectionsPerNode: (perNode + index) / clientCount,
		})
		if err != nil {
			pool.Close()
			return nil, err
		}
		pool.Clients, pool.closers = append(pool.Clients, connected), append(pool.closers, connected.Close)
	}
	return pool, nil
}

// Close closes every client.
func (p *Pool) Close() {
	for _, closeClient := range p.closers {
		closeClient()
	}
}
