package feed

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/ops/retry"
	"github.com/puvela/twinkv/test/e2e"
)

var (
	shardCount = flag.Int("shards", 32, "shard count of the clusters")
	writeRate  = flag.Int("rate", 200, "transactions per second of the load")
	timeout    = flag.Duration("fixture-timeout", e2e.Timeout, "timeout of one test")
)

const writerCount = 32

type fixture struct {
	*e2e.Fixture
	store *client.Client
}

// startFixture returns a cluster whose feed is disabled.
func startFixture(t *testing.T, options devcluster.Options) *fixture {
	t.Parallel()
	options.ShardCount, options.ControllersPerSite = *shardCount, 1
	options.Settings = topology.Settings{AsyncAfter: 1500 * time.Millisecond, RecoverAfter: time.Second}
	f := &fixture{Fixture: e2e.Start(t, options)}
	ctx, cancel := context.WithTimeout(t.Context(), *timeout)
	t.Cleanup(cancel)
	f.Context, f.store = ctx, f.ConnectClient()
	return f
}

// enableFeed returns a snapshot from which the feed has every change.
func (f *fixture) enableFeed() client.Snapshot {
	f.RunCommand("settings", "set", "--feed-retention=1h")
	return f.createSnapshot()
}

func (f *fixture) createSnapshot() client.Snapshot {
	snapshot, err := retry.CreateSnapshot(f.Context, f.store, *timeout)
	require.NoError(f.T, err)
	return snapshot
}

func (f *fixture) commitWrites(requestID string, writes ...client.Write) {
	require.NoError(f.T, retry.RunAttempts(f.Context, *timeout, func() (bool, error) {
		_, err := f.store.Commit(f.Context, &client.Transaction{RequestID: []byte(requestID), Writes: writes})
		return retry.IsTransient(err), err
	}))
}

func (f *fixture) readKeys(snapshot client.Snapshot, prefix string) (values map[string]string) {
	require.NoError(f.T, retry.RunAttempts(f.Context, *timeout, func() (bool, error) {
		values = map[string]string{}
		for item, err := range f.store.WithSnapshot(snapshot).ScanAll(f.Context, []byte(prefix)) {
			if err != nil {
				return retry.IsTransient(err), err
			}
			values[string(item.Key)] = string(item.Value)
		}
		return false, nil
	}))
	return values
}

// readEvents returns the events of the Go client up to options.Until, or its error.
func (f *fixture) readEvents(options client.FeedOptions) (events []client.FeedEvent, _ error) {
	for event, err := range f.store.ReadFeed(f.Context, options) {
		if err != nil {
			return events, err
		}
		events = append(events, event)
	}
	return events, nil
}

func makePut(key, value string) client.Write {
	return client.Write{Key: []byte(key), Value: []byte(value)}
}

func makeAddition(key string, amount int64) client.Write {
	return client.Write{Key: []byte(key), Add: &client.Addition{Amount: amount}}
}

// drawWrites returns a transaction that keeps the total of the keys "account/" at zero.
func drawWrites() []client.Write {
	drawKey := func(format string) string { return fmt.Sprintf(format, rand.IntN(*writeRate)) }
	value, amount := fmt.Sprint(rand.Uint64()), 1+rand.Int64N(100)
	switch rand.IntN(8) {
	case 0:
		return []client.Write{makePut(drawKey("record/%d"), value)}
	case 1:
		return []client.Write{{Key: []byte(drawKey("record/%d")), Delete: true}}
	case 2:
		return []client.Write{{Key: []byte(drawKey("hold/%d")), Value: []byte(value), TTL: time.Second}}
	case 3:
		return []client.Write{makePut(drawKey("record/%d"), value), makePut(drawKey("index/%d"), value)}
	case 4:
		tag := drawKey("account/{%d}")
		return []client.Write{makeAddition(tag, -amount), makeAddition(tag+"/fees", amount)}
	default:
		return []client.Write{makeAddition("account/hot", -amount), makeAddition(drawKey("account/{%d}"), amount), makePut(drawKey("record/%d"), value)}
	}
}

// startLoad writes until the test ends, whatever the outcomes.
func (f *fixture) startLoad() {
	ctx, cancel := context.WithCancel(f.Context)
	limiter := rate.NewLimiter(rate.Limit(*writeRate), writerCount)
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() {
			for limiter.Wait(ctx) == nil {
				_, _ = f.store.Commit(ctx, &client.Transaction{Writes: drawWrites()})
			}
		})
	}
	f.T.Cleanup(func() {
		cancel()
		writers.Wait()
	})
}
