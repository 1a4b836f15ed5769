package history

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
)

const (
	// CounterMinimum is the bound of every KindAdd.
	CounterMinimum = 0
	// One write in creditInterval adds creditAmount, and the others subtract from 1 to maxDebitAmount. The credits are
	// slightly too small, so the counter keeps reaching its bound.
	creditInterval = 64
	creditAmount   = 3100
	maxDebitAmount = 100
)

// ComputeAmount returns what the KindAdd with this ID adds.
func (w WriteID) ComputeAmount() int64 {
	if w%creditInterval == 1 {
		return creditAmount
	}
	var random rand.PCG
	random.Seed(uint64(w), uint64(w))
	return -1 - int64(random.Uint64()%maxDebitAmount)
}

// GetCounter returns the value that an operation on a key of ClassBalance read, wrote, or found too low.
func (r *Record) GetCounter() int64 { return int64(r.Expected) }

// SetCounter stores value in Expected, which such an operation does not need.
func (r *Record) SetCounter(value int64) { r.Expected = base.Version(value) }

// unknownAdditions are those with an unknown outcome, less what has been used to explain answers.
type unknownAdditions struct {
	unknownWrites
	creditSum, debitSum int64
}

func (u *unknownAdditions) changeSums(amount, sign int64) {
	u.creditSum += sign * max(amount, 0)
	u.debitSum += sign * max(-amount, 0)
}

// explainChange reports whether at least one of the additions can have changed the counter by difference in total.
func (u *unknownAdditions) explainChange(difference int64, observedAt time.Duration) bool {
	u.count--
	u.changeSums(difference, -1)
	return u.count >= 0 && u.creditSum >= 0 && u.debitSum >= 0 && u.firstCall <= observedAt
}

// checkCounter checks the operations on one key of ClassBalance.
func checkCounter(records []Record) error {
	var unknown unknownAdditions
	var order, refusals []Record
	for _, record := range records {
		switch {
		case record.Outcome == OutcomeNotApplied:
		case record.Outcome == OutcomeUnknown:
			unknown.addWrite(record.Call)
			unknown.changeSums(record.Write.ComputeAmount(), 1)
		case record.Write == CorruptValue || record.GetCounter() < CounterMinimum:
			return fmt.Errorf("%s is not an integer of at least %d", &record, CounterMinimum)
		case record.Outcome == OutcomeOK:
			order = append(order, record)
		case record.GetCounter()+record.Write.ComputeAmount() >= CounterMinimum:
			return fmt.Errorf("%s was refused within its bound", &record)
		default:
			refusals = append(refusals, record)
		}
	}
	slices.SortFunc(order, func(a, b Record) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), compareWritesFirst(&a, &b))
	})
	gaps := describeGaps(order)
	return cmp.Or(checkSums(order, gaps, unknown), checkRefusals(order, gaps, refusals, unknown.unknownWrites))
}

// checkSums verifies that order agrees with real time, and that each value follows from the one before it.
func checkSums(order []Record, gaps []gap, unknown unknownAdditions) error {
	previous := &Record{}
	for index := range order {
		record := &order[index]
		difference, isRepeatedVersion := record.GetCounter()-previous.GetCounter(), record.Version == previous.Version
		isCorrect := difference == 0
		if record.Kind == KindAdd {
			difference -= record.Write.ComputeAmount()
			isCorrect = !isRepeatedVersion && (difference == 0 || unknown.explainChange(difference, record.Return))
		} else if !isRepeatedVersion {
			isCorrect = unknown.explainChange(difference, record.Return)
		}
		if !isCorrect {
			return fmt.Errorf("%s is incorrect for a counter with version=%d value=%d", record, previous.Version, previous.GetCounter())
		}
		if latestCall := gaps[index].earliest; record.Return < latestCall {
			return fmt.Errorf("%s returned before an operation on an older version was sent at %s", record, latestCall)
		}
		previous = record
	}
	return nil
}

// checkRefusals verifies that the counter had the value of each refusal at some time during its call.
func checkRefusals(order []Record, gaps []gap, refusals []Record, unknown unknownWrites) error {
	gapIndexesByValue := map[int64][]int{0: {0}}
	for index := range order {
		value := order[index].GetCounter()
		gapIndexesByValue[value] = append(gapIndexesByValue[value], index+1)
	}
	for _, refusal := range refusals {
		indexes := gapIndexesByValue[refusal.GetCounter()]
		first := sort.Search(len(indexes), func(i int) bool { return gaps[indexes[i]].latest >= refusal.Call })
		isKnownValue := first < len(indexes) && gaps[indexes[first]].earliest <= refusal.Return
		followsUnknown := unknown.count > 0 && unknown.firstCall <= refusal.Return
		if !isKnownValue && !followsUnknown {
			return fmt.Errorf("%s saw a value that the counter did not have during the call", &refusal)
		}
	}
	return nil
}
