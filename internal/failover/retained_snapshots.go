package failover

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// findRetainedSnapshots returns the snapshots that every chosen log holds completely, or nil if a shard has no such log.
func (s *epochSurvey) findRetainedSnapshots() *failoverpb.EpochRange {
	if slices.Contains(s.chosen, nil) {
		return nil
	}
	retained := &failoverpb.EpochRange{Last: uint64(min(findCompleteEpoch(s.chosen), s.lowestNodeEpoch))}
	for _, epochs := range s.chosen {
		retained.First = max(retained.First, epochs.Recovered+1)
	}
	return retained
}

// RetainsSnapshot reports whether the promotion that ended the generation of snapshot has kept all its writes. It is
// false if the node lacks the plan of that promotion.
func (p *Participant) RetainsSnapshot(snapshot base.Snapshot) (bool, error) {
	if p.proposal.Generation != uint32(snapshot.Generation)+1 {
		return false, nil
	}
	plan, err := p.proposal.UnpackPlan()
	retained := plan.GetRetainedSnapshots()
	return retained.GetFirst() <= uint64(snapshot.Epoch) && uint64(snapshot.Epoch) <= retained.GetLast(), err
}
