package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// P7: a secondary node that has been down for seconds cannot have become a voter, whatever its role was.
func TestLongDownNodeKeepsNoDataLoss(t *testing.T) {
	for name, slot := range map[string]int{"voter": 2, "learner": 3} {
		t.Run(name, func(t *testing.T) {
			runDisasterTest(t, func(c *Cluster) {
				absent := c.GetLayout(0)[slot]
				absent.holdDown()
				c.RunFor(4 * time.Second)
				report, lost := c.Promote(c.DestroySite(east))
				requireVerdict(t, report)
				require.Equal(t, []string{absent.Spec.Name}, report.MissingNodes)
				require.Empty(t, lost)
			})
		})
	}
}

// L returns just as S is cut off. S holds the suspension, so L must not acknowledge a sync write in its stead.
func TestSuspendedLearnerAcknowledgesNoSyncWrite(t *testing.T) {
	runPromotionSchedule(t, func(c *Cluster, _, _, s, l *Process) {
		healLearner := c.Network.Block([]*Process{l}, c.GetNodes())
		c.RunFor(4 * time.Second)
		require.True(t, s.GetGroup(0).GetCommittedConfig().FindNode(l.Spec.ID).Suspended)
		healVoter := c.Network.Block([]*Process{s}, c.GetNodes())
		healLearner()
		write := c.NewPut(0, 0)
		c.RunOperations(20*time.Second, write)
		require.Greater(t, uint64(write.Response.StateID), uint64(1))
		evidence := c.DestroySite(east)
		l.holdDown()
		healVoter()
		_, lost := c.Promote(evidence)
		require.Len(t, lost, 1)
	})
}

// S wins an election as the link fails, so its log ends with a write of a higher term than the dropped one.
func TestDroppedWriteBelowLastRetainedVersion(t *testing.T) {
	runPromotionSchedule(t, func(c *Cluster, a, b, s, _ *Process) {
		// A appends the write and restarts before any peer receives it. B's campaign is lost, so S is elected.
		c.Network.Filter = func(frame *Frame) bool {
			role := s.GetGroup(0).GetRole()
			isCampaignOfB := frame.From == b && b.GetGroup(0).GetRole() != raft.RoleFollower && role == raft.RoleFollower
			isFromLeaderS := frame.From == s && frame.To.Spec.Site == east && role == raft.RoleLeader
			return frame.Header.Kind != wire.KindShardMessages || frame.From != a && !isCampaignOfB && !isFromLeaderS
		}
		write := c.NewPut(0, 1)
		c.SubmitAttempt(a, write)
		c.RunFor(20 * time.Millisecond)
		a.Kill()
		c.WaitUntil("S to lead", 5*time.Second, func() bool { return s.GetGroup(0).GetRole() == raft.RoleLeader })
		c.SubmitAttempt(s, c.NewPut(0, 2))
		c.RunFor(5 * time.Millisecond)
		healLink := c.Network.CutLink()
		c.Network.Filter = nil
		a.Start()
		c.waitForState(2)
		c.RunFor(time.Second)
		c.waitForResponse(c.SubmitAttempt(a, write))
		version := uint64(write.Response.Result.Version)
		evidence := c.DestroySite(east)
		healLink()
		report, lost := c.Promote(evidence) // It compares the ranges with every acknowledged write.
		require.Len(t, lost, 1)
		require.Less(t, version, report.Shards[0].GetLastRetainedVersion())
		require.Len(t, report.Shards[0].RetainedVersions, 2)
	})
}
