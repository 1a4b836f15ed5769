package salvage

import (
	"context"

	"google.golang.org/grpc"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/internal/storage/replicamerge"
)

// Surveyor reads the replicas of running nodes for an import, on one connection to each node.
type Surveyor struct {
	context     context.Context
	endpoints   rpc.Endpoints
	connections map[base.NodeID]*grpc.ClientConn
}

// NewSurveyor returns a Surveyor with the credentials of endpoints. The caller closes it.
func NewSurveyor(ctx context.Context, endpoints rpc.Endpoints) *Surveyor {
	return &Surveyor{context: ctx, endpoints: endpoints, connections: map[base.NodeID]*grpc.ClientConn{}}
}

// SurveyReplica is SurveySource for the replica of shard on node.
func (s *Surveyor) SurveyReplica(node *topology.Node, shard base.ShardID) (*replicamerge.Source, error) {
	if s.connections[node.ID] == nil {
		connection, err := s.endpoints.DialWithKeepalive(node.Addresses.GRPC)
		if err != nil {
			return nil, err
		}
		s.connections[node.ID] = connection
	}
	return SurveySource(RemoteNode{Context: s.context, Client: adminpb.NewSalvageClient(s.connections[node.ID])}, shard)
}

// Close closes the connections.
func (s *Surveyor) Close() {
	for _, connection := range s.connections {
		_ = connection.Close() // The connection has only been read.
	}
}
