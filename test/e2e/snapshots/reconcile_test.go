package snapshots_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
)

func (f *fixture) promoteWithoutEvidence() {
	require.NoError(f.T, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast))
	f.RunCommand("dr", "fence", "--confirm-primary-fenced", devcluster.ClusterName, "--no-evidence")
	f.RunCommand("dr", "promote")
}

func (f *fixture) getDataPath(node string) string {
	return filepath.Join(f.Cluster.GetDirectory(), "data", node)
}

func (f *fixture) saveExport(export string) string {
	path := filepath.Join(f.T.TempDir(), "dropped.jsonl")
	require.NoError(f.T, os.WriteFile(path, []byte(export), 0o600))
	return path
}

type applyConflict struct{ Key, Reason string }

func (f *fixture) applyWithConflicts(export string) []applyConflict {
	var result struct{ Conflicts []applyConflict }
	output := f.TryCommand("dr", "reconcile", "apply", "--output=json", f.saveExport(export))
	require.Equal(f.T, 5, output.ExitCode, output.Stderr)
	require.NoError(f.T, json.Unmarshal([]byte(output.Stdout), &result))
	return result.Conflicts
}

// cutLinkUntilProtected returns the two primary voters of the shard of key, once every shard has a third voter.
func (f *fixture) cutLinkUntilProtected(key string) (leader, follower string) {
	var layouts []struct {
		Leader       string `json:"leader"`
		PrimaryVoter string `json:"primary_voter"`
	}
	f.createSnapshot()
	require.NoError(f.T, json.Unmarshal([]byte(f.RunCommand("shard", "list", "--output=json")), &layouts))
	require.NoError(f.T, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.WaitForStatus(func(status *twinkvv1.Status) bool {
		return int(status.ThirdVoterShardCount) == len(layouts) && status.UnprotectedShardCount == 0
	})
	layout := layouts[f.store.ComputeShard([]byte(key))]
	return layout.Leader, layout.PrimaryVoter
}

// The payment commits on the leader and the third voter, and the leader's disk is lost.
func TestReconcileCombinesFollowerAndThirdVoter(t *testing.T) {
	f := startFixture(t)
	f.writeKeys("{a}/hold", 1, "70")
	leader, follower := f.cutLinkUntilProtected("{a}")
	require.NoError(t, f.Cluster.KillProcesses(f.Context, follower))
	_, err := f.store.Commit(f.Context, &client.Transaction{Writes: []client.Write{
		{Key: []byte("{a}/hold0"), Delete: true}, {Key: []byte("{a}/outbox"), Value: []byte("70")},
	}})
	require.NoError(t, err)
	f.promoteWithoutEvidence()

	arguments := []string{"dr", "reconcile"}
	for _, node := range []string{"east-1", "east-2", "east-3", "east-4"} {
		if node != leader && node != follower {
			arguments = append(arguments, f.getDataPath(node))
		}
	}
	partial := f.TryCommand(arguments...)
	require.Equal(t, 1, partial.ExitCode)
	require.Contains(t, partial.Stderr, fmt.Sprintf("shard=%d is exported only in part", f.store.ComputeShard([]byte("{a}"))))
	require.Equal(t, []applyConflict{{Reason: "unproven"}}, slices.Compact(f.applyWithConflicts(partial.Stdout)))
	require.Equal(t, map[string]string{"{a}/hold0": "70"}, f.readKeys(f.store, "{a}"))

	f.RunCommand("dr", "reconcile", "apply", f.saveExport(f.RunCommand(append(arguments, f.getDataPath(follower))...)))
	require.Equal(t, map[string]string{"{a}/outbox": "70"}, f.readKeys(f.store, "{a}"))
}

func TestReconcileKeepsDeletesAfterPromotion(t *testing.T) {
	f := startFixture(t)
	f.createSnapshot()
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.WaitForMode("async")
	f.writeKeys("a/", 10, "dropped")
	f.writeKeys("{large}", 40, strings.Repeat("v", 1<<20)) // These exceed one window of the command.
	f.promoteWithoutEvidence()
	f.writeKeys("a/", 2, "new")
	f.writeKeys("a/", 3, "")
	require.ElementsMatch(t, []applyConflict{{"a/0", "key_changed"}, {"a/1", "key_changed"}, {"a/2", "key_changed"}},
		f.applyWithConflicts(f.RunCommand("dr", "reconcile", f.getDataPath(""))))
	require.Len(t, f.readKeys(f.store, "a/"), 7)
	require.Len(t, f.readKeys(f.store, "{large}"), 40)
	require.Contains(t, f.RunCommand("history"), "reconcile: finished applying exports: 47 transactions applied, 0 skipped, 3 conflicts")
}
