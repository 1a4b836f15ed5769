package admin

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/node/partition"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// importResponder keeps the outcome of an import. done gets an error unless the import has committed.
type importResponder struct {
	done    func(error)
	result  command.Result
	stateID base.StateID
}

// Respond implements command.Responder.
func (r *importResponder) Respond(_ uint64, response *command.Response) {
	r.result, r.stateID = response.Result, response.StateID
	r.done(convertImportCode(response.Code))
}

func convertImportCode(code command.Code) error {
	switch code {
	case command.CodeOK:
		return nil
	case command.CodeSnapshotExpired:
		return status.Error(codes.Aborted, "the leader has lost the history that shows concurrent writes")
	default:
		return status.Errorf(codes.Unavailable, "node cannot write to the shard as its leader (code=%s)", code)
	}
}

// ImportKeys implements adminpb.BackupServer.
func (s *backupService) ImportKeys(ctx context.Context, request *adminpb.ImportKeysRequest) (*adminpb.ImportKeysResponse, error) {
	s.auditor.reportAccess(ctx, "ImportKeys")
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
	responder := &importResponder{}
	var changedIndexes []uint32
	listsConflicts := request.SnapshotEpoch != 0
	createsKey := slices.ContainsFunc(decoded.Conditions, func(c command.Condition) bool { return c.Version == 0 })
	submitWrite := func(isRejected bool) error {
		write := command.Request{Shard: shard, Command: request.Command, Responder: responder}
		var guard *partition.ChangeGuard
		if listsConflicts && (createsKey || isRejected) {
			guard = newImportGuard(decoded.Conditions, base.Epoch(request.SnapshotEpoch), &changedIndexes, func(err error) { responder.done(err) })
			guard.NeedsOnlyDeletes = !isRejected
		}
		return s.awaitTarget(ctx, request.Target, func(done func(error)) {
			if responder.done = done; guard != nil {
				s.node.SubmitGuarded(guard, write)
			} else {
				s.node.SubmitRequests(write)
			}
		})
	}
	if err = submitWrite(false); err == nil && listsConflicts && responder.result.Status == command.StatusConditionFailed {
		err = submitWrite(true) // It repeats the rejection, and finds all conflicts instead of the first.
	}
	if err != nil {
		return nil, err
	}
	switch result := responder.result; {
	case result.Status == command.StatusApplied:
		return &adminpb.ImportKeysResponse{StateId: uint64(responder.stateID)}, nil
	case result.Status == command.StatusConditionFailed && !listsConflicts:
		return nil, status.Errorf(codes.Aborted, "a client wrote key=%.64q during the restore", decoded.Conditions[result.FailedCondition].Key)
	case result.Status == command.StatusConditionFailed:
		changedIndexes = append(changedIndexes, uint32(result.FailedCondition))
	case result.Status != 0:
		return nil, status.Errorf(codes.Aborted, "the shard rejected request ID=%.64q with status=%d", decoded.RequestID, result.Status)
	}
	slices.Sort(changedIndexes)
	return &adminpb.ImportKeysResponse{ConflictIndexes: slices.Compact(changedIndexes)}, nil
}

// newImportGuard returns a guard that lists the indexes of the changed conditions. It calls refuse instead of admitting
// the write if the condition of an absent key would miss a change. Any other change fails its condition, unless an earlier
// attempt of the same write has made it.
func newImportGuard(conditions []command.Condition, epoch base.Epoch, changedIndexes *[]uint32, refuse func(error)) *partition.ChangeGuard {
	guard := &partition.ChangeGuard{IsChanged: map[string]bool{}, IsDeleted: map[string]bool{}, FirstEpoch: epoch}
	for _, condition := range conditions {
		guard.IsChanged[string(condition.Key)] = false
	}
	guard.AdmitWrite = func(code command.Code) bool {
		isAdmitted := code == command.CodeOK
		for index, condition := range conditions {
			if guard.IsChanged[string(condition.Key)] {
				*changedIndexes = append(*changedIndexes, uint32(index))
				isAdmitted = isAdmitted && (condition.Version != 0 || !guard.IsDeleted[string(condition.Key)])
			}
		}
		if !isAdmitted {
			refuse(convertImportCode(code))
		}
		return isAdmitted
	}
	return guard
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
	if len(request.Requests) > 0 || request.MinTerm != 0 { // A restore sends empty requests before it records its start.
		s.auditor.reportAccess(ctx, "ImportRequests")
	}
	records, err := decodeImportedRequests(request)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	shard, responder := base.ShardID(request.Target.GetShard()), &importResponder{}
	required := version.V3
	if slices.ContainsFunc(records, func(r command.RequestRecord) bool { return r.Rewind != nil && r.Rewind.IsInverted }) {
		required = version.V4
	}
	var expiryClock int64
	var headroom partition.TermHeadroom
	err = s.awaitTarget(ctx, request.Target, func(done func(error)) {
		current := s.node.GetTopology().ClusterVersion
		if current < required {
			done(status.Error(codes.Unavailable, version.MakeFeatureError("a restore or a revert", current, required).Error()))
			return
		}
		if s.node.GetSettings().WritesHeld { // No key could follow, so a stored rewind would stay unfinished.
			done(convertImportCode(command.CodeWritesHeld))
			return
		}
		startEpoch := base.Epoch(request.StartEpoch)
		if current < version.V4 {
			startEpoch = 0
		}
		responder.done, expiryClock, headroom = done, s.node.ReadExpiryClock(shard), s.node.ComputeTermHeadroom(shard)
		s.node.SubmitInTerm(request.MinTerm, command.Request{Shard: shard, Command: encodeRestoration(startEpoch, records), Responder: responder})
	})
	if err != nil {
		return nil, err
	}
	switch result := responder.result; result.Status {
	case command.StatusApplied:
		if responder.stateID.GetMode() == base.ModeSync {
			headroom.MaxTerm = headroom.MaxReplicatedTerm
		}
		return &adminpb.ImportRequestsResponse{
			StateId: uint64(responder.stateID), ExpiryClockMs: expiryClock, Term: headroom.Term, MaxSafeTerm: headroom.MaxTerm,
			Version: uint64(result.Version),
		}, nil
	case command.StatusConditionFailed:
		return nil, status.Errorf(codes.Aborted, "a client repeated request ID=%q during the restore", records[result.FailedCondition].RequestID)
	default:
		return nil, status.Error(codes.Aborted, "the shard has forgotten the start of the restore, and the retries since then")
	}
}

func decodeImportedRequests(request *adminpb.ImportRequestsRequest) ([]command.RequestRecord, error) {
	if request.MinTerm > adminpb.MaxRestoreTerm || len(request.Requests) > adminpb.MaxImportedRequestCount {
		return nil, fmt.Errorf("min_term=%d and request count=%d, expected at most %d and %d",
			request.MinTerm, len(request.Requests), adminpb.MaxRestoreTerm, adminpb.MaxImportedRequestCount)
	}
	records := make([]command.RequestRecord, len(request.Requests))
	for index, imported := range request.Requests {
		var err error
		if records[index], err = adminpb.DecodeRequest(imported); err != nil {
			return nil, fmt.Errorf("request index=%d has an invalid annotation: %w", index, err)
		}
	}
	// A committed entry that does not decode would stop every replica.
	if err := command.DecodeCommand(encodeRestoration(base.Epoch(request.StartEpoch), records), &command.Command{}); err != nil {
		return nil, fmt.Errorf("start_epoch=%d is invalid, or a request has an invalid id or failed_condition: %w", request.StartEpoch, err)
	}
	return records, nil
}

// encodeRestoration modifies records. The result needs version.V4 unless startEpoch is zero.
func encodeRestoration(startEpoch base.Epoch, records []command.RequestRecord) []byte {
	for index := range records {
		records[index].IsImported = startEpoch != 0 && records[index].Rewind == nil
	}
	if startEpoch == 0 {
		return command.AppendRestoration(nil, records)
	}
	return command.AppendRestoreStep(nil, startEpoch, records)
}
