package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/net/keylimit"
	"github.com/puvela/twinkv/internal/net/router"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/net/shardmap"
)

const (
	// refreshInterval is the least time between two fetches of the shard map.
	refreshInterval = 250 * time.Millisecond
	refreshTimeout  = 2 * time.Second
	// finalRefreshTimeout bounds the fetch of a client that closes.
	finalRefreshTimeout = 500 * time.Millisecond
	// maxRefreshBackoff bounds the delay of a speculative fetch: one after a failed request, when no node has announced
	// a newer map. Each fetch costs a handshake, and during an outage every client has failed requests.
	maxRefreshBackoff = 8 * time.Second
	// refreshHedgeDelay applies once there is a map. If fetches are slow because all clients fetch, more would not help.
	refreshHedgeDelay = 700 * time.Millisecond
	// idleCheckInterval is the period at which a client asks for a newer map while no response can announce one. With an
	// outdated map, its next state report could miss every node of the secondary site.
	idleCheckInterval = 5 * time.Second
	// maxConcurrentRefetchCount applies to all clients of one cluster in this process. If their requests fail because the
	// process is short of CPU, unlimited fetches would keep it so.
	maxConcurrentRefetchCount = 4
)

var refetchSlots = keylimit.New[base.ClusterID](maxConcurrentRefetchCount)

// refresher fetches the shard map whenever its Router asks.
type refresher struct {
	router    *router.Router
	endpoints rpc.Endpoints
	// announcements signals a request with a source, and failures one without.
	announcements, failures chan struct{}
	// source is the NodeID of a node with a newer map, or zero.
	source atomic.Uint32
	// removedNames are those of the router's topology. A revocation follows the removal, and announces no new map.
	removedNames atomic.Pointer[[]string]
	// lastError is the result of the latest fetch.
	lastError  atomic.Pointer[error]
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

func newRefresher(endpoints rpc.Endpoints) *refresher {
	r := &refresher{endpoints: endpoints, announcements: make(chan struct{}, 1), failures: make(chan struct{}, 1)}
	r.removedNames.Store(new([]string))
	r.endpoints.TLS = endpoints.TLS.RefuseRemovedNodes(func() []string { return *r.removedNames.Load() })
	return r
}

// start fetches the first map, retrying until ctx ends, and then serves requestRefresh until stop.
func (r *refresher) start(ctx context.Context) error {
	for err := r.fetchShardMap(ctx); err != nil; {
		if errors.Is(err, security.ErrForbidden) || !sleepFor(ctx, refreshInterval) {
			return err
		}
		// An attempt that ctx interrupted says less about the cause than the one before it.
		if next := r.fetchShardMap(ctx); next == nil || ctx.Err() == nil {
			err = next
		}
	}
	ctx, r.cancel = context.WithCancel(context.Background())
	r.endpoints.HedgeDelay = refreshHedgeDelay
	r.goroutines.Go(func() { r.serveRequests(ctx) })
	return nil
}

// serveRequests fetches an announced map at once. It delays a speculative fetch by a random part of a backoff, which
// doubles while the failures continue and the map does not change.
func (r *refresher) serveRequests(ctx context.Context) {
	for backoff, idleSince := refreshInterval, time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-r.announcements:
		case <-time.After(idleCheckInterval - rand.N(idleCheckInterval/4)):
			if !r.router.TakeResponseFlag() || r.getLastError() != nil { // Only a fetch clears that error.
				r.refetchShardMap(ctx)
			}
			continue
		case <-r.failures:
			if time.Since(idleSince) > maxRefreshBackoff {
				backoff = refreshInterval
			}
			select {
			case <-ctx.Done():
				return
			case <-r.announcements:
			case <-time.After(backoff - rand.N(backoff*3/4)):
				backoff = min(4*backoff, maxRefreshBackoff)
			}
		}
		previous := r.router.GetTopology()
		// After a failure, requests that still fail ask again.
		if !r.fetchOverStream(ctx) {
			r.refetchShardMap(ctx)
		}
		clearSignal(r.failures)
		if r.router.GetTopology() != previous {
			backoff = refreshInterval
			clearSignal(r.announcements) // If a still newer map exists, the next response announces it again.
		}
		sleepFor(ctx, refreshInterval)
		idleSince = time.Now()
	}
}

func (r *refresher) getLastError() error {
	if err := r.lastError.Load(); err != nil {
		return *err
	}
	return nil
}

func clearSignal(signal <-chan struct{}) {
	select {
	case <-signal:
	default:
	}
}

// stop ends with a last fetch if the secondary site may have nodes that the latest state report has not been sent to.
func (r *refresher) stop() {
	r.cancel()
	r.goroutines.Wait()
	if source := r.router.FindReportTopologySource(); source != 0 {
		r.source.Store(uint32(source))
		ctx, cancel := context.WithTimeout(context.Background(), finalRefreshTimeout)
		defer cancel()
		if !r.fetchOverStream(ctx) {
			_ = r.fetchShardMap(ctx) // Without the map, only the known nodes get the report.
		}
	}
}

func (r *refresher) requestRefresh(source base.NodeID) {
	signal := r.failures
	if source != 0 {
		r.source.Store(uint32(source))
		signal = r.announcements
	}
	sendSignal(signal)
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// listEndpoints returns the source, if any, and then all other known addresses in random order.
func (r *refresher) listEndpoints() []string {
	endpoints, known := slices.Clone(r.endpoints.Addresses), r.router.GetTopology()
	if known != nil {
		for _, node := range known.Nodes {
			endpoints = append(endpoints, node.Addresses.GRPC)
		}
		slices.Sort(endpoints)
		endpoints = slices.Compact(endpoints)
	}
	rand.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
	if known != nil {
		if source := known.FindNode(base.NodeID(r.source.Swap(0))); source != nil {
			endpoints = slices.Insert(endpoints, 0, source.Addresses.GRPC)
		}
	}
	return endpoints
}

// refetchShardMap waits only briefly for a slot, because no announcement is served meanwhile.
func (r *refresher) refetchShardMap(ctx context.Context) {
	waitContext, cancel := context.WithTimeout(ctx, refreshInterval)
	defer cancel()
	var fetchError error
	_ = refetchSlots.RunInSlot(waitContext, r.router.GetTopology().ClusterID, func() error {
		fetchError = r.fetchShardMap(ctx)
		return fetchError
	})
	if fetchError != nil {
		sleepFor(ctx, rand.N(refreshTimeout))
	}
}

func (r *refresher) fetchShardMap(ctx context.Context) (err error) {
	defer func() { r.lastError.Store(&err) }()
	request, known := &twinkvv1.GetShardMapRequest{}, r.router.GetTopology()
	if known != nil {
		request.ClusterId, request.Generation, request.Version = uint64(known.ClusterID), uint32(known.Generation), known.Version
	}
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	var refusal atomic.Pointer[error]
	mismatches := mismatchSet{endpoints: r.endpoints.Addresses}
	endpoints := r.endpoints
	endpoints.Addresses = r.listEndpoints()
	message, err := rpc.TryEndpoints(ctx, endpoints, func(ctx context.Context, connection *grpc.ClientConn) (*twinkvv1.ShardMap, error) {
		message, err := twinkvv1.NewKVClient(connection).GetShardMap(ctx, request)
		if status.Code(err) == codes.InvalidArgument {
			mismatches.addRefusal(connection.Target(), status.Convert(err).Message())
		}
		if status.Code(err) == codes.PermissionDenied { // Every node would answer the same, so the others need not be awaited.
			refusal.Store(new(error(forbiddenError(status.Convert(err).Message()))))
			cancel()
		}
		if generation := uint32(r.router.GetGeneration()); err == nil && message.Generation < generation {
			return nil, fmt.Errorf("generation=%d, expected at least %d", message.Generation, generation)
		}
		return message, err
	})
	if err != nil {
		if cause := mismatches.makeError(); cause != nil {
			r.router.SetClusterMismatch(cause)
			return cause
		}
		if cause := refusal.Load(); cause != nil {
			return *cause
		}
		return err
	}
	return r.adoptShardMap(message)
}

// forbiddenError is a security.ErrForbidden with the message of a node.
type forbiddenError string

func (e forbiddenError) Error() string { return string(e) }
func (forbiddenError) Unwrap() error   { return security.ErrForbidden }

// fetchOverStream asks the node that has announced a newer map, over the connection on which it did so. That needs no
// handshake. It reports whether it succeeded.
func (r *refresher) fetchOverStream(ctx context.Context) bool {
	call := &queryCall{unfinished: newCountdown(1)}
	if call.Node = base.NodeID(r.source.Load()); call.Node == 0 {
		return false
	}
	call.Handler, call.Request = call, command.Request{Query: command.Query{Kind: command.QueryShardMap}, Timeout: refreshTimeout}
	r.router.Submit(&call.Call)
	select {
	case <-ctx.Done():
		return false
	case <-call.unfinished.done:
	}
	var message twinkvv1.ShardMap
	if len(call.page.Items) != 1 || proto.Unmarshal(call.page.Items[0].Value, &message) != nil || len(message.Layouts) == 0 {
		return false
	}
	r.source.Store(0)
	return r.adoptShardMap(&message) == nil
}

// adoptShardMap keeps the known placement if message has none.
func (r *refresher) adoptShardMap(message *twinkvv1.ShardMap) (err error) {
	known := r.router.GetTopology()
	r.router.SetClusterMismatch(nil)
	r.lastError.Store(nil)
	if known == nil || len(message.Layouts) > 0 {
		if known, err = shardmap.DecodeTopology(message); err != nil {
			return err
		}
		for _, node := range known.Nodes {
			advertised := r.endpoints
			advertised.Addresses = []string{node.Addresses.Stream, node.Addresses.GRPC}
			if err := advertised.Validate(); err != nil {
				return fmt.Errorf("shard map node=%s: %w", node.Name, err)
			}
		}
	}
	r.router.ObserveRecoveryToken(known.ClusterID, recoverytoken.Token(message.RecoveryToken))
	r.router.SetTopology(known, time.Duration(message.MaxWriteStallMs)*time.Millisecond)
	if len(message.Layouts) > 0 && r.router.GetTopology() == known {
		r.removedNames.Store(new(message.RemovedNodeNames))
	}
	return nil
}

// sleepFor returns false if ctx ends first.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
