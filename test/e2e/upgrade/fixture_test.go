package upgrade

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
	"github.com/puvela/twinkv/test/e2e"
)

const (
	shardCount = 8
	keyCount   = 40
	// contentsName is the file, beside the data directories, that lists what the cluster holds.
	contentsName = "contents.json"
)

// generations has the generation of each fixture. The promoted cluster's former primary has not rejoined.
var generations = map[string]uint32{"created": 1, "promoted": 2}

type storedValue struct {
	Value   string `json:"value"`
	Version uint64 `json:"version"`
}

func runOldBinary(t *testing.T, directory string, arguments ...string) []byte {
	return runBinary(t, getReleasedBinary(t, version.Initial), directory, arguments...)
}

// runBinary returns the standard output of a command that must succeed on the local cluster in directory.
func runBinary(t *testing.T, binaryPath, directory string, arguments ...string) []byte {
	command := makeCommand(binaryPath, directory, arguments...)
	var stderr strings.Builder
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(t, err, "%v: %s", arguments, &stderr)
	return output
}

// makeCommand returns a command for the cluster in directory.
func makeCommand(binaryPath, directory string, arguments ...string) *exec.Cmd {
	command := exec.Command(binaryPath, arguments...)
	command.Env = append(command.Environ(), "TWINKV_CONFIG="+filepath.Join(directory, "client.toml"))
	return command
}

// putWithOldClient uses key as the request ID, and returns the version.
func putWithOldClient(t *testing.T, directory, key, value string) uint64 {
	var result storedValue
	require.NoError(t, json.Unmarshal(runOldBinary(t, directory, "put", key, value, "--request-id", key, "-o", "json"), &result))
	return result.Version
}

// startOldCluster returns a running cluster of the old binary. Processes that the caller starts run the new one.
func startOldCluster(t *testing.T, generation uint32) (*e2e.Fixture, map[string]storedValue) {
	directory, contents := t.TempDir(), map[string]storedValue{}
	runOldBinary(t, directory, "dev", "up", "--dir", directory, "--nodes=4", fmt.Sprint("--shards=", shardCount), "--detach")
	opened, err := devcluster.Open(directory, devtest.GetBinaryPath(t))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Stop()) })
	f := e2e.NewFixture(t, opened)
	writeKeys := func(prefix string) {
		for index := range keyCount {
			key := fmt.Sprint(prefix, index)
			value := strings.Repeat(key, 1+index)
			contents[key] = storedValue{Value: value, Version: putWithOldClient(t, directory, key, value)}
		}
		runOldBinary(t, directory, "delete", prefix+"0")
		delete(contents, prefix+"0")
	}
	writeKeys("east/")
	if generation > 1 {
		require.NoError(t, f.Cluster.KillProcesses(t.Context(), devcluster.SiteEast))
		runOldBinary(t, directory, "dr", "fence", "--confirm-primary-fenced=dev", "--highest-acked-state-id=1")
		runOldBinary(t, directory, "dr", "promote")
		writeKeys("west/")
	}
	return f, contents
}

func getDataPath(f *e2e.Fixture) string {
	return filepath.Join(f.Cluster.GetDirectory(), "data")
}

func getArchivePath(name string, release version.Version) string {
	return fmt.Sprintf("testdata/%s-v%d.zip", name, release)
}

func writeFixture(t *testing.T, name string, f *e2e.Fixture, contents map[string]storedValue) {
	encoded, err := json.Marshal(contents)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(getDataPath(f), contentsName), encoded, 0o644))
	archiveDirectory(t, getDataPath(f), getArchivePath(name, version.Initial))
}

func archiveDirectory(t *testing.T, directory, archivePath string) {
	file, err := os.Create(archivePath)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close(), file.Close()))
}

// extractCluster returns a stopped cluster with the data directories in archivePath. All its addresses are new to them.
func extractCluster(t *testing.T, archivePath string, options devcluster.Options) *e2e.Fixture {
	f := e2e.Start(t, options)
	require.NoError(t, f.Cluster.KillProcesses(t.Context(), devcluster.TargetAll))
	archive, err := zip.OpenReader(archivePath)
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.RemoveAll(getDataPath(f)), os.CopyFS(getDataPath(f), archive), archive.Close()))
	return f
}

func loadFixture(t *testing.T, name string) (f *e2e.Fixture, contents map[string]storedValue) {
	f = extractCluster(t, getArchivePath(name, version.Initial), devcluster.Options{ShardCount: shardCount})
	encoded, err := os.ReadFile(filepath.Join(getDataPath(f), contentsName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &contents))
	return f, contents
}

func scanContents(t *testing.T, f *e2e.Fixture) map[string]storedValue {
	contents := map[string]storedValue{}
	for item, err := range f.ConnectClient().ScanAll(t.Context(), nil) {
		require.NoError(t, err)
		contents[string(item.Key)] = storedValue{Value: string(item.Value), Version: item.Version}
	}
	return contents
}

func listQuarantinedStores(t *testing.T, f *e2e.Fixture) []string {
	paths, err := filepath.Glob(filepath.Join(getDataPath(f), "*", "quarantine-*"))
	require.NoError(t, err)
	return paths
}

func requireNoQuarantine(t *testing.T, f *e2e.Fixture) {
	require.Empty(t, listQuarantinedStores(t, f))
}
