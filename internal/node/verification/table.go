package verification

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// maxVerificationCount bounds the verifications that run at once, and so the open images.
const maxVerificationCount = 4

// Run captures replicas at the raft.EntryVerification that holds its token. That entry has the same index
// on every replica of a shard, so their images must be equal however many writes surround it.
type Run struct {
	Token uint64
	// Deliver takes ownership of an image. It runs on an apply worker and must not block.
	Deliver func(base.ShardID, *kv.Image)

	// pendingShards are sorted, and have not applied the token's entry.
	pendingShards []base.ShardID
}

// Host is the partition of a Table.
type Host interface {
	// HasAttachedData reports whether the node has a replica of shard with data that is a member of its group.
	HasAttachedData(shard base.ShardID) bool
	// ProposeToken appends a raft.EntryVerification if the node leads shard.
	ProposeToken(shard base.ShardID, token uint64)
}

// Table has the running verifications of a node.
type Table struct {
	host Host
	runs []*Run
}

// MakeTable returns an empty Table.
func MakeTable(host Host) Table { return Table{host: host} }

// IsEmpty reports whether TakeRun would return nil for every entry.
func (t *Table) IsEmpty() bool { return len(t.runs) == 0 }

// StartVerification watches for the token in those shards that have a replica with data here, and returns their number.
func (t *Table) StartVerification(run *Run, shards []base.ShardID) (replicaCount int, err error) {
	if len(t.runs) == maxVerificationCount {
		return 0, fmt.Errorf("%d verifications are running already", maxVerificationCount)
	}
	sortedShards := slices.Compact(slices.Sorted(slices.Values(shards)))
	run.pendingShards = slices.DeleteFunc(sortedShards, func(shard base.ShardID) bool {
		return !t.host.HasAttachedData(shard)
	})
	t.runs = append(t.runs, run)
	return len(run.pendingShards), nil
}

// ProposeVerification appends the token to the logs of the pending shards that this node leads.
func (t *Table) ProposeVerification(run *Run) {
	for _, shard := range run.pendingShards {
		// A refusal leaves the shard to its leader, or to the caller's next round.
		t.host.ProposeToken(shard, run.Token)
	}
}

// EndVerification stops watching. Deliver may still be called for entries that are being applied.
func (t *Table) EndVerification(run *Run) {
	t.runs = slices.DeleteFunc(t.runs, func(other *Run) bool { return other == run })
}

// TakeRun returns the run whose token a committed entry of shard holds, the first time only.
func (t *Table) TakeRun(shard base.ShardID, entry *raft.Entry) *Run {
	if entry.Kind != raft.EntryVerification {
		return nil
	}
	for _, run := range t.runs {
		index, isPending := slices.BinarySearch(run.pendingShards, shard)
		if isPending && entry.DecodeToken() == run.Token {
			run.pendingShards = slices.Delete(run.pendingShards, index, index+1)
			return run
		}
	}
	return nil
}
