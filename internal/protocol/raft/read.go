package raft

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

// confirmReads does not wait for the first commit of the term, which the two-site rule can delay indefinitely. Until then
// the read index is uncommitted, because an earlier leader may have committed any entry before that term.
func (g *Group) confirmReads() {
	if !g.hasUnconfirmedRead() || !g.HasCommittedInTerm() && g.GetMajorityIndex() < g.leadership.firstIndex {
		return
	}
	var contexts memberValues
	for i := range g.leadership.peers {
		contexts[i] = g.leadership.peers[i].readContext
	}
	if context := g.GetConfig().computeMajority(&contexts); context > g.leadership.confirmedReadContext {
		g.leadership.confirmedReadContext = context
		g.host.ConfirmRead(context, max(g.state.Commit, g.leadership.firstIndex))
	}
}
