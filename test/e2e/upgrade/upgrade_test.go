package upgrade

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

// finishUpgrade starts the stopped processes, checks the contents, and waits until both sites are healthy.
func finishUpgrade(t *testing.T, f *e2e.Fixture, generation uint32, expected map[string]storedValue) {
	require.Len(t, expected, int(generation)*(keyCount-1))
	// The link emulator parses prefaces, so it needs the new binary too.
	require.NoError(t, f.Cluster.RestartLink(t.Context()))
	require.NoError(t, f.Cluster.StartProcesses(t.Context(), devcluster.TargetAll))
	f.WaitForStatus(func(status *twinkvv1.Status) bool {
		return !status.Stale && status.Generation == generation && status.ServingShardCount == shardCount
	})
	require.Equal(t, expected, scanContents(t, f))
	connected := f.ConnectClient()
	for key, stored := range expected {
		result, err := connected.Put(t.Context(), []byte(key), []byte(stored.Value), client.WithRequestID([]byte(key)))
		require.NoError(t, err)
		require.True(t, result.Replayed, "request ID %s", key)
		require.Equal(t, stored.Version, result.Version)
	}
	requireNoQuarantine(t, f)
	if generation > 1 {
		f.RunCommand("dr", "rejoin")
	}
	f.WaitForStatus(func(status *twinkvv1.Status) bool {
		return status.Mode == "sync" && status.PromotionReady && len(status.Alarms) == 0
	})
	f.RunCommand("verify")
}

func TestStoredClustersOpenWhole(t *testing.T) {
	t.Parallel()
	for name, generation := range generations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, expected := loadFixture(t, name)
			finishUpgrade(t, f, generation, expected)
		})
	}
}

func TestOfflineToolsReadPrimaryOfVersion1(t *testing.T) {
	t.Parallel()
	f, _ := loadFixture(t, "promoted")
	require.NoError(t, f.Cluster.StartProcesses(t.Context(), devcluster.SiteWest))
	f.WaitForStatus(func(status *twinkvv1.Status) bool { return status.ServingShardCount == shardCount })
	firstPath, secondPath := filepath.Join(getDataPath(f), "east-1"), filepath.Join(getDataPath(f), "east-2")
	require.Contains(t, f.RunCommand("inspect", firstPath, "--keys"), "east/17")
	require.NotContains(t, f.RunCommand("dr", "reconcile", firstPath, secondPath), "east/", "the promotion has dropped no write")
	require.NoFileExists(t, filepath.Join(firstPath, "store", "state", "engine.manifest"))
}

func TestVersionsRefuseEachOtherWithoutHarm(t *testing.T) {
	t.Parallel()
	f, expected := startOldCluster(t, 1)
	upgraded := []string{"west-1", "west-controller-1"}
	require.NoError(t, f.Cluster.KillProcesses(t.Context(), upgraded...))
	require.NoError(t, f.Cluster.StartProcesses(t.Context(), upgraded...))
	for _, name := range append([]string{"east-1", "west-controller-2"}, upgraded...) {
		f.WaitForLogText(name, "this upgrade needs a full stop of the cluster")
		// A process answers peers before it has opened its data directory, and HTTP only afterwards.
		process := f.FindServer(name)
		require.Eventually(t, func() bool {
			_, err := f.Cluster.Fetch(f.Context, process, "/healthz")
			return err == nil
		}, e2e.Timeout, 20*time.Millisecond)
	}

	require.NoError(t, f.Cluster.KillProcesses(t.Context(), devcluster.TargetAll))
	oldCluster, err := devcluster.Open(f.Cluster.GetDirectory(), getReleasedBinary(t, version.Initial))
	require.NoError(t, err)
	for _, name := range upgraded {
		_ = oldCluster.StartProcesses(t.Context(), name) // The process may listen before it exits.
		f.WaitForLogText(name, "has format version")
	}
	require.NoError(t, f.Cluster.KillProcesses(t.Context(), devcluster.TargetAll))
	finishUpgrade(t, f, 1, expected)
}

func TestBackupOfVersion1Restores(t *testing.T) {
	t.Parallel()
	dataPath := extractFiles(t, getArchivePath("files", version.Initial))
	f := e2e.Start(t, devcluster.Options{ShardCount: shardCount})
	f.RunCommand("restore", filepath.Join(dataPath, fullBackupName))
	restored := scanValues(t, f)
	require.Len(t, restored, keyCount-1)
	require.Equal(t, strings.Repeat("east/17", 18), restored["east/17"])

	f = e2e.Start(t, devcluster.Options{ShardCount: shardCount})
	f.RunCommand("import", filepath.Join(dataPath, keyExportName))
	require.Equal(t, restored, scanValues(t, f))
}
