package upgrade

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/internal/storage/offline"
)

var writesFixtures = flag.Bool("write-fixtures", false, "let the released binaries write the fixtures that testdata lacks")

// fixtureGenerator runs only the servers and commands of one earlier release.
type fixtureGenerator struct {
	*mixedCluster
	archivePath            string
	connected              *client.Client
	keepsQuarantinedStores bool
}

// skipExistingFixture keeps a generator from replacing a fixture, which must be deleted first.
func skipExistingFixture(t *testing.T, archivePath string) {
	if _, err := os.Stat(archivePath); err == nil || !*writesFixtures {
		t.Skip("the fixture exists, or -write-fixtures is not set")
	}
}

func startGenerator(t *testing.T, name string, release version.Version, options devcluster.Options) *fixtureGenerator {
	skipExistingFixture(t, getArchivePath(name, release))
	c := startReleasedCluster(t, release, options)
	c.WaitForStatus(func(status *twinkvv1.Status) bool {
		return status.PromotionReady && status.SyncProvable == options.HasArbiter
	})
	return &fixtureGenerator{mixedCluster: c, archivePath: getArchivePath(name, release), connected: c.ConnectClient()}
}

func (g *fixtureGenerator) writeFile(name, text string) {
	require.NoError(g.t, os.WriteFile(g.getNodePath(name), []byte(text), 0o644))
}

func (g *fixtureGenerator) putValues(values map[string]string) {
	for key, value := range values {
		_, err := g.connected.Put(g.Context, []byte(key), []byte(value))
		require.NoError(g.t, err)
	}
}

func (g *fixtureGenerator) fencePrimary() {
	require.NoError(g.t, g.Cluster.KillProcesses(g.Context, devcluster.SiteEast))
	g.runOldCommand("dr", "fence", "--confirm-primary-fenced=dev", "--no-evidence")
}

func (g *fixtureGenerator) exportDroppedWrites() {
	g.writeFile(droppedExportName, g.runOldCommand("dr", "reconcile", g.getNodePath("east-1"), g.getNodePath("east-2")))
}

// rejoinPrimary lets site east install a copy of each shard, so its applied state holds all earlier writes without the
// 16 MiB of log that a checkpoint needs.
func (g *fixtureGenerator) rejoinPrimary(release version.Version) {
	require.NoError(g.t, g.Cluster.HealLink(g.Context))
	require.NoError(g.t, g.Cluster.StartProcesses(g.Context, devcluster.SiteEast))
	arguments := []string{"dr", "rejoin"}
	if release >= version.V3 { // The export went to a pipe, so the cluster has no record of it.
		arguments = append(arguments, "--confirm-data-loss=dev")
	}
	g.runOldCommand(arguments...)
	g.WaitUntilSettled()
}

// interruptCommand kills a command as soon as hasProgress returns true.
func (g *fixtureGenerator) interruptCommand(hasProgress func() bool, arguments ...string) {
	command := makeCommand(g.oldBinaryPath, g.Cluster.GetDirectory(), arguments...)
	command.Stdout, command.Stderr = g.t.Output(), g.t.Output()
	require.NoError(g.t, command.Start())
	require.Eventually(g.t, hasProgress, 30*time.Second, time.Millisecond)
	require.NoError(g.t, command.Process.Kill())
	require.Error(g.t, command.Wait())
}

func (g *fixtureGenerator) hasValue(key, expected string) bool {
	item, err := g.connected.Get(g.Context, []byte(key))
	return err == nil && string(item.Value) == expected
}

func (g *fixtureGenerator) stopAndArchive() {
	require.NoError(g.t, g.Cluster.TerminateProcesses(g.Context, devcluster.TargetAll))
	for _, path := range listQuarantinedStores(g.t, g.Fixture) {
		if !g.keepsQuarantinedStores {
			require.NoError(g.t, os.RemoveAll(path))
		}
	}
	archiveDirectory(g.t, getDataPath(g.Fixture), g.archivePath)
}

func TestGenerateVersion1(t *testing.T) {
	for name, generation := range generations {
		t.Run(name, func(t *testing.T) {
			skipExistingFixture(t, getArchivePath(name, version.Initial))
			f, contents := startOldCluster(t, generation)
			require.NoError(t, f.Cluster.KillProcesses(t.Context(), devcluster.TargetAll))
			writeFixture(t, name, f, contents)
		})
	}
	t.Run("files", func(t *testing.T) {
		archivePath, directory := getArchivePath("files", version.Initial), t.TempDir()
		skipExistingFixture(t, archivePath)
		f, _ := startOldCluster(t, 1)
		runOldBinary(t, f.Cluster.GetDirectory(), "backup", filepath.Join(directory, fullBackupName))
		keys := runOldBinary(t, f.Cluster.GetDirectory(), "scan", "east/", "--output=json")
		require.NoError(t, os.WriteFile(filepath.Join(directory, keyExportName), keys, 0o644))
		archiveDirectory(t, directory, archivePath)
	})
}

func TestGenerateFailedBack(t *testing.T) { runForEachRelease(t, generateFailedBack) }

func generateFailedBack(t *testing.T, release version.Version) {
	g := startGenerator(t, "failed-back", release, failedBackOptions)
	require.NoError(t, g.Cluster.CutLink(t.Context(), link.Cut{}))
	g.putValues(map[string]string{droppedKey: "value", tombstoneKey: "value"})
	g.fencePrimary()
	g.runOldCommand("dr", "promote")
	g.exportDroppedWrites()
	g.runOldCommand("delete", tombstoneKey)
	if release >= version.V3 {
		g.runOldCommand("snapshot", "create")
		revertTime := time.Now().Format(time.RFC3339Nano)
		g.runOldCommand("put", revertedKey, "value", "--request-id", revertedKey)
		g.runOldCommand("revert", "--as-of", revertTime, "--prefix", revertedKey, "--confirm=dev", "--allow-partial-transactions")
	}

	writeRound(t, g.Fixture, 0)
	g.runOldCommand("backup", g.getNodePath(fullBackupName))
	snapshot, err := g.ConnectClient().CreateSnapshot(t.Context())
	require.NoError(t, err)
	writeRound(t, g.Fixture, 1)
	g.rejoinPrimary(release)
	g.runOldCommand("dr", "switchover", "--to", devcluster.SiteEast)
	writeRound(t, g.Fixture, lastRound)
	g.runOldCommand("backup", g.getNodePath(incrementalBackupName), "--incremental-from", g.getNodePath(fullBackupName))
	g.writeFile(keyExportName, g.runOldCommand("export"))
	require.NoError(t, g.Cluster.TerminateProcesses(t.Context(), devcluster.TargetAll))

	metadata := fixtureMetadata{Snapshot: snapshot.String()}
	visitPrimaryStore(t, getDataPath(g.Fixture), func(store *offline.Store) { metadata.ClusterID = uint64(store.Identity.ClusterID) })
	encoded, err := json.Marshal(metadata)
	require.NoError(t, err)
	g.writeFile(metadataName, string(encoded))
	g.stopAndArchive()
}

func TestGenerateInterruptedApply(t *testing.T) {
	runForReleases(t, version.Negotiated, version.V4, generateInterruptedApply)
}

func generateInterruptedApply(t *testing.T, release version.Version) {
	g := startGenerator(t, "interrupted-apply", release, interruptedOptions)
	g.keepsQuarantinedStores = release == version.Negotiated
	require.NoError(t, g.Cluster.CutLink(t.Context(), link.Cut{}))
	largeValues := makeLargeValues("a")
	g.putValues(largeValues)
	for range 96 { // The old site discards the entries of largeValues, so the export merges them into one transaction.
		g.putValues(map[string]string{"{large}filler": largeValues[firstLargeKey]})
		time.Sleep(50 * time.Millisecond)
	}
	g.runOldCommand("delete", "{large}filler")
	writeRound(t, g.Fixture, 0)
	g.fencePrimary()
	g.runOldCommand("dr", "promote", "--hold-writes")
	g.exportDroppedWrites()
	g.rejoinPrimary(release)

	require.NoError(t, g.Cluster.KillProcesses(g.Context, "east-2"))
	time.Sleep(3 * time.Second)
	g.interruptCommand(func() bool { return g.hasValue(firstLargeKey, largeValues[firstLargeKey]) },
		"dr", "reconcile", "apply", g.getNodePath(droppedExportName))
	time.Sleep(time.Second)
	require.False(t, g.hasValue(lastLargeKey, largeValues[lastLargeKey]), "the interruption came too late")
	g.stopAndArchive()
}

func TestGenerateInterruptedRevert(t *testing.T) {
	g := startGenerator(t, "interrupted-revert", version.V4, interruptedOptions)
	writeRound(t, g.Fixture, 0)
	earlierValues, laterValues := makeLargeValues("a"), makeLargeValues("")
	g.putValues(earlierValues)
	g.runOldCommand("backup", g.getNodePath(fullBackupName))
	revertTime := time.Now().Format(time.RFC3339Nano)
	g.putValues(laterValues)

	require.NoError(t, g.Cluster.KillProcesses(g.Context, "west-2"))
	g.interruptCommand(func() bool { return g.hasValue(firstLargeKey, earlierValues[firstLargeKey]) },
		"revert", "--as-of", revertTime, "--prefix={large}", "--confirm=dev", "--rate-limit=2MiB")
	time.Sleep(time.Second)
	require.True(t, g.hasValue(lastLargeKey, laterValues[lastLargeKey]), "the interruption came too late")
	g.writeFile(keyExportName, g.runOldCommand("export", "--live"))
	g.stopAndArchive()
}

func TestGenerateHeldRemoval(t *testing.T) {
	g := startGenerator(t, "held-removal", version.V4, interruptedOptions)
	writeRound(t, g.Fixture, 0)
	g.runOldCommand("maintenance", "start")
	time.Sleep(3 * time.Second)
	g.runOldCommand("snapshot", "create")
	g.putValues(makeLargeValues("a")) // These reach the secondary site before the next snapshot.
	time.Sleep(100 * time.Millisecond)
	g.fencePrimary()

	exportDirectory := g.getNodePath(removalDirectoryName)
	require.NoError(t, os.Mkdir(exportDirectory, 0o700))
	hasFile := func(pattern string) bool {
		paths, err := filepath.Glob(filepath.Join(exportDirectory, pattern))
		return err == nil && len(paths) > 0
	}
	g.interruptCommand(func() bool { return hasFile(".*.part-[0-9]*") },
		"dr", "promote", "--consistent", "--hold-writes", "--export-directory", exportDirectory)
	require.False(t, hasFile("[^.]*.part-[0-9]*"), "the interruption came too late")
	require.True(t, hasFile("*.part-first"))
	g.stopAndArchive()
}
