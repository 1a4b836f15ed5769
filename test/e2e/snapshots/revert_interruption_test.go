package snapshots_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/ops/backup"
)

// interruptRevert interrupts a revert of all keys once one shard has finished phase.
func (f *fixture) interruptRevert(asOf time.Time, phase string) {
	ctx, cancel := context.WithCancel(f.Context)
	defer cancel()
	options := backup.Options{Concurrency: 1, RetryTimeout: time.Minute, ReportProgress: func(progress backup.Progress) {
		if progress.Phase == phase {
			cancel()
		}
	}}
	_, err := backup.Revert(ctx, f.connectBackupCluster(), backup.RevertOptions{Options: options, AsOf: asOf})
	require.Error(f.T, err)
}

func TestRevertInterruptedBetweenShardsIsRefusedUntilRepeated(t *testing.T) {
	const keyCount = 20
	f := startSmallFixture(t, 2)
	asOf := f.createSnapshot().GetTime()
	f.writeKeys("a/", keyCount, "new")
	f.interruptRevert(asOf, "staged")
	require.Len(t, f.readKeys(f.store, "a/"), keyCount)
	f.RunCommand("backup", "verify", f.backUpKeys())

	f.interruptRevert(asOf, "reverted")
	remainingCount := len(f.readKeys(f.store, "a/"))
	require.Positive(t, remainingCount)
	require.Less(t, remainingCount, keyCount)
	path, middle := f.backUpKeys(), formatAsOfFlag(f.createSnapshot().GetTime())
	f.RequireRefusal(1, "until you run it again to its end", "backup", "verify", path)
	for _, arguments := range [][]string{{"backup", "verify", path}, {"restore", path, "--overwrite"}, {"export"}} {
		f.RequireRefusal(1, "unfinished restore or revert", arguments...)
	}
	f.RunCommand("export", "--allow-partial-transactions")

	f.RunCommand("revert", "--all-keys", formatAsOfFlag(asOf), confirmFlag)
	require.Empty(t, f.RunCommand("export"))
	f.RunCommand("backup", "verify", f.backUpKeys())
	f.RequireRefusal(1, "unfinished restore or revert", "revert", "--all-keys", middle, confirmFlag)
}
