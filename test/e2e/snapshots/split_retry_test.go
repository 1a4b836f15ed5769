package snapshots_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
)

// makeSplitPayment returns an argument of sendPayments whose keys no other index has.
func makeSplitPayment(index int) string {
	return fmt.Sprintf("payment-%d debit/%d credit/%d", index, index, index)
}

var logSyncsPattern = regexp.MustCompile(`\ntwinkv_log_syncs_total (\d+)`)

func (f *fixture) countLogSyncs(name string) int {
	metrics, err := f.Cluster.Fetch(f.Context, f.FindServer(name), "/metrics")
	require.NoError(f.T, err)
	count, err := strconv.Atoi(logSyncsPattern.FindStringSubmatch(string(metrics))[1])
	require.NoError(f.T, err)
	return count
}

// splitPayments promotes a site of which only one node has received payments, and returns their count. The first is in sync.
func (f *fixture) splitPayments() (count int) {
	const minCount, minSyncCount = 100, 100
	pausedNodes := []string{"west-2", "west-3", "west-4"}
	f.sendPayments(f.store, makeSplitPayment(0))
	f.RunCommand("maintenance", "start")
	f.WaitForMode("async")
	require.NoError(f.T, f.Cluster.PauseProcesses(f.Context, pausedNodes...))
	endSyncCount := f.countLogSyncs("west-1") + minSyncCount
	for count = 1; count < minCount || f.countLogSyncs("west-1") < endSyncCount; count++ {
		f.sendPayments(f.store, makeSplitPayment(count))
	}
	require.NoError(f.T, f.Cluster.KillProcesses(f.Context, append(pausedNodes, devcluster.SiteEast)...))
	require.NoError(f.T, f.Cluster.StartProcesses(f.Context, pausedNodes...))
	f.RunCommand("dr", "fence", "--confirm-primary-fenced", devcluster.ClusterName, "--no-evidence")
	f.RunCommand("dr", "promote", "--consistent=false", "--confirm-data-loss", devcluster.ClusterName)
	return count
}

// requireSplitRetries repeats count payments. Each split one must fail with code, and all others must be in store once.
// It returns the index of a split payment.
func (f *fixture) requireSplitRetries(store *client.Client, count int, code client.Code) (splitIndex int) {
	expected, splitCounts := f.readKeys(store, ""), map[bool]int{}
	for index := range count {
		debit, credit := fmt.Sprint("debit/", index), fmt.Sprint("credit/", index)
		outcome := f.sendPayments(store, makeSplitPayment(index))[0]
		if expected[debit] == expected[credit] {
			require.Contains(f.T, []string{executed, replayed}, outcome, "index=%d", index)
			expected[debit], expected[credit] = "1", "1"
		} else {
			require.Equal(f.T, string(code), outcome, "index=%d debit=%q", index, expected[debit])
			splitCounts[expected[debit] == ""]++
			splitIndex = index
		}
	}
	require.Equal(f.T, expected, f.readKeys(store, ""))
	require.Len(f.T, splitCounts, 2, "payments without the debit, and without the credit")
	return splitIndex
}

func TestRetriesOfSplitPaymentsFailBeforeAndAfterRestore(t *testing.T) {
	f := startBackupFixture(t)
	count := f.splitPayments()
	f.takeBackup()
	index := f.requireSplitRetries(f.store, count, client.CodePartlyApplied)

	requestID := fmt.Sprint("payment-", index)
	writes := fmt.Sprintf(`"writes": [{"key": "debit/%d", "add": 1}, {"key": "credit/%d", "add": 1}]`, index, index)
	for _, address := range []string{f.FindServer("west-1").HTTPAddress, f.StartProxy().HTTPAddress} {
		_, err := callHTTP(f.Context, http.MethodPost, "http://"+address+"/v1/txn", "{"+writes+"}", http.Header{"Idempotency-Key": {requestID}})
		require.ErrorContains(t, err, `status=409: {"code":"partly_applied","outcome":"outcome-unknown"`)
	}
	path := filepath.Join(t.TempDir(), "payment.json")
	require.NoError(t, os.WriteFile(path, []byte("{"+writes+"}"), 0o600))
	f.RequireRefusal(6, "partly_applied", "txn", "--request-id", requestID, path)

	f.target.RunCommand("restore", f.paths[0])
	f.requireSplitRetries(f.targetStore, count, client.CodePartlyReverted)
	f.takeBackup()
	f.RunCommand("restore", f.paths[0], f.paths[1], "--overwrite", "--delete-extra-keys")
	f.requireSplitRetries(f.store, count, client.CodePartlyReverted)
}

// The prefix has a tag, so only one shard learns of the revert.
func TestRetryAfterRevertOfOtherShardIsPartlyReverted(t *testing.T) {
	const payment = "payment {a}/debit {c}/credit"
	f := startFixture(t)
	require.NotEqual(t, f.store.ComputeShard([]byte("{a}")), f.store.ComputeShard([]byte("{c}")))
	asOf := formatAsOfFlag(f.createSnapshot().GetTime())
	f.sendPayments(f.store, payment)
	f.RunCommand("revert", "--prefix={c}", asOf, confirmFlag, "--allow-partial-transactions")
	require.Equal(t, []string{refused}, f.sendPayments(f.store, payment))
	require.Equal(t, map[string]string{"{a}/debit": "1"}, f.readKeys(f.store, ""))
}

// Both tags share a shard in the backup, and have different ones after the restore.
func TestRetryAfterRestoreOfOneTagIsPartlyReverted(t *testing.T) {
	f := startBackupFixture(t)
	source, target := f.targetStore, f.store
	home := []byte("{home}")
	tag := []byte("{0}")
	for index := 1; source.ComputeShard(tag) != source.ComputeShard(home) || target.ComputeShard(tag) == target.ComputeShard(home); index++ {
		tag = fmt.Appendf(nil, "{%d}", index)
	}
	payment, path := fmt.Sprintf("payment %s/debit %s/credit", home, tag), t.TempDir()
	f.sendPayments(source, payment)
	f.target.RunCommand("backup", path)
	f.RunCommand("restore", path, "--prefix="+string(tag), "--allow-partial-transactions")
	require.Equal(t, []string{refused}, f.sendPayments(target, payment))
	require.Equal(t, map[string]string{string(tag) + "/credit": "1"}, f.readKeys(target, ""))
}

const allowPartialFlag = "--allow-partial-transactions"

// makePayments returns count payments from the keys with payerPrefix to those with payeePrefix.
func makePayments(count int, payerPrefix, payeePrefix string) (payments []string) {
	for index := range count {
		name := fmt.Sprint(payerPrefix, payeePrefix, index)
		payments = append(payments, fmt.Sprintf("%s %spayer/%s %spayee/%s", name, payerPrefix, name, payeePrefix, name))
	}
	return payments
}

// requireOutcomes requires that each of payments has the expected outcome, and that no key has been added to twice.
func (f *fixture) requireOutcomes(store *client.Client, expected string, payments []string) {
	f.T.Helper()
	for index, outcome := range f.sendPayments(store, payments...) {
		require.Equal(f.T, expected, outcome, payments[index])
	}
	for key, value := range f.readKeys(store, "") {
		require.Equal(f.T, "1", value, key)
	}
}

func TestRetryAfterPrefixRevertFollowsAllItsKeys(t *testing.T) {
	f := startFixture(t)
	inside, outside := makePayments(8, "in/", "in/"), makePayments(8, "out/", "out/")
	split := append(makePayments(8, "in/", "out/"), makePayments(8, "out/", "in/")...)
	asOf := formatAsOfFlag(f.createSnapshot().GetTime())
	f.sendPayments(f.store, slices.Concat(inside, outside, split)...)
	f.RunCommand("revert", "--prefix=in/", asOf, confirmFlag, allowPartialFlag)
	f.requireOutcomes(f.store, refused, split)
	f.requireOutcomes(f.store, replayed, outside)
	require.Empty(t, f.readKeys(f.store, "in/"))
	f.sendPayments(f.store, inside...)
	require.Len(t, f.readKeys(f.store, "in/"), 2*len(inside))
	f.requireOutcomes(f.store, replayed, inside)
}

// The second execution replaces the receipt of the first, whose credit the last revert brings back.
func TestRetryFindsRevivedPartOfEarlierExecution(t *testing.T) {
	f := startFixture(t)
	payments, before := makePayments(8, "a/", "b/"), formatAsOfFlag(f.createSnapshot().GetTime())
	f.sendPayments(f.store, payments...)
	executedOnce := formatAsOfFlag(f.createSnapshot().GetTime())
	f.RunCommand("revert", "--all-keys", before, confirmFlag)
	f.sendPayments(f.store, payments...)
	f.RunCommand("revert", "--all-keys", before, confirmFlag)
	f.RunCommand("revert", "--prefix=b/", executedOnce, confirmFlag, allowPartialFlag)
	f.requireOutcomes(f.store, refused, payments)
}

// Some payments have both keys in one shard of the backup, and so no receipt.
func TestRetryOfSplitPaymentAfterRestoreIntoMoreShards(t *testing.T) {
	f := startBackupFixture(t)
	require.Greater(t, f.store.GetShardCount(), f.targetStore.GetShardCount())
	payments, path := makePayments(64, "a/", "b/"), t.TempDir()
	snapshot, err := f.targetStore.CreateSnapshot(f.Context)
	require.NoError(t, err)
	f.sendPayments(f.targetStore, payments...)
	f.target.RunCommand("revert", "--prefix=a/", formatAsOfFlag(snapshot.GetTime()), confirmFlag, allowPartialFlag)
	f.target.RunCommand("backup", path)
	f.RunCommand("restore", path)
	f.requireOutcomes(f.store, refused, payments)
}

func TestRestoreOfBackupFromBeforeMultiTagTransactionsSplitsNone(t *testing.T) {
	f, path := startFixture(t), t.TempDir()
	payments := makePayments(8, "a/", "b/")
	for _, payment := range payments {
		_, err := f.store.Put(f.Context, []byte(strings.Fields(payment)[1]), []byte("0"))
		require.NoError(t, err)
	}
	f.RunCommand("backup", path)
	f.sendPayments(f.store, payments...)
	f.RequireRefusal(1, "multi-tag transactions", "restore", path, "--prefix=absent/")
	f.RequireRefusal(1, "multi-tag transactions", "restore", path, "--overwrite")
	f.RunCommand("restore", path, "--overwrite", allowPartialFlag)
	expected := f.readKeys(f.store, "")
	require.Equal(t, []string{refused}, slices.Compact(f.sendPayments(f.store, payments...)))
	require.Equal(t, expected, f.readKeys(f.store, ""))
}
