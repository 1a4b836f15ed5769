package removal

import (
	"encoding/json"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
)

// runLoads runs `twinkv bench` with each list of flags at the same time, and returns the sum of their writes.
func (f *fixture) runLoads(duration time.Duration, flagLists ...[]string) (writeCount int) {
	var loads errgroup.Group
	reports := make([]struct {
		Rate float64 `json:"writes_per_second"`
	}, len(flagLists))
	for index, flags := range flagLists {
		loads.Go(func() error {
			result := f.TryCommand(append([]string{"bench", "--quiet", "--output", "json", "--verify", "values", "--duration", duration.String()}, flags...)...)
			return json.Unmarshal([]byte(result.Stdout), &reports[index])
		})
	}
	require.NoError(f.T, loads.Wait())
	for _, report := range reports {
		writeCount += int(report.Rate * duration.Seconds())
	}
	return writeCount
}

func (f *fixture) writeRetainedRequests() {
	for writeCount := 0; writeCount < f.retainedWriteCount; {
		writeCount += f.runLoads(5*time.Second,
			[]string{"--workload", "hot-accounts", "--value-size", "8", "--rate", "0"}, []string{"--workload", "transfers", "--rate", "6000"})
	}
}

func (f *fixture) writePayments() {
	if f.paymentDuration > 0 {
		f.T.Logf("%d writes follow the snapshot", f.runLoads(f.paymentDuration,
			[]string{"--workload", "payment-lifecycle", "--rate", "10000"}, []string{"--workload", "transfers", "--rate", "1200"}))
	}
}

func (f *fixture) readNodeCPUSeconds() (total float64) {
	processes, err := f.Cluster.ListProcesses(devcluster.SiteWest)
	require.NoError(f.T, err)
	for _, process := range processes {
		proc, err := procfs.NewProc(process.PID)
		require.NoError(f.T, err)
		stat, err := proc.Stat()
		require.NoError(f.T, err)
		total += stat.CPUTime()
	}
	return total
}

// BenchmarkBusyCluster needs -benchtime 1x. It is a twentieth of a site with 20,000 shards after 10 minutes at 224,000 writes/s, and
// has a hot account. The times are from the start of the command to the first write of each shard.
func BenchmarkBusyCluster(b *testing.B) {
	f := prepareRemoval(b, workload{keyCount: 1, valueSize: 100, shardCount: 1000, retainedWriteCount: 6_000_000, paymentDuration: 25 * time.Second})
	keys := append(slices.Clone(f.otherKeys), f.prefix)
	stalls, failures := make([]time.Duration, len(keys)), make([]error, len(keys))
	start, startCPUSeconds := time.Now(), f.readNodeCPUSeconds()
	var writers, probe sync.WaitGroup
	for index, key := range keys {
		writers.Go(func() {
			failures[index] = f.commitWithRetries(client.NewPut([]byte(key), nil))
			stalls[index] = time.Since(start)
		})
	}
	var cpuSeconds float64
	probe.Go(func() {
		writers.Wait()
		cpuSeconds = f.readNodeCPUSeconds() - startCPUSeconds
	})
	commandDuration, _ := f.runPromotion()
	probe.Wait()
	b.ReportMetric(commandDuration.Seconds(), "command-s")
	require.Equal(b, make([]error, len(keys)), failures)
	slices.Sort(stalls)
	b.ReportMetric(cpuSeconds, "site-cpu-s")
	b.ReportMetric(stalls[0].Seconds(), "first-shard-s")
	b.ReportMetric(stalls[len(stalls)/2].Seconds(), "half-of-shards-s")
	b.ReportMetric(stalls[len(stalls)-1].Seconds(), "last-shard-s")
	b.ReportMetric(f.readNodePeakMiB(), "node-MiB")
}
