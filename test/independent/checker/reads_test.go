package checker

import (
	"testing"

	"github.com/puvela/twinkv/test/independent/record"
)

// readDroppedDelete adds a delete that the promotion drops, and returns a get that finds its key absent.
func (f *fixture) readDroppedDelete() *record.Read {
	f.addWrite([]record.Mutation{{Key: keyA, Delete: true}}, nil, makeAcknowledgment(46, 17, 2))
	f.export.Generation = 0
	return f.addRead(48, keyA, 0)
}

func TestReadOptions(t *testing.T) {
	runCorrectRecords(t, map[string]func(*fixture){
		"a retained value in both sites": func(f *fixture) { f.addRead(35, keyA, 0, makeItem(keyA, 15, f.syncWrite)).RequireBothSites = true },
		"an absence in one site":         func(f *fixture) { f.readDroppedDelete() },
		"no key below the start":         func(f *fixture) { f.addRead(6, "", 1, makeItem(keyB, 11, f.transfer)).StartKey = keyB },
	})
	runWrongRecords(t, []wrongRecord{
		{PromiseBothSitesReads, "a dropped value", func(f *fixture) {
			f.Events[0].Start = 43e9
			f.addRead(44, keyA, 0, makeItem(keyA, 16, f.asyncWrite)).RequireBothSites = true
		}},
		{PromiseBothSitesReads, "a value behind a cut link", func(f *fixture) {
			f.addRead(48, "other", 0, f.addOtherShardWrite(46, 2)).RequireBothSites = true
		}},
		{PromiseBothSitesReads, "a dropped absence", func(f *fixture) { f.readDroppedDelete().RequireBothSites = true }},
		{PromiseScans, "a wrong order without a tag", func(f *fixture) { f.readBack.IsUnordered = false }},
		{PromiseScans, "a key below the start", func(f *fixture) { f.snapshot.StartKey = keyB }},
	})
}
