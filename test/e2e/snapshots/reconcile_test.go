package snapshots_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
)

func TestReconcileKeepsDeletesAfterPromotion(t *testing.T) {
	f := startFixture(t)
	f.createSnapshot()
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.WaitForMode("async")
	f.writeKeys("a/", 10, "dropped")
	f.writeKeys("{large}", 40, strings.Repeat("v", 1<<20)) // These exceed one window of the command.
	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast))
	f.RunCommand("dr", "fence", "--confirm-primary-fenced", devcluster.ClusterName, "--no-evidence")
	f.RunCommand("dr", "promote")
	f.writeKeys("a/", 2, "new")
	f.writeKeys("a/", 3, "")
	path := filepath.Join(t.TempDir(), "dropped.jsonl")
	dropped := f.RunCommand("dr", "reconcile", filepath.Join(f.Cluster.GetDirectory(), "data"))
	require.NoError(t, os.WriteFile(path, []byte(dropped), 0o600))

	var result struct {
		Conflicts []struct{ Key, Reason string }
	}
	output := f.TryCommand("dr", "reconcile", "apply", "--output=json", path)
	require.Equal(t, 5, output.ExitCode, output.Stderr)
	require.NoError(t, json.Unmarshal([]byte(output.Stdout), &result))
	require.ElementsMatch(t,
		[]struct{ Key, Reason string }{{"a/0", "key_changed"}, {"a/1", "key_changed"}, {"a/2", "key_changed"}}, result.Conflicts)
	require.Len(t, f.readKeys(f.store, "a/"), 7)
	require.Len(t, f.readKeys(f.store, "{large}"), 40)
	require.Contains(t, f.RunCommand("history"), "reconcile: finished applying exports: 47 transactions applied, 0 skipped, 3 conflicts")
}
