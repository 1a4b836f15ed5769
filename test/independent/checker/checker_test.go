package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/test/independent/record"
)

const (
	keyA, keyB = "{t}a", "{t}b"
	// secondGeneration is the first version after the promotion.
	secondGeneration = 1 << 44
)

// makeCall takes seconds.
func makeCall(start, end int64) record.Call {
	return record.Call{Transport: "go", Interval: record.Interval{Start: start * 1e9, End: end * 1e9}}
}

func makeAcknowledgment(start int64, version, stateID uint64) record.Attempt {
	return record.Attempt{Call: makeCall(start, start+1), Version: version, StateID: stateID, Mode: getMode(stateID), BothSites: isSync(stateID)}
}

func makeFailure(start int64, code, outcome string, version uint64) record.Attempt {
	attempt := record.Attempt{Call: makeCall(start, start+1), Version: version}
	attempt.Code, attempt.Outcome = code, outcome
	if code == record.CodeConnectionFailed {
		attempt.Transport, attempt.Node = record.TransportGRPC, "west-1"
	}
	return attempt
}

func makeReplay(start int64, version, stateID uint64) record.Attempt {
	attempt := makeAcknowledgment(start, version, stateID)
	attempt.Replayed = true
	return attempt
}

// fixture is a correct record with names for its parts. The cluster is in sync until second 30, async behind
// a cut link until the primary site stops at second 50, and promoted at second 60.
type fixture struct {
	record.Record
	first, transfer, rejected, refused, unknown, deletion, syncWrite, asyncWrite, newWrite *record.Write
	earlyGet, absentGet, snapshot, lateGet, readBack                                       *record.Read
	cutStatus                                                                              *record.Status
	promotion                                                                              *record.Promotion
	export                                                                                 *record.Event
}

func (f *fixture) addWrite(mutations []record.Mutation, conditions []record.Condition, attempts ...record.Attempt) *record.Write {
	writeID := uint64(len(f.Writes) + 1)
	f.Writes = append(f.Writes, &record.Write{ID: writeID, RequestID: string(rune('a' + writeID)), Mutations: mutations, Conditions: conditions, Attempts: attempts})
	return f.Writes[writeID-1]
}

func (f *fixture) addRead(start int64, key string, pageCount int, items ...record.Item) *record.Read {
	f.Reads = append(f.Reads, &record.Read{Call: makeCall(start, start+1), Key: key, PageCount: pageCount, IsTagged: key == "{t}", Items: items})
	return f.Reads[len(f.Reads)-1]
}

func (f *fixture) addStatus(start int64, stateID uint64, generation uint32, primarySite string) *record.Status {
	f.Statuses = append(f.Statuses, &record.Status{
		Interval: makeCall(start, start+1).Interval, StateID: stateID, Mode: getMode(stateID), Generation: generation, PrimarySite: primarySite, MaxWriteStallMs: 10_000,
	})
	return f.Statuses[len(f.Statuses)-1]
}

func (f *fixture) addEvent(start, end int64, event record.Event) *record.Event {
	event.Interval = makeCall(start, end).Interval
	f.Events = append(f.Events, &event)
	return &event
}

func makeItem(key string, version uint64, write *record.Write) record.Item {
	return record.Item{Key: key, Version: version, WriteID: write.ID}
}

func newFixture() *fixture {
	f := &fixture{}
	putA, putB := []record.Mutation{{Key: keyA}}, []record.Mutation{{Key: keyB}}
	f.first = f.addWrite(putA, []record.Condition{{Key: keyA}}, makeAcknowledgment(0, 10, 1), makeReplay(20, 10, 1))
	f.earlyGet = f.addRead(2, keyA, 0, makeItem(keyA, 10, f.first))
	f.transfer = f.addWrite(append(putA, putB...), []record.Condition{{Key: keyA, Version: 10}}, makeAcknowledgment(4, 11, 1))
	f.snapshot = f.addRead(4, "{t}", 1, makeItem(keyA, 11, f.transfer), makeItem(keyB, 11, f.transfer))
	f.rejected = f.addWrite(putA, []record.Condition{{Key: keyA, Version: 10}}, makeFailure(6, record.CodeConditionFailed, record.OutcomeNotApplied, 11))
	f.refused = f.addWrite(putB, nil, makeFailure(8, "overloaded", record.OutcomeNotApplied, 0))
	f.unknown = f.addWrite(putB, nil, makeFailure(10, "timeout", record.OutcomeUnknown, 0))
	f.addRead(12, keyB, 0, makeItem(keyB, 13, f.unknown))
	f.deletion = f.addWrite([]record.Mutation{{Key: keyB, Delete: true}}, nil, makeAcknowledgment(14, 14, 1))
	f.absentGet = f.addRead(16, keyB, 0)
	f.syncWrite = f.addWrite(putA, nil, makeAcknowledgment(22, 15, 1))

	f.addEvent(30, 55, record.Event{Kind: record.EventSitesSeparated})
	f.asyncWrite = f.addWrite(putA, nil, makeAcknowledgment(40, 16, 2))
	f.addRead(42, keyA, 0, makeItem(keyA, 16, f.asyncWrite))
	f.promotion = &record.Promotion{
		FencedAt: 50e9, Verdict: record.VerdictPossibleDataLoss, LastStateID: 1, LastMode: "sync", PossiblyMissingStateIDs: []uint64{2}, Generation: 2, StateID: 5,
		Shards: []record.AffectedShard{{RetainedVersions: []record.VersionRange{{First: 1, Last: 15}}, PossiblyMissingStateIDs: []uint64{2}}},
	}
	f.addEvent(60, 61, record.Event{Kind: record.EventPromotion, Promotion: f.promotion})
	f.export = f.addEvent(62, 63, record.Event{
		Kind: record.EventExport, Generation: 1, ExportedWrites: []record.ExportedWrite{{Key: keyA, Version: 16, RequestID: f.asyncWrite.RequestID}},
	})
	f.lateGet = f.addRead(64, keyA, 0, makeItem(keyA, 15, f.syncWrite))
	f.newWrite = f.addWrite(putB, []record.Condition{{Key: keyA, Version: 15}}, makeAcknowledgment(66, secondGeneration+17, 5))
	f.readBack = f.addRead(70, "", 3, makeItem(keyB, secondGeneration+17, f.newWrite), makeItem(keyA, 15, f.syncWrite))
	f.readBack.IsReadBack, f.readBack.IsUnordered = true, true
	f.addStatus(3, 1, 1, "east")
	f.cutStatus = f.addStatus(44, 2, 1, "east")
	f.cutStatus.ShardCount, f.cutStatus.ThirdVoterShardCount, f.cutStatus.SingleSiteWriteCount = 1, 1, new(uint64(1))
	f.addStatus(68, 5, 2, "west").Verdict = record.VerdictPossibleDataLoss
	return f
}

func (f *fixture) reportOnlyStatesAbove(stateID uint64) {
	f.promotion.PossiblyMissingStateIDs, f.promotion.Shards[0].PossiblyMissingStateIDs = nil, nil
	f.promotion.LaterStatesPossiblyMissing, f.promotion.HighestAckedStateID = true, stateID
	f.promotion.RestartedNodes = []string{"west-1", "west-2"}
}

func (f *fixture) abandonAndRejectNewWrite(start int64) {
	f.newWrite.Attempts = []record.Attempt{
		makeFailure(start, record.CodeConnectionFailed, record.OutcomeUnknown, 0),
		makeFailure(start+1, record.CodeConditionFailed, record.OutcomeNotApplied, 16),
	}
}

func TestCorrectRecordsPass(t *testing.T) {
	runCorrectRecords(t, map[string]func(*fixture){
		"unchanged":                          func(*fixture) {},
		"a scan before a concurrent write":   func(f *fixture) { f.snapshot.Items = f.earlyGet.Items },
		"a delete with an unknown outcome":   func(f *fixture) { f.deletion.Attempts[0] = makeFailure(14, "timeout", record.OutcomeUnknown, 0) },
		"a read that the old site answered":  func(f *fixture) { f.addRead(49, keyA, 0, makeItem(keyA, 16, f.asyncWrite)) },
		"a replay in the new generation":     func(f *fixture) { f.syncWrite.Attempts = append(f.syncWrite.Attempts, makeReplay(66, 15, 5)) },
		"a stale status behind the cut link": func(f *fixture) { f.addStatus(46, 0, 1, "east").Stale = true },
		"an abandoned attempt that outlives the promotion": func(f *fixture) {
			f.promotion.FencedAt, f.newWrite.Conditions, f.lateGet.Items, f.readBack.Items = 54e9, nil, nil, f.readBack.Items[:1]
			f.addWrite([]record.Mutation{{Key: keyA, Delete: true}}, nil, makeFailure(51, record.CodeConnectionFailed, record.OutcomeUnknown, 0), makeAcknowledgment(52, 17, 2))
			f.export.Generation = 0
		},
		"an abandoned attempt that outlives a rejection with an unknown outcome": func(f *fixture) {
			f.promotion.FencedAt = 54e9
			f.abandonAndRejectNewWrite(51)
			f.newWrite.Attempts[1].Outcome = record.OutcomeUnknown
		},
		"a new call after a dropped rejection": func(f *fixture) {
			f.abandonAndRejectNewWrite(44)
			f.newWrite.Attempts = append(f.newWrite.Attempts, makeAcknowledgment(66, secondGeneration+17, 5))
		},
		"a dropped write of a forgotten state": func(f *fixture) { f.reportOnlyStatesAbove(1) },
		"a dropped write that is applied again": func(f *fixture) {
			f.asyncWrite.Attempts = append(f.asyncWrite.Attempts, makeAcknowledgment(72, secondGeneration+18, 5))
		},
	})
}

func runCorrectRecords(t *testing.T, changes map[string]func(*fixture)) {
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			change(f)
			for promise, result := range CheckRecord(&f.Record, Options{}).Promises {
				require.Empty(t, result.Examples, promise)
			}
		})
	}
}

// wrongRecord is a change of the fixture that violates promise.
type wrongRecord struct {
	promise, name string
	change        func(*fixture)
}

func TestWrongRecordsFail(t *testing.T) {
	runWrongRecords(t, []wrongRecord{
		{PromiseNotApplied, "an effect after every attempt has expired", func(f *fixture) { f.abandonAndRejectNewWrite(44) }},
		{PromiseNotApplied, "an abandoned attempt that outlives its dropped rejection", func(f *fixture) {
			f.promotion.FencedAt = 54e9
			f.abandonAndRejectNewWrite(51)
		}},
		{PromiseNotApplied, "an attempt that a promotion revives", func(f *fixture) {
			f.unknown.Attempts = append(f.unknown.Attempts, makeFailure(44, record.CodeOutOfBounds, record.OutcomeNotApplied, 0))
		}},
		{PromiseStateID, "no state ID", func(f *fixture) { f.syncWrite.Attempts[0].StateID = 0 }},
		{PromiseStateID, "a state that was not active yet", func(f *fixture) { f.first.Attempts[0] = makeAcknowledgment(0, 10, 2) }},
		{PromiseStateID, "a decreasing status", func(f *fixture) { f.addStatus(46, 1, 1, "east") }},
		{PromiseBothSites, "sync in one site", func(f *fixture) { f.syncWrite.Attempts[0].BothSites = false }},
		{PromiseBothSites, "both sites required", func(f *fixture) { f.asyncWrite.RequireBothSites = true }},
		{PromiseBothSites, "sync behind a cut link", func(f *fixture) { f.syncWrite.Attempts[0] = makeAcknowledgment(35, 15, 1) }},
		{PromiseBothSites, "a dropped sync write", func(f *fixture) { f.promotion.Shards[0].RetainedVersions[0].Last = 14 }},
		{PromiseLinearizable, "a stale read", func(f *fixture) { f.addRead(6, keyA, 0, f.earlyGet.Items...) }},
		{PromiseLinearizable, "a read of a future write", func(f *fixture) { f.earlyGet.Items[0] = makeItem(keyA, 11, f.transfer) }},
		{PromiseLinearizable, "a missing key", func(f *fixture) { f.earlyGet.Items = nil }},
		{PromiseLinearizable, "a deleted key", func(f *fixture) { f.absentGet.Items = []record.Item{makeItem(keyB, 13, f.unknown)} }},
		{PromiseLinearizable, "an unknown write that reverts", func(f *fixture) { f.addRead(14, keyB, 0, makeItem(keyB, 11, f.transfer)) }},
		{PromiseLinearizable, "a decreasing version", func(f *fixture) { f.deletion.Attempts[0].Version = 12 }},
		{PromiseLinearizable, "a sync write lost in the promotion", func(f *fixture) { f.lateGet.Items[0] = makeItem(keyA, 11, f.transfer) }},
		{PromiseLinearizable, "a key missing from the read-back", func(f *fixture) { f.readBack.Items = f.readBack.Items[1:] }},
		{PromiseLinearizable, "a stale failed condition", func(f *fixture) {
			f.rejected.Conditions[0].Version, f.rejected.Attempts[0].Version = 9, 10
		}},
		{PromiseLinearizable, "a concealed loss", func(f *fixture) {
			f.promotion.Verdict, f.promotion.Shards, f.promotion.PossiblyMissingStateIDs = record.VerdictNoDataLoss, nil, nil
		}},
		{PromiseLinearizable, "one unknown delete for two absences", func(f *fixture) {
			f.deletion.Attempts[0] = makeFailure(14, "timeout", record.OutcomeUnknown, 0)
			f.readBack.Items = f.readBack.Items[1:]
		}},
		{PromiseMajority, "a commit without a majority", func(f *fixture) { f.addEvent(21, 25, record.Event{Kind: record.EventNoMajority, Shards: []uint32{0}}) }},
		{PromiseDeadline, "a long stall", func(f *fixture) { f.refused.Attempts[0].End += int64(10 * time.Second) }},
		{PromiseDeadline, "no outcome", func(f *fixture) { f.unknown.Attempts[0].Outcome = "" }},
		{PromiseOperatorOnly, "a generation without a promotion", func(f *fixture) { f.addStatus(56, 5, 2, "west") }},
		{PromiseOperatorOnly, "a new primary without a switchover", func(f *fixture) { f.addStatus(46, 2, 1, "west") }},
		{PromiseOperatorOnly, "a fenced site that acknowledges", func(f *fixture) { f.asyncWrite.Attempts[0] = makeAcknowledgment(52, 16, 2) }},
		{PromiseReport, "an unnamed state", func(f *fixture) { f.promotion.Shards[0].PossiblyMissingStateIDs = nil }},
		{PromiseReport, "an unnamed state that is not forgotten", func(f *fixture) { f.reportOnlyStatesAbove(2) }},
		{PromiseReport, "no data loss despite forgotten states", func(f *fixture) {
			f.reportOnlyStatesAbove(1)
			f.promotion.Verdict, f.promotion.Shards = record.VerdictNoDataLoss, nil
		}},
		{PromiseReport, "an unexpected verdict", func(f *fixture) { f.promotion.ExpectedVerdict = record.VerdictNoDataLoss }},
		{PromiseReport, "a dropped write that is present", func(f *fixture) { f.lateGet.Items[0] = makeItem(keyA, 16, f.asyncWrite) }},
		{PromiseSyncStatus, "sync before catch-up", func(f *fixture) { f.addStatus(46, 4, 1, "east") }},
		{PromiseNotApplied, "a refused write that is present", func(f *fixture) { f.addRead(10, keyB, 0, makeItem(keyB, 12, f.refused)) }},
		{PromiseNotApplied, "a rejected write that is present", func(f *fixture) { f.addRead(10, keyA, 0, makeItem(keyA, 12, f.rejected)) }},
		{PromiseVersions, "two values with one version", func(f *fixture) { f.syncWrite.Attempts[0].Version = 11 }},
		{PromiseVersions, "a version from before the promotion", func(f *fixture) { f.newWrite.Attempts[0].Version = 16 }},
		{PromiseDeduplication, "a second application", func(f *fixture) { f.first.Attempts[1] = makeAcknowledgment(20, 12, 1) }},
		{PromiseDeduplication, "a different result", func(f *fixture) {
			f.first.Attempts[1] = makeFailure(20, record.CodeConditionFailed, record.OutcomeNotApplied, 11)
		}},
		{PromiseDeduplication, "a request ID for two writes", func(f *fixture) { f.syncWrite.RequestID = f.first.RequestID }},
		{PromiseConditions, "a write despite an old version", func(f *fixture) { f.syncWrite.Conditions = []record.Condition{{Key: keyA, Version: 10}} }},
		{PromiseConditions, "a write despite a present key", func(f *fixture) { f.transfer.Conditions[0].Version = 0 }},
		{PromiseConditions, "a condition on a dropped version", func(f *fixture) { f.newWrite.Conditions[0].Version = 16 }},
		{PromiseConditions, "a failure of a true condition", func(f *fixture) { f.rejected.Conditions[0].Version = 11 }},
		{PromiseAtomicity, "a scan without one key of a transaction", func(f *fixture) { f.snapshot.Items = f.snapshot.Items[:1] }},
		{PromiseAtomicity, "a scan with one old key", func(f *fixture) { f.snapshot.Items[0] = makeItem(keyA, 10, f.first) }},
		{PromiseScans, "a wrong order", func(f *fixture) { f.snapshot.Items[0], f.snapshot.Items[1] = f.snapshot.Items[1], f.snapshot.Items[0] }},
		{PromiseScans, "a repeated key", func(f *fixture) { f.readBack.Items = append(f.readBack.Items, f.readBack.Items[0]) }},
		{PromiseLimits, "an accepted oversized value", func(f *fixture) { f.syncWrite.Mutations = []record.Mutation{{Key: keyA, ValueSize: 1<<20 + 1}} }},
		{PromiseLimits, "a refused small value", func(f *fixture) { f.refused.Attempts[0].Code = record.CodeLimitExceeded }},
		{PromiseValues, "a damaged value", func(f *fixture) { f.earlyGet.Items[0].WriteID = 0 }},
		{PromiseExport, "an incomplete export", func(f *fixture) { f.export.ExportedWrites = nil }},
		{PromiseOperations, "a failure of the driver", func(f *fixture) { f.addEvent(1, 2, record.Event{Kind: record.EventFailure}) }},
		{PromiseOperations, "no read-back", func(f *fixture) { f.readBack.IsReadBack = false }},
	})
}

func runWrongRecords(t *testing.T, tests []wrongRecord) {
	for _, test := range tests {
		t.Run(test.promise+"/"+test.name, func(t *testing.T) {
			f := newFixture()
			test.change(f)
			result := CheckRecord(&f.Record, Options{})
			require.False(t, result.Passed)
			require.Contains(t, result.Promises, test.promise)
			require.Positive(t, result.Promises[test.promise].ViolationCount)
		})
	}
}
