package sim

import (
	"fmt"
	"math"
	"math/big"
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
)

// counterKeyIndex is the key of each shard that mostly holds an integer.
const counterKeyIndex = KeyCount - 1

// drawCounterWrite replaces most puts of the counter, and a few of other keys, by an addition or an integer.
func (c *Cluster) drawCounterWrite(put command.Write) command.Write {
	chance, scale := 0.02, int64(len(c.Operations))+1
	if getKeyIndex(put.Key) == counterKeyIndex {
		chance = 0.85
	}
	switch {
	case !c.DrawChance(chance):
		return put
	case c.DrawChance(0.3):
		return command.Write{Key: put.Key, Value: fmt.Append(nil, len(c.Operations))}
	}
	addition := &command.Addition{Amount: c.Random.Int64N(scale) - scale/2, Min: 0, Max: 3 * scale / 2}
	if c.DrawChance(0.03) {
		addition.Amount = math.MaxInt64
	}
	return command.Write{Key: put.Key, Add: addition}
}

// evaluateAddition is the specification of an addition to value. It shares no code with the store.
func evaluateAddition(value string, addition *command.Addition) (counters []int64, status command.Status) {
	current, isInteger := new(big.Int).SetString(value, 10)
	if !isInteger || !current.IsInt64() {
		return nil, command.StatusNotInteger
	}
	switch sum := new(big.Int).Add(current, big.NewInt(addition.Amount)); {
	case !sum.IsInt64():
		return []int64{current.Int64()}, command.StatusOverflow
	case sum.Int64() < addition.Min || sum.Int64() > addition.Max:
		return []int64{current.Int64()}, command.StatusOutOfBounds
	default:
		return []int64{sum.Int64()}, command.StatusApplied
	}
}

// ListEffectiveWrites returns the writes of update, with the put of its acknowledged sum for each addition.
func ListEffectiveWrites(update *command.Command, result command.Result) []command.Write {
	writes, sums := slices.Clone(update.Writes), result.Counters.ListValues()
	for index, write := range writes {
		if write.Add != nil && result.Status == command.StatusApplied {
			writes[index], sums = command.Write{Key: write.Key, Value: fmt.Append(nil, sums[0])}, sums[1:]
		}
	}
	return writes
}
