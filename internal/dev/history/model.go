package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/puvela/twinkv/internal/core/base"
)

// register is the sequential specification of one key.
type register struct {
	version     base.Version // Zero while the key is absent.
	write       WriteID
	lastVersion base.Version // The highest version written, by a put or a delete.
}

// applyRecord returns the state after an answered operation, and whether its answer is correct.
func (r register) applyRecord(record *Record) (next register, isCorrect bool) {
	switch {
	case record.Outcome == OutcomeConditionFailed:
		return r, record.Conditional && record.Version == r.version && record.Expected != r.version
	case !record.Kind.IsWrite():
		return r, record.Version == r.version && record.Write == r.write
	}
	next.lastVersion = max(r.lastVersion, record.Version)
	if record.Kind == KindPut {
		next.version, next.write = record.Version, record.Write
	}
	isUnknownDelete := record.Kind == KindDelete && record.Return == unbounded
	return next, (record.Version > r.lastVersion || isUnknownDelete) && (!record.Conditional || record.Expected == r.version)
}

// windowSize is the number of operations in one Porcupine check, whose cost is quadratic in it.
const windowSize = 64

// checkOrder returns an error unless order is a linearization of its operations.
func checkOrder(order []Record) error {
	var state register
	var latestCall time.Duration
	for window := range slices.Chunk(order, windowSize) {
		if err := checkWindow(state, latestCall, window); err != nil {
			return err
		}
		for index := range window {
			state, _ = state.applyRecord(&window[index])
			latestCall = max(latestCall, window[index].Call)
		}
	}
	return nil
}

// checkWindow checks consecutive operations. Position 0 stands for all earlier windows, which left the
// key in the initial state and cannot have been linearized before latestCall.
func checkWindow(initial register, latestCall time.Duration, window []Record) error {
	type modelState struct {
		register
		position int
	}
	var furthest modelState
	model := porcupine.Model{
		Init: func() any { return modelState{register: initial} },
		Step: func(state, input, _ any) (bool, any) {
			current, isCorrect := state.(modelState), true
			if input.(int) != current.position {
				return false, state
			}
			if current.position > 0 {
				current.register, isCorrect = current.applyRecord(&window[current.position-1])
			}
			current.position++
			if isCorrect {
				furthest = current
			}
			return isCorrect, current
		},
	}
	operations := append(make([]porcupine.Operation, 0, len(window)+1),
		porcupine.Operation{Input: 0, Call: int64(latestCall), Return: int64(unbounded)})
	for index := range window {
		operations = append(operations,
			porcupine.Operation{Input: index + 1, Call: int64(window[index].Call), Return: int64(window[index].Return)})
	}
	if porcupine.CheckOperations(model, operations) {
		return nil
	}
	remaining := window[max(0, furthest.position-1):]
	first := slices.MinFunc(remaining, func(a, b Record) int { return cmp.Compare(a.Return, b.Return) })
	switch {
	case first.Return < latestCall:
		return fmt.Errorf("%s returned before an operation on an older version was sent at %s", &first, latestCall)
	case first.Return < remaining[0].Call:
		return fmt.Errorf("%s returned before the call of %s, which precedes it by version", &first, &remaining[0])
	default:
		return fmt.Errorf("%s is incorrect for a key with version=%d write_id=%d", &remaining[0], furthest.version, furthest.write)
	}
}
