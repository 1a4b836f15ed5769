package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/shardmap"
	"github.com/puvela/twinkv/internal/ops/backup/backuppb"
	"github.com/puvela/twinkv/internal/storage/disk"
)

const (
	// responseTimeout is how long a node may be silent before the export moves to another.
	responseTimeout = 15 * time.Second
	// minMapAge limits how often failures refresh the shard map.
	minMapAge = time.Second
)

// Source gives access to the cluster to copy.
type Source struct {
	FetchShardMap func(context.Context) (*twinkvv1.ShardMap, error)
	Dial          func(address string) (*grpc.ClientConn, error)
}

type exporter struct {
	Source
	Options
	directory disk.FS
	limiter   *rate.Limiter

	mutex       sync.Mutex // Guards the fields below.
	topology    *topology.Topology
	fetchedAt   time.Time
	connections map[base.NodeID]*grpc.ClientConn
	// failedAt orders the attempts, so that a silent node does not delay each of its shards.
	failedAt map[base.NodeID]time.Time
}

// Create copies the cluster into directory, which must be empty.
func Create(ctx context.Context, source Source, directory disk.FS, options Options) (*Summary, error) {
	if names, err := directory.ListFiles(); err != nil {
		return nil, err
	} else if len(names) > 0 {
		return nil, fmt.Errorf("the directory is not empty: it holds %q", names[0])
	}
	e := &exporter{
		Source: source, Options: options, directory: directory, limiter: options.makeLimiter(),
		connections: map[base.NodeID]*grpc.ClientConn{}, failedAt: map[base.NodeID]time.Time{},
	}
	defer func() {
		for _, connection := range e.connections {
			_ = connection.Close()
		}
	}()
	m := &manifest{Summary: Summary{FormatVersion: FormatVersion, StartedAt: time.Now().UTC()}}
	if err := e.refreshTopology(ctx); err != nil {
		return nil, err
	}
	m.ClusterID, m.Generation = fmt.Sprintf("%016x", e.topology.ClusterID), uint32(e.topology.Generation)
	m.ShardCount, m.Shards = len(e.topology.Layouts), make([]shardEntry, len(e.topology.Layouts))
	err := options.runShards(ctx, "copied", m.ShardCount, func(ctx context.Context, shard int) (Totals, error) {
		err := options.retryAttempts(ctx, func() (isRetryable bool, err error) {
			m.Shards[shard], isRetryable, err = e.exportShard(ctx, shard)
			return isRetryable, err
		})
		return m.Shards[shard].Totals, err
	})
	if err != nil {
		return nil, err
	}
	m.FinishedAt, m.Totals = time.Now().UTC(), m.computeTotals()
	return &m.Summary, writeManifest(directory, m)
}

var errGenerationChanged = errors.New("the cluster was promoted or replaced during the backup")

func (e *exporter) refreshTopology(ctx context.Context) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if time.Since(e.fetchedAt) < minMapAge {
		return nil
	}
	message, err := e.FetchShardMap(ctx)
	if e.fetchedAt = time.Now(); err != nil {
		return err
	}
	next, err := shardmap.DecodeTopology(message)
	if err != nil {
		return err
	}
	if e.topology != nil && (next.ClusterID != e.topology.ClusterID || next.Generation != e.topology.Generation) {
		return errGenerationChanged
	}
	e.topology = next
	return nil
}

// listCandidates returns the shard's nodes in layout order, with those that failed recently last.
func (e *exporter) listCandidates(shard int) (*topology.Topology, []base.NodeID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var healthy, failed []base.NodeID
	for _, id := range e.topology.Layouts[shard] {
		if e.topology.FindNode(id) == nil {
			continue
		} else if time.Since(e.failedAt[id]) > time.Minute {
			healthy = append(healthy, id)
		} else {
			failed = append(failed, id)
		}
	}
	return e.topology, append(healthy, failed...)
}

// exportShard asks each node of the shard once. Only the leader accepts.
func (e *exporter) exportShard(ctx context.Context, shard int) (entry shardEntry, isRetryable bool, err error) {
	current, candidates := e.listCandidates(shard)
	failure := errors.New("no node exported it")
	for _, id := range candidates {
		node := current.FindNode(id)
		request := &backuppb.ExportShardRequest{ClusterId: uint64(current.ClusterID), Generation: uint32(current.Generation), Shard: uint32(shard)}
		if entry, err = e.exportFromNode(ctx, node, request); err == nil {
			return entry, false, nil
		}
		if code := status.Code(err); ctx.Err() != nil || code != codes.Unavailable && code != codes.Canceled {
			return entry, false, fmt.Errorf("node=%s: %w", node.Name, err)
		}
		failure = fmt.Errorf("%w; node=%s: %w", failure, node.Name, err)
	}
	if err := e.refreshTopology(ctx); errors.Is(err, errGenerationChanged) {
		return entry, false, err
	}
	return entry, true, failure
}

func (e *exporter) exportFromNode(ctx context.Context, node *topology.Node, request *backuppb.ExportShardRequest) (shardEntry, error) {
	connection, err := e.getConnection(node)
	if err != nil {
		return shardEntry{}, err
	}
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(responseTimeout, func() {
		cancel()
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.failedAt[node.ID] = time.Now()
	})
	defer timer.Stop()
	stream, err := backuppb.NewBackupClient(connection).ExportShard(callContext, request)
	if err != nil {
		return shardEntry{}, err
	}
	return writeShardFile(e.directory, int(request.Shard), func() (*backuppb.ExportShardResponse, error) {
		timer.Reset(responseTimeout)
		response, err := stream.Recv()
		if timer.Stop(); err != nil {
			return nil, err
		}
		return response, e.limiter.WaitN(ctx, proto.Size(response))
	})
}

func (e *exporter) getConnection(node *topology.Node) (connection *grpc.ClientConn, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if connection = e.connections[node.ID]; connection == nil {
		if connection, err = e.Dial(node.Addresses.GRPC); err == nil {
			e.connections[node.ID] = connection
		}
	}
	return connection, err
}
