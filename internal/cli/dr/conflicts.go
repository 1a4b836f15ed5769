package dr

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	kvcommand "github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/ops/backup"
)

func newConflictsCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{Use: "conflicts", Short: "Decide the dropped transactions that 'dr reconcile apply' could not put back"}
	command.AddCommand(newConflictsListCommand(globals), newConflictsResolveCommand(globals))
	return command
}

// openWorkList also returns the coordinator of the list.
func (f *coordinatorFlags) openWorkList(command *cobra.Command) (*reconcile.WorkList, *failover.Coordinator, error) {
	coordinator, plan, err := f.readPlanOrMembership(command)
	if err != nil {
		return nil, nil, err
	}
	list, err := reconcile.OpenWorkList(coordinator, plan, makeLeaderWait(command.Context()))
	list.PartSize = f.Environment.JobPartSize
	return list, coordinator, explainRecoveryError(err)
}

// readFirstWriteTime waits for no shard, because the stored report must not depend on one.
func readFirstWriteTime(command *cobra.Command, coordinator *failover.Coordinator, plan *failoverpb.Plan) *timestamppb.Timestamp {
	if version.DecodeStored(plan.Membership.GetTopology().GetClusterVersion()) < version.V5 {
		return nil
	}
	list, err := reconcile.OpenWorkList(coordinator, plan, func(int) bool { return false })
	if err == nil {
		if first, err := list.ReadFirstWriteTime(); err == nil && first.IsZero() {
			return nil
		} else if err == nil {
			return timestamppb.New(first)
		}
	}
	command.PrintErrln("Warning: the time of the first write is unknown, because a shard does not answer.")
	return nil
}

func parseConflictIDs(arguments []string) ([]reconcile.ConflictID, error) {
	ids := make([]reconcile.ConflictID, len(arguments))
	for index, argument := range arguments {
		var err error
		if ids[index], err = reconcile.ParseConflictID(argument); err != nil {
			return nil, cmdutil.AttachExitCode(cmdutil.ExitUsage, err)
		}
	}
	return ids, nil
}

func findWorkItems(list *reconcile.WorkList, ids []reconcile.ConflictID) ([]reconcile.WorkItem, error) {
	items, err := list.FindItems(ids)
	if errors.Is(err, reconcile.ErrConflictUnknown) {
		err = cmdutil.AttachExitCode(cmdutil.ExitUsage, err)
	}
	return items, err
}

// resolveResult is the output of `dr conflicts resolve`.
type resolveResult struct {
	Conflicts []resolvedConflict `json:"conflicts"`
	// HighestStateID is that field of applyResult.
	HighestStateID base.StateID `json:"highest_state_id"`
}

type resolvedConflict struct {
	ID      string            `json:"id"`
	Outcome reconcile.Outcome `json:"outcome"`
}

func newConflictsResolveCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use: "resolve ID... (--apply | --discard) --reason TEXT", Short: "Execute dropped transactions despite their conflicts, or give them up",
		Long: "With --apply, resolve executes each transaction now, whole and once, in its original order and without its conditions.\n" +
			"Puts and deletes replace the current values. Additions keep their bounds. The exit code is 5 if a conflict stays open,\n" +
			"or had been resolved the other way. It is safe to run again.",
		Args: cobra.MinimumNArgs(1),
	}
	flags := addCoordinatorFlags(command, globals)
	flags.addOperatorFlag(command)
	isApply := command.Flags().Bool("apply", false, "execute the transactions")
	isDiscard := command.Flags().Bool("discard", false, "give the transactions up, and delete their writes from the work list")
	reason := command.Flags().String("reason", "", "why, for the work list and the audit log")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *isApply == *isDiscard {
			return cmdutil.NewUsageError("expected exactly one of --apply and --discard")
		}
		if strings.TrimSpace(*reason) == "" || len(*reason) > controlpb.MaxReasonLength || cmdutil.QuoteUnprintable(*reason) != *reason {
			return cmdutil.NewUsageError("--reason=%.64q: must be printable text of 1 to %d bytes", *reason, controlpb.MaxReasonLength)
		}
		ids, err := parseConflictIDs(arguments)
		if err != nil {
			return err
		}
		if *isApply {
			return resolveConflicts(flags, command, ids, kvcommand.ReapplyForce, *reason)
		}
		return resolveConflicts(flags, command, ids, kvcommand.ReapplyDiscard, *reason)
	}
	return command
}

func resolveConflicts(flags *coordinatorFlags, command *cobra.Command, ids []reconcile.ConflictID, action kvcommand.ReapplyAction, reason string) error {
	list, coordinator, err := flags.openWorkList(command)
	if err != nil {
		return err
	}
	items, err := findWorkItems(list, ids)
	if err == nil {
		items, err = list.ExtendToRewinds(items)
	}
	if err == nil && action == kvcommand.ReapplyForce {
		err = flags.checkPostponedTransactions(command, coordinator, items)
	}
	if err != nil {
		return fmt.Errorf("%w; nothing is resolved", err)
	}
	verb, expected := "apply", []reconcile.Outcome{reconcile.OutcomeApplied, reconcile.OutcomeAlreadyApplied}
	if action == kvcommand.ReapplyDiscard {
		verb, expected = "discard", []reconcile.Outcome{reconcile.OutcomeDiscarded, reconcile.OutcomeAlreadyDiscarded}
	}
	start := fmt.Sprintf("started to %s %s (%.2000s): %s", verb, controlpb.FormatCount(uint64(len(items)), "conflict"), cmdutil.FormatList(ids), reason)
	if err := flags.RecordAuditEvent(command.Context(), &twinkvv1.RecordBackupEventRequest{Detail: start, Reconcile: true}); err != nil {
		return fmt.Errorf("record the start in the audit log: %w; nothing is resolved", err)
	}
	var resolved []reconcile.ResolvedItem
	resolution := kvcommand.Resolution{Actor: fmt.Sprintf("%.256s", coordinator.Operator), Reason: reason, UnixMilli: coordinator.GetWallTime().UnixMilli()}
	err = flags.WatchRecoveries(command, cmdutil.BulkRetryTimeout, func(watcher *backup.LossWatcher) (err error) {
		var shards []int
		for index := range items {
			shards = append(shards, int(items[index].Shard))
		}
		if err = watcher.AddShards(command.Context(), slices.Compact(shards)); err == nil {
			resolved, err = list.Resolve(items, action, resolution)
		}
		return err
	})
	result, failureCount := resolveResult{[]resolvedConflict{}, list.GetHighestStateID()}, len(items)
	for _, item := range resolved {
		if result.Conflicts = append(result.Conflicts, resolvedConflict{item.ID.String(), item.Outcome}); slices.Contains(expected, item.Outcome) {
			failureCount--
		}
	}
	warnIfUnrecorded(command, recordConflicts(flags.Globals, command, list, fmt.Sprintf("resolved %d of %d conflicts with --%s: %s", len(items)-failureCount, len(items), verb, reason)))
	if err == nil {
		defer flags.printCurrentSteps(command)
	}
	if err == nil && failureCount > 0 {
		err = cmdutil.AttachExitCode(cmdutil.ExitConditionFailed,
			fmt.Errorf("--%s has failed for %d of %d conflicts%s", verb, failureCount, len(items),
				explainChangedCounters(resolved)+explainExpiringCounters(resolved)+
					explainRestoredAdditions(resolved)+explainUnknownValues(resolved)+explainUnknownPresence(resolved)))
	}
	return errors.Join(explainRecoveryError(err), flags.PrintResult(command, result, func(t *cmdutil.Table) {
		t.AddRow("ID", "OUTCOME")
		for _, conflict := range result.Conflicts {
			t.AddRow(conflict.ID, conflict.Outcome)
		}
	}))
}

// explainChangedCounters returns the cause and the action for reconcile.OutcomeCounterChanged, or "" if resolved lacks it.
func explainChangedCounters(resolved []reconcile.ResolvedItem) string {
	index := slices.IndexFunc(resolved, func(item reconcile.ResolvedItem) bool { return item.Outcome == reconcile.OutcomeCounterChanged })
	if index < 0 {
		return ""
	}
	return fmt.Sprintf("; %s means that the exported sum of a counter would overwrite the additions since the promotion, so nothing of that transaction is written: "+
		"compare the values with `twinkv dr conflicts list %s`, repeat the transaction in the application, and --discard it", reconcile.OutcomeCounterChanged, resolved[index].ID)
}

// explainExpiringCounters is explainChangedCounters for reconcile.OutcomeCounterExpiring.
func explainExpiringCounters(resolved []reconcile.ResolvedItem) string {
	if !slices.ContainsFunc(resolved, func(item reconcile.ResolvedItem) bool { return item.Outcome == reconcile.OutcomeCounterExpiring }) {
		return ""
	}
	return fmt.Sprintf("; %s means that an addition would expire with a value whose expires_at has passed, so nothing of that transaction is written: "+
		"delete that key or wait until it is absent, and repeat the command", reconcile.OutcomeCounterExpiring)
}

// explainRestoredAdditions is explainChangedCounters for reconcile.OutcomeRestored.
func explainRestoredAdditions(resolved []reconcile.ResolvedItem) string {
	if !slices.ContainsFunc(resolved, func(item reconcile.ResolvedItem) bool { return item.Outcome == reconcile.OutcomeRestored }) {
		return ""
	}
	return fmt.Sprintf("; %s means that a restored backup from before a promotion may include an addition of the transaction, so nothing of it is written: "+
		"repeat in the application what the keys lack, and --discard it", reconcile.OutcomeRestored)
}

// explainUnknownPresence is explainChangedCounters for reconcile.OutcomePossiblyApplied.
func explainUnknownPresence(resolved []reconcile.ResolvedItem) string {
	if !slices.ContainsFunc(resolved, func(item reconcile.ResolvedItem) bool { return item.Outcome == reconcile.OutcomePossiblyApplied }) {
		return ""
	}
	return fmt.Sprintf("; %s means that the shards cannot tell whether they have executed the transaction, so nothing of it is written: "+
		"look its request ID up in the application, repeat there what the keys lack, and --discard it", reconcile.OutcomePossiblyApplied)
}

func recordConflicts(globals *cmdutil.Globals, command *cobra.Command, list *reconcile.WorkList, detail string) error {
	counts, err := list.CountConflicts()
	if err != nil {
		return err
	}
	_, err = cmdutil.CallAdmin(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
		return admin.RecordConflicts(ctx, &twinkvv1.RecordConflictsRequest{WorkLists: counts, Detail: detail})
	})
	return err
}

// explainUnknownValues is explainChangedCounters for reconcile.OutcomeValueUnknown.
func explainUnknownValues(resolved []reconcile.ResolvedItem) string {
	if !slices.ContainsFunc(resolved, func(item reconcile.ResolvedItem) bool { return item.Outcome == reconcile.OutcomeValueUnknown }) {
		return ""
	}
	return fmt.Sprintf("; %s means that data from before cluster version 6 does not tell whether the transaction deleted a key after its put, which ttl an addition had, "+
		"or its order among the other conflicts, so nothing of it is written: repeat the transaction in the application, and --discard it", reconcile.OutcomeValueUnknown)
}
