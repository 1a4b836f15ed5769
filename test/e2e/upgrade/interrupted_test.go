package upgrade

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

const (
	// The keys of makeLargeValues share a shard, and need several log entries.
	largeKeyPrefix              = "{large}"
	firstLargeKey, lastLargeKey = "{large}00", "{large}11"
	// removalDirectoryName is beside the data directories, and has the files of an interrupted consistent promotion.
	removalDirectoryName = "removal"
)

var interruptedOptions = devcluster.Options{
	ShardCount: shardCount, CacheSize: 8 << 20, MaxArchiveSize: 1 << 20, Settings: topology.Settings{RecoverAfter: time.Second},
}

// makeLargeValues returns values of about 1 MB for each byte of pattern.
func makeLargeValues(pattern string) map[string]string {
	values := map[string]string{}
	for index := range 12 {
		values[fmt.Sprintf("%s%02d", largeKeyPrefix, index)] = fmt.Sprint(index, strings.Repeat(pattern, 1_000_000))
	}
	return values
}

// requireWholeContents requires round 0 of the writes and makeLargeValues("a"), on every replica.
func requireWholeContents(t *testing.T, f *e2e.Fixture) {
	connected, missing := f.ConnectClient(), makeLargeValues("a")
	for item, err := range connected.ScanAll(f.Context, []byte(largeKeyPrefix)) {
		require.NoError(t, err)
		isExpected := missing[string(item.Key)] == string(item.Value)
		require.True(t, isExpected, "key=%s has a wrong value of %d bytes", item.Key, len(item.Value))
		delete(missing, string(item.Key))
	}
	require.Empty(t, slices.Sorted(maps.Keys(missing)))
	require.Equal(t, computeContents(0), scanRoundValues(t, connected))
	requireCounterReplay(t, connected)
	f.WaitUntilSettled()
	f.RunCommand("verify")
}

func TestInterruptedApplyCompletes(t *testing.T) {
	runForReleases(t, version.Negotiated, version.V4, func(t *testing.T, release version.Version) {
		t.Parallel()
		f := extractCluster(t, getArchivePath("interrupted-apply", release), interruptedOptions)
		require.NoError(t, f.Cluster.StartProcesses(f.Context, devcluster.TargetAll))
		f.WaitUntilSettled()
		f.RunCommand("verify") // The lagging replica has replayed the entries of the earlier release.
		requireLatestVersion(f, release)
		if release == version.Negotiated { // Its merged transactions lack their deletes, so the old disks are exported again.
			putBackDroppedWrites(t, f, "east-?/quarantine-*", t.TempDir())
			f.RunCommand("dr", "resume-writes")
		} else {
			f.RequireRefusal(1, "writes stay held", "dr", "resume-writes")
			f.RunCommand("dr", "reconcile", "apply", filepath.Join(getDataPath(f), droppedExportName))
			f.RunCommand("dr", "resume-writes")
			requireNoQuarantine(t, f)
		}
		requireWholeContents(t, f)
	})
}

func TestResumeWritesFindsPartialTransactionAfterFurtherPromotion(t *testing.T) {
	t.Parallel()
	f := extractCluster(t, getArchivePath("interrupted-apply", version.V4), interruptedOptions)
	require.NoError(t, f.Cluster.StartProcesses(f.Context, devcluster.TargetAll))
	f.WaitUntilSettled()
	finalizeUpgrade(f)
	stateID := f.WaitForStatus(func(status *twinkvv1.Status) bool {
		return status.PromotionReady && status.ClusterVersion == uint32(version.Latest)
	}).StateId
	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.SiteWest))
	f.RunCommand("dr", "fence", "--confirm-primary-fenced=dev", fmt.Sprint("--highest-acked-state-id=", stateID))
	f.RunCommand("dr", "promote")
	f.RequireRefusal(1, "writes stay held", "dr", "resume-writes")
	f.RunCommand("dr", "reconcile", "apply", filepath.Join(getDataPath(f), droppedExportName))
	f.RunCommand("dr", "resume-writes")
	f.RunCommand("get", lastLargeKey)
}

func TestResumeWritesReleasesPartialTransactionOnConfirmation(t *testing.T) {
	t.Parallel()
	f := extractCluster(t, getArchivePath("interrupted-apply", version.V4), interruptedOptions)
	require.NoError(t, f.Cluster.StartProcesses(f.Context, devcluster.TargetAll))
	f.WaitUntilSettled()
	finalizeUpgrade(f)
	f.RequireRefusal(1, "writes stay held", "dr", "resume-writes")
	f.RequireRefusal(2, "expected the cluster's name", "dr", "resume-writes", "--confirm-data-loss=other")
	f.RunCommand("dr", "resume-writes", "--confirm-data-loss=dev")
	f.WaitForStatus(func(status *twinkvv1.Status) bool { return !status.Stale && !status.Settings.GetWritesHeld() })
	f.RunCommand("put", largeKeyPrefix+"new", "value")
	f.RunCommand("get", firstLargeKey)
	f.RequireRefusal(4, "", "get", lastLargeKey)
	f.RunCommand("dr", "resume-writes")
	f.RunCommand("verify")
}

// The history of the fixture has expired, so a restore completes the revert.
func TestInterruptedRevertOpensWhole(t *testing.T) {
	t.Parallel()
	f := extractCluster(t, getArchivePath("interrupted-revert", version.V4), interruptedOptions)
	require.NoError(t, f.Cluster.StartProcesses(f.Context, devcluster.TargetAll))
	f.WaitUntilSettled()
	f.RunCommand("verify") // The lagging replica has replayed the entries of the earlier release.
	expectedExport, err := os.ReadFile(filepath.Join(getDataPath(f), keyExportName))
	require.NoError(t, err)
	isUnchanged := string(expectedExport) == f.RunCommand("export", "--live")
	require.True(t, isUnchanged, "each key must keep its value and its version")
	finalizeUpgrade(f)
	f.RunCommand("restore", filepath.Join(getDataPath(f), fullBackupName), "--prefix", largeKeyPrefix, "--overwrite", "--delete-extra-keys")
	requireWholeContents(t, f)
	requireNoQuarantine(t, f)
}

func TestHeldRemovalCompletes(t *testing.T) {
	t.Parallel()
	f := extractCluster(t, getArchivePath("held-removal", version.V4), interruptedOptions)
	require.NoError(t, f.Cluster.StartProcesses(f.Context, devcluster.SiteWest))
	f.WaitForStatus(func(status *twinkvv1.Status) bool { return status.ServingShardCount == shardCount-1 })
	finalizeUpgrade(f)
	exportDirectory := filepath.Join(getDataPath(f), removalDirectoryName)
	f.RunCommand("dr", "promote", "--consistent", "--export-directory", exportDirectory)
	f.WaitForStatus(func(status *twinkvv1.Status) bool { return status.ServingShardCount == shardCount })
	f.RequireRefusal(4, "", "get", lastLargeKey)

	putBackDroppedWrites(t, f, "east-?", exportDirectory)
	f.RunCommand("dr", "resume-writes")
	require.NoError(t, f.Cluster.StartProcesses(f.Context, devcluster.SiteEast))
	f.RunCommand("dr", "rejoin")
	requireWholeContents(t, f)
}

// putBackDroppedWrites exports the stores that match pattern, and applies all exports in exportDirectory.
func putBackDroppedWrites(t *testing.T, f *e2e.Fixture, pattern, exportDirectory string) {
	file, err := os.Create(filepath.Join(exportDirectory, droppedExportName))
	require.NoError(t, err)
	defer file.Close()
	nodePaths, err := filepath.Glob(filepath.Join(getDataPath(f), pattern))
	require.NoError(t, err)
	arguments := append([]string{"dr", "reconcile", "--config", f.Cluster.GetClientConfigPath()}, nodePaths...)
	require.Zero(t, cli.RunCommand(f.Context, arguments, nil, file, t.Output()))
	exportPaths, err := filepath.Glob(filepath.Join(exportDirectory, "*.jsonl"))
	require.NoError(t, err)
	f.RunCommand(append([]string{"dr", "reconcile", "apply"}, exportPaths...)...)
}
