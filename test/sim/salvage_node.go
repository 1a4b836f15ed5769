package sim

import (
	"errors"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/node/repair"
	"github.com/puvela/twinkv/internal/ops/salvage"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/replicamerge"
)

var errNodeStopped = errors.New("the node has stopped or does not answer")

// SalvageNode implements salvage.Node. Its values pass through their encodings, as they do with gRPC.
type SalvageNode struct{ *Process }

// NewSalvageCoordinator returns the coordinator of `twinkv salvage`, for the nodes that are running.
func (c *Cluster) NewSalvageCoordinator() *salvage.Coordinator {
	coordinator := &salvage.Coordinator{Nodes: map[base.NodeID]salvage.Node{}, Sleep: func(duration time.Duration) error {
		c.RunFor(duration)
		return nil
	}}
	coordinator.RecordSkippedRemoval = c.NewCoordinator(nil).RecordSkippedRemoval
	for _, p := range c.GetNodes() {
		if p.GetNode() != nil {
			coordinator.Nodes[p.Spec.ID] = SalvageNode{p}
		}
	}
	return coordinator
}

// awaitCall runs start on the node's thread, and the simulation until that has called done.
func (n SalvageNode) awaitCall(start func(running *node.Node, done func(error))) error {
	running, isDone, result := n.GetNode(), false, errNodeStopped
	if running != nil {
		n.Call(func() { start(running, func(err error) { isDone, result = true, err }) })
		n.Cluster.RunUntil(time.Minute, func() bool { return isDone || n.GetNode() != running })
	}
	return result
}

func (n SalvageNode) ListDamagedShards() (shards []repair.DamagedShard, err error) {
	err = n.awaitCall(func(running *node.Node, done func(error)) {
		shards = running.GetRepairManager().ListDamagedShards()
		done(nil)
	})
	return shards, err
}

func (n SalvageNode) SurveyReplica(shard base.ShardID) (survey *replicamerge.Survey, err error) {
	err = n.awaitCall(func(running *node.Node, done func(error)) {
		running.GetRepairManager().SurveyReplica(shard, func(result *replicamerge.Survey, err error) {
			survey = result
			done(err)
		})
	})
	if survey == nil {
		return nil, err
	}
	return kv.DecodeSurvey(survey.Encode())
}

func (n SalvageNode) OpenReplica(shard base.ShardID) replicamerge.ReplicaReader {
	return salvageReplica{n, shard}
}

func (n SalvageNode) ProposeSalvage(shard base.ShardID, plan *replicamerge.Plan) (planID raft.EntryID, err error) {
	err = n.awaitCall(func(running *node.Node, done func(error)) {
		var refusal error
		planID, refusal = running.GetRepairManager().ProposeSalvage(shard, plan)
		done(refusal)
	})
	return planID, err
}

func (n SalvageNode) StageSalvage(shard base.ShardID, patch *kv.SalvagePatch) error {
	decoded, err := kv.DecodeSalvagePatch(patch.Encode())
	if err != nil {
		return err
	}
	return n.awaitCall(func(running *node.Node, done func(error)) {
		done(running.GetRepairManager().StageSalvage(shard, decoded))
	})
}

// salvageReplica implements replicamerge.ReplicaReader.
type salvageReplica struct {
	SalvageNode
	shard base.ShardID
}

func (r salvageReplica) readImage(read func(*kv.Image) error) error {
	return r.awaitCall(func(running *node.Node, done func(error)) {
		running.GetRepairManager().ReadReplica(r.shard, read, done)
	})
}

func (r salvageReplica) ReadExcerpt(ranges recordloss.Loss) (excerpt *replicamerge.Excerpt, err error) {
	if err := r.readImage(func(image *kv.Image) (err error) {
		excerpt, err = image.ReadExcerpt(ranges)
		return err
	}); err != nil {
		return nil, err
	}
	return replicamerge.DecodeExcerpt(excerpt.Encode())
}

func (r salvageReplica) ListChangedKeys(lagging replicamerge.LaggingState) (changed recordloss.Loss, err error) {
	err = r.readImage(func(image *kv.Image) (err error) {
		changed, err = image.ListChangedKeys(lagging)
		return err
	})
	return changed, err
}
