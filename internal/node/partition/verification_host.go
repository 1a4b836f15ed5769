package partition

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/node/verification"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// verificationHost implements verification.Host.
type verificationHost struct{ *Partition }

func (h verificationHost) HasAttachedData(shard base.ShardID) bool {
	r := h.findReplica(shard)
	return r != nil && !r.group.IsLogOnly() && r.detached == nil
}

func (h verificationHost) ProposeToken(shard base.ShardID, token uint64) {
	if r := h.findReplica(shard); r != nil && h.isServing && r.group.ProposeVerification(token) == nil {
		r.markDirty()
	}
}

// GetVerifications returns the running verifications.
func (p *Partition) GetVerifications() *verification.Table { return &p.verifications }

// applyWithVerifications queues committed entries, with an image after each one that a verification watches for.
func (r *replica) applyWithVerifications(entries []raft.Entry) {
	queue, start := r.getApplyQueue(), 0
	for i := 0; i < len(entries) && !r.group.IsLogOnly(); i++ {
		if run := r.partition.verifications.TakeRun(r.shard, &entries[i]); run != nil {
			queue.addEntries(r.describeEntries(entries[start : i+1]))
			start = i + 1
			queue.addBarrier(func() error {
				image, err := r.partition.store.OpenImage(r.shard)
				if err == nil {
					run.Deliver(r.shard, image)
				}
				return err
			}, nil)
		}
	}
	if start < len(entries) {
		queue.addEntries(r.describeEntries(entries[start:]))
	}
}
