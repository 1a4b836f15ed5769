package backup

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/daemon/loop"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/ops/backup/backuppb"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// maxExportCount bounds the exports that one node runs at once, and so its open snapshots.
const maxExportCount = 8

// Service implements backuppb.BackupServer on a storage node.
type Service struct {
	backuppb.UnimplementedBackupServer
	Loop *loop.Loop
	Node *node.Node

	exportCount atomic.Int32
}

// ExportShard implements backuppb.BackupServer.
func (s *Service) ExportShard(request *backuppb.ExportShardRequest, stream backuppb.Backup_ExportShardServer) error {
	defer s.exportCount.Add(-1)
	if s.exportCount.Add(1) > maxExportCount {
		return status.Errorf(codes.Unavailable, "%d exports are running already", maxExportCount)
	}
	snapshot, err := s.captureShard(stream.Context(), request)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	for page, err := range snapshot.IteratePages(nil) {
		if err != nil {
			return status.Errorf(codes.Unavailable, "read shard=%d: %v", request.Shard, err)
		}
		response := &backuppb.ExportShardResponse{Index: uint64(snapshot.GetMeta().Index)}
		for _, item := range page {
			response.Items = append(response.Items, &backuppb.Item{Key: item.Key, Value: item.Value, Version: uint64(item.Version)})
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) captureShard(ctx context.Context, request *backuppb.ExportShardRequest) (*kv.Snapshot, error) {
	type capture struct {
		snapshot *kv.Snapshot
		err      error
	}
	// The wait ignores cancellation, so that no snapshot is left open. The node answers within max_write_stall.
	result, err := loop.Await(context.WithoutCancel(ctx), s.Loop, func(done func(capture)) {
		current := s.Node.GetTopology()
		if current == nil || uint64(current.ClusterID) != request.ClusterId || uint32(current.Generation) != request.Generation {
			done(capture{err: status.Errorf(codes.Unavailable, "node does not serve cluster=%x in generation=%d", request.ClusterId, request.Generation)})
			return
		}
		s.Node.CaptureShard(base.ShardID(request.Shard), func(snapshot *kv.Snapshot, code command.Code) {
			if code != command.CodeOK {
				done(capture{err: status.Errorf(codes.Unavailable, "node cannot read shard=%d as its leader (code=%d)", request.Shard, code)})
				return
			}
			done(capture{snapshot: snapshot})
		})
	})
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return result.snapshot, result.err
}
