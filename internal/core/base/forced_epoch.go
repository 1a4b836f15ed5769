package base

// skippedEpochDivisor is the part of the unused epochs of a state that SkipUnknownRounds skips. The first skip covers 10
// months of rounds at the highest rate, and 34 years at the usual one.
const skippedEpochDivisor = 16

// SkipUnknownRounds returns an epoch above that of every snapshot that lost nodes can have published since e, in the same
// state. No number of repetitions reaches the first epoch of the next async state.
func (e Epoch) SkipUnknownRounds() Epoch {
	lastEpoch := e | (1<<epochCounterBits - 1)
	return e + (lastEpoch-e)/skippedEpochDivisor
}
