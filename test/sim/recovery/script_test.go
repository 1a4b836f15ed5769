package recovery

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/test/sim"
)

// scripts replace the random steps, and have a history_retention of an hour. The key is the value of -script.
var scripts = map[string]func(*scenario){
	"base-on-restarted-node":             func(s *scenario) { s.continueBackupAfterCrash(true) },
	"base-on-stopped-node":               func(s *scenario) { s.continueBackupAfterCrash(false) },
	"apply-after-restore":                func(s *scenario) { s.applyAfterRewind(true) },
	"apply-after-revert":                 func(s *scenario) { s.applyAfterRewind(false) },
	"restore-after-transfer":             func(s *scenario) { s.rewindAfterTransfer(true) },
	"revert-after-transfer":              func(s *scenario) { s.rewindAfterTransfer(false) },
	"retry-after-reverted-restore":       (*scenario).retryAfterRevertedRestore,
	"retry-after-partial-reverts":        (*scenario).retryAfterPartialReverts,
	"retry-after-promotion":              (*scenario).retryAfterRevertAndPromotion,
	"dry-run-after-prefix-restore":       (*scenario).previewAfterPrefixRestore,
	"finished-revert-with-lagging-shard": (*scenario).repeatFinishedRevert,
	"recover-without-replica":            (*scenario).recoverWithoutReplica,
	"revert-after-removal":               (*scenario).revertAfterRemoval,
	"revert-to-late-time":                (*scenario).revertToUnreplicatedTime,
	"revert-with-lagging-shard":          (*scenario).revertWithLaggingShard,
	"salvage-before-apply":               func(s *scenario) { s.applyAfterSalvage(false) },
	"salvage-between-applies":            func(s *scenario) { s.applyAfterSalvage(true) },
	"export-without-current-replica":     (*scenario).exportWithoutCurrentReplica,
	"signal-at-each-step":                (*scenario).interruptRestoreAtEachStep,
	"salvage-of-shared-range":            (*scenario).salvageSharedRange,
	"short-history-restore":              (*scenario).restoreWithShortHistory,
	crashScript:                          (*scenario).repeatCrashes,
	"forced-recoveries": func(s *scenario) { // Few seeds otherwise continue a backup from the outage before a forced recovery.
		s.runMajorityLoss()
		for range 3 {
			s.takeIncrementalBackup()
			s.restoreBackup(overwriteFlag, deleteExtraKeysFlag)
		}
		s.isClusterLost = false
	},
	"switchovers": func(s *scenario) { // A seed otherwise has one of these random steps, or none.
		for range 5 {
			s.interruptSwitchover()
		}
	},
}

// setScriptOptions gives the script with name the cluster that it needs.
func setScriptOptions(name string, options *sim.Options) {
	options.Settings.HistoryRetention = time.Hour
	switch {
	case strings.HasPrefix(name, "base-on-"):
		options.ShardCount = 1
	case strings.HasSuffix(name, "-with-lagging-shard"):
		options.NodeCount, options.ShardCount, options.Settings.RepairAfter = 4, 4, time.Hour
		if strings.Contains(name, "merged") {
			options.CheckpointSize, options.MaxArchiveSize = 8<<10, smallArchiveSize
		}
	case containsAny(name, "salvage-after", "import-after"):
		options.NodeCount, options.ShardCount = 3, 1
	case containsAny(name, "-after-transfer", "-after-reverted-restore", "-after-partial-reverts"):
		options.NodeCount, options.ShardCount = 4, 12
	case name == "recover-without-replica":
		options.NodeCount, options.ShardCount = 5, 8
	case name == "salvage-of-shared-range":
		options.NodeCount, options.ShardCount, options.Settings.RepairAfter = 3, 6, time.Hour
	case name == "export-without-current-replica":
		options.NodeCount, options.ShardCount, options.Settings.RepairAfter, options.MaxArchiveSize = 3, 1, time.Hour, 2<<10
	}
}

func TestRevertReturnsToTimeBeforeConsistentPromotion(t *testing.T) {
	result := runChild(t, 1, "-script=revert-after-removal")
	assert.Positive(t, result.Counts["consistent promotion"])
	assert.Positive(t, result.Counts["revert"])
}

// revertAfterRemoval reverts to a time in sync, after a consistent promotion has removed a later write.
func (s *scenario) revertAfterRemoval() {
	s.RunFor(2 * time.Second)
	s.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
	s.WaitUntil("async", time.Minute, func() bool { return s.GetStateID().GetMode() == base.ModeAsync })
	s.RunFor(3 * time.Second)
	catalog := s.FindLeader(0).GetNode().GetSnapshotCatalog()
	previous, a := catalog.GetNewest(), s.accounts[0]
	s.WaitUntil("a new snapshot", time.Minute, func() bool { return catalog.GetNewest() != previous })
	s.startTransaction(a, a.addTransaction(), false)
	s.RunFor(300 * time.Millisecond) // The write reaches the other site before the next snapshot.
	s.DestroySite(s.getPrimarySite())
	s.RunFor(4 * time.Second)
	s.requireSuccess(s.runCommand("dr", "fence", "--operator=simulation", "--confirm-primary-fenced", sim.ClusterName, "--no-evidence"), nil)
	var report promotionReport
	if s.requireSuccess(s.runCommand("dr", "promote", "--operator=simulation", "--consistent"), &report); report.Removal.ExportPath == "" {
		s.Failf("the promotion has removed no write")
	}
	s.counts["consistent promotion"]++
	startedAt, asOf := s.GetTime(), s.pastTimes[0]
	s.checkRevert(s.runCommand("revert", "--confirm", sim.ClusterName, "--all-keys", "--as-of="+formatTime(asOf)), s.accounts, startedAt, asOf)
}
