package monitoring_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
	"github.com/puvela/twinkv/internal/dev/link"
)

func TestSingleSiteWriteCountSurvivesARestartAndFallsWithCatchUp(t *testing.T) {
	const writeCount = 50
	cluster := devtest.StartCluster(t, devcluster.Options{Settings: topology.Settings{AsyncAfter: 2 * time.Second, RecoverAfter: time.Hour}})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	waitForStatus := func(accept func(*twinkvv1.Status) bool) {
		t.Helper()
		_, err := cluster.WaitForStatus(ctx, func(status *twinkvv1.Status) bool {
			return !status.Stale && status.Mode == "async" && status.ServingShardCount == status.ShardCount && accept(status)
		})
		require.NoError(t, err)
	}
	connected, err := client.Connect(ctx, client.Options{Endpoints: []string{findProcess(t, cluster, "east-1").GRPCAddress}})
	require.NoError(t, err)
	defer connected.Close()
	require.NoError(t, cluster.CutLink(ctx, link.Cut{}))
	for index := range writeCount {
		_, err := connected.Put(ctx, fmt.Append(nil, index), nil)
		require.NoError(t, err)
	}
	hasEveryWrite := func(status *twinkvv1.Status) bool { return status.GetSingleSiteWriteCount() == writeCount }
	waitForStatus(hasEveryWrite)

	require.NoError(t, cluster.KillProcesses(ctx, "east-1"))
	require.NoError(t, cluster.StartProcesses(ctx, "east-1"))
	_, err = connected.Scan(ctx, client.ScanOptions{}) // Every shard needs east-1 for a majority.
	require.NoError(t, err)
	time.Sleep(time.Second) // The controller leader has the report of the new process.
	// A new leader counts its whole log until the other site answers it, with the entries of elections and of
	// configuration changes.
	const maxControlEntryCount = 8
	waitForStatus(func(status *twinkvv1.Status) bool {
		count := status.GetSingleSiteWriteCount()
		return writeCount <= count && count <= writeCount+maxControlEntryCount*uint64(status.ShardCount)
	})

	require.NoError(t, cluster.HealLink(ctx))
	waitForStatus(func(status *twinkvv1.Status) bool {
		return status.SingleSiteWriteCount != nil && *status.SingleSiteWriteCount == 0
	})
}
