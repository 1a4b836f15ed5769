package proof

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/recovery/verdict"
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
	// AreDisksAttested is set if the disks of unverifiedNodes count as current.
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
func (f *siteFacts) isDamaged(logs []lineage.ReplicaLog) (isDamaged bool) {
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
//     none has deleted a newer replica; see lacksConsentedMarker and mayBelongToCopies.
//
// By the evidence, no write carries a state ID above highestAcked. switchover.go has an exception to group 3.
// In a damaged shard any write may be unreadable, so every state ID is named.
func (f *siteFacts) assessShard(logs []lineage.ReplicaLog) (ids []base.StateID, missing []base.NodeID) {
	var marker base.StateID
	if len(logs) > 0 {
		marker, missing = f.findMissingMembers(logs)
	}
	firstID := max(marker, base.InitialStateID)
	if f.isDamaged(logs) {
		firstID = base.InitialStateID
	}
	for id := range f.stateIDGaps.IterateStateIDs(firstID, f.highestAcked) {
		isRetained := id <= marker+1 || f.isConfinedToSurvivors(id) ||
			id.GetMode() == base.ModeSync && id >= f.completeFrom && !f.lacksConsentedMarker(logs) && !f.mayBelongToCopies(id)
		if !isRetained || len(logs) == 0 || len(missing) > 0 || f.isDamaged(logs) {
			ids = append(ids, id)
		}
	}
	return ids, missing
}

// mayBelongToCopies reports whether copies of the survivors' directories can have run the sync state id in their place.
func (f *siteFacts) mayBelongToCopies(id base.StateID) bool {
	return f.mayHaveMoved && id > max(f.active, f.consentedSyncID)
}

// lacksConsentedMarker reports whether the site has lost its newest replica of a shard: a node consents to a sync state
// only after a voter of its site has stored each marker. A leader of an earlier release can remove that replica too early.
func (f *siteFacts) lacksConsentedMarker(logs []lineage.ReplicaLog) bool {
	return len(logs) == 0 || logs[0].ComputeLatest().Marker+1 < f.consentedSyncID
}

// findMissingMembers returns the last marker that is known to be committed, and the members in this site
// that can have voted and did not report a current log, over every configuration from the commit index onward.
func (f *siteFacts) findMissingMembers(logs []lineage.ReplicaLog) (marker base.StateID, missing []base.NodeID) {
	chosen := &logs[0]
	marker = chosen.Committed.Marker
	// The cluster entered sync, so some marker committed, even if no survivor heard that it did. With the
	// whole site present, the chosen log holds it, and a member without a log never had the only copy.
	isProven := f.last.GetMode() == base.ModeSync && f.last >= f.completeFrom && chosen.ComputeLatest().Marker == f.last-1
	if isProven {
		marker = f.last - 1
	}
	// During a switchover, a log-only voter can have represented this site. A promotion drops the entries that only it holds.
	droppedLogs := lineage.ListLongerLogs(logs)
	for _, member := range chosen.ListMembers() {
		isOfMember := func(log lineage.ReplicaLog) bool { return log.ID == member.ID }
		hasAnswered := f.stores[member.ID.GetStore()] && (slices.ContainsFunc(logs, isOfMember) || isProven) &&
			!slices.ContainsFunc(droppedLogs, isOfMember)
		if member.Site == f.site && !member.Suspended && !hasAnswered {
			missing = append(missing, member.ID.GetNode())
		}
	}
	slices.Sort(missing)
	return marker, slices.Compact(missing)
}

// computeVerdict returns the verdict's part of a report. logsByShard must be ranked.
func (f *siteFacts) computeVerdict(
	logsByShard [][]lineage.ReplicaLog, getName func(base.NodeID) string,
) *twinkvv1.PromotionReport {
	report := &twinkvv1.PromotionReport{
		Verdict: verdict.NoDataLoss, LastStateId: uint64(f.last), LastMode: f.last.GetMode().String(),
		Evidence: f.explanation + f.explainDisks(), ShardCount: uint32(len(logsByShard)),
		Basis: verdict.BasisProven, HighestAckedStateId: uint64(f.highestAcked), Assumption: f.assumption,
		RestartedNodes: f.unverifiedNodes, RolledBackNodes: f.rolledBackNodes,
		LaterStatesPossiblyMissing: f.isUnbounded, SkippedStateIds: controlpb.EncodeStateIDGaps(f.stateIDGaps),
	}
	if f.isAttested || f.isMinority || f.areDisksAttested && len(f.unverifiedNodes) > 0 {
		report.Basis = verdict.BasisAttested
	}
	if f.isConfinedToSurvivors(f.highestAcked) {
		report.HighestFencedSiteStateId = uint64(f.fencedSiteLimit.id)
		report.Evidence += f.explainConfinement()
		if f.fencedSiteLimit.isAttested {
			report.Basis = verdict.BasisAttested
		}
	}
	isNamed := map[base.StateID]bool{}
	for shard, logs := range logsByShard {
		ids, missing := f.assessShard(logs)
		if len(ids) == 0 {
			continue
		}
		affected := lineage.DescribeShard(shard, logs)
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
		report.Verdict = verdict.PossibleDataLoss
		report.PossiblyMissingStateIds = append(report.PossiblyMissingStateIds, uint64(id))
	}
	if report.Verdict == verdict.NoDataLoss && len(report.Shards) > 0 {
		invariants.Failf("I8: verdict=%s with %d affected shards", report.Verdict, len(report.Shards))
	}
	report.Summary = verdict.SummarizeReport(report)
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

func collectSiteFacts(view *failover.ClusterView, fence *twinkvv1.Fence, survivors []failover.NodeResponse, bounds stateBounds) *siteFacts {
	facts := &siteFacts{
		stateBounds: bounds, site: view.GetSecondarySite(), stores: map[base.StoreID]bool{},
		areDisksAttested: view.AreDisksAttested, stateIDGaps: view.StateIDGaps,
	}
	if bounds.isMinority { // The site can have had nodes of which no survivor has heard.
		facts.completeFrom = noBound
	}
	dependsOnMoves := fence.GetSiteRestarted() && (bounds.highestAcked > bounds.active || view.AreDisksAttested)
	for _, node := range survivors {
		facts.stores[node.GetStore()] = view.IsDiskCurrent(node)
		if !view.IsDiskCurrent(node) {
			facts.completeFrom = noBound
			facts.absentDisks = append(facts.absentDisks, absentDisk{node.ID, noBound})
		}
		if view.IsRolledBack(node) {
			facts.rolledBackNodes = append(facts.rolledBackNodes, node.Name)
		} else if !view.IsDiskProven(node) || dependsOnMoves && !node.State.Uninterrupted {
			facts.unverifiedNodes = append(facts.unverifiedNodes, node.Name)
		}
		if admissionID := base.StateID(node.State.AdmissionStateId); admissionID != 0 {
			facts.completeFrom = max(facts.completeFrom, admissionID+2)
			if node.GetStore().GetStoreSerial() > 1 {
				facts.absentDisks = append(facts.absentDisks, absentDisk{node.ID, admissionID})
			}
		}
	}
	for _, node := range view.Nodes {
		switch {
		case node.Role != topology.RoleStorage || node.Site != facts.site || failover.ContainsNode(survivors, node.ID):
		case node.RemovedStateID != 0:
			facts.completeFrom = max(facts.completeFrom, node.RemovedStateID+2)
			facts.absentDisks = append(facts.absentDisks, absentDisk{node.ID, node.RemovedStateID})
		default:
			facts.completeFrom = noBound
			facts.absentDisks = append(facts.absentDisks, absentDisk{node.ID, noBound})
		}
	}
	return facts
}

// markErasedReplicas clears DiskCurrent of each survivor that may have lost a replica to a rollback: the best log lists it as a
// member, and it cannot account for that replica. The node's own verification covers only the shards that were in its layouts
// when it started.
func markErasedReplicas(survivors []failover.NodeResponse, logsByShard [][]lineage.ReplicaLog) {
	for shard, logs := range logsByShard {
		if len(logs) == 0 {
			continue
		}
		for _, member := range logs[0].ListMembers() {
			store := member.ID.GetStore()
			if member.LogOnly || member.Suspended || slices.ContainsFunc(logs, func(log lineage.ReplicaLog) bool { return log.ID.GetStore() == store }) {
				continue
			}
			for _, node := range survivors {
				if node.GetStore() == store && node.Unerased != nil && node.Unerased.Serials[uint32(shard)] < member.ID.GetSerial() {
					node.State.DiskCurrent = false
				}
			}
		}
	}
}
