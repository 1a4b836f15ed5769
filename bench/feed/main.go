// Command feed measures a consumer of the change feed on a running cluster, and prints one line of JSON. bench/feed.sh runs it.
//
// Without -until, it follows the feed until its stdin ends. Meanwhile it writes probes, whose lag is the time from their
// acknowledgment to the cursor that follows them. With -until, it times that backlog.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"slices"
	"sync"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/net/rpc"
)

var (
	configPath    = flag.String("config", os.Getenv("TWINKV_CONFIG"), "path of client.toml")
	startToken    = flag.String("snapshot", "", "snapshot at which the feed starts")
	untilToken    = flag.String("until", "", "snapshot at which the backlog ends")
	grpcAddress   = flag.String("grpc-address", "", "read the backlog through the gRPC service at this address")
	isSingleSite  = flag.Bool("include-single-site", false, "do not wait for the floor")
	probeInterval = flag.Duration("probe-interval", 10*time.Millisecond, "time between two probes")
)

const probePrefix = "feed-probe/"

func main() {
	flag.Parse()
	report, err := measureFeed(context.Background())
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(report)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func measureFeed(ctx context.Context) (map[string]int64, error) {
	options, err := client.ParseFeedSnapshots(*startToken, *untilToken)
	if err != nil {
		return nil, err
	}
	options.IncludeSingleSite = *isSingleSite
	if *grpcAddress != "" {
		return timeBacklog(func() (int64, error) { return countStream(ctx) })
	}
	clientOptions, err := client.LoadOptions(*configPath)
	if err != nil {
		return nil, err
	}
	store, err := client.Connect(ctx, clientOptions)
	if err != nil {
		return nil, err
	}
	defer store.Close()
	if *untilToken != "" {
		return timeBacklog(func() (int64, error) { return countEvents(ctx, store, options) })
	}
	return measureLag(ctx, store, options)
}

func timeBacklog(countLines func() (int64, error)) (map[string]int64, error) {
	start := time.Now()
	count, err := countLines()
	return map[string]int64{"lines": count, "ms": time.Since(start).Milliseconds()}, err
}

func countEvents(ctx context.Context, store *client.Client, options client.FeedOptions) (count int64, _ error) {
	for events, err := range store.ReadFeedPages(ctx, options) {
		if err != nil {
			return count, err
		}
		count += int64(len(events))
	}
	return count, nil
}

func countStream(ctx context.Context) (count int64, _ error) {
	connection, err := rpc.Endpoints{}.Dial(*grpcAddress)
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	stream, err := twinkvv1.NewKVClient(connection).ReadFeed(ctx, &twinkvv1.ReadFeedRequest{Snapshot: *startToken, Until: *untilToken})
	for err == nil {
		var response *twinkvv1.ReadFeedResponse
		response, err = stream.Recv()
		count += int64(len(response.GetEvents()))
	}
	if errors.Is(err, io.EOF) {
		return count, nil
	}
	return count, err
}

// writeProbes returns the time of each acknowledgment, by key, once stdin has ended.
func writeProbes(ctx context.Context, store *client.Client) map[string]time.Time {
	stdinContext, cancel := context.WithCancel(ctx)
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		cancel()
	}()
	var mutex sync.Mutex
	var writers sync.WaitGroup
	acknowledged := map[string]time.Time{}
	for ticks := time.Tick(*probeInterval); stdinContext.Err() == nil; {
		key := fmt.Sprint(probePrefix, (<-ticks).UnixNano())
		writers.Go(func() {
			if _, err := store.Put(ctx, []byte(key), nil); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				acknowledged[key] = time.Now()
			}
		})
	}
	writers.Wait()
	return acknowledged
}

func measureLag(ctx context.Context, store *client.Client, options client.FeedOptions) (map[string]int64, error) {
	results := make(chan map[string]time.Time, 1)
	go func() { results <- writeProbes(ctx, store) }()
	var acknowledged map[string]time.Time
	var pendingKeys []string
	var endedAt time.Time
	delivered := map[string]time.Time{}
	for event, err := range store.ReadFeed(ctx, options) {
		if err != nil {
			return nil, err
		}
		if event.Kind == client.FeedChange {
			if key := event.Change.Writes[0].Key; bytes.HasPrefix(key, []byte(probePrefix)) {
				pendingKeys = append(pendingKeys, string(key))
			}
			continue
		}
		for _, key := range pendingKeys {
			delivered[key] = time.Now()
		}
		if pendingKeys = nil; len(results) > 0 {
			acknowledged, endedAt = <-results, time.Now()
		}
		if acknowledged != nil && event.Snapshot.GetTime().After(endedAt) {
			break
		}
	}
	var lags []int64
	for key, acknowledgedAt := range acknowledged {
		if delivered[key].IsZero() {
			return nil, fmt.Errorf("the feed lacks key=%s", key)
		}
		lags = append(lags, delivered[key].Sub(acknowledgedAt).Milliseconds())
	}
	if slices.Sort(lags); len(lags) == 0 {
		return nil, errors.New("no probe was acknowledged")
	}
	return map[string]int64{"lag_p50_ms": lags[len(lags)/2], "lag_p99_ms": lags[len(lags)*99/100], "lag_max_ms": lags[len(lags)-1]}, nil
}
