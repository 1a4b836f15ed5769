// Package checker compares a record with the documented promises.
//
// It needs no search. Every value names the write that produced it, and versions order the writes of a
// key, so a history is linearizable exactly if that order agrees with real time. A promotion report is
// treated as a claim about which writes were dropped, and the later responses must confirm the claim.
package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/puvela/twinkv/test/independent/record"
)

// The promises under which violations are reported.
const (
	PromiseStateID           = "P1"
	PromiseBothSites         = "P2"
	PromiseLinearizable      = "P3"
	PromiseMajority          = "P4"
	PromiseDeadline          = "P5"
	PromiseOperatorOnly      = "P6"
	PromiseReport            = "P7"
	PromiseSyncStatus        = "P8"
	PromiseLastCopy          = "I11"
	PromiseSnapshots         = "I12"
	PromiseStatusSafety      = "I13"
	PromiseBothSitesReads    = "both-sites-reads"
	PromiseAmendments        = "amendments"
	PromiseConsistency       = "consistent-promotion"
	PromiseBlockedWrites     = "blocked-writes"
	PromiseThirdVoter        = "third-voter"
	PromiseRejoin            = "rejoin"
	PromiseSecondarySnapshot = "secondary-snapshot"
	PromiseCounters          = "counters"
	PromiseNotApplied        = "not-applied"
	PromiseVersions          = "versions"
	PromiseDeduplication     = "deduplication"
	PromiseConditions        = "conditions"
	PromiseAtomicity         = "atomicity"
	PromiseScans             = "scans"
	PromiseLimits            = "limits"
	PromiseValues            = "values"
	PromiseExport            = "export"
	PromiseSerializable      = "strict-serializability"
	PromiseWholeTransfers    = "whole-transfers"
	PromiseExpiry            = "expiry"
	PromiseRecoveryToken     = "recovery-token"
	PromisePartlyApplied     = "partly-applied"
	PromiseFeedOnce          = "feed-once"
	PromiseFeedWhole         = "feed-whole"
	PromiseFeedCopy          = "feed-copy"
	PromiseFeedFinal         = "feed-final"
	PromiseFeedCursors       = "feed-cursors"
	PromiseFeedResets        = "feed-resets"
	PromiseModeChanges       = "mode-changes"
	PromisePlannedOperations = "planned-operations"
	// PromiseOperations covers what the driver sees by itself: recovery, replica checksums and crashes.
	PromiseOperations = "operations"
)

const maxExampleCount = 10

// Options configure CheckRecord.
type Options struct {
	// DeadlineTolerance is the scheduling delay that a call may add to max_write_stall.
	DeadlineTolerance time.Duration
}

// Result is the outcome of CheckRecord.
type Result struct {
	Passed   bool                      `json:"passed"`
	Promises map[string]*PromiseResult `json:"promises"`
	// Figures describe the record: its length, and its calls and events by kind.
	Figures map[string]int64 `json:"figures"`
}

// PromiseResult counts the assertions about one promise, so that a check without cases is visible.
type PromiseResult struct {
	CheckCount     int      `json:"check_count"`
	ViolationCount int      `json:"violation_count"`
	Examples       []string `json:"examples,omitempty"`
}

type checker struct {
	*record.Record
	options       Options
	result        *Result
	maxWriteStall time.Duration
	eventsByKind  map[string][]*record.Event
	promotions    []*promotion
	writesByID    map[uint64]*write
	keys          map[string]*key
	sortedKeys    []string
}

// CheckRecord checks every promise.
func CheckRecord(input *record.Record, options Options) *Result {
	c := &checker{
		Record: input, options: options, eventsByKind: map[string][]*record.Event{},
		result:     &Result{Passed: true, Promises: map[string]*PromiseResult{}, Figures: map[string]int64{}},
		writesByID: map[uint64]*write{}, keys: map[string]*key{},
	}
	for _, event := range c.Events {
		c.eventsByKind[event.Kind] = append(c.eventsByKind[event.Kind], event)
		c.result.Figures["events/"+event.Kind]++
		if c.fails(PromiseOperations, event.Kind != record.EventFailure) {
			c.addExample(PromiseOperations, "%s at %s", event.Detail, formatInterval(event.Interval))
		}
	}
	if c.fails(PromiseOperations, len(c.Statuses) > 0 && slices.ContainsFunc(c.Reads, func(read *record.Read) bool { return read.IsReadBack })) {
		c.addExample(PromiseOperations, "the record lacks a status poll or the final read-back")
		return c.result
	}
	slices.SortFunc(c.Statuses, func(a, b *record.Status) int { return cmp.Compare(a.Start, b.Start) })
	c.checkPromotionReports()
	c.checkStatuses()
	c.checkCalls()
	c.collectWrites()
	c.collectReads()
	c.checkFeeds()
	c.checkWrites()
	for _, name := range c.sortedKeys {
		c.checkKey(c.keys[name])
	}
	c.checkConditions()
	c.checkPages()
	c.checkCounters()
	c.checkSnapshots()
	c.checkConsistentPromotions()
	c.checkStatusSafety()
	c.checkEvents()
	c.checkExports()
	c.checkTransfers()
	c.checkExpiries()
	c.checkTokenWrites()
	c.checkModeChanges()
	c.checkPlannedOperations()
	c.checkRecoveryHistories()
	return c.result
}

// fails counts one assertion about promise, and reports whether it is violated.
func (c *checker) fails(promise string, holds bool) bool {
	result := c.result.Promises[promise]
	if result == nil {
		result = &PromiseResult{}
		c.result.Promises[promise] = result
	}
	result.CheckCount++
	if !holds {
		result.ViolationCount++
		c.result.Passed = false
	}
	return !holds
}

// addExample describes the violation that fails has just reported.
func (c *checker) addExample(promise, format string, arguments ...any) {
	if result := c.result.Promises[promise]; len(result.Examples) < maxExampleCount {
		result.Examples = append(result.Examples, fmt.Sprintf(format, arguments...))
	}
}

// findEvent returns an event of kind for which matches holds, or nil.
func (c *checker) findEvent(kind string, matches func(*record.Event) bool) *record.Event {
	if index := slices.IndexFunc(c.eventsByKind[kind], matches); index >= 0 {
		return c.eventsByKind[kind][index]
	}
	return nil
}

func formatInterval(interval record.Interval) string {
	return fmt.Sprintf("[%s, %s]", formatTime(interval.Start), formatTime(interval.End))
}

// getMode returns the mode that stateID stands for.
func getMode(stateID uint64) string { return [...]string{"sync-recover", "sync", "async"}[stateID%3] }

func isSync(stateID uint64) bool { return stateID%3 == 1 }

// getGeneration returns the generation that assigned version: each promotion skips 2^44 versions.
func getGeneration(version uint64) uint32 { return uint32(version>>44) + 1 }
