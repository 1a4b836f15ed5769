package upgrade

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
)

// finishUpgrade starts the stopped processes, checks the contents, and waits until both sites are healthy.
func finishUpgrade(t *testing.T, cluster *devcluster.Cluster, generation uint32, expected map[string]storedValue) {
	require.Len(t, expected, int(generation)*(keyCount-1))
	// The link emulator parses prefaces, so it needs the new binary too.
	require.NoError(t, cluster.KillProcesses(t.Context(), devcluster.LinkName))
	require.NoError(t, cluster.StartProcesses(t.Context(), devcluster.LinkName))
	require.NoError(t, cluster.StartProcesses(t.Context(), devcluster.TargetAll))
	waitForStatus(t, cluster, func(status *twinkvv1.Status) bool {
		return !status.Stale && status.Generation == generation && status.ServingShardCount == shardCount
	})
	require.Equal(t, expected, scanContents(t, cluster))
	connected := connectClient(t, cluster)
	for key, stored := range expected {
		result, err := connected.Put(t.Context(), []byte(key), []byte(stored.Value), client.WithRequestID([]byte(key)))
		require.NoError(t, err)
		require.True(t, result.Replayed, "request ID %s", key)
		require.Equal(t, stored.Version, result.Version)
	}
	requireNoQuarantine(t, cluster)
	if generation > 1 {
		runNewBinary(t, cluster, "dr", "rejoin")
	}
	waitForStatus(t, cluster, func(status *twinkvv1.Status) bool {
		return status.Mode == "sync" && status.PromotionReady && len(status.Alarms) == 0 && status.ClusterVersion == uint32(version.Latest)
	})
	runNewBinary(t, cluster, "verify")
}

func TestStoredClustersOpenWhole(t *testing.T) {
	for name, generation := range generations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, expected := loadFixture(t, name)
			finishUpgrade(t, cluster, generation, expected)
		})
	}
}

func TestOldClientWorksAfterFullStop(t *testing.T) {
	for name, generation := range generations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, expected := startOldCluster(t, generation)
			directory := cluster.GetDirectory()
			require.NoError(t, cluster.KillProcesses(t.Context(), devcluster.TargetAll))
			if *writesFixtures {
				writeFixture(t, name, cluster, expected)
			}
			finishUpgrade(t, cluster, generation, expected)
			for key, stored := range expected {
				require.Equal(t, stored.Version, putWithOldClient(t, directory, key, stored.Value), "replay of request ID %s", key)
				require.Contains(t, string(runOldBinary(t, directory, "get", key)), " "+stored.Value+"\n")
			}
			require.Contains(t, string(runOldBinary(t, directory, "scan", "east/")), "east/17")
			require.Contains(t, string(runOldBinary(t, directory, "status")), "sync")
			var report map[string]any
			require.NoError(t, json.Unmarshal(runOldBinary(t, directory, "bench", "--workload=mixed", "--rate=200", "--duration=2s", "-o", "json"), &report))
			require.Positive(t, report["writes_per_second"])
			require.EqualValues(t, 0, report["error_count"])
			require.EqualValues(t, 0, report["wrong_answer_count"])
		})
	}
}

func TestOldBackupRestores(t *testing.T) {
	t.Parallel()
	source, expected := startOldCluster(t, 1)
	backupPath := t.TempDir()
	runOldBinary(t, source.GetDirectory(), "backup", backupPath)
	target := devtest.StartCluster(t, devcluster.Options{ShardCount: shardCount})
	runNewBinary(t, target, "restore", backupPath)
	actual := scanContents(t, target)
	require.Len(t, actual, len(expected))
	for key, stored := range expected {
		require.Equal(t, stored.Value, actual[key].Value)
	}
}

func TestVersionsRefuseEachOtherWithoutHarm(t *testing.T) {
	t.Parallel()
	cluster, expected := startOldCluster(t, 1)
	waitForLogLine := func(name, text string) {
		require.Eventually(t, func() bool {
			log, err := os.ReadFile(cluster.GetLogPath(name))
			return err == nil && strings.Contains(string(log), text)
		}, time.Minute, 100*time.Millisecond, "%s did not log %q", name, text)
	}
	upgraded := []string{"west-1", "west-controller-1"}
	require.NoError(t, cluster.KillProcesses(t.Context(), upgraded...))
	require.NoError(t, cluster.StartProcesses(t.Context(), upgraded...))
	for _, name := range append([]string{"east-1", "west-controller-2"}, upgraded...) {
		waitForLogLine(name, "this upgrade needs a full stop of the cluster")
	}

	require.NoError(t, cluster.KillProcesses(t.Context(), devcluster.TargetAll))
	oldCluster, err := devcluster.Open(cluster.GetDirectory(), *oldBinaryPath)
	require.NoError(t, err)
	for _, name := range upgraded {
		_ = oldCluster.StartProcesses(t.Context(), name) // The process may listen before it exits.
		waitForLogLine(name, "has format version")
	}
	require.NoError(t, cluster.KillProcesses(t.Context(), devcluster.TargetAll))
	finishUpgrade(t, cluster, 1, expected)
}
