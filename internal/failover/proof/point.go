package proof

import (
	"errors"
	"fmt"
	"slices"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// A consistent point is an epoch. No surviving entry below it was sent after a write that is missing, or not below it,
// had been acknowledged or read (I12). spec/point.pml is the model.
//
// Let s be the last sync state, and k the first epoch of the async state s+1. No response of state s or earlier has
// exposed an entry from k on, so a point at or after k removes no sync write (I2). The candidates are, in order:
//
//  1. The newest snapshot that every chosen log holds completely, if it is not below k.
//  2. k itself, given two facts. The order: each surviving entry below k was appended before every response of state
//     s+1, by a complete barrier (package mode) or by a lease (package partition). The coverage: each chosen log has all
//     writes that the earlier responses exposed. Those committed in both sites or precede a recovery marker, so only a
//     missing disk can break the coverage.
//  3. The newest snapshot of the shards for which a fact is not proven, if no surviving command lies between it and k.
//     The state at k then equals that snapshot.
//
// At each of these points a transaction across shards has all its prepares, or no written part. That needs only the coverage.

var (
	// ErrInconsistent refuses a consistent promotion. Each of the other errors wraps it.
	ErrInconsistent = errors.New("a consistent promotion is impossible")
	// ErrUnprovenOrder means that neither the barrier nor a lease proves the order.
	ErrUnprovenOrder = fmt.Errorf("%w: a write after the newest complete snapshot may have been acknowledged in sync, and "+
		"nothing proves that it preceded the switch to async", ErrInconsistent)
	// ErrMissingSyncWrite means that the coverage is not proven.
	ErrMissingSyncWrite = fmt.Errorf("%w: a write after the newest complete snapshot may have been acknowledged in sync, and "+
		"a missing or restarted node may hold the only copy of an earlier one, as may a recently replaced disk", ErrInconsistent)
	// ErrBelowFloor means that the point would take back what a request that required both sites has returned (I15), or some
	// shards of a restore or a revert (I16).
	ErrBelowFloor = fmt.Errorf("%w: the newest complete snapshot may lack writes that were returned as in both sites, or that complete a restore or a revert",
		ErrInconsistent)
	// errUnknownFloor is the ErrBelowFloor of survivors whose current disks do not intersect every majority. A majority
	// without them can have stored any later floor, so no point that removes a write is known to reach it.
	errUnknownFloor = fmt.Errorf("%w: most disks are missing or may be old copies; "+
		"start the missing nodes, or pass --confirm-disks-intact after a reboot", ErrBelowFloor)
	// ErrIncompleteShard means that a shard has no data, or no history back to the point.
	ErrIncompleteShard = fmt.Errorf("%w: a shard is incomplete", ErrInconsistent)
	// errVersion3History means that an export of the removed writes could put back parts of a restore or a revert.
	errVersion3History = fmt.Errorf("%w: the history of a cluster version below 4 does not identify restores and reverts", ErrInconsistent)
	// ErrInconsistentPlan means that it is too late for a consistent promotion.
	ErrInconsistentPlan = fmt.Errorf("%w: an earlier run has chosen a plan that is not proven consistent, and a plan never changes", ErrInconsistent)
)

// ConsistentPoint is the epoch from which a consistent promotion removes all commands.
type ConsistentPoint struct {
	Epoch base.Epoch
	// Snapshot is the newest complete one up to epoch, or zero.
	Snapshot base.Snapshot
	// asyncID follows the last sync state.
	asyncID base.StateID
	// refusal applies if a command lies between epoch and the first epoch of asyncID.
	refusal error
	// lacksOrderProof is set if the point keeps transactions whole, but is not proven consistent.
	lacksOrderProof bool
}

// CheckRemovable refuses to remove a command that may have been acknowledged in sync.
func (p *ConsistentPoint) CheckRemovable(commandEpoch base.Epoch) error {
	if commandEpoch < p.asyncID.GetFirstEpoch() {
		return p.refusal
	}
	return nil
}

// findLastSyncID returns the highest sync state that can have started, or that a survivor has consented to.
func (f *siteFacts) findLastSyncID(logsByShard [][]lineage.ReplicaLog, clusterVersion version.Version) base.StateID {
	if f.consentedSyncID != 0 && !f.mayLackConsent {
		return f.consentedSyncID
	}
	lacksMarker := func(logs []lineage.ReplicaLog) bool {
		if len(logs) == 0 {
			return false
		}
		_, missing := f.findMissingMembers(logs)
		return len(missing) == 0 && logs[0].ComputeLatest().Marker < f.active
	}
	id := f.active.GetNextAsync() - 1
	needsConsent := clusterVersion >= version.V3 && !f.mayLackConsent
	if id > f.active && (needsConsent || slices.ContainsFunc(logsByShard, lacksMarker)) {
		id = f.active - 2 // The active sync-recover state has not led to sync.
	}
	return max(id, f.consentedSyncID)
}

// holdsSyncWrites reports whether the chosen one of logs has every entry that committed before the end of the state
// syncID, all of whose markers have committed. See groups 1, 2 and 4 of assessShard.
func (f *siteFacts) holdsSyncWrites(logs []lineage.ReplicaLog, syncID base.StateID) bool {
	marker, missing := f.findMissingMembers(logs)
	return len(missing) == 0 && marker+1 >= syncID || syncID >= f.completeFrom && logs[0].ComputeLatest().Marker+1 >= syncID
}

// choosePoint returns the newest consistent point, or an error that wraps ErrInconsistent or ErrSurvivorLost.
func (s *epochSurvey) choosePoint(
	facts *siteFacts, logsByShard [][]lineage.ReplicaLog, syncID base.StateID, needsOrderProof bool,
) (*ConsistentPoint, error) {
	if shard := slices.Index(s.chosen, nil); shard >= 0 {
		return nil, fmt.Errorf("%w: shard=%d has no surviving replica", ErrIncompleteShard, shard)
	}
	snapshot, err := s.findSnapshot(findCompleteEpoch(s.chosen))
	if err != nil {
		return nil, err
	}
	// A forced recovery may have dropped entries of the earlier snapshots, and writes of the sync state.
	for _, epochs := range s.chosen {
		if base.Epoch(epochs.Recovered) >= max(snapshot.Epoch, 1) {
			return nil, fmt.Errorf("%w: shard=%d had a forced recovery after the newest complete snapshot", ErrIncompleteShard, epochs.Shard)
		}
	}
	point := &ConsistentPoint{Epoch: snapshot.Epoch, Snapshot: snapshot, asyncID: syncID + 1, refusal: ErrUnprovenOrder}
	asyncEpoch := point.asyncID.GetFirstEpoch()
	if s.floorEpoch > max(snapshot.Epoch, asyncEpoch) {
		return nil, ErrBelowFloor
	}
	coveredEpoch := findCompleteEpoch(s.listShards(func(epochs *failoverpb.ReplicaEpochs) bool {
		return !facts.holdsSyncWrites(slices.Concat(logsByShard[epochs.Shard], s.emptyLogs[epochs.Shard]), syncID)
	}))
	if coveredEpoch < asyncEpoch {
		point.refusal = ErrMissingSyncWrite
	}
	hasOrderProof := facts.completeBarrierID == point.asyncID || s.hasLeaseProofs(max(snapshot.Epoch, 1))
	switch {
	case snapshot.Epoch >= asyncEpoch || needsOrderProof && !hasOrderProof:
	case syncID != facts.consentedSyncID: // Nothing proves that its markers have committed.
	case coveredEpoch >= asyncEpoch:
		point.Epoch, point.lacksOrderProof = asyncEpoch, !hasOrderProof
	default:
		point.Snapshot, err = s.findSnapshot(coveredEpoch)
		point.Epoch = point.Snapshot.Epoch
	}
	if err == nil && point.Epoch == 0 {
		err = point.refusal
	}
	return point, err
}

// hasLeaseProofs reports whether leases prove the order of the commands from firstEpoch on.
func (s *epochSurvey) hasLeaseProofs(firstEpoch base.Epoch) bool {
	return !slices.ContainsFunc(s.listLaterShards(firstEpoch), func(epochs *failoverpb.ReplicaEpochs) bool { return !epochs.HasLeaseProof })
}

// Removal is a shard whose chosen log has commands from the consistent point on.
type Removal struct {
	Shard base.ShardID
	// HasEqualPartner is set if the partner of the chosen replica has the same log.
	HasEqualPartner bool
}

// listRemovals returns the removals that lead to point, in the order of the shards. It refuses those that the survey
// already shows to be impossible.
func (s *epochSurvey) listRemovals(point *ConsistentPoint) (removals []Removal, err error) {
	target := uint64(point.Epoch)
	for shard, epochs := range s.chosen {
		partner := s.equalPartners[base.ShardID(shard)]
		lacksHistory := epochs.HistoryStart > target && (partner == nil || partner.HistoryStart > target)
		switch err := point.CheckRemovable(base.Epoch(epochs.LastCommand)); {
		case epochs.LastCommand < target:
			continue
		case err != nil:
			return nil, err
		case epochs.Pinned >= target: // See kv.ComputePinnedEpoch.
			return nil, ErrBelowFloor
		case lacksHistory && point.Epoch < s.floorEpoch:
			// The history below the floor expires normally. The cause is the unproven fact that has lowered the point.
			return nil, point.refusal
		case lacksHistory:
			return nil, fmt.Errorf("%w: shard=%d lacks the history back to epoch=%d", ErrIncompleteShard, shard, target)
		}
		removals = append(removals, Removal{Shard: base.ShardID(shard), HasEqualPartner: partner != nil})
	}
	return removals, nil
}

// ListRemovableStateIDs returns the state IDs that a write from point on can carry.
func (a *Assessment) ListRemovableStateIDs(point *ConsistentPoint) (ids []uint64) {
	for id := range a.facts.stateIDGaps.IterateStateIDs(point.asyncID, a.facts.highestAcked) {
		if id.GetMode() != base.ModeSync && (id+1).GetNextAsync().GetFirstEpoch() > point.Epoch {
			ids = append(ids, uint64(id))
		}
	}
	return ids
}

func (p *ConsistentPoint) isSnapshot() bool { return p.Epoch == p.Snapshot.Epoch }

func (p *ConsistentPoint) String() string {
	if p.isSnapshot() {
		return "the snapshot of " + p.Snapshot.GetTime().Format(time.RFC3339)
	}
	return fmt.Sprintf("the end of replication to both sites, before async state %d", p.asyncID)
}

// DescribeConsistency states that the retained writes end at p.
func (p *ConsistentPoint) DescribeConsistency(report *twinkvv1.PromotionReport) {
	if p.lacksOrderProof {
		if !report.Consistent { // The verdict can be a proof by itself.
			report.Consistency = fmt.Sprintf("The retained writes end at %s, but nothing proves that each preceded the switch to async.", p)
		}
		return
	}
	report.Consistent = true
	if p.isSnapshot() {
		report.Snapshot, report.Consistency = p.Snapshot.String(), fmt.Sprintf("The retained writes are %s.", p)
		return
	}
	report.ConsistentBeforeStateId = uint64(p.asyncID)
	report.Consistency = fmt.Sprintf("Every retained write was sent before any switch to async state %d, "+
		"and every write that was acknowledged or read before that is retained.", p.asyncID)
}
