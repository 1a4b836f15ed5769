package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/node/logcomparison"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// comparisonHost implements logcomparison.Host and logcomparison.Replica.
type comparisonHost struct{ replicaView }

func (h comparisonHost) IsStoreGone(store base.StoreID) bool      { return h.partition.isStoreGone(store) }
func (h comparisonHost) GetComparison() *logcomparison.Comparison { return h.comparison }
func (h comparisonHost) FinishComparison()                        { h.finishComparison() }
func (h comparisonHost) IsDetached() bool                         { return h.detached != nil }
func (h comparisonHost) IsRemoved() bool                          { return h.isRemoved }
func (h comparisonHost) InvalidateNeighbors()                     { h.invalidateNeighbors() }

func (h comparisonHost) GetPeer(id base.NodeID) logcomparison.Peer {
	remote := h.partition.getPeer(id)
	known := logcomparison.Peer{EvidenceStore: remote.EvidenceStore, WasDetachedAtStart: remote.WasDetachedAtStart}
	if remote.EchoedAt != 0 {
		known.EchoingStore = remote.Store
	}
	return known
}

func (h comparisonHost) SendQuery(query *raft.Message, isUrgent bool) {
	h.partition.sendShardMessage(h.shard, query, makeUrgency(!isUrgent))
}

func (h comparisonHost) SkipForgottenEpochs() {
	h.partition.epochs.SkipForgottenEpochs(h.partition.disk.ReservedEpoch)
}

// GetComparisons returns the unfinished comparisons. Only FinishComparisons may finish them.
func (p *Partition) GetComparisons() *logcomparison.Tracker { return p.comparisons }

// FinishComparisons calls that method of GetComparisons.
func (p *Partition) FinishComparisons() { p.comparisons.FinishComparisons(p.isInSecondarySite()) }

// startComparison is called for each replica that the disk holds at the start, or that a leader's message creates.
func (r *replica) startComparison(isCreated bool) {
	p, host := r.partition, comparisonHost{replicaView{r}}
	r.comparison = logcomparison.Start(host, &r.group, p.options.Self.Site, &p.disk, isCreated || r.group.GetLastID().Index == 0)
	p.comparisons.AddReplica(host)
}

// finishComparison ends the comparison once the replica has committed an entry of the current leader. It then
// holds every entry that committed in an earlier term, and the leader has checked its part in this one.
func (r *replica) finishComparison() {
	if r.comparison != nil && r.hasSeenLeaderCommit() {
		r.comparison = nil
		r.invalidateNeighbors()
	}
}

func (r *replica) hasSeenLeaderCommit() bool {
	term, _ := r.group.GetEntryTerm(r.group.GetCommitIndex())
	return r.group.GetLeader() != 0 && term == r.group.GetTerm()
}

// checkMessage reports whether the group may process message. The sender repeats a message that is dropped.
func (r *replica) checkMessage(message *raft.Message) bool {
	return !r.hasConflict && !r.detectConflict(message) && (r.comparison == nil || r.comparison.CheckMessage(message))
}

// nameMembers adds the replica's members to its requests for votes and pre-votes, and to its answers to pre-votes.
// Nobody needs those of a follower.
func (r *replica) nameMembers(message *raft.Message) {
	switch message.Type {
	case raft.MessagePreVote, raft.MessageVote, raft.MessagePreVoteResponse:
		if r.group.GetRole() != raft.RoleFollower {
			message.Config = r.group.MergeRecentConfigs()
		}
	default:
	}
}

// isStoreGone reports whether store was replaced, retired or removed, or quarantined by its own node. An empty
// directory alone proves nothing, because the store's volume may only be unmounted.
func (p *Partition) isStoreGone(store base.StoreID) bool {
	if slices.Contains(p.disk.RebuildingNodes, store.GetNode()) {
		return true
	}
	node := p.topology.FindNode(store.GetNode())
	return node != nil && (node.StoreSerial > store.GetStoreSerial() || node.State == topology.NodeRemoved)
}

// answerForAbsentReplica rejects a pre-vote for a replica that this store has deleted or not yet created, with
// the shortest possible log. The sender may be comparing logs under an old configuration.
func (p *Partition) answerForAbsentReplica(shard base.ShardID, request *raft.Message) {
	if request.Type == raft.MessagePreVote && request.To.GetStore() == p.identity.Store {
		p.sendShardMessage(shard, &raft.Message{
			Type: raft.MessagePreVoteResponse, From: request.To, To: request.From, Term: request.Term,
			Index: 1, LogTerm: 1, Reject: true,
		}, urgencyLazy)
	}
}

// ListAbsentShards returns the shards whose layout names this node, and of which it has no replica.
func (p *Partition) ListAbsentShards() (shards []base.ShardID) {
	for shard := range base.ShardID(len(p.topology.Layouts)) {
		if p.findReplica(shard) == nil && p.isAssigned(shard) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// IsRefilled reports whether an absent shard has since received all committed entries, or has left this node.
func (p *Partition) IsRefilled(shard base.ShardID) bool {
	if r := p.findReplica(shard); r != nil {
		return r.hasSeenLeaderCommit()
	}
	return !p.isAssigned(shard)
}
