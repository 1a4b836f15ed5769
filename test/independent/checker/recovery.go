package checker

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/puvela/twinkv/test/independent/record"
)

// recoveryModel derives the only permitted answers to the steps of an EventRecoveryHistory.
type recoveryModel struct {
	*checker
	event     *record.Event
	stepIndex int
	// applied has the transactions whose effects are present, in their order. The first savepoint of them precede the last StepSavepoint.
	applied   []*record.RecoveryStep
	savepoint int
	// dropped has the transactions that the promotion has dropped and that are not back. After a StepApply, they are the conflicts.
	dropped []*record.RecoveryStep
	// resolved has the request IDs that a resolution has executed, with new versions.
	resolved []string
	// lostKeys are those that a salvage has deleted.
	lostKeys []string
	// values has the value of each version that a read has returned.
	values map[keyVersion]string
	// highestVersions has the highest version of each key in any answer.
	highestVersions map[string]uint64
	// rewoundKeys must have a new version in the next read.
	rewoundKeys []string
}

type keyVersion struct {
	key     string
	version uint64
}

func (c *checker) checkRecoveryHistories() {
	for _, event := range c.eventsByKind[record.EventRecoveryHistory] {
		m := &recoveryModel{checker: c, event: event, values: map[keyVersion]string{}, highestVersions: map[string]uint64{}}
		for index := range event.Steps {
			m.stepIndex = index
			m.replayStep(&event.Steps[index])
		}
	}
}

// checkStep counts an assertion about the promise that the event names in its Detail.
func (m *recoveryModel) checkStep(holds bool, format string, arguments ...any) {
	if m.fails(m.event.Detail, holds) {
		m.addExample(m.event.Detail, "step=%d (%s) of the history at %s: %.900s",
			m.stepIndex, m.event.Steps[m.stepIndex].Kind, formatInterval(m.event.Interval), fmt.Sprintf(format, arguments...))
	}
}

func (m *recoveryModel) addToFigure(name string, count int) {
	m.result.Figures[m.event.Detail+"/"+name] += int64(count)
}

func (m *recoveryModel) replayStep(step *record.RecoveryStep) {
	switch step.Kind {
	case record.StepWrite:
		m.replayWrite(step)
	case record.StepRead:
		m.checkRead(step)
	case record.StepSavepoint:
		m.savepoint = len(m.applied)
	case record.StepRewind:
		m.replayRewind()
	case record.StepPromotion:
		m.dropped, m.applied = slices.Clone(m.applied[m.savepoint:]), m.applied[:m.savepoint]
		m.addToFigure("dropped_transactions", len(m.dropped))
	case record.StepApply:
		m.replayApply(step)
	case record.StepResolve:
		for _, conflict := range m.dropped {
			if slices.Contains(step.RequestIDs, conflict.RequestID) {
				m.applied = append(m.applied, conflict)
			}
		}
		m.addToFigure("resolved_with_apply", len(step.RequestIDs))
		m.dropped, m.resolved = nil, step.RequestIDs
	case record.StepForcedRecovery:
		m.replayForcedRecovery(step.Report)
	case record.StepSalvage:
		m.replaySalvage(step)
	default:
		m.checkStep(false, "the kind is unknown")
	}
}

func (m *recoveryModel) findApplied(requestID string) *record.RecoveryStep {
	if index := slices.IndexFunc(m.applied, func(step *record.RecoveryStep) bool { return step.RequestID == requestID }); index >= 0 {
		return m.applied[index]
	}
	return nil
}

// computeValues returns the state after the applied transactions.
func (m *recoveryModel) computeValues() map[string]string {
	values := map[string]string{}
	for _, step := range m.applied {
		for _, write := range step.Writes {
			switch {
			case write.Delete:
				delete(values, write.Key)
			case write.Amount != 0:
				sum, _ := strconv.ParseInt(values[write.Key], 10, 64) // An absent counter is zero.
				values[write.Key] = strconv.FormatInt(sum+write.Amount, 10)
			default:
				values[write.Key] = write.Value
			}
		}
	}
	return values
}

// replayWrite requires that a request executes exactly if its effect is absent, and then with a new version.
func (m *recoveryModel) replayWrite(step *record.RecoveryStep) {
	first := m.findApplied(step.RequestID)
	switch {
	case first == nil:
		m.checkStep(step.Code == "", "request_id=%s has code=%s, expected an execution", step.RequestID, step.Code)
		for _, write := range step.Writes {
			highest := m.highestVersions[write.Key]
			m.checkStep(step.Version == 0 || step.Version > highest, "request_id=%s is absent, but has version=%d after key=%q had %d", step.RequestID, step.Version, write.Key, highest)
			m.highestVersions[write.Key] = max(highest, step.Version)
		}
		m.applied = append(m.applied, step)
	case slices.ContainsFunc(first.Writes, func(write record.RecoveryWrite) bool { return slices.Contains(m.lostKeys, write.Key) }):
		m.checkStep(step.Code == record.CodePartlyReverted, "request_id=%s of a lost key has code=%q, expected %s", step.RequestID, step.Code, record.CodePartlyReverted)
	default:
		m.addToFigure("replays", 1)
		m.checkStep(step.Code == "" && step.Replayed, "request_id=%s is present, but its retry has code=%q and replayed=%t", step.RequestID, step.Code, step.Replayed)
		m.checkStep(step.Version == first.Version || slices.Contains(m.resolved, step.RequestID),
			"request_id=%s has version=%d, and its retry has %d", step.RequestID, first.Version, step.Version)
	}
}

func (m *recoveryModel) checkRead(step *record.RecoveryStep) {
	expected := m.computeValues()
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		item, isPresent := step.Items[key]
		m.checkStep(isPresent && item.Value == expected[key], "key=%q has is_present=%t and value=%.80q, expected %.80q", key, isPresent, item.Value, expected[key])
	}
	for key, item := range step.Items {
		_, isExpected := expected[key]
		m.checkStep(isExpected, "key=%q has value=%.80q, expected its absence", key, item.Value)
		earlier, isKnown := m.values[keyVersion{key, item.Version}]
		m.checkStep(!isKnown || earlier == item.Value, "key=%q has version=%d with value=%.80q and with %.80q", key, item.Version, earlier, item.Value)
		if slices.Contains(m.rewoundKeys, key) {
			m.checkStep(item.Version > m.highestVersions[key], "the rewound key=%q has version=%d, expected above %d", key, item.Version, m.highestVersions[key])
		}
		m.values[keyVersion{key, item.Version}], m.highestVersions[key] = item.Value, max(m.highestVersions[key], item.Version)
	}
	m.rewoundKeys = nil
}

func (m *recoveryModel) replayRewind() {
	before := m.computeValues()
	m.addToFigure("removed_transactions", len(m.applied)-m.savepoint)
	m.applied = m.applied[:m.savepoint]
	for key, value := range m.computeValues() {
		if before[key] != value {
			m.rewoundKeys = append(m.rewoundKeys, key)
		}
	}
}

// replayApply puts back each dropped transaction that no retry has executed, unless it interferes with a write since the
// promotion or with an earlier conflict. Exactly those must be listed.
func (m *recoveryModel) replayApply(step *record.RecoveryStep) {
	obstacles := slices.Clone(m.applied[m.savepoint:])
	var conflicts []*record.RecoveryStep
	var expected []string
	for _, transaction := range m.dropped {
		switch {
		case m.findApplied(transaction.RequestID) != nil:
			m.addToFigure("skipped_transactions", 1)
		case slices.ContainsFunc(obstacles, func(other *record.RecoveryStep) bool { return hasInterference(transaction, other) }):
			obstacles, conflicts, expected = append(obstacles, transaction), append(conflicts, transaction), append(expected, transaction.RequestID)
		default:
			m.addToFigure("reapplied_transactions", 1)
			m.applied = append(m.applied, transaction)
		}
	}
	for _, requestID := range expected {
		m.checkStep(slices.Contains(step.RequestIDs, requestID), "request_id=%s is not listed as a conflict", requestID)
	}
	for _, requestID := range step.RequestIDs {
		m.checkStep(slices.Contains(expected, requestID), "request_id=%s is listed as a conflict, although its keys are unchanged", requestID)
	}
	m.addToFigure("listed", len(step.RequestIDs))
	m.dropped = conflicts
}

// hasInterference reports whether a and b write a common key other than by two additions.
func hasInterference(a, b *record.RecoveryStep) bool {
	return slices.ContainsFunc(a.Writes, func(first record.RecoveryWrite) bool {
		return slices.ContainsFunc(b.Writes, func(second record.RecoveryWrite) bool {
			return first.Key == second.Key && (first.Amount == 0 || second.Amount == 0)
		})
	})
}

// replayForcedRecovery drops exactly what report names. That must not be a write that the secondary site held.
func (m *recoveryModel) replayForcedRecovery(report *record.ForcedRecovery) {
	m.addToFigure("verdicts/"+report.Verdict, 1)
	m.addToFigure("forced_shards", len(report.Shards))
	m.checkStep(len(report.Shards) > 0 && (report.ExpectedVerdict == "" || report.Verdict == report.ExpectedVerdict),
		"the report has %d shards and verdict=%s, expected %q", len(report.Shards), report.Verdict, report.ExpectedVerdict)
	m.applied = slices.DeleteFunc(m.applied, func(step *record.RecoveryStep) bool {
		isDropped := slices.ContainsFunc(report.Shards, func(shard record.ForcedShard) bool {
			return shard.Shard == step.Shard && step.Version > shard.LastRetainedVersion
		})
		if isDropped {
			m.addToFigure("dropped_transactions", 1)
			m.checkStep(!step.BothSites && report.Verdict == record.VerdictPossibleDataLoss,
				"the report with verdict=%s drops request_id=%s with both_sites=%t", report.Verdict, step.RequestID, step.BothSites)
		}
		return isDropped
	})
}

// replaySalvage requires that the listing has exactly the keys that no replica could read.
func (m *recoveryModel) replaySalvage(step *record.RecoveryStep) {
	m.checkStep(slices.Equal(slices.Sorted(slices.Values(step.LostKeys)), slices.Sorted(slices.Values(step.DamagedKeys))),
		"the listing has the keys %q, expected %q", step.LostKeys, step.DamagedKeys)
	m.addToFigure("lost_keys", len(step.LostKeys))
	deletion := &record.RecoveryStep{}
	for _, key := range step.LostKeys {
		deletion.Writes = append(deletion.Writes, record.RecoveryWrite{Key: key, Delete: true})
	}
	m.applied, m.lostKeys = append(m.applied, deletion), append(m.lostKeys, step.LostKeys...)
}
