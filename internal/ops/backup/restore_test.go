package backup_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
)

func requireCommand(t *testing.T, cluster *devcluster.Cluster, arguments ...string) string {
	t.Helper()
	result := devtest.RunCommand(t, cluster, arguments...)
	require.Zero(t, result.ExitCode, result.Stderr)
	return result.Stdout
}

func promoteWest(t *testing.T, cluster *devcluster.Cluster) {
	require.NoError(t, cluster.KillProcesses(t.Context(), devcluster.SiteEast))
	requireCommand(t, cluster, "dr", "fence", "--confirm-primary-fenced", devcluster.ClusterName, "--no-evidence")
	requireCommand(t, cluster, "dr", "promote")
}

// runRequests sends puts, deletes and failing conditions with fixed request IDs, and returns each result as text.
func runRequests(t *testing.T, target *client.Client) (outcomes []string) {
	var operations []client.Operation
	for index := range 60 {
		key := fmt.Append(nil, "key-", index)
		transaction := []*client.Transaction{client.NewPut(key, key), client.NewDelete(key), client.NewPut(key, key, client.IfVersion(1))}[index%3]
		transaction.RequestID = key
		operations = append(operations, client.Operation{Transaction: transaction})
	}
	results, err := target.RunBatch(t.Context(), operations)
	require.NoError(t, err)
	for _, result := range results {
		outcomes = append(outcomes, fmt.Sprint(result.Write.Version, result.Err))
	}
	return outcomes
}

// overwriteKeys writes the keys of runRequests, and returns the lowest and the highest new version.
func overwriteKeys(t *testing.T, target *client.Client, value string) (lowest, highest uint64) {
	var versions []uint64
	for index := range 60 {
		result, err := target.Put(t.Context(), fmt.Append(nil, "key-", index), []byte(value))
		require.NoError(t, err)
		versions = append(versions, result.Version)
	}
	return slices.Min(versions), slices.Max(versions)
}

func TestRestoreKeepsRequestIDsAndReusesNoVersion(t *testing.T) {
	source := devtest.StartCluster(t, devcluster.Options{ShardCount: 6, ControllersPerSite: 1})
	sourceClient, path := devtest.ConnectClient(t, source), filepath.Join(t.TempDir(), "backup")
	firstOutcomes := runRequests(t, sourceClient)
	overwriteKeys(t, sourceClient, "in the backup")
	expected := readAllKeys(t, sourceClient)
	requireCommand(t, source, "backup", path)
	require.Regexp(t, `(?s)started the backup .*finished the backup .*: 60 keys, 120 request IDs`, requireCommand(t, source, "history"))
	promoteWest(t, source)
	_, lostVersion := overwriteKeys(t, sourceClient, "after the backup")
	require.NoError(t, source.Stop())

	target := devtest.StartCluster(t, devcluster.Options{ShardCount: 4, ControllersPerSite: 1, TLS: true})
	targetClient := devtest.ConnectClient(t, target)
	requireCommand(t, target, "restore", path)
	require.Equal(t, firstOutcomes, runRequests(t, targetClient))
	require.Equal(t, expected, readAllKeys(t, targetClient))
	for item, err := range targetClient.ScanAll(t.Context(), nil) {
		require.NoError(t, err)
		require.Greater(t, item.Version, lostVersion)
	}
	require.Regexp(t, `operator@.*finished a restore \(overwrite=false\)`, requireCommand(t, target, "history"))

	_, liveVersion := overwriteKeys(t, targetClient, "live")
	requireCommand(t, nil, "cert", "issue", "writer", "--role", "write", "--config", target.GetClusterConfigPath())
	refused := devtest.RunCommand(t, target, "restore", path, "--overwrite", "--identity", "writer")
	require.Equal(t, 1, refused.ExitCode)
	require.Contains(t, refused.Stderr, "operator")
	require.Equal(t, "live", readAllKeys(t, targetClient)["key-0"])

	promoteWest(t, target)
	promotedVersion, _ := overwriteKeys(t, targetClient, "after the promotion")
	require.Greater(t, promotedVersion, liveVersion)
	require.NoError(t, target.Stop())

	// The second restore follows within seconds, and must leave room for the terms that reboots of the first skip.
	second := devtest.StartCluster(t, devcluster.Options{ShardCount: 4, ControllersPerSite: 1})
	requireCommand(t, second, "restore", path)
	secondVersion, _ := overwriteKeys(t, devtest.ConnectClient(t, second), "second")
	require.Greater(t, max(secondVersion, liveVersion)-min(secondVersion, liveVersion), uint64(16e9))

	recordPath := filepath.Join(path, "restores")
	require.NoError(t, errors.Join(os.Remove(recordPath), os.Mkdir(recordPath, 0o700))) // Unwritable for root too.
	require.Contains(t, devtest.RunCommand(t, second, "restore", path, "--overwrite").Stderr, "--no-record")
	requireCommand(t, second, "restore", path, "--overwrite", "--no-record")
}
