package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Only the leader sees the batches that the learner loses, and it never returns. Its successor sends the entries again.
func TestPromotionCountsRecoveredLearnerAsCurrent(t *testing.T) {
	runPromotionSchedule(t, func(c *Cluster, a, _, _, l *Process) {
		heal := c.Network.Block([]*Process{l}, c.SelectProcesses(func(p *Process) bool { return p != a && p != l }))
		backup := l.CopyDisk()
		c.RunOperations(time.Second, c.NewPut(0, 1))
		c.RunFor(300 * time.Millisecond)
		a.CutPower()
		l.RestoreDisk(backup)
		lost := l.store.lostImages[0]
		require.ErrorContains(t, l.checkRecovered(lost), "shard=0")

		c.RunFor(2 * maxRetransmissionTime)
		heal()
		l.Start()
		c.WaitUntil("the verification", time.Minute, l.GetNode().IsDiskVerified)
		c.RunFor(time.Second)
		require.NoError(t, l.checkRecovered(lost))
		report, lostWrites := c.Promote(c.DestroySite(east))
		require.Empty(t, report.RestartedNodes)
		require.Empty(t, lostWrites)
	})
}
