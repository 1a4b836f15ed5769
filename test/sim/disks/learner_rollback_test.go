package disks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// restartWithoutLeader rolls b back, and runs it for 10 s while a is down. A new leader must hold every commit.
func restartWithoutLeader(c *sim.Cluster, a, b *sim.Process, backup sim.Backup, heal func()) {
	a.CutPower()
	b.RestoreDisk(backup)
	c.RunFor(2 * sim.MaxRetransmissionTime)
	heal()
	b.Start()
	c.RunFor(10 * time.Second)
}

// isolateFromWitnesses leaves a as the only witness of b's disk, and keeps a's entries from s.
func isolateFromWitnesses(c *sim.Cluster, a, b, s *sim.Process) (heal func()) {
	healFollower := c.Network.Block([]*sim.Process{b}, c.SelectProcesses(func(p *sim.Process) bool { return p != a && p != b }))
	healVoter := c.Network.Block([]*sim.Process{a}, []*sim.Process{s})
	return func() {
		healFollower()
		healVoter()
	}
}

// B loses a swap and a write. L exchanges heartbeats with the restarted B, and is cut off before it answers.
func TestRolledBackFollowerWaitsForLearnerThatOnlySentHeartbeats(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, b, s, l *sim.Process) {
		heal, backup := isolateFromWitnesses(c, a, b, s), b.CopyDisk()
		c.RunOperations(time.Minute, c.NewPut(0, 1))
		c.RunOperations(time.Minute, c.NewPut(0, 2))
		require.True(t, l.GetGroup(0).CanCampaign())
		restartWithoutLeader(c, a, b, backup, func() {
			heal()
			cutAt := c.GetTime() + 2*time.Second
			c.Network.Filter = func(frame *sim.Frame) bool {
				return frame.From != l || c.GetTime() < cutAt && frame.Header.Kind != wire.KindShardMessages
			}
		})
	})
}

// L has acknowledged a write that S lacks, and never receives the entry that promotes it.
func TestLearnerCountsOnlyWithItsPromotion(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, b, s, l *sim.Process) {
		heal, backup := isolateFromWitnesses(c, a, b, s), b.CopyDisk()
		c.SubmitAttempt(a, c.NewPut(0, 1))
		c.WaitUntil("the swap", time.Minute, a.GetGroup(0).HasPendingConfig)
		healLearner := c.Network.Block([]*sim.Process{a}, []*sim.Process{l})
		c.RunFor(100 * time.Millisecond)
		require.False(t, l.GetGroup(0).CanCampaign())
		restartWithoutLeader(c, a, b, backup, heal)
		healLearner()
	})
}

// S knows that L cannot have become a voter, so B needs neither L nor A after its reboot.
func TestRebootedFollowerDoesNotWaitForSuspendedLearner(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, b, s, l *sim.Process) {
		l.CutPower()
		c.PollUntil("the suspension", time.Minute, func() bool {
			return s.GetGroup(0).GetCommittedConfig().FindNode(l.Spec.ID).Suspended
		})
		a.CutPower()
		b.CutPower()
		b.Start()
		c.RunOperations(10*time.Second, c.NewPut(0, 1))
	})
}

// The follower's disk loses a learner swap and a write. The old voter has neither, and the leader is down.
func TestRolledBackFollowerWaitsForPromotedLearner(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		simtest.RunScenario(t, sim.Options{Seed: seed + 1, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
			c.WaitUntilSettled()
			layout := c.GetLayout(0)
			leader, follower, voter, learner := layout[0], layout[1], layout[2], layout[3]
			healLearner := c.Network.Block([]*sim.Process{follower}, append([]*sim.Process{voter, learner}, c.GetControllers()...))
			healVoter := c.Network.Block([]*sim.Process{leader}, []*sim.Process{voter})
			backup := follower.CopyDisk()
			c.RunOperations(time.Minute, c.NewPut(0, 0))
			c.RunOperations(time.Minute, c.NewPut(0, 1))
			require.True(t, learner.GetGroup(0).CanCampaign())
			leader.CutPower()
			follower.RestoreDisk(backup)
			c.RunFor(2 * sim.MaxRetransmissionTime)
			healLearner()
			healVoter()
			follower.Start()
			c.RunFor(10 * time.Second)
			leader.Start()
			c.Converge()
		})
	}
}

// Only the leader sees the batches that the learner loses, and it never returns. Its successor sends the entries again.
func TestPromotionCountsRecoveredLearnerAsCurrent(t *testing.T) {
	simtest.RunPromotionSchedule(t, func(c *sim.Cluster, a, _, _, l *sim.Process) {
		heal := c.Network.Block([]*sim.Process{l}, c.SelectProcesses(func(p *sim.Process) bool { return p != a && p != l }))
		backup := l.CopyDisk()
		simtest.EndRelay(a)
		c.RunOperations(time.Second, c.NewPut(0, 1))
		c.RunFor(300 * time.Millisecond)
		a.CutPower()
		l.RestoreDisk(backup)
		lost := l.Store.LostImages[0]
		require.ErrorContains(t, l.CheckRecovered(lost), "shard=0")

		c.RunFor(2 * sim.MaxRetransmissionTime)
		heal()
		l.Start()
		c.WaitUntil("the verification", time.Minute, l.GetNode().IsDiskVerified)
		c.RunFor(time.Second)
		require.NoError(t, l.CheckRecovered(lost))
		report, lostWrites := c.Promote(c.DestroySite(simtest.East))
		require.Empty(t, report.RestartedNodes)
		require.Empty(t, lostWrites)
	})
}
