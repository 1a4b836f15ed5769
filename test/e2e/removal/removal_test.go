package removal

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/test/e2e"
)

const (
	defaultShardCount = 16
	// maxPendingSize bounds the values that the load has in flight, and maxWriterCount their number.
	maxPendingSize = 4 << 20
	maxWriterCount = 512
	// maxBytesPerSecond lets no replica lag. All others would keep a second copy of each value for it, in their archives.
	maxBytesPerSecond = 64 << 20
	// Eight values of largeValueSize fill a log segment. Of 1 MiB only seven would fit.
	largeValueSize = 1_000_000
)

// workload writes keyCount keys of one shard, each with a request of its own.
type workload struct {
	keyCount, valueSize int
	// shardCount is defaultShardCount if it is zero. Each other shard gets one write.
	shardCount int
	// otherKeyCount is the number of further keys of valueSize in each other shard.
	otherKeyCount int
	// hasOldValues writes the keys before the snapshot too. With deletesKeys, the removed writes are deletes.
	hasOldValues, deletesKeys bool
	// retainedWriteCount writes with request IDs precede the snapshot, and paymentDuration of payments and transfers follows it.
	retainedWriteCount int
	paymentDuration    time.Duration
}

// fixture is a fenced cluster in which the shard of prefix has the writes of workload after the complete snapshot.
type fixture struct {
	*e2e.Fixture
	workload
	store  *client.Client
	prefix string
	// otherKeys has a key of each other shard.
	otherKeys       []string
	exportDirectory string
}

func prepareRemoval(tb testing.TB, load workload) *fixture {
	f, shardCount := &fixture{workload: load, exportDirectory: tb.TempDir()}, cmp.Or(load.shardCount, defaultShardCount)
	f.Fixture = e2e.Start(tb, devcluster.Options{NodeCount: 8, ShardCount: shardCount, CacheSize: 64 << 20})
	f.WaitUntilSettled()
	f.RunCommand("settings", "set", "--link-mbit", "100000")
	f.Context, f.store = tb.Context(), f.ConnectClient()
	keys := make([]string, shardCount)
	for tag := 0; tag%shardCount != 0 || slices.Contains(keys, ""); tag++ {
		key := fmt.Sprintf("{%d}", tag)
		keys[f.store.ComputeShard([]byte(key))] = key
	}
	shard, cutNodes := f.findDisjointShards()
	f.prefix = keys[shard]
	f.otherKeys = slices.Delete(keys, shard, shard+1)
	if f.hasOldValues {
		f.writeKeys(f.makeValue('o'))
	}
	f.writeRetainedRequests()
	f.RunCommand("maintenance", "start")
	f.WaitForMode("async")
	snapshot, err := f.store.CreateSnapshot(f.Context)
	require.NoError(tb, err)
	f.WaitForStatus(func(status *twinkvv1.Status) bool {
		complete, err := client.ParseSnapshot(status.SecondarySnapshot)
		return err == nil && complete.GetTime().After(snapshot.GetTime())
	})
	require.NoError(tb, f.Cluster.CutLink(f.Context, link.Cut{Nodes: cutNodes}))
	f.writeOtherShards()
	f.fillOtherShards()
	f.writePayments()
	if f.deletesKeys {
		f.writeKeys(nil)
	} else {
		f.writeKeys(f.makeValue('n'))
	}
	f.waitForReplicas()
	require.NoError(tb, f.Cluster.WipeProcesses(f.Context, devcluster.SiteEast))
	f.RunCommand("dr", "fence", "--confirm-primary-fenced", devcluster.ClusterName, "--no-evidence")
	return f
}

// findDisjointShards returns a shard, and the secondary nodes of another shard, of which none has the first.
func (f *fixture) findDisjointShards() (shard int, otherNodes []string) {
	layouts := e2e.RunJSON[[]struct {
		Voter   string `json:"secondary_voter"`
		Learner string `json:"learner"`
	}](f.Fixture, "shard", "list")
	for shard, layout := range layouts {
		for _, other := range layouts {
			if nodes := []string{other.Voter, other.Learner}; !slices.Contains(nodes, layout.Voter) && !slices.Contains(nodes, layout.Learner) {
				return shard, nodes
			}
		}
	}
	require.FailNow(f.T, "no two shards have disjoint secondary nodes")
	return 0, nil
}

// waitForReplicas returns once all replicas of the large shard are current and equal.
func (f *fixture) waitForReplicas() {
	shard := fmt.Sprint(f.store.ComputeShard([]byte(f.prefix)))
	require.Eventually(f.T, func() bool { return f.TryCommand("verify", "--allow-single-site", "--shard", shard).ExitCode == 0 }, e2e.Timeout, time.Second)
}

// makeValue returns binary data, which an export encodes in base64.
func (f *fixture) makeValue(lastByte byte) []byte {
	value := bytes.Repeat([]byte{lastByte}, f.valueSize)
	_, _ = rand.Read(value[:len(value)/4])
	return value
}

// writeKeys deletes the keys if value is nil.
func (f *fixture) writeKeys(value []byte) {
	var writers errgroup.Group
	writers.SetLimit(min(maxPendingSize/f.valueSize, maxWriterCount))
	start := time.Now()
	for index := range f.keyCount {
		time.Sleep(time.Second*time.Duration(f.valueSize)/maxBytesPerSecond*time.Duration(index) - time.Since(start))
		key := fmt.Appendf(nil, "%s/%09d", f.prefix, index)
		transaction := client.NewPut(key, value)
		if value == nil {
			transaction = client.NewDelete(key)
		}
		writers.Go(func() error { return f.commitWithRetries(transaction) })
	}
	require.NoError(f.T, writers.Wait())
}

func (f *fixture) writeOtherShards() {
	var writers errgroup.Group
	writers.SetLimit(maxWriterCount)
	for _, key := range f.otherKeys {
		writers.Go(func() error { return f.commitWithRetries(client.NewPut([]byte(key), nil)) })
	}
	require.NoError(f.T, writers.Wait())
}

func (f *fixture) fillOtherShards() {
	const batchSize = 10
	var writers errgroup.Group
	writers.SetLimit(maxWriterCount)
	for first := 0; first < f.otherKeyCount; first += batchSize {
		for _, prefix := range f.otherKeys {
			transaction := &client.Transaction{}
			for index := first; index < first+batchSize; index++ {
				key := fmt.Appendf(nil, "%s/%09d", prefix, index)
				transaction.Writes = append(transaction.Writes, client.Write{Key: key, Value: f.makeValue('n')})
			}
			writers.Go(func() error { return f.commitWithRetries(transaction) })
		}
	}
	require.NoError(f.T, writers.Wait())
}

func (f *fixture) commitWithRetries(transaction *client.Transaction) error {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if _, err := f.store.Commit(f.Context, transaction); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// runPromotion returns the duration and the peak resident size of `dr promote --consistent`.
func (f *fixture) runPromotion(flags ...string) (duration time.Duration, peakMiB float64) {
	command := exec.CommandContext(f.Context, f.Cluster.GetBinaryPath(), append([]string{
		"dr", "promote", "--consistent", "--export-directory", f.exportDirectory, "--config", f.Cluster.GetClientConfigPath(),
	}, flags...)...)
	start := time.Now()
	output, err := command.CombinedOutput()
	require.NoError(f.T, err, "%s", output)
	usage, _ := command.ProcessState.SysUsage().(*syscall.Rusage)
	return time.Since(start), float64(usage.Maxrss) / 1024
}

// probeOtherShards writes to each other shard until stop, which returns the longest time without an acknowledgment.
func (f *fixture) probeOtherShards() (stop func() time.Duration) {
	ctx, cancel := context.WithCancel(f.Context)
	var writers sync.WaitGroup
	stalls := make([]time.Duration, len(f.otherKeys))
	for index, key := range f.otherKeys {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				start := time.Now()
				_ = f.commitWithRetries(client.NewPut([]byte(key+"/probe"), nil)) // A failure shows as a stall of a minute.
				stalls[index] = max(stalls[index], time.Since(start))
			}
		})
	}
	return func() time.Duration {
		cancel()
		writers.Wait()
		return slices.Max(stalls)
	}
}

// requireValues verifies that the large shard has expectedCount keys, whose values are from makeValue(lastByte).
func (f *fixture) requireValues(expectedCount int, lastByte byte) {
	count := 0
	for item, err := range f.store.ScanAll(f.Context, []byte(f.prefix)) {
		require.NoError(f.T, err)
		require.True(f.T, len(item.Value) == f.valueSize && item.Value[f.valueSize-1] == lastByte, "key=%q", item.Key)
		count++
	}
	require.Equal(f.T, expectedCount, count)
}

func (f *fixture) readNodePeakMiB() (peak float64) {
	processes, err := f.Cluster.ListProcesses(devcluster.SiteWest)
	require.NoError(f.T, err)
	for _, process := range processes {
		proc, err := procfs.NewProc(process.PID)
		require.NoError(f.T, err)
		status, err := proc.NewStatus()
		require.NoError(f.T, err)
		peak = max(peak, float64(status.VmHWM)/(1<<20))
	}
	return peak
}

func TestLargeShardIsRemovedAndPutBack(t *testing.T) {
	f := prepareRemoval(t, workload{keyCount: 400, valueSize: 64 << 10, hasOldValues: true})
	expectedSize := regexp.MustCompile(`to \d+ keys \(\d+ bytes\) in`).FindString(f.RunCommand("dr", "promote", "--consistent", "--dry-run"))
	require.NotEmpty(t, expectedSize)
	// A limit on the file size fails the export of the large shard.
	output, err := exec.CommandContext(f.Context, "sh", "-c", `ulimit -f 2048 && exec "$@"`, "sh", f.Cluster.GetBinaryPath(),
		"dr", "promote", "--consistent", "--export-directory", f.exportDirectory, "--config", f.Cluster.GetClientConfigPath()).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "the site is promoted")
	var missing *twinkvv1.MissingWrites
	readMissingWrites := func(status *twinkvv1.Status) bool {
		missing = losses.FindPromotion(status, 2)
		return missing.GetUnappliedRemovalPath() != ""
	}
	f.WaitForStatus(readMissingWrites)
	require.Nil(t, missing.ExportedWriteCount)
	require.Contains(t, f.RunCommand("dr", "report"), "to an unknown number of keys in")
	require.Contains(t, f.RunCommand("dr", "promote", "--consistent", "--export-directory", f.exportDirectory), expectedSize)
	require.Contains(t, f.RunCommand("dr", "report"), expectedSize)
	f.WaitForStatus(readMissingWrites)
	require.Contains(t, expectedSize, fmt.Sprintf("to %d keys", missing.GetExportedWriteCount()))
	f.requireValues(f.keyCount, 'o')
	f.waitForReplicas()
	paths, err := filepath.Glob(filepath.Join(f.exportDirectory, "*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	require.NoError(t, os.Remove(paths[0]))
	regenerated := e2e.RunJSON[promotion.RemovedWritesSummary](f.Fixture, "dr", "reconcile", "removed", "--export-directory", t.TempDir())
	f.RequireRefusal(1, "generation=3, expected 2 to 2", "dr", "reconcile", "removed", "--generation", "3")

	require.NoError(t, f.commitWithRetries(client.NewDelete([]byte(f.prefix+"/000000007"))))
	result := f.TryCommand("dr", "reconcile", "apply", regenerated.ExportPath)
	require.Equal(t, 5, result.ExitCode, "%s%s", result.Stdout, result.Stderr)
	f.requireValues(f.keyCount-1, 'n')
}

// BenchmarkRemoval needs -benchtime 1x, and 35 GB of disk. The peak of a node covers its whole life, including the load.
func BenchmarkRemoval(b *testing.B) {
	for _, test := range []struct {
		name string
		workload
	}{
		{"overwrites-100B", workload{keyCount: 1_000_000, valueSize: 100, hasOldValues: true}},
		{"inserts-1MB", workload{keyCount: 8000, valueSize: largeValueSize}},
		{"deletes-1MB", workload{keyCount: 8000, valueSize: largeValueSize, hasOldValues: true, deletesKeys: true}},
	} {
		for _, divisor := range []int{4, 1} {
			load := test.workload
			load.keyCount /= divisor
			b.Run(fmt.Sprint(test.name, "/", load.keyCount), func(b *testing.B) { measureRemoval(b, load) })
		}
	}
}

func measureRemoval(b *testing.B, load workload) {
	f := prepareRemoval(b, load)
	b.ReportMetric(f.readNodePeakMiB(), "node-before-MiB")
	dryRunDuration, dryRunPeak := f.runPromotion("--dry-run")
	stopProbes, start := f.probeOtherShards(), time.Now()
	var duration time.Duration
	var probe errgroup.Group
	probe.Go(func() error {
		defer func() { duration = time.Since(start) }()
		return f.commitWithRetries(client.NewDelete([]byte(f.prefix)))
	})
	commandDuration, peak := f.runPromotion()
	require.NoError(b, probe.Wait())
	b.ReportMetric(commandDuration.Seconds(), "command-s")
	f.waitForReplicas()
	b.ReportMetric(stopProbes().Seconds(), "other-shards-stall-s")
	b.ReportMetric(f.readNodePeakMiB(), "node-MiB")
	b.ReportMetric(max(dryRunPeak, peak), "command-MiB")
	b.ReportMetric(dryRunDuration.Seconds(), "dry-run-s")
	b.ReportMetric(duration.Seconds(), "large-shard-stall-s")
	if load.hasOldValues {
		f.requireValues(load.keyCount, 'o')
	} else {
		f.requireValues(0, 'o')
	}
}

// BenchmarkManyKeys needs -benchtime 1x. No shard is large, but their total is.
func BenchmarkManyKeys(b *testing.B) {
	const shardCount = 500
	for _, keyCount := range []int{300_000, 1_200_000} {
		b.Run(fmt.Sprint(keyCount), func(b *testing.B) {
			f := prepareRemoval(b, workload{keyCount: 1, valueSize: 300, shardCount: shardCount, otherKeyCount: keyCount / shardCount})
			start := time.Now()
			var probe sync.WaitGroup
			probe.Go(func() {
				f.writeOtherShards()
				b.ReportMetric(time.Since(start).Seconds(), "all-shards-stall-s")
			})
			commandDuration, _ := f.runPromotion()
			probe.Wait()
			b.ReportMetric(commandDuration.Seconds(), "command-s")
			paths, err := filepath.Glob(filepath.Join(f.exportDirectory, "*"))
			require.NoError(b, err)
			export, err := os.ReadFile(paths[0])
			require.NoError(b, err)
			b.ReportMetric(float64(bytes.Count(export, []byte(`"key":`))), "exported-keys")
		})
	}
}

// BenchmarkManyShards needs -benchtime 1x. Most shards have one removed write.
func BenchmarkManyShards(b *testing.B) {
	f := prepareRemoval(b, workload{keyCount: 1, valueSize: 100, shardCount: 20_000})
	start := time.Now()
	commandDuration, peak := f.runPromotion()
	f.writeOtherShards()
	b.ReportMetric(time.Since(start).Seconds(), "all-shards-stall-s")
	b.ReportMetric(commandDuration.Seconds(), "command-s")
	b.ReportMetric(peak, "command-MiB")
	b.ReportMetric(f.readNodePeakMiB(), "node-MiB")
	report := e2e.RunJSON[struct {
		Removal struct {
			ShardCount float64 `json:"shard_count"`
		} `json:"removal"`
	}](f.Fixture, "dr", "report")
	b.ReportMetric(report.Removal.ShardCount, "affected-shards")
	f.requireValues(0, 'o')
}
