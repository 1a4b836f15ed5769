package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/ops/agefile"
	"github.com/puvela/twinkv/internal/ops/backup"
	"github.com/puvela/twinkv/internal/ops/filestore"
)

// NewCommands returns the top-level commands of this package.
func NewCommands(globals *cmdutil.Globals) []*cobra.Command {
	return []*cobra.Command{
		newBackupCommand(globals),
		newRestoreCommand(globals),
		newRevertCommand(globals),
	}
}

const (
	defaultBackupConcurrency = 32
	maxBackupConcurrency     = 256
	backupProgressInterval   = 2 * time.Second
	// backupGCPercent suits a small live heap through which all data passes.
	backupGCPercent = 300
)

// backupFlags holds the flags that backup and restore share.
type backupFlags struct {
	options   backup.Options
	rateLimit string
}

// backupAction runs backup, backup verify or restore.
type backupAction func(ctx context.Context, paths []string, options backup.Options) error

func addBackupFlags(command *cobra.Command) *backupFlags {
	f := &backupFlags{}
	command.Flags().IntVar(&f.options.Concurrency, "concurrency", defaultBackupConcurrency, "number of shards in progress")
	command.Flags().StringVar(&f.rateLimit, "rate-limit", "0", "bytes of keys and values per second, such as 200MiB; 0 means no limit")
	command.Flags().DurationVar(&f.options.RetryTimeout, "retry-timeout", time.Minute, "how long a shard or object storage may stay unavailable")
	return f
}

func (f *backupFlags) buildOptions(command *cobra.Command) (backup.Options, error) {
	options := f.options
	rateLimit, err := humanize.ParseBytes(f.rateLimit)
	options.BytesPerSecond = int64(rateLimit)
	switch {
	case err != nil || options.BytesPerSecond < 0 || rateLimit > 0 && rateLimit < 1<<10:
		return options, cmdutil.NewUsageError("--rate-limit=%s: must be 0, or a size of at least 1KiB", f.rateLimit)
	case strings.Contains(f.rateLimit, ","): // ParseBytes ignores commas, which would turn 1,5MiB into 15 MiB.
		return options, cmdutil.NewUsageError("--rate-limit=%s: must not contain a comma; write a fraction as 1.5MiB", f.rateLimit)
	case options.Concurrency < 1 || options.Concurrency > maxBackupConcurrency:
		return options, cmdutil.NewUsageError("--concurrency=%d: must be from 1 to %d", options.Concurrency, maxBackupConcurrency)
	case options.RetryTimeout < 0:
		return options, cmdutil.NewUsageError("--retry-timeout=%s: must not be negative", options.RetryTimeout)
	}
	command.SetContext(filestore.WithRetryTimeout(command.Context(), options.RetryTimeout))
	reportedAt := time.Now()
	options.ReportProgress = func(progress backup.Progress) {
		if time.Since(reportedAt) >= backupProgressInterval || progress.FinishedCount == progress.ShardCount {
			reportedAt = time.Now()
			fmt.Fprintf(command.ErrOrStderr(), "%s %d of %d shards: %d keys, %s\n",
				progress.Phase, progress.FinishedCount, progress.ShardCount, progress.KeyCount, humanize.IBytes(uint64(progress.DataSize)))
		}
	}
	options.ReportWarning = func(err error) { fmt.Fprintln(command.ErrOrStderr(), "Warning:", cmdutil.EscapeControls(err.Error())) }
	return options, nil
}

// makeRunner returns the RunE of a command whose arguments are backup directories.
func (f *backupFlags) makeRunner(action backupAction) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		options, err := f.buildOptions(command)
		if err != nil {
			return err
		}
		debug.SetGCPercent(backupGCPercent)
		return action(command.Context(), arguments, options)
	}
}

func addSummaryRows(t *cmdutil.Table, summary *backup.Summary) {
	t.AddRow("CLUSTER", "GENERATION", "AS OF", "SHARDS", "KEYS", "REQUEST IDS", "DATA", "FILES")
	t.AddRow(summary.ClusterID, summary.Generation, formatBackupTime(summary), summary.ShardCount, summary.KeyCount,
		summary.RequestCount, humanize.IBytes(uint64(summary.DataSize)), humanize.IBytes(uint64(summary.FileSize)))
}

func formatBackupTime(summary *backup.Summary) string {
	return summary.GetTime().Format(time.RFC3339Nano)
}

// openBackup reads the manifest at path. The caller closes the result.
func openBackup(ctx context.Context, path string, identities agefile.Identities) (*backup.Backup, error) {
	opened, err := backup.OpenPath(ctx, path, identities)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, cmdutil.AttachExitCode(cmdutil.ExitUsage, err)
	}
	return opened, err
}

// expandPaths replaces each DIRECTORY/* that no shell has expanded, as in object storage.
func expandPaths(ctx context.Context, paths []string) (expanded []string, _ error) {
	for _, path := range paths {
		parent, isPattern := strings.CutSuffix(path, "/*")
		if !isPattern {
			expanded = append(expanded, path)
			continue
		}
		children, _, err := backup.ListChildren(ctx, parent)
		if errors.Is(err, filestore.ErrUnavailable) {
			return nil, err
		} else if err != nil || len(children) == 0 {
			return nil, cmdutil.NewUsageError("%s: %w", path, cmp.Or(err, errors.New("no directory matches")))
		}
		expanded = append(expanded, children...)
	}
	return expanded, nil
}

// isEmptyDirectory is false for a local directory that is absent or unreadable.
func isEmptyDirectory(ctx context.Context, path string) bool {
	next, stop := iter.Pull2(filestore.IterateEntries(ctx, path))
	defer stop()
	_, err, hasEntry := next()
	return err == nil && !hasEntry
}

// openBackups skips the paths in which no backup has finished, so that a running, failed or killed backup does not break
// DIRECTORY/*. The caller closes the results, even after an error.
func openBackups(command *cobra.Command, arguments []string, identities agefile.Identities) (backups []*backup.Backup, _ error) {
	ctx := command.Context()
	paths, err := expandPaths(ctx, arguments)
	if err != nil {
		return nil, err
	}
	for index, path := range paths {
		opened, err := openBackup(ctx, path, identities)
		switch hasOthers := len(backups) > 0 || index < len(paths)-1; {
		case err == nil:
			backups = append(backups, opened)
		case hasOthers && errors.Is(err, backup.ErrUnfinished):
			fmt.Fprintf(command.ErrOrStderr(), "Skipped %q: %v.\n", path, backup.ErrUnfinished)
		case !hasOthers || !errors.Is(err, fs.ErrNotExist) || !isEmptyDirectory(ctx, path):
			return backups, err
		case slices.Contains(arguments, path) && filepath.Base(path) != "lost+found": // It may be a volume that is not mounted.
			return backups, cmdutil.NewUsageError("%s: no backup is at this path; if none is expected there, omit it, or quote 'DIRECTORY/*'", path)
		default:
			fmt.Fprintf(command.ErrOrStderr(), "Skipped %q: the directory is empty.\n", path)
		}
	}
	return backups, nil
}

// backupVerbs are words that a user may try as subcommands of backup. None names the directory of a new backup.
var backupVerbs = strings.Fields(`cancel check clean create delete describe get help history info inspect
	list ls prune remove restore resume rm run schedule show start status stop take validate verify`)

func checkBackupArguments(command *cobra.Command, arguments []string) error {
	if len(arguments) > 0 && slices.Contains(backupVerbs, strings.ToLower(arguments[0])) {
		return fmt.Errorf("unknown command %q for %q, which has list, prune, run and verify; for a directory of that name, write ./%s",
			arguments[0], command.CommandPath(), arguments[0])
	}
	return cobra.ExactArgs(1)(command, arguments)
}

func addCreateFlags(command *cobra.Command) *backup.CreateOptions {
	create := &backup.CreateOptions{}
	command.Flags().BoolVar(&create.Unthrottled, "unthrottled", false, "read at full speed even while clients write, which delays them")
	cmdutil.AddEncryptFlag(command, &create.Recipients)
	return create
}

func newBackupCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Copy one snapshot of all keys and request IDs into a new or empty directory",
		Long: "Copy one snapshot of all keys and request IDs into a new or empty directory.\n" +
			"Wherever a backup's DIRECTORY is expected, s3://BUCKET/PATH names one in the object storage of AWS_ENDPOINT_URL.",
		Args: checkBackupArguments,
	}
	create := addCreateFlags(command)
	flags := command.Flags()
	basePath := flags.String("incremental-from", "", "copy only the changes since the backup in this `directory`")
	token := flags.String("snapshot", "", "copy the snapshot with this `TOKEN` instead of a new one; needs no primary site")
	command.RunE = addBackupFlags(command).makeRunner(func(ctx context.Context, paths []string, options backup.Options) (err error) {
		create.Options = options
		if flags.Changed("snapshot") {
			if create.Snapshot, err = base.ParseSnapshot(*token); err != nil {
				return cmdutil.NewUsageError("--snapshot: %w", err)
			}
		}
		var previous *backup.Backup
		if flags.Changed("incremental-from") {
			if previous, err = openBackup(ctx, *basePath, nil); err != nil {
				return err
			}
			defer previous.Close()
			if err := previous.CheckFiles(); err != nil {
				return fmt.Errorf("%w; take a full backup", err)
			}
		}
		summary, err := createBackup(globals, command, paths[0], previous, *create)
		if err != nil {
			return err
		}
		return globals.PrintResult(command, summary, func(t *cmdutil.Table) { addSummaryRows(t, summary) })
	})
	command.AddCommand(newBackupVerifyCommand(globals), newBackupListCommand(globals), newBackupRunCommand(globals), newBackupPruneCommand(globals))
	return command
}

// createBackup leaves no new directory behind if the backup fails.
func createBackup(
	globals *cmdutil.Globals, command *cobra.Command, path string, previous *backup.Backup, options backup.CreateOptions,
) (*backup.Summary, error) {
	source, err := connectBackupCluster(globals, command) // It can take long, and a killed command must leave no empty directory.
	if err != nil {
		return nil, err
	}
	defer source.Client.Close()
	directory, err := filestore.OpenForWriting(command.Context(), path)
	if err != nil {
		return nil, cmdutil.AttachExitCode(cmdutil.ExitUsage, err)
	}
	defer directory.Close()
	for entry, err := range filestore.IterateEntries(command.Context(), path) {
		if err != nil {
			return nil, err
		}
		// Create sees only files. A list does not search below a backup, and the root of a new volume has lost+found.
		if entry.IsDirectory && entry.Name != "lost+found" {
			return nil, fmt.Errorf("%s: the directory is not empty: it holds %q", path, entry.Name)
		}
	}
	summary, err := backup.Create(command.Context(), source, directory, previous, options)
	if errors.Is(err, backup.ErrNoSnapshot) {
		err = fmt.Errorf("%w; %s", err, cmdutil.SecondarySnapshotHint)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if summary.ScannedShardCount > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "%d shards had no history back to the previous backup, and were read in full. "+
			"The times between the two backups cannot be restored.\n", summary.ScannedShardCount)
	}
	return summary, nil
}

// connectBackupCluster returns a Cluster whose Client the caller closes.
func connectBackupCluster(globals *cmdutil.Globals, command *cobra.Command) (backup.Cluster, error) {
	cluster, err := globals.ResolveBackupCluster(command)
	if err == nil {
		cluster.Client, err = globals.ConnectClient(command.Context())
	}
	return cluster, err
}

// addAsOfFlag adds --as-of as an RFC 3339 time.
func addAsOfFlag(command *cobra.Command, usage string) *time.Time {
	return command.Flags().Time("as-of", time.Time{}, []string{time.RFC3339}, usage+" (RFC 3339)")
}
