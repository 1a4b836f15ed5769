package cli

import (
	"context"
	"errors"
	"fmt"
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
)

func init() { registerCommand(newBackupCommand, newRestoreCommand) }

// backupFlags holds the flags that backup and restore share.
type backupFlags struct {
	options   backup.Options
	rateLimit string
}

// backupAction runs one of the commands on an open directory.
type backupAction func(ctx context.Context, directory disk.FS, options backup.Options) (*backup.Summary, error)

func addBackupFlags(command *cobra.Command) *backupFlags {
	f := &backupFlags{}
	command.Flags().IntVar(&f.options.Concurrency, "concurrency", 8, "number of shard files in progress")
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

// makeRunner returns the RunE of a command whose only argument is the backup directory.
func (f *backupFlags) makeRunner(globals *globalFlags, open func(string) (*disk.Directory, error), action backupAction) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		options, err := f.buildOptions(command)
		if err != nil {
			return err
		}
		directory, err := open(arguments[0])
		if err != nil {
			return attachExitCode(exitUsage, err)
		}
		defer directory.Close()
		summary, err := action(command.Context(), directory, options)
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		return globals.printResult(command, summary, func(t *table) {
			t.addRow("CLUSTER", "GENERATION", "STARTED", "SHARDS", "KEYS", "REQUEST IDS", "DATA", "FILES")
			t.addRow(summary.ClusterID, summary.Generation, summary.StartedAt.Format(time.RFC3339), summary.ShardCount, summary.KeyCount,
				summary.RequestCount, humanize.IBytes(uint64(summary.DataSize)), humanize.IBytes(uint64(summary.FileSize)))
		})
	}
}

func newBackupCommand(globals *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Copy all keys and request IDs into a new or empty directory, while the cluster keeps serving",
		Args:  cobra.ExactArgs(1),
	}
	command.RunE = addBackupFlags(command).makeRunner(globals, disk.OpenDirectory,
		func(ctx context.Context, directory disk.FS, options backup.Options) (*backup.Summary, error) {
			source, err := globals.makeBackupCluster(command)
			if err != nil {
				return nil, err
			}
			return backup.Create(ctx, source, directory, options)
		})
	verify := &cobra.Command{Use: "verify DIRECTORY", Short: "Compare a backup with its checksums; needs no cluster", Args: cobra.ExactArgs(1)}
	verify.RunE = addBackupFlags(verify).makeRunner(globals, disk.OpenDirectoryReadOnly, backup.Verify)
	command.AddCommand(verify)
	return command
}

func (g *globalFlags) makeBackupCluster(command *cobra.Command) (backup.Cluster, error) {
	endpoints, err := g.resolveEndpoints()
	return backup.Cluster{
		Dial:          endpoints.Dial,
		FetchShardMap: func(ctx context.Context) (*twinkvv1.ShardMap, error) { return g.fetchShardMap(ctx, endpoints) },
		RecordEvent: func(ctx context.Context, detail string) error {
			request := &twinkvv1.RecordBackupEventRequest{Detail: fmt.Sprintf("%s (directory %.200q)", detail, command.Flags().Arg(0))}
			_, err := callAdminWithContext(ctx, g, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
				return admin.RecordBackupEvent(ctx, request)
			})
			return err
		},
	}, err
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

func newRestoreCommand(globals *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "restore DIRECTORY",
		Short: "Write the keys and request IDs of a backup into an empty cluster of any size",
		Args:  cobra.ExactArgs(1),
	}
	overwrite := command.Flags().Bool("overwrite", false, "accept a cluster that holds keys, and replace those that are in the backup")
	discardRequestIDs := command.Flags().Bool("discard-request-ids", false,
		"restore only the keys; a retry of a write that is in the backup then applies again")
	command.RunE = addBackupFlags(command).makeRunner(globals, disk.OpenDirectoryReadOnly,
		func(ctx context.Context, directory disk.FS, options backup.Options) (*backup.Summary, error) {
			cluster, err := globals.makeBackupCluster(command)
			if err != nil {
				return nil, err
			}
			target, err := globals.connectClient(ctx)
			if err != nil {
				return nil, err
			}
			defer target.Close()
			summary, err := backup.Restore(ctx, directory, cluster, target,
				backup.RestoreOptions{Options: options, Overwrite: *overwrite, DiscardRequestIDs: *discardRequestIDs})
			switch {
			case errors.Is(err, backup.ErrNotEmpty):
				err = fmt.Errorf("%w; --overwrite replaces existing keys", err)
			case errors.Is(err, backup.ErrTooManyRequestCopies):
				err = fmt.Errorf("%w; use a shard count with a larger common divisor, or --discard-request-ids", err)
			case err == nil && summary.FormatVersion == 1:
				fmt.Fprintln(command.ErrOrStderr(), "A backup of format version 1 has no request IDs: a retry of an unconditional write applies again.")
			}
			return summary, err
		})
	return command
}
