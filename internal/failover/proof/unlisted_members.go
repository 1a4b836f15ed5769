package proof

import (
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// In an async state, the primary site alone can add a member or end its suspension. The chosen log then need not list
// the secondary replica that held a sync write or completed the floor; see group 4 of assessShard.

// maxMissingMemberCount bounds the size of a plan. The report's missing nodes are complete.
const maxMissingMemberCount = 16

// absentDisk is a missing, unverified or replaced disk of the promoted site.
type absentDisk struct {
	node base.NodeID
	// lastStateID is the highest state in which the disk can have been in use, or noBound.
	lastStateID base.StateID
}

// nameUnlistedMembers extends the missing members of each shard whose chosen log may lack a write that a response has
// promised to be in both sites (I15). It adds the absent disks that can have become members after the end of that log.
func (f *siteFacts) nameUnlistedMembers(
	report *twinkvv1.PromotionReport, logsByShard [][]lineage.ReplicaLog, survey *epochSurvey, getName func(base.NodeID) string,
) {
	for _, affected := range report.Shards {
		if affected.Unavailable {
			continue
		}
		marker, _ := f.findMissingMembers(logsByShard[affected.Shard])
		asyncID := marker + 2
		isBelowFloor := f.isMinority || base.Epoch(survey.chosen[affected.Shard].GetComplete()) < survey.floorEpoch
		mayLackPromisedWrite := slices.ContainsFunc(affected.PossiblyMissingStateIds, func(id uint64) bool {
			return base.StateID(id) >= asyncID && (isBelowFloor || base.StateID(id).GetMode() == base.ModeSync)
		})
		if !mayLackPromisedWrite {
			continue
		}
		for _, disk := range f.absentDisks {
			if len(affected.MissingMembers) >= maxMissingMemberCount {
				break
			}
			if name := getName(disk.node); disk.lastStateID >= asyncID && !slices.Contains(affected.MissingMembers, name) {
				affected.MissingMembers = append(affected.MissingMembers, name)
			}
		}
	}
}

// nameMissingSuccessors adds the result of findMissingSuccessors to the missing members in report.
func nameMissingSuccessors(report *twinkvv1.PromotionReport, successors map[uint32][]string) {
	for _, affected := range report.Shards {
		for _, name := range successors[affected.Shard] {
			if !slices.Contains(affected.MissingMembers, name) {
				affected.MissingMembers = append(affected.MissingMembers, name)
			}
		}
	}
}
