package admin

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// maxExportCount bounds the exports that one node runs at once, and so its open snapshots.
const maxExportCount = 8

// backupService implements adminpb.BackupServer on a storage node.
type backupService struct {
	adminpb.UnimplementedBackupServer
	thread Thread
	node   *node.Node

	exportCount atomic.Int32
}

// CopyShard implements adminpb.BackupServer.
func (s *backupService) CopyShard(request *adminpb.ShardTarget, stream adminpb.Backup_CopyShardServer) error {
	defer s.exportCount.Add(-1)
	if s.exportCount.Add(1) > maxExportCount {
		return status.Errorf(codes.Unavailable, "%d exports are running already", maxExportCount)
	}
	snapshot, err := s.captureShard(stream.Context(), request)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	applied := snapshot.GetMeta()
	sendItems := func(items []*adminpb.Item) error {
		version := base.ComputeVersion(applied.Term, applied.Index)
		return stream.Send(&adminpb.CopyShardResponse{Index: uint64(applied.Index), Version: uint64(version),
			Items: items})
	}
	// The last page of keys shares its response with request IDs, so only an empty shard starts with an empty response.
	var items []*adminpb.Item
	for page, err := range snapshot.IteratePages(nil) {
		if err == nil && len(items) > 0 {
			items, err = nil, sendItems(items)
		}
		if err != nil {
			return status.Errorf(codes.Unavailable, "copy the keys of shard=%d: %v", request.Shard, err)
		}
		for _, item := range page {
			items = append(items, &adminpb.Item{Key: item.Key, Value: item.Value, Version: uint64(item.Version)})
		}
	}
	for record, err := range snapshot.IterateRequests() {
		if err == nil && len(items) >= command.MaxPageItemCount {
			items, err = nil, sendItems(items)
		}
		if err != nil {
			return status.Errorf(codes.Unavailable, "copy the request IDs of shard=%d: %v", request.Shard, err)
		}
		items = append(items, adminpb.EncodeRequest(record))
	}
	return sendItems(items)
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

// importResponder passes the outcome of an import to a function.
type importResponder func(error)

// Respond implements command.Responder.
func (done importResponder) Respond(_ uint64, response *command.Response) {
	if response.Code != command.CodeOK {
		done(status.Errorf(codes.Unavailable, "node cannot write to the shard as its leader (code=%s)", response.Code))
		return
	}
	done(nil)
}

// ImportRequests implements adminpb.BackupServer.
func (s *backupService) ImportRequests(
	ctx context.Context, request *adminpb.ImportRequestsRequest,
) (*adminpb.ImportRequestsResponse, error) {
	if request.MinTerm > adminpb.MaxRestoreTerm || len(request.Requests) > adminpb.MaxImportedRequestCount {
		return nil, status.Errorf(codes.InvalidArgument, "min_term=%d and request count=%d, expected at most %d and %d",
			request.MinTerm, len(request.Requests), adminpb.MaxRestoreTerm, adminpb.MaxImportedRequestCount)
	}
	records := make([]command.RequestRecord, len(request.Requests))
	for index, imported := range request.Requests {
		records[index] = adminpb.DecodeRequest(imported)
	}
	// A committed entry that does not decode would stop every replica.
	encoded := command.AppendImport(nil, records)
	if err := command.DecodeCommand(encoded, &command.Command{}); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "a request has an invalid id or failed_condition: %v", err)
	}
	failure, err := awaitResult(ctx, s.thread, func(done func(error)) {
		if err := s.checkTarget(request.Target); err != nil {
			done(err)
			return
		}
		s.node.SubmitInTerm(request.MinTerm,
			command.Request{Shard: base.ShardID(request.Target.Shard), Command: encoded,
				Responder: importResponder(done)})
	})
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return &adminpb.ImportRequestsResponse{}, failure
}

func (s *backupService) captureShard(ctx context.Context, request *adminpb.ShardTarget) (*kv.Snapshot, error) {
	type capture struct {
		snapshot *kv.Snapshot
		err      error
	}
	// The wait ignores cancellation, so that no snapshot is left open. The node answers within max_write_stall.
	result, err := awaitResult(context.WithoutCancel(ctx), s.thread, func(done func(capture)) {
		if err := s.checkTarget(request); err != nil {
			done(capture{err: err})
			return
		}
		s.node.CaptureShard(base.ShardID(request.Shard), func(snapshot *kv.Snapshot, code command.Code) {
			if code != command.CodeOK {
				done(capture{err: status.Errorf(codes.Unavailable, "node cannot read shard=%d as its leader (code=%d)",
					request.Shard, code)})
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
