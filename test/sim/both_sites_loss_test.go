package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
)

// A dead learner keeps the shard's majority in the site that a switchover has made the secondary. That majority commits
// in async, and completes the floor, without the only replica of the primary site. The switchover is still running, so the
// floor also needs most nodes of the primary site.
func TestFloorAloneDoesNotProveBothSites(t *testing.T) {
	t.Parallel()
	settings := topology.MakeDefaultSettings()
	settings.MaxWriteStall = 10 * time.Second
	runScenario(t, Options{Seed: 1, NodeCount: 5, ShardCount: 1, Settings: settings}, func(c *Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		c.startSwitchoverToWest()
		layout[topology.SlotLearner].holdDown()
		c.RunFor(5 * time.Second)
		layout[topology.SlotSecondaryVoter].holdDown()
		c.RunFor(2 * time.Second)

		write := c.runSingleAttempt(c.NewPut(0, 0).RequireBothSites())
		require.Equal(t, command.CodeTimeout, write.Response.Code)
		require.GreaterOrEqual(t, write.Process.GetGroup(0).GetCommitIndex(), write.Entry.Index)

		snapshot := c.CreateSnapshot(time.Minute)
		c.RunFor(3 * time.Second)
		var code command.Code
		query := command.Query{Kind: command.QueryGet, Key: c.GetKey(0, 0), Snapshot: &snapshot}
		write.Process.submitRequest(command.Request{RequireBothSites: true, Query: query}, func(response *command.Response) { code = response.Code })
		c.RunFor(time.Second)
		require.Equal(t, command.CodeSnapshotUnavailable, code)
	})
}

// The old disks hold a write, but not the floor under which a read has returned it.
func TestConsistentPromotionRefusesDisksThatForgotFloor(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		u.enterConnectedAsync()
		u.runOperation(u.NewPut(u.currentShard, 0))
		u.RunFor(100 * time.Millisecond)
		var backups []Backup
		for _, p := range u.GetSite(west) {
			backups = append(backups, p.CopyDisk())
		}
		u.runOperation(u.NewGet(u.currentShard, 0).RequireBothSites())
		u.DestroySite(east)
		u.DestroySite(west)
		u.RunFor(2 * maxRetransmissionTime)
		for index, p := range u.GetSite(west) {
			p.RestoreDisk(backups[index])
		}
		u.RestoreSite(west)
		u.fencePrimary()
		_, err := u.promoteConsistently(failover.PromoteOptions{})
		require.ErrorIs(t, err, failover.ErrBelowFloor)
		require.ErrorContains(t, err, "most disks are missing or may be old copies")
	})
}

// The shard continues from a learner that stopped before the last sync write.
func TestContinuedShardNamesMissingMembers(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, voter, learner *Process) {
		learner.release()
		c.RunResumers(10*time.Second, nil)
		require.NoError(t, c.readmitNode(learner))
		c.RunResumers(5*time.Second, nil)
		require.Equal(t, []string{voter.Spec.Name}, findAffectedShard(c.ReadPlan().Report.Shards, 0).MissingMembers)
	}, 1)
}
