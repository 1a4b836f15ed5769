package participant

import (
	"github.com/puvela/twinkv/internal/core/base"
)

// ListLaggingShards returns the shards in which the promotion that ended the generation of snapshot may have dropped one
// of its writes. isKnown is false if the node lacks the plan of that promotion.
func (p *Participant) ListLaggingShards(snapshot base.Snapshot) (shards []uint32, isKnown bool, _ error) {
	if p.proposal.Generation != uint32(snapshot.Generation)+1 {
		return nil, false, nil
	}
	plan, err := p.proposal.UnpackPlan()
	retained := plan.GetRetainedSnapshots()
	if err != nil || len(retained.GetFirst()) != plan.GetShardCount() || len(retained.GetLast()) != plan.GetShardCount() {
		return nil, false, err
	}
	for shard, first := range retained.GetFirst() {
		if epoch := uint64(snapshot.Epoch); epoch < first || epoch > retained.Last[shard] {
			shards = append(shards, uint32(shard))
		}
	}
	return shards, true, nil
}
