package salvage

import (
	"context"
	"errors"
	"io"

	"github.com/cespare/xxhash/v2"

	"google.golang.org/grpc"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/node/repair"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/replicamerge"
)

// patchPartSize is below the size limit of a request.
const patchPartSize = 2 << 20

// RemoteNode is a Node that is reached through gRPC. Context applies to all calls.
type RemoteNode struct {
	Context context.Context
	Client  adminpb.SalvageClient
}

// ListDamagedShards implements Node.
func (n RemoteNode) ListDamagedShards() (shards []repair.DamagedShard, err error) {
	response, err := n.Client.ListDamagedShards(n.Context, &adminpb.ListDamagedShardsRequest{})
	for _, described := range response.GetShards() {
		shard := repair.DamagedShard{Shard: base.ShardID(described.Shard)}
		if described.Refusal != "" {
			shard.Refusal = errors.New(described.Refusal)
		}
		for _, member := range described.Members {
			shard.Members = append(shard.Members,
				repair.SalvageMember{ID: base.ReplicaID(member.Replica), IsReplicating: member.Replicating})
		}
		shards = append(shards, shard)
	}
	return shards, err
}

// SurveyReplica implements Node.
func (n RemoteNode) SurveyReplica(shard base.ShardID) (*replicamerge.Survey, error) {
	data, err := joinParts(n.Client.SurveyReplica(n.Context, &adminpb.SurveyReplicaRequest{Shard: uint32(shard)}))
	if err != nil || len(data) == 0 {
		return nil, err
	}
	return kv.DecodeSurvey(data)
}

// OpenReplica implements Node.
func (n RemoteNode) OpenReplica(shard base.ShardID) replicamerge.ReplicaReader {
	return remoteReplica{n, uint32(shard)}
}

// ProposeSalvage implements Node.
func (n RemoteNode) ProposeSalvage(shard base.ShardID, plan *replicamerge.Plan) (raft.EntryID, error) {
	response, err := n.Client.ProposeSalvage(n.Context, &adminpb.ProposeSalvageRequest{Shard: uint32(shard), Plan: plan.Encode()})
	return raft.EntryID{Index: base.LogIndex(response.GetIndex()), Term: base.Term(response.GetTerm())}, err
}

// StageSalvage implements Node.
func (n RemoteNode) StageSalvage(shard base.ShardID, patch *kv.SalvagePatch) (err error) {
	data := patch.Encode()
	checksum := xxhash.Sum64(data)
	for offset := 0; offset < len(data) && err == nil; offset += patchPartSize {
		end := min(offset+patchPartSize, len(data))
		_, err = n.Client.StageSalvage(n.Context, &adminpb.StageSalvageRequest{
			Shard: uint32(shard), Checksum: checksum, Offset: uint64(offset), Data: data[offset:end], Last: end == len(data),
		})
	}
	return err
}

type remoteReplica struct {
	RemoteNode
	shard uint32
}

func (r remoteReplica) ReadExcerpt(ranges recordloss.Loss) (*replicamerge.Excerpt, error) {
	data, err := joinParts(r.Client.ReadExcerpt(r.Context, &adminpb.ReadExcerptRequest{Shard: r.shard, Ranges: ranges.Encode()}))
	if err != nil {
		return nil, err
	}
	return replicamerge.DecodeExcerpt(data)
}

func (r remoteReplica) ListChangedKeys(lagging replicamerge.LaggingState) (recordloss.Loss, error) {
	data, err := joinParts(r.Client.ListChangedKeys(r.Context, &adminpb.ListChangedKeysRequest{
		Shard: r.shard, Index: uint64(lagging.Ancestor.Index), Term: uint64(lagging.Ancestor.Term), Epoch: uint64(lagging.Epoch),
		CompleteIndex: uint64(lagging.Complete.Index), CompleteTerm: uint64(lagging.Complete.Term),
	}))
	if err != nil {
		return nil, err
	}
	return recordloss.Decode(data)
}

// joinParts takes the results of a streaming call.
func joinParts(stream grpc.ServerStreamingClient[adminpb.EncodedPart], err error) (data []byte, _ error) {
	for err == nil {
		var part *adminpb.EncodedPart
		part, err = stream.Recv()
		data = append(data, part.GetData()...)
	}
	if errors.Is(err, io.EOF) {
		return data, nil
	}
	return nil, err
}
