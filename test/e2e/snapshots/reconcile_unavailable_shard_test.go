package snapshots_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/test/e2e"
)

func TestApplyPostponesUnavailableShard(t *testing.T) {
	const keyCount = 40
	f := &fixture{Fixture: e2e.Start(t, devcluster.Options{NodeCount: 10, ShardCount: 10, Settings: topology.Settings{AsyncAfter: 1500 * time.Millisecond}})}
	f.store = f.ConnectClient()
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.WaitForMode("async")
	f.writeKeys("a/", keyCount, "dropped")
	var layouts []struct {
		SecondaryVoter string `json:"secondary_voter"`
		Learner        string `json:"learner"`
	}
	require.NoError(t, json.Unmarshal([]byte(f.RunCommand("shard", "list", "--output=json")), &layouts))
	layout := layouts[f.store.ComputeShard([]byte("a/0"))]
	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast, layout.SecondaryVoter, layout.Learner))
	require.NoError(t, f.Cluster.HealLink(f.Context))
	f.RunCommand("dr", "fence", "--confirm-primary-fenced", devcluster.ClusterName, "--no-evidence", "--confirm-data-loss", devcluster.ClusterName)
	f.RunCommand("dr", "promote", "--confirm-data-loss", devcluster.ClusterName)
	export := f.TryCommand("dr", "reconcile", f.getDataPath(""))
	require.Contains(t, export.Stderr, "these shards are unavailable")

	conflicts := f.applyWithConflicts(export.Stdout)
	for _, conflict := range conflicts {
		require.Equal(t, "shard_unavailable", conflict.Reason)
	}
	servedCount := 0
	for index := range keyCount {
		key := fmt.Sprint("a/", index)
		if other := layouts[f.store.ComputeShard([]byte(key))]; other != layout && (other.SecondaryVoter != layout.Learner || other.Learner != layout.SecondaryVoter) {
			require.Contains(t, f.RunCommand("get", key), "dropped")
			servedCount++
		}
	}
	require.Positive(t, servedCount)
	require.Len(t, conflicts, keyCount-servedCount)
}
