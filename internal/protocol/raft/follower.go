package raft

import (
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/invariants"
)

// These values of Context mark the MessageAppendResponse that FinishCatchUp sends, and that of RequestCommit.
const (
	contextCaughtUp      = 1
	contextCommitRequest = 2
)

func (g *Group) stepFromLeader(message *Message) {
	if g.role == RoleLeader {
		invariants.Failf("replica=%s and replica=%s both lead term=%d", g.id, message.From, g.state.Term)
	}
	g.becomeFollower(message.From)
	g.observeRetain(message)
	switch message.Type {
	case MessageAppend:
		g.handleAppend(message)
	case MessageCatchUp:
		g.catchUpTarget = message.Commit
		last := g.log.getLastID()
		if last.Term != message.Term { // Otherwise the whole log is a prefix of the leader's.
			last.Index = min(last.Index, message.Index)
		}
		g.advanceCommit(min(message.Commit, last.Index))
		g.host.RequestCatchUp()
	case MessageTimeoutNow:
		if g.CanCampaign() {
			g.startElection()
		}
	case MessageRead:
		g.send(Message{Type: MessageReadResponse, To: message.From, Context: message.Context})
	default:
		g.advanceCommit(min(message.Commit, g.log.getLastIndex()))
	}
	if message.Context != 0 && (message.Type == MessageAppend || message.Type == MessageCommit) {
		g.forwardMessage(message)
	}
}

func (g *Group) handleAppend(message *Message) {
	previous, entries := g.skipCommitted(message.GetEntryID(), message.Entries)
	if previous.Index < g.state.Commit {
		g.sendAfterSync(Message{Type: MessageAppendResponse, To: message.From, Index: g.state.Commit})
		return
	}
	if !g.log.hasEntry(previous) {
		hint := g.log.getID(max(g.log.findPossibleMatch(previous), g.state.Commit))
		// RevertBlockedJointConfig takes a rejection as proof that this term is durable here.
		g.sendAfterSync(Message{
			Type: MessageAppendResponse, To: message.From, Reject: true,
			Index: message.Index, Context: uint64(hint.Index), LogTerm: hint.Term,
		})
		return
	}
	g.mergeEntries(previous, entries)
	matchIndex := previous.Index + base.LogIndex(len(entries))
	g.advanceCommit(min(message.Commit, matchIndex))
	g.sendAfterSync(Message{Type: MessageAppendResponse, To: message.From, Index: matchIndex})
}

// skipCommitted drops the entries up to the commit index, and returns the rest with their predecessor.
func (g *Group) skipCommitted(previous EntryID, entries []Entry) (EntryID, []Entry) {
	if previous.Index >= g.state.Commit || len(entries) == 0 {
		return previous, entries
	}
	count := min(g.state.Commit-previous.Index, base.LogIndex(len(entries)))
	return entries[count-1].GetID(), entries[count:]
}

// mergeEntries saves the entries that the log lacks, replacing a conflicting suffix. The log must hold
// previous, at or above the commit index.
func (g *Group) mergeEntries(previous EntryID, entries []Entry) {
	for len(entries) > 0 && g.log.hasEntry(entries[0].GetID()) {
		previous, entries = entries[0].GetID(), entries[1:]
	}
	if len(entries) == 0 {
		return
	}
	if previous.Index < g.log.getLastIndex() {
		if previous.Index < g.state.Commit {
			invariants.Failf("I1: replica=%s truncates after index=%d, below commitIndex=%d",
				g.id, previous.Index, g.state.Commit)
		}
		g.log.truncateAfter(previous.Index)
		g.rescanLog()
	}
	g.log.appendEntries(entries...)
	g.scanEntries(entries)
	g.host.SaveEntries(previous, entries)
}

// AppendCommitted adds committed entries from any replica, whose current term and retain index are term
// and retain. The entries may overlap the committed log, or follow any entry of the log, which is then
// committed too. It returns ErrLogGap if the log does not hold previous. A leader ignores the call.
func (g *Group) AppendCommitted(term base.Term, retain base.LogIndex, previous EntryID, entries []Entry) error {
	if g.role == RoleLeader {
		return nil
	}
	if len(entries) > 0 && entries[0].Index != previous.Index+1 {
		return fmt.Errorf("%w: firstIndex=%d, previousIndex=%d", ErrLogGap, entries[0].Index, previous.Index)
	}
	previous, entries = g.skipCommitted(previous, entries)
	if previous.Index < g.log.previous.Index {
		return nil
	}
	if !g.log.hasEntry(previous) || g.GetConfig() == emptyConfig {
		cause := ErrLogGap
		if previous.Index <= g.state.Commit && g.GetConfig() != emptyConfig {
			cause = ErrLogConflict
		}
		return fmt.Errorf("%w: previous=%+v, commitIndex=%d, last=%+v",
			cause, previous, g.state.Commit, g.log.getLastID())
	}
	g.observeCommittedSource(term)
	g.retain = max(g.retain, retain)
	g.mergeEntries(previous, entries)
	g.advanceCommit(previous.Index + base.LogIndex(len(entries)))
	return nil
}

// observeCommittedSource adopts the term of a replica that supplied committed state, so that the leader
// of the resulting term holds that state. It ends a campaign, whose requests named the earlier log.
func (g *Group) observeCommittedSource(term base.Term) {
	g.observeTerm(term)
	if g.role != RoleFollower {
		g.becomeFollower(0)
	}
}

// InstallImage records that the applied state was durably replaced by an image from a replica whose
// current term is term. It keeps the log after meta.Index if the log holds that entry. It panics if the
// image is older than the applied index and the entries in between are no longer in memory.
func (g *Group) InstallImage(term base.Term, meta ImageMeta) {
	if meta.Index <= g.state.Commit && !g.log.hasEntry(meta.EntryID) {
		invariants.Failf("replica=%s: image=%+v is not in the log, firstIndex=%d, commitIndex=%d",
			g.id, meta.EntryID, g.GetFirstIndex(), g.state.Commit)
	}
	if meta.IsLogOnly && !g.IsLogOnly() {
		invariants.Failf("replica=%s: log-only image=%+v would replace a state with data", g.id, meta.EntryID)
	}
	g.observeCommittedSource(max(term, meta.Term))
	g.restoreApplied(meta)
	g.Compact(meta.Index)
}

// RequestCommit makes the leader repeat its last MessageCommit. The request acknowledges no entry, so a leader of
// cluster version 2 takes it for a stale response.
func (g *Group) RequestCommit() {
	if g.role == RoleFollower && g.leader != 0 && g.state.Commit != 0 && g.host.IsReachable(g.leader) {
		g.send(Message{Type: MessageAppendResponse, To: g.leader, Context: contextCommitRequest, IsLogOnly: g.IsLogOnly()})
	}
}

// FinishCatchUp tells the leader, after a sync, that this replica holds the log through its commit index.
func (g *Group) FinishCatchUp() {
	if g.role == RoleFollower && g.leader != 0 {
		g.sendAfterSync(Message{Type: MessageAppendResponse, To: g.leader, Index: g.state.Commit,
			Context: contextCaughtUp})
	}
}
