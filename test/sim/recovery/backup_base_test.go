package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/test/sim"
)

func TestIncrementalBackupFindsBaseOnFormerCoordinator(t *testing.T) {
	assert.Zero(t, runChild(t, 1, "-script=base-on-restarted-node").Counts["scanned shard"])
}

func TestIncrementalBackupFindsBaseWithoutFormerCoordinator(t *testing.T) {
	assert.Zero(t, runChild(t, 1, "-script=base-on-stopped-node").Counts["scanned shard"])
}

// continueBackupAfterCrash takes an incremental backup whose base is only in the catalog of a former snapshot coordinator.
// The cluster must have one shard, because the coordinator sends a new snapshot to every leader. The base is a periodic
// snapshot, because a majority stores a requested one.
func (s *scenario) continueBackupAfterCrash(restartsCoordinator bool) {
	coordinator := s.FindLeader(command.CoordinatorShard)
	catalog := coordinator.GetNode().GetSnapshotCatalog()
	previous := catalog.GetNewest()
	s.WaitUntil("a new snapshot", time.Minute, func() bool { return catalog.GetNewest() != previous })
	s.Schedule(13*time.Millisecond, coordinator.Kill) // After the report of the round, and before its closure.
	var full, incremental backupRecord
	s.requireSuccess(s.runCommand("backup", "./full", "--snapshot", catalog.GetNewest().String()), &full)
	s.RunFor(3 * time.Second)
	if restartsCoordinator {
		coordinator.Start()
		s.RunFor(time.Second)
	}
	for _, p := range s.SelectProcesses(func(p *sim.Process) bool { return p.IsRunning() && p.GetNode() != nil }) {
		found := p.GetNode().GetSnapshotCatalog().FindByTime(full.SnapshotTime.UnixMilli())
		if hasBase := found.GetTime().Equal(full.SnapshotTime); hasBase != (p == coordinator) {
			s.Failf("%s has the base snapshot=%t, expected it only on %s", p, hasBase, coordinator)
		}
	}
	if s.FindLeader(command.CoordinatorShard) == coordinator {
		s.Failf("%s is the coordinator again", coordinator)
	}
	s.requireSuccess(s.runCommand("backup", "./incremental", "--incremental-from", "./full"), &incremental)
	s.requireSuccess(s.runCommand("backup", "verify", "./incremental"), nil)
	s.counts["scanned shard"] = incremental.ScannedShardCount
}
