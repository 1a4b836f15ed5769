package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/ops/agefile"
	"github.com/puvela/twinkv/internal/ops/backup"
)

func newRestoreCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "restore DIRECTORY...",
		Short: "Write a full backup, and its incremental backups, into an empty cluster of any size",
		Args:  cobra.MinimumNArgs(1),
	}
	var restore backup.RestoreOptions
	flags := command.Flags()
	flags.BoolVar(&restore.Overwrite, "overwrite", false, "accept a cluster that holds keys, and replace those that are in the backup")
	flags.BoolVar(&restore.DeleteExtraKeys, "delete-extra-keys", false,
		"with --overwrite, delete the keys with the prefix that are not in the backup")
	cmdutil.AddPartialTransactionsFlag(command, &restore.AllowPartialTransactions)
	flags.BoolVar(&restore.DiscardRequestIDs, "discard-request-ids", false,
		"restore only the keys; a retry of a write that is in the backup then applies again")
	flags.Uint64Var((*uint64)(&restore.KnownVersion), "known-version", 0,
		"any version that the last lost cluster returned; the restored versions exceed all of that cluster's")
	flags.BoolVar(&restore.IsUnrecorded, "no-record", false,
		"do not record the restore in the backup; another restore of it may then repeat versions")
	flags.BoolVar(&restore.AllowAsync, "allow-async", false,
		"raise the versions of a cluster that holds keys although it is not in sync; a promotion before sync lowers them again")
	var identities agefile.Identities
	cmdutil.AddDecryptFlag(command, &identities)
	prefix := flags.String("prefix", "", "restore only the keys with this prefix")
	asOf := addAsOfFlag(command, "restore the last snapshot at or before this time")
	command.RunE = addBackupFlags(command).makeRunner(func(ctx context.Context, paths []string, options backup.Options) error {
		restore.Options, restore.Prefix = options, []byte(*prefix)
		if restore.DeleteExtraKeys && !restore.Overwrite {
			return cmdutil.NewUsageError("--delete-extra-keys needs --overwrite")
		}
		if flags.Changed("as-of") {
			restore.AsOf = asOf
		}
		backups, err := openBackups(command, paths, identities)
		defer backup.CloseAll(backups)
		if err != nil {
			return err
		}
		cluster, err := connectFinalizedCluster(globals, command)
		if err != nil {
			return err
		}
		defer cluster.Client.Close()
		report, err := backup.Restore(ctx, backups, cluster, restore)
		if err != nil {
			return explainRestoreError(err, &restore, report)
		}
		if restore.KnownVersion == 0 {
			command.PrintErrln("Without --known-version, the restored versions can repeat those of another cluster from this backup; " +
				"see docs/using/guarantees.md#cases-that-cannot-be-decided.")
		}
		return printRestoreReport(globals, command, report, restore.DeleteExtraKeys)
	})
	return command
}

// connectFinalizedCluster is connectBackupCluster for one of finalizedCommands.
func connectFinalizedCluster(globals *cmdutil.Globals, command *cobra.Command) (backup.Cluster, error) {
	if _, _, err := globals.FetchStatus(command.Context()); err != nil {
		return backup.Cluster{}, err
	}
	return connectBackupCluster(globals, command)
}

// explainRestoreError adds the next step to err. report is nil unless the restore has started.
func explainRestoreError(err error, options *backup.RestoreOptions, report *backup.RestoreReport) error {
	switch {
	case errors.Is(err, backup.ErrNotInSync):
		return fmt.Errorf("%w; no key was changed: wait for sync, or pass --allow-async", err)
	case report != nil && !report.HasSentCommit:
		return fmt.Errorf("%w; no key was changed", err)
	case report != nil && !errors.Is(err, backup.ErrRecovered):
		return fmt.Errorf("%w; the cluster restores all shards or none: run it again with --overwrite; its writes have highest_state_id=%d",
			err, report.HighestStateID)
	case report != nil:
		return fmt.Errorf("%w; the restore may be incomplete: stop the writers of its keys, and run it again with --overwrite; "+
			"its writes have highest_state_id=%d", err, report.HighestStateID)
	case errors.Is(err, backup.ErrNotEmpty):
		return fmt.Errorf("%w; --overwrite replaces existing keys", err)
	case errors.Is(err, backup.ErrUnrecordedRestore):
		return fmt.Errorf("%w; pass --no-record, and also --known-version if applications have used a cluster "+
			"that was restored from this backup", err)
	case errors.Is(err, backup.ErrTooManyRequestCopies):
		return fmt.Errorf("%w; use a shard count with a larger common divisor, or --discard-request-ids", err)
	case errors.Is(err, backup.ErrPartialTransactions) && options.Overwrite && !options.DeleteExtraKeys:
		return cmdutil.ExplainPartialTransactions(fmt.Errorf("%w; --delete-extra-keys deletes the keys that are not in the backup", err))
	default:
		return cmdutil.ExplainPartialTransactions(err)
	}
}

func printRestoreReport(globals *cmdutil.Globals, command *cobra.Command, report *backup.RestoreReport, hasDeletedExtraKeys bool) error {
	if report.FormatVersion == 1 {
		fmt.Fprintln(command.ErrOrStderr(), "A backup of format version 1 has no request IDs: a retry of an unconditional write applies again.")
	}
	if len(report.RevokedNames) > 0 {
		command.PrintErrf("Revoked the certificate names %q, as in the backup. Repeat each later `twinkv cert revoke`.\n", report.RevokedNames)
	}
	return globals.PrintResult(command, report, func(t *cmdutil.Table) {
		addSummaryRows(t, &report.Summary)
		if report.Extra.Count+report.Split.Count == 0 {
			return
		}
		extraLabel := "kept"
		if hasDeletedExtraKeys {
			extraLabel = "deleted"
		}
		t.AddRow()
		t.AddRow(fmt.Sprintf("%d keys that are not in the backup were %s, and %d tags were split.",
			report.Extra.Count, extraLabel, report.Split.Count))
		addExampleRows(t, extraLabel, report.Extra)
		addExampleRows(t, "split", report.Split)
	})
}

func addExampleRows(t *cmdutil.Table, label string, keys backup.KeySample) {
	for _, key := range keys.Examples {
		t.AddRow(label, key)
	}
}
