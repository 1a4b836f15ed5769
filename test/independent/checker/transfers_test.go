package checker

import (
	"fmt"
	"maps"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/test/bank"
	"github.com/puvela/twinkv/test/independent/record"
)

// ledgerFixture adds to a fixture one transfer in sync, and one in async that the promotion drops.
type ledgerFixture struct {
	*fixture
	asyncCall, get, finalRead *bank.Call
	export, promoted          *record.LedgerState
}

func makeTransfer(index int, amount int64) *bank.Transaction {
	t := &bank.Transaction{Index: index, RequestID: fmt.Sprint("l/", index)}
	for account, sign := range map[string]int64{"l/{a}/": -1, "l/{b}/": 1} {
		t.Writes = append(t.Writes,
			bank.Write{Key: account + "balance", Add: &bank.Addition{Amount: sign * amount, Min: -bank.BalanceLimit, Max: math.MaxInt64}},
			bank.Write{Key: account + "receipt/" + string(rune('0'+index)), Add: &bank.Addition{Amount: 1, Max: math.MaxInt64}})
	}
	return t
}

func newLedgerFixture() *ledgerFixture {
	f := &ledgerFixture{fixture: newFixture()}
	values := bank.Values{"l/{a}/balance": "-5", "l/{b}/balance": "5", "l/{a}/receipt/0": "1", "l/{b}/receipt/0": "1"}
	addCall := func(start int64, call bank.Call) *bank.Call {
		call.Start, call.End, call.Outcome = time.Duration(start)*time.Second, time.Duration(start+1)*time.Second, bank.OutcomeOK
		f.Ledgers.AddEvent(&record.LedgerEvent{Call: &call})
		return &call
	}
	addState := func(start int64, source string) *record.LedgerState {
		state := &record.LedgerState{Interval: makeCall(start, start+1).Interval, Source: source, Values: maps.Clone(values)}
		f.Ledgers.AddEvent(&record.LedgerEvent{State: state})
		return state
	}
	f.Ledgers.AddEvent(&record.LedgerEvent{Accounts: []string{"l/{a}/", "l/{b}/"}})
	addCall(10, bank.Call{Transaction: makeTransfer(0, 5), Answer: bank.Answer{StateID: 1, IsInBothSites: true}})
	f.get = addCall(12, bank.Call{Key: "l/{b}/balance", Answer: bank.Answer{Values: bank.Values{"l/{b}/balance": "5"}}})
	f.export = addState(14, record.LedgerSourceExport)
	f.asyncCall = addCall(40, bank.Call{Transaction: makeTransfer(1, 7), Answer: bank.Answer{StateID: 2}})
	f.promoted = addState(70, record.LedgerSourcePromotion)
	f.finalRead = addCall(90, bank.Call{Answer: bank.Answer{Values: maps.Clone(values)}})
	return f
}

func (f *ledgerFixture) keepPartOfAsyncTransfer() {
	f.promoted.Values["l/{b}/balance"], f.promoted.Values["l/{b}/receipt/1"] = "12", "1"
}

// retryAsyncTransfer adds an answer from after the promotion.
func (f *ledgerFixture) retryAsyncTransfer(outcome bank.Outcome) {
	f.Ledgers.AddEvent(&record.LedgerEvent{Call: &bank.Call{
		Transaction: f.asyncCall.Transaction, Start: 80 * time.Second, Answer: bank.Answer{End: 81 * time.Second, Outcome: outcome},
	}})
}

func (f *ledgerFixture) splitAndRetryAsyncTransfer(outcome bank.Outcome) {
	f.keepPartOfAsyncTransfer()
	f.promotion.HasConfirmedLoss, f.finalRead.Values = true, maps.Clone(f.promoted.Values)
	f.retryAsyncTransfer(outcome)
}

func TestWrongTransfersAreReported(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*ledgerFixture)
		// promise is empty for a correct record.
		promise string
	}{
		"unchanged":                     {func(*ledgerFixture) {}, ""},
		"stale get":                     {func(f *ledgerFixture) { f.get.Values = nil }, PromiseSerializable},
		"part in an export":             {func(f *ledgerFixture) { delete(f.export.Values, "l/{a}/receipt/0") }, PromiseWholeTransfers},
		"money in an export":            {func(f *ledgerFixture) { f.export.Values["l/{a}/balance"] = "-4" }, PromiseWholeTransfers},
		"lost sync transfer":            {func(f *ledgerFixture) { f.promoted.Values = nil }, PromiseWholeTransfers},
		"lost both-sites request":       {func(f *ledgerFixture) { f.asyncCall.IsInBothSites = true }, PromiseWholeTransfers},
		"split by a promotion":          {(*ledgerFixture).keepPartOfAsyncTransfer, PromiseWholeTransfers},
		"split by a confirmed loss":     {func(f *ledgerFixture) { f.splitAndRetryAsyncTransfer(bank.OutcomePartlyApplied) }, ""},
		"acknowledged retry of a part":  {func(f *ledgerFixture) { f.splitAndRetryAsyncTransfer(bank.OutcomeOK) }, PromisePartlyApplied},
		"partly_applied without a part": {func(f *ledgerFixture) { f.retryAsyncTransfer(bank.OutcomePartlyApplied) }, PromisePartlyApplied},
		"retry that repeats a part": {func(f *ledgerFixture) {
			f.splitAndRetryAsyncTransfer(bank.OutcomePartlyApplied)
			f.finalRead.Values["l/{b}/receipt/1"] = "2"
		}, PromisePartlyApplied},
		"repeated transfer": {func(f *ledgerFixture) { f.finalRead.Values["l/{a}/receipt/0"] = "2" }, PromiseWholeTransfers},
		"apply without the transfer": {func(f *ledgerFixture) {
			f.Events = append(f.Events, &record.Event{Kind: record.EventRestoration, Generation: 1, Interval: makeCall(200, 201).Interval})
		}, PromiseExport},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLedgerFixture()
			test.change(f)
			result := CheckRecord(&f.Record, Options{})
			require.Equal(t, test.promise == "", result.Passed, "%+v %+v", result.Promises[PromiseSerializable], result.Promises[PromiseWholeTransfers])
			if test.promise != "" {
				require.Positive(t, result.Promises[test.promise].ViolationCount)
			}
		})
	}
}
