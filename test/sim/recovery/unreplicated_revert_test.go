package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/ops/backup"
	"github.com/puvela/twinkv/test/sim"
)

func TestRevertExplainsTimeAfterLastReplicatedSnapshot(t *testing.T) {
	assert.Equal(t, 1, runChild(t, 1, "-script=revert-to-late-time").Counts["revert"])
}

// revertToUnreplicatedTime promotes a site that has missed the snapshot after the time of a revert, and follows the error's advice.
func (s *scenario) revertToUnreplicatedTime() {
	s.runTraffic()
	s.WaitBetweenSnapshotRounds()
	lateTime := s.GetTime()
	s.DestroySite(s.getPrimarySite())
	s.RunFor(4 * time.Second)
	s.requireSuccess(s.runCommand("dr", "fence", "--operator=simulation", "--confirm-primary-fenced", sim.ClusterName, "--no-evidence"), nil)
	s.requireSuccess(s.runCommand("dr", "promote", "--operator=simulation"), nil)
	runRevert := func(asOf time.Duration) commandResult {
		return s.runCommand("revert", "--confirm", sim.ClusterName, "--all-keys", "--as-of="+formatTime(asOf))
	}
	s.checkRefusal("revert to a time after the last replicated snapshot", runRevert(lateTime), backup.ErrUnreplicatedTime.Error())
	startedAt := s.GetTime()
	s.checkRevert(runRevert(s.pastTimes[0]), s.accounts, startedAt, s.pastTimes[0])
}

// lacksLaterSnapshot reports whether arguments are those of a revert to a time after every snapshot of the previous
// generation that the promoted site knew.
func (s *scenario) lacksLaterSnapshot(arguments []string) bool {
	index := slices.IndexFunc(s.pastTimes, func(at time.Duration) bool { return slices.Contains(arguments, "--as-of="+formatTime(at)) })
	return arguments[0] == "revert" && s.lastReplicatedSnapshotAt < s.pastTimes[index].Truncate(time.Millisecond)
}

// recordLastReplicatedSnapshot runs before the promotion of the running nodes.
func (s *scenario) recordLastReplicatedSnapshot() {
	s.lastReplicatedSnapshotAt = 0
	for _, p := range s.GetNodes() {
		if p.IsRunning() {
			s.lastReplicatedSnapshotAt = max(s.lastReplicatedSnapshotAt, convertTime(p.GetNode().GetSnapshotCatalog().GetNewest().GetTime()))
		}
	}
}
