package client_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/server/servertest"
)

func startScanCluster(t *testing.T, clusterVersion version.Version, options client.Options) (*servertest.Cluster, *client.Client) {
	t.Parallel()
	cluster := servertest.Start(t)
	for _, node := range cluster.Nodes {
		changed := *node.Topology.Load()
		changed.ClusterVersion = clusterVersion
		node.Topology.Store(&changed)
	}
	return cluster, cluster.Connect(options)
}

// spreadLeaders makes each of three nodes lead a third of the shards. A change of the result moves every leader. Scans that allow
// it receive placeholders.
func spreadLeaders(cluster *servertest.Cluster) *atomic.Uint32 {
	offset := &atomic.Uint32{}
	for _, node := range cluster.Nodes {
		node.Intercept(func(request *command.Request, execute func() *command.Response) *command.Response {
			if leader := base.NodeID(1 + (uint32(request.Shard)+offset.Load())%3); leader != node.ID {
				return &command.Response{Code: command.CodeNotLeader, Leader: leader}
			}
			response := execute()
			if request.Query.GetScope().AllowsPlaceholders {
				addPlaceholders(&response.Page)
			}
			return response
		})
	}
	return offset
}

// addPlaceholders replaces some items, and precedes others with the placeholder of an absent key.
func addPlaceholders(page *command.Page) {
	var items []command.Item
	for index, item := range page.Items {
		switch hash := xxhash.Sum64(item.Key) % 64; {
		case hash < 4:
			item = command.MakePlaceholder(item.Key, len(item.Value))
		case hash < 8 && index > 0:
			items = append(items, command.MakePlaceholder(slices.Concat(page.Items[index-1].Key, []byte{0}), 0))
		}
		items = append(items, item)
	}
	page.Items = items
}

func TestScanFailsWithoutOneShard(t *testing.T) {
	cluster, connected := startScanCluster(t, version.Latest, client.Options{Timeout: 300 * time.Millisecond})
	cluster.Nodes[0].Intercept(func(request *command.Request, execute func() *command.Response) *command.Response {
		if request.Shard == 9 {
			return &command.Response{Code: command.CodeNoMajority}
		}
		return execute()
	})
	_, err := connected.Scan(t.Context(), client.ScanOptions{})
	require.Contains(t, []client.Code{client.CodeNoMajority, client.CodeTimeout, client.CodeUnavailable}, client.GetCode(err))
}

func TestFullScanReadsEachKeyFewTimes(t *testing.T) {
	const keyCount = 40_000
	cluster, connected := startScanCluster(t, version.Latest, client.Options{})
	for tag := range 200 {
		transaction := &client.Transaction{}
		for index := range keyCount / 400 { // One half of the keys alternates between shards, and the other has runs.
			transaction.Writes = append(transaction.Writes,
				client.Write{Key: fmt.Appendf(nil, "%d{%d}", index, tag)}, client.Write{Key: fmt.Appendf(nil, "{%d}%d", tag, index)})
		}
		_, err := connected.Commit(t.Context(), transaction)
		require.NoError(t, err)
	}
	var queryCount, readItemCount atomic.Int64
	cluster.Nodes[0].Intercept(func(_ *command.Request, execute func() *command.Response) *command.Response {
		response := execute()
		queryCount.Add(1)
		readItemCount.Add(int64(len(response.Page.Items)))
		return response
	})
	var keys []string
	for item, err := range connected.ScanAll(t.Context(), nil) {
		require.NoError(t, err)
		keys = append(keys, string(item.Key))
	}
	require.True(t, slices.IsSorted(keys))
	require.Len(t, slices.Compact(keys), keyCount)
	t.Logf("queryCount=%d readItemCount=%d", queryCount.Load(), readItemCount.Load())
	require.Less(t, readItemCount.Load(), int64(2*keyCount))
	require.Less(t, queryCount.Load(), int64(keyCount/client.MaxScanLimit*servertest.ShardCount))
}

func TestScanReturnsEachKeyOnce(t *testing.T) {
	cluster, connected := startScanCluster(t, version.Latest, client.Options{})
	var keys []string
	var operations []client.Operation
	for index := range 300 {
		keys = append(keys, fmt.Sprintf([]string{"a/%03d", "a/{t}/%03d", "b{%d}"}[index%3], index))
		operations = append(operations, client.Operation{Transaction: client.NewPut([]byte(keys[index]), []byte(keys[index]))})
	}
	_, err := connected.RunBatch(t.Context(), operations)
	require.NoError(t, err)
	slices.Sort(keys)
	leaderOffset := spreadLeaders(cluster)
	rapid.Check(t, func(t *rapid.T) {
		prefix := rapid.SampledFrom([]string{"", "a/", "a/{t", "a/{t}", "a/{t}/1", "b{2}", "missing"}).Draw(t, "prefix")
		options := client.ScanOptions{Prefix: []byte(prefix), Limit: rapid.IntRange(5, 400).Draw(t, "limit")}
		options.Start = []byte(rapid.SampledFrom([]string{"", "a", "a/150", "a/{t}/150", "b{2}", "c"}).Draw(t, "start"))
		options.End = []byte(rapid.SampledFrom([]string{"", "", "a/210", "a/{t}/2", "b{5"}).Draw(t, "end"))
		options.Unordered = rapid.Bool().Draw(t, "unordered")
		actual := []string{}
		for more := true; more; more = options.Cursor != nil {
			leaderOffset.Store(rapid.Uint32Range(0, 1).Draw(t, "leaderOffset"))
			pageIndex, pageCount := 0, rapid.IntRange(1, 3).Draw(t, "pageCount")
			for page, err := range connected.ScanPages(t.Context(), options) {
				require.NoError(t, err)
				require.True(t, pageIndex > 0 || len(page.Items) <= options.Limit)
				for _, item := range page.Items {
					require.Equal(t, item.Key, item.Value)
					actual = append(actual, string(item.Key))
				}
				if options.Cursor, pageIndex = page.Cursor, pageIndex+1; pageIndex == pageCount {
					break
				}
			}
		}
		if options.Unordered && !strings.Contains(prefix, "}") {
			slices.Sort(actual)
		}
		isSkipped := func(key string) bool {
			return !strings.HasPrefix(key, prefix) || key < string(options.Start) || len(options.End) > 0 && key >= string(options.End)
		}
		require.Equal(t, slices.DeleteFunc(slices.Clone(keys), isSkipped), actual)
	})
}

func TestLargeResultsAreBounded(t *testing.T) {
	_, connected := startScanCluster(t, version.Latest, client.Options{})
	var gets []client.Operation
	for index := range 40 {
		gets = append(gets, client.Operation{GetKey: fmt.Append(nil, "large/", index%5)})
	}
	for _, get := range gets[:5] {
		_, err := connected.Put(t.Context(), get.GetKey, make([]byte, client.MaxValueSize))
		require.NoError(t, err)
	}
	page, err := connected.Scan(t.Context(), client.ScanOptions{})
	require.NoError(t, err)
	require.Len(t, page.Items, 1)
	_, err = connected.Scan(t.Context(), client.ScanOptions{Prefix: []byte("other"), Cursor: []byte("\x00\x01x")})
	requireFailure(t, err, client.CodeInvalid, client.OutcomeNotApplied)

	itemCount := 0
	for _, err := range connected.ScanAll(t.Context(), nil) {
		require.NoError(t, err)
		itemCount++
	}
	require.Equal(t, 5, itemCount)

	results, err := connected.RunBatch(t.Context(), gets)
	require.NoError(t, err)
	counts := map[client.Code]int{}
	for _, result := range results {
		counts[client.GetCode(result.Err)]++
	}
	require.Equal(t, map[client.Code]int{"": 32, client.CodeLimitExceeded: 8}, counts)
}

func TestGrowingPagesReturnEachKeyOnceAndTheirCursorsResume(t *testing.T) {
	cluster, connected := startScanCluster(t, version.Latest, client.Options{})
	var keys []string
	for tag := range 100 {
		transaction := &client.Transaction{}
		for index := range 1 + tag*tag/10 { // The sizes of the tags and of their values vary, which misleads the estimate.
			key := fmt.Sprintf([]string{"%[1]d{%[2]d}", "{%[2]d}%[1]d"}[tag%2], index, tag)
			value := make([]byte, 100_000/(1+tag*tag))
			keys, transaction.Writes = append(keys, key), append(transaction.Writes, client.Write{Key: []byte(key), Value: value})
		}
		_, err := connected.Commit(t.Context(), transaction)
		require.NoError(t, err)
	}
	slices.Sort(keys)
	leaderOffset := spreadLeaders(cluster)
	for _, options := range []client.ScanOptions{{}, {Prefix: []byte("{")}, {Prefix: []byte("1")}, {Start: []byte("5")}, {End: []byte("{77}5")}} {
		remaining := slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
			return !strings.HasPrefix(key, string(options.Prefix)) || key < string(options.Start) || options.End != nil && key >= string(options.End)
		})
		for page, err := range connected.ScanPages(t.Context(), options) {
			require.NoError(t, err)
			for _, item := range page.Items {
				require.Equal(t, remaining[0], string(item.Key))
				remaining = remaining[1:]
			}
			leaderOffset.Store(1 - leaderOffset.Load())
			if len(remaining) > 0 {
				options.Cursor, options.Limit = page.Cursor, 1
				resumed, err := connected.Scan(t.Context(), options)
				require.NoError(t, err)
				require.Equal(t, remaining[0], string(resumed.Items[0].Key))
			}
		}
		require.Empty(t, remaining)
	}
}
