package dr

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/ops/agefile"
	"github.com/puvela/twinkv/internal/ops/backup"
	"github.com/puvela/twinkv/internal/ops/exportfile"
	"github.com/puvela/twinkv/internal/ops/retry"
	"github.com/puvela/twinkv/internal/server/jsonapi"
)

// `dr reconcile apply` fails after maxApplyRetryCount consecutive rounds without progress.
const (
	applyRetryInterval = 250 * time.Millisecond
	maxApplyRetryCount = 120
)

// makeLeaderWait returns the waitForRetry of failover.Coordinator.NewReapplier.
func makeLeaderWait(ctx context.Context) func(failureCount int) bool {
	return retry.MakeWaitFunc(ctx, applyRetryInterval, maxApplyRetryCount*applyRetryInterval)
}

// applyResult is the output of `dr reconcile apply`.
type applyResult struct {
	DryRun       bool            `json:"dry_run"`
	AppliedCount int             `json:"applied_count"`
	SkippedCount int             `json:"skipped_count"`
	Conflicts    []applyConflict `json:"conflicts"`
	// HighestStateID counts as that of a client's acknowledgment in the evidence for a later fence.
	HighestStateID base.StateID `json:"highest_state_id"`
}

type applyConflict struct {
	Shard       base.ShardID `json:"shard"`
	Transaction base.Version `json:"transaction"`
	WriteCount  int          `json:"write_count"`
	IsMultiTag  bool         `json:"multi_tag,omitzero"`
	// ID is empty unless the work list has the conflict.
	ID     string           `json:"id,omitempty"`
	Kind   reconcile.Kind   `json:"kind"`
	Reason reconcile.Reason `json:"reason"`
	jsonapi.Key
}

func newReconcileApplyCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use: "apply FILE...", Short: "Put exported writes back, and list the conflicts",
		Long: "Apply puts back the exports of 'dr promote --consistent' and 'dr reconcile', also while writes are held.\n" +
			"A transaction is applied whole, in its shard's order, once, and only if its keys have at most been added to since the\n" +
			"promotion. The others wait for 'dr conflicts resolve', and the exit code is 5. It is safe to run again.",
		Args: cobra.MinimumNArgs(1),
	}
	flags := addCoordinatorFlags(command, globals)
	options := reconcile.ApplyOptions{PartSize: globals.Environment.JobPartSize}
	command.Flags().BoolVar(&options.DryRun, "dry-run", false, "list the conflicts and change no key")
	command.Flags().BoolVar(&options.IgnoreMissingConditions, "ignore-missing-conditions", false,
		"check only the written keys of transactions that cluster version 3 recorded without their conditions")
	var identities agefile.Identities
	cmdutil.AddDecryptFlag(command, &identities)
	command.RunE = func(command *cobra.Command, paths []string) error {
		coordinator, plan, err := flags.readPlanOrMembership(command)
		if err != nil {
			return err
		}
		index := exportfile.NewIndex(exportfile.MakeOrigin(plan), plan.GetShardCount())
		files, err := addExportFiles(index, paths, identities)
		defer closeExportFiles(files)
		if err != nil {
			return cmdutil.AttachExitCode(cmdutil.ExitUsage, fmt.Errorf("%w; nothing is applied", err))
		}
		recordEvent := func(detail string) error {
			if options.DryRun {
				return nil
			}
			detail += fmt.Sprintf(" (generation=%d, files %.500q)", plan.Report.Generation-1, strings.Join(paths, ", "))
			request := &twinkvv1.RecordBackupEventRequest{Detail: detail, Reconcile: true}
			return globals.RecordAuditEvent(context.WithoutCancel(command.Context()), request)
		}
		if err := recordEvent("started to apply exports"); err != nil {
			return fmt.Errorf("record the start in the audit log: %w; nothing is applied", err)
		}
		current, _, _ := globals.FetchStatus(command.Context()) // Without it, the export of an earlier promotion waits.
		options.IsLastPromotionSettled = losses.IsSettled(losses.FindPromotion(current, plan.Report.Generation))
		previous := losses.FindPromotion(current, plan.Report.Generation-1)
		options.IsPreviousPromotionClosed = previous != nil && !previous.Open
		options.ReportProgress, options.Outlines = makeApplyProgressPrinter(command, index.CountTransactions()), index.IterateOutlines
		transactions := func(yield func(*reconcile.Transaction, error) bool) {
			index.IterateTransactions(func(next *reconcile.Transaction, err error) bool {
				return yield(next, cmp.Or(err, command.Context().Err()))
			})
		}
		options.WaitForRetry = makeLeaderWait(command.Context())
		summary := &reconcile.ApplySummary{}
		applyTransactions := func() (err error) {
			summary, err = reconcile.ApplyTransactions(coordinator, plan, transactions, options)
			return err
		}
		if options.DryRun {
			err = applyTransactions()
		} else {
			err = globals.WatchRecoveries(command, cmdutil.BulkRetryTimeout, func(watcher *backup.LossWatcher) error {
				if err := watcher.AddShards(command.Context(), reconcile.OmitUnavailableShards(plan, index.ListShards())); err != nil {
					return err
				}
				return applyTransactions()
			})
		}
		if errors.Is(err, reconcile.ErrConditionsMissing) {
			err = fmt.Errorf("%w\nIf an earlier release wrote the file, export the disks again. Otherwise pass --ignore-missing-conditions, "+
				"which can restore a transaction whose condition no longer holds", err)
		}
		if errors.Is(err, backup.ErrRecovered) {
			err = fmt.Errorf("%w: run it again", err)
		}
		if auditError := recordEvent(describeApplyOutcome(summary, err)); auditError != nil {
			command.PrintErrln("Warning: the audit log may lack the end of this run:", cmdutil.EscapeControls(auditError.Error()))
		}
		if err == nil && options.DryRun {
			defer printNextSteps(command, makeStepAfterDryRun(command))
		} else if err == nil {
			warnIfUnrecorded(command, recordApply(flags, command, files, summary, plan, current))
			defer flags.printCurrentSteps(command)
		}
		if err == nil && len(summary.Conflicts) > 0 {
			err = cmdutil.AttachExitCode(cmdutil.ExitConditionFailed, fmt.Errorf("%d transactions have a conflict", len(summary.Conflicts)))
		}
		return errors.Join(explainRecoveryError(err), printApplySummary(globals, command, summary, options.DryRun))
	}
	return command
}

func (f *coordinatorFlags) readPlanOrMembership(command *cobra.Command) (*failover.Coordinator, *failoverpb.Plan, error) {
	coordinator, err := f.newCoordinator(command)
	if err != nil {
		return nil, nil, err
	}
	if f.planView, err = coordinator.ProbeCluster(); err != nil {
		return coordinator, nil, explainRecoveryError(err)
	}
	plan, err := coordinator.ReadStoredPlanOrMembership(f.planView)
	f.isPlanMissing = err == nil && plan.Choices == nil
	return coordinator, plan, explainRecoveryError(err)
}

// applyProgressInterval is the least time between two lines of progress.
const applyProgressInterval = 2 * time.Second

func makeApplyProgressPrinter(command *cobra.Command, totalCount int) func(finishedCount int) {
	printedAt := time.Now()
	return func(finishedCount int) {
		if time.Since(printedAt) >= applyProgressInterval {
			printedAt = time.Now()
			command.PrintErrf("%d of %d transactions are done\n", finishedCount, totalCount)
		}
	}
}

func describeApplyOutcome(summary *reconcile.ApplySummary, err error) string {
	outcome := "finished"
	if err != nil {
		outcome = "did not finish"
	}
	return fmt.Sprintf("%s applying exports: %d transactions applied, %d skipped, %d conflicts",
		outcome, summary.AppliedCount, summary.SkippedCount, len(summary.Conflicts))
}

func printApplySummary(globals *cmdutil.Globals, command *cobra.Command, summary *reconcile.ApplySummary, isDryRun bool) error {
	result := applyResult{isDryRun, summary.AppliedCount, summary.SkippedCount, []applyConflict{}, summary.HighestStateID}
	for _, conflict := range summary.Conflicts {
		listed := applyConflict{Shard: conflict.Shard, Transaction: conflict.Version, WriteCount: conflict.WriteCount, IsMultiTag: conflict.IsMultiTag, Reason: conflict.Reason}
		if listed.Kind = conflict.Reason.GetKind(); conflict.ID != (reconcile.ConflictID{}) {
			listed.ID = conflict.ID.String()
		}
		if conflict.Key != nil {
			listed.Text, listed.Binary = jsonapi.EncodeBytes(conflict.Key)
		}
		result.Conflicts = append(result.Conflicts, listed)
	}
	return globals.PrintResult(command, result, func(t *cmdutil.Table) {
		t.AddRow(map[bool]string{false: "Transactions applied:", true: "Would apply:"}[isDryRun], result.AppliedCount)
		t.AddRow("Already present or resolved:", result.SkippedCount)
		t.AddRow("Highest state ID:", uint64(result.HighestStateID))
		t.AddRow("Conflicts:", len(result.Conflicts))
		if len(summary.Conflicts) > 0 {
			t.AddRow()
			t.AddRow("SHARD", "TRANSACTION", "WRITES", "KIND", "REASON", "KEY")
		}
		for _, conflict := range summary.Conflicts {
			t.AddRow(conflict.Shard, conflict.Version, conflict.WriteCount, conflict.Reason.GetKind(), conflict.Reason, cmdutil.QuoteUnprintable(string(conflict.Key)))
		}
	})
}
