package snapshots_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

const (
	transferAccountCount = 40
	transferClientCount  = 16
)

// startTransfers moves money between accounts whose total is zero. A third of the transfers debit one account.
func (f *fixture) startTransfers() (stopTransfers func()) {
	ctx, cancel := context.WithCancel(f.Context)
	var clients sync.WaitGroup
	makeAddition := func(account int, amount int64) client.Write {
		return client.Write{Key: fmt.Append(nil, "account/", account), Add: &client.Addition{Amount: amount}}
	}
	for range transferClientCount {
		clients.Go(func() {
			for ctx.Err() == nil {
				payer, amount := max(rand.IntN(transferAccountCount*3/2)-transferAccountCount/2, 0), 1+rand.Int64N(1000)
				payee := (payer + 1 + rand.IntN(transferAccountCount-1)) % transferAccountCount
				// Each outcome keeps the total.
				_, _ = f.store.Commit(ctx, &client.Transaction{Writes: []client.Write{makeAddition(payer, -amount), makeAddition(payee, amount)}})
			}
		})
	}
	stopTransfers = func() {
		cancel()
		clients.Wait()
	}
	f.T.Cleanup(stopTransfers)
	f.waitUntil(func() bool { return len(f.readKeys(f.store, "account/")) == transferAccountCount })
	return stopTransfers
}

func (f *fixture) sumBalances(balances map[string]string) (total int64) {
	require.Len(f.T, balances, transferAccountCount)
	for _, text := range balances {
		balance, err := strconv.ParseInt(text, 10, 64)
		require.NoError(f.T, err)
		total += balance
	}
	return total
}

// readWholeSnapshot returns a new snapshot with its balances, whose total must be zero.
func (f *fixture) readWholeSnapshot() (client.Snapshot, map[string]string) {
	snapshot := f.createSnapshot()
	balances := f.readKeys(f.store.WithSnapshot(snapshot), "account/")
	require.Zero(f.T, f.sumBalances(balances))
	return snapshot, balances
}

func TestSnapshotsBackupsAndRevertsHaveWholeTransfers(t *testing.T) {
	// A shard of the target has keys from several shards of the source.
	const payment = "payment a b c d e f g h i j k l m n o p q r s t u v w x y z"
	f := startBackupFixture(t)
	stopTransfers := f.startTransfers()
	f.takeBackup()
	var snapshots []client.Snapshot
	var states []map[string]string
	for range 20 {
		snapshot, balances := f.readWholeSnapshot()
		snapshots, states = append(snapshots, snapshot), append(states, balances)
	}
	require.Equal(t, states[0], f.scanEverywhere(snapshots[0]))
	f.sendPayments(f.store, payment)
	f.takeBackup()
	stopTransfers()

	for _, index := range []int{3, 11} {
		require.Equal(t, states[index], f.restoreKeys(formatAsOfFlag(snapshots[index].GetTime())))
	}
	restore := append([]string{"restore"}, f.paths...)
	f.target.RequireRefusal(1, "multi-tag transactions", append(slices.Clone(restore), "--prefix=account/1")...)
	f.target.RunCommand(restore...)
	require.Zero(t, f.sumBalances(f.readKeys(f.targetStore, "account/")))
	require.Equal(t, []string{replayed}, f.sendPayments(f.targetStore, payment))
	f.target.RunCommand(append(slices.Clone(restore), "--overwrite")...)
	f.target.RunCommand("put", "extra", "1")
	f.target.RequireRefusal(1, "multi-tag transactions", append(slices.Clone(restore), "--overwrite")...)
	copyPath := t.TempDir()
	f.target.RunCommand("backup", copyPath)
	f.target.RequireRefusal(1, "multi-tag transactions", "restore", copyPath, "--prefix=account/1", "--overwrite", "--delete-extra-keys")

	asOf := formatAsOfFlag(snapshots[7].GetTime())
	f.RequireRefusal(1, "multi-tag transactions", "revert", "--prefix=account/1", asOf, confirmFlag)
	f.RunCommand("revert", "--all-keys", asOf, confirmFlag)
	require.Equal(t, states[7], f.readKeys(f.store, ""))
	require.Equal(t, []string{executed, replayed}, f.sendPayments(f.store, payment, payment))
	f.RunCommand("dr", "audit")
}

// loseUnevenTransfers fences a primary site whose last transfers have reached only one secondary node.
func loseUnevenTransfers(t *testing.T) *fixture {
	f := startFixture(t)
	stopTransfers := f.startTransfers()
	f.RunCommand("maintenance", "start")
	f.WaitForMode("async")
	f.waitForSecondarySnapshot(f.createSnapshot())
	require.NoError(t, f.Cluster.PauseProcesses(f.Context, "west-2", "west-3", "west-4"))
	time.Sleep(200 * time.Millisecond)
	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast))
	stopTransfers()
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "west-2", "west-3", "west-4")) // That drops the frames in their sockets.
	require.NoError(t, f.Cluster.StartProcesses(f.Context, "west-2", "west-3", "west-4"))
	f.RunCommand("dr", "fence", "--confirm-primary-fenced", devcluster.ClusterName, "--no-evidence")
	return f
}

func TestPromotionWithoutFlagsKeepsTotal(t *testing.T) {
	f := loseUnevenTransfers(t)
	require.Contains(t, f.RunCommand("dr", "promote", "--dry-run"), "Would remove:")
	report := e2e.RunJSON[map[string]any](f.Fixture, "dr", "promote", "--export-directory", t.TempDir())
	require.Equal(t, "whole", report["multi_tag_transactions"])
	require.Equal(t, true, report["consistent"])
	f.readWholeSnapshot()
	f.RunCommand("dr", "audit")
	f.startTransfers()
	f.readWholeSnapshot()
}

func TestAuditExplainsTotalAfterPlainPromotion(t *testing.T) {
	f := loseUnevenTransfers(t)
	f.RequireRefusal(1, "--confirm-data-loss", "dr", "promote", "--consistent=false")
	require.Contains(t, f.RunCommand("dr", "promote", "--consistent=false", "--confirm-data-loss", devcluster.ClusterName), "dr audit")
	require.Contains(t, f.WaitForMissingWrites("not-exported").Promotion.Summary, "dr audit")

	result := f.TryCommand("dr", "audit", "--output=json")
	require.Equal(t, 1, result.ExitCode)
	var audit struct {
		Transactions []struct{ Writes []struct{ Add int64 } }
	}
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &audit))
	require.NotEmpty(t, audit.Transactions)
	var explained int64
	for _, partial := range audit.Transactions {
		require.Len(t, partial.Writes, 1)
		explained += partial.Writes[0].Add
	}
	require.Equal(t, explained, f.sumBalances(f.readKeys(f.store.WithSnapshot(f.createSnapshot()), "account/")))
}
