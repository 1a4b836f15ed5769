package security

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/ops/retry"
	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/test/e2e"
)

// startBackupCaller returns a cluster with a snapshot, and a client of east-1 with the certificate "test-" + role.
func startBackupCaller(t *testing.T, role string) (*e2e.Fixture, adminpb.BackupClient, base.Snapshot) {
	t.Parallel()
	f := e2e.Start(t, devcluster.Options{TLS: true, ControllersPerSite: 1, NodeCount: 4})
	file := f.LoadConfig()
	connection, err := rpc.Endpoints{TLS: createCallers(t, file)[role]}.Dial(file.FindNode("east-1").Addresses.GRPC)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	created, err := retry.CreateSnapshot(t.Context(), f.ConnectClient(), time.Minute)
	require.NoError(t, err)
	snapshot, err := base.ParseSnapshot(created.String())
	require.NoError(t, err)
	return f, adminpb.NewBackupClient(connection), snapshot
}

func TestDirectShardCopyIsAudited(t *testing.T) {
	f, backups, snapshot := startBackupCaller(t, "operator")
	request := &adminpb.CopyShardRequest{
		Target:   &adminpb.ShardTarget{ClusterId: uint64(snapshot.Cluster), Generation: uint32(snapshot.Generation)},
		Snapshot: snapshot.String(), KeepsExpiry: true,
	}
	require.EventuallyWithT(t, func(attempt *assert.CollectT) { // The node may not know the snapshot yet.
		stream, err := backups.CopyShard(t.Context(), request)
		for err == nil {
			_, err = stream.Recv()
		}
		assert.ErrorIs(attempt, err, io.EOF)
	}, time.Minute, 100*time.Millisecond)
	require.Eventually(t, func() bool { return strings.Contains(f.RunCommand("history"), "test-operator") }, time.Minute, 100*time.Millisecond)
	path := t.TempDir()
	f.RunCommand("put", "key", "value")
	f.RunCommand("backup", path)
	f.RunCommand("restore", path, "--overwrite")
	history := f.RunCommand("history")
	require.Contains(t, history, "called CopyShard")
	require.Equal(t, 1, strings.Count(history, "outside a recorded command"), history)
}

// Epoch 1 precedes every snapshot, so it has no bounded age.
func TestReadRoleHoldsOnlyRecentHistory(t *testing.T) {
	for role, expectedCode := range map[string]codes.Code{"read": codes.PermissionDenied, "operator": codes.OK} {
		t.Run(role, func(t *testing.T) {
			_, backups, snapshot := startBackupCaller(t, role)
			_, err := backups.HoldHistory(t.Context(), &adminpb.HoldHistoryRequest{Snapshot: snapshot.String()})
			require.NoError(t, err)
			snapshot.Epoch = 1
			require.EventuallyWithT(t, func(attempt *assert.CollectT) { // The node's catalog may still be empty.
				_, err := backups.HoldHistory(t.Context(), &adminpb.HoldHistoryRequest{Snapshot: snapshot.String()})
				assert.Equal(attempt, expectedCode, status.Code(err))
			}, 20*time.Second, 100*time.Millisecond)
		})
	}
}
