package txparticipant

import (
	"bytes"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/storage/reapply"
)

// An attempt may be acknowledged as soon as its votes are sent, so a read must not miss an intent with a sent vote. That
// includes an intent which arrives during the lookup, because the lookup may see a later transaction. A hot key always has such
// intents. Its reads therefore share a hold, which withholds new votes until the earlier intents have ended.
// A scan depends only on the keys that its page covers, which its lookup determines; see scans.go.

// initialHoldTimeout is below the timeout after which a coordinator aborts an attempt that lacks a vote.
const initialHoldTimeout = 50 * time.Millisecond

const (
	// maxHoldReadCount bounds the reads that wait for one key or range. It is half of the limit of a node, and leaves room for
	// the reads of a link drop.
	maxHoldReadCount = 1 << 16
	// maxOverdueHoldReadCount applies once they have waited for over Shard.getMaxWait. It exceeds the largest batch.
	maxOverdueHoldReadCount = 1 << 14
)

// Read is a linearizable get or scan whose lookup could start.
type Read interface {
	// GetQuery returns the query, whose Limit Shard.FinishLookup may lower.
	GetQuery() *command.Query
	GetTicket() *Ticket
	// GetPage returns the result of the last lookup, which Shard.FinishLookup may change.
	GetPage() *command.Page
	// CheckExpiry fails the read if its deadline or its leadership has passed, and reports whether it has ended.
	CheckExpiry() bool
	// Suspend precedes each wait, which lasts until StartLookup. It may fail the read, and reports whether that has ended.
	Suspend(isQueueFull bool) bool
	// StartLookup leads to Shard.FinishLookup, unless the read ends.
	StartLookup()
}

// Ticket is the state of one Read. Its zero value suits a lookup that has started before its Shard existed.
type Ticket struct {
	// hold has started the lookup. If it is nil, voteCount is that of the Shard at the start.
	hold      *hold
	voteCount uint64
	// scanWriters is set during the lookup of a scan.
	scanWriters *scanWriters
}

type readState struct {
	holds        []*hold
	holdsByScope map[scope]*hold
	// deferredReads wait for the table.
	deferredReads []Read
	// withheld are the prepares whose intent is stored, and whose vote has not been sent. It may contain canceled ones.
	withheld        []*request
	withheldIntents map[*transaction.Intent]bool
	voteCount       uint64
	// nextVote is the empty end of the list of votes. It is nil before the first scan.
	nextVote *voteLink
}

// scope is the key of a get, a range of the prefix of a scan, or the items of the work list.
type scope struct {
	key string
	// first and last, unless empty, are inclusive bounds.
	first, last          string
	isPrefix, isWorkList bool
	// With isExtended, a hold also withholds the votes for the keys after last, up to extendedLast unless that is empty. It waits
	// for no intent of those keys.
	isExtended   bool
	extendedLast string
}

type holdPhase uint8

const (
	// phaseDraining withholds the votes above the threshold, and waits for the end of all intents with a sent vote.
	phaseDraining holdPhase = iota
	// phaseReading withholds all votes, and waits for the lookups.
	phaseReading
	// phaseSuspended follows a timeout. It withholds no vote, and waits for the lookups and the intents up to the threshold.
	phaseSuspended
)

// hold has the delayed reads of one scope.
type hold struct {
	scope
	keyBytes  []byte
	phase     holdPhase
	threshold transaction.Priority
	// waiting reads need a lookup, and running ones have one. isViolated is set if a vote has been sent during those.
	waiting, running    []Read
	isViolated          bool
	startedAt, deadline env.Instant
	timeout             time.Duration
}

// dependsOnIntents reports whether the commit of an intent can change the result of query. That of an exported transaction closes its item
// in the work list.
func dependsOnIntents(query *command.Query) bool {
	return query.Kind != command.QueryWorkList || bytes.HasPrefix(query.Key, []byte(reapply.ItemPrefix))
}

func makeScope(query *command.Query) scope {
	result := makeScopeWithoutKey(query)
	result.key = string(query.Key)
	return result
}

// makeScopeWithoutKey allocates no memory.
func makeScopeWithoutKey(query *command.Query) scope {
	return scope{isPrefix: query.Kind != command.QueryGet, isWorkList: query.Kind == command.QueryWorkList}
}

func (c *scope) containsKey(key []byte) bool {
	if !c.isPrefix {
		return string(key) == c.key
	}
	hasPrefix := len(key) >= len(c.key) && string(key[:len(c.key)]) == c.key
	return hasPrefix && string(key) >= c.first && (c.last == "" || string(key) <= c.last)
}

// isWrittenBy reports whether intent writes a key of the hold's scope.
func (h *hold) isWrittenBy(intent *transaction.Intent) bool {
	if h.isWorkList {
		return len(intent.Reapplication) > 0
	}
	return slices.ContainsFunc(intent.Locks, func(lock transaction.Lock) bool { return lock.IsWritten && h.containsKey(lock.Key) })
}

// withholdsKeyOf reports whether intent writes a key of the hold's scope, or of its extension.
func (h *hold) withholdsKeyOf(intent *transaction.Intent) bool {
	if !h.isExtended {
		return h.isWrittenBy(intent)
	}
	return (&hold{scope: scope{key: h.key, first: h.first, last: h.extendedLast, isPrefix: true}}).isWrittenBy(intent)
}

// listWriters returns the intents that write the scope of h. The caller must not change them.
func (s *Shard) listWriters(h *hold) []*transaction.Intent {
	if h.isPrefix {
		return slices.DeleteFunc(s.table.ListIntents(), func(intent *transaction.Intent) bool { return !h.isWrittenBy(intent) })
	}
	if held := s.table.FindLocks(h.keyBytes); held != nil && held.IsWritten {
		return held.Holders
	}
	return nil
}

// AdmitRead reports whether the lookup of read may start now. Otherwise the Shard starts it.
func (s *Shard) AdmitRead(read Read) bool {
	*read.GetTicket() = Ticket{voteCount: s.voteCount}
	switch query := read.GetQuery(); {
	case !dependsOnIntents(query):
		return true
	case s.table == nil && s.mayHaveIntents:
		if !read.Suspend(false) {
			s.deferredReads = append(s.deferredReads, read)
		}
		return false
	case query.Kind == command.QueryScan:
		s.recordScanWriters(read)
		return true
	case s.table == nil:
		return true
	case s.table.CountIntents() == 0 || len(s.listWriters(&hold{scope: makeScopeWithoutKey(query), keyBytes: query.Key})) == 0:
		return true
	default:
		s.delayRead(read, makeScope(query), nil)
		return false
	}
}

func (s *Shard) admitDeferredReads() {
	for _, read := range s.deferredReads {
		if s.AdmitRead(read) {
			read.StartLookup()
		}
	}
	s.deferredReads = nil
}

// FinishLookup reports whether the lookup of read is valid. Otherwise the Shard starts another one, from a later call of Advance.
func (s *Shard) FinishLookup(read Read) (isValid bool) {
	ticket := read.GetTicket()
	if ticket.scanWriters != nil {
		return s.finishScanLookup(read)
	}
	isValid = ticket.voteCount == s.voteCount || !dependsOnIntents(read.GetQuery())
	if h := ticket.hold; h != nil {
		isValid, ticket.hold = !h.isViolated, nil
		s.markChanged()
	}
	if !isValid {
		s.delayRead(read, makeScope(read.GetQuery()), nil)
	}
	return isValid
}

// delayRead adds read to the hold of readScope. A new hold continues previous, which may be nil.
func (s *Shard) delayRead(read Read, readScope scope, previous *hold) {
	h := s.holdsByScope[readScope]
	if read.Suspend(h != nil && s.isHoldFull(h)) {
		return
	}
	if h == nil {
		if s.holdsByScope == nil {
			s.holdsByScope = map[scope]*hold{}
		}
		h = &hold{scope: readScope, keyBytes: []byte(readScope.key), timeout: initialHoldTimeout, startedAt: s.participant.host.GetInstant()}
		s.holds, s.holdsByScope[readScope] = append(s.holds, h), h
		if previous != nil {
			h.timeout = previous.timeout
		}
		if s.beginDraining(h); previous != nil && previous.isExtended && previous.phase == phaseReading { // Its votes stay withheld.
			h.threshold, h.deadline = previous.threshold, previous.deadline
		}
	}
	h.waiting = append(h.waiting, read)
	s.participant.ReadWaitCount++
	s.markChanged()
	s.markContended()
}

func (s *Shard) isHoldFull(h *hold) bool {
	if s.participant.host.GetInstant().Sub(h.startedAt) > s.getMaxWait() {
		return len(h.waiting) >= maxOverdueHoldReadCount
	}
	return len(h.waiting) >= maxHoldReadCount
}

// beginDraining withholds only attempts that are younger than every intent. An older one might hold a key in another shard
// for which one of those intents waits, and no waiter can abort an older holder.
func (s *Shard) beginDraining(h *hold) {
	h.phase, h.threshold, h.deadline = phaseDraining, s.highestPriority, s.participant.host.GetInstant().Add(h.timeout)
}

// handleNewIntent sends or withholds the vote of r, which has stored intent.
func (s *Shard) handleNewIntent(r *request, intent *transaction.Intent) {
	if r.intent = intent; s.releaseVote(r) {
		return
	}
	if s.withheldIntents == nil {
		s.withheldIntents = map[*transaction.Intent]bool{}
	}
	r.isListed, s.withheldIntents[intent] = true, true
	if r.wait != nil {
		s.removeWaiter(r)
	}
	s.withheld = append(s.withheld, r)
	s.markContended()
}

// releaseVote sends the vote of r unless it must be withheld, and reports whether r has ended.
func (s *Shard) releaseVote(r *request) bool {
	if r.isCanceled {
		return true
	}
	isWithheldBy := func(h *hold) bool {
		return (h.phase == phaseReading || h.phase == phaseDraining && r.intent.Priority > h.threshold) && h.withholdsKeyOf(r.intent)
	}
	if slices.ContainsFunc(s.holds, isWithheldBy) || !s.isDurable() {
		return false
	}
	s.finishRequest(r)
	s.sendVote(r.requester, transaction.StepPrepare, r.intent)
	return true
}

// observeVote must precede each message with the vote of intent.
func (s *Shard) observeVote(intent *transaction.Intent) {
	s.voteCount++
	delete(s.withheldIntents, intent)
	s.appendVote(intent)
	for _, h := range s.holds {
		h.isViolated = h.isViolated || len(h.running) > 0 && h.isWrittenBy(intent)
	}
}

// advanceReads releases the votes of the finished lookups before it begins the next ones, so that reads starve no transaction.
func (s *Shard) advanceReads() {
	now := s.participant.host.GetInstant()
	s.holds = slices.DeleteFunc(s.holds, func(h *hold) bool {
		h.running = slices.DeleteFunc(h.running, func(read Read) bool { return read.GetTicket().hold != h })
		switch {
		case len(h.waiting)+len(h.running) == 0:
			delete(s.holdsByScope, h.scope)
			return true
		case h.phase == phaseReading && len(h.running) == 0:
			h.phase, h.threshold, h.startedAt, h.timeout = phaseSuspended, 0, now, initialHoldTimeout
		case h.phase != phaseSuspended && h.deadline <= now:
			h.phase, h.timeout = phaseSuspended, 2*h.timeout
		}
		return false
	})
	s.withheld = slices.DeleteFunc(s.withheld, s.releaseVote)
	for _, h := range s.holds {
		if len(h.running) == 0 {
			s.advanceHold(h)
		}
	}
}

// advanceHold takes a hold with only waiting reads.
func (s *Shard) advanceHold(h *hold) {
	writers := s.listWriters(h)
	isVoted := func(intent *transaction.Intent) bool { return !s.withheldIntents[intent] }
	isOld := func(intent *transaction.Intent) bool { return intent.Priority <= h.threshold && isVoted(intent) }
	if h.phase == phaseSuspended && !slices.ContainsFunc(writers, isOld) {
		s.beginDraining(h)
	}
	if h.phase != phaseDraining || slices.ContainsFunc(writers, isVoted) {
		return
	}
	h.phase, h.isViolated, h.running, h.waiting = phaseReading, false, h.waiting, nil
	for _, read := range h.running {
		if read.GetTicket().hold = h; read.GetQuery().Kind == command.QueryScan {
			s.recordScanWriters(read)
		}
		read.StartLookup()
	}
}

func (s *Shard) expireReads() {
	s.deferredReads = slices.DeleteFunc(s.deferredReads, Read.CheckExpiry)
	for _, h := range s.holds {
		h.waiting, h.running = slices.DeleteFunc(h.waiting, Read.CheckExpiry), slices.DeleteFunc(h.running, Read.CheckExpiry)
	}
}
