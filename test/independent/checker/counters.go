package checker

import (
	"math"
	"slices"

	"github.com/puvela/twinkv/test/independent/record"
)

// counter is the history of a key to which writes add.
type counter struct {
	*key
	// values holds the value at each version for which the record determines one.
	values map[uint64]int64
	// indexesByValue locates those versions in effects. Index -1 is the absent key.
	indexesByValue map[int64][]int
}

// checkCounters recomputes each counter from its additions, and compares every response with the result.
func (c *checker) checkCounters() {
	counters := map[string]*counter{}
	for _, name := range c.sortedKeys {
		if key := c.keys[name]; key.isCounter {
			counters[name] = c.replayAdditions(key)
			for _, item := range key.counterItems {
				c.checkCounterValue(counters[name], item.Version, *item.Counter)
			}
		}
	}
	for _, recorded := range c.Writes {
		for _, mutation := range recorded.Mutations {
			if mutation.Add != nil {
				c.checkAdditionResults(counters[mutation.Key], c.writesByID[recorded.ID], mutation.Add)
			}
		}
	}
}

// replayAdditions sums the additions that no promotion dropped. The read-back has shown all of them.
func (c *checker) replayAdditions(k *key) *counter {
	result := &counter{key: k, values: map[uint64]int64{}, indexesByValue: map[int64][]int{0: {-1}}}
	var sum int64
	for index, effect := range k.effects {
		if !effect.isInHistoryOf(math.MaxUint64) {
			continue
		}
		if c.fails(PromiseCounters, effect.write != nil) {
			c.addExample(PromiseCounters, "key=%q has version=%d without the other keys of an addition", k.name, effect.version)
			continue
		}
		addition := effect.write.findMutation(k.name).Add
		sum += addition.Amount
		result.values[effect.version], result.indexesByValue[sum] = sum, append(result.indexesByValue[sum], index)
		if c.fails(PromiseCounters, addition.AllowsSum(sum)) {
			c.addExample(PromiseCounters, "write=%d with %+v took key=%q to %d", effect.write.ID, *addition, k.name, sum)
		}
	}
	return result
}

// checkCounterValue compares value with the sum at version or, for a dropped version, with the other responses.
func (c *checker) checkCounterValue(k *counter, version uint64, value int64) {
	if expected, isKnown := k.values[version]; !isKnown {
		k.values[version] = value
	} else if c.fails(PromiseCounters, value == expected) {
		c.addExample(PromiseCounters, "key=%q has value=%d at version=%d, expected %d", k.name, value, version, expected)
	}
}

func (c *checker) checkAdditionResults(k *counter, w *write, addition *record.Addition) {
	for index := range w.Attempts {
		attempt := &w.Attempts[index]
		if attempt.Code != "" && attempt.Code != record.CodeOutOfBounds {
			continue
		}
		holds := len(attempt.Counters) == 1
		if holds && attempt.Code == "" {
			c.checkCounterValue(k, attempt.Version, attempt.Counters[0])
			holds = addition.AllowsSum(attempt.Counters[0])
		} else if holds {
			// A rejection that a promotion dropped can follow an addition that no response shows.
			current, sinceSent := attempt.Counters[0], record.Interval{Start: w.Attempts[0].Start, End: attempt.End}
			isCurrent := k.canHaveValueWithin(current, sinceSent) || c.findPromotionDropping(w, attempt) != nil
			holds = isCurrent && !addition.AllowsSum(current+addition.Amount)
		}
		if c.fails(PromiseCounters, holds) {
			c.addExample(PromiseCounters, "write=%d with %+v on key=%q was answered with %+v", w.ID, *addition, k.name, *attempt)
		}
	}
}

// canHaveValueWithin reports whether a retained version with value can have been current during interval.
func (k *counter) canHaveValueWithin(value int64, interval record.Interval) bool {
	return slices.ContainsFunc(k.indexesByValue[value], func(index int) bool {
		if index >= 0 && k.effects[index].write.start > interval.End {
			return false
		}
		for _, next := range k.effects[index+1:] {
			if next.isInHistoryOf(math.MaxUint64) {
				return next.getExposureTime() >= interval.Start
			}
		}
		return true
	})
}
