package failover

import (
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// listRemovals returns the removals, in the order of choices.
func (s *epochSurvey) listRemovals(choices []Choice) (removals []*shardRemoval) {
	for index := range choices {
		log := &choices[index].Log
		epochs := s.chosen[log.Shard]
		if target := max(uint64(s.snapshot.Epoch), epochs.Pinned+1); epochs.LastCommand >= target {
			cursor := &failoverpb.ChangeCursor{Store: uint32(log.ID.GetStore()), Shard: uint32(log.Shard), Epoch: target}
			removals = append(removals, &shardRemoval{
				choice: &choices[index], cursor: cursor, canUsePartner: s.equalPartners[log.Shard] != nil,
				minEpoch: s.minRemovableEpoch,
			})
		}
	}
	return removals
}

// checkFirstEpoch refuses a removal whose oldest command, of epoch firstEpoch, may have been acknowledged in sync.
func (r *shardRemoval) checkFirstEpoch(firstEpoch base.Epoch) error {
	if firstEpoch < r.minEpoch {
		return fmt.Errorf("%w: a write after the newest complete snapshot may have been acknowledged in sync "+
			"by a missing or restarted node", ErrInconsistent)
	}
	return nil
}
