package checker

import (
	"testing"

	"github.com/puvela/twinkv/test/independent/record"
)

// addSnapshot adds a snapshot that is obtained at start, with a get for each item. An item without a version is absent.
func (f *fixture) addSnapshot(start int64, source string, items ...record.Item) *record.Snapshot {
	snapshot := &record.Snapshot{Call: makeCall(start, start+1), Source: source}
	for _, item := range items {
		read := &record.Read{Call: makeCall(start+2, start+3), Key: item.Key}
		if item.Version > 0 {
			read.Items = []record.Item{item}
		}
		snapshot.Reads = append(snapshot.Reads, read)
	}
	f.Snapshots = append(f.Snapshots, snapshot)
	return snapshot
}

// addOtherShardWrite adds a retained put in shard 1, and returns its item.
func (f *fixture) addOtherShardWrite(start int64, stateID uint64) record.Item {
	write := f.addWrite([]record.Mutation{{Key: "other"}}, nil, makeAcknowledgment(start, 7, stateID))
	write.Shard, write.Attempts[0].Shard = 1, 1
	f.readBack.Items = append(f.readBack.Items, makeItem("other", 7, write))
	return makeItem("other", 7, write)
}

func TestSnapshots(t *testing.T) {
	const asOf, created, secondary = record.SourceAsOf, record.SourceCreated, record.SourceSecondary
	runCorrectRecords(t, map[string]func(*fixture){
		"a past state": func(f *fixture) { f.addSnapshot(25, asOf, makeItem(keyA, 10, f.first), record.Item{Key: keyB}) },
		"a deleted key": func(f *fixture) {
			f.addSnapshot(25, created, f.addOtherShardWrite(18, 1), makeItem(keyA, 15, f.syncWrite), record.Item{Key: keyB})
		},
		"a write that is dropped later":        func(f *fixture) { f.addSnapshot(44, created, makeItem(keyA, 16, f.asyncWrite)) },
		"no dropped write after the promotion": func(f *fixture) { f.addSnapshot(64, created, makeItem(keyA, 15, f.syncWrite)) },
	})
	runWrongRecords(t, []wrongRecord{
		{PromiseSnapshots, "a write without an earlier one of another shard", func(f *fixture) {
			f.addSnapshot(25, asOf, f.addOtherShardWrite(8, 1), makeItem(keyA, 10, f.first))
		}},
		{PromiseSnapshots, "a write without one that was only read", func(f *fixture) {
			f.Reads[2].End = 12.5e9
			f.addSnapshot(25, asOf, f.addOtherShardWrite(13, 1), makeItem(keyB, 11, f.transfer))
		}},
		{PromiseSnapshots, "an absent earlier key", func(f *fixture) {
			f.addSnapshot(25, secondary, f.addOtherShardWrite(8, 1), record.Item{Key: keyA})
		}},
		{PromiseSnapshots, "no write from before the call", func(f *fixture) {
			f.addSnapshot(44, created, makeItem(keyA, 15, f.syncWrite))
		}},
		{PromiseSnapshots, "a write from after the call", func(f *fixture) {
			f.addSnapshot(20, created, makeItem(keyA, 15, f.syncWrite))
		}},
		{PromiseSnapshots, "a dropped write after the promotion", func(f *fixture) {
			f.addSnapshot(64, asOf, makeItem(keyA, 16, f.asyncWrite))
		}},
		{PromiseSnapshots, "two results for one key", func(f *fixture) {
			f.addSnapshot(25, asOf, makeItem(keyA, 10, f.first), makeItem(keyA, 11, f.transfer))
		}},
		{PromiseAtomicity, "pages with part of a transaction", func(f *fixture) {
			read := f.addSnapshot(6, asOf, makeItem(keyA, 11, f.transfer)).Reads[0]
			read.Key, read.IsTagged, read.PageCount = "{t}", true, 2
		}},
		{PromiseNotApplied, "a refused write", func(f *fixture) { f.addSnapshot(25, asOf, makeItem(keyB, 12, f.refused)) }},
		{PromiseSecondarySnapshot, "a write that the secondary lacks", func(f *fixture) {
			f.addSnapshot(44, secondary, makeItem(keyA, 16, f.asyncWrite))
		}},
		{PromiseSecondarySnapshot, "no answer behind a cut link", func(f *fixture) {
			f.addEvent(30, 50, record.Event{Kind: record.EventSecondaryIntact})
			read := f.addSnapshot(44, secondary, record.Item{Key: keyA}).Reads[0]
			read.Code, read.Outcome = "unavailable", record.OutcomeNotApplied
		}},
	})
}
