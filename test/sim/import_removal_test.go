package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// requireDrainWaitsForImport drains target, which has yet to import shard 0.
func requireDrainWaitsForImport(t *testing.T, c *Cluster, target *Process) {
	c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: target.Spec.Name})
	c.RunFor(5 * time.Second)
	require.ErrorContains(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: target.Spec.Name}), "unfinished import")
	require.ErrorContains(t, c.TryAdmin(&twinkvv1.RetireNodesRequest{Names: []string{target.Spec.Name}}), "unfinished import")
	require.Contains(t, c.GetTopology().Layouts[0], target.Spec.ID)
}

func TestLateNodeIsNotRemovedDuringItsImport(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, voter, learner *Process) {
		voter.release()
		c.RunResumers(10*time.Second, nil)
		learner.release()
		c.RunFor(10 * time.Second)
		for range 3 { // The learner offers its store, imports its own shards, and reports that.
			require.NoError(t, learner.runResumerRound(learner.newResumer(nil)))
		}
		requireDrainWaitsForImport(t, c, voter)
		require.ErrorContains(t, c.TryAdmin(&twinkvv1.RetireNodesRequest{Names: []string{learner.Spec.Name}}), "missed the promotion")
		c.RunResumers(20*time.Second, nil)
		require.NotContains(t, c.GetTopology().Layouts[0], voter.Spec.ID)
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: voter.Spec.Name, Cancel: true})
	}, 0)
}

// runLostShardTest stops all replicas of the only shard.
func runLostShardTest(t *testing.T, script func(*Cluster, failover.ImportOptions)) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 6, ShardCount: 1}, func(c *Cluster) {
		c.HasChangedNodes = true
		c.WaitUntilSettled()
		c.RunOperations(time.Second, c.NewPut(0, 0))
		layout := c.GetLayout(0)
		script(c, c.makeImportOptionsWithout(layout[:]...))
		c.RunOperations(time.Minute, c.NewGet(0, 0))
	})
}

func TestImportTargetIsNotRemoved(t *testing.T) {
	runLostShardTest(t, func(c *Cluster, options failover.ImportOptions) {
		var target *Process
		_, err := c.NewCoordinator(func(request *failoverpb.Request) bool {
			if request.GetImport() != nil && target == nil {
				target = c.GetLayout(0)[0]
				requireDrainWaitsForImport(t, c, target)
			}
			return false
		}).ImportShards(options)
		require.NoError(t, err)
		c.PollUntil("the removal", time.Minute, func() bool { return c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: target.Spec.Name}) == nil })
	})
}

func TestImportRefusesRemovedTarget(t *testing.T) {
	runLostShardTest(t, func(c *Cluster, options failover.ImportOptions) {
		delayed := options
		delayed.PlaceShards = func(request *twinkvv1.PlaceShardsRequest) (*twinkvv1.OperationResponse, error) {
			if slices.Contains(request.Shards, 0) {
				c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: c.GetProcess(base.NodeID(request.Nodes[0])).Spec.Name})
				c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: c.GetProcess(base.NodeID(request.Nodes[0])).Spec.Name})
			}
			return options.PlaceShards(request)
		}
		_, err := c.NewCoordinator(nil).ImportShards(delayed)
		require.ErrorContains(t, err, "none is imported yet")
		_, err = c.NewCoordinator(nil).ImportShards(options)
		require.NoError(t, err)
	})
}
