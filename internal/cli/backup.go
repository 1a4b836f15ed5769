package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/ops/backup"
	"github.com/puvela/twinkv/internal/storage/disk"
)

const (
	maxBackupConcurrency   = 256
	backupProgressInterval = 2 * time.Second
	// backupGCPercent suits a small live heap through which all data passes.
	backupGCPercent = 300
)

func init() { registerCommand(newBackupCommand, newRestoreCommand) }

// backupFlags holds the flags that backup and restore share.
type backupFlags struct {
	options   backup.Options
	rateLimit string
}

// backupAction runs backup, backup verify or restore.
type backupAction func(ctx context.Context, paths []string, options backup.Options) (*backup.Summary, error)

func addBackupFlags(command *cobra.Command) *backupFlags {
	f := &backupFlags{}
	command.Flags().IntVar(&f.options.Concurrency, "concurrency", 32, "number of shards in progress")
	command.Flags().StringVar(&f.rateLimit, "rate-limit", "0", "bytes of keys and values per second, such as 200MiB; 0 means no limit")
	command.Flags().DurationVar(&f.options.RetryTimeout, "retry-timeout", time.Minute, "how long a shard may stay unavailable")
	return f
}

func (f *backupFlags) buildOptions(command *cobra.Command) (backup.Options, error) {
	options := f.options
	rateLimit, err := humanize.ParseBytes(f.rateLimit)
	options.BytesPerSecond = int64(rateLimit)
	switch {
	case err != nil || options.BytesPerSecond < 0 || rateLimit > 0 && rateLimit < 1<<10:
		return options, newUsageError("--rate-limit=%s: must be 0, or a size of at least 1KiB", f.rateLimit)
	case strings.Contains(f.rateLimit, ","): // ParseBytes ignores commas, which would turn 1,5MiB into 15 MiB.
		return options, newUsageError("--rate-limit=%s: must not contain a comma; write a fraction as 1.5MiB", f.rateLimit)
	case options.Concurrency < 1 || options.Concurrency > maxBackupConcurrency:
		return options, newUsageError("--concurrency=%d: must be from 1 to %d", options.Concurrency, maxBackupConcurrency)
	case options.RetryTimeout < 0:
		return options, newUsageError("--retry-timeout=%s: must not be negative", options.RetryTimeout)
	}
	reportedAt := time.Now()
	options.ReportProgress = func(progress backup.Progress) {
		if time.Since(reportedAt) >= backupProgressInterval || progress.FinishedCount == progress.ShardCount {
			reportedAt = time.Now()
			fmt.Fprintf(command.ErrOrStderr(), "%s %d of %d shards: %d keys, %s\n",
				progress.Phase, progress.FinishedCount, progress.ShardCount, progress.KeyCount, humanize.IBytes(uint64(progress.DataSize)))
		}
	}
	return options, nil
}

// makeRunner returns the RunE of a command whose arguments are backup directories.
func (f *backupFlags) makeRunner(globals *globalFlags, action backupAction) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		options, err := f.buildOptions(command)
		if err != nil {
			return err
		}
		debug.SetGCPercent(backupGCPercent)
		summary, err := action(command.Context(), arguments, options)
		if err != nil {
			return err
		}
		return globals.printResult(command, summary, func(t *table) {
			t.addRow("CLUSTER", "GENERATION", "AS OF", "SHARDS", "KEYS", "REQUEST IDS", "DATA", "FILES")
			t.addRow(summary.ClusterID, summary.Generation, cmp.Or(summary.SnapshotTime, summary.StartedAt).Format(time.RFC3339Nano),
				summary.ShardCount, summary.KeyCount, summary.RequestCount,
				humanize.IBytes(uint64(summary.DataSize)), humanize.IBytes(uint64(summary.FileSize)))
		})
	}
}

// openBackup reads the manifest at path. The caller closes the result.
func openBackup(path string) (*backup.Backup, error) {
	directory, err := disk.OpenDirectoryReadOnly(path)
	if err != nil {
		return nil, attachExitCode(exitUsage, err)
	}
	return backup.Open(path, directory)
}

func newBackupCommand(globals *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Copy one snapshot of all keys and request IDs into a new or empty directory",
		Args:  cobra.ExactArgs(1),
	}
	basePath := command.Flags().String("incremental-from", "", "copy only the changes since the backup in this `directory`")
	isUnthrottled := command.Flags().Bool("unthrottled", false, "read at full speed even while clients write, which delays them")
	command.RunE = addBackupFlags(command).makeRunner(globals,
		func(ctx context.Context, paths []string, options backup.Options) (summary *backup.Summary, err error) {
			var previous *backup.Backup
			if command.Flags().Changed("incremental-from") {
				if previous, err = openBackup(*basePath); err != nil {
					return nil, err
				}
				defer previous.Close()
			}
			directory, err := disk.OpenDirectory(paths[0])
			if err != nil {
				return nil, attachExitCode(exitUsage, err)
			}
			defer directory.Close()
			source, err := globals.connectBackupCluster(command)
			if err != nil {
				return nil, err
			}
			defer source.Client.Close()
			summary, err = backup.Create(ctx, source, directory, previous,
				backup.CreateOptions{Options: options, Unthrottled: *isUnthrottled})
			if err != nil {
				return nil, fmt.Errorf("%s: %w", paths[0], err)
			}
			if summary.ScannedShardCount > 0 {
				fmt.Fprintf(command.ErrOrStderr(), "%d shards had no history back to the previous backup, and were read in full. "+
					"The times between the two backups cannot be restored.\n", summary.ScannedShardCount)
			}
			return summary, nil
		})
	command.AddCommand(newBackupVerifyCommand(globals))
	return command
}

func newBackupVerifyCommand(globals *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "verify DIRECTORY", Short: "Compare a backup with its checksums; needs no cluster", Args: cobra.ExactArgs(1),
	}
	command.RunE = addBackupFlags(command).makeRunner(globals,
		func(ctx context.Context, paths []string, options backup.Options) (*backup.Summary, error) {
			opened, err := openBackup(paths[0])
			if err != nil {
				return nil, err
			}
			defer opened.Close()
			return opened.Verify(ctx, options)
		})
	return command
}

// connectBackupCluster returns a Cluster whose Client the caller closes.
func (g *globalFlags) connectBackupCluster(command *cobra.Command) (backup.Cluster, error) {
	endpoints, err := g.resolveEndpoints()
	if err != nil {
		return backup.Cluster{}, err
	}
	connected, err := g.connectClient(command.Context())
	return backup.Cluster{
		Client:        connected,
		Dial:          endpoints.Dial,
		FetchShardMap: func(ctx context.Context) (*twinkvv1.ShardMap, error) { return g.fetchShardMap(ctx, endpoints) },
		RecordEvent: func(ctx context.Context, detail string) error {
			request := &twinkvv1.RecordBackupEventRequest{Detail: detail}
			if paths := command.Flags().Args(); len(paths) > 0 {
				request.Detail += fmt.Sprintf(" (directory %.200q)", paths[len(paths)-1])
			}
			return g.recordAuditEvent(ctx, request)
		},
	}, err
}

func (g *globalFlags) recordAuditEvent(ctx context.Context, request *twinkvv1.RecordBackupEventRequest) error {
	_, err := callAdminWithContext(ctx, g, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
		return admin.RecordBackupEvent(ctx, request)
	})
	return err
}

func (g *globalFlags) fetchShardMap(ctx context.Context, endpoints rpc.Endpoints) (*twinkvv1.ShardMap, error) {
	ctx, cancel := context.WithTimeout(ctx, g.dialTimeout)
	defer cancel()
	shardMap, err := rpc.TryEndpoints(ctx, endpoints, func(ctx context.Context, connection *grpc.ClientConn) (*twinkvv1.ShardMap, error) {
		return twinkvv1.NewKVClient(connection).GetShardMap(ctx, &twinkvv1.GetShardMapRequest{})
	})
	if err != nil {
		return nil, attachExitCode(exitUnreachable, err)
	}
	return shardMap, nil
}

// addAsOfFlag adds --as-of as an RFC 3339 time.
func addAsOfFlag(command *cobra.Command, usage string) *time.Time {
	return command.Flags().Time("as-of", time.Time{}, []string{time.RFC3339}, usage+" (RFC 3339)")
}

func newRestoreCommand(globals *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "restore DIRECTORY...",
		Short: "Write a full backup, and its incremental backups, into an empty cluster of any size",
		Args:  cobra.MinimumNArgs(1),
	}
	var restore backup.RestoreOptions
	flags := command.Flags()
	flags.BoolVar(&restore.Overwrite, "overwrite", false, "accept a cluster that holds keys, and replace those that are in the backup")
	flags.BoolVar(&restore.DiscardRequestIDs, "discard-request-ids", false,
		"restore only the keys; a retry of a write that is in the backup then applies again")
	flags.Uint64Var((*uint64)(&restore.KnownVersion), "known-version", 0,
		"any version that the last lost cluster returned; the restored versions exceed all of that cluster's")
	flags.BoolVar(&restore.IsUnrecorded, "no-record", false,
		"do not record the restore in the backup; another restore of it may then repeat versions")
	prefix := flags.String("prefix", "", "restore only the keys with this prefix")
	asOf := addAsOfFlag(command, "restore the last snapshot at or before this time")
	command.RunE = addBackupFlags(command).makeRunner(globals,
		func(ctx context.Context, paths []string, options backup.Options) (*backup.Summary, error) {
			restore.Options, restore.Prefix = options, []byte(*prefix)
			if flags.Changed("as-of") {
				restore.AsOf = asOf
			}
			var backups []*backup.Backup
			for _, path := range paths {
				opened, err := openBackup(path)
				if err != nil {
					return nil, err
				}
				defer opened.Close()
				backups = append(backups, opened)
			}
			cluster, err := globals.connectBackupCluster(command)
			if err != nil {
				return nil, err
			}
			defer cluster.Client.Close()
			summary, err := backup.Restore(ctx, backups, cluster, restore)
			switch {
			case errors.Is(err, backup.ErrNotEmpty):
				err = fmt.Errorf("%w; --overwrite replaces existing keys", err)
			case errors.Is(err, backup.ErrUnrecordedRestore):
				err = fmt.Errorf("%w; pass --no-record, and also --known-version if applications have used a cluster "+
					"that was restored from this backup", err)
			case errors.Is(err, backup.ErrTooManyRequestCopies):
				err = fmt.Errorf("%w; use a shard count with a larger common divisor, or --discard-request-ids", err)
			case err == nil && summary.FormatVersion == 1:
				fmt.Fprintln(command.ErrOrStderr(), "A backup of format version 1 has no request IDs: a retry of an unconditional write applies again.")
			}
			return summary, err
		})
	return command
}
