package failover

import (
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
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

var (
	// ErrInconsistent refuses a consistent promotion. Each of the other errors wraps it.
	ErrInconsistent = errors.New("a consistent promotion is impossible")
	// ErrUnprovenOrder means that neither the barrier nor a lease proves the order.
	ErrUnprovenOrder = fmt.Errorf("%w: a write after the newest complete snapshot may have been acknowledged in sync, and "+
		"nothing proves that it preceded the switch to async", ErrInconsistent)
	// ErrMissingSyncWrite means that the coverage is not proven.
	ErrMissingSyncWrite = fmt.Errorf("%w: a write after the newest complete snapshot may have been acknowledged in sync, and "+
		"a missing or restarted node may hold the only copy of an earlier one, as may a recently replaced disk", ErrInconsistent)
	// ErrBelowFloor means that the point would take back what a request that required both sites has returned (I15).
	ErrBelowFloor = fmt.Errorf("%w: the newest complete snapshot may lack writes that were returned as in both sites", ErrInconsistent)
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

// consistentPoint is the epoch from which a consistent promotion removes all commands.
type consistentPoint struct {
	epoch base.Epoch
	// snapshot is the newest complete one up to epoch, or zero.
	snapshot base.Snapshot
	// asyncID follows the last sync state.
	asyncID base.StateID
	// refusal applies if a command lies between epoch and the first epoch of asyncID.
	refusal error
}

// checkRemovable refuses to remove a command that may have been acknowledged in sync.
func (p *consistentPoint) checkRemovable(commandEpoch base.Epoch) error {
	if commandEpoch < p.asyncID.GetFirstEpoch() {
		return p.refusal
	}
	return nil
}

// findLastSyncID returns the highest sync state that can have started, or that a survivor has consented to.
func (f *siteFacts) findLastSyncID(logsByShard [][]ReplicaLog, clusterVersion version.Version) base.StateID {
	if f.consentedSyncID != 0 && !f.mayLackConsent {
		return f.consentedSyncID
	}
	lacksMarker := func(logs []ReplicaLog) bool {
		if len(logs) == 0 {
			return false
		}
		_, missing := f.findMissingMembers(logs)
		return len(missing) == 0 && logs[0].computeLatest().Marker < f.active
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
func (f *siteFacts) holdsSyncWrites(logs []ReplicaLog, syncID base.StateID) bool {
	marker, missing := f.findMissingMembers(logs)
	return len(missing) == 0 && marker+1 >= syncID || syncID >= f.completeFrom && logs[0].computeLatest().Marker+1 >= syncID
}

// choosePoint returns the newest consistent point, or an error that wraps ErrInconsistent or errSurvivorLost.
func (s *epochSurvey) choosePoint(facts *siteFacts, logsByShard [][]ReplicaLog, syncID base.StateID) (*consistentPoint, error) {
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
	point := &consistentPoint{epoch: snapshot.Epoch, snapshot: snapshot, asyncID: syncID + 1, refusal: ErrUnprovenOrder}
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
	case snapshot.Epoch >= asyncEpoch || !hasOrderProof:
	case syncID != facts.consentedSyncID: // Nothing proves that its markers have committed.
	case coveredEpoch >= asyncEpoch:
		point.epoch = asyncEpoch
	default:
		point.snapshot, err = s.findSnapshot(coveredEpoch)
		point.epoch = point.snapshot.Epoch
	}
	if err == nil && point.epoch == 0 {
		err = point.refusal
	}
	return point, err
}

// hasLeaseProofs reports whether leases prove the order of the commands from firstEpoch on.
func (s *epochSurvey) hasLeaseProofs(firstEpoch base.Epoch) bool {
	return !slices.ContainsFunc(s.listLaterShards(firstEpoch), func(epochs *failoverpb.ReplicaEpochs) bool { return !epochs.HasLeaseProof })
}

// listRemovals returns the removals that lead to point, in the order of choices. It refuses those that the survey
// already shows to be impossible.
func (s *epochSurvey) listRemovals(point *consistentPoint, choices []Choice) (removals []*shardRemoval, err error) {
	target := uint64(point.epoch)
	for index := range choices {
		log := &choices[index].Log
		epochs, partner := s.chosen[log.Shard], s.equalPartners[log.Shard]
		lacksHistory := epochs.HistoryStart > target && (partner == nil || partner.HistoryStart > target)
		switch err := point.checkRemovable(base.Epoch(epochs.LastCommand)); {
		case epochs.LastCommand < target:
			continue
		case err != nil:
			return nil, err
		case epochs.Pinned >= target: // A leader of cluster version 2 has answered without the floor.
			return nil, ErrBelowFloor
		case lacksHistory && point.epoch < s.floorEpoch:
			// The history below the floor expires normally. The cause is the unproven fact that has lowered the point.
			return nil, point.refusal
		case lacksHistory:
			return nil, fmt.Errorf("%w: shard=%d lacks the history back to epoch=%d", ErrIncompleteShard, log.Shard, target)
		}
		cursor := &failoverpb.ChangeCursor{Store: uint32(log.ID.GetStore()), Shard: uint32(log.Shard), Epoch: target}
		removals = append(removals, &shardRemoval{choice: &choices[index], cursor: cursor, canUsePartner: partner != nil, point: point})
	}
	return removals, nil
}
