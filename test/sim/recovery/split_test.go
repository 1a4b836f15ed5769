package recovery

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/core/command"
)

const splitRefusal = "would split"

// prediction says whether an outcome may occur, and whether it must.
type prediction struct{ isPermitted, isRequired bool }

// checkSplit compares a restore or a revert with expected, and reports whether it has refused to split a transaction.
func (s *scenario) checkSplit(name string, result commandResult, expected prediction) (isRefused bool) {
	switch isRefused = result.exitCode != 0; {
	case isRefused && expected.isPermitted:
		s.checkRefusal(name, result, splitRefusal)
		s.counts[map[bool]string{true: "required refusal to split", false: "permitted refusal to split"}[expected.isRequired]]++
	case expected.isRequired:
		s.Failf("I14: expected a refusal to split a transaction: %s", result)
	default:
		s.requireSuccess(result, nil)
	}
	return isRefused
}

// predictRestoreSplit takes the revisions that the backup can have. A tag splits if the restore changes one of its keys, and omits
// or leaves another.
func (s *scenario) predictRestoreSplit(a *account, bounds cut, prefix string, deletesExtraKeys bool) prediction {
	expected, current := prediction{isRequired: true}, a.getState()
	mayKeepExpiringKey := !deletesExtraKeys && s.hasExpiringKey([]*account{a})
	for _, past := range a.history[bounds.first : bounds.last+1] {
		hasChangedKey, hasOtherKey := false, false
		for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(past.values)), maps.Keys(current.values)) {
			isChanged := strings.HasPrefix(key, prefix) && (deletesExtraKeys || past.values[key] != "")
			hasChangedKey, hasOtherKey = hasChangedKey || isChanged, hasOtherKey || !isChanged
		}
		expected.isPermitted = expected.isPermitted || hasChangedKey && (hasOtherKey || mayKeepExpiringKey)
		expected.isRequired = expected.isRequired && hasChangedKey && hasOtherKey
	}
	return expected
}

// keyChange is a change of some keys of one account between startedAt and endedAt.
type keyChange struct {
	keys               []string
	startedAt, endedAt time.Duration
	// mayBeRewind is set unless the shard can tell that a client or an expiry has made the change.
	mayBeRewind bool
}

func (c keyChange) hasKey(prefix string, isInside bool) bool {
	return slices.ContainsFunc(c.keys, func(key string) bool { return strings.HasPrefix(key, prefix) == isInside })
}

// listKeyChanges returns one change for each revision after first.
func (s *scenario) listKeyChanges(a *account, first int) (changes []keyChange) {
	// Once request IDs have expired, a shard may have forgotten a rewind up to the epoch of its oldest one.
	var oldestRemembered *keyChange
	for index := first + 1; index < len(a.history); index++ {
		previous, next := a.history[index-1], a.history[index]
		change := keyChange{startedAt: next.startedAt, endedAt: next.endedAt, mayBeRewind: next.execution == nil}
		for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(previous.versions)), maps.Keys(next.versions)) {
			if previous.versions[key] != next.versions[key] || previous.values[key] != next.values[key] {
				change.keys = append(change.keys, key)
			}
		}
		for e := range next.deadlines {
			if previous.deadlines[e] == 0 {
				change.keys = slices.AppendSeq(change.keys, maps.Keys(e.writes))
			}
		}
		if s.GetTime() > deduplicationWindow && (oldestRemembered == nil || s.mayShareEpoch(*oldestRemembered, change)) {
			change.mayBeRewind = true
		}
		if oldestRemembered == nil && next.execution != nil && next.startedAt > max(s.GetTime()-deduplicationWindow, s.historyStartedAt) {
			oldestRemembered = &change
		}
		changes = append(changes, change)
	}
	return changes
}

// findSnapshotTime returns the time of the current generation's last snapshot at or before at, or zero.
func (s *scenario) findSnapshotTime(at time.Duration) time.Duration {
	if coordinator := s.FindLeader(command.CoordinatorShard); coordinator != nil {
		if found := coordinator.GetNode().GetSnapshotCatalog().FindByTime(s.GetWallTime().Add(at - s.GetTime()).UnixMilli()); !found.IsZero() {
			return convertTime(found.GetTime())
		}
	}
	return 0
}

func (s *scenario) mayShareEpoch(a, b keyChange) bool {
	return s.findSnapshotTime(max(a.startedAt, b.startedAt)-maxRoundDuration) <= min(a.endedAt, b.endedAt)
}

// predictRevertSplit takes the revisions that the revert's snapshot can have, and applies the rules of the manual.
func (s *scenario) predictRevertSplit(a *account, bounds cut, prefix string) (expected prediction) {
	changes := s.listKeyChanges(a, bounds.first)
	for index := len(a.history) - 1; index > bounds.last && a.history[index].execution != nil; index-- { // No recovery has dropped these.
		change := changes[index-bounds.first-1]
		expected.isRequired = expected.isRequired || change.hasKey(prefix, true) && change.hasKey(prefix, false)
	}
	if index := slices.IndexFunc(a.transactions, func(t *transaction) bool { return t.ttl > 0 }); index >= 0 {
		// The time of an expiry is not exact.
		changes = append(changes, keyChange{keys: []string{a.transactions[index].receiptKey + expiringSuffix}, endedAt: s.GetTime()})
	}
	for _, inside := range changes {
		expected.isPermitted = expected.isPermitted || inside.hasKey(prefix, true) && slices.ContainsFunc(changes, func(outside keyChange) bool {
			return outside.hasKey(prefix, false) && (inside.mayBeRewind && outside.mayBeRewind || s.mayShareEpoch(inside, outside))
		})
	}
	return expected
}

// predictPartialTransactions returns state.partlyReverted after a rewind of prefix to one of pasts. A transaction with keys on both
// sides is partly present if only one of the two states has it.
func (s *scenario) predictPartialTransactions(a *account, pasts []revision, prefix string, isRestore bool) map[*transaction]prediction {
	current, predictions := a.getState(), map[*transaction]prediction{}
	for _, t := range a.transactions {
		wasPartial := current.partlyReverted[t].isPermitted ||
			slices.ContainsFunc(pasts, func(past revision) bool { return past.partlyReverted[t].isPermitted })
		expected := prediction{isPermitted: wasPartial}
		for _, e := range t.executions {
			if count := len(selectValues(state{values: e.writes}, prefix)); count == 0 || count == len(e.writes) {
				continue
			}
			mayBeInPast := slices.ContainsFunc(pasts, func(past revision) bool { return past.deadlines[e] != 0 })
			mayBeLater := slices.ContainsFunc(pasts, func(past revision) bool { return past.deadlines[e] == 0 })
			// A restored request ID covers only prefix, and the shard may have forgotten its own.
			isPresent, mayLoseRecord := current.deadlines[e] != 0, isRestore && mayBeInPast
			expected.isPermitted = expected.isPermitted || isPresent && mayBeLater || !isPresent && mayBeInPast || mayLoseRecord
			expected.isRequired = isPresent && !mayBeInPast && !wasPartial && len(t.executions) == 1
		}
		if expected.isPermitted {
			predictions[t] = expected
		}
	}
	return predictions
}
