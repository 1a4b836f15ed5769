package reconcile

import (
	"iter"
	"reflect"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// Transaction is a set of exported writes that is put back whole or not at all.
type Transaction struct {
	Shard base.ShardID
	// Reapplication has no RemainingPartCount, IsPart, IsDryRun or IsRefused. A zero Generation is the one that the
	// last promotion ended.
	command.Reapplication
	// Pieces, unless it is nil, replaces Writes and Requests, which are too large for memory.
	Pieces PieceSequence
	// IsUnproven, FollowsRestore, LacksConditions and ResumedAt are the fields of Write.
	IsUnproven, FollowsRestore, LacksConditions bool
	ResumedAt                                   base.Version
	// isOutdated is set, with IsUnproven, if the export builds on entries that the shard has since lost.
	isOutdated bool
}

// PieceSequence yields the Writes and Requests of one transaction, and stops after an error. It can be iterated
// repeatedly.
type PieceSequence = iter.Seq2[*command.Reapplication, error]

// TransactionSequence yields transactions ordered by shard and version, and stops after an error. It can be iterated
// repeatedly.
type TransactionSequence = iter.Seq2[*Transaction, error]

// iteratePieces is a PieceSequence.
func (t *Transaction) iteratePieces(yield func(*command.Reapplication, error) bool) {
	if t.Pieces == nil {
		yield(&t.Reapplication, nil)
	} else {
		t.Pieces(yield)
	}
}

// maxCommandSize holds any client's transaction with the versions, expiry times and sums that an export adds. It is within
// the size limit of a gRPC request.
const maxCommandSize = command.MaxRequestSize + 240<<10

// fitsOneCommand reports whether t is within the limits of one command.
func (t *Transaction) fitsOneCommand() bool {
	return t.Pieces == nil && max(t.CountWrites(), len(t.Requests)) <= command.MaxOperationCount &&
		len(t.Writes) <= command.MaxExportedWriteCount && len(command.AppendReapplication(nil, &t.Reapplication)) <= maxCommandSize
}

func (t *Transaction) hasCondition() bool { return t.CountWrites() < len(t.Writes) }

// visitParts divides t into commands, which visit may keep. The request IDs follow all writes, so that an interrupted
// run leaves no request ID without its write.
func (t *Transaction) visitParts(visit func(command.Reapplication) error) error {
	empty := t.Reapplication
	empty.Writes, empty.Requests = nil, nil
	part, partSize, hasRequests := empty, 0, false
	reserveSize := func(size int) (err error) {
		if partSize >= command.MinPartSize {
			err = visit(part)
			part, partSize = empty, 0
		}
		partSize += max(size, command.MinPartItemSize)
		return err
	}
	for piece, err := range t.iteratePieces {
		for index := 0; err == nil && index < len(piece.Writes); index++ {
			err = reserveSize(len(piece.Writes[index].Key) + len(piece.Writes[index].Value))
			part.Writes = append(part.Writes, piece.Writes[index])
		}
		if err != nil {
			return err
		}
		hasRequests = hasRequests || len(piece.Requests) > 0
	}
	if !hasRequests {
		return visit(part)
	}
	for piece, err := range t.iteratePieces {
		for index := 0; err == nil && index < len(piece.Requests); index++ {
			err = reserveSize(piece.Requests[index].GetSize())
			part.Requests = append(part.Requests, piece.Requests[index])
		}
		if err != nil {
			return err
		}
	}
	return visit(part)
}

// visitWholeTransactions merges the consecutive transactions with one version. They come from overlapping exports, or
// from several damaged stores in an export of cluster version 2.
func visitWholeTransactions(transactions TransactionSequence, visit func(*Transaction) error) error {
	var whole *Transaction
	for next, err := range transactions {
		if err == nil && whole != nil && whole.Shard == next.Shard && whole.Version == next.Version {
			whole = mergeTransactions(*whole, *next)
			continue
		}
		if err == nil && whole != nil {
			err = visit(whole)
		}
		if err != nil {
			return err
		}
		whole = new(*next)
	}
	if whole == nil {
		return nil
	}
	return visit(whole)
}

func mergeTransactions(first, second Transaction) *Transaction {
	if first.IsUnproven {
		return &second
	} else if second.IsUnproven || reflect.DeepEqual(first, second) { // Twice its size may not fit one command.
		return &first
	}
	merged := first
	merged.IsUnconditional = first.IsUnconditional && second.IsUnconditional
	// Only an export of the same kind has the same client transactions.
	if merged.LacksConditions = first.LacksConditions || second.LacksConditions; first.IsMerged == second.IsMerged {
		merged.LacksConditions = first.LacksConditions && second.LacksConditions
	}
	merged.ComparedAt = max(first.ComparedAt, second.ComparedAt)
	if first.Pieces == nil && second.Pieces == nil {
		merged.Writes, merged.Requests = slices.Concat(first.Writes, second.Writes), slices.Concat(first.Requests, second.Requests)
		return &merged
	}
	merged.Writes, merged.Requests = nil, nil
	merged.Pieces = func(yield func(*command.Reapplication, error) bool) {
		for piece, err := range first.iteratePieces {
			if !yield(piece, err) || err != nil {
				return
			}
		}
		second.iteratePieces(yield)
	}
	return &merged
}
