package keys

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/ops/agefile"
	"github.com/puvela/twinkv/internal/ops/backup"
	"github.com/puvela/twinkv/internal/ops/bulk"
	"github.com/puvela/twinkv/internal/ops/retry"
	"github.com/puvela/twinkv/internal/server/jsonapi"
)

const maxPrintedConflictCount = 10

// makeKeyProgressPrinter returns a function that prints to stderr at most once a second.
func makeKeyProgressPrinter(command *cobra.Command, verb string) func(keyCount, size int) {
	limiter := &rate.Sometimes{Interval: time.Second}
	return func(keyCount, size int) {
		limiter.Do(func() {
			fmt.Fprintf(command.ErrOrStderr(), "%s %d keys, %s\n", verb, keyCount, humanize.IBytes(uint64(size)))
		})
	}
}

func newKeyExportCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:     "export [PREFIX]",
		Short:   "Print the keys with a prefix as JSON Lines",
		Long:    "Print the keys with a prefix as JSON Lines, in key order. By default it takes a snapshot and reads that.",
		Example: "  twinkv export accounts/ > accounts.jsonl",
		Args:    cobra.MaximumNArgs(1),
	}
	runWithView, options := addReadFlags(newClientSession(globals, command)), addScanFlags(command)
	isLive := command.Flags().Bool("live", false, "read the current values instead of a snapshot")
	command.MarkFlagsMutuallyExclusive("live", "snapshot", "as-of")
	var allowsPartialTransactions bool
	cmdutil.AddPartialTransactionsFlag(command, &allowsPartialTransactions)
	var recipients agefile.Recipients
	cmdutil.AddEncryptFlag(command, &recipients)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		options.Prefix = []byte(append(arguments, "")[0])
		return runWithView(func(ctx context.Context, view *client.Client) error {
			if *isLive {
				return exportKeys(ctx, command, view, *options, recipients)
			}
			if view.GetSnapshot() == (client.Snapshot{}) {
				snapshot, err := retry.CreateSnapshot(ctx, view, cmdutil.BulkRetryTimeout)
				if err != nil {
					return fmt.Errorf("take a snapshot (--live needs none): %w; %s", err, cmdutil.SecondarySnapshotHint)
				}
				view = view.WithSnapshot(snapshot)
				fmt.Fprintf(command.ErrOrStderr(), "reading --snapshot=%s\n", snapshot)
			}
			cluster, err := globals.ResolveBackupCluster(command)
			if err != nil {
				return err
			}
			releaseHold, err := backup.HoldSnapshot(ctx, cluster, view.GetSnapshot())
			if err != nil {
				return fmt.Errorf("keep the snapshot beyond history_retention: %w", err)
			}
			defer releaseHold()
			if !allowsPartialTransactions {
				if err := backup.CheckSnapshot(ctx, cluster, view.GetSnapshot(), options.Prefix, cmdutil.BulkRetryTimeout); err != nil {
					return cmdutil.ExplainPartialTransactions(err)
				}
			}
			return exportKeys(ctx, command, view, *options, recipients)
		})
	}
	return command
}

// exportKeys continues from its cursor after a transient failure. An encrypted export that fails lacks its end, so no reader accepts it.
func exportKeys(ctx context.Context, command *cobra.Command, view *client.Client, options client.ScanOptions, recipients agefile.Recipients) error {
	output, err := recipients.NewWriter(command.OutOrStdout())
	if err != nil {
		return err
	}
	keyCount, size, isFinished := 0, 0, false
	printProgress := makeKeyProgressPrinter(command, "exporting:")
	exportPages := func() (isRetryable bool, err error) {
		hasAdvanced := false
		for page, err := range view.ScanPages(ctx, options) {
			if hasAdvanced && retry.IsTransient(err) {
				break // The retry timeout starts again.
			}
			if err == nil {
				err = printChunks(page.Items, func(items []client.Item) error { return writeItemLines(output, items) })
			}
			if err != nil {
				return retry.IsTransient(err), err
			}
			for _, item := range page.Items {
				keyCount, size = keyCount+1, size+len(item.Key)+len(item.Value)
			}
			options.Cursor, isFinished, hasAdvanced = page.Cursor, page.Cursor == nil, true
			printProgress(keyCount, size)
		}
		return false, nil
	}
	for !isFinished {
		if err := retry.RunAttempts(ctx, cmdutil.BulkRetryTimeout, exportPages); err != nil {
			return fmt.Errorf("the export is incomplete after %d keys: %w", keyCount, err)
		}
	}
	makeKeyProgressPrinter(command, "exported")(keyCount, size)
	return output.Close()
}

func writeItemLines(output io.Writer, items []client.Item) error {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	for _, item := range items {
		if err := encoder.Encode(jsonapi.MakeItem(item)); err != nil {
			return err
		}
	}
	_, err := output.Write(cmdutil.EscapeJSONControls(buffer.Bytes()))
	return err
}

func newKeyImportCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "import [FILE]",
		Short: "Put the keys of a JSON Lines file",
		Long: "Put the keys of a JSON Lines file, or of stdin, as export and scan -o json print them. They get new versions.\n" +
			"A key with a ttl lasts that long from the import, even if its expires_at has passed.\n" +
			"A regular or encrypted file is checked completely before the first write. An import is not atomic, and safe to repeat.",
		Example: `  echo '{"key": "a", "value": "1"}' | twinkv import`,
		Args:    cobra.MaximumNArgs(1),
	}
	session, selectView := newClientSession(globals, command), addBothSitesFlag(command)
	printProgress, conflictLimiter := makeKeyProgressPrinter(command, "importing:"), &rate.Sometimes{First: maxPrintedConflictCount}
	options := bulk.Options{
		RetryTimeout:   cmdutil.BulkRetryTimeout,
		ReportProgress: func(summary bulk.Summary) { printProgress(summary.GetKeyCount(), summary.DataSize) },
		ReportConflict: func(line bulk.Line) {
			conflictLimiter.Do(func() {
				fmt.Fprintf(command.ErrOrStderr(), "line %d: key=%.64q has a different value or expiry\n", line.Number, line.Key)
			})
		},
	}
	command.Flags().BoolVar(&options.Overwrite, "overwrite", false, "replace the values of existing keys")
	var identities agefile.Identities
	cmdutil.AddDecryptFlag(command, &identities)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		input := command.InOrStdin()
		if path := append(arguments, "-")[0]; path != "-" {
			file, err := os.Open(path)
			if err != nil {
				return cmdutil.AttachExitCode(cmdutil.ExitUsage, err)
			}
			defer file.Close()
			input = file
		}
		return session.runWithClient(func(ctx context.Context, connected *client.Client) error {
			if len(identities) > 0 && !isRegularFile(input) {
				buffered := bufio.NewReader(input)
				if input = buffered; agefile.IsEncrypted(buffered) { // Only its end shows that it is whole.
					file, err := copyToTemporaryFile(buffered)
					if err != nil {
						return fmt.Errorf("store the encrypted input in TMPDIR: %w; nothing was imported", err)
					}
					defer file.Close()
					input = file
				}
			}
			if err := checkRegularFile(command, input, identities); err != nil {
				return cmdutil.NewUsageError("%w; nothing was imported", err)
			}
			if _, _, err := globals.FetchStatus(ctx); errors.As(err, new(*version.FeatureError)) { // An import needs no controller.
				return err
			}
			var summary bulk.Summary
			err := globals.WatchRecoveries(command, cmdutil.BulkRetryTimeout, func(watcher *backup.LossWatcher) (err error) {
				options.PrepareShards = watcher.AddShards
				summary, err = bulk.Import(ctx, selectView(connected), identities.NewReader(input), options)
				return err
			})
			if errors.Is(err, backup.ErrRecovered) {
				err = fmt.Errorf("%w: import all lines again", err)
			}
			return printImportResult(session, summary, err)
		})
	}
	return command
}

func isRegularFile(input io.Reader) bool {
	file, isFile := input.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}

// copyToTemporaryFile returns a file without a name, at its start.
func copyToTemporaryFile(input io.Reader) (*os.File, error) {
	file, err := os.CreateTemp("", "twinkv-import-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if _, err := io.Copy(io.NewOffsetWriter(file, 0), input); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// checkRegularFile parses the rest of input if that is a regular file, and leaves its offset unchanged.
func checkRegularFile(command *cobra.Command, input io.Reader, identities agefile.Identities) error {
	file, isFile := input.(*os.File)
	if !isFile || !isRegularFile(file) {
		return nil
	}
	offset, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	content, err := identities.OpenSection(file, offset)
	if err != nil {
		return err
	}
	keyCount, size, printProgress := 0, 0, makeKeyProgressPrinter(command, "checking:")
	return bulk.VisitLines(content, func(line bulk.Line) error {
		keyCount, size = keyCount+1, size+len(line.Key)+len(line.Value)
		printProgress(keyCount, size)
		return command.Context().Err()
	})
}

func printImportResult(session *clientSession, summary bulk.Summary, err error) error {
	if summary.PastExpiryCount > 0 {
		fmt.Fprintf(session.command.ErrOrStderr(),
			"%d written keys have an expires_at in the past; each lasts for the ttl of its line\n", summary.PastExpiryCount)
	}
	if errors.Is(err, bulk.ErrInvalidInput) {
		err = cmdutil.AttachExitCode(cmdutil.ExitUsage, err)
	}
	if err != nil {
		return fmt.Errorf("%w; the first %d lines were processed, highest_state_id=%d", err, summary.LastLine, summary.HighestStateID)
	}
	err = session.PrintResult(session.command, summary, func(rows *cmdutil.Table) {
		rows.AddRow("WRITTEN", "UNCHANGED", "CONFLICTS", "DATA")
		rows.AddRow(summary.WrittenCount, summary.UnchangedCount, summary.ConflictCount, humanize.IBytes(uint64(summary.DataSize)))
	})
	if err == nil && summary.ConflictCount > 0 {
		return cmdutil.AttachExitCode(cmdutil.ExitConditionFailed,
			fmt.Errorf("%d keys kept a different value or expiry; --overwrite replaces them", summary.ConflictCount))
	}
	return err
}
