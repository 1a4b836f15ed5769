package monitoring_test

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

const (
	hotKeyMarker      = "account-4711"
	hotKey            = hotKeyMarker + "<img src=x>\x1b[2J\n\xff\u202e"
	usagePollInterval = 200 * time.Millisecond
)

// startHotKeyWrites writes hotKey until the test ends, and returns its shard.
func startHotKeyWrites(f *e2e.Fixture) uint32 {
	connected := f.ConnectClient()
	ctx, cancel := context.WithCancel(f.Context)
	var writer sync.WaitGroup
	writer.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, _ = connected.Put(ctx, []byte(hotKey), []byte("value")) // A refused attempt is sampled too.
		}
	})
	f.T.Cleanup(func() {
		cancel()
		writer.Wait()
	})
	return connected.ComputeShard([]byte(hotKey))
}

func TestTopShowsAHotKeyAndALargeShardAndReportsADeadNode(t *testing.T) {
	const valueSize = 1 << 20
	f := e2e.Start(t, devcluster.Options{TLS: true, ControllersPerSite: 1, CacheSize: 16 << 20})
	hotShard, connected := startHotKeyWrites(f), f.ConnectClient()
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, valueSize)
	for index := 0; index < 6; { // These values exceed a segment of the write buffer, so it flushes.
		require.NoError(t, f.Context.Err())
		_, _ = random.Read(value)
		if _, err := connected.Put(f.Context, []byte("{large}"+strconv.Itoa(index)), value); err == nil {
			index++
		}
	}
	// A size is cached for a minute, so a measurement before the flush would delay the test.
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		for _, name := range []string{"east-1", "east-2"} {
			metrics, _ := f.Cluster.Fetch(f.Context, f.FindServer(name), "/metrics")
			require.Regexp(collect, `\ntwinkv_node_sublevels [1-9]`, string(metrics))
		}
	}, e2e.Timeout, usagePollInterval)
	for usage := (&twinkvv1.Usage{Partial: true}); ; usage = e2e.RunJSON[*twinkvv1.Usage](f, "top", "--limit", "1") {
		require.NoError(t, f.Context.Err(), "usage=%v", usage)
		if usage.Partial || usage.MeasuredShardCount < usage.ShardCount || len(usage.HotKeys) == 0 {
			continue
		}
		if usage.LargestShards[0].SizeBytes < valueSize/2 {
			continue
		}
		require.Equal(t, hotKey, string(usage.HotKeys[0].KeyBytes))
		require.Equal(t, hotShard, usage.HotShards[0].Shard)
		require.Len(t, usage.LargestShards, 1)
		require.Equal(t, connected.ComputeShard([]byte("{large}")), usage.LargestShards[0].Shard)
		require.Len(t, usage.Nodes, 4)
		require.False(t, slices.ContainsFunc(usage.Nodes, func(node *twinkvv1.NodeUsage) bool { return node.Disk.TotalBytes == 0 }))
		break
	}

	require.NoError(t, f.Cluster.KillProcesses(f.Context, "west-2"))
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		result := f.TryCommand("top", "keys", "nodes")
		require.Zero(collect, result.ExitCode)
		require.Contains(collect, result.Stderr, "the result is partial: node=west-2 did not answer")
		require.Contains(collect, result.Stdout, strconv.Quote(hotKey))
		require.NotContains(collect, result.Stdout, "\x1b")
		require.Regexp(collect, `west-2 +west +\? +\?`, result.Stdout)
	}, e2e.Timeout, usagePollInterval)
	f.RequireRefusal(2, "--limit=0", "top", "--limit", "0")
	f.RequireRefusal(2, `invalid argument "disks"`, "top", "disks")

	var allMetrics string
	for _, name := range []string{"east-1", "east-2"} {
		metrics, err := f.Cluster.Fetch(f.Context, f.FindServer(name), "/metrics")
		require.NoError(t, err)
		log, err := os.ReadFile(f.Cluster.GetLogPath(name))
		require.NoError(t, err)
		require.NotContains(t, string(metrics)+string(log), hotKeyMarker)
		allMetrics += string(metrics)
	}
	require.Regexp(t, `\ntwinkv_node_hottest_key_requests_per_second [0.]*[1-9]`, allMetrics)
}

func TestDashboardShowsAHotKeyAsTextAndReportsADeadNode(t *testing.T) {
	findChromium(t)
	f := e2e.Start(t, devcluster.Options{ControllersPerSite: 1})
	startHotKeyWrites(f)
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "west-2"))
	document := waitForPageText(f.Context, t, "http://"+f.FindServer("west-1").HTTPAddress,
		`>"account-4711&lt;img src=x&gt;\x1b[2J\n\xff\u202e"</code>`, "no answer from west-2.", "Compaction debt")
	require.NotContains(t, document, "\u202e")
}

func TestTopNamesLeaderOfHotShardBesideTransfers(t *testing.T) {
	f := e2e.Start(t, devcluster.Options{NodeCount: 8, ControllersPerSite: 1})
	f.WaitUntilSettled()
	connected := f.ConnectClient()
	var accountKey []byte
	for index := 0; accountKey == nil || connected.ComputeShard(accountKey) != 1; index++ {
		accountKey = []byte("{hot" + strconv.Itoa(index) + "}")
	}
	homeKey := accountKey
	for index := 0; connected.ComputeShard(homeKey) != 0; index++ {
		homeKey = []byte("{a" + strconv.Itoa(index) + "}")
	}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		for range 20 {
			_, err := connected.Commit(f.Context, &client.Transaction{Writes: []client.Write{{Key: homeKey}, {Key: accountKey}}})
			require.NoError(collect, err)
		}
		usage, leaders := e2e.RunJSON[*twinkvv1.Usage](f, "top", "--limit", "100"), map[uint32]string{}
		for _, size := range usage.LargestShards {
			leaders[size.Shard] = size.Node
		}
		require.NotEqual(collect, leaders[0], leaders[1])
		require.Len(collect, usage.HotShards, 2)
		for _, shard := range usage.HotShards {
			require.Equal(collect, leaders[shard.Shard], shard.Node)
		}
	}, e2e.Timeout, usagePollInterval)
}
