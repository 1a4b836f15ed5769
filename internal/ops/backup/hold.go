package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/ops/retry"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

const (
	// holdRenewalInterval is far below adminpb.HistoryHoldDuration, and below the time for which a restarted node waits
	// for renewals.
	holdRenewalInterval = time.Second
	// holdTimeout bounds the wait for a silent node. That node then comes last among the candidates of its shards.
	holdTimeout = 3 * time.Second
	// silentNodeTimeout replaces holdTimeout if the node's last call has timed out. A renewal keeps holdTimeout, so a node
	// that is only slow regains it.
	silentNodeTimeout = 100 * time.Millisecond
	// renewalsPerRefresh is the number of renewals after which a hold also reaches the nodes that were added.
	renewalsPerRefresh = 5
)

// ErrNoSnapshot reports that the cluster could not take a new snapshot.
var ErrNoSnapshot = errors.New("take a snapshot, which needs a leader for every shard")

// HoldSnapshot keeps snapshot readable beyond history_retention, until the call of releaseHold.
func HoldSnapshot(ctx context.Context, cluster Cluster, snapshot client.Snapshot) (releaseHold func(), err error) {
	parsed, err := base.ParseSnapshot(snapshot.String())
	if err != nil {
		return nil, err
	}
	nodes, err := newNodeCaller(ctx, cluster, Options{})
	if err != nil {
		return nil, err
	}
	release := nodes.holdHistory(ctx, parsed)
	return func() {
		release()
		nodes.closeConnections()
	}, nil
}

// createSnapshot takes a snapshot of all shards.
func (f *nodeCaller) createSnapshot(ctx context.Context) (base.Snapshot, error) {
	snapshot, err := retry.CreateSnapshot(ctx, f.Client, f.options.RetryTimeout)
	if err != nil {
		return base.Snapshot{}, fmt.Errorf("%w: %w", ErrNoSnapshot, err)
	}
	return base.ParseSnapshot(snapshot.String())
}

// holdHistory makes the storage nodes keep their history back to oldest, beyond history_retention, until the call of
// releaseHold.
func (f *nodeCaller) holdHistory(ctx context.Context, oldest base.Snapshot) (releaseHold func()) {
	request := &adminpb.HoldHistoryRequest{Snapshot: oldest.String(), HoldId: rand.Uint64()}
	sendRequest := func(attempt *nodeAttempt) error {
		// One replica of each shard suffices. If none keeps the history, the read fails with ErrHistoryExpired.
		_, err := attempt.client.HoldHistory(attempt.ctx, request)
		return err
	}
	stopRenewal := f.renewLease(ctx, sendRequest)
	return func() {
		stopRenewal()
		request = &adminpb.HoldHistoryRequest{Snapshot: request.Snapshot, HoldId: request.HoldId, Release: true}
		f.broadcastCall(ctx, sendRequest)
	}
}

// pauseExpiry stops the removal of expired keys until shortly after the call of resumeExpiry. If a node misses the pause,
// its removals are conflicts like the deletes of a client.
func (f *nodeCaller) pauseExpiry(ctx context.Context) (resumeExpiry func()) {
	return f.renewLease(ctx, func(attempt *nodeAttempt) error {
		_, err := attempt.client.PauseExpiry(attempt.ctx, &adminpb.PauseExpiryRequest{Target: attempt.target})
		return err
	})
}

// renewLease runs call on all storage nodes now, and repeatedly until the call of stopRenewal.
func (f *nodeCaller) renewLease(ctx context.Context, call func(*nodeAttempt) error) (stopRenewal func()) {
	f.broadcastCall(ctx, call)
	ctx, cancel := context.WithCancel(ctx)
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for count := 1; ; count++ {
			select {
			case <-ctx.Done():
				return
			case <-time.After(holdRenewalInterval):
				if count%renewalsPerRefresh == 0 {
					_ = f.refreshTopology(ctx) // After a failure, the known nodes still get the renewal.
				}
				f.callAllNodes(ctx, holdTimeout, call)
			}
		}
	})
	return func() {
		cancel()
		renewal.Wait()
	}
}

// broadcastCall ignores failures.
func (f *nodeCaller) broadcastCall(ctx context.Context, call func(*nodeAttempt) error) {
	f.callAllNodes(ctx, silentNodeTimeout, call)
}

// callAllNodes waits up to silentTimeout for a node whose last call has timed out, and up to holdTimeout for the others.
func (f *nodeCaller) callAllNodes(ctx context.Context, silentTimeout time.Duration, call func(*nodeAttempt) error) {
	current := f.getTopology()
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, node := range current.Nodes {
		if node.Role != topology.RoleStorage {
			continue
		}
		timeout := holdTimeout
		f.mutex.Lock()
		if f.failedAt[node.ID].After(f.succeededAt[node.ID]) {
			timeout = silentTimeout
		}
		f.mutex.Unlock()
		calls.Go(func() {
			// After a long outage of a node, gRPC would wait for up to two minutes before it connects again.
			if connection, err := f.getConnection(&node); err == nil {
				connection.ResetConnectBackoff()
			}
			_ = f.callNode(ctx, current, &node, 0, func(attempt *nodeAttempt) error {
				attempt.silenceTimer.Reset(timeout)
				return call(attempt)
			})
		})
	}
}
