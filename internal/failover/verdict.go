package failover

import (
	"fmt"
	"slices"
	"strings"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
)

// The values of a report's verdict.
const (
	VerdictNoDataLoss       = "no-data-loss"
	VerdictPossibleDataLoss = "possible-data-loss"
)

// siteFacts are the inputs of the verdict that all shards share.
type siteFacts struct {
	stateBounds
	site base.SiteID
	// stores answered with an intact disk.
	stores map[base.StoreID]bool
	// completeFrom is the lowest sync ID for which stores include every store that the site had during
	// that state and the sync-recover before it. It is noBound if a node is missing.
	completeFrom base.StateID
}

// assessShard returns the state IDs of the acknowledged writes that the best of the ranked logs may
// lack, and the members that may hold them.
//
// A committed marker m proves that the log has every write from before it. From the marker through state
// m+1 the two-site rule applies, so each write is on a member of this site. Any later state that is not
// sync can acknowledge a write in one site.
func (f *siteFacts) assessShard(logs []ReplicaLog) (ids []base.StateID, missing []base.NodeID) {
	var marker base.StateID
	if len(logs) > 0 {
		marker, missing = f.findMissingMembers(logs)
	}
	for id := max(marker, base.InitialStateID); id <= f.highestAcked; id++ {
		// A later sync state needs a marker that this log lacks, so members that it does not list may exist.
		isRetained := id <= marker+1 || id.GetMode() == base.ModeSync && id >= f.completeFrom
		if !isRetained || len(logs) == 0 || len(missing) > 0 {
			ids = append(ids, id)
		}
	}
	return ids, missing
}

// findMissingMembers returns the last marker that is known to be committed, and the members in this site
// that did not report a log, over every configuration from the commit index onward.
func (f *siteFacts) findMissingMembers(logs []ReplicaLog) (marker base.StateID, missing []base.NodeID) {
	chosen := &logs[0]
	marker = chosen.Committed.Marker
	// The cluster entered sync, so some marker committed, even if no survivor heard that it did. With the
	// whole site present, the chosen log holds it, and a member without a log never had the only copy.
	isProven := f.last.GetMode() == base.ModeSync && f.last >= f.completeFrom && chosen.computeLatest().Marker == f.last-1
	if isProven {
		marker = f.last - 1
	}
	for _, member := range chosen.listMembers() {
		hasAnswered := isProven && f.stores[member.ID.GetStore()] ||
			slices.ContainsFunc(logs, func(log ReplicaLog) bool { return log.ID == member.ID })
		if member.Site == f.site && !member.Suspended && !hasAnswered {
			missing = append(missing, member.ID.GetNode())
		}
	}
	slices.Sort(missing)
	return marker, slices.Compact(missing)
}

// describeShard returns the part of an AffectedShard that the ranked logs determine.
func describeShard(shard int, logs []ReplicaLog) *twinkvv1.AffectedShard {
	affected := &twinkvv1.AffectedShard{Shard: uint32(shard), Unavailable: len(logs) == 0}
	if len(logs) > 0 {
		ranges := logs[0].listRetainedVersions()
		affected.RetainedVersions = ranges
		affected.LastRetainedVersion = new(ranges[len(ranges)-1].Last)
		affected.LastCommittedVersion = new(computeEntryVersion(logs[0].Committed.EntryID))
	}
	return affected
}

// computeVerdict returns the verdict's part of a report. logsByShard must be ranked.
func (f *siteFacts) computeVerdict(logsByShard [][]ReplicaLog, getName func(base.NodeID) string) *twinkvv1.PromotionReport {
	report := &twinkvv1.PromotionReport{
		Verdict: VerdictNoDataLoss, LastStateId: uint64(f.last), LastMode: f.last.GetMode().String(),
		Evidence: f.explanation, ShardCount: uint32(len(logsByShard)),
	}
	isNamed := make([]bool, f.highestUsed+1)
	for shard, logs := range logsByShard {
		ids, missing := f.assessShard(logs)
		if len(ids) == 0 {
			continue
		}
		affected := describeShard(shard, logs)
		for _, id := range ids {
			affected.PossiblyMissingStateIds, isNamed[id] = append(affected.PossiblyMissingStateIds, uint64(id)), true
		}
		for _, node := range missing {
			affected.MissingMembers = append(affected.MissingMembers, getName(node))
		}
		if affected.Unavailable {
			report.UnavailableShardCount++
		}
		report.Shards = append(report.Shards, affected)
	}
	if len(report.Shards) == 0 && f.last.GetMode() != base.ModeSync {
		isNamed[f.last] = true // Only sync promises zero data loss.
	}
	for id, named := range isNamed {
		if named {
			report.Verdict, report.PossiblyMissingStateIds = VerdictPossibleDataLoss, append(report.PossiblyMissingStateIds, uint64(id))
		}
	}
	report.Summary = summarizeVerdict(report)
	return report
}

func summarizeVerdict(report *twinkvv1.PromotionReport) string {
	state := fmt.Sprintf("The last state that the secondary site persisted is %d (%s).", report.LastStateId, report.LastMode)
	if report.Verdict == VerdictNoDataLoss {
		return fmt.Sprintf("No acknowledged write is lost. %s Every secondary replica of all %d shards answered with an intact disk.", state, report.ShardCount)
	}
	var ids []string
	for _, id := range report.PossiblyMissingStateIds {
		ids = append(ids, fmt.Sprintf("%d (%s)", id, base.StateID(id).GetMode()))
	}
	summary := fmt.Sprintf("Writes acknowledged with state ID %s may be lost, in %d of %d shards. Writes acknowledged with any other state ID are retained. %s",
		strings.Join(ids, ", "), len(report.Shards), report.ShardCount, state)
	if report.UnavailableShardCount > 0 {
		summary += fmt.Sprintf(" %d shards have no surviving replica and are unavailable.", report.UnavailableShardCount)
	}
	return summary
}
