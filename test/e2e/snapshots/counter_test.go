package snapshots_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/internal/ops/retry"
)

// addToBalance returns the new balance, or the error code and the balance that was too low.
func (f *fixture) addToBalance(store *client.Client, requestID string, amount int64) (outcome string) {
	write := client.Write{Key: []byte("balance"), Add: &client.Addition{Amount: amount, Min: new(int64(0))}}
	transaction := &client.Transaction{RequestID: []byte(requestID), Writes: []client.Write{write}}
	f.waitUntil(func() bool {
		result, err := store.Commit(f.Context, transaction)
		outcome = fmt.Sprint(result.Counters)
		if failure, found := errors.AsType[*client.Error](err); found {
			outcome = fmt.Sprint(failure.Code, " at ", failure.CurrentValue)
		}
		return !retry.IsTransient(err)
	})
	return outcome
}

func TestCountersSurviveEveryRecovery(t *testing.T) {
	f := startBackupFixture(t)
	requireBalance := func(store *client.Client, expected string) {
		require.Equal(t, map[string]string{"balance": expected}, f.readKeys(store, ""))
	}
	require.Equal(t, "out_of_bounds at 0", f.addToBalance(f.store, "refused", -1))
	require.Equal(t, "[100]", f.addToBalance(f.store, "credit", 100))
	snapshot := f.createSnapshot()
	require.Equal(t, "[70]", f.addToBalance(f.store, "debit", -30))
	requireBalance(f.store.WithSnapshot(snapshot), "100")

	f.takeBackup()
	f.target.RunCommand("restore", f.paths[0])
	require.Equal(t, "out_of_bounds at 0", f.addToBalance(f.targetStore, "refused", -1))
	require.Equal(t, "[100]", f.addToBalance(f.targetStore, "credit", 100))
	requireBalance(f.targetStore, "70")

	f.RunCommand("revert", formatAsOfFlag(snapshot.GetTime()), "--prefix=balance", "--confirm", devcluster.ClusterName)
	requireBalance(f.store, "100")

	f.WaitForMode("sync")
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.WaitForMode("async")
	require.Equal(t, "[40]", f.addToBalance(f.store, "dropped 1", -60))
	require.Equal(t, "out_of_bounds at 40", f.addToBalance(f.store, "dropped 2", -60))
	require.Equal(t, "[45]", f.addToBalance(f.store, "dropped 3", 5))
	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast))
	f.RunCommand("dr", "fence", "--confirm-primary-fenced", devcluster.ClusterName, "--no-evidence")
	f.RunCommand("dr", "promote")
	path := filepath.Join(t.TempDir(), "dropped.jsonl")
	dropped := f.RunCommand("dr", "reconcile", filepath.Join(f.Cluster.GetDirectory(), "data"))
	require.Regexp(t, `^.*"value":"40".*"add":-60.*\n.*"value":"45".*"add":5.*\n$`, dropped)
	require.NoError(t, os.WriteFile(path, []byte(dropped), 0o600))
	f.RunCommand("dr", "reconcile", "apply", path)
	require.Equal(t, "[40]", f.addToBalance(f.store, "dropped 1", -60))
	requireBalance(f.store, "45")
}
