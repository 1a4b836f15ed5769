package commitaudit

import (
	"cmp"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
)

// Part is what one shard has written of a transaction.
type Part struct {
	Shard   base.ShardID
	Version base.Version
	Writes  []command.Write
}

// Transaction is an attempt with at least one written part.
type Transaction struct {
	Attempt     transaction.AttemptID
	CommitEpoch base.Epoch
	// RequestID is nil if the part of the home is missing.
	RequestID []byte
	// Parts are sorted by shard and version.
	Parts []Part
	// MissingShards have not written their part. If the home is one, the others are unknown, because only it lists them.
	MissingShards []base.ShardID
	// RepeatedShards have written their part more than once.
	RepeatedShards []base.ShardID

	participants []base.ShardID
}

// Join collects the parts of transactions by attempt.
type Join map[transaction.AttemptID]*Transaction

// AddCommit adds a part that shard has written. It retains the writes of commit.
func (j Join) AddCommit(shard base.ShardID, commit *transaction.Commit) {
	intent := commit.Intent
	joined := j[intent.Attempt]
	if joined == nil {
		joined = &Transaction{Attempt: intent.Attempt, CommitEpoch: commit.CommitEpoch}
		j[intent.Attempt] = joined
	}
	joined.CommitEpoch = min(joined.CommitEpoch, commit.CommitEpoch)
	joined.Parts = append(joined.Parts, Part{Shard: shard, Version: commit.Version, Writes: intent.Writes})
	if shard == intent.Attempt.Home {
		joined.RequestID, joined.participants = intent.RequestID, intent.Participants
	}
}

// ListBrokenTransactions returns those from the commit epoch first on with a missing or a repeated part, oldest first.
func (j Join) ListBrokenTransactions(first base.Epoch) (broken []Transaction) {
	for _, attempt := range slices.SortedFunc(maps.Keys(j), transaction.CompareAttempts) {
		if checked := j[attempt].checkParts(); checked.CommitEpoch >= first && len(checked.MissingShards)+len(checked.RepeatedShards) > 0 {
			broken = append(broken, checked)
		}
	}
	slices.SortStableFunc(broken, func(a, b Transaction) int { return cmp.Compare(a.CommitEpoch, b.CommitEpoch) })
	return broken
}

// checkParts returns a copy of t with MissingShards and RepeatedShards.
func (t *Transaction) checkParts() Transaction {
	checked, counts := *t, map[base.ShardID]int{t.Attempt.Home: 0}
	for _, shard := range t.participants {
		counts[shard] = 0
	}
	for _, part := range t.Parts {
		counts[part.Shard]++
	}
	for _, shard := range slices.Sorted(maps.Keys(counts)) {
		if counts[shard] == 0 {
			checked.MissingShards = append(checked.MissingShards, shard)
		} else if counts[shard] > 1 {
			checked.RepeatedShards = append(checked.RepeatedShards, shard)
		}
	}
	slices.SortFunc(checked.Parts, func(a, b Part) int { return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Version, b.Version)) })
	return checked
}
