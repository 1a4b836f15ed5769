package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/ops/agefile"
	"github.com/puvela/twinkv/internal/ops/backup"
	"github.com/puvela/twinkv/internal/ops/filestore"
)

// maxBackupListDepth reaches backups in directories such as YEAR/MONTH/DAY/TIME.
const maxBackupListDepth = 4

func newBackupVerifyCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "verify DIRECTORY...",
		Short: "Check that a full backup and its incremental backups can be restored; needs no cluster",
		Long: "Check that a full backup and its incremental backups can be restored. It needs no cluster.\n" +
			"For a single incremental backup, it finds the earlier ones in the directories beside it.",
		Args: cobra.MinimumNArgs(1),
	}
	var identities agefile.Identities
	cmdutil.AddDecryptFlag(command, &identities)
	checksumsOnly := command.Flags().Bool("checksums-only", false, "only compare the files with their checksums, which needs no --decrypt-with")
	command.RunE = addBackupFlags(command).makeRunner(func(ctx context.Context, paths []string, options backup.Options) error {
		backups, err := openBackups(command, paths, identities)
		defer backup.CloseAll(backups)
		if err != nil {
			return err
		}
		var basePaths []string
		if len(backups) == 1 {
			if basePaths, err = backups[0].FindBasePaths(ctx); err != nil {
				return fmt.Errorf("%w; pass the earlier backups too", err)
			}
		}
		bases, err := openBackups(command, basePaths, identities)
		defer backup.CloseAll(bases)
		if err != nil {
			return err
		}
		verify := backup.Verify
		if *checksumsOnly {
			verify = backup.VerifyChecksums
		}
		summary, err := verify(ctx, append(bases, backups...), options)
		if errors.Is(err, backup.ErrPartialTransactions) {
			return fmt.Errorf("%w; the files are intact, but a restore needs an earlier time or --allow-partial-transactions; "+
				"if that command was interrupted, later backups can fail this check until you run it again to its end, or revert to a time before it", err)
		} else if err != nil {
			return err
		}
		return globals.PrintResult(command, summary, func(t *cmdutil.Table) { addSummaryRows(t, summary) })
	})
	return command
}

func newBackupListCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "list [DIRECTORY...]",
		Short: "List the backups in directories, by default the current one; needs no cluster",
		Args:  cobra.ArbitraryArgs,
	}
	command.RunE = func(_ *cobra.Command, roots []string) error {
		if len(roots) == 0 {
			roots = []string{"."}
		}
		listings, err := listBackups(command.Context(), roots)
		if err != nil {
			return err
		}
		if len(listings) == 0 {
			fmt.Fprintf(command.ErrOrStderr(), "No backup is in %q. `twinkv history` names the directories of recent backups.\n", roots)
		}
		return globals.PrintResult(command, listings, func(t *cmdutil.Table) { addListingRows(t, listings) })
	}
	return command
}

func listBackups(ctx context.Context, roots []string) ([]backup.Listing, error) {
	listings, err := backup.List(ctx, roots, maxBackupListDepth)
	if err != nil && !errors.Is(err, filestore.ErrUnavailable) {
		return nil, cmdutil.AttachExitCode(cmdutil.ExitUsage, err)
	}
	return listings, err
}

func addListingRows(t *cmdutil.Table, listings []backup.Listing) {
	t.AddRow("DIRECTORY", "STATE", "KIND", "CLUSTER", "GENERATION", "AS OF", "KEYS", "FILES", "CONTINUES")
	for _, listing := range listings {
		addListingRow(t, listing)
	}
}

func addListingRow(t *cmdutil.Table, listing backup.Listing) {
	if listing.Summary == nil {
		t.AddRow(listing.Path, listing.State, "", "", "", "", "", "", listing.Error)
		return
	}
	kind := "full"
	if listing.BaseSnapshot != "" {
		kind = "incremental"
	}
	if listing.IsEncrypted {
		kind += ",encrypted"
	}
	t.AddRow(listing.Path, listing.State, kind, listing.ClusterID, listing.Generation, formatBackupTime(listing.Summary),
		listing.KeyCount, humanize.IBytes(uint64(listing.FileSize)), cmp.Or(listing.Error, listing.BasePath))
}
