package snapshots_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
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
