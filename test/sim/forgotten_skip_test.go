package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/wire"
)

// electRebootedVoter lets A reach only B. B reboots, skips terms and epochs, and is elected with the vote of A. No frame
// from the election on reaches S. It returns the disk of A from before the reboot.
func (c *Cluster) electRebootedVoter(a, b, s, l *Process) Backup {
	c.Network.Filter = func(frame *Frame) bool {
		hasA, hasB := frame.From == a || frame.To == a, frame.From == b || frame.To == b
		if frame.From == b && frame.To == s && b.GetGroup(0).GetHardState().Vote == b.GetGroup(0).GetID() {
			return false
		}
		return hasA == hasB || hasB && frame.From != l && frame.To != l
	}
	backup := a.CopyDisk()
	b.CutPower()
	b.Start()
	c.WaitUntil("the election of B", 5*time.Second, func() bool { return c.FindLeader(0) == b })
	return backup
}

// B's skip of epochs reaches S, but the snapshots after it do not. A forgets both, and S elects it.
func TestRolledBackVoterSkipsBeyondForgottenEpochSkip(t *testing.T) {
	runSchedule(t, func(c *Cluster, a, b, s, l *Process) {
		backup := c.electRebootedVoter(a, b, s, l)
		pair := []*Process{a, b}
		others := c.SelectProcesses(func(p *Process) bool { return !slices.Contains(pair, p) })
		healA := c.Network.Block(pair[:1], others)
		c.Network.Filter = nil
		c.WaitUntil("a commit of B", 5*time.Second, b.GetGroup(0).HasCommittedInTerm)
		healB := c.Network.Block(pair[1:], others)
		c.RunFor(2500 * time.Millisecond)
		published := b.GetNode().GetSnapshotCatalog().GetNewest()
		b.CutPower()
		a.RestoreDisk(backup)
		c.RunFor(2 * maxRetransmissionTime) // A delayed frame would be a witness.
		healA()
		healB()
		a.Start()
		c.WaitUntil("a leader", 5*time.Second, func() bool { return c.FindLeader(0) != nil })
		require.Empty(t, a.Quarantined, "no witness must expose the rollback")
		require.GreaterOrEqual(t, c.FindLeader(0).GetGroup(0).GetEpoch(), published.Epoch, "a write would change the snapshot")
	})
}

// A forgets its vote for B, in a term after B's skip. L, which knows of no skip, answers before S does.
func TestRolledBackVoterSkipsBeyondForgottenTermSkip(t *testing.T) {
	runSchedule(t, func(c *Cluster, a, b, s, l *Process) {
		backup := c.electRebootedVoter(a, b, s, l)
		forgottenTerm := b.GetGroup(0).GetTerm()
		b.CutPower()
		a.RestoreDisk(backup)
		c.RunFor(2 * maxRetransmissionTime) // A delayed frame would be a witness.
		c.Network.Filter = func(frame *Frame) bool { return frame.From != s || frame.Header.Kind != wire.KindShardMessages }
		a.Start()
		startTerm := a.GetGroup(0).GetTerm()
		c.WaitUntil("the first skip", 5*time.Second, func() bool { return a.GetGroup(0).GetTerm() > startTerm })
		c.Network.Filter = nil
		c.WaitUntil("a leader", 5*time.Second, func() bool { return c.FindLeader(0) != nil })
		require.Empty(t, a.Quarantined, "no witness must expose the rollback")
		require.Greater(t, c.FindLeader(0).GetGroup(0).GetTerm(), forgottenTerm)
	})
}
