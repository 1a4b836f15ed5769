package history

import (
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
)

// drawCorrectRecords executes random operations on a model key, one every 10 ns, and gives each an
// interval around its execution. With allowUnknown, some writes lose their request or their response.
func drawCorrectRecords(t *rapid.T, maxCount int, allowUnknown bool) (records []Record) {
	var version base.Version
	for index := range rapid.IntRange(1, maxCount).Draw(t, "count") {
		now := time.Duration(100 + 10*index)
		record := makePut(base.Version(index+1), now-time.Duration(rapid.IntRange(0, 40).Draw(t, "before")),
			now+time.Duration(rapid.IntRange(0, 40).Draw(t, "after")))
		record.Kind = rapid.SampledFrom([]Kind{KindGet, KindPut, KindDelete}).Draw(t, "kind")
		if record.Kind == KindGet {
			records = append(records, makeGet(version, record.Call, record.Return))
			continue
		}
		if record.Kind == KindPut && rapid.Bool().Draw(t, "conditional") {
			record.Conditional = true
			record.Expected = rapid.SampledFrom([]base.Version{0, version, base.Version(index / 2)}).Draw(t, "expected")
		}
		isUnknown := allowUnknown && rapid.IntRange(0, 2).Draw(t, "unknown") == 0
		switch {
		case isUnknown && rapid.Bool().Draw(t, "requestLost"):
		case record.Conditional && record.Expected != version:
			record.Outcome, record.Version = OutcomeConditionFailed, version
		case record.Kind == KindPut:
			version = record.Version
		default:
			version = 0
		}
		if isUnknown {
			record.Outcome, record.Version, record.Return = OutcomeUnknown, 0, record.Call
		}
		records = append(records, record)
	}
	return records
}

// searchLinearization is the reference: Porcupine's exhaustive search, with no derived order.
func searchLinearization(records []Record) bool {
	var operations []porcupine.Operation
	for _, record := range records {
		operations = append(operations, porcupine.Operation{Input: &record, Call: int64(record.Call), Return: int64(record.Return)})
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return register{} },
		Step: func(state, input, _ any) (bool, any) {
			next, isCorrect := state.(register).applyRecord(input.(*Record))
			return isCorrect, next
		},
	}, operations)
}

func checkRecords(records []Record) error {
	return checkOrder(deriveOrder(makeViews(makeHistory(records...), nil)[0].projectRecords(nil, records)))
}

func TestCheckAcceptsCorrectHistories(t *testing.T) {
	for range 20 {
		rapid.Check(t, func(t *rapid.T) {
			require.NoError(t, checkRecords(drawCorrectRecords(t, 3*windowSize, true)))
		})
	}
}

func TestCheckAgreesWithExhaustiveSearch(t *testing.T) {
	verdictCounts := map[bool]int{}
	for range 20 {
		rapid.Check(t, func(t *rapid.T) {
			records := drawCorrectRecords(t, 2*windowSize, false)
			mutated := &records[rapid.IntRange(0, len(records)-1).Draw(t, "index")]
			switch shift := rapid.IntRange(-8, 8).Draw(t, "shift"); {
			case rapid.Bool().Draw(t, "moveInterval"):
				mutated.Call += time.Duration(7 * shift)
				mutated.Return += time.Duration(7 * shift)
			case mutated.Kind == KindGet:
				*mutated = makeGet(base.Version(max(0, int(mutated.Version)+shift)), mutated.Call, mutated.Return)
			default:
				mutated.Version = base.Version(max(0, int(mutated.Version)+shift))
			}
			expected := searchLinearization(slices.Clone(records))
			verdictCounts[expected]++
			require.Equal(t, expected, checkRecords(records) == nil)
		})
	}
	require.Positive(t, verdictCounts[true])
	require.Positive(t, verdictCounts[false])
}
