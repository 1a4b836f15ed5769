package verify_test

import (
	"context"
	"encoding/json"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/internal/dev/workload"
	"github.com/puvela/twinkv/internal/ops/verify"
	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/statedir"
)

const testTimeout = 4 * time.Minute

func makeTestContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func startLoad(t *testing.T, cluster *devcluster.Cluster, valueSize int, options workload.Options) *workload.Run {
	endpoints, err := cluster.LoadEndpoints()
	require.NoError(t, err)
	pool, err := workload.Connect(t.Context(), endpoints, 0)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	options.Spec, err = workload.LoadSpec("heavy-deletes")
	require.NoError(t, err)
	options.Spec.ValueSize, options.SkipHistory = valueSize, true
	run, err := workload.Start(t.Context(), pool.Clients, options)
	require.NoError(t, err)
	return run
}

func runVerify(t *testing.T, cluster *devcluster.Cluster, expectedExitCode int, flags ...string) (report verify.Report) {
	t.Helper()
	result := devtest.RunCommand(t, cluster, append([]string{"verify", "--output=json"}, flags...)...)
	require.Equal(t, expectedExitCode, result.ExitCode, "%s%s", result.Stdout, result.Stderr)
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &report))
	return report
}

// addStaleKey gives shard 7 of a stopped node a key that no other replica has, as a missed delete would.
func addStaleKey(t *testing.T, process devcluster.Process) {
	storePath := filepath.Join(process.DataDirectory, datadir.StoreDirectory)
	log, err := disk.OpenDirectoryReadOnly(filepath.Join(storePath, datadir.LogDirectory))
	require.NoError(t, err)
	defer log.Close()
	database, err := statedir.OpenEngine(storePath, log, engine.Options{})
	require.NoError(t, err)
	writes := database.NewWriteBatch()
	writes.Set([]byte("d\x00\x00\x00\x07\x00stale"), []byte("\x02\x00\x00\x00\x00\x00\x00\x00"), []byte("value"))
	require.NoError(t, writes.Commit())
	require.NoError(t, database.Flush())
	require.NoError(t, database.Close())
}

func TestVerifyFindsAbsentAndDifferentReplicas(t *testing.T) {
	cluster, ctx := devtest.StartCluster(t, devcluster.Options{}), makeTestContext(t)
	run := startLoad(t, cluster, 100, workload.Options{Rate: 1000})
	for range 3 {
		report := runVerify(t, cluster, 0)
		require.Equal(t, 64, report.MatchingCount)
		require.Equal(t, 4*64, report.ReplicaCount)
	}
	run.Stop()
	require.Equal(t, 2, devtest.RunCommand(t, cluster, "verify", "--shard=64").ExitCode)

	require.NoError(t, cluster.TerminateProcesses(ctx, "west-1"))
	report := runVerify(t, cluster, 1, "--shard=7")
	require.Equal(t, verify.OutcomeIncomplete, report.Shards[0].Outcome)
	require.Equal(t, []string{"west-1"}, report.Shards[0].MissingNodes)

	processes, err := cluster.ListProcesses("west-1")
	require.NoError(t, err)
	addStaleKey(t, processes[0])
	require.NoError(t, cluster.StartProcesses(ctx, "west-1"))
	require.NoError(t, cluster.WaitUntilReady(ctx))
	report = runVerify(t, cluster, 1)
	require.Equal(t, 63, report.MatchingCount)
	require.EqualValues(t, 7, report.Shards[0].Shard)
	require.Equal(t, verify.OutcomeMismatch, report.Shards[0].Outcome)
}

func TestReplicasMatchAfterOutageBeyondArchiveLimit(t *testing.T) {
	const maxArchiveSize = 16 << 20
	cluster := devtest.StartCluster(t, devcluster.Options{
		CacheSize: 8 << 20, MaxArchiveSize: maxArchiveSize, Settings: topology.Settings{RecoverAfter: time.Second},
	})
	ctx := makeTestContext(t)
	require.NoError(t, cluster.CutLink(ctx, link.Cut{}))
	_, err := cluster.WaitForMode(ctx, "async")
	require.NoError(t, err)
	// A closed loop adapts to the disk. A fixed rate would overload a slow one.
	const minWriteCount = 3000 // About 80 MB of values, of which 15 MB are not deleted.
	var writeCount atomic.Int64
	run := startLoad(t, cluster, 50_000, workload.Options{Concurrency: 8, OnInterval: func(interval workload.Interval) {
		writeCount.Add(int64(interval.WriteCount))
	}})
	require.Eventually(t, func() bool { return writeCount.Load() >= minWriteCount }, testTimeout, 10*time.Millisecond)
	require.NoError(t, devcluster.WaitForLogText(ctx, cluster.GetLogPath("east-1"), "the archive is full"))
	written, _ := run.Stop()
	require.Zero(t, written.ErrorCount, written.Errors)
	status, err := cluster.WaitForStatus(ctx, func(status *twinkvv1.Status) bool { return status.CatchUp.GetArchiveBytes() > 0 })
	require.NoError(t, err)
	require.LessOrEqual(t, status.CatchUp.ArchiveBytes, uint64(2*maxArchiveSize), "the archives of two primary nodes")

	require.NoError(t, cluster.HealLink(ctx))
	_, err = cluster.WaitForMode(ctx, "sync")
	require.NoError(t, err)
	require.Positive(t, runVerify(t, cluster, 0).KeyCount)
}
