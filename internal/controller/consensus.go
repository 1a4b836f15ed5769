package controller

import (
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/protocol/mode"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

const (
	// campaignStagger separates the campaigns of successive voters.
	campaignStagger = 60 * time.Millisecond
	// campaignInterval is the least time between two campaigns of one voter.
	campaignInterval = 100 * time.Millisecond
	// retainedEntryCount is the number of applied entries kept for followers. Beyond it they get a snapshot.
	retainedEntryCount = 128
	snapshotInterval   = time.Second
)

// raftHost is the Controller as a raft.Host.
type raftHost Controller

func (h *raftHost) GetStateID() base.StateID          { return 0 }
func (h *raftHost) SaveHardState(raft.HardState)      { h.storage.isDirty = true }
func (h *raftHost) ConfirmRead(uint64, base.LogIndex) {} // Lease rounds replace ReadIndex.
func (h *raftHost) RequestCatchUp()                   { h.follower.needsSnapshot = true }

func (h *raftHost) SaveEntries(previous raft.EntryID, entries []raft.Entry) {
	h.storage.saveEntries(previous, entries)
}

func (h *raftHost) IsReachable(id base.ReplicaID) bool {
	c := (*Controller)(h)
	other := c.findPeer(id.GetNode())
	return other != nil && other.header.From == id.GetStore() && c.isParticipating(other)
}

func (h *raftHost) SendMessage(message *raft.Message) {
	c := (*Controller)(h)
	if other := c.findPeer(message.To.GetNode()); other != nil {
		// Sending reads the group, which a Host must not do during this call.
		c.outbox = append(c.outbox, outgoingMessage{to: other, data: raft.AppendMessage(nil, message)})
	}
}

func (h *raftHost) SendMessageAfterSync(message *raft.Message) {
	h.storage.afterSync = append(h.storage.afterSync, *message)
}

type outgoingMessage struct {
	to   *peer
	data []byte
}

func (c *Controller) flushGroup() {
	c.group.Flush()
	for _, message := range c.outbox {
		c.sendToPeer(message.to, &controlpb.PeerMessage{RaftMessage: message.data})
	}
	c.outbox = nil
}

func (c *Controller) deliverAfterSync(messages []raft.Message) {
	for index := range messages {
		if message := &messages[index]; message.To != c.group.GetID() {
			(*raftHost)(c).SendMessage(message)
		} else if !c.isSuperseded {
			c.group.Step(message)
		}
	}
	c.updateLeadership()
	// Every other controller learns the new sequence at once, as a witness against a rollback.
	for _, other := range c.peers {
		other.sentAt = 0
	}
}

// startGroup replaces the replica.
func (c *Controller) startGroup(id base.ReplicaID, state *clusterState, initial raft.InitialState) {
	c.state, c.group, c.leader, c.outbox = state, raft.NewGroup(id, (*raftHost)(c), initial), nil, nil
	c.isContinuous, c.isSuperseded, c.nodeStateID, c.nodeTopologyVersion = false, false, 0, 0
	c.storage.afterSync, c.storage.durableTerm, c.storage.needsCheckpoint = nil, 0, true
	c.follower, c.founder.joinedAt = follower{lastGrant: c.now}, c.now
	c.registerNodes(state.topology.Nodes)
	c.postponeCampaign()
}

// makeQuorumRule returns the majority rule of config.
func makeQuorumRule(config *raft.Config) mode.QuorumFunc {
	var incoming, outgoing mode.NodeSet
	for _, member := range config.Members {
		if member.Voter {
			incoming.Nodes = append(incoming.Nodes, member.ID.GetNode())
		}
		if member.OutgoingVoter {
			outgoing.Nodes = append(outgoing.Nodes, member.ID.GetNode())
		}
	}
	return func(test func(base.NodeID) bool) bool {
		return incoming.HasMajority(test) && (len(outgoing.Nodes) == 0 || outgoing.HasMajority(test))
	}
}

func (c *Controller) stepRaftMessage(other *peer, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	var message raft.Message
	reader := codec.MakeReader(data)
	raft.ReadMessage(&reader, &message)
	if err := reader.Finish(); err != nil {
		return err
	}
	if message.To == c.group.GetID() && message.From.GetStore() == other.header.From {
		c.group.Step(&message)
		if message.Type == raft.MessageVote {
			c.postponeCampaign()
		}
		c.updateLeadership()
	}
	return nil
}

// probePeer handles a controller that has restarted or become reachable.
func (c *Controller) probePeer(other *peer) {
	if member := c.group.GetConfig().FindNode(other.node.ID); member != nil {
		c.group.ProbeMember(member.ID)
	}
}

// postponeCampaign restarts the election timeout, which is longer for each earlier voter that is reachable.
func (c *Controller) postponeCampaign() {
	timeout := peerTimeout
	for _, other := range c.peers {
		if other.node.ID < c.options.Self.ID && !other.last.Leader && c.isParticipating(other) && c.isVoter(other.header.From) {
			timeout += campaignStagger
		}
	}
	c.follower.campaignAt = c.now.Add(timeout)
}

func (c *Controller) tickConsensus() {
	if c.group != nil && !c.isSuperseded {
		c.updateVerification()
		c.updateLeadership()
		switch {
		case c.leader != nil:
			c.leader.tickConsensus()
		case c.isVerified && c.now >= c.follower.campaignAt && !c.isDiskStalled():
			c.group.ForgetLeader()
			c.group.Campaign()
			c.follower.campaignAt = c.now.Add(campaignInterval + time.Duration(c.environment.GetRandom().Int64N(int64(2*campaignInterval))))
		}
		c.updateLeadership()
	}
	c.sendHeartbeats()
}

// updateLeadership creates or discards the leader's volatile state to match the replica's role.
func (c *Controller) updateLeadership() {
	if c.leader != nil && !c.leader.isCurrent() {
		if lastGrant, known := c.leader.grantor.GetLastGrant(); known {
			c.follower.lastGrant = lastGrant
		}
		c.logger.Info("lost the controller leadership", "term", c.leader.term)
		c.leader = nil
		c.postponeCampaign()
	}
	if c.leader == nil && c.group.GetRole() == raft.RoleLeader {
		c.logger.Info("became the controller leader", "term", c.group.GetTerm())
		c.leader, c.follower.needsSnapshot = newLeader(c), false
	}
}

// applyCommitted applies what has committed, and lets the leader act on it.
func (c *Controller) applyCommitted() {
	c.applyEntries(true)
	c.updateLeadership()
	if c.leader != nil {
		c.leader.observeApplied()
	}
}

func (c *Controller) applyEntries(logsEvents bool) {
	for _, entry := range c.group.TakeCommitted(math.MaxInt32) {
		if entry.Kind != raft.EntryNormal {
			continue
		}
		var change controlpb.Change
		err := proto.Unmarshal(entry.Data, &change)
		if err == nil {
			err = c.state.applyChange(&change)
		}
		if err != nil {
			panic(fmt.Sprintf("committed controller entry index=%d is invalid: %v", entry.Index, err))
		}
		if len(change.Nodes) > 0 {
			c.registerNodes(c.state.topology.Nodes)
		}
		c.isContinuous = c.isContinuous && !c.state.stored.Roles.Fenced
		// Saving the commit index lets a restarted controller show the events without a leader.
		c.storage.isDirty = c.storage.isDirty || len(change.Events) > 0
		for _, event := range change.Events {
			if logsEvents {
				c.logger.Info("audit", "kind", event.Kind, "state_id", event.StateId, "mode", event.Mode, "actor", event.Actor, "detail", event.Detail)
			}
		}
	}
	if applied := c.group.GetAppliedMeta().Index; applied > c.group.GetFirstIndex()+2*retainedEntryCount {
		c.group.Compact(applied - retainedEntryCount)
	}
}

// needsSnapshot reports whether to send a snapshot to a lagging member, or to a member that has not joined yet.
func (c *Controller) needsSnapshot(other *peer) bool {
	if c.state == nil || c.isSuperseded || !c.isVerified || !c.isLive(other) ||
		other.snapshotSentAt != 0 && c.now.Sub(other.snapshotSentAt) < snapshotInterval {
		return false
	}
	if c.isInGroup(other) {
		return c.leader != nil && other.last.NeedsSnapshot
	}
	return findReplicaID(c.state, c.group.GetAppliedMeta().Config, other.node.ID, other.last.DiskId) != 0
}

// findReplicaID returns the member that state binds to the disk of a controller, or zero.
func findReplicaID(state *clusterState, config *raft.Config, node base.NodeID, diskID uint64) base.ReplicaID {
	record, member := state.findRecord(node), config.FindNode(node)
	if record == nil || member == nil || record.DiskId != diskID || uint32(member.ID.GetStore().GetEpoch()) != record.Node.Epoch {
		return 0
	}
	return member.ID
}

func (c *Controller) receiveSnapshot(sender *peer) error {
	state, meta, err := decodeSnapshot(sender.last.Snapshot)
	if err != nil {
		return err
	}
	if !c.isInGroup(sender) {
		if id := findReplicaID(state, meta.Config, c.options.Self.ID, c.storage.diskID); id != 0 && c.mayJoin(sender) {
			c.logger.Info("joined the controller group", "generation", state.topology.Generation, "replica", id)
			c.startGroup(id, state, raft.InitialState{Applied: meta, Previous: meta.EntryID})
		}
		return nil
	}
	if !c.isVerified || c.isSuperseded || !c.follower.needsSnapshot || c.leader != nil {
		return nil
	}
	if meta.Index > c.group.GetCommitIndex() {
		c.state, c.storage.needsCheckpoint = state, true
		c.group.InstallSnapshot(base.Term(sender.last.Term), meta)
		c.registerNodes(state.topology.Nodes)
	}
	c.follower.needsSnapshot = false
	c.group.FinishCatchUp()
	return nil
}
