package operations

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/workload"
	"github.com/puvela/twinkv/test/e2e"
)

// runUnderLoad runs script while clients read and write. No request may fail or get a wrong answer, and every
// acknowledged write must be read back.
func runUnderLoad(t *testing.T, script func(*e2e.Fixture)) *workload.Report {
	f := e2e.Start(t, devcluster.Options{Settings: topology.Settings{RecoverAfter: time.Second}})
	load := f.StartLoad(300)
	script(f)
	report, _ := load.VerifyHistory()
	require.Zero(t, report.ErrorCount, report.Errors)
	return report
}

func TestSwitchoverAndBack(t *testing.T) {
	report := runUnderLoad(t, func(f *e2e.Fixture) {
		f.RequireRefusal(2, `site="north"`, "dr", "switchover", "--to", "north")
		for _, site := range []string{"west", "east"} {
			f.WaitUntilSettled()
			f.RunCommand("dr", "switchover")
			require.Contains(t, f.RunCommand("dr", "switchover", "--to", site), "already the primary")
			status := e2e.RunJSON[map[string]any](f, "status")
			require.Subset(t, status, map[string]any{"primary_site": site, "mode": "sync", "state_id": 1.0, "generation": 1.0, "shard_count": 64.0})
			require.Contains(t, status["source"], site+"-controller")
			for _, shard := range e2e.RunJSON[[]map[string]any](f, "shard", "list") {
				require.Contains(t, shard["leader"], site)
			}
		}
	})
	require.Equal(t, 1.0, report.SyncFraction)
}

func TestReplaceStorageNodesAndController(t *testing.T) {
	report := runUnderLoad(t, func(f *e2e.Fixture) {
		f.RequireRefusal(1, "add one first", "node", "drain", "east-1")
		f.RequireRefusal(2, "must be the cluster file", "node", "add", "east-3")
		for _, site := range []string{"east", "west"} {
			name, err := f.Cluster.AddNode(f.Context, site)
			require.NoError(t, err)
			require.Contains(t, f.RunCommand("node", "add", name, "--config", f.Cluster.GetClusterConfigPath()), "already a member")
			f.WaitForNode(name, func(node *twinkvv1.NodeStatus) bool { return node.ReplicaCount >= 40 })
			f.RequireRefusal(1, "node drain", "node", "remove", site+"-1")
			f.RunCommand("node", "drain", site+"-1")
			f.RunCommand("node", "remove", site+"-1")
			require.NoError(t, f.Cluster.KillProcesses(f.Context, site+"-1"))
		}

		name, err := f.Cluster.AddController(f.Context, "east")
		require.NoError(t, err)
		f.WaitForNode(name, func(node *twinkvv1.NodeStatus) bool { return node.ControllerRole == "voter" })
		f.RunCommand("node", "remove", "east-controller-1")
		f.WaitForNode("east-controller-1", func(node *twinkvv1.NodeStatus) bool { return node.ControllerRole == "none" })
		// The next change needs the new controller's vote.
		require.NoError(t, f.Cluster.KillProcesses(f.Context, "east-controller-1", "east-controller-2"))
		f.RunCommand("settings", "set", "--link-budget-percent", "50")
		require.Contains(t, f.RunCommand("history"), "link_budget_percent from 70 to 50")
		require.Regexp(t, `west-1 +west .* removed`, f.RunCommand("node", "list"))
	})
	require.Equal(t, 1.0, report.SyncFraction)
}

func TestMaintenanceAndReplacedSecondary(t *testing.T) {
	report := runUnderLoad(t, func(f *e2e.Fixture) {
		f.RequireRefusal(2, "async_after_ms=20000", "settings", "set", "--async-after", "20s")
		f.RequireRefusal(2, "--link-mbit=0", "settings", "set", "--link-mbit", "0")
		f.RunCommand("settings", "set", "--repair-after", "1h")
		require.Regexp(t, `repair_after +1h0m0s`, f.RunCommand("settings", "show"))

		f.RunCommand("maintenance", "start")
		require.NoError(t, f.Cluster.KillProcesses(f.Context, "west"))
		require.NoError(t, f.Cluster.WipeProcesses(f.Context, "west"))
		f.WaitForStatus(func(status *twinkvv1.Status) bool {
			return status.SingleSiteWriteCount == nil && status.GetUnreplicatedWriteCount() > 0 && status.LaggingShardCount > 0 && !status.Link.Up
		})
		require.NotEmpty(t, e2e.RunJSON[[]map[string]any](f, "shard", "list", "--lagging")[0]["reason"])
		require.Regexp(t, `Mode +async, state 2`, f.RunCommand("status"))

		require.NoError(t, f.Cluster.StartProcesses(f.Context, "west"))
		f.RunCommand("maintenance", "end")
		f.WaitUntilSettled()
		f.RunCommand("verify")
	})
	require.Positive(t, report.WritesByStateID[2])
	require.Positive(t, report.WritesByStateID[4])
}

func TestSecondaryAnswersWithoutPrimary(t *testing.T) {
	f := e2e.Start(t, devcluster.Options{})
	f.RunCommand("settings", "set", "--link-mbit", "5000")
	f.WaitUntilSettled()
	f.RunCommand("settings", "set", "--link-mbit", "6000")
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "east"))
	require.Subset(t, e2e.RunJSON[map[string]any](f, "status"), map[string]any{"stale": true, "degraded": true, "mode": "sync", "primary_site": "east"})
	require.NotContains(t, f.RunCommand("status"), "64 of 64 serving")
	require.Contains(t, f.RunCommand("history"), "to 5000000000")
	f.RequireRefusal(3, "no controller leader answered", "maintenance", "start")
}

// countOperatorEvents omits the controller's own events, such as the end of a switchover, which can arrive at any time.
func countOperatorEvents(f *e2e.Fixture) (count int) {
	f.T.Helper()
	for _, event := range e2e.RunJSON[[]map[string]any](f, "history") {
		if event["kind"] == controlpb.EventOperator && event["actor"] != "controller" {
			count++
		}
	}
	return count
}

// requireNoChange runs a command that must succeed without a change or an audit event.
func requireNoChange(f *e2e.Fixture, arguments ...string) {
	f.T.Helper()
	eventCount := countOperatorEvents(f)
	require.Equal(f.T, false, e2e.RunJSON[map[string]any](f, arguments...)["changed"], arguments)
	require.Equal(f.T, eventCount, countOperatorEvents(f), arguments)
}

func TestRepeatedCommandsChangeNothing(t *testing.T) {
	runUnderLoad(t, func(f *e2e.Fixture) {
		name, err := f.Cluster.AddNode(f.Context, "east")
		require.NoError(t, err)
		requireNoChange(f, "node", "add", name, "--config", f.Cluster.GetClusterConfigPath())
		requireNoChange(f, "dr", "confirm-no-promotion", "dev")
		requireNoChange(f, "dr", "rejoin")
		for _, arguments := range [][]string{
			{"settings", "set", "--link-budget-percent", "50"},
			{"maintenance", "start", "--no-wait"},
			{"maintenance", "end"},
			{"node", "drain", name, "--no-wait"},
			{"node", "drain", name, "--cancel"},
			{"node", "drain", name},
			{"node", "remove", name},
			{"dr", "switchover", "--to", "west", "--no-wait"},
		} {
			if slices.Contains(arguments, "switchover") {
				f.WaitUntilSettled()
			}
			eventCount := countOperatorEvents(f)
			require.Equal(t, true, e2e.RunJSON[map[string]any](f, arguments...)["changed"], arguments)
			require.Equal(t, eventCount+1, countOperatorEvents(f), arguments)
			requireNoChange(f, arguments...)
		}
		f.WaitUntilSettled()
		requireNoChange(f, "dr", "switchover", "--to", "west")
		require.Equal(t, "west", e2e.RunJSON[map[string]any](f, "status")["primary_site"])
	})
}
