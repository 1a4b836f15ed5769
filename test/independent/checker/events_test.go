package checker

import (
	"testing"
	"time"

	"github.com/puvela/twinkv/test/independent/record"
)

// hangCall makes a call last for 15 s while east-1 is unresponsive.
func (f *fixture) hangCall(transport, node string) {
	f.addEvent(7, 25, record.Event{Kind: record.EventUnresponsive, Nodes: []string{"east-1"}})
	attempt := &f.refused.Attempts[0]
	attempt.Transport, attempt.Node, attempt.End = transport, node, attempt.Start+int64(15*time.Second)
}

func TestDeadlines(t *testing.T) {
	runCorrectRecords(t, map[string]func(*fixture){
		"a call to the unresponsive node": func(f *fixture) { f.hangCall(record.TransportGRPC, "east-1") },
	})
	runWrongRecords(t, []wrongRecord{
		{PromiseDeadline, "a call to another node", func(f *fixture) { f.hangCall(record.TransportGRPC, "east-2") }},
		{PromiseDeadline, "a call to the proxy", func(f *fixture) { f.hangCall(record.TransportProxyHTTP, "") }},
		{PromiseDeadline, "a proxy without a response", func(f *fixture) {
			f.unknown.Attempts[0].Transport, f.unknown.Attempts[0].Code = record.TransportProxyGRPC, record.CodeConnectionFailed
		}},
		{PromiseDeadline, "one slow page", func(f *fixture) { f.readBack.LongestPage = 11 * time.Second }},
	})
}

func TestEvents(t *testing.T) {
	addEvent := func(start, end int64, event record.Event) func(*fixture) {
		return func(f *fixture) { f.addEvent(start, end, event) }
	}
	runCorrectRecords(t, map[string]func(*fixture){
		"a refused accident":     addEvent(1, 2, record.Event{Kind: record.EventAccident, IsRefused: true}),
		"a replay while blocked": addEvent(19, 21, record.Event{Kind: record.EventWritesBlocked}),
		"a third voter's commit": addEvent(39, 42, record.Event{Kind: record.EventBareMajority}),
		"an incremental rejoin":  addEvent(80, 90, record.Event{Kind: record.EventRejoin, TransferredBytes: 1, UnchangedBytes: 9}),
	})
	runWrongRecords(t, []wrongRecord{
		{PromiseLastCopy, "an accepted accident", addEvent(1, 2, record.Event{Kind: record.EventAccident})},
		{PromiseBlockedWrites, "an acknowledgment", addEvent(30, 50, record.Event{Kind: record.EventWritesBlocked})},
		{PromiseThirdVoter, "no acknowledgment", addEvent(8, 12, record.Event{Kind: record.EventBareMajority})},
		{PromiseRejoin, "a full copy", addEvent(80, 90, record.Event{Kind: record.EventRejoin, TransferredBytes: 9, UnchangedBytes: 9})},
	})
}

func TestStatusSafety(t *testing.T) {
	runCorrectRecords(t, map[string]func(*fixture){
		"an unknown count":          func(f *fixture) { f.cutStatus.SingleSiteWriteCount = nil },
		"facts from before the cut": func(f *fixture) { f.addStatus(32, 1, 1, "east").Severity = "ok" },
	})
	runWrongRecords(t, []wrongRecord{
		{PromiseStatusSafety, "too few single-site writes", func(f *fixture) { *f.cutStatus.SingleSiteWriteCount = 0 }},
		{PromiseStatusSafety, "a cut link that is up", func(f *fixture) { f.cutStatus.LinkState = "up" }},
		{PromiseStatusSafety, "ok behind a cut link", func(f *fixture) { f.addStatus(33, 1, 1, "east").Severity = "ok" }},
		{PromiseStatusSafety, "ok in async", func(f *fixture) { f.Statuses[2].Severity = "ok" }},
		{PromiseStatusSafety, "protection without a third voter", func(f *fixture) { f.cutStatus.ThirdVoterShardCount = 0 }},
		{PromiseStatusSafety, "protection by a bare majority", func(f *fixture) { f.addEvent(39, 46, record.Event{Kind: record.EventBareMajority}) }},
		{PromiseStatusSafety, "service without a majority", func(f *fixture) { f.addEvent(41, 46, record.Event{Kind: record.EventNoMajority}) }},
		{PromiseStatusSafety, "a stale state ID", func(f *fixture) { f.addStatus(46, 1, 1, "east").Stale = true }},
		{PromiseStatusSafety, "a verdict without its amendment", func(f *fixture) {
			f.amendReport()
			f.Statuses[2].Verdict = record.VerdictNoDataLoss
		}},
	})
}
