package recovery

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRestoreSurvivesSignalAtEachStep(t *testing.T) {
	counts := runChild(t, 1, "-script=signal-at-each-step").Counts
	assert.Positive(t, counts["canceled scan"])
	assert.Equal(t, 1, counts["restore --overwrite"])
}

// interruptRestoreAtEachStep first restores without --overwrite, which scans the cluster for a key. A signal cancels that scan.
func (s *scenario) interruptRestoreAtEachStep() {
	s.takeFullBackup()
	s.runTraffic()
	startedAt, backup := s.GetTime(), s.chains[0].backups[0]
	s.checkRefusal("restore over existing keys", s.signalAtEachStep("restore", backup.path), "not empty")
	s.counts["canceled scan"] = s.bridge.canceledScanCount
	result := s.watchRewind(s.accounts, s.signalAtEachStep)("restore", backup.path, overwriteFlag, deleteExtraKeysFlag)
	s.requireSuccess(result, nil)
	takenAt := convertTime(backup.SnapshotTime)
	s.checkAccounts("a restore", startedAt, s.findSnapshotStates(result, s.accounts, takenAt, takenAt))
	s.counts["restore --overwrite"]++
}

// signalAtEachStep sends SIGINT and SIGKILL at each early step of a command, and at some later ones, until a run ends first.
func (s *scenario) signalAtEachStep(arguments ...string) commandResult {
	for step := 1; ; step += 1 + step/16 {
		for _, sendSignal := range []func(){s.interruptCommand, s.killCommand} {
			s.bridge.faultStep, s.bridge.injectFault = step, sendSignal
			if result := s.runCommand(arguments...); s.bridge.stepCount < step {
				return result
			}
		}
	}
}
