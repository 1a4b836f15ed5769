package snapshots_test

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/cli"
	"github.com/puvela/twinkv/internal/controller/controlpb"
)

// makeLossEventInjector adds a forced recovery to the audit log that a command reads after its first event.
func makeLossEventInjector() grpc.UnaryClientInterceptor {
	var isStarted atomic.Bool
	return func(
		ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		if _, isEvent := request.(*twinkvv1.RecordBackupEventRequest); isEvent {
			isStarted.Store(true)
		}
		err := invoke(ctx, method, request, response, connection, options...)
		if history, isHistory := response.(*twinkvv1.GetHistoryResponse); isHistory && isStarted.Load() {
			history.Events = append(history.Events, &twinkvv1.AuditEvent{Detail: controlpb.ForcePrefix + "1 shards"})
		}
		return err
	}
}

func TestBulkWritesFailAfterLossEvent(t *testing.T) {
	f := startSmallFixture(t, 1)
	checkCommand := func(arguments ...string) {
		var stderr strings.Builder
		environment := cli.Environment{ConnectClient: client.Connect, DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(makeLossEventInjector())}}
		require.Equal(t, 1, environment.RunCommand(f.Context, append(arguments, "--config="+f.Cluster.GetClientConfigPath()), nil, io.Discard, &stderr), &stderr)
		require.Contains(t, stderr.String(), "a recovery during this command may have dropped its writes")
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
