package admin

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// RegisterBackup implements adminpb.BackupServer.
func (s *backupService) RegisterBackup(ctx context.Context, request *adminpb.SnapshotRequest) (*adminpb.RegisterBackupResponse, error) {
	return &adminpb.RegisterBackupResponse{}, s.awaitSnapshotTarget(ctx, request.Snapshot, func(snapshot base.Snapshot, done func(error)) {
		switch lineage := s.node.GetSnapshotLineage(); {
		case !lineage.HasSnapshot(snapshot):
			done(status.Errorf(codes.Unavailable, "node does not know snapshot=%s", snapshot))
		default:
			lineage.AddBackup(snapshot, func() { done(nil) })
		}
	})
}

// DescribeSnapshot implements adminpb.BackupServer.
func (s *backupService) DescribeSnapshot(ctx context.Context, request *adminpb.SnapshotRequest) (*adminpb.DescribeSnapshotResponse, error) {
	var evidence adminpb.SnapshotEvidence
	err := s.awaitSnapshotTarget(ctx, request.Snapshot, func(snapshot base.Snapshot, done func(error)) {
		switch lineage := s.node.GetSnapshotLineage(); {
		case lineage.HasBackup(snapshot):
			evidence = adminpb.SnapshotEvidence_SNAPSHOT_EVIDENCE_REGISTERED
		case lineage.HasSnapshot(snapshot):
			evidence = adminpb.SnapshotEvidence_SNAPSHOT_EVIDENCE_KNOWN
		case lineage.SkipsSnapshot(snapshot):
			evidence = adminpb.SnapshotEvidence_SNAPSHOT_EVIDENCE_SKIPPED
		}
		done(nil)
	})
	if err != nil {
		return nil, err
	}
	return &adminpb.DescribeSnapshotResponse{Evidence: evidence}, nil
}
