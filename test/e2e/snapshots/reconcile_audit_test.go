package snapshots_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli"
	"github.com/puvela/twinkv/internal/dev/link"
)

func failFinalAuditEvent(
	ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	if event, _ := request.(*twinkvv1.RecordBackupEventRequest); strings.HasPrefix(event.GetDetail(), "finished") {
		return status.Error(codes.Unavailable, "no controller leader answered")
	}
	return invoke(ctx, method, request, response, connection, options...)
}

func TestApplySucceedsWithoutFinalAuditEvent(t *testing.T) {
	f := startFixture(t)
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.WaitForMode("async")
	f.writeKeys("a/", 1, "dropped")
	f.promoteWithoutEvidence()
	f.WaitForStatus(func(current *twinkvv1.Status) bool { return current.Promotion != nil })
	file, err := os.Create(filepath.Join(t.TempDir(), "dropped.jsonl"))
	require.NoError(t, err)
	defer file.Close()
	config := "--config=" + f.Cluster.GetClientConfigPath()
	require.Zero(t, cli.RunCommand(f.Context, []string{"dr", "reconcile", config, f.getDataPath("")}, nil, file, t.Output()))

	var stdout, stderr strings.Builder
	environment := cli.Environment{DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(failFinalAuditEvent)}}
	require.Zero(t, environment.RunCommand(f.Context, []string{"dr", "reconcile", "apply", config, file.Name()}, nil, &stdout, &stderr), &stderr)
	require.Regexp(t, `Transactions applied: +1\n`, stdout.String())
	require.Contains(t, stderr.String(), "Warning: the audit log may lack")
}
