package operations

import (
	"context"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
	"github.com/puvela/twinkv/internal/dev/workload"
)

type fixture struct {
	t       *testing.T
	ctx     context.Context
	cluster *devcluster.Cluster
}

// runUnderLoad runs script while clients read and write. No request may fail or get a wrong answer, and every
// acknowledged write must be read back.
func runUnderLoad(t *testing.T, script func(*fixture)) *workload.Report {
	cluster := devtest.StartCluster(t, devcluster.Options{Settings: topology.Settings{RecoverAfter: time.Second}})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	endpoints, err := cluster.LoadEndpoints()
	require.NoError(t, err)
	spec, err := workload.LoadSpec("mixed")
	require.NoError(t, err)
	pool, err := workload.Connect(ctx, endpoints, 0)
	require.NoError(t, err)
	defer pool.Close()
	run, err := workload.Start(ctx, pool.Clients, workload.Options{Spec: spec, Rate: 300})
	require.NoError(t, err)
	script(&fixture{t: t, ctx: ctx, cluster: cluster})
	report, recorded := run.Stop()
	require.NoError(t, workload.Verify(ctx, pool.Clients[0], recorded, workload.VerifyOptions{}).GetError())
	require.Positive(t, report.WriteCount)
	require.Zero(t, report.ErrorCount, report.Errors)
	return report
}

func (f *fixture) runCommand(arguments ...string) string {
	f.t.Helper()
	result := devtest.RunCommand(f.t, f.cluster, arguments...)
	require.Zero(f.t, result.ExitCode, "%v: %s", arguments, result.Stderr)
	return result.Stdout
}

func (f *fixture) requireRefusal(exitCode int, cause string, arguments ...string) {
	f.t.Helper()
	result := devtest.RunCommand(f.t, f.cluster, arguments...)
	require.Equal(f.t, exitCode, result.ExitCode, result.Stderr)
	require.Contains(f.t, result.Stderr, cause)
}

func runJSON[T any](f *fixture, arguments ...string) (result T) {
	f.t.Helper()
	require.NoError(f.t, json.Unmarshal([]byte(f.runCommand(append(arguments, "-o", "json")...)), &result))
	return result
}

func (f *fixture) waitForStatus(accept func(*twinkvv1.Status) bool) {
	f.t.Helper()
	_, err := f.cluster.WaitForStatus(f.ctx, accept)
	require.NoError(f.t, err)
}

func (f *fixture) waitForNode(name string, accept func(*twinkvv1.NodeStatus) bool) {
	f.t.Helper()
	f.waitForStatus(func(status *twinkvv1.Status) bool {
		return slices.ContainsFunc(status.Nodes, func(node *twinkvv1.NodeStatus) bool { return node.Name == name && accept(node) })
	})
}

func (f *fixture) waitUntilSettled() {
	f.t.Helper()
	f.waitForStatus(func(status *twinkvv1.Status) bool {
		return status.Mode == "sync" && status.Operation == "" && status.UnsettledShardCount == 0 && status.ServingShardCount == status.ShardCount &&
			!slices.ContainsFunc(status.Nodes, func(node *twinkvv1.NodeStatus) bool { return node.State != "removed" && node.Health != "up" })
	})
}

func TestSwitchoverAndBack(t *testing.T) {
	report := runUnderLoad(t, func(f *fixture) {
		f.requireRefusal(2, `site="north"`, "dr", "switchover", "--to", "north")
		for _, site := range []string{"west", "east"} {
			f.waitUntilSettled()
			f.runCommand("dr", "switchover")
			require.Contains(t, f.runCommand("dr", "switchover", "--to", site), "already the primary")
			status := runJSON[map[string]any](f, "status")
			require.Subset(t, status, map[string]any{"primary_site": site, "mode": "sync", "state_id": 1.0, "generation": 1.0, "shard_count": 64.0})
			require.Contains(t, status["source"], site+"-controller")
			for _, shard := range runJSON[[]map[string]any](f, "shard", "list") {
				require.Contains(t, shard["leader"], site)
			}
		}
	})
	require.Equal(t, 1.0, report.SyncFraction)
}

func TestReplaceStorageNodesAndController(t *testing.T) {
	report := runUnderLoad(t, func(f *fixture) {
		f.requireRefusal(1, "add one first", "node", "drain", "east-1")
		f.requireRefusal(2, "must be the cluster file", "node", "add", "east-3")
		for _, site := range []string{"east", "west"} {
			name, err := f.cluster.AddNode(f.ctx, site)
			require.NoError(t, err)
			require.Contains(t, f.runCommand("node", "add", name, "--config", f.cluster.GetClusterConfigPath()), "already a member")
			f.waitForNode(name, func(node *twinkvv1.NodeStatus) bool { return node.ReplicaCount >= 40 })
			f.requireRefusal(1, "node drain", "node", "remove", site+"-1")
			f.runCommand("node", "drain", site+"-1")
			f.runCommand("node", "remove", site+"-1")
			require.NoError(t, f.cluster.KillProcesses(f.ctx, site+"-1"))
		}

		name, err := f.cluster.AddController(f.ctx, "east")
		require.NoError(t, err)
		f.waitForNode(name, func(node *twinkvv1.NodeStatus) bool { return node.ControllerRole == "voter" })
		f.runCommand("node", "remove", "east-controller-1")
		f.waitForNode("east-controller-1", func(node *twinkvv1.NodeStatus) bool { return node.ControllerRole == "none" })
		// The next change needs the new controller's vote.
		require.NoError(t, f.cluster.KillProcesses(f.ctx, "east-controller-1", "east-controller-2"))
		f.runCommand("settings", "set", "--link-budget-percent", "50")
		require.Contains(t, f.runCommand("history"), "link_budget_percent from 70 to 50")
		require.Regexp(t, `west-1 +west .* removed`, f.runCommand("node", "list"))
	})
	require.Equal(t, 1.0, report.SyncFraction)
}

func TestMaintenanceAndReplacedSecondary(t *testing.T) {
	report := runUnderLoad(t, func(f *fixture) {
		f.requireRefusal(2, "async_after_ms=20000", "settings", "set", "--async-after", "20s")
		f.requireRefusal(2, "--link-mbit=0", "settings", "set", "--link-mbit", "0")
		f.runCommand("settings", "set", "--repair-after", "1h")
		require.Regexp(t, `repair_after +1h0m0s`, f.runCommand("settings", "show"))

		f.runCommand("maintenance", "start")
		require.NoError(t, f.cluster.KillProcesses(f.ctx, "west"))
		require.NoError(t, f.cluster.WipeProcesses(f.ctx, "west"))
		f.waitForStatus(func(status *twinkvv1.Status) bool {
			return status.GetSingleSiteWriteCount() > 0 && status.LaggingShardCount > 0 && !status.Link.Up
		})
		require.NotEmpty(t, runJSON[[]map[string]any](f, "shard", "list", "--lagging")[0]["reason"])
		require.Regexp(t, `Mode +async, state 2`, f.runCommand("status"))

		require.NoError(t, f.cluster.StartProcesses(f.ctx, "west"))
		f.runCommand("maintenance", "end")
		f.waitUntilSettled()
		f.runCommand("verify")
	})
	require.Positive(t, report.WritesByStateID[2])
	require.Positive(t, report.WritesByStateID[4])
}

func TestSecondaryAnswersWithoutPrimary(t *testing.T) {
	f := &fixture{t: t, ctx: t.Context(), cluster: devtest.StartCluster(t, devcluster.Options{})}
	f.runCommand("settings", "set", "--link-mbit", "5000")
	f.waitUntilSettled()
	f.runCommand("settings", "set", "--link-mbit", "6000")
	require.NoError(t, f.cluster.KillProcesses(f.ctx, "east"))
	require.Subset(t, runJSON[map[string]any](f, "status"), map[string]any{"stale": true, "degraded": true, "mode": "sync", "primary_site": "east"})
	require.NotContains(t, f.runCommand("status"), "64 of 64 serving")
	require.Contains(t, f.runCommand("history"), "to 5000000000")
	f.requireRefusal(3, "no controller leader answered", "maintenance", "start")
}

// countOperatorEvents omits the controller's own events, such as the end of a switchover, which can arrive at any time.
func (f *fixture) countOperatorEvents() (count int) {
	f.t.Helper()
	for _, event := range runJSON[[]map[string]any](f, "history") {
		if event["kind"] == controlpb.EventOperator && event["actor"] != "controller" {
			count++
		}
	}
	return count
}

// requireNoChange runs a command that must succeed without a change or an audit event.
func (f *fixture) requireNoChange(arguments ...string) {
	f.t.Helper()
	eventCount := f.countOperatorEvents()
	require.Equal(f.t, false, runJSON[map[string]any](f, arguments...)["changed"], arguments)
	require.Equal(f.t, eventCount, f.countOperatorEvents(), arguments)
}

func TestRepeatedCommandsChangeNothing(t *testing.T) {
	runUnderLoad(t, func(f *fixture) {
		name, err := f.cluster.AddNode(f.ctx, "east")
		require.NoError(t, err)
		f.requireNoChange("node", "add", name, "--config", f.cluster.GetClusterConfigPath())
		f.requireNoChange("dr", "confirm-no-promotion", "dev")
		f.requireNoChange("dr", "rejoin")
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
				f.waitUntilSettled()
			}
			eventCount := f.countOperatorEvents()
			require.Equal(t, true, runJSON[map[string]any](f, arguments...)["changed"], arguments)
			require.Equal(t, eventCount+1, f.countOperatorEvents(), arguments)
			f.requireNoChange(arguments...)
		}
		f.waitUntilSettled()
		f.requireNoChange("dr", "switchover", "--to", "west")
		require.Equal(t, "west", runJSON[map[string]any](f, "status")["primary_site"])
	})
}
