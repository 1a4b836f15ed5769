package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// backupService implements adminpb.BackupServer on a storage node.
type backupService struct {
	adminpb.UnimplementedBackupServer
	thread Thread
	node   *node.Node
	pacer  *bulkPacer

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

// importResponder passes the outcome of an import to a function.
type importResponder func(error)

// Respond implements command.Responder.
func (done importResponder) Respond(_ uint64, response *command.Response) {
	if response.Code != command.CodeOK {
		done(status.Errorf(codes.Unavailable, "node cannot write to the shard as its leader (code=%s)", response.Code))
		return
	}
	if response.Result.Status != command.StatusApplied {
		done(importConflictError{response.Result.FailedCondition})
		return
	}
	done(nil)
}

// importConflictError reports that the key or the request ID at index conflicts with the write of a client.
type importConflictError struct{ index int }

func (e importConflictError) Error() string { return fmt.Sprintf("conflict at index=%d", e.index) }

// ImportKeys implements adminpb.BackupServer.
func (s *backupService) ImportKeys(ctx context.Context, request *adminpb.ImportKeysRequest) (*adminpb.ImportKeysResponse, error) {
	var shardCount int
	err := s.awaitTarget(ctx, request.Target, func(done func(error)) {
		shardCount = len(s.node.GetTopology().Layouts)
		done(nil)
	})
	if err != nil {
		return nil, err
	}
	shard := base.ShardID(request.Target.Shard)
	var decoded command.Command
	if err := validateKeyImport(request.Command, &decoded, shard, shardCount); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "command: %v", err)
	}
	err = s.awaitTarget(ctx, request.Target, func(done func(error)) {
		s.node.SubmitInTerm(0, command.Request{Shard: shard, Command: request.Command, Responder: importResponder(done)})
	})
	if conflict, isConflict := errors.AsType[importConflictError](err); isConflict && conflict.index < len(decoded.Conditions) {
		return nil, status.Errorf(codes.Aborted, "a client wrote key=%.64q during the restore", decoded.Conditions[conflict.index].Key)
	}
	return &adminpb.ImportKeysResponse{}, err
}

// validateKeyImport decodes data, and checks the limits of a client's command, except that the keys need only share shard.
func validateKeyImport(data []byte, decoded *command.Command, shard base.ShardID, shardCount int) error {
	if err := command.DecodeCommand(data, decoded); err != nil {
		return err
	}
	if len(decoded.Writes) == 0 || decoded.CountAdditions() > 0 {
		return fmt.Errorf("write count=%d and addition count=%d, expected only puts and deletes",
			len(decoded.Writes), decoded.CountAdditions())
	}
	for index, condition := range decoded.Conditions {
		if index >= len(decoded.Writes) || !bytes.Equal(condition.Key, decoded.Writes[index].Key) {
			return fmt.Errorf("condition index=%d has key=%.64q, expected the key of the write with that index", index, condition.Key)
		}
	}
	single := command.Command{RequestID: decoded.RequestID}
	for single.Writes = range slices.Chunk(decoded.Writes, 1) {
		keyShard, err := command.ValidateCommand(&single, shardCount)
		if err != nil {
			return err
		}
		if keyShard != shard {
			return fmt.Errorf("key=%.64q belongs to shard=%d, expected shard=%d", single.Writes[0].Key, keyShard, shard)
		}
	}
	return command.CheckLimit("request size", len(data), command.MaxRequestSize)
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
		var err error
		if records[index], err = adminpb.DecodeRequest(imported); err != nil {
			return nil, status.Errorf(codes.InvalidArgument, "request index=%d has an invalid annotation: %v", index, err)
		}
	}
	// A committed entry that does not decode would stop every replica.
	encoded := command.AppendRestoration(nil, records)
	if err := command.DecodeCommand(encoded, &command.Command{}); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "a request has an invalid id or failed_condition: %v", err)
	}
	err := s.awaitTarget(ctx, request.Target, func(done func(error)) {
		if current := s.node.GetTopology().ClusterVersion; current < version.V3 {
			done(status.Error(codes.Unavailable, version.MakeFeatureError("a restore or a revert", current, version.V3).Error()))
			return
		}
		s.node.SubmitInTerm(request.MinTerm,
			command.Request{Shard: base.ShardID(request.Target.Shard), Command: encoded, Responder: importResponder(done)})
	})
	if conflict, isConflict := errors.AsType[importConflictError](err); isConflict {
		return nil, status.Errorf(codes.Aborted, "a client repeated request ID=%q during the restore", records[conflict.index].RequestID)
	}
	return &adminpb.ImportRequestsResponse{}, err
}

// HoldHistory implements adminpb.BackupServer.
func (s *backupService) HoldHistory(
	ctx context.Context, request *adminpb.HoldHistoryRequest,
) (*adminpb.HoldHistoryResponse, error) {
	snapshot, err := base.ParseSnapshot(request.Snapshot)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	duration := adminpb.HistoryHoldDuration
	if request.Release {
		duration = 0
	}
	target := &adminpb.ShardTarget{ClusterId: uint64(snapshot.Cluster), Generation: uint32(snapshot.Generation)}
	return &adminpb.HoldHistoryResponse{}, s.awaitTarget(ctx, target, func(done func(error)) {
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
			snapshots = append(snapshots, found)
		}
		if found.Epoch == interval.first.Epoch && found != interval.first {
			// Every node that knew the epoch was lost, and it was used again.
			done(status.Errorf(codes.FailedPrecondition, "the cluster has lost base snapshot=%s", interval.first))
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
