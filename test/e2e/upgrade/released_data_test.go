package upgrade

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/arbiter"
	"github.com/puvela/twinkv/internal/arbiter/arbiterpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/offline"
	"github.com/puvela/twinkv/internal/storage/watermark"
	"github.com/puvela/twinkv/test/e2e"
)

// The fixture of each cluster version from 2 on is a cluster with an arbiter, after a promotion and a failback.
// These files are beside its data directories.
const (
	metadataName          = "metadata.json"
	fullBackupName        = "backup-full"
	incrementalBackupName = "backup-incremental"
	keyExportName         = "keys.jsonl"
	droppedExportName     = "dropped.jsonl"
)

const (
	// The applied state holds rounds 0 and 1 of the writes, and only the write-ahead log holds lastRound.
	lastRound  = 2
	counterKey = "counter"
	// The promotion drops the writes of both keys, and a client then deletes tombstoneKey.
	droppedKey, tombstoneKey = "dropped", "dropped-and-deleted"
	// From cluster version 3 on, a revert has removed the write of revertedKey, which is also its request ID.
	revertedKey = "reverted"
)

var failedBackOptions = devcluster.Options{
	ShardCount: shardCount, HasArbiter: true, CacheSize: 8 << 20, Settings: topology.Settings{RecoverAfter: time.Second},
}

type fixtureMetadata struct {
	ClusterID uint64
	// Snapshot is the token of a snapshot between rounds 0 and 1.
	Snapshot string
}

// computeContents returns the keys and values after round. Each later round creates, replaces and deletes keys.
func computeContents(round int) map[string]string {
	contents := map[string]string{counterKey: fmt.Sprint(-7 * (round + 1))}
	for index := 10 * round; index < 10*round+keyCount; index++ {
		contents[fmt.Sprint("key\x00\xff", index)] = strings.Repeat(fmt.Sprintf("value %d of round %d;", index, round), index)
	}
	return contents
}

// addToCounter uses one request ID for each round.
func addToCounter(t *testing.T, connected *client.Client, round int) client.WriteResult {
	result, err := connected.Commit(t.Context(), &client.Transaction{
		Writes:    []client.Write{{Key: []byte(counterKey), Add: &client.Addition{Amount: -7}}},
		RequestID: fmt.Append(nil, "add-", round),
	})
	require.NoError(t, err)
	return result
}

func requireCounterReplay(t *testing.T, connected *client.Client) {
	result := addToCounter(t, connected, 0)
	require.True(t, result.Replayed)
	require.Equal(t, []int64{-7}, result.Counters)
}

func scanValues(t *testing.T, f *e2e.Fixture) map[string]string {
	return scanRoundValues(t, f.ConnectClient())
}

// scanRoundValues omits the keys of the load generator and of makeLargeValues.
func scanRoundValues(t *testing.T, connected *client.Client) map[string]string {
	values := map[string]string{}
	for item, err := range connected.ScanAll(t.Context(), nil) {
		require.NoError(t, err)
		if key := string(item.Key); !strings.Contains(key, "bench/") && !strings.HasPrefix(key, largeKeyPrefix) {
			values[key] = string(item.Value)
		}
	}
	return values
}

func writeRound(t *testing.T, f *e2e.Fixture, round int) {
	connected, contents := f.ConnectClient(), computeContents(round)
	for key := range scanValues(t, f) {
		if _, isRetained := contents[key]; !isRetained {
			_, err := connected.Delete(t.Context(), []byte(key))
			require.NoError(t, err)
		}
	}
	addToCounter(t, connected, round)
	delete(contents, counterKey)
	for key, value := range contents {
		_, err := connected.Put(t.Context(), []byte(key), []byte(value))
		require.NoError(t, err)
	}
}

func visitPrimaryStore(t *testing.T, dataPath string, visit func(*offline.Store)) {
	sources, err := offline.FindSources([]string{filepath.Join(dataPath, "east-1", "store")})
	require.NoError(t, err)
	require.Len(t, sources, 1)
	require.NoError(t, offline.VisitStore(sources[0], func(store *offline.Store) error {
		visit(store)
		return nil
	}))
}

func getFailedBackPath(release version.Version) string { return getArchivePath("failed-back", release) }

func extractFiles(t *testing.T, archivePath string) (dataPath string) {
	archive, err := zip.OpenReader(archivePath)
	require.NoError(t, err)
	dataPath = t.TempDir()
	require.NoError(t, errors.Join(os.CopyFS(dataPath, archive), archive.Close()))
	return dataPath
}

func extractFixtureFiles(t *testing.T, oldVersion version.Version) (dataPath string, metadata fixtureMetadata) {
	dataPath = extractFiles(t, getFailedBackPath(oldVersion))
	encoded, err := os.ReadFile(filepath.Join(dataPath, metadataName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &metadata))
	return dataPath, metadata
}

// The test reads the files, because a running node expires the history by its clock. It applies no log entry.
func TestVersion2AppliedStateHoldsKeysAndHistory(t *testing.T) {
	dataPath, metadata := extractFixtureFiles(t, version.Negotiated)
	snapshot, err := base.ParseSnapshot(metadata.Snapshot)
	require.NoError(t, err)
	visitPrimaryStore(t, dataPath, func(store *offline.Store) {
		for round, epoch := range []base.Epoch{snapshot.Epoch, base.MaxEpoch} {
			actual := map[string]string{}
			for _, shard := range store.ListShards() {
				view, err := store.State.OpenView(shard)
				require.NoError(t, err)
				for items, err := range view.IteratePagesAt(epoch, nil) {
					require.NoError(t, err)
					for _, item := range items {
						actual[string(item.Key)] = string(item.Value)
					}
				}
				require.NoError(t, view.Close())
			}
			require.Equal(t, computeContents(round), actual, "round=%d", round)
		}
	})
}

func TestReleasedArbiterHoldsState(t *testing.T) {
	runForEachRelease(t, checkReleasedArbiterHoldsState)
}

func checkReleasedArbiterHoldsState(t *testing.T, oldVersion version.Version) {
	dataPath, metadata := extractFixtureFiles(t, oldVersion)
	directory, err := disk.OpenDirectory(filepath.Join(dataPath, "arbiter"))
	require.NoError(t, err)
	defer directory.Close()
	machine, err := arbiter.Open(directory, &watermark.Record{}, 1, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	state, err := machine.ExecuteRequest(&arbiterpb.Request{ClusterId: metadata.ClusterID, Generation: 1})
	require.NoError(t, err)
	require.EqualValues(t, 2, state.Generation)
}

func TestReleasedClusterOpensWhole(t *testing.T) {
	runForEachRelease(t, checkReleasedClusterOpensWhole)
}

func checkReleasedClusterOpensWhole(t *testing.T, oldVersion version.Version) {
	t.Parallel()
	f := extractCluster(t, getFailedBackPath(oldVersion), failedBackOptions)
	require.NoError(t, f.Cluster.StartProcesses(t.Context(), devcluster.TargetAll))
	f.WaitForStatus(func(status *twinkvv1.Status) bool {
		return !status.Stale && status.Generation == 2 && status.ServingShardCount == shardCount
	})
	requireNoQuarantine(t, f)
	require.Equal(t, computeContents(lastRound), scanValues(t, f))
	expectedExport, err := os.ReadFile(filepath.Join(getDataPath(f), keyExportName))
	require.NoError(t, err)
	require.Equal(t, string(expectedExport), f.RunCommand("export", "--live"), "each key must keep its version")
	requireCounterReplay(t, f.ConnectClient())
	require.Contains(t, f.RunCommand("history"), incrementalBackupName)
	require.Contains(t, f.RunCommand("dr", "report"), "possible-data-loss")

	requireLatestVersion(f, oldVersion)
	result := f.TryCommand("dr", "reconcile", "apply", filepath.Join(getDataPath(f), droppedExportName))
	require.Equal(t, 5, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stdout, "key_changed", "key=%s must have a tombstone", tombstoneKey)
	expected := computeContents(lastRound)
	expected[droppedKey] = "value"
	require.Equal(t, expected, scanValues(t, f))

	f.RunCommand("settings", "set", "--arbiter-address", f.LoadConfig().Settings.ArbiterAddress)
	f.WaitForStatus(func(status *twinkvv1.Status) bool {
		return status.SyncProvable && status.PromotionReady && len(status.Alarms) == 0
	})
	f.RunCommand("verify")
}

func TestReleasedBackupChainRestores(t *testing.T) {
	runForEachRelease(t, checkReleasedBackupChainRestores)
}

func checkReleasedBackupChainRestores(t *testing.T, oldVersion version.Version) {
	t.Parallel()
	dataPath, _ := extractFixtureFiles(t, oldVersion)
	f := e2e.Start(t, devcluster.Options{ShardCount: shardCount})
	f.RunCommand("restore", filepath.Join(dataPath, fullBackupName), filepath.Join(dataPath, incrementalBackupName))
	requireCounterReplay(t, f.ConnectClient())
	require.Equal(t, computeContents(lastRound), scanValues(t, f))
}

func TestReleasedExportImports(t *testing.T) { runForEachRelease(t, checkReleasedExportImports) }

func checkReleasedExportImports(t *testing.T, oldVersion version.Version) {
	t.Parallel()
	dataPath, _ := extractFixtureFiles(t, oldVersion)
	f := e2e.Start(t, devcluster.Options{ShardCount: shardCount})
	f.RunCommand("import", filepath.Join(dataPath, keyExportName))
	require.Equal(t, computeContents(lastRound), scanValues(t, f))
}
