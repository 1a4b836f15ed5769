package upgrade

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// requireEarlierCallerDropsNoRecords uses a connection that states no version, like those of the earlier commands.
func requireEarlierCallerDropsNoRecords(t *testing.T, c *mixedCluster) {
	connection, err := grpc.NewClient(c.FindServer("east-1").GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	_, err = adminpb.NewSalvageClient(connection).ProposeSalvage(c.Context, &adminpb.ProposeSalvageRequest{})
	require.ErrorContains(t, err, "with the binary of the nodes")
	_, err = twinkvv1.NewAdminClient(connection).PlaceShards(c.Context, &twinkvv1.PlaceShardsRequest{LostRecords: []string{"any request ID"}})
	require.ErrorContains(t, err, "with the binary of the nodes")
}

func TestFinalizedClusterRefusesEarlierCommands(t *testing.T) {
	c := startMixedCluster(t, version.V3, 4)
	require.NoError(t, c.Cluster.TerminateProcesses(c.Context, devcluster.TargetAll))
	require.NoError(t, c.newRelease.StartProcesses(c.Context, devcluster.TargetAll))
	c.WaitUntilSettled()
	c.runOldCommand("dr", "coverage")
	requireEarlierCallerDropsNoRecords(t, c)
	finalizeUpgrade(c.Fixture)
	backupPath := t.TempDir()
	c.runOldCommand("backup", backupPath)
	backupTime := time.Now().Format(time.RFC3339Nano)
	writeRound(t, c.Fixture, 1)
	requireRefusal := func(arguments ...string) {
		output, err := makeCommand(c.oldBinaryPath, c.Cluster.GetDirectory(), arguments...).CombinedOutput()
		require.Error(t, err, "%v: %s", arguments, output)
		require.Contains(t, string(output), "with the binary of the nodes", arguments)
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
	c.runOldCommand("verify")
	c.RunCommand("restore", backupPath, "--overwrite", "--delete-extra-keys")
	require.Equal(t, computeContents(0), scanValues(t, c.Fixture))
}
