package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/shardmap"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

const (
	// responseTimeout is how long a node may be silent before the call moves to another.
	responseTimeout = 15 * time.Second
	// minMapAge limits how often failures refresh the shard map.
	minMapAge = time.Second
)

// Cluster gives access to the source of a backup, or to the target of a restore.
type Cluster struct {
	FetchShardMap func(context.Context) (*twinkvv1.ShardMap, error)
	Dial          func(address string) (*grpc.ClientConn, error)
	// RecordEvent appends to the cluster's audit log, which needs the operator role.
	RecordEvent func(ctx context.Context, detail string) error
}

// runAudited calls run only after the audit log has recorded the start of operation, and then records its end.
func (c Cluster) runAudited(ctx context.Context, operation string, run func() (Totals, error)) error {
	if err := c.RecordEvent(ctx, "started "+operation); err != nil {
		return fmt.Errorf("record the start in the audit log: %w", err)
	}
	totals, err := run()
	detail := fmt.Sprintf("finished %s: %d keys, %d request IDs", operation, totals.KeyCount, totals.RequestCount)
	if err != nil {
		detail = "did not finish " + operation
	}
	if auditError := c.RecordEvent(context.WithoutCancel(ctx), detail); auditError != nil {
		return errors.Join(err, fmt.Errorf("%s, but the audit log lacks that event: %w", detail, auditError))
	}
	return err
}

// leaderFinder sends calls of the Backup service to shard leaders.
type leaderFinder struct {
	Cluster
	options Options

	mutex       sync.Mutex // Guards the fields below.
	topology    *topology.Topology
	fetchedAt   time.Time
	connections map[base.NodeID]*grpc.ClientConn
	// failedAt orders the attempts, so that a silent node does not delay each of its shards.
	failedAt map[base.NodeID]time.Time
}

// leaderAttempt is one call to one node.
type leaderAttempt struct {
	// ctx ends when silenceTimer fires, responseTimeout after the start unless the call resets it.
	ctx          context.Context
	silenceTimer *time.Timer
	client       adminpb.BackupClient
	target       *adminpb.ShardTarget
}

// newLeaderFinder fetches the shard map. The caller calls closeConnections.
func newLeaderFinder(ctx context.Context, cluster Cluster, options Options) (*leaderFinder, error) {
	f := &leaderFinder{
		Cluster: cluster, options: options,
		connections: map[base.NodeID]*grpc.ClientConn{}, failedAt: map[base.NodeID]time.Time{},
	}
	return f, f.refreshTopology(ctx)
}

func (f *leaderFinder) closeConnections() {
	for _, connection := range f.connections {
		_ = connection.Close()
	}
}

// callLeader tries the nodes of shard in rounds, until the leader accepts call or RetryTimeout has passed.
func (f *leaderFinder) callLeader(ctx context.Context, shard int, call func(*leaderAttempt) error) error {
	return f.options.retryAttempts(ctx, func() (isRetryable bool, err error) {
		current, candidates := f.listCandidates(shard)
		target := &adminpb.ShardTarget{ClusterId: uint64(current.ClusterID), Generation: uint32(current.Generation), Shard: uint32(shard)}
		failure := errors.New("no node answered as its leader")
		for _, id := range candidates {
			node := current.FindNode(id)
			if err = f.callNode(ctx, node, target, call); err == nil {
				return false, nil
			}
			if code := status.Code(err); ctx.Err() != nil || code != codes.Unavailable && code != codes.Canceled {
				return false, fmt.Errorf("node=%s: %w", node.Name, err)
			}
			failure = fmt.Errorf("%w; node=%s: %w", failure, node.Name, err)
		}
		if err := f.refreshTopology(ctx); errors.Is(err, errGenerationChanged) {
			return false, err
		}
		return true, failure
	})
}

func (f *leaderFinder) callNode(ctx context.Context, node *topology.Node, target *adminpb.ShardTarget, call func(*leaderAttempt) error) error {
	connection, err := f.getConnection(node)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(responseTimeout, func() {
		cancel()
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.failedAt[node.ID] = time.Now()
	})
	defer timer.Stop()
	return call(&leaderAttempt{ctx: ctx, silenceTimer: timer, client: adminpb.NewBackupClient(connection), target: target})
}

var errGenerationChanged = errors.New("the cluster was promoted or replaced meanwhile")

func (f *leaderFinder) refreshTopology(ctx context.Context) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(f.fetchedAt) < minMapAge {
		return nil
	}
	message, err := f.FetchShardMap(ctx)
	if f.fetchedAt = time.Now(); err != nil {
		return err
	}
	next, err := shardmap.DecodeTopology(message)
	if err != nil {
		return err
	}
	if f.topology != nil && (next.ClusterID != f.topology.ClusterID || next.Generation != f.topology.Generation) {
		return errGenerationChanged
	}
	f.topology = next
	return nil
}

// listCandidates returns the shard's nodes in layout order, with those that failed recently last.
func (f *leaderFinder) listCandidates(shard int) (*topology.Topology, []base.NodeID) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var healthy, failed []base.NodeID
	for _, id := range f.topology.Layouts[shard] {
		if f.topology.FindNode(id) == nil {
			continue
		} else if time.Since(f.failedAt[id]) > time.Minute {
			healthy = append(healthy, id)
		} else {
			failed = append(failed, id)
		}
	}
	return f.topology, append(healthy, failed...)
}

func (f *leaderFinder) getConnection(node *topology.Node) (connection *grpc.ClientConn, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if connection = f.connections[node.ID]; connection == nil {
		if connection, err = f.Dial(node.Addresses.GRPC); err == nil {
			f.connections[node.ID] = connection
		}
	}
	return connection, err
}
