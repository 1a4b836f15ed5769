package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/server/adminpb"
)

// ErrRecovered reports a promotion, a forced recovery or a salvage of a shard that a running command has written to.
var ErrRecovered = errors.New("a recovery during this command may have dropped its writes")

// LossWatcher compares the adminpb.LossMarker of each shard before and after a command's writes. It needs no controller.
type LossWatcher struct {
	nodes *nodeCaller

	mutex   sync.Mutex // Guards markers during AddShards.
	markers map[int]*adminpb.LossMarker
}

// WatchLosses calls write, which must pass each shard to LossWatcher.AddShards before it uses that. It then fails unless
// the leader of each such shard confirms, within retryTimeout, that it has lost no write meanwhile.
func WatchLosses(ctx context.Context, cluster Cluster, retryTimeout time.Duration, write func(*LossWatcher) error) error {
	nodes, err := newNodeCaller(ctx, cluster, Options{Concurrency: minEntryConcurrency, RetryTimeout: retryTimeout})
	if err != nil {
		return err
	}
	defer nodes.closeConnections()
	nodes.followsPromotion = true
	watcher := &LossWatcher{nodes: nodes, markers: map[int]*adminpb.LossMarker{}}
	writeError := write(watcher)
	if writeError == nil {
		return watcher.compareMarkers(ctx)
	}
	nodes.options.RetryTimeout = 0 // The command fails in any case.
	if err := watcher.compareMarkers(ctx); errors.Is(err, ErrRecovered) {
		return errors.Join(writeError, err)
	}
	return writeError
}

// AddShards ignores repeated shards. It modifies its argument, and is not safe for concurrent use.
func (w *LossWatcher) AddShards(ctx context.Context, shards []int) error {
	shards = slices.DeleteFunc(shards, func(shard int) bool { return w.markers[shard] != nil })
	slices.Sort(shards)
	_, err := w.nodes.options.runListedShards(ctx, "", slices.Compact(shards), func(ctx context.Context, shard int) (Totals, error) {
		marker, err := w.readMarker(ctx, shard)
		if err != nil {
			return Totals{}, err
		}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.markers[shard] = marker
		return Totals{}, nil
	})
	return err
}

func (w *LossWatcher) compareMarkers(ctx context.Context) error {
	_, err := w.nodes.options.runListedShards(ctx, "", slices.Sorted(maps.Keys(w.markers)), func(ctx context.Context, shard int) (Totals, error) {
		marker, err := w.readMarker(ctx, shard)
		if err != nil {
			return Totals{}, fmt.Errorf("confirm that no recovery has dropped a write: %w", err)
		}
		if !proto.Equal(marker, w.markers[shard]) {
			return Totals{}, ErrRecovered
		}
		return Totals{}, nil
	})
	return err
}

func (w *LossWatcher) readMarker(ctx context.Context, shard int) (marker *adminpb.LossMarker, err error) {
	err = w.nodes.callLeader(ctx, shard, func(attempt *nodeAttempt) (err error) {
		marker, err = attempt.client.ReadLossMarker(attempt.ctx, attempt.target)
		return err
	})
	return marker, err
}
