package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/node/leaseproof"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/raftlog"
)

// SetLease implements that method of agent.Host.
func (p *Partition) SetLease(stateID base.StateID, expiresAt env.Instant, consentedSyncID base.StateID) {
	shardCount := 0
	if p.topology != nil {
		shardCount = len(p.topology.Layouts)
	}
	p.lease.SetLease(p.now, expiresAt, stateID, consentedSyncID, shardCount)
}

// endsAnyProof reports whether recordArrival would save a record.
func (r *replica) endsAnyProof(commandEpoch base.Epoch) bool {
	return r.partition.lease.EndsAnyProof(leaseproof.Arrival{Now: r.partition.now, Shard: r.shard, Epoch: commandEpoch})
}

// recordArrival must precede the log record of a command of commandEpoch. Zero stands for commands of any epoch.
func (r *replica) recordArrival(commandEpoch base.Epoch) {
	if p := r.partition; r.endsAnyProof(commandEpoch) {
		p.runSerially(r.shard, func() { p.lease.RecordArrival(leaseproof.Arrival{Now: p.now, Shard: r.shard, Epoch: commandEpoch}) })
	}
}

// findFirstCommandEpoch returns base.MaxEpoch if entries has no command.
func findFirstCommandEpoch(entries []raft.Entry) base.Epoch {
	if index := slices.IndexFunc(entries, isWriteEntry); index >= 0 {
		return entries[index].Epoch
	}
	return base.MaxEpoch
}

// isAppliedAheadOfLog reports whether the applied state became durable before the log records of its entries or its
// image, which a crash has then discarded together with the result of recordArrival.
func isAppliedAheadOfLog(logged *raftlog.Replica) bool {
	return logged.Applied.Index > max(logged.FlushedIndex, logged.Previous.Index) &&
		!slices.ContainsFunc(logged.Entries, func(entry raft.Entry) bool { return entry.GetID() == logged.Applied.EntryID })
}

// lacksLeaseToAppend reports whether the leader must refuse writes. The barrier does not wait for the secondary site, so
// a leader there appends below the next async state's first epoch only under a lease. A layout names such a leader only
// during a switchover, which has no barrier.
func (r *replica) lacksLeaseToAppend() bool {
	p, stateID := r.partition, r.GetStateID()
	if !p.isInSecondarySite() || stateID.GetMode() == base.ModeAsync || p.lease.HasLeaseBefore(p.now, stateID.GetNextAsync()) {
		return false
	}
	layout := r.getLayout()
	return !slices.Contains(layout[:topology.SlotSecondaryVoter], p.options.Self.ID)
}

// hasRecentEchoes reports whether a majority has answered this node within timing.AppendEchoTimeout. The barrier omits a
// removed node once the others have ignored it for that long, so it must then append no command.
func (r *replica) hasRecentEchoes() bool {
	p := r.partition
	return r.group.HasQuorumAmong(func(id base.ReplicaID) bool {
		remote := p.findPeer(id.GetNode())
		return id == r.group.GetID() || remote != nil && p.now.Sub(remote.UnshiftedEchoedAt) < timing.AppendEchoTimeout
	})
}
