package snapshots_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/cli"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/test/e2e"
)

var errInjected = status.Error(codes.Internal, "injected failure")

// runWithInterceptor runs a command whose unary calls pass interceptCall.
func runWithInterceptor(f *e2e.Fixture, interceptCall func(request, response any, invoke func() error) error, arguments ...string) (exitCode int, output string) {
	interceptor := func(
		ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		return interceptCall(request, response, func() error { return invoke(ctx, method, request, response, connection, options...) })
	}
	var stderr strings.Builder
	environment := cli.Environment{ConnectClient: client.Connect, DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(interceptor)}}
	exitCode = environment.RunCommand(f.Context, append(arguments, "--config="+f.Cluster.GetClientConfigPath()), nil, io.Discard, &stderr)
	return exitCode, stderr.String()
}

// runWithJobHook runs a restore or a revert, which sends each command only if beforeCommand accepts it.
func runWithJobHook(f *e2e.Fixture, beforeCommand func(*command.JobCommand) error, arguments ...string) (exitCode int, output string) {
	return runWithInterceptor(f, func(request, _ any, invoke func() error) error {
		if c := decodeJobRequest(request); c != nil {
			if err := beforeCommand(c); err != nil {
				return err
			}
		}
		return invoke()
	}, arguments...)
}

// decodeJobRequest returns nil for the request of another method.
func decodeJobRequest(request any) *command.JobCommand {
	var decoded command.Command
	if submitted, isJob := request.(*adminpb.SubmitJobRequest); isJob && command.DecodeCommand(submitted.Command, &decoded) == nil {
		return decoded.Job
	}
	return nil
}

// runWithRecovery runs a command on one shard, which appears recovered at the end, or else fails with confirmationError.
// No controller leader serves the audit log.
func (f *fixture) runWithRecovery(confirmationError error, arguments ...string) (exitCode int, output string) {
	markerCount := 0
	return runWithInterceptor(f.Fixture, func(request, response any, invoke func() error) error {
		if err := invoke(); err != nil {
			return err
		}
		switch response := response.(type) {
		case *twinkvv1.GetHistoryResponse:
			return status.Error(codes.Unavailable, "no controller leader answered")
		case *adminpb.LossMarker:
			if markerCount++; markerCount > 1 {
				response.RecoveryNumber++
				return confirmationError
			}
		case *adminpb.SubmitJobResponse:
			if decodeJobRequest(request).Operation == command.JobQuery {
				response.Status = uint32(command.StatusJobStaging)
				return confirmationError
			}
		}
		return nil
	}, arguments...)
}

func TestRestoreFailsUnlessItReadsItsCommitBack(t *testing.T) {
	f := startSmallFixture(t, 1)
	exitCode, output := f.runWithRecovery(status.Error(codes.Unavailable, "no leader"), "restore", f.backUpKeys(), "--retry-timeout=3s")
	require.Equal(t, 1, exitCode)
	require.Contains(t, output, "read the commit back")
}

func TestBulkWritesFailAfterRecovery(t *testing.T) {
	f := startSmallFixture(t, 1)
	checkCommand := func(arguments ...string) {
		exitCode, output := f.runWithRecovery(nil, arguments...)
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
	exitCode, output := f.runWithRecovery(nil, "import", fmt.Sprint("/dev/fd/", reader.Fd()))
	require.NotZero(t, exitCode)
	require.Contains(t, output, "the first 1 lines were processed")
	require.Contains(t, output, "import all lines again")
}
