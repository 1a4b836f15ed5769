package failover

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/invariants"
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
	// stateIDGaps are those of earlier promotions.
	stateIDGaps base.StateIDGaps
	// stores is true for the stores that answered with a current disk.
	stores map[base.StoreID]bool
	// unverifiedNodes and rolledBackNodes name the survivors with those kinds of disks; see survivors.go.
	unverifiedNodes, rolledBackNodes []string
	// areDisksAttested is set if the disks of unverifiedNodes count as current.
	areDisksAttested bool
	// completeFrom is the lowest sync ID for which stores include every store that the site had during
	// that state and the sync-recover before it. It is noBound if a node is missing or not current.
	completeFrom base.StateID
	// absentDisks are those that the site has had, and that did not answer as current.
	absentDisks []absentDisk
	// damagedShards is the result of listDamagedShards.
	damagedShards []base.ShardID
}

// isDamaged takes the logs of one shard.
func (f *siteFacts) isDamaged(logs []ReplicaLog) (isDamaged bool) {
	if len(logs) > 0 {
		_, isDamaged = slices.BinarySearch(f.damagedShards, logs[0].Shard)
	}
	return isDamaged
}

// assessShard returns the state IDs of the acknowledged writes that the best of the ranked logs may
// lack, and the members that may hold them.
//
// Let m be the last recovery marker that the chosen log knows to be committed, or zero. The acknowledged writes
// fall into four groups:
//
//  1. State IDs below m. The leader appended the marker in state m, after these writes had committed, so they
//     precede it in the log. They are retained.
//  2. State IDs m and m+1. Those before the marker are retained likewise. The others committed under the
//     two-site rule, so a voter of this site held each of them. That voter is a member that the chosen log lists
//     and does not show as suspended: a learner can vote only after a configuration that allows it has committed,
//     again with a voter of this site, and so on by induction from the log's commit index. If all such members
//     answered with current disks, the best of their logs has every write. Otherwise both IDs are named.
//  3. Later state IDs that are not sync. A majority within the primary site commits these. They are named.
//  4. Later sync state IDs. They follow a marker that the log lacks, and an async state in which the members may
//     have changed without this site. They are named unless every store of the site answered with a current disk, and
//     none has deleted a newer replica; see lacksConsentedMarker.
//
// By the evidence, no write carries a state ID above highestAcked. switchover.go has an exception to group 3.
// In a damaged shard any write may be unreadable, so every state ID is named.
func (f *siteFacts) assessShard(logs []ReplicaLog) (ids []base.StateID, missing []base.NodeID) {
	var marker base.StateID
	if len(logs) > 0 {
		marker, missing = f.findMissingMembers(logs)
	}
	firstID := max(marker, base.InitialStateID)
	if f.isDamaged(logs) {
		firstID = base.InitialStateID
	}
	for id := range f.stateIDGaps.IterateStateIDs(firstID, f.highestAcked) {
		isRetained := id <= marker+1 || id.GetMode() == base.ModeSync && id >= f.completeFrom && !f.lacksConsentedMarker(logs) ||
			f.isConfinedToSurvivors(id)
		if !isRetained || len(logs) == 0 || len(missing) > 0 || f.isDamaged(logs) {
			ids = append(ids, id)
		}
	}
	return ids, missing
}

// lacksConsentedMarker reports whether the site has lost its newest replica of a shard: a node consents to a sync state
// only after a voter of its site has stored each marker. A leader of an earlier release can remove that replica too early.
func (f *siteFacts) lacksConsentedMarker(logs []ReplicaLog) bool {
	return len(logs) == 0 || logs[0].computeLatest().Marker+1 < f.consentedSyncID
}

// findMissingMembers returns the last marker that is known to be committed, and the members in this site
// that can have voted and did not report a current log, over every configuration from the commit index onward.
func (f *siteFacts) findMissingMembers(logs []ReplicaLog) (marker base.StateID, missing []base.NodeID) {
	chosen := &logs[0]
	marker = chosen.Committed.Marker
	// The cluster entered sync, so some marker committed, even if no survivor heard that it did. With the
	// whole site present, the chosen log holds it, and a member without a log never had the only copy.
	isProven := f.last.GetMode() == base.ModeSync && f.last >= f.completeFrom && chosen.computeLatest().Marker == f.last-1
	if isProven {
		marker = f.last - 1
	}
	// During a switchover, a log-only voter can have represented this site. A promotion drops the entries that only it holds.
	droppedLogs := listLongerLogs(logs)
	for _, member := range chosen.listMembers() {
		isOfMember := func(log ReplicaLog) bool { return log.ID == member.ID }
		hasAnswered := f.stores[member.ID.GetStore()] && (slices.ContainsFunc(logs, isOfMember) || isProven) &&
			!slices.ContainsFunc(droppedLogs, isOfMember)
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
func (f *siteFacts) computeVerdict(
	logsByShard [][]ReplicaLog, getName func(base.NodeID) string,
) *twinkvv1.PromotionReport {
	report := &twinkvv1.PromotionReport{
		Verdict: VerdictNoDataLoss, LastStateId: uint64(f.last), LastMode: f.last.GetMode().String(),
		Evidence: f.explanation + f.explainDisks(), ShardCount: uint32(len(logsByShard)),
		Basis: BasisProven, HighestAckedStateId: uint64(f.highestAcked), Assumption: f.assumption,
		RestartedNodes: f.unverifiedNodes, RolledBackNodes: f.rolledBackNodes,
		LaterStatesPossiblyMissing: f.isUnbounded, SkippedStateIds: controlpb.EncodeStateIDGaps(f.stateIDGaps),
	}
	if f.isAttested || f.areDisksAttested && len(f.unverifiedNodes) > 0 {
		report.Basis = BasisAttested
	}
	if f.isConfinedToSurvivors(f.highestAcked) {
		report.HighestFencedSiteStateId = uint64(f.fencedSiteLimit.id)
		report.Evidence += f.explainConfinement()
		if f.fencedSiteLimit.isAttested {
			report.Basis = BasisAttested
		}
	}
	isNamed := map[base.StateID]bool{}
	for shard, logs := range logsByShard {
		ids, missing := f.assessShard(logs)
		if len(ids) == 0 {
			continue
		}
		affected := describeShard(shard, logs)
		affected.Damaged = f.isDamaged(logs)
		for _, id := range ids {
			affected.PossiblyMissingStateIds = append(affected.PossiblyMissingStateIds, uint64(id))
			isNamed[id] = true
		}
		for _, node := range missing {
			affected.MissingMembers = append(affected.MissingMembers, getName(node))
		}
		if affected.Unavailable {
			report.UnavailableShardCount++
		}
		report.Shards = append(report.Shards, affected)
	}
	if len(report.Shards) == 0 && f.last.GetMode() != base.ModeSync && report.HighestFencedSiteStateId == 0 {
		isNamed[f.last] = true // Only sync promises zero data loss.
	}
	for _, id := range slices.Sorted(maps.Keys(isNamed)) {
		report.Verdict = VerdictPossibleDataLoss
		report.PossiblyMissingStateIds = append(report.PossiblyMissingStateIds, uint64(id))
	}
	if report.Verdict == VerdictNoDataLoss && len(report.Shards) > 0 {
		invariants.Failf("I8: verdict=%s with %d affected shards", report.Verdict, len(report.Shards))
	}
	report.Summary = summarizeVerdict(report)
	if count := len(f.damagedShards); count > 0 {
		report.Summary += fmt.Sprintf(" %d shards survive only on damaged replicas, so keep the fenced site's disks. "+
			"`twinkv salvage` lists the unreadable keys.", count)
	}
	return report
}

// explainDisks returns a sentence, after a space, for each kind of disk that is not proven current.
func (f *siteFacts) explainDisks() (text string) {
	if len(f.rolledBackNodes) > 0 {
		text = fmt.Sprintf(" The disks of %s were rolled back.", strings.Join(f.rolledBackNodes, ", "))
	}
	switch names := strings.Join(f.unverifiedNodes, ", "); {
	case names == "":
		return text
	case f.areDisksAttested:
		return text + fmt.Sprintf(" The operator stated that the disks of %s are intact.", names)
	default:
		return text + fmt.Sprintf(" Nothing proves that the disks of %s are current after their restart.", names)
	}
}

func summarizeVerdict(report *twinkvv1.PromotionReport) string {
	state := fmt.Sprintf("The last state that the secondary site persisted is %d (%s).",
		report.LastStateId, report.LastMode)
	if report.Verdict == VerdictNoDataLoss {
		return fmt.Sprintf("No acknowledged write is lost. %s In all %d shards, "+
			"every secondary replica that can have voted answered with an intact disk.", state, report.ShardCount)
	}
	summary := fmt.Sprintf("Writes acknowledged with state ID %s may be lost, in %d of %d shards. "+
		"Writes acknowledged with any other state ID are retained. %s",
		describeMissingStates(report, report.PossiblyMissingStateIds), len(report.Shards), report.ShardCount, state)
	if report.UnavailableShardCount > 0 {
		summary += fmt.Sprintf(" %d shards have no surviving replica and are unavailable.", report.UnavailableShardCount)
	}
	return summary + lateCallWarning
}
