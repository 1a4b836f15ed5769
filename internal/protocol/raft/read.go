package raft

import "slices"

// RequestRead starts a ReadIndex round at the next Flush and returns its context, which all reads before
// that Flush share. Host.ConfirmRead reports the result, unless the replica stops leading first.
func (g *Group) RequestRead() (uint64, error) {
	if g.role != RoleLeader {
		return 0, ErrNotLeader
	}
	g.leadership.isReadRequested = true
	return g.readContext + 1, nil
}

func (g *Group) hasUnconfirmedRead() bool { return g.leadership.confirmedReadContext < g.readContext }

func (g *Group) sendReads() {
	for i := range g.leadership.peers {
		member := &g.leadership.peers[i]
		if member.ID == g.id {
			member.readContext = g.readContext
		} else if !member.IsLearner() && member.readContext < g.readContext && g.host.IsReachable(member.ID) {
			g.send(Message{Type: MessageRead, To: member.ID, Context: g.readContext})
		}
	}
}

func (g *Group) handleReadResponse(response *Message) {
	if member := g.findPeer(response.From); member != nil && response.Context <= g.readContext {
		member.readContext = max(member.readContext, response.Context)
		g.confirmReads()
	}
}

// isCommitIndexReadable reports whether the leader's commit index covers every committed change of state. Before a commit
// in its term, an earlier leader may have committed more of its log. That is harmless if those entries are all no-ops, and
// the two-site rule can delay the first commit indefinitely.
func (g *Group) isCommitIndexReadable() bool {
	changesState := func(entry Entry) bool { return entry.Kind != EntryNoop || len(entry.Data) > 0 }
	return g.HasCommittedInTerm() || g.GetMajorityIndex() >= g.leadership.firstIndex &&
		!slices.ContainsFunc(g.log.getRange(g.state.Commit, g.leadership.firstIndex), changesState)
}

func (g *Group) confirmReads() {
	if !g.hasUnconfirmedRead() || !g.isCommitIndexReadable() {
		return
	}
	var contexts memberValues
	for i := range g.leadership.peers {
		contexts[i] = g.leadership.peers[i].readContext
	}
	if context := g.GetConfig().computeMajority(&contexts); context > g.leadership.confirmedReadContext {
		g.leadership.confirmedReadContext = context
		g.host.ConfirmRead(context, g.state.Commit)
	}
}
