package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
)

var testKey = MakeKeyID(ClassAccount, 7, 0)

// makePut returns an acknowledged put whose write ID equals its version.
func makePut(version base.Version, call, end time.Duration) Record {
	return Record{
		Key: testKey, Kind: KindPut, Write: WriteID(version), Version: version, Call: call, Return: end,
		StateID: 1, BothSites: true, Generation: 1,
	}
}

func makeGet(version base.Version, call, end time.Duration) Record {
	return Record{Key: testKey, Kind: KindGet, Write: WriteID(version), Version: version, Call: call, Return: end, Generation: 1}
}

func editRecord(record Record, edits ...func(*Record)) Record {
	for _, edit := range edits {
		edit(&record)
	}
	return record
}

func setKind(kind Kind) func(*Record)      { return func(r *Record) { r.Kind = kind } }
func setKey(key KeyID) func(*Record)       { return func(r *Record) { r.Key = key } }
func setWrite(write WriteID) func(*Record) { return func(r *Record) { r.Write = write } }
func setCondition(version base.Version) func(*Record) {
	return func(r *Record) { r.Conditional, r.Expected = true, version }
}
func setOutcome(outcome Outcome, version base.Version) func(*Record) {
	return func(r *Record) { r.Outcome, r.Version = outcome, version }
}
func setStateID(id base.StateID) func(*Record) {
	return func(r *Record) { r.StateID, r.BothSites = id, false }
}
func setGeneration(generation base.Generation) func(*Record) {
	return func(r *Record) { r.Generation = generation }
}

func makeHistory(records ...Record) *History {
	history := &History{Dataset: Dataset{RunID: 1, ValueSize: 16}}
	for _, record := range records {
		history.Append(record)
	}
	return history
}

func TestCheckReportsWrongAnswers(t *testing.T) {
	unknown, outbox := setOutcome(OutcomeUnknown, 0), setKey(MakeKeyID(ClassOutbox, 7, 1))
	for name, test := range map[string]struct {
		records []Record
		reason  string
	}{
		"stale read":            {[]Record{makePut(1, 0, 1), makePut(2, 2, 3), makeGet(1, 4, 5)}, "returned before the call"},
		"read of the future":    {[]Record{makeGet(1, 0, 1), makePut(1, 2, 3)}, "returned before the call"},
		"reads go backwards":    {[]Record{makePut(1, 0, 1), makePut(2, 2, 9), makeGet(2, 3, 4), makeGet(1, 5, 6)}, "returned before the call"},
		"lost write":            {[]Record{makePut(1, 0, 1), makeGet(0, 2, 3)}, "returned before the call"},
		"resurrected key":       {[]Record{makePut(1, 0, 1), editRecord(makePut(2, 2, 3), setKind(KindDelete)), makeGet(1, 4, 5)}, "returned before"},
		"decreasing version":    {[]Record{makePut(2, 0, 1), makePut(1, 2, 3)}, "precedes it by version"},
		"reused version":        {[]Record{makePut(1, 0, 5), editRecord(makePut(1, 0, 5), setWrite(2))}, "is incorrect"},
		"corrupt value":         {[]Record{makePut(1, 0, 1), editRecord(makeGet(1, 2, 3), setWrite(CorruptValue))}, "corrupt value"},
		"refused write applied": {[]Record{editRecord(makePut(1, 0, 1), setOutcome(OutcomeNotApplied, 0)), makeGet(1, 2, 3)}, "is incorrect"},
		"retry applied twice":   {[]Record{makePut(1, 0, 1), editRecord(makeGet(2, 2, 3), setWrite(1))}, "is incorrect"},
		"unknown write applied twice": {
			[]Record{editRecord(makePut(1, 0, 1), unknown), makeGet(1, 2, 3), editRecord(makeGet(2, 4, 5), setWrite(1))}, "is incorrect"},
		"condition ignored": {[]Record{makePut(1, 0, 1), editRecord(makePut(2, 2, 3), setCondition(0))}, "is incorrect"},
		"true condition failed": {
			[]Record{makePut(1, 0, 1), editRecord(makePut(2, 2, 3), setCondition(1), setOutcome(OutcomeConditionFailed, 1))}, "is incorrect"},
		"one unknown delete and two absences": {[]Record{
			editRecord(makePut(9, 0, 1), setKind(KindDelete), unknown),
			makePut(1, 2, 3), makeGet(0, 4, 5), makePut(2, 6, 7), makeGet(0, 8, 9)}, "returned before"},
		"partial transaction": {[]Record{
			editRecord(makePut(1, 0, 1), unknown), editRecord(makePut(1, 0, 1), unknown, outbox),
			makeGet(1, 2, 3), editRecord(makeGet(0, 4, 5), outbox)}, "returned before"},
		"no state ID":      {[]Record{editRecord(makePut(1, 0, 1), setStateID(0))}, "without a state ID"},
		"sync in one site": {[]Record{editRecord(makePut(1, 0, 1), setStateID(4))}, "both_sites=false"},
	} {
		t.Run(name, func(t *testing.T) {
			violations := Check(makeHistory(test.records...), nil).Violations
			require.Len(t, violations, 1)
			require.Contains(t, violations[0].Reason, test.reason)
		})
	}
}

func TestCheckPermitsOnlyReportedLoss(t *testing.T) {
	readBack := func(version base.Version) Record {
		return editRecord(makeGet(version, 10, 11), setKind(KindReadBack), setGeneration(2))
	}
	writes := makeHistory(makePut(1, 0, 1), editRecord(makePut(2, 2, 3), setStateID(2)), makeGet(2, 4, 5))
	asyncLoss, syncLoss, noLoss := writes.Fork(), writes.Fork(), writes.Fork()
	asyncLoss.Append(readBack(1))
	syncLoss.Append(readBack(0))
	noLoss.Append(readBack(2))

	findings := Check(asyncLoss, []base.StateID{2})
	require.Empty(t, findings.Violations)
	require.Equal(t, []MissingWrite{{Key: "bench/1/account/00000000007", Version: 2, StateID: 2}}, findings.MissingWrites)
	require.Len(t, Check(asyncLoss, nil).Violations, 1)
	require.Len(t, Check(asyncLoss, []base.StateID{5}).Violations, 1)

	findings = Check(syncLoss, []base.StateID{2})
	require.Len(t, findings.Violations, 1)
	require.Len(t, findings.MissingWrites, 2)
	require.Equal(t, Findings{KeyCount: 1}, Check(noLoss, []base.StateID{2}))

	// The old generation's own reads get no exemption.
	asyncLoss.Append(makeGet(1, 6, 7))
	require.Len(t, Check(asyncLoss, []base.StateID{2}).Violations, 1)
}

func TestCheckFindsMissingDelete(t *testing.T) {
	writes := []Record{makePut(1, 0, 1), editRecord(makePut(2, 2, 3), setKind(KindDelete))}
	require.Equal(t, Findings{KeyCount: 1}, Check(makeHistory(append(writes, editRecord(makeGet(0, 4, 5), setKind(KindReadBack)))...), nil))
	missing := Check(makeHistory(append(writes, editRecord(makeGet(1, 4, 5), setKind(KindReadBack)))...), nil).MissingWrites
	require.Len(t, missing, 1)
	require.True(t, missing[0].Delete)
}

// A stall makes all writes of a hot key concurrent. One stale read after them must still be found.
func TestCheckHandlesHotKey(t *testing.T) {
	const writeCount = 50_000
	history := makeHistory()
	for version := range base.Version(writeCount) {
		history.Append(makePut(writeCount-version, time.Duration(version), 2*writeCount))
		history.Append(makeGet(version+1, time.Duration(version), 2*writeCount))
	}
	require.Empty(t, Check(history, nil).Violations)
	history.Append(makeGet(100, 3*writeCount, 4*writeCount))
	require.Len(t, Check(history, nil).Violations, 1)
}

func BenchmarkCheck(b *testing.B) {
	history := makeHistory()
	for index := range uint64(500_000) {
		key := setKey(MakeKeyID(ClassPayment, 0, index))
		history.Append(editRecord(makePut(1, 0, 1), key))
		history.Append(editRecord(makeGet(1, 2, 3), key, setKind(KindReadBack)))
	}
	for b.Loop() {
		require.Empty(b, Check(history, nil).Violations)
	}
}
