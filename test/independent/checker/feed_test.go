package checker

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/test/bank"
	"github.com/puvela/twinkv/test/independent/record"
)

// feedFixture adds both consumers to a ledgerFixture. The single-site one receives the async write, and then a rollback.
type feedFixture struct {
	*ledgerFixture
	// early and final are batches of the default consumer. The changes of early are the five writes before the cut, a transfer and a sum.
	early, final, async, rollback *record.FeedBatch
	checkpoint                    *record.FeedCheckpoint
}

func makeChange(w *record.Write, version uint64) record.FeedChange {
	change := record.FeedChange{ID: fmt.Sprint("e-", version), Cause: record.CauseRequest, RequestID: w.RequestID}
	for _, mutation := range w.Mutations {
		entry := record.FeedWrite{Key: mutation.Key, Delete: mutation.Delete}
		if !mutation.Delete {
			entry.FeedValue = record.FeedValue{WriteID: w.ID, Version: version}
		}
		change.Writes = append(change.Writes, entry)
	}
	return change
}

func makeTransferChange(t *bank.Transaction) record.FeedChange {
	change := record.FeedChange{ID: fmt.Sprint("t-", t.Index), Cause: record.CauseRequest, RequestID: t.RequestID}
	for _, write := range t.Writes {
		change.Writes = append(change.Writes, record.FeedWrite{Key: write.Key, Add: &write.Add.Amount})
	}
	return change
}

func newFeedFixture() *feedFixture {
	f := &feedFixture{ledgerFixture: newLedgerFixture()}
	for _, includesSingleSite := range []bool{true, false} {
		addBatch := func(second int64, snapshot string, changes ...record.FeedChange) *record.FeedBatch {
			f.FeedBatches = append(f.FeedBatches, &record.FeedBatch{IncludesSingleSite: includesSingleSite, Time: second * 1e9, Snapshot: snapshot, Changes: changes})
			return f.FeedBatches[len(f.FeedBatches)-1]
		}
		addBatch(0, "start")
		f.early = addBatch(25, "early", makeChange(f.first, 10), makeChange(f.transfer, 11), makeChange(f.unknown, 13), makeChange(f.deletion, 14),
			makeChange(f.syncWrite, 15), makeTransferChange(f.Ledgers.Histories[0].Transactions[0]),
			record.FeedChange{Cause: record.CauseSums, Writes: []record.FeedWrite{{Key: "l/{a}/balance", FeedValue: record.FeedValue{Text: "-5"}}}})
		addBatch(26, "").EndCode = record.CodeKilled
		if includesSingleSite {
			f.async = addBatch(42, "async", makeChange(f.asyncWrite, 16))
			f.rollback = addBatch(62, "early")
			f.rollback.IsRollback = true
		}
		f.final = addBatch(95, "final", makeChange(f.newWrite, secondGeneration+17))
		f.final.IsFinal = true
	}
	f.checkpoint = &record.FeedCheckpoint{Snapshot: "early", Prefix: "{t}", Keys: makeChange(f.syncWrite, 15).Writes}
	f.FeedCheckpoints = []*record.FeedCheckpoint{f.checkpoint}
	return f
}

func (f *feedFixture) deliverLate(change record.FeedChange) {
	f.final.Changes = append(f.final.Changes, change)
}

// restoreAsyncWrite lets a consistent promotion remove the async write, and "dr reconcile apply" put it back after the last read.
func (f *feedFixture) restoreAsyncWrite() {
	f.promotion.Shards[0].RemovedVersions = &record.VersionRange{First: 16, Last: 16}
	f.addEvent(92, 93, record.Event{Kind: record.EventRestoration, Generation: 1})
	f.asyncCall.Outcome, f.newWrite.Conditions = bank.OutcomeUnknown, nil
}

func (f *feedFixture) deliverMerged(w *record.Write, version uint64) {
	change := makeChange(w, version)
	change.Cause, change.RequestID = record.CauseReapplied, ""
	for _, batch := range f.FeedBatches {
		if batch.IsFinal {
			batch.Changes = append(batch.Changes, change)
		}
	}
}

// markTransferPartial gives the first transfer a condition on an absent key, and its change the partial flag.
func (f *feedFixture) markTransferPartial(conditionKey string, hasConfirmedLoss bool) {
	f.Ledgers.Histories[0].Transactions[0].Conditions = []bank.Condition{{Key: conditionKey}}
	f.early.Changes[5].IsPartial, f.promotion.HasConfirmedLoss = true, hasConfirmedLoss
}

func TestWrongFeedsAreReported(t *testing.T) {
	const deletionIndex, transferIndex, sumIndex = 3, 5, 6
	for name, test := range map[string]struct {
		change func(*feedFixture)
		// promise is empty for a correct record.
		promise string
	}{
		"unchanged":                         {func(*feedFixture) {}, ""},
		"merged write":                      {func(f *feedFixture) { f.restoreAsyncWrite(); f.deliverMerged(f.asyncWrite, 16) }, ""},
		"missing removed write":             {(*feedFixture).restoreAsyncWrite, PromiseFeedOnce},
		"merged write that was not removed": {func(f *feedFixture) { f.deliverMerged(f.asyncWrite, 16) }, PromiseFeedWhole},
		"missing write":                     {func(f *feedFixture) { f.early.Changes = f.early.Changes[1:] }, PromiseFeedOnce},
		"missing transfer":                  {func(f *feedFixture) { f.early.Changes = f.early.Changes[:transferIndex] }, PromiseFeedOnce},
		"repeated change":                   {func(f *feedFixture) { f.deliverLate(f.early.Changes[deletionIndex]) }, PromiseFeedOnce},
		"repeated request":                  {func(f *feedFixture) { f.deliverLate(makeChange(f.deletion, 99)) }, PromiseFeedOnce},
		"shared ID":                         {func(f *feedFixture) { f.early.Changes[1].ID = f.early.Changes[0].ID }, PromiseFeedOnce},
		"ID of one read":                    {func(f *feedFixture) { f.early.Changes[1].ID = "other" }, PromiseFeedOnce},
		"rejected write":                    {func(f *feedFixture) { f.deliverLate(makeChange(f.rejected, secondGeneration+18)) }, PromiseFeedOnce},
		"rejected delete after an unknown outcome": {func(f *feedFixture) {
			f.deliverLate(makeChange(f.addWrite([]record.Mutation{{Key: keyB, Delete: true}}, []record.Condition{{Key: keyA}},
				makeFailure(24, "timeout", record.OutcomeUnknown, 0), makeFailure(26, record.CodeConditionFailed, record.OutcomeNotApplied, 15)), 0))
			f.promotion.Shards = nil
		}, PromiseFeedOnce},
		"dropped transfer":                     {func(f *feedFixture) { f.deliverLate(makeTransferChange(f.asyncCall.Transaction)) }, PromiseFeedOnce},
		"part of a write":                      {func(f *feedFixture) { f.early.Changes[1].Writes = f.early.Changes[1].Writes[1:] }, PromiseFeedWhole},
		"part of a transfer":                   {func(f *feedFixture) { f.early.Changes[transferIndex].Writes[0].Add = new(int64(0)) }, PromiseFeedWhole},
		"false partial flag":                   {func(f *feedFixture) { f.early.Changes[transferIndex].IsPartial = true }, PromiseFeedWhole},
		"missing partial flag":                 {func(f *feedFixture) { delete(f.finalRead.Values, "l/{a}/receipt/0") }, PromiseFeedWhole},
		"unknown request":                      {func(f *feedFixture) { f.deliverLate(makeChange(&record.Write{RequestID: "other"}, 99)) }, PromiseFeedWhole},
		"wrong sum":                            {func(f *feedFixture) { f.early.Changes[sumIndex].Writes[0].Text = "-4" }, PromiseFeedCopy},
		"reordered writes":                     {func(f *feedFixture) { slices.Reverse(f.early.Changes[:2]) }, PromiseFeedCopy},
		"key only in the copy":                 {func(f *feedFixture) { f.checkpoint.Keys = nil }, PromiseFeedCopy},
		"other value":                          {func(f *feedFixture) { f.checkpoint.Keys = makeChange(f.first, 10).Writes }, PromiseFeedCopy},
		"dropped write":                        {func(f *feedFixture) { f.deliverLate(makeChange(f.asyncWrite, 16)) }, PromiseFeedFinal},
		"short rollback":                       {func(f *feedFixture) { f.rollback.Snapshot = f.async.Snapshot }, PromiseFeedFinal},
		"unknown rollback":                     {func(f *feedFixture) { f.rollback.Snapshot = "other" }, PromiseFeedFinal},
		"early rollback":                       {func(f *feedFixture) { f.rollback.Time = f.async.Time }, PromiseFeedFinal},
		"default rollback":                     {func(f *feedFixture) { f.final.IsRollback, f.final.Snapshot = true, "early" }, PromiseFeedFinal},
		"unfinished feed":                      {func(f *feedFixture) { f.final.IsFinal = false }, PromiseFeedCursors},
		"partial flag for a dropped condition": {func(f *feedFixture) { f.markTransferPartial("l/{c}/balance", true) }, ""},
		"partial flag for a condition beside a write": {func(f *feedFixture) { f.markTransferPartial("l/{a}/register", true) }, PromiseFeedWhole},
		"partial flag without a confirmed loss":       {func(f *feedFixture) { f.markTransferPartial("l/{c}/balance", false) }, PromiseFeedWhole},
		"restart":                                     {func(f *feedFixture) { f.restartFeed() }, ""},
		"restart without a recovery":                  {func(f *feedFixture) { f.restartFeed().End = 21e9 }, PromiseFeedCursors},
		"missing write before a restart":              {func(f *feedFixture) { f.restartFeed(); f.early.Restart.Start = 20e9 }, PromiseFeedOnce},
		"missing write after a restart":               {func(f *feedFixture) { f.restartFeed(); f.final.Changes = nil }, PromiseFeedOnce},
		"incomplete export":                           {func(f *feedFixture) { f.restartFeed(); f.early.Restart.Keys = nil }, PromiseFeedCopy},
		"reset":                                       {func(f *feedFixture) { f.addRewind(true) }, ""},
		"missing reset":                               {func(f *feedFixture) { f.addRewind(false) }, PromiseFeedResets},
		"reset without a revert":                      {func(f *feedFixture) { f.final.ResetPrefixes = []string{"h/"} }, PromiseFeedResets},
		"lost cursor": {func(f *feedFixture) {
			f.FeedBatches = append(f.FeedBatches, &record.FeedBatch{EndCode: "changes_lost"})
		}, PromiseFeedCursors},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFeedFixture()
			test.change(f)
			result := CheckRecord(&f.Record, Options{})
			var violated []string
			for promise, outcome := range result.Promises {
				if outcome.ViolationCount > 0 {
					violated = append(violated, promise)
				}
			}
			if test.promise == "" {
				require.Empty(t, violated)
			} else {
				require.Contains(t, violated, test.promise)
			}
		})
	}
}
