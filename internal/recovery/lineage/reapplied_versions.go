package lineage

import (
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// `dr reconcile apply` puts the writes that a promotion dropped back with their versions, in ascending order, and a retry
// is then acknowledged with such a version. So a log holds them only up to the position that apply has reached in it.

// exportedGenerationCount is the number of promotions whose exports apply accepts.
const exportedGenerationCount = 2

// listPromotions returns the recorded recoveries that started a generation, the latest first.
func (l *ReplicaLog) listPromotions() (promotions []raft.Recovery) {
	for _, recovery := range slices.Backward(l.ListRecoveries()) {
		if startsGeneration(&recovery) {
			promotions = append(promotions, recovery)
		}
	}
	return promotions
}

// ReadReappliedPositions stores, for the first results of listPromotions, the position after the whole log in the exports
// of the generation that each has ended. It stops after a positive one, whose export may hold writes of earlier
// generations too, and at an unreadable one.
func (l *ReplicaLog) ReadReappliedPositions(readPosition func(base.Generation) (base.Version, error)) {
	for index, promotion := range l.listPromotions() {
		if index == exportedGenerationCount || index > 0 && l.reappliedPositions[index-1] != 0 {
			return
		}
		position, err := readPosition(computeGeneration(promotion.Term) - 1)
		if err != nil {
			return
		}
		l.reappliedPositions = append(l.reappliedPositions, position)
	}
}

// removeUnappliedVersions returns ranges without the versions that a promotion took back, and that apply has not reached.
func (l *ReplicaLog) removeUnappliedVersions(ranges []*twinkvv1.VersionRange) []*twinkvv1.VersionRange {
	promotions := l.listPromotions()
	for index := range min(len(promotions), len(l.reappliedPositions)) {
		promotion, position := &promotions[index], uint64(l.reappliedPositions[index])
		kept := []*twinkvv1.VersionRange{{First: 1, Last: position}}
		for _, retained := range ListRecoveredVersions(promotion) {
			if retained.First = max(retained.First, position+1); promotion.FirstRemoved != 0 {
				retained.Last = min(retained.Last, uint64(promotion.FirstRemoved)-1)
			}
			kept = append(kept, retained)
		}
		ranges = restrictEarlierVersions(ranges, kept, promotion.Term)
	}
	return ranges
}

// RemoveReappliedVersions returns ranges without the versions from first, unless that is zero, to the end of its generation.
func (l *ReplicaLog) RemoveReappliedVersions(ranges []*twinkvv1.VersionRange, first uint64) []*twinkvv1.VersionRange {
	for _, promotion := range slices.Backward(l.listPromotions()) {
		if first != 0 && first < uint64(base.ComputeVersion(promotion.Term, 0)) {
			return restrictEarlierVersions(ranges, []*twinkvv1.VersionRange{{First: 1, Last: first - 1}}, promotion.Term)
		}
	}
	return ranges
}
