package backup

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/ops/backup"
)

func newRevertCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "revert --as-of TIME --prefix PREFIX (--dry-run | --confirm CLUSTER_NAME)",
		Short: "Return the keys with a prefix to their values at a past time, as new writes",
		Args:  cobra.NoArgs,
	}
	flags, sharedFlags := command.Flags(), addBackupFlags(command)
	asOf := addAsOfFlag(command, "return to the last snapshot at or before this time, within history_retention")
	prefix := flags.String("prefix", "", "revert the keys with this prefix")
	selectsAllKeys := flags.Bool("all-keys", false, "revert every key, instead of --prefix")
	isDryRun := flags.Bool("dry-run", false, "count the keys that would change, and write nothing")
	confirmation := flags.String("confirm", "", "the cluster's name, to overwrite and delete the keys")
	skipsLaggingShards := flags.Bool("skip-lagging-shards", false, "leave the shards unchanged that lacked writes up to --as-of at the last promotion")
	var allowsPartialTransactions bool
	cmdutil.AddPartialTransactionsFlag(command, &allowsPartialTransactions)
	command.RunE = func(*cobra.Command, []string) error {
		options, err := sharedFlags.buildOptions(command)
		switch {
		case err != nil:
			return err
		case !flags.Changed("as-of") || flags.Changed("prefix") == *selectsAllKeys:
			return cmdutil.NewUsageError("--as-of and exactly one of --prefix and --all-keys are required")
		case !*isDryRun && *confirmation == "":
			return cmdutil.NewUsageError("review the changes with --dry-run, then pass the cluster's name as --confirm")
		case !*isDryRun:
			current, _, err := globals.FetchStatus(command.Context())
			if err != nil {
				return err
			}
			if *confirmation != current.ClusterName {
				return cmdutil.NewUsageError("--confirm=%q: the cluster's name is %q", *confirmation, current.ClusterName)
			}
		}
		cluster, err := connectFinalizedCluster(globals, command)
		if err != nil {
			return err
		}
		defer cluster.Client.Close()
		report, err := backup.Revert(command.Context(), cluster, backup.RevertOptions{
			Options: options, AsOf: *asOf, Prefix: []byte(*prefix), IsDryRun: *isDryRun,
			AllowPartialTransactions: allowsPartialTransactions, SkipLaggingShards: *skipsLaggingShards,
		})
		if errors.Is(err, backup.ErrLaggingShards) {
			return fmt.Errorf("%w. Choose an earlier time, or revert only the other shards with --skip-lagging-shards, "+
				"which also finishes a revert that the disaster interrupted", err)
		}
		if report != nil && report.Conflicts.Count > 0 {
			return errors.Join(printRevertReport(globals, command, report), fmt.Errorf("%w; no key was changed: stop the writers, and run it again", err))
		}
		if err != nil && report != nil && !report.HasSentCommit && !errors.Is(err, backup.ErrPartialTransactions) {
			return fmt.Errorf("%w; no key was changed", err)
		}
		if errors.Is(err, backup.ErrRecovered) {
			return fmt.Errorf("%w; the revert may be incomplete: its writes have highest_state_id=%d; run it again, "+
				"or restore the prefix from a backup if a recovered shard has lost that history", err, report.HighestStateID)
		}
		if err != nil && report != nil && report.HasSentCommit {
			return fmt.Errorf("%w; the cluster reverts all shards or none: its writes have highest_state_id=%d; "+
				"run it again, or undo it with --as-of=%s",
				err, report.HighestStateID, report.ComparedAt.Format(time.RFC3339Nano))
		}
		if err != nil {
			return cmdutil.ExplainPartialTransactions(err)
		}
		if len(report.SkippedShards) > 0 && !*skipsLaggingShards {
			err = fmt.Errorf("these shards lacked writes up to that time when the site was promoted, so the revert covers only the others: %s",
				cmdutil.FormatList(report.SkippedShards))
		}
		return errors.Join(printRevertReport(globals, command, report), err)
	}
	return command
}

func printRevertReport(globals *cmdutil.Globals, command *cobra.Command, report *backup.RevertReport) error {
	return globals.PrintResult(command, report, func(t *cmdutil.Table) {
		t.AddRow("AS OF", "COMPARED WITH", "RECREATED", "REPLACED", "DELETED", "CONFLICTS")
		t.AddRow(report.AsOf.Format(time.RFC3339Nano), report.ComparedAt.Format(time.RFC3339Nano),
			report.Recreated.Count, report.Replaced.Count, report.Deleted.Count, report.Conflicts.Count)
		t.AddRow()
		addExampleRows(t, "recreated", report.Recreated)
		addExampleRows(t, "replaced", report.Replaced)
		addExampleRows(t, "deleted", report.Deleted)
		addExampleRows(t, "conflict", report.Conflicts)
		addExampleRows(t, "split", report.Split)
		if len(report.SkippedShards) > 0 {
			t.AddRow("Skipped shards: " + cmdutil.FormatList(report.SkippedShards))
		}
		if report.IsDryRun {
			t.AddRow("Dry run: nothing was written.")
		}
	})
}
