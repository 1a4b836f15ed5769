package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/ops/salvage"
	"github.com/puvela/twinkv/internal/storage/engine"
)

func damageEveryReplica(c *Cluster, layout shardLayout) {
	for _, p := range layout {
		p.DamageValue(0, 1)
		p.Storage.State.StartScrub()
	}
	c.RunFor(repairRoundDuration)
}

// submitUndecidableWrite writes key 2 on the condition that key 1 is absent.
func submitUndecidableWrite(c *Cluster) {
	c.SubmitAttempt(c.FindLeader(0), c.NewWrite(0, command.Command{
		Conditions: []command.Condition{{Key: c.GetKey(0, 1)}}, Writes: []command.Write{{Key: c.GetKey(0, 2)}},
	}))
	c.RunFor(repairRoundDuration)
}

// requireOnlyFirstKey requires four equal replicas of shard 0, with key 0 alone.
func requireOnlyFirstKey(t *testing.T, c *Cluster) {
	c.RunFor(repairRoundDuration)
	c.WaitUntilSettled()
	c.CheckReplicas()
	scan := c.NewScan(0)
	c.RunOperations(time.Minute, scan)
	require.Len(t, scan.Response.Page.Items, 1)
	require.Equal(t, c.GetKey(0, 0), scan.Response.Page.Items[0].Key)
	c.RunOperations(time.Minute, c.NewPut(0, 1))
}

func TestSalvage(t *testing.T) {
	for name, script := range map[string]func(*testing.T, *Cluster, shardLayout){
		"a condition on the unreadable key": func(t *testing.T, c *Cluster, layout shardLayout) {
			damageEveryReplica(c, layout)
			require.NotEqual(t, command.CodeOK, c.runAttempt(c.NewGet(0, 1)))
			submitUndecidableWrite(c)
			loss := c.FindLeader(0).FindLosses()[0]
			require.NoError(t, loss.Refusal)
			require.Len(t, loss.Plan.Loss, 3, "the unreadable key, and the key and the request ID of the undecidable write")
			require.True(t, loss.Plan.Loss.ContainsKey(c.GetKey(0, 2)))
			c.FindLeader(0).SalvageShard(loss)()
		},
		"the loss grows after the listing": func(t *testing.T, c *Cluster, layout shardLayout) {
			damageEveryReplica(c, layout)
			leader := c.FindLeader(0)
			loss := leader.FindLosses()[0]
			submitUndecidableWrite(c)
			require.ErrorIs(t, c.NewSalvageCoordinator().SalvageShards([]salvage.ShardLoss{loss}), salvage.ErrLossGrown)
			c.RunFor(repairRoundDuration)
			losses := leader.FindLosses()
			require.Len(t, losses, 1)
			require.NoError(t, c.NewSalvageCoordinator().SalvageShards(losses))
			c.RunFor(repairRoundDuration)
			require.Empty(t, leader.FindLosses())
		},
		"only the learner can read the first key": func(t *testing.T, c *Cluster, layout shardLayout) {
			damageEveryReplica(c, layout)
			leader := c.FindLeader(0)
			for _, p := range layout[:topology.SlotLearner] {
				p.DamageValue(0, 0)
			}
			layout[3].Pause()
			c.RunFor(2 * time.Second)
			require.ErrorContains(t, leader.FindLosses()[0].Refusal, "unreachable")
			layout[3].Resume()
			c.RunFor(repairRoundDuration)
			leader.SalvageShard(leader.FindLosses()[0])()
			leader.CutPower()
			leader.Start()
		},
		"an unreadable range": func(_ *testing.T, c *Cluster, layout shardLayout) {
			key := layout[0].listStateKeys([]byte{'d'})[1]
			damageEveryReplica(c, layout)
			leader := c.FindLeader(0)
			leader.Storage.State.DamageRange(engine.KeyRange{Start: key, End: []byte("t")})
			c.RunFor(repairRoundDuration)
			leader.SalvageShard(leader.FindLosses()[0])()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
				c.WaitUntilSettled()
				c.RunOperations(time.Minute, c.NewPut(0, 0), c.NewPut(0, 1))
				c.CheckReplicas()
				script(t, c, c.GetLayout(0))
				requireOnlyFirstKey(t, c)
			})
		})
	}
}

// The learner becomes the second voter, and needs a snapshot that the damaged voter cannot produce.
func TestSalvageOfOnlyCopyAfterPromotion(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1, CheckpointSize: 8 << 10}, func(c *Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		voter := layout[topology.SlotSecondaryVoter]
		layout[topology.SlotLearner].holdDown()
		for index := range 200 {
			c.RunOperations(time.Minute, c.NewPut(0, index%2))
		}
		c.RunFor(time.Second)
		evidence := c.DestroySite(east)
		for _, key := range voter.listStateKeys([]byte{'a'}) {
			voter.Storage.State.DamageValue(key)
		}
		voter.DamageValue(0, 1)
		c.RestoreSite(west)
		c.RunFor(time.Second)
		_, err := c.NewCoordinator(nil).FencePrimary(evidence)
		require.NoError(t, err)
		_, err = c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{})
		require.NoError(t, err)
		c.RunFor(repairRoundDuration)
		require.False(t, voter.GetGroup(0).HasCommittedInTerm())
		loss := voter.FindLosses()[0]
		require.NoError(t, loss.Refusal)
		// The partner cannot copy the result, so no write may be acknowledged, even after a restart.
		heal := c.Network.Block([]*Process{voter}, []*Process{layout[topology.SlotLearner]})
		var checkSalvage func()
		c.Schedule(5*time.Millisecond, func() { checkSalvage = voter.SalvageShard(loss) })
		require.Equal(t, command.CodeLeadershipLost, c.runAttempt(c.NewPut(0, 0)))
		checkSalvage()
		for range 2 {
			require.Equal(t, command.CodeNoMajority, c.runAttempt(c.NewPut(0, 0)))
			require.Equal(t, command.CodeOK, c.runAttempt(c.NewGet(0, 0)))
			voter.Kill()
			voter.Start()
			c.RunFor(repairRoundDuration)
		}
		heal()
		c.checkSalvagedShards(west)
	})
}

// The value that the undo restores becomes unreadable on both survivors after the export.
func TestSalvageSkipsUndoWithoutHistory(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		u.runOperation(u.NewPut(u.currentShard, 0))
		u.startUnevenReplication(west)
		u.runOperation(u.NewPut(u.cutShard, 0))
		removed := u.runOperation(u.NewPut(u.currentShard, 0))
		layout := u.GetLayout(u.currentShard)
		u.fencePrimary()
		report, err := u.NewCoordinator(func(request *failoverpb.Request) bool {
			if request.GetAccept() != nil {
				damageRecords(t, layout[topology.SlotSecondaryVoter], 'u')
				layout[topology.SlotLearner].DamageValue(u.currentShard, 0)
			}
			return false
		}).PromoteSecondary(failover.PromoteOptions{CreateExport: u.removals.createExport})
		require.NoError(t, err)
		require.EqualValues(t, 1, report.Removal.KeyCount)
		u.RunFor(3 * repairRoundDuration)
		leader := u.FindLeader(u.currentShard)
		losses := leader.FindLosses()
		require.Len(t, losses, 1)
		require.NoError(t, losses[0].Refusal)
		require.Equal(t, []string{"the consistent promotion's removal: any key written after the snapshot may keep that write or be absent"},
			losses[0].Plan.Loss.DescribeRanges())
		leader.SalvageShard(losses[0])()
		require.Equal(t, removed.Response.Result.Version, u.getVersion(0))
		require.False(t, u.ReadPlan().Report.Consistent)
		u.RunFor(repairRoundDuration)
		u.checkSalvagedShards(west)
	})
}

// The undo cannot commit before the plan demotes the lagging partner, so the listing assumes that it fails.
func TestReportStaysConsistentIfSalvageExecutesUndo(t *testing.T) {
	t.Parallel()
	runSerialUnevenScenario(t, Options{CheckpointSize: 8 << 10}, func(u *unevenCluster) {
		layout := u.GetLayout(u.currentShard)
		voter := layout[topology.SlotSecondaryVoter]
		layout[topology.SlotLearner].holdDown()
		for index := range 200 {
			u.runOperation(u.NewPut(u.currentShard, index%2))
		}
		expected := u.getVersion(0)
		u.RunFor(5 * time.Second)
		u.startUnevenReplication(west)
		u.runOperation(u.NewPut(u.cutShard, 0))
		u.runOperation(u.NewPut(u.currentShard, 0))
		u.RunFor(500 * time.Millisecond)
		evidence := u.DestroySite(east)
		damageRecords(t, voter, 'a')
		voter.DamageValue(u.currentShard, 1)
		u.RestoreSite(west)
		u.RunFor(time.Second)
		_, err := u.NewCoordinator(nil).FencePrimary(evidence)
		require.NoError(t, err)
		_, err = u.promoteConsistently(failover.PromoteOptions{ConfirmDisksIntact: true})
		require.NoError(t, err)
		u.RunFor(repairRoundDuration)
		loss := voter.FindLosses()[0]
		require.True(t, loss.Plan.Loss.SkipsUndo())
		voter.SalvageShard(loss)()
		require.Equal(t, expected, u.getVersion(0))
		require.True(t, u.ReadPlan().Report.Consistent)
	})
}
