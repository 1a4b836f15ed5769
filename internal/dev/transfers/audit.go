package transfers

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/command"
)

// Audit compares the cluster's keys with a Journal.
type Audit struct {
	AccountCount int   `json:"account_count"`
	OpeningTotal int64 `json:"opening_total"`
	ClosingTotal int64 `json:"closing_total"`
	// AppliedCount includes the payments of unknown outcome whose record exists.
	AppliedCount int `json:"applied_count"`
	// ReadBackCount counts the records that were read.
	ReadBackCount int `json:"read_back_count"`
	Findings
}

// GetError returns nil if every answer and every balance was correct.
func (a *Audit) GetError() error {
	if a.WrongAnswerCount > 0 {
		return fmt.Errorf("transfers: wrong_answer_count=%d; first: %s", a.WrongAnswerCount, a.Violations[0])
	}
	return nil
}

type recordState uint8

const (
	recordAbsent recordState = iota
	recordPresent
	recordCorrupt
)

// AuditAccounts checks every balance after the last call has ended. It reads the records of the payments with an unknown
// outcome or, with readsAllRecords, those of all payments.
func (p *Plan) AuditAccounts(ctx context.Context, reader Client, journal *Journal, readsAllRecords bool) (*Audit, error) {
	var unknownIDs, knownIDs []PaymentID
	var expectedStates []recordState
	audit := &Audit{AccountCount: len(p.balanceKeys), OpeningTotal: p.GetOpeningTotal()}
	audit.Findings = Findings{journal.findings.WrongAnswerCount, append([]string{}, journal.findings.Violations...)}
	expectedBalances := slices.Repeat([]int64{openingBalance}, len(p.balanceKeys))
	addPayment := func(id PaymentID) {
		audit.AppliedCount++
		p.visitAdditions(id, func(account int, amount int64) { expectedBalances[account] += amount })
	}
	for id, result := range journal.iteratePayments() {
		expectedState := recordAbsent
		if result == outcomeApplied {
			addPayment(id)
			expectedState = recordPresent
		}
		if result == outcomeUnknown {
			unknownIDs = append(unknownIDs, id)
		} else if readsAllRecords {
			knownIDs, expectedStates = append(knownIDs, id), append(expectedStates, expectedState)
		}
	}
	balances, unknownStates, err := p.readStableBalances(ctx, reader, unknownIDs)
	if err != nil {
		return nil, err
	}
	for index, state := range unknownStates {
		if state != recordAbsent {
			addPayment(unknownIDs[index])
		}
		expectedStates = append(expectedStates, min(state, recordPresent))
	}
	audit.compareBalances(p, balances, expectedBalances)
	states, err := p.readRecords(ctx, reader, knownIDs)
	if err != nil {
		return nil, err
	}
	audit.compareRecords(p, append(knownIDs, unknownIDs...), append(states, unknownStates...), expectedStates)
	return audit, nil
}

func (a *Audit) compareBalances(plan *Plan, values [][]byte, expected []int64) {
	for account, value := range values {
		balance, _ := command.ParseCounter(value)
		a.ClosingTotal += balance
		if balance != expected[account] {
			a.addViolation("key=%q has value=%.32q, expected %d", plan.balanceKeys[account], value, expected[account])
		}
	}
	if a.ClosingTotal != a.OpeningTotal {
		a.addViolation("closing_total=%d, expected opening_total=%d", a.ClosingTotal, a.OpeningTotal)
	}
}

func (a *Audit) compareRecords(plan *Plan, ids []PaymentID, states, expected []recordState) {
	names := [...]string{recordAbsent: "absent", recordPresent: "present", recordCorrupt: "corrupt"}
	a.ReadBackCount = len(ids)
	for index, id := range ids {
		if states[index] != expected[index] {
			a.addViolation("the record of %s, key=%q, is %s, expected %s", id, plan.appendRecordKey(nil, id), names[states[index]], names[expected[index]])
		}
	}
}

// readStableBalances returns balances during whose reads none of unknownIDs has committed, and the records of those.
func (p *Plan) readStableBalances(ctx context.Context, reader Client, unknownIDs []PaymentID) (balances [][]byte, states []recordState, err error) {
	if states, err = p.readRecords(ctx, reader, unknownIDs); err != nil {
		return nil, nil, err
	}
	balances = make([][]byte, len(p.balanceKeys))
	for {
		err := readKeys(ctx, reader, len(balances), func(account int) []byte { return p.balanceKeys[account] },
			func(account int, item client.Item) { balances[account] = item.Value })
		if err != nil {
			return nil, nil, err
		}
		laterStates, err := p.readRecords(ctx, reader, unknownIDs)
		if err != nil || slices.Equal(states, laterStates) {
			return balances, states, err
		}
		states = laterStates
	}
}

func (p *Plan) readRecords(ctx context.Context, reader Client, ids []PaymentID) ([]recordState, error) {
	states := make([]recordState, len(ids))
	err := readKeys(ctx, reader, len(ids), func(index int) []byte { return p.appendRecordKey(nil, ids[index]) }, func(index int, item client.Item) {
		var buffer [1024]byte
		if item.Version == 0 {
			return
		}
		if states[index] = recordPresent; !bytes.Equal(item.Value, p.appendRecordValue(buffer[:0], ids[index])) {
			states[index] = recordCorrupt
		}
	})
	return states, err
}
