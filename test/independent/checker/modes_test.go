package checker

import (
	"testing"

	"github.com/puvela/twinkv/test/independent/record"
)

// limitSwitches takes seconds. The fixture switches to async between its polls at seconds 3 and 44.
func (f *fixture) limitSwitches(start, end int64, minCount, maxCount int) {
	f.addEvent(start, end, record.Event{Kind: record.EventModeLimit, AsyncSwitches: record.CountRange{Min: minCount, Max: maxCount}})
}

func TestModeChanges(t *testing.T) {
	runCorrectRecords(t, map[string]func(*fixture){
		"one switch for one outage":          func(f *fixture) { f.limitSwitches(30, 50, 1, 1) },
		"the first state of a promoted site": func(f *fixture) { f.limitSwitches(50, 70, 0, 0) },
		"a return to sync": func(f *fixture) {
			f.addStatus(75, 7, 2, "west").Verdict = record.VerdictPossibleDataLoss
			f.limitSwitches(70, 80, 0, 0)
		},
	})
	runWrongRecords(t, []wrongRecord{
		{PromiseModeChanges, "a switch that no fault permits", func(f *fixture) { f.limitSwitches(30, 50, 0, 0) }},
		{PromiseModeChanges, "no switch in an outage", func(f *fixture) {
			f.addStatus(10, 1, 1, "east")
			f.limitSwitches(5, 20, 1, 1)
		}},
		{PromiseModeChanges, "a switch between two polls in sync", func(f *fixture) {
			f.addStatus(75, 7, 2, "west")
			f.addStatus(85, 10, 2, "west")
			f.limitSwitches(80, 90, 0, 0)
		}},
		{PromiseModeChanges, "a second switch from sync-recover", func(f *fixture) {
			f.addStatus(75, 8, 2, "west")
			f.limitSwitches(30, 80, 1, 1)
		}},
		{PromiseModeChanges, "no poll", func(f *fixture) { f.limitSwitches(5, 20, 0, 0) }},
	})
}

func TestPlannedOperations(t *testing.T) {
	restart := record.Event{Kind: record.EventPlannedOperation}
	runCorrectRecords(t, map[string]func(*fixture){
		"acknowledgments and a rejection": func(f *fixture) { f.addEvent(0, 7, restart) },
		"a call to the restarting node": func(f *fixture) {
			f.addEvent(8, 9, restart)
			f.refused.Attempts[0].Transport, f.refused.Attempts[0].Node = record.TransportGRPC, "east-1"
		},
	})
	runWrongRecords(t, []wrongRecord{
		{PromisePlannedOperations, "a refused write", func(f *fixture) { f.addEvent(8, 9, restart) }},
		{PromisePlannedOperations, "an unknown outcome", func(f *fixture) { f.addEvent(10, 11, restart) }},
	})
}
