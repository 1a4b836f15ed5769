package snapshots_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/cli"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

// runWithEditedHistory runs a command whose reads of the audit log pass editHistory. readCount includes the current one.
func (f *fixture) runWithEditedHistory(
	editHistory func(history *twinkvv1.GetHistoryResponse, readCount int) error, arguments ...string,
) (exitCode int, output string) {
	readCount := 0
	interceptCall := func(
		ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		err := invoke(ctx, method, request, response, connection, options...)
		if history, isHistory := response.(*twinkvv1.GetHistoryResponse); isHistory && err == nil {
			readCount++
			return editHistory(history, readCount)
		}
		return err
	}
	var stderr strings.Builder
	environment := cli.Environment{ConnectClient: client.Connect, DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(interceptCall)}}
	exitCode = environment.RunCommand(f.Context, append(arguments, "--config="+f.Cluster.GetClientConfigPath()), nil, io.Discard, &stderr)
	return exitCode, stderr.String()
}

var errNoControllerLeader = status.Error(codes.Unavailable, "no controller leader answered")

func appendLossEvent(history *twinkvv1.GetHistoryResponse, isAppended bool) {
	if isAppended {
		history.Events = append(history.Events, &twinkvv1.AuditEvent{Detail: controlpb.ForcePrefix + "1 shards"})
	}
}

func TestRestoreRepeatsFailedReadsOfAuditLog(t *testing.T) {
	f := startSmallFixture(t, 1)
	path := f.backUpKeys()
	for isEventEarlier, expectedCode := range map[bool]int{true: 0, false: 1} {
		exitCode, output := f.runWithEditedHistory(func(history *twinkvv1.GetHistoryResponse, readCount int) error {
			if readCount%2 == 1 {
				return errNoControllerLeader
			}
			appendLossEvent(history, isEventEarlier || readCount > 2)
			return nil
		}, "restore", path)
		require.Equal(t, expectedCode, exitCode, output)
	}
}

func TestKnownIssueRestoreMissesRecoveryWithoutController(t *testing.T) {
	f := startSmallFixture(t, 1)
	exitCode, output := f.runWithEditedHistory(func(_ *twinkvv1.GetHistoryResponse, readCount int) error {
		if readCount > 1 {
			return errNoControllerLeader
		}
		return nil
	}, "restore", f.backUpKeys(), "--retry-timeout=3s")
	require.Contains(t, output, "check `twinkv history`")
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotZero(t, exitCode, "the restore could not rule out a recovery") })
}

func TestBulkWritesFailAfterLossEvent(t *testing.T) {
	f := startSmallFixture(t, 1)
	checkCommand := func(arguments ...string) {
		exitCode, output := f.runWithEditedHistory(func(history *twinkvv1.GetHistoryResponse, readCount int) error {
			appendLossEvent(history, readCount > 1)
			return nil
		}, arguments...)
		require.Equal(t, 1, exitCode, output)
		require.Contains(t, output, "a recovery during this command may have dropped its writes")
		f.RunCommand(arguments...)
	}
	f.writeKeys("k", 1, "old")
	path := f.backUpKeys()
	f.writeKeys("k", 1, "new")
	asOf := formatAsOfFlag(f.createSnapshot().GetTime())
	checkCommand("restore", path, "--overwrite")
	checkCommand("revert", "--prefix=k", asOf, confirmFlag)

	f.cutLinkUntilAsync()
	f.writeKeys("a/", 1, "dropped")
	promoteWest(f.Fixture)
	f.WaitForStatus(func(current *twinkvv1.Status) bool { return current.Promotion != nil })
	checkCommand("dr", "reconcile", "apply", writeInputFile(t, f.RunCommand("dr", "reconcile", f.getDataPath(""))))
}

func TestFailedImportReportsRecovery(t *testing.T) {
	f := startSmallFixture(t, 1)
	reader, writer, err := os.Pipe() // An invalid line of a regular file prevents all writes.
	require.NoError(t, err)
	defer reader.Close()
	_, err = writer.WriteString(`{"key": "a", "value": "1"}` + "\ninvalid\n")
	require.NoError(t, err)
	defer writer.Close()
	exitCode, output := f.runWithEditedHistory(func(history *twinkvv1.GetHistoryResponse, readCount int) error {
		appendLossEvent(history, readCount > 1)
		return nil
	}, "import", fmt.Sprint("/dev/fd/", reader.Fd()))
	require.NotZero(t, exitCode)
	require.Contains(t, output, "the first 1 lines were processed")
	require.Contains(t, output, "import all lines again")
}
