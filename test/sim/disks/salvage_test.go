package disks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/ops/salvage"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func damageEveryReplica(c *sim.Cluster, layout simtest.ShardLayout) {
	for _, p := range layout {
		p.DamageValue(0, 1)
		p.Storage.State.StartScrub()
	}
	c.RunFor(sim.RepairRoundDuration)
}

// submitUndecidableWrite writes key 2 on the condition that key 1 is absent.
func submitUndecidableWrite(c *sim.Cluster) {
	c.SubmitAttempt(c.FindLeader(0), c.NewWrite(0, command.Command{
		Conditions: []command.Condition{{Key: c.GetKey(0, 1)}}, Writes: []command.Write{{Key: c.GetKey(0, 2)}},
	}))
	c.RunFor(sim.RepairRoundDuration)
}

// requireOnlyFirstKey requires four equal replicas of shard 0, with key 0 alone.
func requireOnlyFirstKey(t *testing.T, c *sim.Cluster) {
	c.RunFor(sim.RepairRoundDuration)
	c.WaitUntilSettled()
	c.CheckReplicas()
	scan := c.NewScan(0)
	c.RunOperations(time.Minute, scan)
	require.Len(t, scan.Response.Page.Items, 1)
	require.Equal(t, c.GetKey(0, 0), scan.Response.Page.Items[0].Key)
	c.RunOperations(time.Minute, c.NewPut(0, 1))
}

func TestSalvage(t *testing.T) {
	for name, script := range map[string]func(*testing.T, *sim.Cluster, simtest.ShardLayout){
		"a condition on the unreadable key": func(t *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
			damageEveryReplica(c, layout)
			require.NotEqual(t, command.CodeOK, simtest.RunAttempt(c, c.NewGet(0, 1)))
			submitUndecidableWrite(c)
			loss := c.FindLeader(0).FindLosses()[0]
			require.NoError(t, loss.Refusal)
			require.Len(t, loss.Plan.Loss, 3, "the unreadable key, and the key and the request ID of the undecidable write")
			require.True(t, loss.Plan.Loss.ContainsKey(c.GetKey(0, 2)))
			c.FindLeader(0).SalvageShard(loss)()
		},
		"the loss grows after the listing": func(t *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
			damageEveryReplica(c, layout)
			leader := c.FindLeader(0)
			loss := leader.FindLosses()[0]
			submitUndecidableWrite(c)
			require.ErrorIs(t, c.NewSalvageCoordinator().SalvageShards([]salvage.ShardLoss{loss}), salvage.ErrLossGrown)
			c.RunFor(sim.RepairRoundDuration)
			losses := leader.FindLosses()
			require.Len(t, losses, 1)
			require.NoError(t, c.NewSalvageCoordinator().SalvageShards(losses))
			c.RunFor(sim.RepairRoundDuration)
			require.Empty(t, leader.FindLosses())
		},
		"only the learner can read the first key": func(t *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
			damageEveryReplica(c, layout)
			leader := c.FindLeader(0)
			for _, p := range layout[:topology.SlotLearner] {
				p.DamageValue(0, 0)
			}
			layout[3].Pause()
			c.RunFor(2 * time.Second)
			require.ErrorContains(t, leader.FindLosses()[0].Refusal, "unreachable")
			layout[3].Resume()
			c.RunFor(sim.RepairRoundDuration)
			leader.SalvageShard(leader.FindLosses()[0])()
			leader.CutPower()
			leader.Start()
		},
		"an unreadable range": func(_ *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
			key := layout[0].ListStateKeys([]byte{'d'})[1]
			damageEveryReplica(c, layout)
			leader := c.FindLeader(0)
			leader.Storage.State.DamageRange(engine.KeyRange{Start: key, End: []byte("t")})
			c.RunFor(sim.RepairRoundDuration)
			leader.SalvageShard(leader.FindLosses()[0])()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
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
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1, CheckpointSize: 8 << 10}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		voter := layout[topology.SlotSecondaryVoter]
		layout[topology.SlotLearner].HoldDown()
		for index := range 200 {
			c.RunOperations(time.Minute, c.NewPut(0, index%2))
		}
		c.RunFor(time.Second)
		evidence := c.DestroySite(simtest.East)
		for _, key := range voter.ListStateKeys([]byte{'a'}) {
			voter.Storage.State.DamageValue(key)
		}
		voter.DamageValue(0, 1)
		c.RestoreSite(simtest.West)
		c.RunFor(time.Second)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
		require.NoError(t, err)
		_, err = promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
		require.NoError(t, err)
		c.RunFor(sim.RepairRoundDuration)
		require.False(t, voter.GetGroup(0).HasCommittedInTerm())
		loss := voter.FindLosses()[0]
		require.NoError(t, loss.Refusal)
		// The partner cannot copy the result, so no write may be acknowledged, even after a restart.
		heal := c.Network.Block([]*sim.Process{voter}, []*sim.Process{layout[topology.SlotLearner]})
		var checkSalvage func()
		c.Schedule(5*time.Millisecond, func() { checkSalvage = voter.SalvageShard(loss) })
		require.Equal(t, command.CodeLeadershipLost, simtest.RunAttempt(c, c.NewPut(0, 0)))
		checkSalvage()
		for range 2 {
			require.Equal(t, command.CodeNoMajority, simtest.RunAttempt(c, c.NewPut(0, 0)))
			require.Equal(t, command.CodeOK, simtest.RunAttempt(c, c.NewGet(0, 0)))
			voter.Kill()
			voter.Start()
			c.RunFor(sim.RepairRoundDuration)
		}
		heal()
		c.CheckSalvagedShards(simtest.West)
	})
}

// The value that the undo restores becomes unreadable on both survivors after the export.
func TestSalvageSkipsUndoWithoutHistory(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		u.RunOperation(u.NewPut(u.CurrentShard, 0))
		u.StartUnevenReplication(simtest.West)
		u.RunOperation(u.NewPut(u.CutShard, 0))
		removed := u.RunOperation(u.NewPut(u.CurrentShard, 0))
		layout := u.GetLayout(u.CurrentShard)
		u.FencePrimary()
		report, err := promotion.PromoteSecondary(u.NewCoordinator(func(request *failoverpb.Request) bool {
			if request.GetAccept() != nil {
				simtest.DamageRecords(t, layout[topology.SlotSecondaryVoter], 'u')
				layout[topology.SlotLearner].DamageValue(u.CurrentShard, 0)
			}
			return false
		}), promotion.PromoteOptions{CreateExport: u.Removals.CreateExport})

		require.NoError(t, err)
		require.EqualValues(t, 1, report.Removal.KeyCount)
		u.RunFor(3 * sim.RepairRoundDuration)
		leader := u.FindLeader(u.CurrentShard)
		losses := leader.FindLosses()
		require.Len(t, losses, 1)
		require.NoError(t, losses[0].Refusal)
		require.Equal(t, []string{"the consistent promotion's removal: any key written after the snapshot may keep that write or be absent"},
			losses[0].Plan.Loss.DescribeRanges())
		leader.SalvageShard(losses[0])()
		require.Equal(t, removed.Response.Result.Version, u.GetVersion(0))
		require.False(t, u.ReadPlan().Report.Consistent)
		u.RunFor(sim.RepairRoundDuration)
		u.CheckSalvagedShards(simtest.West)
	})
}

// The undo cannot commit before the plan demotes the lagging partner, so the listing assumes that it fails.
func TestReportStaysConsistentIfSalvageExecutesUndo(t *testing.T) {
	t.Parallel()
	simtest.RunSerialUnevenScenario(t, sim.Options{CheckpointSize: 8 << 10}, func(u *simtest.UnevenCluster) {
		layout := u.GetLayout(u.CurrentShard)
		voter := layout[topology.SlotSecondaryVoter]
		layout[topology.SlotLearner].HoldDown()
		for index := range 200 {
			u.RunOperation(u.NewPut(u.CurrentShard, index%2))
		}
		expected := u.GetVersion(0)
		u.RunFor(5 * time.Second)
		u.StartUnevenReplication(simtest.West)
		u.RunOperation(u.NewPut(u.CutShard, 0))
		u.RunOperation(u.NewPut(u.CurrentShard, 0))
		u.RunFor(500 * time.Millisecond)
		evidence := u.DestroySite(simtest.East)
		simtest.DamageRecords(t, voter, 'a')
		voter.DamageValue(u.CurrentShard, 1)
		u.RestoreSite(simtest.West)
		u.RunFor(time.Second)
		_, err := promotion.FencePrimary(u.NewCoordinator(nil), evidence)
		require.NoError(t, err)
		_, err = u.PromoteConsistently(promotion.PromoteOptions{ConfirmDisksIntact: true})
		require.NoError(t, err)
		u.RunFor(sim.RepairRoundDuration)
		loss := voter.FindLosses()[0]
		require.True(t, loss.Plan.Loss.SkipsUndo())
		voter.SalvageShard(loss)()
		require.Equal(t, expected, u.GetVersion(0))
		require.True(t, u.ReadPlan().Report.Consistent)
	})
}

// A learner swap starts while B and L lack a committed entry, which then becomes unreadable on A and S. The joint
// configuration needs B or L, and both need a snapshot of the salvaged state. Frequent checkpoints remove the entry from
// the memory of A and S, from where they could still send it.
func TestSalvageDuringBlockedJointConfig(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1, CheckpointSize: 4 << 10}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Minute, c.NewPut(0, 0), c.NewPut(0, 1))
		c.RunFor(sim.RepairRoundDuration)
		layout := c.GetLayout(0)
		a, b, s, l := layout[0], layout[1], layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]
		heal := c.Network.BlockOneWay([]*sim.Process{a, s}, []*sim.Process{b, l})
		simtest.RunAttempt(c, c.NewPut(0, 1))
		s.Kill()
		c.WaitUntil("a joint configuration", time.Minute, func() bool { return a.GetGroup(0).GetConfig().IsJoint() })
		b.Kill()
		l.Kill()
		s.Start()
		c.RunFor(sim.RepairRoundDuration)
		for _, p := range []*sim.Process{a, s} {
			for _, key := range p.ListStateKeys([]byte{'a'}) {
				p.Storage.State.DamageValue(key)
			}
			p.DamageValue(0, 1)
			p.Storage.State.StartScrub()
		}
		c.RunFor(sim.RepairRoundDuration)
		heal()
		simtest.StartAllExcept(c)
		c.RunFor(3 * sim.RepairRoundDuration)
		require.True(t, a.GetGroup(0).GetConfig().IsJoint())
		leader := c.FindLeader(0)
		loss := leader.FindLosses()[0]
		require.NoError(t, loss.Refusal)
		leader.SalvageShard(loss)()
		requireOnlyFirstKey(t, c)
	})
}

// damageRequestIDs returns a write of shard 0 whose request ID no replica can read.
func damageRequestIDs(c *sim.Cluster) *sim.Operation {
	c.WaitUntilSettled()
	write := c.NewPut(0, 0)
	c.RunOperations(time.Second, write)
	c.RunFor(time.Second)
	for _, p := range c.GetLayout(0) {
		p.Storage.State.DamageRange(engine.KeyRange{Start: []byte("r"), End: []byte("s")})
	}
	return write
}

func repeatWrite(c *sim.Cluster, write *sim.Operation) (status command.Status) {
	request, leader := command.Request{Command: write.Request.Command}, c.FindLeader(0)
	request.Responder = sim.ResponderFunc(func(response *command.Response) { status = response.Result.Status })
	leader.Call(func() { leader.GetNode().SubmitRequests(request) })
	c.RunFor(time.Second)
	return status
}

func TestLostRequestIDsEndByElapsedTime(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		write := damageRequestIDs(c)
		salvageAndSettle(t, c, findAllLosses(t, c))
		for _, p := range c.GetNodes() {
			p.WallOffset += time.Hour
		}
		require.Equal(t, command.StatusPartlyReverted, repeatWrite(c, write))
		c.RunFor(19 * time.Minute)
		require.Equal(t, command.StatusPartlyReverted, repeatWrite(c, write))
		c.RunFor(time.Minute)
		later := c.NewPut(0, 1)
		c.RunOperations(time.Second, later)
		require.Equal(t, command.StatusApplied, later.Response.Result.Status)
	})
}

func TestReportAndExportHoldAfterSalvage(t *testing.T) {
	t.Parallel()
	const writeCount = 200
	result := simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1, CheckpointSize: 8 << 10}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		voter := layout[topology.SlotSecondaryVoter]
		layout[topology.SlotLearner].HoldDown()
		for index := range writeCount {
			c.RunOperations(time.Minute, c.NewPut(0, index%2))
		}
		c.RunFor(time.Second) // The voter applies every write, so that none replaces the damaged value later.
		heal := c.DropCrossSiteFrames()
		c.RunOperations(time.Minute, c.NewPut(0, 0), c.NewPut(0, 1))
		evidence := c.DestroySite(simtest.East)
		heal()
		simtest.DamageRecords(t, voter, 'a')
		voter.DamageValue(0, 1)
		c.RestoreSite(simtest.West)
		c.RunFor(time.Second)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
		require.NoError(t, err)
		report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
		require.NoError(t, err)
		require.True(t, c.RepairSite(simtest.West))
		lost := c.CheckConsistentPromotion(report)
		require.Len(t, lost, 2)
		c.CheckExport(simtest.East, lost)
	})
	require.Equal(t, writeCount/2+1, result.Counts["write in a confirmed loss"])
	require.Equal(t, writeCount/2+1, result.Counts["write compared with the retained versions"])
	require.Equal(t, 2, result.Counts["exported write"])
}

func TestClusterConvergesAndTakesSnapshotsAfterSalvage(t *testing.T) {
	t.Parallel()
	options := sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1, CheckpointSize: 8 << 10, MaxArchiveSize: 2 << 10}
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		simtest.TrimLogWithTwoReplicasDown(c)
		layout[0].DamageValue(0, 0)
		layout[2].DamageValue(0, 0)
		sim.MakeGroupStart(layout[:])()
		for _, operation := range c.Operations { // The history's model has no bulk keys.
			operation.Response, operation.Attempts = nil, nil
		}
		require.True(t, c.SalvageLostCopies())
		c.RestartHistory()
		c.Converge()
		c.CheckSnapshotProgress()
	})
}
