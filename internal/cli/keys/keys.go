package keys

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/ops/bulk"
)

// NewCommands returns the top-level commands of this package.
func NewCommands(globals *cmdutil.Globals) []*cobra.Command {
	return []*cobra.Command{
		newBatchCommand(globals),
		newDeleteCommand(globals),
		newFeedCommand(globals),
		newGetCommand(globals),
		newKeyExportCommand(globals),
		newKeyImportCommand(globals),
		newPutCommand(globals),
		newScanCommand(globals),
		newSnapshotCommand(globals),
		newTransactionCommand(globals),
	}
}

// clientSession is what a key-value command runs with.
type clientSession struct {
	*cmdutil.Globals
	command *cobra.Command
	timeout time.Duration
}

// clientGCPercent delays the first garbage collection until the heap has 32 MiB. With the default, a
// command with large values collects four times before it exits.
const clientGCPercent = 800

// scanGCPercent applies to the commands that hold pages of 32 MiB.
const scanGCPercent = 100

// newClientSession adds --timeout to command.
func newClientSession(globals *cmdutil.Globals, command *cobra.Command) *clientSession {
	session := &clientSession{Globals: globals, command: command}
	command.Flags().DurationVar(&session.timeout, "timeout", 0, "deadline of each request (default and maximum: 90% of the cluster's max_write_stall)")
	command.PreRun = func(*cobra.Command, []string) { debug.SetGCPercent(clientGCPercent) }
	return session
}

// runWithClient connects, calls run, and gives a failure the exit code of its class.
func (s *clientSession) runWithClient(run func(context.Context, *client.Client) error) error {
	if s.timeout < 0 {
		return cmdutil.NewUsageError("--timeout=%s: must not be negative", s.timeout)
	}
	ctx := s.command.Context()
	connected, err := s.ConnectClientWithOptions(ctx, client.Options{Timeout: s.timeout})
	if err != nil {
		return err
	}
	defer connected.Close()
	return attachClientExitCode(run(ctx, connected))
}

func attachClientExitCode(err error) error {
	if client.IsOutcomeUnknown(err) {
		return cmdutil.AttachExitCode(cmdutil.ExitOutcomeUnknown, err)
	}
	switch client.GetCode(err) {
	case client.CodeNotFound:
		return cmdutil.AttachExitCode(cmdutil.ExitNotFound, err)
	case client.CodeConditionFailed, client.CodeOutOfBounds, client.CodeRecoveryTokenChanged:
		return cmdutil.AttachExitCode(cmdutil.ExitConditionFailed, err)
	case client.CodeInvalid, client.CodeLimitExceeded:
		return cmdutil.AttachExitCode(cmdutil.ExitUsage, err)
	default:
		return err
	}
}

// readInput returns the contents of the file at path, or of stdin if path is "-".
func (s *clientSession) readInput(path string, limit int) ([]byte, error) {
	source := s.command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, cmdutil.AttachExitCode(cmdutil.ExitUsage, err)
		}
		defer file.Close()
		source = file
	}
	// The buffer never grows, and its unused pages are never touched.
	buffer := bytes.NewBuffer(make([]byte, 0, limit+1+bytes.MinRead))
	input := bulk.NewCancelableReader(s.command.Context(), io.LimitReader(source, int64(limit)+1))
	defer input.Close()
	_, err := buffer.ReadFrom(input)
	if err == nil && buffer.Len() > limit {
		err = &client.Error{Code: client.CodeLimitExceeded, Outcome: client.OutcomeNotApplied, Message: fmt.Sprintf("size exceeds %d", limit)}
	}
	if err != nil {
		return nil, cmdutil.NewUsageError("read input %q: %w", path, err)
	}
	return buffer.Bytes(), nil
}
