package upgrade

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/test/e2e"
)

func TestUpgradedNodesRefuseEarlierCommands(t *testing.T) {
	c := startMixedCluster(t, version.V5, 4)
	require.NoError(t, c.Cluster.TerminateProcesses(c.Context, devcluster.TargetAll))
	require.NoError(t, c.newRelease.StartProcesses(c.Context, devcluster.TargetAll))
	c.WaitUntilSettled()
	backupPath := t.TempDir()
	c.runOldCommand("backup", backupPath)
	backupTime := time.Now().Format(time.RFC3339Nano)
	writeRound(t, c.Fixture, 1)
	requireRefusal := func(arguments ...string) {
		output, err := makeCommand(c.oldBinaryPath, c.Cluster.GetDirectory(), arguments...).CombinedOutput()
		require.Error(t, err, "%v: %s", arguments, output)
		require.Regexp(t, "with the binary of the nodes", string(output), arguments)
	}

	requireRefusal("restore", backupPath, "--overwrite", "--delete-extra-keys")
	requireRefusal("revert", "--as-of", backupTime, "--all-keys", "--confirm=dev")
	requireRefusal("salvage")
	requireRefusal("dr", "fence", "--confirm-primary-fenced=dev", "--no-evidence")
	requireRefusal("dr", "promote")
	require.NoError(t, c.Cluster.KillProcesses(c.Context, "east-1", "east-2"))
	requireRefusal("dr", "recover", "--dead-nodes=east-1,east-2", "--confirm-nodes-dead=dev")

	require.NoError(t, c.newRelease.StartProcesses(c.Context, "east-1", "east-2"))
	c.WaitForStatus(func(status *twinkvv1.Status) bool { return !status.Degraded })
	require.Equal(t, computeContents(1), scanValues(t, c.Fixture))
	requireNoQuarantine(t, c.Fixture)
	finalizeUpgrade(c.Fixture)
	c.runOldCommand("verify")
	c.RunCommand("restore", backupPath, "--overwrite", "--delete-extra-keys")
	require.Equal(t, computeContents(0), scanValues(t, c.Fixture))
}

func TestOnlyClientsOfVersion4AreServed(t *testing.T) {
	lastBinaryPath := getReleasedBinary(t, version.V4)
	t.Parallel()
	f := e2e.Start(t, devcluster.Options{ShardCount: shardCount})
	f.RunCommand("put", "key", "value", "--ttl=1h")
	for release := version.Initial; release < version.V4; release++ {
		for _, arguments := range [][]string{{"put", "key", "other"}, {"get", "key"}, {"scan", "k"}} {
			output, err := makeCommand(getReleasedBinary(t, release), f.Cluster.GetDirectory(), arguments...).CombinedOutput()
			require.Error(t, err, "version=%d %v: %s", release, arguments, output)
			require.Contains(t, string(output), "invalid")
		}
	}
	_, err := makeCommand(getReleasedBinary(t, version.Negotiated), f.Cluster.GetDirectory(), "backup", t.TempDir()).Output()
	require.Error(t, err, "a backup of version 2 would omit the ttl")
	require.Contains(t, string(runBinary(t, lastBinaryPath, f.Cluster.GetDirectory(), "get", "key")), "value")
	runBinary(t, lastBinaryPath, f.Cluster.GetDirectory(), "put", "key", "other")
}

// Such a proxy does not know the ttl, so the key would become permanent.
func TestProxyOfVersion2IsRefused(t *testing.T) {
	binaryPath := getReleasedBinary(t, version.Negotiated)
	t.Parallel()
	f := e2e.Start(t, devcluster.Options{ShardCount: shardCount})
	proxy := makeCommand(binaryPath, f.Cluster.GetDirectory(), "proxy", "--grpc-address=127.0.0.1:0", "--http-address=127.0.0.1:0")
	log, err := proxy.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, proxy.Start())
	defer func() {
		require.NoError(t, proxy.Process.Kill())
		require.Error(t, proxy.Wait())
	}()
	var addresses e2e.Proxy
	require.NoError(t, json.NewDecoder(log).Decode(&addresses))
	connection, err := rpc.Endpoints{}.Dial(addresses.GRPCAddress)
	require.NoError(t, err)
	defer connection.Close()
	_, err = twinkvv1.NewKVClient(connection).Put(f.Context, &twinkvv1.PutRequest{Key: []byte("key"), Ttl: "1h"})
	require.Error(t, err)
	require.Empty(t, scanValues(t, f))
}
