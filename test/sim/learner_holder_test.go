package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/wire"
)

// restartWithoutLeader rolls b back, and runs it for 10 s while a is down. A new leader must hold every commit.
func (c *Cluster) restartWithoutLeader(a, b *Process, backup Backup, heal func()) {
	a.CutPower()
	b.RestoreDisk(backup)
	c.RunFor(2 * maxRetransmissionTime)
	heal()
	b.Start()
	c.RunFor(10 * time.Second)
}

// isolateFromWitnesses leaves a as the only witness of b's disk, and keeps a's entries from s.
func (c *Cluster) isolateFromWitnesses(a, b, s *Process) (heal func()) {
	healFollower := c.Network.Block([]*Process{b}, c.SelectProcesses(func(p *Process) bool { return p != a && p != b }))
	healVoter := c.Network.Block([]*Process{a}, []*Process{s})
	return func() {
		healFollower()
		healVoter()
	}
}

// B loses a swap and a write. L exchanges heartbeats with the restarted B, and is cut off before it answers.
func TestRolledBackFollowerWaitsForLearnerThatOnlySentHeartbeats(t *testing.T) {
	runSchedule(t, func(c *Cluster, a, b, s, l *Process) {
		heal, backup := c.isolateFromWitnesses(a, b, s), b.CopyDisk()
		c.RunOperations(time.Minute, c.NewPut(0, 1))
		c.RunOperations(time.Minute, c.NewPut(0, 2))
		require.True(t, l.GetGroup(0).CanCampaign())
		c.restartWithoutLeader(a, b, backup, func() {
			heal()
			cutAt := c.now + 2*time.Second
			c.Network.Filter = func(frame *Frame) bool {
				return frame.From != l || c.now < cutAt && frame.Header.Kind != wire.KindShardMessages
			}
		})
	})
}

// L has acknowledged a write that S lacks, and never receives the entry that promotes it.
func TestLearnerCountsOnlyWithItsPromotion(t *testing.T) {
	runSchedule(t, func(c *Cluster, a, b, s, l *Process) {
		heal, backup := c.isolateFromWitnesses(a, b, s), b.CopyDisk()
		c.SubmitAttempt(a, c.NewPut(0, 1))
		c.WaitUntil("the swap", time.Minute, a.GetGroup(0).HasPendingConfig)
		healLearner := c.Network.Block([]*Process{a}, []*Process{l})
		c.RunFor(100 * time.Millisecond)
		require.False(t, l.GetGroup(0).CanCampaign())
		c.restartWithoutLeader(a, b, backup, heal)
		healLearner()
	})
}

// S knows that L cannot have become a voter, so B needs neither L nor A after its reboot.
func TestRebootedFollowerDoesNotWaitForSuspendedLearner(t *testing.T) {
	runSchedule(t, func(c *Cluster, a, b, s, l *Process) {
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
