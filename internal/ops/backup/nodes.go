package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/shardmap"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

const (
	// responseTimeout is how long a node may be silent before the call moves to another.
	responseTimeout = 15 * time.Second
	// Each read of a shard that times out doubles that time up to maxReadTimeout: a node of cluster version 5 is silent while it sorts changes.
	maxReadTimeout = 4 * time.Minute
	// snapshotPropagationTimeout is how long reads of a new snapshot wait for the secondary site to hold it.
	snapshotPropagationTimeout = 2 * time.Second
	// maxReadsPerNode is half of the reads that a node runs at once, so that two commands do not wait for each other.
	maxReadsPerNode = 4
	// minMapAge limits how often failures refresh the shard map.
	minMapAge = time.Second
	// layoutTimeout is how long a call tries only the nodes of the shard's layout. It covers an election.
	layoutTimeout = 2 * time.Second
)

// Cluster gives access to the source of a backup, or to the target of a restore.
type Cluster struct {
	Client        *client.Client
	FetchShardMap func(context.Context) (*twinkvv1.ShardMap, error)
	Dial          func(address string) (*grpc.ClientConn, error)
	// RecordEvent appends to the cluster's audit log, which needs the operator role.
	RecordEvent func(ctx context.Context, action twinkvv1.AuditAction, detail string) (isRetryable bool, err error)
	// Revocations may be nil if no backup has any, and the cluster's are not to be stored.
	Revocations RevocationAccess
	// PartSize replaces defaultPartSize for the jobs of a restore or a revert, unless it is zero.
	PartSize int
}

// nodeCaller sends calls of the Backup service to the nodes of a shard.
type nodeCaller struct {
	Cluster
	options Options
	// isAuditOptional makes runAudited skip the events that no controller leader can record.
	isAuditOptional bool
	// followsPromotion accepts a later generation, instead of failing with errGenerationChanged.
	followsPromotion   bool
	generationSearches *rate.Limiter

	mutex     sync.Mutex // Guards the fields below.
	topology  *topology.Topology
	fetchedAt time.Time
	// connections is indexed by address, because a node may restart at another one.
	connections map[string]*grpc.ClientConn
	// failedAt orders the attempts, so that a silent node does not delay each of its shards.
	failedAt map[base.NodeID]time.Time
	// succeededAt is the end of each node's last successful call.
	succeededAt map[base.NodeID]time.Time
	// leaders has the node that accepted the last callLeader of each shard.
	leaders map[int]base.NodeID
	// readSemaphores have maxReadsPerNode units each.
	readSemaphores map[base.NodeID]*semaphore.Weighted
	// highestStateID is that of the acknowledged entries.
	highestStateID uint64
}

// nodeAttempt is one call to one node.
type nodeAttempt struct {
	// ctx ends when silenceTimer fires, responseTimeout after the start unless the call resets it.
	ctx             context.Context
	silenceTimer    *time.Timer
	readTimeout     time.Duration
	connection      *grpc.ClientConn
	client          adminpb.BackupClient
	target          *adminpb.ShardTarget
	node            base.NodeID
	isInPrimarySite bool
}

// newNodeCaller fetches the shard map. The caller calls closeConnections.
func newNodeCaller(ctx context.Context, cluster Cluster, options Options) (*nodeCaller, error) {
	f := &nodeCaller{
		Cluster: cluster, options: options, generationSearches: rate.NewLimiter(rate.Every(minMapAge), 1),
		connections: map[string]*grpc.ClientConn{}, failedAt: map[base.NodeID]time.Time{}, succeededAt: map[base.NodeID]time.Time{},
		leaders: map[int]base.NodeID{}, readSemaphores: map[base.NodeID]*semaphore.Weighted{},
	}
	return f, f.refreshTopology(ctx)
}

func (f *nodeCaller) closeConnections() {
	for _, connection := range f.connections {
		_ = connection.Close()
	}
}

// callLeader tries the nodes of shard in rounds, until one accepts call or RetryTimeout has passed.
func (f *nodeCaller) callLeader(ctx context.Context, shard int, call func(*nodeAttempt) error) error {
	callAndRecordLeader := func(attempt *nodeAttempt) error {
		if err := call(attempt); err != nil {
			return err
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.leaders[shard] = attempt.node
		return nil
	}
	return f.tryNodesInRounds(ctx, shard, false, callAndRecordLeader)
}

// tryNodesInRounds repeats tryNodes. After layoutTimeout it includes nodes outside the layout: a layout changes before
// its new nodes have copied the shard, so it may name neither the leader nor any replica with data.
func (f *nodeCaller) tryNodesInRounds(ctx context.Context, shard int, prefersSecondary bool, call func(*nodeAttempt) error) error {
	startedAt := time.Now()
	return f.options.retryAttempts(ctx, func() (bool, error) {
		current, candidates := f.listCandidates(shard, prefersSecondary, time.Since(startedAt) >= layoutTimeout)
		return f.tryNodes(ctx, current, shard, candidates, call)
	})
}

// callReplica is callLeader for a read of a snapshot that was created at createdAt. It tries the secondary site first.
func (f *nodeCaller) callReplica(ctx context.Context, shard int, createdAt time.Time, read func(*nodeAttempt) error) error {
	timeout := responseTimeout
	call := func(attempt *nodeAttempt) error {
		attempt.readTimeout = timeout
		err := f.runRead(attempt, read)
		if attempt.ctx.Err() != nil {
			timeout = min(2*timeout, maxReadTimeout)
		}
		return err
	}
	for time.Since(createdAt) < snapshotPropagationTimeout {
		current, candidates := f.listCandidates(shard, true, false)
		candidates = slices.DeleteFunc(candidates, func(node *topology.Node) bool {
			return node.Site == current.PrimarySite
		})
		if isRetryable, err := f.tryNodes(ctx, current, shard, candidates, call); errors.Is(err, ErrHistoryExpired) {
			break
		} else if !isRetryable {
			return err
		}
		time.Sleep(minRetryDelay)
	}
	return f.tryNodesInRounds(ctx, shard, true, call)
}

// runRead calls read once the node runs fewer than maxReadsPerNode others.
func (f *nodeCaller) runRead(attempt *nodeAttempt, read func(*nodeAttempt) error) error {
	f.mutex.Lock()
	reads, queuedAt := f.readSemaphores[attempt.node], time.Now()
	f.mutex.Unlock()
	attempt.silenceTimer.Stop()
	if err := reads.Acquire(attempt.ctx, 1); err != nil {
		return status.FromContextError(err).Err()
	}
	defer reads.Release(1)
	f.mutex.Lock()
	failedAt := f.failedAt[attempt.node]
	f.mutex.Unlock()
	if failedAt.After(queuedAt) {
		return status.Error(codes.Unavailable, "another call to the node has timed out")
	}
	attempt.silenceTimer.Reset(attempt.readTimeout)
	return read(attempt)
}

// tryNodes calls the candidates in order, until one succeeds.
func (f *nodeCaller) tryNodes(
	ctx context.Context, current *topology.Topology, shard int, candidates []*topology.Node, call func(*nodeAttempt) error,
) (isRetryable bool, err error) {
	failure, expiredCount := errors.New("no node served the call"), 0
	for _, node := range candidates {
		err := f.callNode(ctx, current, node, shard, call)
		code := status.Code(err)
		switch {
		case err == nil:
			return false, nil
		case code == codes.OutOfRange:
			expiredCount++
		case ctx.Err() != nil || code != codes.Unavailable && code != codes.Canceled:
			return false, fmt.Errorf("node=%s: %w", node.Name, err)
		}
		failure = fmt.Errorf("%w; node=%s: %w", failure, node.Name, err)
	}
	if f.followsPromotion && f.generationSearches.Allow() {
		f.adoptLatestGeneration(ctx)
	}
	if err := f.refreshTopology(ctx); errors.Is(err, errGenerationChanged) {
		return false, err
	}
	if expiredCount > 0 { // A replica that is unavailable may still have the history.
		return expiredCount < len(candidates), fmt.Errorf("%w (%w)", ErrHistoryExpired, failure)
	}
	return true, failure
}

func (f *nodeCaller) callNode(
	ctx context.Context, current *topology.Topology, node *topology.Node, shard int, call func(*nodeAttempt) error,
) error {
	connection, err := f.getConnection(node)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(responseTimeout, func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.failedAt[node.ID] = time.Now()
		cancel()
	})
	defer timer.Stop()
	target := &adminpb.ShardTarget{
		ClusterId: uint64(current.ClusterID), Generation: uint32(current.Generation), Shard: uint32(shard),
	}
	err = call(&nodeAttempt{
		ctx: ctx, silenceTimer: timer, connection: connection, client: adminpb.NewBackupClient(connection), target: target,
		node: node.ID, isInPrimarySite: node.Site == current.PrimarySite,
	})
	if err == nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.succeededAt[node.ID] = time.Now()
	}
	return err
}

// makeReceiver returns a function that reads stream at the rate of limiter. Only the wait for the node counts as silence.
func (a *nodeAttempt) makeReceiver(stream itemStream, limiter *rate.Limiter) receiveFunc {
	return func() (*adminpb.CopyShardResponse, error) {
		a.silenceTimer.Reset(a.readTimeout)
		response, err := stream.Recv()
		a.silenceTimer.Stop()
		if err != nil {
			return nil, err
		}
		return response, status.FromContextError(limiter.WaitN(a.ctx, int(response.Page.GetDataBytes()))).Err()
	}
}

func (f *nodeCaller) getTopology() *topology.Topology {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.topology
}

// observeStateID returns the highest of all arguments so far.
func (f *nodeCaller) observeStateID(stateID uint64) uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.highestStateID = max(f.highestStateID, stateID)
	return f.highestStateID
}

// ErrHistoryExpired reports a snapshot that no available replica of a shard can read any more.
var ErrHistoryExpired = errors.New("no replica has the history of the snapshot: it is older than history_retention, " +
	"or low disk space, a salvage or a forced recovery has removed it")

var errGenerationChanged = errors.New("the cluster was promoted or replaced meanwhile")

func (f *nodeCaller) refreshTopology(ctx context.Context) error {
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
	if f.followsPromotion && next.ClusterID == f.topology.ClusterID && next.Generation != f.topology.Generation {
		return nil // adoptLatestGeneration asks more nodes.
	}
	if f.topology != nil && (next.ClusterID != f.topology.ClusterID || next.Generation != f.topology.Generation) {
		return errGenerationChanged
	}
	if f.topology == nil || next.Version >= f.topology.Version {
		f.topology = next
	}
	return nil
}

// adoptLatestGeneration asks all known nodes, because the endpoints may be in a site that a promotion has fenced.
func (f *nodeCaller) adoptLatestGeneration(ctx context.Context) {
	f.broadcastCall(ctx, func(attempt *nodeAttempt) error {
		message, err := twinkvv1.NewKVClient(attempt.connection).GetShardMap(attempt.ctx, &twinkvv1.GetShardMapRequest{})
		if err != nil {
			return err
		}
		next, err := shardmap.DecodeTopology(message)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if err == nil && next.ClusterID == f.topology.ClusterID && next.Generation > f.topology.Generation {
			f.topology = next
		}
		return err
	})
}

// listCandidates returns the shard's nodes, with those that were silent recently last. The others are in layout
// order after the last known leader, or else in the opposite order, which starts with the secondary site's learner:
// no write waits for that replica. isLayoutExhausted adds the other nodes of the primary site, and with prefersSecondary those of
// both sites, except the silent ones. The former are also added if a node of the layout is silent, so that they precede the wait for it.
func (f *nodeCaller) listCandidates(shard int, prefersSecondary, isLayoutExhausted bool) (*topology.Topology, []*topology.Node) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	ids := slices.Clone(f.topology.Layouts[shard][:])
	if prefersSecondary {
		slices.Reverse(ids)
	} else if leader, isKnown := f.leaders[shard]; isKnown {
		ids = slices.Insert(slices.DeleteFunc(ids, func(id base.NodeID) bool { return id == leader }), 0, leader)
	}
	isSilent := func(id base.NodeID) bool { return f.failedAt[id].After(f.succeededAt[id]) }
	includesPrimarySite := isLayoutExhausted || slices.ContainsFunc(ids, isSilent)
	for _, node := range f.topology.Nodes {
		isSiteIncluded := includesPrimarySite && node.Site == f.topology.PrimarySite || isLayoutExhausted && prefersSecondary
		if isSiteIncluded && node.Role == topology.RoleStorage &&
			node.State != topology.NodeRemoved && !slices.Contains(ids, node.ID) && !isSilent(node.ID) {
			ids = append(ids, node.ID)
		}
	}
	var healthy, failed []*topology.Node
	for _, id := range ids {
		if node := f.topology.FindNode(id); node == nil {
			continue
		} else if time.Since(f.failedAt[id]) > time.Minute {
			healthy = append(healthy, node)
		} else {
			failed = append(failed, node)
		}
	}
	return f.topology, append(healthy, failed...)
}

func (f *nodeCaller) getConnection(node *topology.Node) (connection *grpc.ClientConn, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.readSemaphores[node.ID] == nil {
		f.readSemaphores[node.ID] = semaphore.NewWeighted(maxReadsPerNode)
	}
	if connection = f.connections[node.Addresses.GRPC]; connection == nil {
		if connection, err = f.Dial(node.Addresses.GRPC); err == nil {
			f.connections[node.Addresses.GRPC] = connection
		}
	}
	return connection, err
}

// itemStream is a call whose responses have items, and whose last response has a summary.
type itemStream = grpc.ServerStreamingClient[adminpb.CopyShardResponse]

// visitItems visits each item of a read of a snapshot once, even if the call continues at another replica.
func (f *nodeCaller) visitItems(
	ctx context.Context, shard int, createdAt time.Time, open func(*nodeAttempt) (itemStream, error), visit func(*adminpb.Item) error,
) (summary *adminpb.CopySummary, err error) {
	var lastKey []byte
	var visitError error
	err = f.callReplica(ctx, shard, createdAt, func(attempt *nodeAttempt) error {
		stream, err := open(attempt)
		if err != nil {
			return err
		}
		for receive := attempt.makeReceiver(stream, rate.NewLimiter(rate.Inf, 0)); summary == nil; {
			response, err := receive()
			if err != nil {
				return err
			}
			for _, item := range response.Items {
				if bytes.Compare(item.Key, lastKey) <= 0 {
					continue
				}
				lastKey = item.Key
				if visitError = visit(item); visitError != nil {
					return status.Error(codes.Aborted, "") // With this code, callReplica tries no other node.
				}
			}
			summary = response.Summary
		}
		return nil
	})
	return summary, cmp.Or(visitError, err)
}
