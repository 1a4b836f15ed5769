package client

import (
	"fmt"
	"math"

	"github.com/puvela/twinkv/internal/core/command"
)

// MaxAdditionCount bounds the writes of one [Transaction] that have an [Addition].
const MaxAdditionCount = command.MaxAdditionCount

// Addition adds Amount to the decimal 64-bit integer that a key holds. An absent key counts as zero. The shard
// evaluates it, so concurrent additions to one key do not conflict. [WriteResult.Counters] has the sum.
type Addition struct {
	Amount int64
	// Min and Max, unless nil, are inclusive bounds of the sum. Outside them, the whole [Transaction] fails with
	// [CodeOutOfBounds].
	Min, Max *int64
}

// convertAddition returns nil for nil.
func convertAddition(addition *Addition) *command.Addition {
	if addition == nil {
		return nil
	}
	converted := &command.Addition{Amount: addition.Amount, Min: math.MinInt64, Max: math.MaxInt64}
	if addition.Min != nil {
		converted.Min = *addition.Min
	}
	if addition.Max != nil {
		converted.Max = *addition.Max
	}
	return converted
}

// convertAdditionFailure describes a result whose Status.IsAdditionFailure.
func convertAdditionFailure(result command.Result) *Error {
	failure := newError(CodeNotInteger, "the value of its key is not a decimal 64-bit integer")
	if result.Status != command.StatusNotInteger {
		failure = newError(CodeOutOfBounds, "the sum is outside its bounds")
		if result.Status == command.StatusOverflow {
			failure = newError(CodeOverflow, "the sum does not fit in a signed 64-bit integer")
		}
		failure.IsCurrentValueUnknown = result.Counters == ""
	}
	if values := result.Counters.ListValues(); len(values) > 0 {
		failure.CurrentValue = values[0]
		failure.Message += fmt.Sprintf(": current value=%d", values[0])
	}
	failure.FailedWrite = result.FailedCondition
	failure.Message = fmt.Sprintf("write index=%d: %s", failure.FailedWrite, failure.Message)
	return failure
}
