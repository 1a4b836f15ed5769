package cli

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/ops/exportfile"
	"github.com/puvela/twinkv/internal/server/jsonapi"
)

// `dr reconcile apply` fails after maxApplyRetryCount consecutive rounds without progress.
const (
	applyRetryInterval = 250 * time.Millisecond
	maxApplyRetryCount = 120
)

// applyResult is the output of `dr reconcile apply`.
type applyResult struct {
	DryRun       bool            `json:"dry_run"`
	AppliedCount int             `json:"applied_count"`
	SkippedCount int             `json:"skipped_count"`
	Conflicts    []applyConflict `json:"conflicts"`
}

type applyConflict struct {
	Shard       base.ShardID `json:"shard"`
	Transaction base.Version `json:"transaction"`
	WriteCount  int          `json:"write_count"`
	Reason      string       `json:"reason"`
	jsonapi.Key
}

func newReconcileApplyCommand(globals *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "apply FILE...", Short: "Put exported writes back, and list the conflicts",
		Long: "Apply puts back the exports of 'dr promote --consistent' and 'dr reconcile', also while writes are held.\n" +
			"A transaction is applied whole, in its shard's order, once, and only if its keys are unchanged since the\n" +
			"promotion. It is safe to run again. The exit code is 5 if there are conflicts.",
		Args: cobra.MinimumNArgs(1),
	}
	flags := addCoordinatorFlags(command, globals)
	options := reconcile.ApplyOptions{WaitForRetry: func(failureCount int) bool {
		time.Sleep(applyRetryInterval)
		return failureCount < maxApplyRetryCount && command.Context().Err() == nil
	}}
	command.Flags().BoolVar(&options.DryRun, "dry-run", false, "list the conflicts and change no key")
	command.RunE = func(command *cobra.Command, paths []string) error {
		coordinator, plan, err := flags.readPlan(command)
		if err != nil {
			return err
		}
		transactions, err := readExports(paths, plan)
		if err != nil {
			return attachExitCode(exitUsage, fmt.Errorf("%w; nothing is applied", err))
		}
		summary, err := reconcile.ApplyTransactions(coordinator, plan, transactions, options)
		if err == nil && len(summary.Conflicts) > 0 {
			err = attachExitCode(exitConditionFailed, fmt.Errorf("%d transactions have a conflict", len(summary.Conflicts)))
		}
		return errors.Join(explainRecoveryError(err), printApplySummary(globals, command, summary, options.DryRun))
	}
	return command
}

func readExports(paths []string, plan *failoverpb.Plan) (transactions []reconcile.Transaction, err error) {
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		parsed, err := exportfile.ReadTransactions(file, exportfile.MakeOrigin(plan), plan.GetShardCount())
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		transactions = append(transactions, parsed...)
	}
	return transactions, nil
}

func printApplySummary(globals *globalFlags, command *cobra.Command, summary *reconcile.ApplySummary, isDryRun bool) error {
	result := applyResult{isDryRun, summary.AppliedCount, summary.SkippedCount, []applyConflict{}}
	for _, conflict := range summary.Conflicts {
		listed := applyConflict{Shard: conflict.Shard, Transaction: conflict.Version, WriteCount: len(conflict.Writes), Reason: conflict.Reason}
		if conflict.Key != nil {
			listed.Text, listed.Binary = jsonapi.EncodeBytes(conflict.Key)
		}
		result.Conflicts = append(result.Conflicts, listed)
	}
	return globals.printResult(command, result, func(t *table) {
		t.addRow(map[bool]string{false: "Transactions applied:", true: "Would apply:"}[isDryRun], result.AppliedCount)
		t.addRow("Passed by an earlier attempt:", result.SkippedCount)
		t.addRow("Conflicts:", len(result.Conflicts))
		if len(summary.Conflicts) > 0 {
			t.addRow()
			t.addRow("SHARD", "TRANSACTION", "WRITES", "REASON", "KEY")
		}
		for _, conflict := range summary.Conflicts {
			t.addRow(conflict.Shard, conflict.Version, len(conflict.Writes), conflict.Reason, quoteUnprintable(string(conflict.Key)))
		}
	})
}
