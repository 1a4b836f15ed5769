package admin

import (
	"context"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/node/repair"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/replicamerge"
)

const encodedPartSize = 1 << 20

type partStream = grpc.ServerStreamingServer[adminpb.EncodedPart]

// salvageService implements adminpb.SalvageServer on a storage node.
type salvageService struct {
	adminpb.UnimplementedSalvageServer
	admin *Service

	mutex sync.Mutex
	// upload holds the parts of the latest patch until its last one. mutex guards it.
	upload []byte
}

// ListDamagedShards implements adminpb.SalvageServer.
func (s *salvageService) ListDamagedShards(
	ctx context.Context, _ *adminpb.ListDamagedShardsRequest,
) (*adminpb.ListDamagedShardsResponse, error) {
	var shards []repair.DamagedShard
	if err := s.admin.thread.Call(ctx, func() { shards = s.admin.node.GetRepairManager().ListDamagedShards() }); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	response := &adminpb.ListDamagedShardsResponse{}
	for _, shard := range shards {
		described := &adminpb.DamagedShard{Shard: uint32(shard.Shard)}
		if shard.Refusal != nil {
			described.Refusal = shard.Refusal.Error()
		}
		for _, member := range shard.Members {
			described.Members = append(described.Members,
				&adminpb.SalvageMember{Replica: uint64(member.ID), Replicating: member.IsReplicating})
		}
		response.Shards = append(response.Shards, described)
	}
	return response, nil
}

// awaitNode runs start on the node's thread, and returns the error that it passes to done as a gRPC status.
func (s *salvageService) awaitNode(ctx context.Context, start func(done func(error))) error {
	refusal, err := awaitResult(ctx, s.admin.thread, start)
	if err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	if refusal != nil {
		return status.Error(codes.FailedPrecondition, refusal.Error())
	}
	return nil
}

func sendParts(stream partStream, data []byte) error {
	for part := range slices.Chunk(data, encodedPartSize) {
		if err := stream.Send(&adminpb.EncodedPart{Data: part}); err != nil {
			return err
		}
	}
	return nil
}

// SurveyReplica implements adminpb.SalvageServer.
func (s *salvageService) SurveyReplica(request *adminpb.SurveyReplicaRequest, stream partStream) error {
	var survey *replicamerge.Survey
	err := s.awaitNode(stream.Context(), func(done func(error)) {
		s.admin.node.GetRepairManager().SurveyReplica(base.ShardID(request.Shard), func(result *replicamerge.Survey, err error) {
			survey = result
			done(err)
		})
	})
	if err != nil || survey == nil {
		return err
	}
	return sendParts(stream, survey.Encode())
}

// sendReplicaRead sends the encoding of what read returns for the replica of shard.
func sendReplicaRead[T interface{ Encode() []byte }](
	s *salvageService, shard uint32, stream partStream, read func(*kv.Image) (T, error),
) error {
	var result T
	err := s.awaitNode(stream.Context(), func(done func(error)) {
		s.admin.node.GetRepairManager().ReadReplica(base.ShardID(shard), func(image *kv.Image) (err error) {
			result, err = read(image)
			return err
		}, done)
	})
	if err != nil {
		return err
	}
	return sendParts(stream, result.Encode())
}

// ReadExcerpt implements adminpb.SalvageServer.
func (s *salvageService) ReadExcerpt(request *adminpb.ReadExcerptRequest, stream partStream) error {
	ranges, err := recordloss.Decode(request.Ranges)
	if err != nil {
		return status.Errorf(codes.InvalidArgument, "ranges of shard=%d: %v", request.Shard, err)
	}
	return sendReplicaRead(s, request.Shard, stream, func(image *kv.Image) (*replicamerge.Excerpt, error) {
		return image.ReadExcerpt(ranges)
	})
}

// ListChangedKeys implements adminpb.SalvageServer.
func (s *salvageService) ListChangedKeys(request *adminpb.ListChangedKeysRequest, stream partStream) error {
	lagging := replicamerge.LaggingState{
		Ancestor: raft.EntryID{Index: base.LogIndex(request.Index), Term: base.Term(request.Term)},
		Epoch:    base.Epoch(request.Epoch),
		Complete: raft.EntryID{Index: base.LogIndex(request.CompleteIndex), Term: base.Term(request.CompleteTerm)},
	}
	return sendReplicaRead(s, request.Shard, stream, func(image *kv.Image) (recordloss.Loss, error) {
		return image.ListChangedKeys(lagging)
	})
}

// checkSalvageCaller refuses a command whose merge would drop the jobs and the removed writes of the shard.
func checkSalvageCaller(ctx context.Context) error {
	if rpc.GetCallerVersion(ctx) < version.Latest {
		return status.Error(codes.PermissionDenied, "a command of an earlier release may drop no records; run it again with the binary of the nodes")
	}
	return nil
}

// ProposeSalvage implements adminpb.SalvageServer. Nothing is dropped unless the audit event has committed.
func (s *salvageService) ProposeSalvage(
	ctx context.Context, request *adminpb.ProposeSalvageRequest,
) (*adminpb.ProposeSalvageResponse, error) {
	if err := checkSalvageCaller(ctx); err != nil {
		return nil, err
	}
	plan, err := replicamerge.DecodePlan(request.Plan)
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "plan of shard=%d: %v", request.Shard, err)
	}
	event := &controlpb.RecordSalvageRequest{Shard: request.Shard, Records: plan.Loss.DescribeRanges()}
	if _, err := s.admin.forwardOperation(ctx, event); err != nil {
		return nil, err
	}
	var planID raft.EntryID
	if err := s.awaitNode(ctx, func(done func(error)) {
		var refusal error
		planID, refusal = s.admin.node.GetRepairManager().ProposeSalvage(base.ShardID(request.Shard), &plan)
		done(refusal)
	}); err != nil {
		return nil, err
	}
	return &adminpb.ProposeSalvageResponse{Index: uint64(planID.Index), Term: uint64(planID.Term)}, nil
}

// StageSalvage implements adminpb.SalvageServer.
func (s *salvageService) StageSalvage(
	ctx context.Context, request *adminpb.StageSalvageRequest,
) (*adminpb.StageSalvageResponse, error) {
	data := s.addPatchPart(request)
	if !request.Last {
		return &adminpb.StageSalvageResponse{}, nil
	}
	if xxhash.Sum64(data) != request.Checksum {
		return nil, status.Errorf(codes.Aborted, "another salvage has interrupted the patch of shard=%d", request.Shard)
	}
	patch, err := kv.DecodeSalvagePatch(data)
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "patch of shard=%d: %v", request.Shard, err)
	}
	return &adminpb.StageSalvageResponse{}, s.awaitNode(ctx, func(done func(error)) {
		done(s.admin.node.GetRepairManager().StageSalvage(base.ShardID(request.Shard), patch))
	})
}

// addPatchPart returns the parts since the last one with offset zero.
func (s *salvageService) addPatchPart(request *adminpb.StageSalvageRequest) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if request.Offset == 0 {
		s.upload = nil
	}
	s.upload = append(s.upload, request.Data...)
	data := s.upload
	if request.Last {
		s.upload = nil
	}
	return data
}
