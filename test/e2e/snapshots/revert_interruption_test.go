package snapshots_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/ops/backup"
	"github.com/puvela/twinkv/internal/server/adminpb"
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

func TestKilledRevertChangesAllShardsOrNone(t *testing.T) {
	const keyCount = 20
	f := startSmallFixture(t, 4)
	asOf := f.createSnapshot().GetTime()
	f.writeKeys("a/", keyCount, "new")
	f.interruptRevert(asOf, "staged")
	require.Len(t, f.readKeys(f.store, "a/"), keyCount)
	for _, test := range []struct {
		lastOperation    command.JobOperation
		expectedKeyCount int
	}{{command.JobPrepare, keyCount}, {command.JobDecide, 0}, {command.JobCommit, 0}} {
		f.writeKeys("a/", keyCount, "new")
		var isKilled atomic.Bool // The command then sends no abort either.
		exitCode, _ := runWithJobHook(f.Fixture, func(c *command.JobCommand) error {
			if isKilled.Load() || c.Operation == test.lastOperation && isKilled.Swap(true) {
				return errInjected
			}
			return nil
		}, "revert", "--all-keys", formatAsOfFlag(asOf), confirmFlag)
		require.Equal(t, 1, exitCode)
		require.Equal(t, test.expectedKeyCount, strings.Count(f.RunCommand("export"), "\n"), "lastOperation=%d", test.lastOperation)
		require.Len(t, f.readKeys(f.store, "a/"), test.expectedKeyCount)
		f.RunCommand("backup", "verify", f.backUpKeys())
	}
}

func TestConflictInOneShardChangesNoShard(t *testing.T) {
	f := startSmallFixture(t, 4)
	asOf := formatAsOfFlag(f.createSnapshot().GetTime())
	f.writeKeys("a/", 20, "new")
	var write sync.Once
	exitCode, output := runWithJobHook(f.Fixture, func(c *command.JobCommand) error {
		if c.Operation == command.JobStage {
			write.Do(func() { f.writeKeys("a/", 1, "newer") })
		}
		return nil
	}, "revert", "--all-keys", asOf, confirmFlag)
	require.Equal(t, 1, exitCode)
	require.Contains(t, output, "during the revert; no key was changed")
	require.Len(t, f.readKeys(f.store, "a/"), 20)
}

// revertOneShard leaves the state of a revert that a recovery has dropped in all other shards.
func (f *fixture) revertOneShard(asOf time.Time) {
	exitCode, _ := runWithInterceptor(f.Fixture, func(request, _ any, invoke func() error) error {
		if c := decodeJobRequest(request); c != nil && c.Operation == command.JobPrepare {
			if submitted := request.(*adminpb.SubmitJobRequest); submitted.Target.Shard == 0 {
				c.Operation = command.JobCommit
				submitted.Command = command.AppendJobCommand(nil, c)
			}
		}
		return invoke()
	}, "revert", "--all-keys", formatAsOfFlag(asOf), confirmFlag)
	require.Equal(f.T, 1, exitCode)
}

func TestRevertInSomeShardsIsRefusedUntilRepeated(t *testing.T) {
	const keyCount = 20
	f := startSmallFixture(t, 2)
	asOf := f.createSnapshot().GetTime()
	f.writeKeys("a/", keyCount, "new")
	f.revertOneShard(asOf)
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
