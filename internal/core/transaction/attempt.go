package transaction

import (
	"cmp"
	"fmt"
	"math"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// AttemptID identifies one execution of a transaction. Term is that of the home's leader, which numbers its attempts.
type AttemptID struct {
	Term     base.Term
	Sequence uint64
	Home     base.ShardID
}

func (a AttemptID) String() string { return fmt.Sprintf("%d.%d.%d", a.Home, a.Term, a.Sequence) }

// CompareAttempts orders by home, term and sequence.
func CompareAttempts(a, b AttemptID) int {
	return cmp.Or(cmp.Compare(a.Home, b.Home), cmp.Compare(a.Term, b.Term), cmp.Compare(a.Sequence, b.Sequence))
}

// AppendTo appends the encoding of a.
func (a AttemptID) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, a.Home), a.Term), a.Sequence)
}

// ReadAttemptID is the inverse of AttemptID.AppendTo.
func ReadAttemptID(reader *codec.Reader) AttemptID {
	return AttemptID{Home: readShard(reader), Term: base.Term(reader.ReadUvarint()), Sequence: reader.ReadUvarint()}
}

func readShard(reader *codec.Reader) base.ShardID {
	return base.ShardID(reader.ReadBounded(math.MaxUint32))
}

// Priority orders the requests that wait for a key. A lower one is older. No result depends on it.
type Priority uint64

// Position locates a step in the log of its shard.
type Position struct {
	Index     base.LogIndex
	StepIndex int
}

// ComparePositions orders the steps of one shard as they were applied.
func ComparePositions(a, b Position) int {
	return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.StepIndex, b.StepIndex))
}

func (p Position) appendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(buffer, p.Index), p.StepIndex)
}

func readPosition(reader *codec.Reader) Position {
	return Position{Index: base.LogIndex(reader.ReadUvarint()), StepIndex: int(reader.ReadBounded(math.MaxInt32))}
}

// IsCarriedOver reports whether an async state has started after commitEpoch, and at or before epoch. A promotion may then
// keep the resolves and forgets of that attempt in only some shards.
func IsCarriedOver(commitEpoch, epoch base.Epoch) bool {
	return commitEpoch.CountAsyncStates() < epoch.CountAsyncStates()
}

// MayForgetDecision reports whether a leader in state and epoch may append the StepForget of a Decision with commitEpoch.
// All its resolves must have committed, and state must include the state IDs of their responses.
func MayForgetDecision(commitEpoch base.Epoch, state base.StateID, epoch base.Epoch) bool {
	return state.GetMode() == base.ModeSync || !IsCarriedOver(commitEpoch, max(epoch, state.GetFirstEpoch()))
}

// MayForgetVoteRecord reports whether a leader in state may append the StepForget of a VoteRecord that it has applied.
func MayForgetVoteRecord(state base.StateID) bool { return state.GetMode() == base.ModeSync }
