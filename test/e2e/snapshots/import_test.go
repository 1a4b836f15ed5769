package snapshots_test

import (
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/ops/bulk"
	"github.com/puvela/twinkv/test/e2e"
)

// startSmallFixture returns a fixture with four nodes, and without a gRPC connection.
func startSmallFixture(t *testing.T, shardCount int) *fixture {
	settings := topology.Settings{AsyncAfter: 1500 * time.Millisecond, RecoverAfter: time.Second}
	f := &fixture{Fixture: e2e.Start(t, devcluster.Options{NodeCount: 4, ShardCount: shardCount, ControllersPerSite: 1, Settings: settings})}
	f.store = f.ConnectClient()
	return f
}

func TestImportComparesExpiryOfEqualValues(t *testing.T) {
	f := startSmallFixture(t, 2)
	f.putWithTTL("expiring", time.Hour)
	f.putWithTTL("permanent", 0)
	require.Equal(t, 2, e2e.RunJSON[bulk.Summary](f.Fixture, "import", writeInputFile(t, f.RunCommand("export"))).UnchangedCount)
	for _, line := range []string{
		`{"key": "expiring", "value": "1"}`,
		`{"key": "expiring", "value": "1", "ttl": "720h", "expires_at": "2100-01-01T00:00:00Z"}`,
		`{"key": "permanent", "value": "1", "ttl": "720h"}`,
	} {
		f.RequireRefusal(5, "has a different value or expiry", "import", writeInputFile(t, line))
	}
	for range 2 {
		f.RunCommand("import", writeInputFile(t, `{"key": "expiring", "value": "1", "ttl": "720h"}`))
		item, err := f.store.Get(f.Context, []byte("expiring"))
		require.NoError(t, err)
		require.Greater(t, item.TTL, 719*time.Hour)
	}
}

func TestImportAcceptsManyLongKeys(t *testing.T) {
	const keyCount = 5000
	var lines strings.Builder
	for index := range keyCount {
		fmt.Fprintf(&lines, `{"key": "%0600d", "value": ""}`+"\n", index)
	}
	f := startSmallFixture(t, 2)
	require.Equal(t, keyCount, e2e.RunJSON[bulk.Summary](f.Fixture, "import", writeInputFile(t, lines.String())).WrittenCount)
}

func TestExportRetriesSnapshotWithoutLeaders(t *testing.T) {
	f := startSmallFixture(t, 2)
	require.NoError(t, f.Cluster.PauseProcesses(f.Context, "east-1", "east-2"))
	_, waitForExit := startCommand(f.Fixture, "export", "--timeout=500ms", "--endpoints="+f.FindServer("west-1").GRPCAddress)
	time.Sleep(3 * time.Second)
	require.NoError(t, f.Cluster.ResumeProcesses(f.Context, "east-1", "east-2"))
	require.NoError(t, waitForExit())
}

func TestImportFailsAfterPromotion(t *testing.T) {
	f := startSmallFixture(t, 2)
	f.cutLinkUntilAsync()
	// The repeated key ends the first batch.
	input := strings.NewReader(`{"key": "dropped", "value": ""}` + strings.Repeat("\n"+`{"key": "repeated", "value": ""}`, 2))
	promoteOnce := sync.OnceFunc(func() { promoteWest(f.Fixture) })
	options := bulk.Options{RetryTimeout: time.Minute, ReportProgress: func(bulk.Summary) { promoteOnce() }}
	summary, err := bulk.Import(f.Context, f.store, input, options)
	require.ErrorContains(t, err, "was promoted")
	require.Equal(t, 3, summary.LastLine)
	require.Greater(t, summary.HighestStateID, uint64(2))
}

func TestImportFailsAfterForcedRecovery(t *testing.T) {
	f := &fixture{Fixture: e2e.Start(t, devcluster.Options{NodeCount: 8, ShardCount: 1, ControllersPerSite: 1})}
	f.store = f.ConnectClient()
	var output strings.Builder
	importer := exec.CommandContext(f.Context, f.Cluster.GetBinaryPath(), "import", "--config", f.Cluster.GetClientConfigPath())
	importer.Stderr = &output
	input, err := importer.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, importer.Start())
	lines := strings.Repeat(`{"key": "repeated", "value": ""}`+"\n", 2) // The repeated key ends the first batch.
	_, err = input.Write([]byte(lines))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, err := f.store.Get(f.Context, []byte("repeated"))
		return err == nil
	}, time.Minute, 50*time.Millisecond)

	shard := e2e.RunJSON[[]struct {
		Leader       string `json:"leader"`
		PrimaryVoter string `json:"primary_voter"`
	}](f.Fixture, "shard", "list")[0]
	require.NoError(t, f.Cluster.KillProcesses(f.Context, shard.Leader, shard.PrimaryVoter))
	f.RunCommand("dr", "recover", "--dead-nodes", shard.Leader+","+shard.PrimaryVoter, "--confirm-nodes-dead", devcluster.ClusterName)
	require.NoError(t, input.Close())
	require.EqualError(t, importer.Wait(), "exit status 1")
	require.Contains(t, output.String(), "import all lines again")
	f.RunCommand("import", writeInputFile(t, lines))
}

func TestBulkCommandsIgnoreFencedNodes(t *testing.T) {
	f := startSmallFixture(t, 2)
	f.RunCommand("dr", "fence", "--confirm-primary-fenced", "dev", "--no-evidence")
	f.RunCommand("dr", "promote")
	f.RunCommand("backup", t.TempDir())
	f.RunCommand("export", "--endpoints", f.FindServer("east-1").GRPCAddress)
	fenced, err := client.Connect(f.Context, client.Options{Endpoints: []string{f.FindServer("east-1").GRPCAddress}})
	require.NoError(t, err)
	defer fenced.Close()
	require.EqualValues(t, 1, fenced.GetGeneration())
	options := bulk.Options{RetryTimeout: time.Minute, ReportProgress: func(bulk.Summary) {}}
	_, err = bulk.Import(f.Context, fenced, strings.NewReader(`{"key": "key", "value": ""}`), options)
	require.NoError(t, err)
}

func TestFailedImportNamesItsStateID(t *testing.T) {
	f := startSmallFixture(t, 1)
	importer := exec.CommandContext(f.Context, f.Cluster.GetBinaryPath(), "import", "--config", f.Cluster.GetClientConfigPath())
	importer.Stdin = strings.NewReader(`{"key": "a", "value": "1"}` + "\ninvalid\n")
	output, err := importer.CombinedOutput()
	require.EqualError(t, err, "exit status 2")
	require.Regexp(t, `the first 1 lines were processed, highest_state_id=[1-9]`, string(output))
}
