package recovery

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// deduplicationWindow is the documented time for which a request ID applies only once.
const deduplicationWindow = 10 * time.Minute

// transaction is a command that a client may send any number of times.
type transaction struct {
	command.Command
	// receiptKey is a counter that only this transaction increments, so the keys show how often it was applied.
	receiptKey string
	// ttl is that of its expiring key, or zero if it has none.
	ttl        time.Duration
	executions []*execution
	// answeredAt is the time of the last result that a client received, other than the replay of a success.
	answeredAt time.Duration
}

func (t *transaction) String() string {
	text := string(t.RequestID)
	for _, condition := range t.Conditions {
		text += fmt.Sprintf(" if %s@%d", condition.Key, condition.Version)
	}
	for _, write := range t.Writes {
		if write.Add != nil {
			text += fmt.Sprintf(" %s%+d", write.Key, write.Add.Amount)
		} else {
			text += fmt.Sprintf(" %s=%q", write.Key, write.Value)
		}
	}
	return text
}

func (t *transaction) writesKey(key string) bool {
	return slices.ContainsFunc(t.Writes, func(write command.Write) bool { return string(write.Key) == key })
}

// execution is one evaluation of a transaction.
type execution struct {
	transaction *transaction
	// result lacks the version of an applied transaction until the model learns it.
	result command.Result
	// writes has the resulting values. An empty one is a delete.
	writes map[string]string
	// stateID is that of the acknowledgment, or zero if no client received one.
	stateID base.StateID
	sentAt  time.Duration
}

func (e *execution) String() string {
	return fmt.Sprintf("{%s: status=%d version=%d stateID=%d}", e.transaction, e.result.Status, e.result.Version, e.stateID)
}

func (e *execution) isApplied() bool { return e.result.Status == command.StatusApplied }

func (e *execution) hasResult(result command.Result) bool {
	if result.Replayed = false; e.isApplied() && e.result.Version == 0 {
		result.Version = 0
	}
	return e.result == result
}

// state is the content of one account at one time.
type state struct {
	values   map[string]string
	versions map[string]base.Version
	// deadlines has the executions that led to values, each with the time until which a retry must replay its result.
	deadlines map[*execution]time.Duration
	// hasLostKey has those executions that wrote a key which a salvage then lost. No retry may acknowledge them.
	hasLostKey map[*execution]bool
	// partlyReverted predicts that result for a retry, after a rewind has covered only some of the keys. It is never modified.
	partlyReverted map[*transaction]prediction
	// expiringReceipts has the receipt of each expiring key in the result of a read.
	expiringReceipts []string
	// isPartlyRewound is set between an interrupted restore or revert and its repetition.
	isPartlyRewound bool
}

func makeState(items []command.Item) state {
	s := state{
		values: map[string]string{}, versions: map[string]base.Version{}, deadlines: map[*execution]time.Duration{}, hasLostKey: map[*execution]bool{},
	}
	for _, item := range items {
		if receiptKey, isExpiring := strings.CutSuffix(string(item.Key), expiringSuffix); isExpiring && item.Expiry.IsSet() {
			s.expiringReceipts = append(s.expiringReceipts, receiptKey)
			continue
		}
		value := string(item.Value)
		if item.Expiry.IsSet() != chooseExpiry(item.Key).IsSet() {
			value += fmt.Sprintf(" with the unexpected expiry %+v", item.Expiry)
		}
		s.setKey(string(item.Key), value, item.Version)
	}
	return s
}

// chooseExpiry gives about half of the keys a ttl that outlasts the scenario. No command may drop it or let it end.
func chooseExpiry(key []byte) command.Expiry {
	if key[len(key)-1]%2 == 0 {
		return command.Expiry{}
	}
	return command.MakeExpiry(1000*time.Hour, time.Time{})
}

func (s state) cloneState() state {
	return state{
		values: maps.Clone(s.values), versions: maps.Clone(s.versions), deadlines: maps.Clone(s.deadlines), hasLostKey: maps.Clone(s.hasLostKey),
		partlyReverted: s.partlyReverted,
	}
}

// setKey deletes key if value is empty.
func (s state) setKey(key, value string, version base.Version) {
	if s.values[key], s.versions[key] = value, version; value == "" {
		delete(s.values, key)
		delete(s.versions, key)
	}
}

// loseKey deletes key as a salvage does.
func (s state) loseKey(key string) {
	s.setKey(key, "", 0)
	for e := range s.deadlines {
		if _, isWritten := e.writes[key]; isWritten {
			s.hasLostKey[e] = true
		}
	}
}

// evaluateTransaction predicts the result of t in s. A transaction writes each key at most once.
func (s state) evaluateTransaction(t *transaction) *execution {
	for index, condition := range t.Conditions {
		if version := s.versions[string(condition.Key)]; version != condition.Version {
			return &execution{transaction: t, result: command.Result{Status: command.StatusConditionFailed, FailedCondition: index, Version: version}}
		}
	}
	writes, sums := map[string]string{}, []int64{}
	for index, write := range t.Writes {
		key := string(write.Key)
		if writes[key] = string(write.Value); write.Add == nil {
			continue
		}
		current, _ := strconv.ParseInt(s.values[key], 10, 64) // An absent key counts as zero.
		sum := current + write.Add.Amount
		if sum < write.Add.Min {
			result := command.Result{Status: command.StatusOutOfBounds, FailedCondition: index, Counters: command.MakeCounters(current)}
			return &execution{transaction: t, result: result}
		}
		writes[key], sums = strconv.FormatInt(sum, 10), append(sums, sum)
	}
	delete(writes, t.receiptKey+expiringSuffix)
	return &execution{transaction: t, writes: writes, result: command.Result{Status: command.StatusApplied, Counters: command.MakeCounters(sums...)}}
}

func (s state) applyExecution(e *execution, deadline time.Duration) {
	for key, value := range e.writes {
		s.setKey(key, value, e.result.Version)
	}
	s.deadlines[e] = deadline
}

// describeDifference lists the keys whose values differ.
func describeDifference(actual, expected state) string {
	var lines []string
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(actual.values)), maps.Keys(expected.values)) {
		if actual.values[key] != expected.values[key] {
			lines = append(lines, fmt.Sprintf("%s=%q, expected %q", key, actual.values[key], expected.values[key]))
		}
	}
	slices.Sort(lines)
	return strings.Join(slices.Compact(lines), "; ")
}

// revision is a state that took effect between startedAt and endedAt.
type revision struct {
	state
	// execution is nil if an operator's command produced the state.
	execution          *execution
	startedAt, endedAt time.Duration
	// reapplied has the transactions that an interrupted `dr reconcile apply` may have put back together.
	reapplied []*lostExecution
}

// account is the keys with one tag. It has at most one request in progress, so its history is a sequence that the model
// predicts exactly. Accounts share shards, and their requests overlap.
type account struct {
	prefix       string
	history      []revision
	transactions []*transaction
	// replicatedIndex is a revision that every replica has applied. Only transactions follow it in a disaster.
	replicatedIndex int
	// protectedIndex is the last revision that was acknowledged in sync, or returned to a both-sites request.
	protectedIndex int
	// sendsTokens is set if the account's writes are conditional on the recovery token.
	sendsTokens bool
	// call is the request in progress, or nil.
	call *call
}

func (a *account) getState() state { return a.history[len(a.history)-1].state }

// cut is the revisions of one account that equal its keys after a command. There are several, because a rejected
// transaction changes no key.
type cut struct{ first, last int }

// findCut returns the first consecutive revisions within bounds that have the values of actual.
func (a *account) findCut(actual state, bounds cut) (found cut, exists bool) {
	isEqual := func(r revision) bool { return maps.Equal(r.values, actual.values) }
	offset := slices.IndexFunc(a.history[bounds.first:bounds.last+1], isEqual)
	found = cut{bounds.first + offset, bounds.first + offset}
	for found.last < bounds.last && isEqual(a.history[found.last+1]) {
		found.last++
	}
	return found, offset >= 0
}

// findBounds returns the revisions that a snapshot can have if it was taken between earliest and latest.
func (a *account) findBounds(earliest, latest time.Duration) (bounds cut) {
	for index, r := range a.history {
		if r.endedAt < earliest {
			bounds.first = index
		}
		if r.startedAt <= latest {
			bounds.last = index
		}
	}
	return bounds
}
