package snapshots_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/internal/ops/retry"
)

func (f *fixture) commitWrites(store *client.Client, writes ...client.Write) {
	var err error
	f.waitUntil(func() bool {
		_, err = store.Commit(f.Context, &client.Transaction{Writes: writes})
		return !retry.IsTransient(err)
	})
	require.NoError(f.T, err)
}

func (f *fixture) putWithTTL(key string, ttl time.Duration) {
	f.commitWrites(f.store, client.Write{Key: []byte(key), Value: []byte("1"), TTL: ttl})
}

func (f *fixture) readExpiries(store *client.Client, prefix string) (expiries map[string]time.Time) {
	f.waitUntil(func() bool {
		expiries = map[string]time.Time{}
		for item, err := range store.ScanAll(f.Context, []byte(prefix)) {
			if err != nil {
				return false
			}
			expiries[string(item.Key)] = item.ExpiresAt
		}
		return true
	})
	return expiries
}

// requireOnlyLongKeys waits for the expiry of the keys below short/, and compares the expiry times of all others.
func (f *fixture) requireOnlyLongKeys(store *client.Client, expected map[string]time.Time) {
	f.waitUntil(func() bool { return len(f.readExpiries(store, "short/")) == 0 })
	require.Equal(f.T, expected, f.readExpiries(store, ""))
}

func TestExpirySurvivesBackupImportAndRevert(t *testing.T) {
	f := startBackupFixture(t)
	f.putWithTTL("long/permanent", 0)
	f.putWithTTL("long/full", time.Hour)
	f.takeBackup()
	f.putWithTTL("long/incremental", 2*time.Hour)
	expected := f.readExpiries(f.store, "")
	require.NotZero(t, expected["long/full"])
	f.putWithTTL("short/a", 4*time.Second)
	snapshot := f.createSnapshot()
	f.takeBackup()
	f.requireOnlyLongKeys(f.store, expected)
	require.NotZero(t, f.readExpiries(f.store.WithSnapshot(snapshot), "")["short/a"])

	f.target.RunCommand("import", writeInputFile(t, f.RunCommand("export", "--snapshot", snapshot.String())))
	f.requireOnlyLongKeys(f.targetStore, expected)

	// Keys of the target expire during the restore, which must not count as writes of a client.
	f.commitWrites(f.targetStore, client.Write{Key: []byte("long/full")})
	var expiring []client.Write
	for index := range 2000 {
		expiring = append(expiring, client.Write{Key: fmt.Append(nil, "{extra}", index), TTL: time.Duration(1+5*index) * time.Millisecond})
	}
	f.commitWrites(f.targetStore, expiring...)
	f.target.RunCommand(append([]string{"restore", "--overwrite", "--delete-extra-keys", "--rate-limit=8KiB"}, f.paths...)...)
	f.requireOnlyLongKeys(f.targetStore, expected)

	f.putWithTTL("long/full", 0)
	f.putWithTTL("long/permanent", time.Hour)
	f.RunCommand("revert", formatAsOfFlag(snapshot.GetTime()), "--prefix=long/", confirmFlag)
	f.requireOnlyLongKeys(f.store, expected)
}

// A leader whose wall clock is slow reports an expires_at that has passed on every correct clock.
func TestCopyIgnoresPastExpiresAt(t *testing.T) {
	f := startBackupFixture(t)
	past := time.Date(2001, time.January, 1, 0, 0, 0, 0, time.UTC)
	write := client.Write{Key: []byte("long/a"), TTL: time.Hour, ExpiresAt: past}
	f.commitWrites(f.store, write)
	for _, lines := range []string{f.RunCommand("export"), f.RunCommand("scan", "long/", "--output=json")} {
		result := f.target.TryCommand("import", "--overwrite", writeInputFile(t, lines+`{"key": "short/a", "value": "", "ttl": "2s"}`))
		require.Zero(t, result.ExitCode, result.Stderr)
		require.Contains(t, result.Stderr, "1 written keys have an expires_at in the past")
		f.requireOnlyLongKeys(f.targetStore, map[string]time.Time{"long/a": past})
		item, err := f.targetStore.Get(f.Context, write.Key)
		require.NoError(t, err)
		require.InDelta(t, time.Hour, item.TTL, float64(time.Minute))
	}

	write.TTL = 0
	_, err := f.store.Commit(f.Context, &client.Transaction{Writes: []client.Write{write}})
	require.Equal(t, client.CodeInvalid, client.GetCode(err))
	require.ErrorContains(t, err, "expires_at=2001-01-01T00:00:00Z but no ttl")
}

func TestExpirySurvivesPromotionReconcileAndRejoin(t *testing.T) {
	f := startFixture(t)
	f.putWithTTL("long/counter", time.Hour)
	f.putWithTTL("renewed", 8*time.Second)
	f.waitForSecondarySnapshot(f.createSnapshot())
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.WaitForMode("async")
	f.commitWrites(f.store, client.Write{Key: []byte("long/counter"), Add: &client.Addition{Amount: 1}})
	f.putWithTTL("long/dropped", time.Hour)
	f.putWithTTL("renewed", time.Hour)
	expected := f.readExpiries(f.store, "")
	f.putWithTTL("short/dropped", 2*time.Second)
	f.putWithTTL("replaced", 0)
	f.promoteWithoutEvidence()

	// The expiry of a retained value is no conflict. A later write is one, even after it has expired.
	f.putWithTTL("replaced", time.Millisecond)
	retained := map[string]time.Time{"long/counter": expected["long/counter"]}
	f.waitUntil(func() bool { return maps.Equal(retained, f.readExpiries(f.store, "")) })
	dropped := f.RunCommand("dr", "reconcile", f.getDataPath(""))
	require.Equal(t, []applyConflict{{"replaced", "key_changed"}}, f.applyWithConflicts(dropped))
	f.requireOnlyLongKeys(f.store, expected)

	f.putWithTTL("short/copied", 8*time.Second)
	require.NoError(t, f.Cluster.HealLink(f.Context))
	require.NoError(t, f.Cluster.StartProcesses(f.Context, devcluster.SiteEast))
	f.RunCommand("dr", "rejoin")
	f.WaitUntilSettled()
	f.RunCommand("dr", "switchover", "--to", devcluster.SiteEast)
	f.requireOnlyLongKeys(f.store, expected)
	f.RunCommand("verify")
}
