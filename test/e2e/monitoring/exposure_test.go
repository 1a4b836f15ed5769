package monitoring_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/test/e2e"
)

func TestUnreplicatedWriteCountSurvivesARestartAndFallsWithCatchUp(t *testing.T) {
	const writeCount = 50
	f := e2e.Start(t, devcluster.Options{Settings: topology.Settings{AsyncAfter: 2 * time.Second, RecoverAfter: time.Hour}})
	waitForStatus := func(accept func(*twinkvv1.Status) bool) {
		t.Helper()
		f.WaitForStatus(func(status *twinkvv1.Status) bool {
			return !status.Stale && status.Mode == "async" && status.ServingShardCount == status.ShardCount && accept(status)
		})
	}
	connected, err := client.Connect(f.Context, client.Options{Endpoints: []string{f.FindServer("east-1").GRPCAddress}})
	require.NoError(t, err)
	defer connected.Close()
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	for index := range writeCount {
		_, err := connected.Put(f.Context, fmt.Append(nil, index), nil)
		require.NoError(t, err)
	}
	hasEveryWrite := func(status *twinkvv1.Status) bool { return status.GetUnreplicatedWriteCount() == writeCount }
	waitForStatus(hasEveryWrite)

	require.NoError(t, f.Cluster.KillProcesses(f.Context, "east-1"))
	require.NoError(t, f.Cluster.StartProcesses(f.Context, "east-1"))
	_, err = connected.Scan(f.Context, client.ScanOptions{}) // Every shard needs east-1 for a majority.
	require.NoError(t, err)
	time.Sleep(time.Second) // The controller leader has the report of the new process.
	// A new leader counts its whole log until the other site answers it, with the entries of elections and of
	// configuration changes.
	const maxControlEntryCount = 8
	waitForStatus(func(status *twinkvv1.Status) bool {
		count := status.GetUnreplicatedWriteCount()
		return writeCount <= count && count <= writeCount+maxControlEntryCount*uint64(status.ShardCount)
	})

	require.NoError(t, f.Cluster.HealLink(f.Context))
	waitForStatus(func(status *twinkvv1.Status) bool {
		return status.SingleSiteWriteCount != nil && *status.SingleSiteWriteCount == 0
	})
}
