package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/ops/backup"
	"github.com/puvela/twinkv/internal/ops/filestore"
)

func newBackupRunCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use: "run DIRECTORY", Short: "Add the next full or incremental backup to a directory of chains", Args: cobra.ExactArgs(1),
		Long: "Run creates DIRECTORY/CHAIN/TIME. It continues the newest chain, unless that is older than --full-interval, lacks\n" +
			"a backup or a file, or precedes a promotion.",
	}
	create := addCreateFlags(command)
	fullInterval := command.Flags().Duration("full-interval", 24*time.Hour, "age of a chain from which a full backup starts the next")
	command.RunE = addBackupFlags(command).makeRunner(func(ctx context.Context, paths []string, options backup.Options) error {
		if *fullInterval <= 0 {
			return cmdutil.NewUsageError("--full-interval=%s: must be positive", *fullInterval)
		}
		source, err := globals.ResolveBackupCluster(command)
		if err != nil {
			return err
		}
		path, previous, err := backup.Series{Root: paths[0], FullInterval: *fullInterval}.PlanBackup(ctx, source)
		if err != nil {
			return err
		}
		listing := backup.Listing{Path: path, State: backup.StateComplete}
		if previous != nil {
			defer previous.Close()
			listing.BasePath = previous.GetPath()
		}
		create.Options = options
		if listing.Summary, err = createBackup(globals, command, path, previous, *create); err != nil {
			filestore.RemoveEmptyDirectory(filestore.JoinPath(path, ".."))
			return err
		}
		return globals.PrintResult(command, listing, func(t *cmdutil.Table) { addListingRows(t, []backup.Listing{listing}) })
	})
	return command
}

func newBackupPruneCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use: "prune DIRECTORY... --retain DURATION", Short: "Delete the backups that no restore of a recent time needs; needs no cluster",
		Long: "Prune keeps each cluster's backups from the last one before --retain that it can verify, and all that those continue.\n" +
			"It also deletes unfinished backups without a new file for a day. It prints what it has deleted.",
		Args: cobra.MinimumNArgs(1),
	}
	retention := command.Flags().Duration("retain", 0, "how far back a restore must stay possible, such as 720h")
	isDryRun := command.Flags().Bool("dry-run", false, "print the backups, and delete none")
	_ = command.MarkFlagRequired("retain") // It fails only for an unknown flag.
	command.RunE = func(command *cobra.Command, roots []string) error {
		if *retention <= 0 {
			return cmdutil.NewUsageError("--retain=%s: must be positive", *retention)
		}
		ctx := command.Context()
		listings, err := listBackups(ctx, roots)
		if err != nil {
			return err
		}
		expired, err := backup.SelectExpired(ctx, listings, time.Now().Add(-*retention), func(listing backup.Listing) error {
			err := backup.VerifyListing(ctx, listings, listing, backup.Options{Concurrency: defaultBackupConcurrency})
			if err != nil {
				fmt.Fprintf(command.ErrOrStderr(), "Warning: %q cannot be restored: %s\n", listing.Path, cmdutil.EscapeControls(err.Error()))
			}
			return err
		})
		if err != nil {
			return err
		}
		if !*isDryRun {
			expired, err = removeBackups(ctx, expired, roots)
		}
		return errors.Join(err, globals.PrintResult(command, append([]backup.Listing{}, expired...), func(t *cmdutil.Table) { addListingRows(t, expired) }))
	}
	return command
}

// removeBackups stops at the first failure, because the later elements of expired may be its bases.
func removeBackups(ctx context.Context, expired []backup.Listing, roots []string) (removed []backup.Listing, _ error) {
	for index, listing := range expired {
		if err := backup.Remove(ctx, listing.Path); err != nil {
			return expired[:index], fmt.Errorf("delete %s: %w", listing.Path, err)
		}
		isRoot := func(path string) bool {
			return slices.ContainsFunc(roots, func(root string) bool { return filestore.JoinPath(root, ".") == path })
		}
		if parent := filestore.JoinPath(listing.Path, ".."); !isRoot(parent) && !isRoot(filestore.JoinPath(listing.Path, ".")) {
			filestore.RemoveEmptyDirectory(parent)
		}
	}
	return expired, nil
}
