package client_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/server/servertest"
)

// putKeys returns the keys, which format makes from their index, in order.
func putKeys(t *testing.T, connected *client.Client, format string, keyCount int) (keys []string) {
	for index := range keyCount {
		keys = append(keys, fmt.Sprintf(format, index))
	}
	for chunk := range slices.Chunk(keys, 1000) {
		transaction := &client.Transaction{}
		for _, key := range chunk {
			transaction.Writes = append(transaction.Writes, client.Write{Key: []byte(key)})
		}
		_, err := connected.Commit(t.Context(), transaction)
		require.NoError(t, err)
	}
	slices.Sort(keys)
	return keys
}

func scanKeys(t *testing.T, connected *client.Client, prefix string) (keys []string) {
	for item, err := range connected.ScanAll(t.Context(), []byte(prefix)) {
		require.NoError(t, err)
		keys = append(keys, string(item.Key))
	}
	return keys
}

func TestLargeTagNeedsFewReads(t *testing.T) {
	const keyCount = 100_000
	for _, test := range []struct{ format, prefix string }{{"a/{t}/%d", "a/"}, {"a/%d/{t}", "a/"}, {"a/{t}/%d", "a/{t}"}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			cluster, connected := startScanCluster(t, version.Latest, client.Options{})
			keys := putKeys(t, connected, test.format, keyCount)
			var tagReadCount, otherReadCount atomic.Int64
			cluster.Nodes[0].Intercept(func(request *command.Request, execute func() *command.Response) *command.Response {
				if int(request.Shard) == int(connected.ComputeShard([]byte("{t}"))) {
					tagReadCount.Add(1)
				} else {
					otherReadCount.Add(1)
				}
				return execute()
			})
			require.Equal(t, keys, scanKeys(t, connected, test.prefix))
			t.Logf("tagReadCount=%d otherReadCount=%d", tagReadCount.Load(), otherReadCount.Load())
			require.Less(t, tagReadCount.Load(), int64(keyCount/client.MaxScanLimit/2))
			require.Less(t, otherReadCount.Load(), int64(12*servertest.ShardCount))
		})
	}
}

func TestScanContinuesAfterUnansweredReadOfGrownPage(t *testing.T) {
	for _, unansweredIndex := range []int64{1, 2} { // With 1, the page is empty. With 2, it ends with the keys that it has.
		t.Run(fmt.Sprint(unansweredIndex), func(t *testing.T) {
			cluster, loader := startScanCluster(t, version.Latest, client.Options{})
			keys := putKeys(t, loader, "{t}/%05d", 60_000)
			var largeReadCount atomic.Int64
			cluster.Nodes[0].Intercept(func(request *command.Request, execute func() *command.Response) *command.Response {
				if request.Query.Limit > client.MaxScanLimit && largeReadCount.Add(1) == unansweredIndex {
					return nil
				}
				return execute()
			})
			require.Equal(t, keys, scanKeys(t, cluster.Connect(client.Options{Timeout: 3 * time.Second}), ""))
			require.GreaterOrEqual(t, largeReadCount.Load(), unansweredIndex)
		})
	}
}

func TestNodesOfEarlierVersionReceiveNoNewField(t *testing.T) {
	cluster, connected := startScanCluster(t, version.V5, client.Options{})
	keys := putKeys(t, connected, "{t}/%d", 5000)
	var newRequestCount atomic.Int64
	cluster.Nodes[0].Intercept(func(request *command.Request, execute func() *command.Response) *command.Response {
		// The server itself sets a MaxSize of up to MaxPageSize in the reads of a node scan.
		if scope := request.Query.GetScope(); scope.AllowsPlaceholders || scope.MaxSize > command.MaxPageSize {
			newRequestCount.Add(1)
		}
		return execute()
	})
	require.Equal(t, keys, scanKeys(t, connected, ""))
	require.Equal(t, keys, scanKeys(t, connected, "{t}"))
	require.Zero(t, newRequestCount.Load())
}

// Transactions delete the keys in order and faster than pages follow, so the first key after any cursor has an intent.
func TestPageOfOnlyDeletedPlaceholdersIsRepeatedWithoutThem(t *testing.T) {
	cluster, connected := startScanCluster(t, version.Latest, client.Options{})
	keys := putKeys(t, connected, "q/{t}/z%d", 3)
	var deletedCount atomic.Int64
	cluster.Nodes[0].Intercept(func(request *command.Request, execute func() *command.Response) *command.Response {
		response := execute()
		if request.Query.GetScope().AllowsPlaceholders && len(response.Page.Items) > 0 {
			placeholder := command.MakePlaceholder(fmt.Appendf(nil, "q/{t}/%09d", deletedCount.Add(1)), 0)
			response.Page.Items, response.Page.HasMore = []command.Item{placeholder}, true
		}
		return response
	})
	page, err := connected.Scan(t.Context(), client.ScanOptions{Prefix: []byte("q/"), Limit: 1})
	require.NoError(t, err)
	require.Len(t, page.Items, 1)
	require.Equal(t, keys[0], string(page.Items[0].Key))
	require.EqualValues(t, 1, deletedCount.Load())
}

// A read waits for the slowest of many nodes, which on loaded machines takes 100 ms. Pages are sequential, as are a page's reads of one
// shard, so the count is a lower bound of the round trips.
func TestKnownIssueScanOfManyTagsNeedsTooManyRoundTrips(t *testing.T) {
	const leaderCount, shardCount, tagCount, keyCount = 30, 20_000, 700, 200_000
	const roundTripsPerSecond, targetKeysPerSecond = 10, 100_000
	layouts := make([]topology.Layout, shardCount)
	for shard := range layouts {
		layouts[shard] = topology.Layout{base.NodeID(1 + shard%leaderCount), base.NodeID(1 + (shard+1)%leaderCount), leaderCount + 1, leaderCount + 2}
	}
	cluster := servertest.StartWithLayouts(t, leaderCount+2, layouts)
	readCounts := make([]atomic.Int64, shardCount)
	for _, node := range cluster.Nodes {
		changed := *node.Topology.Load()
		changed.ClusterVersion = version.Latest
		node.Topology.Store(&changed)
		node.Intercept(func(request *command.Request, execute func() *command.Response) *command.Response {
			if request.Command == nil {
				readCounts[request.Shard].Add(1)
			}
			return execute()
		})
	}
	connected, storedCount := cluster.Connect(client.Options{}), 0
	for index := range 2 * tagCount { // Half of the keys have the first tag.
		transaction := &client.Transaction{}
		for range keyCount / tagCount / 2 {
			key := fmt.Appendf(nil, "s/{%d}/%032d", max(index-tagCount, 0), storedCount)
			transaction.Writes, storedCount = append(transaction.Writes, client.Write{Key: key, Value: make([]byte, 256)}), storedCount+1
		}
		_, err := connected.Commit(t.Context(), transaction)
		require.NoError(t, err)
	}
	itemCount, roundTripCount := 0, int64(0)
	for page, err := range connected.ScanPages(t.Context(), client.ScanOptions{Prefix: []byte("s/")}) {
		require.NoError(t, err)
		var maxReadCount, totalReadCount int64
		for shard := range readCounts {
			readCount := readCounts[shard].Swap(0)
			maxReadCount, totalReadCount = max(maxReadCount, readCount), totalReadCount+readCount
		}
		t.Logf("itemCount=%d maxReadCount=%d totalReadCount=%d", len(page.Items), maxReadCount, totalReadCount)
		itemCount, roundTripCount = itemCount+len(page.Items), roundTripCount+maxReadCount
	}
	require.Equal(t, storedCount, itemCount)
	knownissue.ExpectFailure(t, func(t assert.TestingT) {
		assert.LessOrEqual(t, roundTripCount, int64(roundTripsPerSecond*keyCount/targetKeysPerSecond))
	})
}
