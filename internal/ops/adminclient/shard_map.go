package adminclient

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/net/rpc"
)

// newerShardMapTimeout is how long fetchNewestShardMap waits for the other endpoints after the first answer.
const newerShardMapTimeout = 500 * time.Millisecond

// fetchNewestShardMap asks all endpoints, because a node behind a cut link cannot know that its map is outdated. It
// returns that of a fenced or unadmitted node only if no other answers, as after a restart without the primary site.
func fetchNewestShardMap(ctx context.Context, endpoints rpc.Endpoints) (*twinkvv1.ShardMap, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	var newest, unconfirmed *twinkvv1.ShardMap
	endpoints.HedgeDelay = newerShardMapTimeout / 25
	_, err := rpc.TryEndpoints(ctx, endpoints, func(ctx context.Context, connection *grpc.ClientConn) (any, error) {
		next, err := twinkvv1.NewKVClient(connection).GetShardMap(ctx, &twinkvv1.GetShardMapRequest{})
		if err != nil {
			return nil, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if next.MayBeOutdated {
			unconfirmed = selectNewerShardMap(unconfirmed, next)
			return nil, errors.New("the node is fenced or not admitted")
		}
		if newest == nil {
			time.AfterFunc(newerShardMapTimeout, cancel)
		}
		newest = selectNewerShardMap(newest, next)
		return nil, errors.New("another endpoint may have a newer shard map")
	})
	mutex.Lock()
	defer mutex.Unlock()
	if newest == nil && unconfirmed == nil {
		return nil, err
	}
	return cmp.Or(newest, unconfirmed), nil
}

// selectNewerShardMap returns next if current is nil, or an older map of the same cluster.
func selectNewerShardMap(current, next *twinkvv1.ShardMap) *twinkvv1.ShardMap {
	if current == nil || next.ClusterId == current.ClusterId &&
		cmp.Or(cmp.Compare(next.Generation, current.Generation), cmp.Compare(next.Version, current.Version)) > 0 {
		return next
	}
	return current
}

// FetchShardMap returns the newest shard map that any of endpoints has.
func (c Client) FetchShardMap(ctx context.Context, endpoints rpc.Endpoints) (*twinkvv1.ShardMap, error) {
	ctx, cancel := context.WithTimeout(ctx, c.DialTimeout)
	defer cancel()
	shardMap, err := fetchNewestShardMap(ctx, endpoints)
	if err != nil {
		return nil, classifiedError{err, ErrUnreachable}
	}
	return shardMap, nil
}
