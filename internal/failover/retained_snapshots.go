package failover

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// findRetainedSnapshots returns the snapshots that each chosen log holds completely.
func (s *epochSurvey) findRetainedSnapshots() *failoverpb.RetainedSnapshots {
	retained := &failoverpb.RetainedSnapshots{First: make([]uint64, len(s.chosen)), Last: make([]uint64, len(s.chosen))}
	for shard, epochs := range s.chosen {
		if epochs != nil {
			retained.First[shard], retained.Last[shard] = epochs.Recovered+1, min(epochs.Complete, s.nextEpochs[epochs.Shard])
		}
	}
	return retained
}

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
