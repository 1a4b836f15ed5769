package transfers

import (
	"errors"
	"fmt"
	"iter"

	"github.com/puvela/twinkv/client"
)

type outcome uint8

const (
	outcomeUnused outcome = iota
	outcomeApplied
	outcomeNotApplied
	outcomeUnknown
)

// maxViolationCount bounds the descriptions of wrong answers. All of them are counted.
const maxViolationCount = 100

// Findings are wrong answers.
type Findings struct {
	WrongAnswerCount int      `json:"wrong_answer_count"`
	Violations       []string `json:"violations"`
}

func (f *Findings) addViolation(format string, arguments ...any) {
	if f.WrongAnswerCount++; len(f.Violations) < maxViolationCount {
		f.Violations = append(f.Violations, fmt.Sprintf(format, arguments...))
	}
}

// Journal has the outcome of each payment. Its zero value is empty. It is not safe for concurrent use.
type Journal struct {
	// The indexes are the payments' numbers.
	transfers, settlements []outcome
	findings               Findings
}

// isRejection reports whether err is an answer of the shards, and not a failure to get one.
func isRejection(err error) bool {
	switch client.GetCode(err) {
	case client.CodeOutOfBounds, client.CodeConditionFailed, client.CodeOverflow, client.CodeNotInteger, client.CodeRequestIDReused:
		return true
	default:
		return false
	}
}

// RecordAnswer takes the end of a payment's call, and checks that only an overdraft is rejected, at its debit.
func (j *Journal) RecordAnswer(id PaymentID, err error) {
	result := outcomeNotApplied
	if err == nil {
		result = outcomeApplied
	} else if client.IsOutcomeUnknown(err) {
		result = outcomeUnknown
	}
	list := &j.transfers
	if id.IsSettlement {
		list = &j.settlements
	}
	if missingCount := int(id.Number) + 1 - len(*list); missingCount > 0 {
		*list = append(*list, make([]outcome, missingCount)...)
	}
	(*list)[id.Number] = result

	if err == nil && id.isOverdraft() {
		j.findings.addViolation("%s is an overdraft, and was acknowledged", id)
	}
	if failure, found := errors.AsType[*client.Error](err); found && isRejection(err) {
		if !id.isOverdraft() || failure.Code != client.CodeOutOfBounds || failure.FailedWrite != 1 {
			j.findings.addViolation("%s with overdraft=%t was rejected: %v", id, id.isOverdraft(), err)
		}
	}
}

func (j *Journal) iteratePayments() iter.Seq2[PaymentID, outcome] {
	return func(yield func(PaymentID, outcome) bool) {
		for index, list := range [][]outcome{j.transfers, j.settlements} {
			for number, result := range list {
				if result != outcomeUnused && !yield(PaymentID{uint64(number), index == 1}, result) {
					return
				}
			}
		}
	}
}
