package snapshots_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/ops/backup"
)

// connectBackupCluster lets a test call package backup, and so act between the phases of a command. It omits the audit log.
func (f *fixture) connectBackupCluster() backup.Cluster {
	dial := rpc.Endpoints{}.Dial
	connection, err := dial(f.FindServer("west-1").GRPCAddress)
	require.NoError(f.T, err)
	f.T.Cleanup(func() { _ = connection.Close() })
	return backup.Cluster{
		Client: f.store, Dial: dial,
		FetchShardMap: func(ctx context.Context) (*twinkvv1.ShardMap, error) {
			return twinkvv1.NewKVClient(connection).GetShardMap(ctx, &twinkvv1.GetShardMapRequest{})
		},
		RecordEvent: func(context.Context, twinkvv1.AuditAction, string) (bool, error) { return false, nil },
	}
}

// makePhaseOptions returns options that call afterPhase at the end of phase.
func makePhaseOptions(phase string, afterPhase func()) backup.Options {
	return backup.Options{Concurrency: 1, RetryTimeout: time.Minute, ReportProgress: func(progress backup.Progress) {
		if progress.Phase == phase && progress.FinishedCount == progress.ShardCount {
			afterPhase()
		}
	}}
}

func (f *fixture) restoreWithOptions(path string, options backup.RestoreOptions) error {
	opened, err := backup.OpenPath(f.Context, path, nil)
	require.NoError(f.T, err)
	_, err = backup.Restore(f.Context, []*backup.Backup{opened}, f.connectBackupCluster(), options)
	return errors.Join(err, opened.Close())
}

func (f *fixture) deleteKey(key string) {
	f.commitWrites(f.store, client.Write{Key: []byte(key), Delete: true})
}

func TestPrefixRestoreWithoutOverwriteSplitsNoTransaction(t *testing.T) {
	f := startSmallFixture(t, 2)
	f.sendPayments(f.store, "opening a/{1}")
	path := f.backUpKeys()
	f.sendPayments(f.store, "payment a/{1} outbox/{1}")
	f.deleteKey("a/{1}")
	f.RequireRefusal(1, `share a tag with ["outbox/{1}"]`, "restore", path, "--prefix=a/")
	f.deleteKey("outbox/{1}")
	f.RunCommand("restore", path, "--prefix=a/")
}

func TestPrefixRevertAcrossRestoreSplitsNoTransaction(t *testing.T) {
	f := startSmallFixture(t, 1)
	f.writeKeys("m/", 96, strings.Repeat("v", 64<<10))
	f.sendPayments(f.store, "opening a/{1} z/{1}")
	path := f.backUpKeys()
	f.sendPayments(f.store, "payment a/{1} z/{1}")
	asOf := formatAsOfFlag(f.createSnapshot().GetTime())

	// Without a restore, changes in different epochs are of different transactions.
	f.sendPayments(f.store, "inside a/{1}")
	f.createSnapshot()
	f.sendPayments(f.store, "outside z/{1}")
	for range 2 {
		f.RunCommand("revert", "--prefix=a/", asOf, confirmFlag)
	}

	f.RunCommand("restore", path, "--overwrite")
	f.RequireRefusal(1, `share a tag with ["z/{1}"]`, "revert", "--prefix=a/", asOf, confirmFlag)
}

func TestRestoreDetectsRetryInEveryPhase(t *testing.T) {
	source, target := startSmallFixture(t, 2), startSmallFixture(t, 2)
	sendRequest := func(f *fixture, key string) error {
		_, err := f.store.Put(f.Context, []byte(key), nil, client.IfAbsent(), client.WithRequestID([]byte(key)))
		return err
	}
	// Each key is named after the phase that its retry follows.
	require.NoError(t, errors.Join(sendRequest(source, "verified"), sendRequest(source, "staged")))
	source.deleteKey("verified")
	path := source.backUpKeys()
	for _, phase := range []string{"verified", "staged"} {
		var retryError error
		options := makePhaseOptions(phase, func() { retryError = sendRequest(target, phase) })
		err := target.restoreWithOptions(path, backup.RestoreOptions{Options: options, Prefix: []byte(phase)})
		require.NoError(t, retryError)
		require.Regexp(t, `a client (repeated request ID="verified"|wrote key="staged")`, err)
		target.RunCommand("restore", path, "--prefix", phase, "--overwrite", "--delete-extra-keys")
		require.NoError(t, sendRequest(target, phase))
	}
	require.Equal(t, source.readKeys(source.store, ""), target.readKeys(target.store, ""))
}

func TestRetriesFollowDeletedKeysThatRestoreLeavesAlone(t *testing.T) {
	source, target := startSmallFixture(t, 2), startSmallFixture(t, 3)
	releaseHold := func(f *fixture) error {
		_, err := f.store.Delete(f.Context, []byte("hold"), client.WithRequestID([]byte("release")))
		return err
	}
	source.sendPayments(source.store, "opening account")
	require.NoError(t, releaseHold(source))
	payments := []string{"reservation hold", "payment outbox", "debit account"}
	target.sendPayments(target.store, payments...)
	target.deleteKey("outbox")
	target.deleteKey("account")
	target.RunCommand("restore", source.backUpKeys(), "--overwrite")
	require.Equal(t, []string{replayed, replayed, executed, replayed}, target.sendPayments(target.store, append(payments, "opening account")...))
	require.Equal(t, client.CodePartlyReverted, client.GetCode(releaseHold(target)))
}

func TestRevertAndRestoreKeepConcurrentDelete(t *testing.T) {
	f := startSmallFixture(t, 1)
	f.writeKeys("pending/", 3, "old")
	path, asOf := f.backUpKeys(), f.createSnapshot().GetTime()
	f.writeKeys("pending/", 3, "")
	settlePayment := func() {
		f.putWithTTL("pending/1", 0)
		f.deleteKey("pending/1")
	}
	report, err := backup.Revert(f.Context, f.connectBackupCluster(),
		backup.RevertOptions{Options: makePhaseOptions("compared", settlePayment), AsOf: asOf})
	require.ErrorContains(t, err, "during the revert")
	require.Equal(t, []string{"pending/1"}, report.Conflicts.Examples)
	require.Equal(t, backup.KeyChanges{}, report.KeyChanges)
	require.Empty(t, f.readKeys(f.store, ""))

	f.writeKeys("pending/", 3, "")
	err = f.restoreWithOptions(path, backup.RestoreOptions{Options: makePhaseOptions("verified", settlePayment)})
	require.ErrorContains(t, err, `a client wrote key="pending/1" during the restore`)
}

func TestRevertCountsTimeAfterDeleteOfExpiringKey(t *testing.T) {
	const ttl, deletedDuration = time.Minute, 2 * time.Second
	f := startSmallFixture(t, 1)
	f.putWithTTL("token", ttl)
	asOf := formatAsOfFlag(f.createSnapshot().GetTime())
	f.deleteKey("token")
	time.Sleep(deletedDuration)
	f.RunCommand("revert", "--all-keys", asOf, confirmFlag)
	item, err := f.store.Get(f.Context, []byte("token"))
	require.NoError(t, err)
	require.Less(t, item.TTL, ttl-deletedDuration/2)
	require.GreaterOrEqual(t, item.TTL, time.Until(item.ExpiresAt))
}
