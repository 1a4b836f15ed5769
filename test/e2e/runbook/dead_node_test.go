package runbook

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

// The shards of the dead node stay unsettled until repair_after, which is longer than the test's timeout.
func TestRejoinFinishesBesideDeadNode(t *testing.T) {
	f := newFixture(t, primaryLossPage, 6)
	require.NoError(t, f.Cluster.KillProcesses(f.Context, east))
	f.runSection("1. Fence the primary site", "EVIDENCE=--highest-acked-state-id=1")
	f.runSection("3. Promote the secondary site")
	f.WaitForStatus(func(status *twinkvv1.Status) bool {
		require.NotContains(t, status.Advice+status.WaitingFor, "dr import")
		require.NotContains(t, fmt.Sprint(status.History), "no-data-loss")
		return status.ThirdVoterShardCount == status.ShardCount && status.UnprotectedShardCount == 0
	})
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "west-2"))
	require.NotContains(t, f.RunCommand("status"), "No acknowledged write is lost")
	f.startOldPrimary()
	stdout, stderr := f.runScript("twinkv dr rejoin")
	require.Contains(t, stdout, "; finished")
	require.Contains(t, stderr, "Next: start or remove west-2")
	f.RequireRefusal(1, "west-2 is down", "dr", "switchover", "--to", east)

	require.NoError(t, f.Cluster.StartProcesses(f.Context, "west-2"))
	f.WaitForNode("west-2", func(node *twinkvv1.NodeStatus) bool { return node.Health != "down" })
	f.RunCommand("dr", "switchover", "--to", east)
	f.requireFailbackWithoutLoss()
}
