package snapshots_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/ops/backup"
	"github.com/puvela/twinkv/test/e2e"
)

// The outcomes of sendPayments other than an error code.
const (
	executed = "executed"
	replayed = "replayed"
	refused  = string(client.CodePartlyReverted)
)

// paymentResult identifies one execution of a payment.
type paymentResult struct {
	test      testing.TB
	requestID string
	version   uint64
}

// paymentResults has a key for each paymentResult that sendPayments has received, from any cluster of its test.
var paymentResults sync.Map

// sendPayments sends one transaction for each payment, which is a request ID followed by keys to increment. A payment counts
// as replayed if it has the result of an earlier call. The client's own repetition after a leader change sets Replayed too.
func (f *fixture) sendPayments(store *client.Client, payments ...string) (outcomes []string) {
	for _, payment := range payments {
		fields := strings.Fields(payment)
		transaction := &client.Transaction{RequestID: []byte(fields[0])}
		for _, key := range fields[1:] {
			transaction.Writes = append(transaction.Writes, client.Write{Key: []byte(key), Add: &client.Addition{Amount: 1}})
		}
		result, err := store.Commit(f.Context, transaction)
		if err != nil {
			require.True(f.T, client.IsOutcomeUnknown(err), err)
			outcomes = append(outcomes, string(client.GetCode(err)))
		} else if _, isKnown := paymentResults.LoadOrStore(paymentResult{f.T, fields[0], result.Version}, nil); isKnown && result.Replayed {
			outcomes = append(outcomes, replayed)
		} else {
			outcomes = append(outcomes, executed)
		}
	}
	return outcomes
}

func promoteWest(f *e2e.Fixture) {
	require.NoError(f.T, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast))
	f.RunCommand("dr", "fence", "--confirm-primary-fenced", devcluster.ClusterName, "--no-evidence")
	f.RunCommand("dr", "promote")
}

// startCommand runs a command in the background.
func startCommand(f *e2e.Fixture, arguments ...string) (killCommand func(), waitForExit func() error) {
	ctx, cancel := context.WithCancel(f.Context)
	var command errgroup.Group
	command.Go(func() error {
		_, err := f.Cluster.RunCommand(ctx, arguments...)
		return err
	})
	return cancel, command.Wait
}

func TestRetriesFollowRevertsIntoBackupsAndPromotions(t *testing.T) {
	f := startBackupFixture(t)
	payments := []string{"early a/{1} b/{1}", "inside a/{1} a/{1}/outbox", "outside b/{2}", "later a/{3}"}
	f.sendPayments(f.store, payments[0])
	asOf := formatAsOfFlag(f.createSnapshot().GetTime())
	f.sendPayments(f.store, payments[1:]...)
	expected := f.readKeys(f.store, "")
	f.takeBackup()
	report := e2e.RunJSON[backup.RevertReport](f.Fixture, "revert", "--prefix=a/", asOf, confirmFlag)
	require.Equal(t, []string{replayed, executed, replayed}, f.sendPayments(f.store, payments[:3]...))
	f.takeBackup()

	f.target.RunCommand(append([]string{"restore"}, f.paths...)...)
	require.Equal(t, []string{replayed, replayed, replayed, executed}, f.sendPayments(f.targetStore, payments...))
	require.Equal(t, expected, f.readKeys(f.targetStore, ""))

	f.RunCommand("revert", "--prefix=a/", formatAsOfFlag(report.ComparedAt), confirmFlag)
	require.Equal(t, slices.Repeat([]string{replayed}, 4), f.sendPayments(f.store, payments...))
	require.Equal(t, expected, f.readKeys(f.store, ""))

	f.RunCommand("revert", "--all-keys", asOf, confirmFlag)
	promoteWest(f.Fixture)
	require.Equal(t, []string{replayed, executed, executed, executed}, f.sendPayments(f.store, payments...))
	require.Equal(t, expected, f.readKeys(f.store, ""))
}

func TestRetriesFollowPartialRestores(t *testing.T) {
	f := startBackupFixture(t)
	payments := []string{"inside a/{1}", "outside b/{2}", "overwritten a/{1}", "extra a/{3}", "both a/{1} a/{1}/outbox"}
	f.sendPayments(f.store, payments[:2]...)
	f.takeBackup()
	f.sendPayments(f.store, payments[2:4]...)
	expected := f.readKeys(f.store, "")

	f.target.RunCommand("restore", f.paths[0], "--prefix=a/")
	partialPath := t.TempDir()
	f.target.RunCommand("backup", partialPath)
	require.Equal(t, []string{replayed, executed, executed, executed}, f.sendPayments(f.targetStore, payments[:4]...))
	require.Equal(t, expected, f.readKeys(f.targetStore, ""))

	report := e2e.RunJSON[backup.RestoreReport](f.Fixture, "restore", f.paths[0], "--overwrite")
	require.Equal(t, []string{"a/{3}"}, report.Extra.Examples)
	require.Equal(t, []string{replayed, replayed, executed, replayed}, f.sendPayments(f.store, payments[:4]...))
	require.Equal(t, expected, f.readKeys(f.store, ""))

	f.sendPayments(f.store, payments[4])
	expected = f.readKeys(f.store, "")
	f.RequireRefusal(1, `share a tag with ["a/{1}/outbox"]`, "restore", f.paths[0], "--overwrite")
	f.RequireRefusal(2, "needs --overwrite", "restore", f.paths[0], "--delete-extra-keys")
	require.Equal(t, slices.Repeat([]string{replayed}, 5), f.sendPayments(f.store, payments...))
	f.RunCommand("restore", partialPath, "--overwrite", "--delete-extra-keys")
	require.Equal(t, map[string]string{"a/{1}": "1"}, f.readKeys(f.store, ""))
	require.Equal(t, []string{replayed, executed, executed, executed, executed}, f.sendPayments(f.store, payments...))
	require.Equal(t, expected, f.readKeys(f.store, ""))
}

func TestPrefixSplitsNoTransactionUnlessAllowed(t *testing.T) {
	const payment, allowFlag = "payment a/{1} b/{1}", "--allow-partial-transactions"
	f := startBackupFixture(t)
	asOf := formatAsOfFlag(f.createSnapshot().GetTime())
	f.sendPayments(f.store, payment)
	f.takeBackup()

	f.target.RequireRefusal(1, "would split", "restore", f.paths[0], "--prefix=a/")
	require.Empty(t, f.readKeys(f.targetStore, ""))
	require.Contains(t, f.target.RunCommand("restore", f.paths[0], "--prefix=a/", allowFlag), "b/{1}")
	require.Equal(t, []string{refused}, f.sendPayments(f.targetStore, payment))
	f.target.RunCommand("restore", f.paths[0], "--prefix=b/", allowFlag)
	require.Equal(t, []string{replayed}, f.sendPayments(f.targetStore, payment))

	f.RequireRefusal(1, `share a tag with ["b/{1}"]`, "revert", "--prefix=a/", asOf, confirmFlag)
	require.Equal(t, []string{replayed}, f.sendPayments(f.store, payment))
	require.Contains(t, f.RunCommand("revert", "--prefix=a/", asOf, confirmFlag, allowFlag), "b/{1}")
	require.Equal(t, []string{refused}, f.sendPayments(f.store, payment))
	f.RunCommand("revert", "--all-keys", asOf, confirmFlag)
	require.Equal(t, []string{executed}, f.sendPayments(f.store, payment))
	require.Equal(t, f.readKeys(f.targetStore, ""), f.readKeys(f.store, ""))
}

func TestInterruptedRevertAndRestoreFinishWhenRepeated(t *testing.T) {
	const payment = "payment {a}last"
	f := startBackupFixture(t)
	f.writeKeys("{a}", 128, strings.Repeat("v", 64<<10))
	asOf := formatAsOfFlag(f.takeBackup().SnapshotTime)
	f.writeKeys("{a}", 128, "")
	f.sendPayments(f.store, payment)
	var isKilled atomic.Bool // The command then sends no abort either.
	exitCode, output := runWithJobHook(f.Fixture, func(c *command.JobCommand) error {
		if isKilled.CompareAndSwap(false, c.PartCount == 10); isKilled.Load() {
			return errInjected
		}
		return nil
	}, "revert", "--all-keys", asOf, confirmFlag)
	require.Equal(t, 1, exitCode)
	require.Contains(t, output, "no key was changed")
	require.Equal(t, map[string]string{"{a}last": "1"}, f.readKeys(f.store, "{a}"))
	require.Equal(t, []string{replayed}, f.sendPayments(f.store, payment))
	f.takeBackup()
	f.RunCommand("backup", "verify", f.paths[1])

	f.RunCommand("revert", "--all-keys", asOf, confirmFlag)
	require.Equal(t, []string{executed, replayed}, f.sendPayments(f.store, payment, payment))
	f.takeBackup()

	exitCode, output = runWithJobHook(f.target, func(c *command.JobCommand) error {
		if c.Operation == command.JobStage && c.PartCount == 10 {
			f.sendPayments(f.targetStore, "concurrent {a}last")
		}
		return nil
	}, append([]string{"restore"}, f.paths...)...)
	require.Equal(t, 1, exitCode)
	require.Contains(t, output, "during the restore")
	require.Equal(t, map[string]string{"{a}last": "1"}, f.readKeys(f.targetStore, "{a}"))
	f.target.RunCommand(slices.Concat([]string{"restore", "--overwrite"}, f.paths)...)
	require.Equal(t, []string{replayed, executed}, f.sendPayments(f.targetStore, payment, "concurrent {a}last"))
	require.Equal(t, map[string]string{"{a}last": "2"}, f.readKeys(f.targetStore, "{a}last"))
}
