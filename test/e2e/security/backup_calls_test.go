package security

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/knownissue"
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

func TestKnownIssueDirectShardCopyIsNotAudited(t *testing.T) {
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
	history := f.RunCommand("history")
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Contains(t, history, "test-operator") })
}

// TestHistoryHoldSurvivesOtherHoldsAndYieldsToLowSpace in test/sim shows the effect of the accepted hold.
func TestKnownIssueReadRoleHoldsHistory(t *testing.T) {
	_, backups, snapshot := startBackupCaller(t, "read")
	_, err := backups.HoldHistory(t.Context(), &adminpb.HoldHistoryRequest{Snapshot: snapshot.String()})
	require.Contains(t, []codes.Code{codes.OK, codes.PermissionDenied}, status.Code(err), err)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Error(t, err) })
}
