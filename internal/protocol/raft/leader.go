package raft

import (
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// leadership is the state that exists only while the replica leads.
type leadership struct {
	// peers is parallel to the members of the latest configuration, which normally include the leader.
	peers []peer
	site  base.SiteID
	// firstIndex is the index of the first entry of the leader's term.
	firstIndex base.LogIndex
	// commitStateID is the Host's state ID when the commit index last advanced in this term.
	commitStateID base.StateID
	// savedIndex is the last index passed to SaveEntries. Later entries are not sent.
	savedIndex     base.LogIndex
	transferTarget base.ReplicaID
	// trimsLogOnlyMembers is the argument of SetLogOnlyTrimming.
	trimsLogOnlyMembers bool
	// representative is the argument of SetRepresentative.
	representative base.ReplicaID
	// retiredStores is the argument of SetRetiredStores.
	retiredStores []base.StoreID
	relay         relayRoute
	// isReadRequested is set if a read waits for the next Flush.
	isReadRequested      bool
	confirmedReadContext uint64
	// inlinePeers backs peers for the members of a layout and a third voter, which saves a cache miss.
	inlinePeers [5]peer
}

func (g *Group) becomeLeader() {
	last := g.log.getLastIndex()
	g.role, g.leader, g.preVotes, g.votes = RoleLeader, g.id, nil, nil
	g.leadership = &leadership{firstIndex: last + 1, savedIndex: last, confirmedReadContext: g.readContext}
	g.rebuildPeers()
	g.appendEntry(EntryNoop, 0, nil)
	g.Flush()
}

// rebuildPeers makes peers parallel to the latest configuration, and sets the leader's site.
func (g *Group) rebuildPeers() {
	for _, record := range g.configs {
		if member := record.config.FindMember(g.id); member != nil {
			g.leadership.site = member.Site
		}
	}
	g.rewindRelayed()
	g.leadership.relay = relayRoute{}
	members := g.GetConfig().Members
	peers := make([]peer, len(members))
	for i, member := range members {
		peers[i] = peer{next: g.leadership.savedIndex + 1}
		if existing := g.findPeer(member.ID); existing != nil {
			peers[i] = *existing
		}
		peers[i].Member = member
	}
	g.leadership.peers = append(g.leadership.inlinePeers[:0], peers...)
}

func (g *Group) findPeer(id base.ReplicaID) *peer {
	peers := g.getPeers()
	for i := range peers {
		if peers[i].ID == id {
			return &peers[i]
		}
	}
	return nil
}

// getPeers returns nil unless the replica leads.
func (g *Group) getPeers() []peer {
	if g.leadership == nil {
		return nil
	}
	return g.leadership.peers
}

func (g *Group) checkProposal() error {
	if g.role != RoleLeader {
		return ErrNotLeader
	}
	if g.leadership.transferTarget != 0 {
		return ErrTransferring
	}
	return nil
}

func (g *Group) appendEntry(kind EntryKind, time uint32, data []byte) base.LogIndex {
	if g.followedEpoch != nil {
		g.RaiseEpoch(*g.followedEpoch)
	}
	index := g.log.getLastIndex() + 1
	g.log.appendEntries(Entry{Index: index, Term: g.state.Term, Kind: kind, Time: time, Epoch: g.epoch, Data: data})
	g.scanEntries(g.log.getRange(index-1, index))
	return index
}

// Propose appends a normal entry in memory and returns its index. The next Flush saves and sends it.
// After an error nothing was appended.
func (g *Group) Propose(data []byte, time uint32) (base.LogIndex, error) {
	if err := g.checkProposal(); err != nil {
		return 0, err
	}
	return g.appendEntry(EntryNormal, time, data), nil
}

// ProposeNoop appends an entry that changes no state.
func (g *Group) ProposeNoop() error {
	if err := g.checkProposal(); err != nil {
		return err
	}
	g.appendEntry(EntryNoop, 0, nil)
	return nil
}

// ProposeWithExactTime is Propose for an entry with HasExactTime.
func (g *Group) ProposeWithExactTime(data []byte, time uint32) (base.LogIndex, error) {
	index, err := g.Propose(data, time)
	if err == nil {
		g.log.getRange(index-1, index)[0].HasExactTime = true
	}
	return index, err
}

// ProposeVerification appends an EntryVerification.
func (g *Group) ProposeVerification(token uint64) error {
	return g.proposeTypedEntry(EntryVerification, codec.AppendUint64(nil, token))
}

// ProposeSalvage appends an EntrySalvage.
func (g *Group) ProposeSalvage(plan []byte) error {
	return g.proposeTypedEntry(EntrySalvage, plan)
}

func (g *Group) proposeTypedEntry(kind EntryKind, data []byte) error {
	if err := g.checkProposal(); err != nil {
		return err
	}
	g.appendEntry(kind, 0, data)
	return nil
}

// ProposeMarker appends the recovery marker of stateID, unless the log already holds it.
func (g *Group) ProposeMarker(stateID base.StateID) error {
	if err := g.checkProposal(); err != nil {
		return err
	}
	if g.marker < stateID {
		g.appendEntry(EntryMarker, 0, codec.AppendUvarint(nil, stateID))
	}
	return nil
}

// ProposeConfig starts a change to target, whose OutgoingVoter fields it ignores. If the voter set
// changes, it appends a joint configuration, and the leader appends target once that has committed.
// Members join as learners, only learners are removed, and the leader cannot demote itself.
//
// The previous configuration and an entry of the leader's term must have committed. For a learner swap a
// majority suffices, because the two-site rule may be waiting for the voter that the swap replaces.
func (g *Group) ProposeConfig(target *Config) error {
	if err := g.checkProposal(); err != nil {
		return err
	}
	latest := g.configs[len(g.configs)-1]
	if latest.config.IsJoint() {
		g.leaveJointForSwap(target)
		return ErrConfigPending
	}
	planned, err := latest.config.planChange(target)
	if err != nil {
		return err
	}
	if self := planned.FindMember(g.id); self == nil || !self.Voter {
		return fmt.Errorf("%w: leader=%s must remain a voter", ErrInvalidConfig, g.id)
	}
	stableIndex := g.state.Commit
	if g.isKnownSwap(latest.config, planned) || g.isResumptionForSwap(latest.config, planned) {
		stableIndex = max(stableIndex, g.GetMajorityIndex())
	}
	if stableIndex < max(latest.index, g.leadership.firstIndex) {
		return ErrConfigPending
	}
	g.appendConfig(planned)
	return nil
}

// isKnownSwap reports whether the change from current to joint is a learner swap whose target the committed
// configuration allows to vote. A forced promotion would not ask for any other member.
func (g *Group) isKnownSwap(current, joint *Config) bool {
	promoted := current.findSwapTarget(joint)
	return promoted != nil && g.MayPromote(promoted.ID)
}

// leaveJointForSwap ends the latest configuration, which is joint and uncommitted, if target is a learner swap that
// waits for it. Once both majorities hold it and an entry of the leader's term, every later leader has it.
func (g *Group) leaveJointForSwap(target *Config) {
	joint := g.configs[len(g.configs)-1]
	if g.GetMajorityIndex() < max(joint.index, g.leadership.firstIndex) {
		return
	}
	next := joint.config.leaveJoint()
	if planned, err := next.planChange(target); err == nil && next.hasVoter(g.id) &&
		(g.isKnownSwap(next, planned) || g.isResumptionForSwap(next, planned)) {
		g.appendConfig(next)
	}
}

func (g *Group) appendConfig(config *Config) {
	g.appendEntry(EntryConfig, 0, AppendConfig(nil, config))
	g.rebuildPeers()
}

// saveProposals saves the entries appended since its last call, and reports whether there were any.
func (g *Group) saveProposals() bool {
	saved, last := g.leadership.savedIndex, g.log.getLastIndex()
	if saved == last {
		return false
	}
	g.host.SaveEntries(g.log.getID(saved), g.log.getRange(saved, last))
	g.leadership.savedIndex = last
	return true
}

// Flush saves and sends, as one batch, what was proposed, read or committed since the last Flush. The
// Host calls it after every sequence of other inputs.
func (g *Group) Flush() {
	if g.role != RoleLeader {
		return
	}
	if g.saveProposals() {
		g.sendAfterSync(Message{Type: MessageAppendResponse, To: g.id, Index: g.leadership.savedIndex})
		for i := range g.leadership.peers {
			g.replicateEntries(&g.leadership.peers[i])
		}
	} else if g.isFullyAcknowledged() {
		g.sendCommits()
	}
	if g.leadership.isReadRequested {
		g.leadership.isReadRequested = false
		g.readContext++
		g.sendReads()
		g.confirmReads()
	}
}

func (g *Group) collectMatches() (matches memberValues) {
	for i, peers := 0, g.getPeers(); i < len(peers); i++ {
		matches[i] = uint64(peers[i].Match)
	}
	return matches
}

// RefreshCommit recomputes the leader's commit index. The Host calls it when the state ID changes.
func (g *Group) RefreshCommit() {
	if g.role != RoleLeader {
		return
	}
	matches := g.collectMatches()
	stateID := g.host.GetStateID()
	rule := commitRule{isTwoSiteRule(stateID, g.marker), g.leadership.representative}
	if rule.isTwoSite && g.HasPendingConfig() {
		g.omitUninformedVoters(&matches)
	}
	index := g.GetConfig().computeCommitIndex(&matches, rule)
	if index > g.state.Commit && index >= g.leadership.firstIndex {
		g.leadership.commitStateID = stateID
		g.advanceCommit(index)
		g.confirmReads()
		if config := g.GetConfig(); !g.HasPendingConfig() && config.IsJoint() {
			g.appendConfig(config.leaveJoint())
		}
	} else if !g.HasCommittedInTerm() {
		g.confirmReads()
	}
	// A member that has not answered in this term has a match index of zero, so it holds retain in place.
	lowest := g.state.Commit
	for i := range g.leadership.peers {
		lowest = min(lowest, g.leadership.peers[i].Match)
	}
	g.retain = max(g.retain, lowest)
}

// GetCommitStateID returns the state ID under which the leader last advanced its commit index. It is zero before the
// first commit of the term, and on a replica that does not lead.
func (g *Group) GetCommitStateID() base.StateID {
	if g.role != RoleLeader {
		return 0
	}
	return g.leadership.commitStateID
}

// TransferLeadership makes the voter with ID to start an election once it holds the whole log. The
// leader refuses proposals until it steps down or the Host calls AbortTransfer.
func (g *Group) TransferLeadership(to base.ReplicaID) error {
	if g.role != RoleLeader {
		return ErrNotLeader
	}
	target := g.findPeer(to)
	if target == nil || !target.Voter || to == g.id {
		return fmt.Errorf("%w: transfer target=%s is not another voter", ErrInvalidConfig, to)
	}
	g.leadership.transferTarget = to
	g.RequestAcknowledgment(to)
	g.continueTransfer(target)
	return nil
}

// AbortTransfer makes the leader accept proposals again.
func (g *Group) AbortTransfer() {
	if g.role == RoleLeader {
		g.leadership.transferTarget = 0
	}
}

func (g *Group) continueTransfer(member *peer) {
	if member.ID == g.leadership.transferTarget && member.Match == g.log.getLastIndex() {
		g.send(Message{Type: MessageTimeoutNow, To: member.ID})
	}
}

// isDemoted reports whether the leader has committed a configuration in which it is not a voter. It keeps
// leading until a successor is elected: with no heartbeats, followers would not notice it stepping down.
func (g *Group) isDemoted() bool { return !g.HasPendingConfig() && !g.GetConfig().hasVoter(g.id) }

func (g *Group) transferToBestVoter() {
	var best *peer
	for i := range g.leadership.peers {
		member := &g.leadership.peers[i]
		if member.Voter && g.host.IsReachable(member.ID) && (best == nil || member.Match > best.Match) {
			best = member
		}
	}
	if best != nil {
		g.leadership.transferTarget = best.ID
	}
}
