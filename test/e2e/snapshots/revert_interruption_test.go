package snapshots_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/ops/backup"
)

func TestKnownIssueVerifyMissesRevertInterruptedBetweenShards(t *testing.T) {
	const keyCount = 20
	f := startSmallFixture(t, 2)
	asOf := f.createSnapshot().GetTime()
	f.writeKeys("a/", keyCount, "new")
	ctx, cancel := context.WithCancel(f.Context)
	defer cancel()
	options := backup.Options{Concurrency: 1, RetryTimeout: time.Minute, ReportProgress: func(progress backup.Progress) {
		if progress.Phase == "reverted" {
			cancel()
		}
	}}
	_, err := backup.Revert(ctx, f.connectBackupCluster(), backup.RevertOptions{Options: options, AsOf: asOf})
	require.Error(t, err)
	remainingCount := len(f.readKeys(f.store, "a/"))
	require.Positive(t, remainingCount)
	require.Less(t, remainingCount, keyCount)
	exitCode := f.TryCommand("backup", "verify", f.backUpKeys()).ExitCode
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, 1, exitCode) })
}
