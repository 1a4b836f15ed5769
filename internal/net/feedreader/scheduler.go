package feedreader

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/feed"
	"github.com/puvela/twinkv/internal/core/transaction"
)

// This file decides which shards of a window continue, and how far.

// An open record is large above half of its shard's share of the buffer, and above minLargeRecordSize.
const minLargeRecordSize = 2 << 10

func (w *windowReader) hasLargeRecord(state *shardState) bool {
	return state.openSize > max(w.bufferSize/w.unfinishedCount/2, minLargeRecordSize)
}

func (w *windowReader) isFull() bool { return w.joiner.heldSize+w.openSize > w.bufferSize }

// getOpenPart returns the open record of s if it is a part, and otherwise nil.
func (s *shardState) getOpenPart() *feed.Record {
	if len(s.reader.Records) == 0 || !s.reader.Records[0].IsPart() {
		return nil
	}
	return &s.reader.Records[0]
}

// continueShard follows a page from node. isHeld says that the joiner holds some of its records.
func (w *windowReader) continueShard(state *shardState, node base.NodeID, isHeld bool) {
	isLarge := w.hasLargeRecord(state)
	if w.joiner.heldSize > w.bufferSize && (isHeld || !isLarge) || isLarge && state.getOpenPart() != nil && w.isFull() {
		w.parked = append(w.parked, &state.read)
		return
	}
	if isLarge {
		w.makeUrgent(state)
	}
	w.enqueueAtNode(&state.read, node)
}

// makeUrgent reads little beyond the open record of state if the joiner might hold that.
func (w *windowReader) makeUrgent(state *shardState) {
	if state.read.urgentLimit == 0 {
		w.urgentSize += state.openSize
	}
	switch {
	case state.getOpenPart() == nil && w.joiner.heldSizes[state.read.shard] == 0:
		state.read.urgentLimit = feed.MaxPageSize
	case w.isFull():
		state.read.urgentLimit = min(max(state.openSize/8, minShardSizeLimit), feed.MaxPageSize)
	default:
		state.read.urgentLimit = min(max(state.openSize/2, w.computeShardSizeLimit()), feed.MaxPageSize)
	}
}

// computeShardSizeLimit divides the buffer among the shards of the round. Each further page of a shard costs a seek, so the limit is
// loose while the joiner holds little.
func (w *windowReader) computeShardSizeLimit() int {
	share := w.bufferSize / min(w.roundSize, w.unfinishedCount)
	if w.joiner.heldSize+w.openSize < w.bufferSize/2 {
		return min(max(4*share, minShardSizeLimit), feed.MaxPageSize)
	}
	return min(max(share/4, minShardSizeLimit), feed.MaxPageSize) // A held write takes several times its encoded size.
}

// openTransaction has the parked shards whose open record is a part of one transaction.
type openTransaction struct {
	shards []*shardState
	// missingCount is the number of its parts that have not begun. It is negative until that of the home has.
	size, missingCount int
}

// listOpenTransactions returns those with a large part, the largest first.
func (w *windowReader) listOpenTransactions() (transactions []*openTransaction) {
	transactionsByAttempt := map[transaction.AttemptID]*openTransaction{}
	for _, read := range w.parked {
		if state := &w.shards[read.shard]; state.getOpenPart() != nil && w.hasLargeRecord(state) {
			attempt := state.getOpenPart().Attempt
			if transactionsByAttempt[attempt] == nil {
				transactionsByAttempt[attempt] = &openTransaction{missingCount: w.joiner.countMissingParts(attempt)}
				transactions = append(transactions, transactionsByAttempt[attempt])
			}
		}
	}
	for _, read := range w.parked {
		state := &w.shards[read.shard]
		if part := state.getOpenPart(); part != nil && transactionsByAttempt[part.Attempt] != nil {
			open := transactionsByAttempt[part.Attempt]
			open.shards, open.size, open.missingCount = append(open.shards, state), open.size+state.openSize, open.missingCount+part.PartCount-1
		}
	}
	slices.SortStableFunc(transactions, func(a, b *openTransaction) int { return cmp.Compare(b.size, a.size) })
	return transactions
}

// resumeParkedShards resumes the large transactions whose parts have all begun and follow no held one, and the other shards
// within their share of the buffer. Without either, it resumes the shards that hold least, and any large transactions.
func (w *windowReader) resumeParkedShards() {
	transactions, heldSizes, limit := w.listOpenTransactions(), w.joiner.heldSizes, w.bufferSize/len(w.parked)
	hasLargeParts := len(transactions) > 0
	others := slices.DeleteFunc(slices.Clone(w.parked), func(read *shardRead) bool {
		return w.shards[read.shard].getOpenPart() != nil && w.hasLargeRecord(&w.shards[read.shard])
	})
	ready := slices.DeleteFunc(slices.Clone(transactions), func(open *openTransaction) bool {
		return open.missingCount != 0 || slices.ContainsFunc(open.shards, func(state *shardState) bool { return heldSizes[state.read.shard] > 0 })
	})
	switch {
	case len(ready) > 0:
		transactions = ready
	case len(others) > 0:
		leastHolder := slices.MinFunc(others, func(a, b *shardRead) int { return heldSizes[a.shard] - heldSizes[b.shard] })
		if heldSizes[leastHolder.shard] <= limit {
			transactions = nil
		}
		limit = max(limit, 2*heldSizes[leastHolder.shard])
	}
	isResumed := make([]bool, len(w.shards))
	for _, read := range others {
		isResumed[read.shard] = heldSizes[read.shard] <= limit
	}
	// Those that grow out of a round keep what they have read, so a round is small.
	for index := 0; index < len(transactions) && w.urgentSize <= w.bufferSize/8; index++ {
		for _, state := range transactions[index].shards {
			w.makeUrgent(state)
			isResumed[state.read.shard] = true
		}
	}
	w.parked = slices.DeleteFunc(w.parked, func(read *shardRead) bool { return isResumed[read.shard] && w.enqueueRead(read) })
	if w.roundSize = max(w.unfinishedCount-len(w.parked), 1); hasLargeParts { // A long page would only begin further ones.
		w.roundSize = w.unfinishedCount
	}
}
