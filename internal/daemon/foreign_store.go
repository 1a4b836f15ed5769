package daemon

import (
	"context"
	"fmt"
	"io"
	"math"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/consensus"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/wal"
)

// clusterQueryTimeout delays a start only if no node of the site serves the store's cluster, and most are silent.
const clusterQueryTimeout = 2 * time.Second

// checkLogOwner refuses the store of another process or cluster. It changes no file, so it must precede the
// ballast, the storage engine and the recovery of the log, which all do.
func (p *Process) checkLogOwner(ctx context.Context, log disk.FS) error {
	owner := p.readLogOwner(log)
	if err := owner.CheckNodeID(p.Self.ID); err != nil || owner.ClusterID == 0 {
		return err
	}
	return p.checkClusterID(ctx, owner.ClusterID)
}

// readLogOwner reads log up to the first batch that names a cluster. Every checkpoint starts with one.
func (p *Process) readLogOwner(log disk.FS) (owner datadir.LogOwner) {
	decodeOwner := node.DecodeLogOwner
	if p.Self.Role == topology.RoleController {
		decodeOwner = consensus.DecodeLogOwner
	}
	file, err := wal.Open(log, wal.Options{ReadOnly: true}, func(_ base.LogSequence, payload []byte) error {
		if found := decodeOwner(payload); found.NodeID != 0 {
			owner = found
		}
		if owner.ClusterID != 0 {
			return io.EOF
		}
		return nil
	})
	if err == nil { // The machine reports a damaged log when it opens it.
		_ = file.Close()
	}
	return owner
}

// checkClusterID fails if most of the site's other storage nodes serve another cluster than storedID. A cluster
// file has no cluster ID, so only they can tell two clusters of one name apart. A node answers only after a
// controller leader has sent it the topology, so one that runs on a foreign store cannot exclude the others.
func (p *Process) checkClusterID(ctx context.Context, storedID base.ClusterID) error {
	ctx, cancel := context.WithTimeout(ctx, clusterQueryTimeout)
	defer cancel()
	nodes := p.Cluster.GetNodes()
	answers, peerCount := make(chan base.ClusterID, len(nodes)), 0
	for _, other := range nodes {
		if other.Role == topology.RoleStorage && other.Site == p.Self.Site && other.ID != p.Self.ID {
			peerCount++
			go func() { answers <- p.queryClusterID(ctx, other.Addresses.GRPC) }()
		}
	}
	for unknownCount, foreignCount := 0, 0; 2*unknownCount < peerCount; {
		switch servedID := <-answers; servedID {
		case storedID:
			return nil
		case 0:
			unknownCount++
		default:
			foreignCount++
			if 2*foreignCount > peerCount {
				return fmt.Errorf("%s belongs to another cluster: it has cluster ID=%016x, and this site serves %016x",
					p.Self.DataDirectory, storedID, servedID)
			}
		}
	}
	return nil
}

// queryClusterID returns the cluster that the storage node at address serves, or zero.
func (p *Process) queryClusterID(ctx context.Context, address string) base.ClusterID {
	connection, err := p.getEndpoints().Dial(address)
	if err != nil {
		return 0
	}
	defer connection.Close()
	// The highest generation keeps the placement out of the response. A failed call returns a nil response.
	request := &twinkvv1.GetShardMapRequest{Generation: math.MaxUint32}
	response, _ := twinkvv1.NewKVClient(connection).GetShardMap(ctx, request)
	return base.ClusterID(response.GetClusterId())
}

// getEndpoints returns the means to connect to the gRPC address of any process of the cluster.
func (p *Process) getEndpoints() rpc.Endpoints {
	return rpc.Endpoints{TLS: p.Credentials.GetConfigSource(), AllowPlaintext: p.Cluster.Security.AllowPlaintext}
}
