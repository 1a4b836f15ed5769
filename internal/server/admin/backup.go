package admin

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// maxReadRoleHoldAge is the age of a snapshot from which only the operator role can hold it.
const maxReadRoleHoldAge = topology.MaxHistoryRetention + 24*time.Hour

// backupService implements adminpb.BackupServer on a storage node.
type backupService struct {
	adminpb.UnimplementedBackupServer
	thread         Thread
	node           *node.Node
	auditor        *accessAuditor
	readThreadTime func() time.Duration

	// exports has maxExportCount units.
	exports *semaphore.Weighted
}

// checkTarget runs on the node's thread.
func (s *backupService) checkTarget(target *adminpb.ShardTarget) error {
	current := s.node.GetTopology()
	if current == nil || uint64(current.ClusterID) != target.GetClusterId() ||
		uint32(current.Generation) != target.GetGeneration() {
		return status.Errorf(codes.Unavailable, "node does not serve cluster=%x in generation=%d",
			target.GetClusterId(), target.GetGeneration())
	}
	if int(target.GetShard()) >= len(current.Layouts) {
		return status.Errorf(codes.InvalidArgument, "shard=%d, expected below shard count=%d",
			target.GetShard(), len(current.Layouts))
	}
	return nil
}

// HoldHistory implements adminpb.BackupServer.
func (s *backupService) HoldHistory(
	ctx context.Context, request *adminpb.HoldHistoryRequest,
) (*adminpb.HoldHistoryResponse, error) {
	duration := adminpb.HistoryHoldDuration
	if request.Release {
		duration = 0
	}
	roleError := security.GetGRPCCaller(ctx).CheckRole(security.RoleOperator)
	return &adminpb.HoldHistoryResponse{}, s.awaitSnapshotTarget(ctx, request.Snapshot, func(snapshot base.Snapshot, done func(error)) {
		if roleError != nil && !request.Release && s.node.GetSnapshotCatalog().ExceedsAge(snapshot.Epoch, time.Now(), maxReadRoleHoldAge) {
			done(status.Errorf(codes.PermissionDenied, "snapshot=%s is older than %s: %v", snapshot, maxReadRoleHoldAge, roleError))
			return
		}
		s.node.HoldHistory(request.HoldId, snapshot.Epoch, duration)
		done(nil)
	})
}

// PauseExpiry implements adminpb.BackupServer.
func (s *backupService) PauseExpiry(ctx context.Context, request *adminpb.PauseExpiryRequest) (*adminpb.PauseExpiryResponse, error) {
	return &adminpb.PauseExpiryResponse{}, s.awaitTarget(ctx, request.Target, func(done func(error)) {
		s.node.PauseKeyExpiry(adminpb.ExpiryPauseDuration)
		done(nil)
	})
}

// ListSnapshots implements adminpb.BackupServer.
func (s *backupService) ListSnapshots(
	ctx context.Context, request *adminpb.CopyShardRequest,
) (*adminpb.ListSnapshotsResponse, error) {
	interval, err := parseInterval(request)
	if err != nil {
		return nil, err
	}
	response := &adminpb.ListSnapshotsResponse{}
	var snapshots []base.Snapshot
	err = s.awaitTarget(ctx, request.Target, func(done func(error)) {
		catalog := s.node.GetSnapshotCatalog()
		if catalog.GetNewest().Epoch < interval.last.Epoch {
			done(status.Errorf(codes.Unavailable, "node does not know snapshot=%s yet", interval.last))
			return
		}
		found := catalog.FindByEpoch(interval.last.Epoch - 1)
		for ; found.Epoch > interval.first.Epoch; found = catalog.FindByEpoch(found.Epoch - 1) {
			if !s.node.GetSnapshotLineage().IsUncommitted(found) {
				snapshots = append(snapshots, found)
			}
		}
		if found.Epoch == interval.first.Epoch && found != interval.first {
			// Every node that knew the epoch was lost, and it was used again.
			done(status.Errorf(codes.FailedPrecondition, "the cluster has lost base snapshot=%s", interval.first))
			return
		}
		// A command of cluster version 3 sets no keeps_expiry, and does not call DescribeSnapshot.
		if !request.KeepsExpiry && s.node.GetSnapshotLineage().SkipsSnapshot(interval.first) {
			done(status.Errorf(codes.FailedPrecondition, "the cluster does not know base snapshot=%s; take a full backup", interval.first))
			return
		}
		done(nil)
	})
	if err != nil {
		return nil, err
	}
	for _, snapshot := range slices.Backward(snapshots) {
		response.Snapshots = append(response.Snapshots, snapshot.String())
	}
	return response, nil
}

// awaitSnapshotTarget is awaitTarget for the cluster and the generation of the snapshot with token.
func (s *backupService) awaitSnapshotTarget(ctx context.Context, token string, start func(snapshot base.Snapshot, done func(error))) error {
	snapshot, err := base.ParseSnapshot(token)
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	target := &adminpb.ShardTarget{ClusterId: uint64(snapshot.Cluster), Generation: uint32(snapshot.Generation)}
	return s.awaitTarget(ctx, target, func(done func(error)) { start(snapshot, done) })
}

// awaitTarget runs start on the node's thread if the node serves target, and returns the argument of done.
func (s *backupService) awaitTarget(ctx context.Context, target *adminpb.ShardTarget, start func(done func(error))) error {
	failure, err := awaitResult(ctx, s.thread, func(done func(error)) {
		if err := s.checkTarget(target); err != nil {
			done(err)
			return
		}
		start(done)
	})
	if err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	return failure
}
