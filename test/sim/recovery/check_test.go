package recovery

import (
	"maps"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// maxRoundDuration bounds how long after its time a snapshot can still include a new write.
const maxRoundDuration = 100 * time.Millisecond

// checkResult verifies the result of a transaction, and adds it to the model.
func (s *scenario) checkResult(a *account, c *call, response *command.Response) {
	t, current, result := c.transaction, a.getState(), response.Result
	present := slices.DeleteFunc(slices.Clone(t.executions), func(e *execution) bool { return current.deadlines[e] == 0 })
	mayBePartial := func(e *execution) bool { return current.hasLostKey[e] }
	if result.Status == command.StatusPartlyReverted && slices.ContainsFunc(present, mayBePartial) {
		s.counts["retry of a write that a salvage lost"]++
		return
	}
	if result.Status == command.StatusPartlyReverted && current.partlyReverted[t].isPermitted {
		s.counts["retry of a write that is partly outside a prefix"]++
		return
	}
	if current.partlyReverted[t].isRequired && len(t.executions) == 1 && s.GetTime() < t.executions[0].sentAt+deduplicationWindow {
		s.Failf("I14: a retry got %s, although only some keys have the writes of %s", describeResult(result), t)
	}
	if s.promotion != nil && result.Status != command.StatusApplied {
		for _, write := range t.Writes {
			s.promotion.rejectedKeys[string(write.Key)] = true
		}
	}
	if result.Status == command.StatusRecoveryTokenChanged {
		t.answeredAt = s.GetTime()
		s.checkTokenRejection(a, c, response)
		return
	}
	hasResult := func(e *execution) bool { return e.hasResult(result) }
	// A replay can also be the first result of an earlier attempt of c.
	if result.Status != command.StatusApplied || !result.Replayed || !slices.ContainsFunc(present, hasResult) {
		t.answeredAt = s.GetTime()
	}
	if index := slices.IndexFunc(present, hasResult); index >= 0 && result.Replayed {
		if current.hasLostKey[present[index]] {
			s.Failf("I14: a retry was acknowledged, although a salvage has lost a key of %s", present[index])
		}
		s.counts["replayed retry"]++
		s.protectRevision(a, c, response, slices.IndexFunc(a.history, func(r revision) bool { return r.execution == present[index] }))
		return
	}
	// A restore or a revert forgets no rejection, so a shard can remember several of one request.
	isEarlierRejection := result.Replayed && result.Status != command.StatusApplied && slices.ContainsFunc(t.executions, hasResult)
	for _, e := range present {
		if s.GetTime() < current.deadlines[e] && (e.isApplied() || !isEarlierRejection) {
			s.Failf("a retry within the deduplication window got %s, expected the result of %s", describeResult(result), e)
		}
	}
	expected := current.evaluateTransaction(t)
	if result.Replayed && (!c.isOutcomeUnknown || !hasResult(expected)) {
		if !isEarlierRejection {
			s.Failf("I14: a retry got %s, but that write is absent; executions: %v", describeResult(result), t.executions)
		}
		return
	}
	if !hasResult(expected) {
		s.Failf("a transaction got %s, expected %s: %s", describeResult(result), describeResult(expected.result), t)
	}
	if len(present) > 0 {
		s.counts["retry after the expiry of its request ID"]++
	} else if len(t.executions) > 0 {
		s.counts["retry of an absent transaction"]++
	}
	expected.result.Version, expected.stateID = result.Version, response.StateID
	s.addExecution(a, expected, c.startedAt)
	s.protectRevision(a, c, response, len(a.history)-1)
}

func (s *scenario) addExecution(a *account, e *execution, startedAt time.Duration) {
	s.addRevision(a, s.makeRevision(a, e, startedAt))
}

func (s *scenario) makeRevision(a *account, e *execution, startedAt time.Duration) revision {
	next := a.getState().cloneState()
	e.sentAt = startedAt
	next.applyExecution(e, startedAt+deduplicationWindow)
	e.transaction.executions = append(e.transaction.executions, e)
	return revision{state: next, execution: e, startedAt: startedAt, endedAt: s.GetTime()}
}

func (s *scenario) addRevision(a *account, next revision) {
	if s.promotion != nil {
		s.promotion.recordChanges(a.getState(), next)
	}
	a.history = append(a.history, next)
}

// protectRevision records that no promotion may take back the revision with index, if response promises that.
func (s *scenario) protectRevision(a *account, c *call, response *command.Response, index int) {
	isSync := response.StateID.GetMode() == base.ModeSync
	if c.request.RequireBothSites {
		s.counts[map[bool]string{true: "both-sites answer in sync", false: "both-sites answer outside sync"}[isSync]]++
	}
	if c.request.RequireBothSites || isSync && c.transaction != nil {
		a.protectedIndex = max(a.protectedIndex, index)
	}
}

// checkScan verifies that a scan has returned one of the revisions within bounds.
func (s *scenario) checkScan(a *account, c *call, response *command.Response, bounds cut) {
	actual := makeState(response.Page.Items)
	index := s.requireCut("a scan", a, actual, bounds).first
	for index > 0 && maps.Equal(a.history[index-1].values, actual.values) { // A scan does not observe rejections.
		index--
	}
	s.protectRevision(a, c, response, index)
}

func (s *scenario) requireCut(operation string, a *account, actual state, bounds cut) cut {
	found, exists := a.findCut(actual, bounds)
	if !exists {
		s.Failf("I14: after %s, account=%s equals none of its revisions %v\nagainst the first: %s\nagainst the last: %s", operation, a.prefix,
			bounds, describeDifference(actual, a.history[bounds.first].state), describeDifference(actual, a.history[bounds.last].state))
	}
	return found
}

// checkRealTimeOrder verifies that no write within cuts was sent after a write beyond them was acknowledged.
func (s *scenario) checkRealTimeOrder(operation string, cuts map[*account]cut) {
	for _, a := range s.accounts {
		for _, b := range s.accounts {
			missingCut, hasCut := cuts[b]
			if !hasCut || missingCut.last+1 == len(b.history) {
				continue
			}
			retained, missing := a.history[cuts[a].first], b.history[missingCut.last+1]
			if missing.endedAt < retained.startedAt {
				s.Failf("I12: %s has %s, sent at %s, without %s, acknowledged at %s",
					operation, retained.execution, retained.startedAt, missing.execution, missing.endedAt)
			}
		}
	}
}

// checkAccounts verifies the keys after a command that began at startedAt, and adds the result to the model. An
// account that is not in expected must be unchanged, including its versions.
func (s *scenario) checkAccounts(operation string, startedAt time.Duration, expected map[*account]state) {
	s.checkLastLedger(operation)
	states := s.readAccounts()
	for _, a := range s.accounts {
		actual := states[a]
		next, isChanged := expected[a]
		if !isChanged {
			next = a.getState()
		}
		if !maps.Equal(actual.values, next.values) {
			s.Failf("I14: wrong keys after %s: %s", operation, describeDifference(actual, next))
		}
		s.checkExpiringKeys(operation, actual, next)
		if isChanged {
			s.changedAt, actual.deadlines, actual.hasLostKey, actual.partlyReverted = s.GetTime(), next.deadlines, next.hasLostKey, next.partlyReverted
			actual.isPartlyRewound = next.isPartlyRewound
			s.addRevision(a, revision{state: actual, startedAt: startedAt, endedAt: s.GetTime()})
		} else if !maps.Equal(actual.versions, next.versions) {
			s.Failf("wrong versions after %s: %v, expected %v", operation, actual.versions, next.versions)
		}
	}
}

// checkRefusal verifies that a command has failed with one of messages, and has changed no key.
func (s *scenario) checkRefusal(name string, result commandResult, messages ...string) {
	if result.exitCode == 0 || !containsAny(result.stderr, messages...) {
		s.Failf("unpredicted outcome, expected success or a refusal with one of %q: %s", messages, result)
	}
	if s.counts["refusal: "+name]++; s.isRewinding {
		s.Bank.AbandonLedgers()
		s.isRewinding = false
	}
	s.checkAccounts("a refusal", s.GetTime(), nil)
}
