package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// runOutdatedReplicaTest replaces both secondary replicas of a shard while their nodes are down, and then stops their
// successors, which have later writes.
func runOutdatedReplicaTest(t *testing.T, script func(c *Cluster, outdated []*Process, successorNames []string)) {
	runPreparedOutdatedReplicaTest(t, func(*Cluster) {}, script)
}

// runPreparedOutdatedReplicaTest is runOutdatedReplicaTest that calls prepareNodes before the first write.
func runPreparedOutdatedReplicaTest(t *testing.T, prepareNodes func(*Cluster), script func(c *Cluster, outdated []*Process, successorNames []string)) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 9, ShardCount: 1}, func(c *Cluster) {
		c.AllowsRebuilds = true
		c.WaitUntilSettled()
		prepareNodes(c)
		c.runPuts(1)
		c.RunFor(time.Second)
		outdated := c.GetLayout(0)
		for _, name := range holdDownNodes(outdated[2:]...) {
			c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: name})
		}
		c.PollUntil("the repair", time.Minute, func() bool { return c.GetLayout(0)[2].IsRunning() && c.GetLayout(0)[3].IsRunning() })
		c.WaitUntilSettled()
		c.runPuts(3)
		c.RunFor(3 * time.Second)
		current := c.GetLayout(0)
		script(c, outdated[2:], holdDownNodes(current[2:]...))
	})
}

func TestOutdatedLateReplicasDoNotResumeShard(t *testing.T) {
	runOutdatedReplicaTest(t, func(c *Cluster, outdated []*Process, _ []string) {
		c.promoteAfterRefusal(west, c.DestroySite(east))
		c.RunFor(recordDelay)
		outdated[0].release()
		outdated[1].release()
		c.RunResumers(10*time.Second, nil)
		require.Nil(t, c.FindLeader(0))
		c.RestoreSite(west)
		c.RunResumers(10*time.Second, nil)
		require.Empty(t, c.CheckPromotion(c.ReadPlan().Report))
	})
}

func TestPromotionOfOutdatedReplicaNeedsConfirmation(t *testing.T) {
	runOutdatedReplicaTest(t, func(c *Cluster, outdated []*Process, successorNames []string) {
		c.DestroySite(east)
		for _, p := range c.GetSiteNodes(west) {
			if p.IsRunning() {
				p.Kill()
				p.Start()
			}
		}
		outdated[0].release()
		c.RunFor(time.Second)
		_, err := c.NewCoordinator(nil).FencePrimary(noEvidence)
		require.ErrorIs(t, err, failover.ErrReplicasOutdated)
		_, err = c.NewCoordinator(nil).FencePrimary(failover.FenceOptions{ClusterName: ClusterName, ConfirmDataLoss: ClusterName})
		require.NoError(t, err)
		_, err = c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{})
		require.ErrorIs(t, err, failover.ErrReplicasOutdated)
		report, err := c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{ConfirmDataLoss: ClusterName})
		require.NoError(t, err)
		require.Subset(t, report.Shards[0].MissingMembers, successorNames)
		require.Len(t, c.CheckPromotion(report), 3)
	})
}

// The shard leaves the late node before that reports its import.
func TestLateNodeImportsDrainedShardOnce(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, voter, learner *Process) {
		voter.release()
		learner.release()
		for voter.GetGroup(0) == nil || voter.GetGroup(0).GetTerm().GetRecoveryNumber() == 0 {
			c.RunResumers(time.Millisecond, nil)
		}
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: voter.Spec.Name})
		c.PollUntil("the drain", time.Minute, func() bool { return voter.GetGroup(0) == nil })
		c.RunFor(time.Second)
		voter.Kill()
		voter.Start()
		c.RunResumers(5*time.Second, func(request *failoverpb.Request) bool {
			logs, _ := failover.DecodeLogs(request.GetImport().GetLog(), c.Options.ShardCount)
			require.False(t, len(logs) > 0 && logs[0].Shard == 0, "shard 0 is imported again")
			return false
		})
	}, 0)
}

// promoteAfterRefusal fails if its prediction differs from the refusals.
func TestRefusalOfOutdatedReplicaIsPredicted(t *testing.T) {
	runOutdatedReplicaTest(t, func(c *Cluster, outdated []*Process, _ []string) {
		evidence := c.DestroySite(east)
		require.Zero(t, c.countOutdatedShards(west))
		outdated[0].release()
		c.RunFor(time.Second)
		require.Equal(t, 1, c.countOutdatedShards(west))
		c.promoteAfterRefusal(west, evidence)
		require.Equal(t, []int{1, 1}, []int{c.counts["fence refused"], c.counts["promote refused"]})
	})
}
