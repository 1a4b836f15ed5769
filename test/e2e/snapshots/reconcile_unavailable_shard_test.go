package snapshots_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/test/e2e"
)

// secondaryLayout has the nodes of a shard in the secondary site.
type secondaryLayout struct {
	SecondaryVoter string `json:"secondary_voter"`
	Learner        string `json:"learner"`
}

func (l secondaryLayout) hasSameNodes(other secondaryLayout) bool {
	return l == other || l.SecondaryVoter == other.Learner && l.Learner == other.SecondaryVoter
}

// startWithCutLink returns a cluster in async mode, and the layout of each shard.
func startWithCutLink(t *testing.T) (_ *fixture, layouts []secondaryLayout) {
	f := &fixture{Fixture: e2e.Start(t, devcluster.Options{NodeCount: 10, ShardCount: 10, Settings: topology.Settings{AsyncAfter: 1500 * time.Millisecond}})}
	f.store = f.ConnectClient()
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.WaitForMode("async")
	require.NoError(t, json.Unmarshal([]byte(f.RunCommand("shard", "list", "--output=json")), &layouts))
	return f, layouts
}

func (f *fixture) promoteWithoutNodes(layout secondaryLayout) {
	require.NoError(f.T, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast, layout.SecondaryVoter, layout.Learner))
	require.NoError(f.T, f.Cluster.HealLink(f.Context))
	f.RunCommand("dr", "fence", "--confirm-primary-fenced", devcluster.ClusterName, "--no-evidence", "--confirm-data-loss", devcluster.ClusterName)
	f.RunCommand("dr", "promote", "--confirm-data-loss", devcluster.ClusterName)
}

func TestApplyPostponesUnavailableShard(t *testing.T) {
	const keyCount = 40
	f, layouts := startWithCutLink(t)
	f.writeKeys("a/", keyCount, "dropped")
	layout := layouts[f.store.ComputeShard([]byte("a/0"))]
	f.promoteWithoutNodes(layout)
	export := f.TryCommand("dr", "reconcile", f.getDataPath(""))
	require.Contains(t, export.Stderr, "these shards are unavailable")

	conflicts := f.applyWithConflicts(export.Stdout)
	for _, conflict := range conflicts {
		require.Equal(t, "shard_unavailable", conflict.Reason)
	}
	servedCount := 0
	for index := range keyCount {
		key := fmt.Sprint("a/", index)
		if !layouts[f.store.ComputeShard([]byte(key))].hasSameNodes(layout) {
			require.Contains(t, f.RunCommand("get", key), "dropped")
			servedCount++
		}
	}
	require.Positive(t, servedCount)
	require.Len(t, conflicts, keyCount-servedCount)
}

// postponeTransaction drops a transaction that puts key and a key of an unavailable shard, and then a put of key alone.
// It applies the export, and returns the command that resolves the second put.
func postponeTransaction(t *testing.T) (_ *fixture, missing secondaryLayout, key string, resolve []string) {
	f, layouts := startWithCutLink(t)
	key = "a/0"
	for missing = layouts[f.store.ComputeShard([]byte(key))]; layouts[f.store.ComputeShard([]byte(key))].hasSameNodes(missing); {
		key += "0"
	}
	_, err := f.store.Commit(f.Context, &client.Transaction{Writes: []client.Write{
		{Key: []byte(key), Value: []byte("first")}, {Key: []byte("a/0"), Value: []byte("first")},
	}})
	require.NoError(t, err)
	f.RunCommand("put", key, "second")
	f.promoteWithoutNodes(missing)
	f.applyWithConflicts(f.TryCommand("dr", "reconcile", f.getDataPath("")).Stdout)
	var list struct{ Conflicts []struct{ ID string } }
	require.NoError(t, json.Unmarshal([]byte(f.RunCommand("dr", "conflicts", "list", "--output=json")), &list))
	require.Len(t, list.Conflicts, 1)
	return f, missing, key, []string{"dr", "conflicts", "resolve", list.Conflicts[0].ID, "--apply", "--reason=test"}
}

func TestResolutionWaitsForPostponedTransaction(t *testing.T) {
	f, missing, key, resolve := postponeTransaction(t)
	f.RequireRefusal(cmdutil.ExitFailure, "has not resumed", resolve...)
	require.Equal(t, cmdutil.ExitNotFound, f.TryCommand("get", key).ExitCode)

	require.NoError(t, f.Cluster.StartProcesses(f.Context, missing.SecondaryVoter, missing.Learner))
	f.WaitForStatus(func(status *twinkvv1.Status) bool {
		return !status.Stale && status.ServingShardCount == status.ShardCount
	})
	f.RequireRefusal(cmdutil.ExitFailure, "postponed transaction", resolve...)
	export := f.TryCommand("dr", "reconcile", f.getDataPath(""))
	require.NotContains(t, export.Stderr, "these shards are unavailable")
	f.RequireRefusal(cmdutil.ExitFailure, "postponed transaction", resolve...)

	f.TryCommand("dr", "reconcile", "apply", f.saveExport(export.Stdout))
	f.RunCommand(resolve...)
	require.Contains(t, f.RunCommand("get", "a/0"), "first")
	require.Contains(t, f.RunCommand("get", key), "second")
}

func TestResolutionFollowsAcceptedLossOfPostponedTransaction(t *testing.T) {
	f, _, key, resolve := postponeTransaction(t)
	f.RunCommand("dr", "accept-loss", "--confirm-data-loss", devcluster.ClusterName, "--reason=test")
	f.RunCommand(resolve...)
	require.Contains(t, f.RunCommand("get", key), "second")
}
