package checker

import (
	"slices"
	"testing"

	"github.com/puvela/twinkv/test/independent/record"
)

type (
	recoverySteps = []record.RecoveryStep
	recoveryItems = map[string]record.RecoveryItem
)

// makeWriteStep puts requestID as the value of key, unless key is empty, and adds amount to the key "sum".
func makeWriteStep(requestID string, version uint64, key string, amount int64) record.RecoveryStep {
	step := record.RecoveryStep{Kind: record.StepWrite, RequestID: requestID, Version: version}
	if key != "" {
		step.Writes = append(step.Writes, record.RecoveryWrite{Key: key, Value: requestID})
	}
	if amount != 0 {
		step.Writes = append(step.Writes, record.RecoveryWrite{Key: "sum", Amount: amount})
	}
	return step
}

func makeReplayStep(requestID string, version uint64) record.RecoveryStep {
	return record.RecoveryStep{Kind: record.StepWrite, RequestID: requestID, Version: version, Replayed: true}
}

func makeReadStep(items recoveryItems) record.RecoveryStep {
	return record.RecoveryStep{Kind: record.StepRead, Items: items}
}

func makeRecoveryItem(value string, version uint64) record.RecoveryItem {
	return record.RecoveryItem{Value: value, Version: version}
}

// checkRecoveryHistory requires that the result of makeSteps passes, and that it violates promise after each of changes.
func checkRecoveryHistory(t *testing.T, promise string, makeSteps func() recoverySteps, changes map[string]func(recoverySteps)) {
	addHistory := func(change func(recoverySteps)) func(*fixture) {
		return func(f *fixture) {
			change(f.addEvent(80, 90, record.Event{Kind: record.EventRecoveryHistory, Detail: promise, Steps: makeSteps()}).Steps)
		}
	}
	runCorrectRecords(t, map[string]func(*fixture){"unchanged": addHistory(func(recoverySteps) {})})
	for name, change := range changes {
		runWrongRecords(t, []wrongRecord{{promise, name, addHistory(change)}})
	}
}

func TestConflicts(t *testing.T) {
	const applyIndex, appliedIndex, resolvedIndex, retryIndex = 9, 10, 12, 13
	checkRecoveryHistory(t, record.PromiseConflicts, func() recoverySteps {
		return recoverySteps{
			{Kind: record.StepSavepoint},
			makeWriteStep("changed", 1, "a", 1), makeWriteStep("addition", 2, "", 10), makeWriteStep("unchanged", 3, "b", 100),
			makeWriteStep("retried", 4, "c", 1000), makeWriteStep("discarded", 5, "a", 0),
			{Kind: record.StepPromotion},
			makeWriteStep("retried", 20, "c", 1000), makeWriteStep("new", 21, "a", 0),
			{Kind: record.StepApply, RequestIDs: []string{"changed", "discarded"}},
			makeReadStep(recoveryItems{"a": makeRecoveryItem("new", 21), "b": makeRecoveryItem("unchanged", 3), "c": makeRecoveryItem("retried", 20), "sum": makeRecoveryItem("1110", 22)}),
			{Kind: record.StepResolve, RequestIDs: []string{"changed"}},
			makeReadStep(recoveryItems{"a": makeRecoveryItem("changed", 23), "b": makeRecoveryItem("unchanged", 3), "c": makeRecoveryItem("retried", 20), "sum": makeRecoveryItem("1111", 23)}),
			makeReplayStep("unchanged", 3),
		}
	}, map[string]func(recoverySteps){
		"an unlisted conflict":          func(s recoverySteps) { s[applyIndex].RequestIDs = []string{"changed"} },
		"a needless conflict":           func(s recoverySteps) { s[applyIndex].RequestIDs = []string{"changed", "discarded", "addition"} },
		"an overwritten new write":      func(s recoverySteps) { s[appliedIndex].Items["a"] = makeRecoveryItem("discarded", 5) },
		"a part of a conflict":          func(s recoverySteps) { s[appliedIndex].Items["sum"] = makeRecoveryItem("1111", 22) },
		"a second execution of a retry": func(s recoverySteps) { s[appliedIndex].Items["sum"] = makeRecoveryItem("2110", 22) },
		"a write that is not back":      func(s recoverySteps) { delete(s[appliedIndex].Items, "b") },
		"an applied discard":            func(s recoverySteps) { s[resolvedIndex].Items["a"] = makeRecoveryItem("discarded", 24) },
		"a reused version":              func(s recoverySteps) { s[resolvedIndex].Items["a"] = makeRecoveryItem("changed", 21) },
		"a forgotten request ID":        func(s recoverySteps) { s[retryIndex].Replayed = false },
		"a replay of another result":    func(s recoverySteps) { s[retryIndex].Version = 24 },
	})
}

func TestForcedRecovery(t *testing.T) {
	const asyncIndex, reportIndex, readIndex, retryIndex = 1, 2, 3, 4
	checkRecoveryHistory(t, record.PromiseForcedRecovery, func() recoverySteps {
		return recoverySteps{
			makeWriteStep("sync", 1, "a", 0), makeWriteStep("async", 2, "b", 0),
			{Kind: record.StepForcedRecovery, Report: &record.ForcedRecovery{Verdict: record.VerdictPossibleDataLoss, Shards: []record.ForcedShard{{LastRetainedVersion: 1}}}},
			makeReadStep(recoveryItems{"a": makeRecoveryItem("sync", 1)}),
			makeWriteStep("async", 9, "b", 0),
		}
	}, map[string]func(recoverySteps){
		"a loss beyond the report":      func(s recoverySteps) { s[reportIndex].Report.Shards[0].LastRetainedVersion = 2 },
		"a loss in an unlisted shard":   func(s recoverySteps) { s[asyncIndex].Shard = 1 },
		"a loss with no-data-loss":      func(s recoverySteps) { s[reportIndex].Report.Verdict = record.VerdictNoDataLoss },
		"an unexpected verdict":         func(s recoverySteps) { s[reportIndex].Report.ExpectedVerdict = record.VerdictNoDataLoss },
		"a dropped write of both sites": func(s recoverySteps) { s[asyncIndex].BothSites = true },
		"a dropped write that is read":  func(s recoverySteps) { s[readIndex].Items["b"] = makeRecoveryItem("async", 2) },
		"a replay of a dropped write":   func(s recoverySteps) { s[retryIndex].Version = 2 },
	})
	addRecovery := func(f *fixture) { f.addEvent(10, 12, record.Event{Kind: record.EventForcedRecovery}) }
	runCorrectRecords(t, map[string]func(*fixture){
		"a token from before it": func(f *fixture) { addRecovery(f); f.addTokenWrite(15, record.CodeTokenChanged, 2) },
	})
	runWrongRecords(t, []wrongRecord{
		{PromiseRecoveryToken, "an unchanged token", func(f *fixture) { addRecovery(f); f.addTokenWrite(15, "", 1) }},
	})
}

func TestRewind(t *testing.T) {
	const readIndex, keptIndex, removedIndex = 4, 5, 6
	checkRecoveryHistory(t, record.PromiseRewind, func() recoverySteps {
		return recoverySteps{
			makeWriteStep("kept", 1, "a", 0), {Kind: record.StepSavepoint}, makeWriteStep("removed", 2, "a", 1), {Kind: record.StepRewind},
			makeReadStep(recoveryItems{"a": makeRecoveryItem("kept", 3)}),
			makeReplayStep("kept", 1), makeWriteStep("removed", 4, "a", 1),
		}
	}, map[string]func(recoverySteps){
		"a later value":                     func(s recoverySteps) { s[readIndex].Items["a"] = makeRecoveryItem("removed", 3) },
		"a later key":                       func(s recoverySteps) { s[readIndex].Items["sum"] = makeRecoveryItem("1", 2) },
		"an old version":                    func(s recoverySteps) { s[readIndex].Items["a"] = makeRecoveryItem("kept", 1) },
		"an execution of a present request": func(s recoverySteps) { s[keptIndex].Replayed = false },
		"a replay of an absent request":     func(s recoverySteps) { s[removedIndex].Version = 2 },
		"a refusal of an absent request":    func(s recoverySteps) { s[removedIndex].Code = record.CodePartlyReverted },
	})
}

func TestSalvage(t *testing.T) {
	const salvageIndex, readIndex, retryIndex = 2, 3, 4
	checkRecoveryHistory(t, record.PromiseSalvage, func() recoverySteps {
		return recoverySteps{
			makeWriteStep("damaged", 1, "a", 0), makeWriteStep("intact", 2, "b", 0),
			{Kind: record.StepSalvage, DamagedKeys: []string{"a"}, LostKeys: []string{"a"}},
			makeReadStep(recoveryItems{"b": makeRecoveryItem("intact", 2)}),
			{Kind: record.StepWrite, RequestID: "damaged", Code: record.CodePartlyReverted},
		}
	}, map[string]func(recoverySteps){
		"a listed key that a replica had": func(s recoverySteps) { s[salvageIndex].LostKeys, s[readIndex].Items = []string{"a", "b"}, nil },
		"an unlisted loss":                func(s recoverySteps) { s[readIndex].Items = nil },
		"a damaged value":                 func(s recoverySteps) { s[readIndex].Items["a"] = makeRecoveryItem("dXmaged", 1) },
		"a replay of a lost write":        func(s recoverySteps) { s[retryIndex] = makeReplayStep("damaged", 1) },
	})
}

// restartFeed replaces the changes of the batch early with changes_lost and an export, for the period up to second 25.
func (f *feedFixture) restartFeed() (interruption *record.Event) {
	f.early.Changes = nil
	f.early.Restart = &record.FeedRestart{Interval: makeCall(0, 25).Interval, Keys: slices.Clone(f.checkpoint.Keys)}
	f.FeedBatches = slices.Insert(f.FeedBatches, slices.Index(f.FeedBatches, f.early), &record.FeedBatch{Time: 24e9, EndCode: record.CodeChangesLost})
	return f.addEvent(20, 26, record.Event{Kind: record.EventFeedInterruption})
}

// addRewind adds a revert of the prefix "h/", with a reset for the consumers that receive one.
func (f *feedFixture) addRewind(isReceived bool) {
	f.addEvent(80, 90, record.Event{Kind: record.EventRecoveryHistory, Detail: record.PromiseRewind, Steps: recoverySteps{{Kind: record.StepRewind, Prefix: "h/"}}})
	for _, batch := range f.FeedBatches {
		if batch.IsFinal && isReceived {
			batch.ResetPrefixes = []string{"h/"}
		}
	}
}
