package bank

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// seededError is a defect of a referenceStore.
type seededError string

const (
	dropsPart            seededError = "drops a part"
	delaysPart           seededError = "exposes one part before another"
	forgetsRequestID     seededError = "executes a retry again"
	ignoresBound         seededError = "ignores a bound"
	checksStaleBound     seededError = "checks a bound against an earlier sum"
	checksStaleCondition seededError = "checks a condition against an earlier version"
	readsStaleValue      seededError = "answers a get with an earlier value"
	rejectsValid         seededError = "rejects a transaction within its bounds"
	appliesRejected      seededError = "applies a rejected transaction"
	appliesRefused       seededError = "applies a refused transaction"
	losesAddition        seededError = "loses an addition and keeps its receipt"
	tearsCut             seededError = "cuts the accounts at different times"
	cutsTooEarly         seededError = "takes back a protected transaction"
	skipsInCut           seededError = "omits an earlier transaction from a cut"
)

type versionedValue struct {
	value   string
	version uint64
}

// storeState is never modified.
type storeState struct {
	keys    map[string]versionedValue
	answers map[*Transaction]Answer
	at      time.Duration
}

// referenceStore executes each call at one instant of its interval. It shares no code with the model.
type referenceStore struct {
	*Ledger
	random      *rand.Rand
	defect      seededError
	states      []storeState
	now         time.Duration
	stateID     uint64
	lastVersion uint64
	events      []event
}

type event struct {
	at  time.Duration
	run func()
}

func (s *referenceStore) scheduleEvent(run func()) {
	s.events = append(s.events, event{s.now + 1 + time.Duration(s.random.IntN(20)), run})
}

func (s *referenceStore) runEvents() {
	for len(s.events) > 0 {
		slices.SortStableFunc(s.events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
		next := s.events[0]
		s.now, s.events = max(s.now+1, next.at), s.events[1:]
		next.run()
	}
}

func (s *referenceStore) hasDefect(defect seededError) bool {
	return s.defect == defect && s.random.IntN(3) == 0
}

func (s *referenceStore) getState(isStale bool) storeState {
	if isStale {
		return s.states[max(len(s.states)-4, 0)]
	}
	return s.states[len(s.states)-1]
}

func (s *referenceStore) evaluateTransaction(t *Transaction) Answer {
	for index, condition := range t.Conditions {
		if s.getState(s.hasDefect(checksStaleCondition)).keys[condition.Key].version != condition.Version {
			return Answer{Outcome: OutcomeConditionFailed, FailedIndex: index}
		}
	}
	sums := map[string]int64{}
	for key, stored := range s.getState(s.hasDefect(checksStaleBound)).keys {
		sums[key], _ = strconv.ParseInt(stored.value, 10, 64)
	}
	for index, write := range t.Writes {
		if write.Add == nil {
			continue
		}
		sums[write.Key] += write.Add.Amount
		isOutside := sums[write.Key] < write.Add.Min || sums[write.Key] > write.Add.Max
		if isOutside && !s.hasDefect(ignoresBound) || !isReceipt(write.Key) && s.hasDefect(rejectsValid) {
			return Answer{Outcome: OutcomeOutOfBounds, FailedIndex: index}
		}
	}
	return Answer{Outcome: OutcomeOK}
}

func (s *referenceStore) storeWrites(t *Transaction, answer Answer, writes []Write) {
	next := storeState{maps.Clone(s.getState(false).keys), maps.Clone(s.getState(false).answers), s.now}
	s.lastVersion++
	for _, write := range writes {
		if write.Add != nil {
			previous, _ := strconv.ParseInt(next.keys[write.Key].value, 10, 64)
			write.Value = fmt.Sprint(previous + write.Add.Amount)
		}
		if next.keys[write.Key] = (versionedValue{write.Value, s.lastVersion}); write.Value == "" {
			delete(next.keys, write.Key)
		}
	}
	next.answers[t], s.states = answer, append(s.states, next)
}

func (s *referenceStore) executeTransaction(t *Transaction) Answer {
	if answer, isKnown := s.getState(false).answers[t]; isKnown && !s.hasDefect(forgetsRequestID) {
		return answer
	}
	answer, writes := s.evaluateTransaction(t), slices.Clone(t.Writes)
	isInPart := func(write Write) bool { return strings.HasPrefix(write.Key, s.Accounts[0]) }
	switch {
	case answer.Outcome != OutcomeOK && !s.hasDefect(appliesRejected):
		writes = nil
	case s.hasDefect(dropsPart):
		writes = slices.DeleteFunc(writes, isInPart)
	case s.hasDefect(losesAddition):
		writes = slices.DeleteFunc(writes, func(write Write) bool { return isInPart(write) && !isReceipt(write.Key) })
	case s.hasDefect(delaysPart):
		part := slices.DeleteFunc(slices.Clone(writes), func(write Write) bool { return !isInPart(write) })
		s.scheduleEvent(func() { s.scheduleEvent(func() { s.storeWrites(t, answer, part) }) })
		writes = slices.DeleteFunc(writes, isInPart)
	}
	s.storeWrites(t, answer, writes)
	return answer
}

func (state storeState) readKeys(prefix string) Answer {
	answer := Answer{Outcome: OutcomeOK, Values: Values{}, Versions: map[string]uint64{}}
	for key, stored := range state.keys {
		if strings.HasPrefix(key, prefix) {
			answer.Values[key], answer.Versions[key] = stored.value, stored.version
		}
	}
	return answer
}

// runClient sends calls, one at a time, until the Ledger has transactionCount transactions. Some are refused or get no answer.
func (s *referenceStore) runClient(transactionCount int) {
	if len(s.Transactions) >= transactionCount {
		return
	}
	t, key := s.DrawRequest(s.random, s.now)
	call, choice := s.StartCall(t, key, s.now), s.random.IntN(10)
	s.scheduleEvent(func() {
		answer := s.getState(!call.IsScan() && s.hasDefect(readsStaleValue)).readKeys(key)
		if t != nil && (choice > 1 || s.hasDefect(appliesRefused)) {
			answer = s.executeTransaction(t)
		}
		s.scheduleEvent(func() {
			if answer.End, answer.StateID = s.now, s.stateID; choice == 0 {
				call.End, call.Outcome = s.now, OutcomeRefused
			} else if choice > 2 {
				call.Answer = answer
			}
			s.scheduleEvent(func() { s.runClient(transactionCount) })
		})
	})
}

func (s *referenceStore) runClients(transactionCount int) {
	for range 6 {
		s.scheduleEvent(func() { s.runClient(transactionCount) })
	}
	s.runEvents()
	for _, account := range s.Accounts {
		s.now++
		call := s.StartCall(nil, account, s.now)
		call.Answer = s.getState(false).readKeys(account)
		call.End = s.now
	}
}

// takeBackWrites returns the store to a random earlier state, and checks that as a recovery.
func (s *referenceStore) takeBackWrites() error {
	index := s.random.IntN(len(s.states))
	kept, protectedUntil := s.states[index], s.states[index].at
	switch s.defect {
	case tearsCut:
		kept.keys = maps.Clone(kept.keys)
		maps.DeleteFunc(kept.keys, func(key string, _ versionedValue) bool { return strings.HasPrefix(key, s.Accounts[0]) })
		protectedUntil = 0
	case cutsTooEarly:
		kept = s.states[index/2]
	case skipsInCut:
		last := s.Transactions[len(s.Transactions)-1]
		s.states = s.states[:1]
		s.executeTransaction(last)
		kept, protectedUntil = s.getState(false), 0
	}
	s.states, s.stateID, s.now = []storeState{kept}, s.stateID+1, s.now+2
	recovery := Recovery{Start: s.now - 1, FirstStateID: s.stateID, ReadStart: s.now, ReadEnd: s.now, Values: kept.readKeys("").Values}
	return s.CheckRecovery(recovery, Cut{IsOrdered: true, IsProtected: func(call *Call) bool { return call.End < protectedUntil }})
}

func runReferenceStore(seed uint64, defect seededError) (*Ledger, error) {
	s := &referenceStore{Ledger: NewLedger([]string{"{a}/", "{b}/", "{c}/"}, 1), random: rand.New(rand.NewPCG(seed, 0)), defect: defect, stateID: 1}
	s.states = []storeState{{keys: map[string]versionedValue{}, answers: map[*Transaction]Answer{}}}
	s.runClients(30)
	recoveryError := s.takeBackWrites()
	s.runClients(MaxTransactionCount)
	return s.Ledger, errors.Join(recoveryError, s.CheckCalls())
}

func TestCorrectStorePasses(t *testing.T) {
	outcomeCounts := map[Outcome]int{}
	for seed := range uint64(300) {
		ledger, err := runReferenceStore(seed, "")
		require.NoError(t, err, "seed=%d\n%s", seed, ledger.DescribeHistory())
		for _, call := range ledger.Calls {
			if t := call.Transaction; t != nil {
				outcomeCounts[call.Outcome]++
			}
		}
	}
	t.Log(outcomeCounts)
	require.Len(t, outcomeCounts, 5)
}

func TestSeededErrorsAreDetected(t *testing.T) {
	for defect, violations := range map[seededError][]error{
		dropsPart: {ErrNotSerializable, ErrPartial}, delaysPart: {ErrNotSerializable},
		forgetsRequestID: {ErrNotSerializable, ErrRepeated, ErrOutcomeChanged},
		ignoresBound:     {ErrNotSerializable, ErrOutOfBounds}, checksStaleBound: {ErrNotSerializable},
		checksStaleCondition: {ErrNotSerializable}, readsStaleValue: {ErrNotSerializable}, rejectsValid: {ErrNotSerializable},
		appliesRejected: {ErrNotSerializable, ErrNotApplied}, appliesRefused: {ErrNotSerializable, ErrNotApplied},
		losesAddition: {ErrNotSerializable, ErrNotConserved},
		tearsCut:      {ErrPartial}, cutsTooEarly: {ErrLost}, skipsInCut: {ErrOrder},
	} {
		t.Run(string(defect), func(t *testing.T) {
			t.Parallel()
			var failures []error
			for seed := range uint64(40) {
				if _, err := runReferenceStore(seed, defect); err != nil {
					failures = append(failures, err)
				}
			}
			t.Logf("%d of 40 seeds fail", len(failures))
			for _, violation := range violations {
				require.ErrorIs(t, errors.Join(failures...), violation)
			}
		})
	}
}
