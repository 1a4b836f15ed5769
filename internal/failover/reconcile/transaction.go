package reconcile

import (
	"cmp"
	"iter"
	"reflect"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// Transaction is a set of exported writes that is put back whole or not at all.
type Transaction struct {
	Shard base.ShardID
	// Reapplication has only the fields that an export stores. A zero Generation is the one that the last promotion ended.
	command.Reapplication
	// Pieces, unless it is nil, replaces Writes and Requests, which are too large for memory.
	Pieces PieceSequence
	// RewindRequests repeats the requests of Pieces for which command.IsRewindRequestID holds.
	RewindRequests []command.RequestRecord
	// IsUnproven, FollowsRestore, LacksConditions and ResumedAt are the fields of Write.
	IsUnproven, FollowsRestore, LacksConditions bool
	ResumedAt                                   base.Version
	// IsRemoved is set if a consistent promotion has exported the transaction.
	IsRemoved bool
	// WriteCount omits conditions, and includes Pieces.
	WriteCount int
	// CompleteEpoch, unless it is zero, is the only field. It says that the sequence has yielded every transaction and every part
	// through that commit epoch.
	CompleteEpoch base.Epoch
	// isRetained is set if the shard has resumed from a log with the transaction.
	isRetained bool
	// withheldReason, unless it is empty, says why no run may apply the transaction now.
	withheldReason Reason
	// isRefusedMember is set if the transaction belongs to a droppedRewind that does not return.
	isRefusedMember bool
	// members are the exported transactions that mergeMembers has replaced by this one.
	members []*Transaction
	// partSize is ApplyOptions.PartSize.
	partSize int
}

// PieceSequence yields the Writes and Requests of one transaction, and stops after an error. It can be iterated
// repeatedly.
type PieceSequence = iter.Seq2[*command.Reapplication, error]

// TransactionSequence yields the transactions of each shard ordered by version, and stops after an error. Those of a shard without
// parts of multi-tag transactions are consecutive. It can be iterated repeatedly.
type TransactionSequence = iter.Seq2[*Transaction, error]

// IteratePieces is a PieceSequence.
func (t *Transaction) IteratePieces(yield func(*command.Reapplication, error) bool) {
	if t.Pieces == nil {
		yield(&t.Reapplication, nil)
	} else {
		t.Pieces(yield)
	}
}

// modifyPieces passes t.Reapplication and a shallow copy of each later piece to modify, which must not change their elements.
func (t *Transaction) modifyPieces(modify func(piece *command.Reapplication)) {
	modify(&t.Reapplication)
	if pieces := t.Pieces; pieces != nil {
		t.Pieces = func(yield func(*command.Reapplication, error) bool) {
			pieces(func(piece *command.Reapplication, err error) bool {
				if err == nil {
					piece = new(*piece)
					modify(piece)
				}
				return yield(piece, err)
			})
		}
	}
}

// getRequestEpoch returns the epoch of all requests of t, or zero. A merged transaction is of one epoch if it is from the history,
// or if its generation has only put it back.
func (t *Transaction) getRequestEpoch() base.Epoch {
	if t.IsMerged && !t.LacksRejections && t.OriginalGeneration == 0 {
		return 0
	}
	return t.Epoch
}

// addPastEpoch gives each request of t its epoch in t.Generation, unless the export has that.
func (t *Transaction) addPastEpoch(epoch base.Epoch) {
	generation := t.Generation
	isReapplied := t.OriginalGeneration != 0 || t.Part.IsSet() && base.Generation(t.Part.Term.CountPromotions())+1 < generation
	t.modifyPieces(func(piece *command.Reapplication) {
		piece.Requests = slices.Clone(piece.Requests)
		for index := range piece.Requests {
			request := &piece.Requests[index]
			request.PastEpochs = request.PastEpochs.AddEpoch(generation, epoch)
			isEarlier := isReapplied || request.Result.Version < base.Version(generation-1)*base.VersionsPerGeneration
			if isEarlier && request.PastEpochs.GetFirstGeneration() == generation {
				request.PastEpochs = command.UnknownPastEpochs + request.PastEpochs
			}
		}
	})
}

// limitVersions lowers the versions of t, its writes and its results to limit.
func (t *Transaction) limitVersions(limit base.Version) {
	if t.Version <= limit {
		return
	}
	t.modifyPieces(func(piece *command.Reapplication) {
		piece.Version, piece.Writes, piece.Requests = limit, slices.Clone(piece.Writes), slices.Clone(piece.Requests)
		for index := range piece.Writes {
			piece.Writes[index].Version = min(piece.Writes[index].Version, limit)
		}
		for index := range piece.Requests {
			piece.Requests[index].Result.Version = min(piece.Requests[index].Result.Version, limit)
		}
	})
}

// maxCommandSize holds any client's transaction with the versions, expiry times and sums that an export adds to each of its
// command.MaxExportedWriteCount writes and conditions.
const maxCommandSize = command.MaxRequestSize + 80*command.MaxExportedWriteCount

// maxDivisibleSize replaces maxCommandSize for a transaction that can be a job.
const maxDivisibleSize = command.MaxRequestSize + 240<<10

// A part of a larger transaction ends once it reaches minPartSize. Each write and request ID counts as at least minPartItemSize.
const (
	minPartSize     = 1 << 20
	minPartItemSize = minPartSize / 2000
)

// setPartSize returns transactions with the given partSize.
func setPartSize(transactions TransactionSequence, partSize int) TransactionSequence {
	return func(yield func(*Transaction, error) bool) {
		transactions(func(t *Transaction, err error) bool {
			if err == nil {
				t.partSize = partSize
			}
			return yield(t, err)
		})
	}
}

// fitsOneCommand reports whether t is within the limits of one command.
func (t *Transaction) fitsOneCommand() bool {
	if t.partSize != 0 && !t.IsCommand && !t.HasDelta() && t.EstimateResidentSize() > t.partSize {
		return false
	}
	maxSize := maxDivisibleSize
	if t.IsCommand {
		maxSize = maxCommandSize
	}
	return t.Pieces == nil && max(t.CountWrites(), len(t.Requests)) <= command.MaxOperationCount && len(t.Writes) <= command.MaxExportedWriteCount &&
		(t.EstimateResidentSize() <= command.MaxRequestSize || len(command.AppendReapplication(nil, &t.Reapplication)) <= maxSize)
}

// EstimateResidentSize exceeds the encoded size of t.Writes and t.Requests.
func (t *Transaction) EstimateResidentSize() int {
	size := itemOverhead * (len(t.Writes) + len(t.Requests))
	for index := range t.Writes {
		size += len(t.Writes[index].Key) + len(t.Writes[index].Value)
	}
	for index := range t.Requests {
		size += t.Requests[index].GetSize()
	}
	return size
}

// isCommutative reports whether a shard can add the delta of write to another value than the old site did.
func (t *Transaction) isCommutative(write *command.ExportedWrite) bool {
	return write.IsCommutative && t.IsCommand
}

// getWriteVersion returns the version that a part had in its shard. That of a resolution has no key if it omitted all its writes.
func (t *Transaction) getWriteVersion() base.Version {
	if len(t.Writes) == 0 {
		return t.Version
	}
	return t.Writes[0].Version
}

// getVoteVersion returns the position of the prepare of a part. An export can shift the positions of a shard; see computePosition.
func (t *Transaction) getVoteVersion() base.Version {
	return min(t.Part.VoteVersion+t.Version-t.getWriteVersion(), t.Version)
}

// makeHeader returns t without its contents.
func (t *Transaction) makeHeader() command.Reapplication {
	header := t.Reapplication
	header.Writes, header.Requests, header.IsCommand = nil, nil, false
	return header
}

// ReplaceContents makes pieces replace t.Writes and t.Requests, which it must include.
func (t *Transaction) ReplaceContents(pieces PieceSequence) {
	t.RewindRequests = t.listRewindRequests()
	t.Writes, t.Requests, t.Pieces = nil, nil, pieces
}

func (t *Transaction) listRewindRequests() []command.RequestRecord {
	requests := slices.Clip(t.RewindRequests)
	for _, request := range t.Requests {
		if command.IsRewindRequestID(request.RequestID) {
			requests = append(requests, request)
		}
	}
	return requests
}

// visitParts divides t, in order, into at least one part. visit may keep each.
func (t *Transaction) visitParts(visit func(part command.Reapplication, isLast bool) error) error {
	part, partSize := t.makeHeader(), 0
	reserveSize := func(size int) (err error) {
		if partSize >= cmp.Or(t.partSize, minPartSize) {
			err = visit(part, false)
			part, partSize = t.makeHeader(), 0
		}
		partSize += max(size, minPartItemSize)
		return err
	}
	for piece, err := range t.IteratePieces {
		for index := 0; err == nil && index < len(piece.Writes); index++ {
			err = reserveSize(len(piece.Writes[index].Key) + len(piece.Writes[index].Value))
			part.Writes = append(part.Writes, piece.Writes[index])
		}
		for index := 0; err == nil && index < len(piece.Requests); index++ {
			err = reserveSize(piece.Requests[index].GetSize())
			part.Requests = append(part.Requests, piece.Requests[index])
		}
		if err != nil {
			return err
		}
	}
	return visit(part, true)
}

// mergeEqualVersions merges the consecutive transactions with one version. They come from
// overlapping exports, or from several damaged stores in an export of cluster version 2.
func mergeEqualVersions(transactions TransactionSequence) TransactionSequence {
	return func(yield func(*Transaction, error) bool) {
		var whole *Transaction
		for next, err := range transactions {
			switch {
			case err != nil:
				yield(nil, err)
				return
			case whole != nil && whole.Shard == next.Shard && whole.Version == next.Version && !whole.Part.IsSet() && !next.Part.IsSet():
				whole = mergeTransactions(*whole, *next)
			case whole != nil && !yield(whole, nil):
				return
			default:
				whole = next
			}
		}
		if whole != nil {
			yield(whole, nil)
		}
	}
}

func mergeTransactions(first, second Transaction) *Transaction {
	if first.withheldReason != "" {
		return &second
	} else if second.withheldReason != "" || reflect.DeepEqual(first, second) { // Twice its size may not fit one command.
		return &first
	}
	isCommand := func(t *Transaction) bool { return t.IsCommand || t.HasDelta() }
	if isCommand(&first) && isCommand(&second) { // Its deltas must not be repeated.
		if !first.IsCommand {
			first, second = second, first
		}
		first.Previous = min(first.Previous, second.Previous)
		return &first
	}
	first.Writes, second.Writes = removeDeltas(first.Writes), removeDeltas(second.Writes) // The other one includes their sums.
	merged := first
	merged.IsRemoved, merged.WriteCount = first.IsRemoved || second.IsRemoved, max(first.WriteCount, second.WriteCount)
	merged.IsCommand, merged.IsRejection = false, first.IsRejection && second.IsRejection
	merged.IsUnconditional = first.IsUnconditional && second.IsUnconditional
	// Only an export of the same kind has the same client transactions.
	if merged.LacksConditions = first.LacksConditions || second.LacksConditions; first.IsMerged == second.IsMerged {
		merged.LacksConditions = first.LacksConditions && second.LacksConditions
	}
	merged.ComparedAt, merged.Previous = max(first.ComparedAt, second.ComparedAt), min(first.Previous, second.Previous)
	if first.Pieces == nil && second.Pieces == nil {
		merged.Writes, merged.Requests = slices.Concat(first.Writes, second.Writes), slices.Concat(first.Requests, second.Requests)
		return &merged
	}
	merged.ReplaceContents(concatenatePieces(&first, &second))
	merged.RewindRequests = append(merged.RewindRequests, second.listRewindRequests()...)
	return &merged
}

func removeDeltas(writes []command.ExportedWrite) []command.ExportedWrite {
	writes = slices.Clone(writes)
	for index := range writes {
		writes[index].Delta, writes[index].IsCommutative = nil, false
	}
	return writes
}

func concatenatePieces(transactions ...*Transaction) PieceSequence {
	return func(yield func(*command.Reapplication, error) bool) {
		for _, transaction := range transactions {
			for piece, err := range transaction.IteratePieces {
				if !yield(piece, err) || err != nil {
					return
				}
			}
		}
	}
}
