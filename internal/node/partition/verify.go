package partition

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// maxVerificationCount bounds the verifications that run at once, and so the open images.
const maxVerificationCount = 4

// Verification captures replicas at the raft.EntryVerification that holds its token. That entry has the same index
// on every replica of a shard, so their images must be equal however many writes surround it.
type Verification struct {
	Token uint64
	// Deliver takes ownership of an image. It runs on an apply worker and must not block.
	Deliver func(base.ShardID, *kv.Image)

	// pendingShards are sorted, and have not applied the token's entry.
	pendingShards []base.ShardID
}

// StartVerification watches for the token in those shards that have a replica with data here, and returns their number.
func (p *Partition) StartVerification(verification *Verification, shards []base.ShardID) (replicaCount int, err error) {
	if len(p.verifications) == maxVerificationCount {
		return 0, fmt.Errorf("%d verifications are running already", maxVerificationCount)
	}
	sortedShards := slices.Compact(slices.Sorted(slices.Values(shards)))
	verification.pendingShards = slices.DeleteFunc(sortedShards, func(shard base.ShardID) bool {
		r := p.findReplica(shard)
		return r == nil || r.group.IsLogOnly() || r.detached != nil
	})
	p.verifications = append(p.verifications, verification)
	return len(verification.pendingShards), nil
}

// ProposeVerification appends the token to the logs of the pending shards that this node leads.
func (p *Partition) ProposeVerification(verification *Verification) {
	for _, shard := range verification.pendingShards {
		// A refusal leaves the shard to its leader, or to the caller's next round.
		r := p.findReplica(shard)
		if r != nil && p.isServing && r.group.ProposeVerification(verification.Token) == nil {
			r.markDirty()
		}
	}
}

// EndVerification stops watching. Deliver may still be called for entries that are being applied.
func (p *Partition) EndVerification(verification *Verification) {
	p.verifications = slices.DeleteFunc(p.verifications, func(other *Verification) bool { return other == verification })
}

// applyWithVerifications queues committed entries, with an image after each one that a verification watches for.
func (r *replica) applyWithVerifications(entries []raft.Entry) {
	queue, start := r.getApplyQueue(), 0
	for i := range entries {
		if verification := r.takeVerification(&entries[i]); verification != nil {
			queue.addEntries(r.describeEntries(entries[start : i+1]))
			start = i + 1
			queue.addBarrier(func() error {
				image, err := r.partition.store.OpenImage(r.shard)
				if err == nil {
					verification.Deliver(r.shard, image)
				}
				return err
			}, nil)
		}
	}
	if start < len(entries) {
		queue.addEntries(r.describeEntries(entries[start:]))
	}
}

// takeVerification returns the verification whose token entry holds, the first time only.
func (r *replica) takeVerification(entry *raft.Entry) *Verification {
	if entry.Kind != raft.EntryVerification || r.group.IsLogOnly() {
		return nil
	}
	for _, verification := range r.partition.verifications {
		index, isPending := slices.BinarySearch(verification.pendingShards, r.shard)
		if isPending && entry.DecodeToken() == verification.Token {
			verification.pendingShards = slices.Delete(verification.pendingShards, index, index+1)
			return verification
		}
	}
	return nil
}
