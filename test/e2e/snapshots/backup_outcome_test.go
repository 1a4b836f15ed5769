package snapshots_test

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/cli"
)

func TestRestoreSucceedsWithoutLastAuditEvent(t *testing.T) {
	const keyCount = 112 // The rate limit delays the last key by 3 s.
	f := startSmallFixture(t, 1)
	f.writeKeys("k", keyCount, strings.Repeat("v", 64<<10))
	path := f.backUpKeys()
	f.writeKeys("k", keyCount, "")
	_, waitForExit := startCommand(f.Fixture, "restore", path, "--rate-limit=1MiB", "--retry-timeout=3s", "--dial-timeout=2s")
	f.waitUntil(func() bool { return len(f.readKeys(f.store, "k0")) > 0 })
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "east-controller-1"))
	require.NoError(t, waitForExit())
	require.Len(t, f.readKeys(f.store, ""), keyCount)
}

func failAuditEvents(
	ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	if _, isEvent := request.(*twinkvv1.RecordBackupEventRequest); isEvent {
		return status.Error(codes.Internal, "the event was not stored")
	}
	return invoke(ctx, method, request, response, connection, options...)
}

func TestRestoreWithoutFirstAuditEventReportsNoChange(t *testing.T) {
	f := startSmallFixture(t, 1)
	f.writeKeys("k", 1, "old")
	path := f.backUpKeys()
	f.writeKeys("k", 1, "new")
	expected := f.readKeys(f.store, "")

	var stderr strings.Builder
	environment := cli.Environment{ConnectClient: client.Connect, DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(failAuditEvents)}}
	arguments := []string{"restore", path, "--overwrite", "--config=" + f.Cluster.GetClientConfigPath()}
	require.Equal(t, 1, environment.RunCommand(f.Context, arguments, nil, io.Discard, &stderr), &stderr)
	require.Contains(t, stderr.String(), "the event was not stored; no key was changed")
	require.Equal(t, expected, f.readKeys(f.store, ""))
}

func TestBackupRefusesParentOfOtherBackups(t *testing.T) {
	f, root := startSmallFixture(t, 1), t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(root, "volume", "lost+found"), 0o700))
	f.RunCommand("backup", filepath.Join(root, "volume"))
	f.RequireRefusal(1, `not empty: it holds "volume"`, "backup", root)
}

func TestVerifyDetectsDamagedRestoreRecord(t *testing.T) {
	f := startSmallFixture(t, 1)
	path := f.backUpKeys()
	require.NoError(t, os.WriteFile(filepath.Join(path, "restores"), []byte("x"), 0o600))
	f.RequireRefusal(1, "not a 32-bit number", "backup", "verify", path)
}
