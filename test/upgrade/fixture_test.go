package upgrade

import (
	"archive/zip"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
)

var (
	oldBinaryPath  = flag.String("old-binary", "", "absolute path of a twinkv executable of cluster version 1")
	writesFixtures = flag.Bool("write-fixtures", false, "store the data directories that -old-binary writes in testdata")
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

// runOldBinary returns the standard output of a command that must succeed on the local cluster in directory.
func runOldBinary(t *testing.T, directory string, arguments ...string) []byte {
	command := exec.Command(*oldBinaryPath, arguments...)
	var stderr strings.Builder
	command.Env, command.Stderr = append(command.Environ(), "TWINKV_CONFIG="+filepath.Join(directory, "client.toml")), &stderr
	output, err := command.Output()
	require.NoError(t, err, "%v: %s", arguments, &stderr)
	return output
}

// putWithOldClient uses key as the request ID, and returns the version.
func putWithOldClient(t *testing.T, directory, key, value string) uint64 {
	var result storedValue
	require.NoError(t, json.Unmarshal(runOldBinary(t, directory, "put", key, value, "--request-id", key, "-o", "json"), &result))
	return result.Version
}

// startOldCluster returns a running cluster of the old binary. Processes that the caller starts run the new one.
func startOldCluster(t *testing.T, generation uint32) (*devcluster.Cluster, map[string]storedValue) {
	if *oldBinaryPath == "" {
		t.Skip("-old-binary is not set")
	}
	directory, contents := t.TempDir(), map[string]storedValue{}
	runOldBinary(t, directory, "dev", "up", "--dir", directory, "--nodes=4", fmt.Sprint("--shards=", shardCount), "--detach")
	cluster, err := devcluster.Open(directory, devtest.GetBinaryPath(t))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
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
		require.NoError(t, cluster.KillProcesses(t.Context(), devcluster.SiteEast))
		runOldBinary(t, directory, "dr", "fence", "--confirm-primary-fenced=dev", "--highest-acked-state-id=1")
		runOldBinary(t, directory, "dr", "promote")
		writeKeys("west/")
	}
	return cluster, contents
}

func getDataPath(cluster *devcluster.Cluster) string {
	return filepath.Join(cluster.GetDirectory(), "data")
}

func getFixturePath(name string) string { return filepath.Join("testdata", name+"-v1.zip") }

func writeFixture(t *testing.T, name string, cluster *devcluster.Cluster, contents map[string]storedValue) {
	encoded, err := json.Marshal(contents)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(getDataPath(cluster), contentsName), encoded, 0o644))
	file, err := os.Create(getFixturePath(name))
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(getDataPath(cluster))), archive.Close(), file.Close()))
}

// loadFixture returns a stopped cluster with the fixture's data directories. All its addresses are new to them.
func loadFixture(t *testing.T, name string) (cluster *devcluster.Cluster, contents map[string]storedValue) {
	cluster = devtest.StartCluster(t, devcluster.Options{ShardCount: shardCount})
	require.NoError(t, cluster.KillProcesses(t.Context(), devcluster.TargetAll))
	archive, err := zip.OpenReader(getFixturePath(name))
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.RemoveAll(getDataPath(cluster)), os.CopyFS(getDataPath(cluster), archive), archive.Close()))
	encoded, err := os.ReadFile(filepath.Join(getDataPath(cluster), contentsName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &contents))
	return cluster, contents
}

func connectClient(t *testing.T, cluster *devcluster.Cluster) *client.Client {
	options, err := client.LoadOptions(cluster.GetClientConfigPath())
	require.NoError(t, err)
	connected, err := client.Connect(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(connected.Close)
	return connected
}

func scanContents(t *testing.T, cluster *devcluster.Cluster) map[string]storedValue {
	contents := map[string]storedValue{}
	for item, err := range connectClient(t, cluster).ScanAll(t.Context(), nil) {
		require.NoError(t, err)
		contents[string(item.Key)] = storedValue{Value: string(item.Value), Version: item.Version}
	}
	return contents
}

func runNewBinary(t *testing.T, cluster *devcluster.Cluster, arguments ...string) {
	result := devtest.RunCommand(t, cluster, arguments...)
	require.Zero(t, result.ExitCode, "%v: %s%s", arguments, result.Stdout, result.Stderr)
}

func requireNoQuarantine(t *testing.T, cluster *devcluster.Cluster) {
	paths, err := filepath.Glob(filepath.Join(getDataPath(cluster), "*", "quarantine-*"))
	require.NoError(t, err)
	require.Empty(t, paths)
}

func waitForStatus(t *testing.T, cluster *devcluster.Cluster, accept func(*twinkvv1.Status) bool) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	_, err := cluster.WaitForStatus(ctx, accept)
	require.NoError(t, err)
}
