package upgrade

import (
	"encoding/json"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/test/e2e"
)

// startClusterForOldCommand returns a cluster of this release, and an unstarted command of cluster version 2 for it.
func startClusterForOldCommand(t *testing.T, arguments ...string) (*e2e.Fixture, *exec.Cmd) {
	if *version2BinaryPath == "" {
		t.Skip("-version2-binary is not set")
	}
	t.Parallel()
	f := e2e.Start(t, devcluster.Options{NodeCount: 4, ShardCount: 4})
	return f, exec.CommandContext(f.Context, *version2BinaryPath, append(arguments, "--config", f.Cluster.GetClientConfigPath())...)
}

func TestOldBackupOfExpiringKeyIsRefused(t *testing.T) {
	f, backup := startClusterForOldCommand(t, "backup", t.TempDir())
	f.RunCommand("put", "key", "value", "--ttl", "1h")
	output, err := backup.CombinedOutput()
	require.Error(t, err, "%s", output)
	require.Contains(t, string(output), "has keys with a ttl")
	f.RunCommand("backup", t.TempDir())
}

func TestKnownIssueOldProxyDropsTTL(t *testing.T) {
	f, proxy := startClusterForOldCommand(t, "proxy", "--grpc-address", "127.0.0.1:0", "--http-address", "127.0.0.1:0")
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
	require.NoError(t, err)
	item, err := f.ConnectClient().Get(f.Context, []byte("key"))
	require.NoError(t, err)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotZero(t, item.TTL) })
}
