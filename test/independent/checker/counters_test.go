package checker

import (
	"testing"

	"github.com/puvela/twinkv/test/independent/record"
)

// counterFixture is a counter with the bounds 0 and 10. It gets +7 and -2, and then rejects -6.
type counterFixture struct {
	credit, debit, overdraft *record.Write
	read                     *record.Read
}

// changeCounter returns a function that adds a counterFixture to a fixture, and applies change to it.
func changeCounter(change func(counterFixture)) func(*fixture) {
	return func(f *fixture) {
		addAddition := func(amount int64, attempt record.Attempt, value int64) *record.Write {
			attempt.Counters = []int64{value}
			return f.addWrite([]record.Mutation{{Key: "sum", Add: &record.Addition{Amount: amount, Max: 10}}}, nil, attempt)
		}
		item := record.Item{Key: "sum", Version: 3, Counter: new(int64(5))}
		f.readBack.Items = append(f.readBack.Items, item)
		f.addStatus(26, 1, 1, "east")
		change(counterFixture{
			credit:    addAddition(7, makeAcknowledgment(0, 2, 1), 7),
			debit:     addAddition(-2, makeAcknowledgment(2, 3, 1), 5),
			overdraft: addAddition(-6, makeFailure(4, record.CodeOutOfBounds, record.OutcomeNotApplied, 0), 5),
			read:      f.addRead(6, "sum", 0, item),
		})
	}
}

func TestCounters(t *testing.T) {
	runCorrectRecords(t, map[string]func(*fixture){"unchanged": changeCounter(func(counterFixture) {})})
	runWrongRecords(t, []wrongRecord{
		{PromiseCounters, "a lost addition", changeCounter(func(c counterFixture) { c.credit.Mutations[0].Add.Amount = 8 })},
		{PromiseCounters, "an addition applied twice", changeCounter(func(c counterFixture) { c.debit.Attempts[0].Counters[0] = 3 })},
		{PromiseCounters, "no sum", changeCounter(func(c counterFixture) { c.debit.Attempts[0].Counters = nil })},
		{PromiseCounters, "a sum below min", changeCounter(func(c counterFixture) { c.debit.Mutations[0].Add.Min = 6 })},
		{PromiseCounters, "a sum above max", changeCounter(func(c counterFixture) { c.credit.Mutations[0].Add.Max = 6 })},
		{PromiseCounters, "a wrong read", changeCounter(func(c counterFixture) { c.read.Items[0].Counter = new(int64(7)) })},
		{PromiseCounters, "a version without an addition", changeCounter(func(c counterFixture) { c.read.Items[0].Version = 4 })},
		{PromiseCounters, "a rejection within bounds", changeCounter(func(c counterFixture) { c.overdraft.Mutations[0].Add.Min = -1 })},
		{PromiseCounters, "a rejection with a stale value", changeCounter(func(c counterFixture) { c.overdraft.Attempts[0].Counters[0] = 0 })},
		{PromiseValues, "a counter that is no integer", changeCounter(func(c counterFixture) { c.read.Items[0].Counter = nil })},
		{PromiseLinearizable, "a stale counter", changeCounter(func(c counterFixture) {
			c.read.Items[0].Version, c.read.Items[0].Counter = 2, new(int64(7))
		})},
		{PromiseDeduplication, "a replay with another sum", changeCounter(func(c counterFixture) {
			c.credit.Attempts = append(c.credit.Attempts, makeReplay(8, 2, 1))
			c.credit.Attempts[1].Counters = []int64{5}
		})},
	})
}
