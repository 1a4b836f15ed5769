package cli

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
			unconfirmed = cmp.Or(unconfirmed, next)
			return nil, errors.New("the node is fenced or not admitted")
		}
		if newest == nil {
			newest = next
			time.AfterFunc(newerShardMapTimeout, cancel)
		}
		order := cmp.Or(cmp.Compare(next.Generation, newest.Generation), cmp.Compare(next.Version, newest.Version))
		if next.ClusterId == newest.ClusterId && order > 0 {
			newest = next
		}
		return nil, errors.New("another endpoint may have a newer shard map")
	})
	mutex.Lock()
	defer mutex.Unlock()
	if newest == nil && unconfirmed == nil {
		return nil, err
	}
	return cmp.Or(newest, unconfirmed), nil
}
