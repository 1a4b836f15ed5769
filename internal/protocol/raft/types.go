package raft

import (
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

var (
	// ErrNotLeader rejects an operation that only the leader performs.
	ErrNotLeader = errors.New("replica is not the leader")
	// ErrTransferring rejects a proposal during a leadership transfer.
	ErrTransferring = errors.New("leadership transfer is in progress")
	// ErrConfigPending rejects a configuration change until the previous change, and an entry of the
	// leader's term, have committed. The caller may retry.
	ErrConfigPending = errors.New("previous configuration or term is not committed")
	// ErrInvalidConfig reports a malformed configuration or an unsafe transition.
	ErrInvalidConfig = errors.New("invalid configuration")
	// ErrLogGap reports entries whose predecessor is not in the log.
	ErrLogGap = errors.New("entries do not continue the log")
	// ErrLogConflict reports two different committed entries at one index.
	ErrLogConflict = errors.New("entries conflict with the committed log")
)

// Entry is one log entry. Data is immutable.
type Entry struct {
	Index base.LogIndex
	Term  base.Term
	Kind  EntryKind
	// hasLegacyEncoding is set if the entry was proposed at a cluster version that lacks its Kind. The entry keeps that
	// encoding in every log and frame, so that binaries of that version can read it.
	hasLegacyEncoding bool
	// HasExactTime is set by ProposeWithExactTime. It needs version.V4.
	HasExactTime bool
	// Time is the value passed to Propose. It is zero for other kinds than EntryNormal.
	Time uint32
	// Epoch is the epoch of the leader when it appended the entry (see Group.RaiseEpoch).
	Epoch base.Epoch
	Data  []byte
}

// GetID returns the entry's index and term.
func (e *Entry) GetID() EntryID { return EntryID{Index: e.Index, Term: e.Term} }

// EntryID identifies an entry and, by the log matching property, all entries before it.
type EntryID struct {
	Index base.LogIndex
	Term  base.Term
}

// IsBehind reports whether a log that ends at id is less up to date than one that ends at other.
func (id EntryID) IsBehind(other EntryID) bool {
	return id.Term < other.Term || id.Term == other.Term && id.Index < other.Index
}

// HardState is the state that a replica persists beside its log.
type HardState struct {
	Term base.Term
	Vote base.ReplicaID
	// Commit is a lower bound on the commit index. A Group never saves a change of Commit alone.
	Commit base.LogIndex
}

// ImageMeta is the Raft state at an applied index. The zero value describes an empty replica.
type ImageMeta struct {
	EntryID
	Config *Config
	// Marker is the state ID of the last recovery marker, or zero.
	Marker base.StateID
	// IsLogOnly is set if the state has none of the data that the entries produced; see Member.LogOnly.
	IsLogOnly bool
	// Epoch is the highest epoch of the applied entries.
	Epoch base.Epoch
}

// Advance folds the next entry into m.
func (m *ImageMeta) Advance(entry *Entry) {
	m.EntryID, m.Epoch = entry.GetID(), max(m.Epoch, entry.Epoch)
	if entry.Kind == EntryConfig {
		m.Config = entry.DecodeConfig()
	}
	if entry.Kind == EntryMarker {
		m.Marker = entry.DecodeMarker()
	}
}

// MessageType determines which fields of a Message are used.
type MessageType uint8

const (
	// MessageAppend carries the Entries that follow (Index, LogTerm), with Commit and Retain. For Context, see relay.go.
	MessageAppend MessageType = iota
	// MessageAppendResponse reports that the log is durable through Index. With Reject, Index is the
	// rejected predecessor, and (Context, LogTerm) is the last entry that may match the leader's log.
	MessageAppendResponse
	// MessageCommit carries Commit and Retain. It has no response. With a Context, a relay forwards it.
	MessageCommit
	// MessageCatchUp tells a member to pull committed entries. It carries the leader's own Commit, Retain,
	// and the member's match index in Index.
	MessageCatchUp
	// MessagePreVote asks whether a log that ends at (Index, LogTerm) could win the term after Term.
	MessagePreVote
	// MessagePreVoteResponse echoes Index and LogTerm. A rejection has the sender's last entry instead.
	MessagePreVoteResponse
	// MessageVote requests a vote in Term for a log that ends at (Index, LogTerm).
	MessageVote
	// MessageVoteResponse echoes Index and LogTerm. Context is the epoch of the voter.
	MessageVoteResponse
	// MessageTimeoutNow tells the target of a leadership transfer to start an election.
	MessageTimeoutNow
	// MessageRead asks a voter to confirm the leader's term for the reads up to Context.
	MessageRead
	// MessageReadResponse echoes Context.
	MessageReadResponse
	messageTypeCount
)

// IsFromLeader reports whether only the leader of the message's term sends this type.
func (t MessageType) IsFromLeader() bool {
	return t == MessageAppend || t == MessageCommit || t == MessageCatchUp || t == MessageTimeoutNow || t == MessageRead
}

func (t MessageType) String() string {
	return [...]string{
		"append", "append-response", "commit", "catch-up", "pre-vote", "pre-vote-response",
		"vote", "vote-response", "timeout-now", "read", "read-response",
	}[t]
}

// Message is sent between the replicas of one group. Term is always the sender's current term. A relay sends with its leader as From.
type Message struct {
	Type   MessageType
	Reject bool
	// IsLogOnly describes the follower: as its leader has configured it, or in an acknowledgment, as it is.
	IsLogOnly bool
	// RepresentsSite, in a vote request or a pre-vote's answer, is set if every other member in the sender's site is
	// suspended. Each entry that committed under the two-site rule is then in the sender's log.
	RepresentsSite bool
	From, To       base.ReplicaID
	Term           base.Term
	Index          base.LogIndex
	LogTerm        base.Term
	Commit         base.LogIndex
	Retain         base.LogIndex
	Context        uint64
	Entries        []Entry
	// Config is nil unless the Host has set it to the sender's result of MergeRecentConfigs.
	Config *Config
}

// Role is a replica's part in its current term. A learner is a follower.
type Role uint8

// The roles.
const (
	RoleFollower Role = iota
	RolePreCandidate
	RoleCandidate
	RoleLeader
)

func (r Role) String() string {
	return [...]string{"follower", "pre-candidate", "candidate", "leader"}[r]
}

// Host connects a Group to its process. Its methods are called synchronously and must not call back into
// the Group. Arguments are valid only during the call, except Entry.Data, which may be retained.
type Host interface {
	// GetStateID returns the active state ID, which selects the commit rule. Zero selects plain majority.
	GetStateID() base.StateID
	// IsReachable reports node-level liveness. A leader sends nothing to an unreachable member, and a
	// follower refuses pre-votes while its leader is reachable.
	IsReachable(id base.ReplicaID) bool
	// HasBacklog reports whether the messages to a member wait long in a queue, so that a late response is no sign of a loss.
	HasBacklog(id base.ReplicaID) bool
	// SendMessage sends a message at once.
	SendMessage(message *Message)
	// SendMessageAfterSync sends a message once everything saved so far is durable. The Host passes a
	// message addressed to the Group itself to Step.
	SendMessageAfterSync(message *Message)
	// SaveHardState persists state, in order with SaveEntries.
	SaveHardState(state HardState)
	// SaveEntries replaces the log after previous.Index. InitialState.ReplayEntries is its counterpart.
	SaveEntries(previous EntryID, entries []Entry)
	// ConfirmRead allows all reads with a context up to this one to be served at an applied index of at
	// least index.
	ConfirmRead(context uint64, index base.LogIndex)
	// RequestCatchUp asks the Host to pull committed entries or an image, then call FinishCatchUp.
	RequestCatchUp()
}

// InitialState is the durable state of a replica.
type InitialState struct {
	HardState HardState
	Applied   ImageMeta
	// Entries follow Previous. They may start at or below Applied.Index, end below it or conflict with it.
	Previous EntryID
	Entries  []Entry
}

// ReplayEntries repeats one call of Host.SaveEntries. If previous is not in the log, an image or the
// applied state had superseded the log, so the earlier entries are discarded.
func (s *InitialState) ReplayEntries(previous EntryID, entries []Entry) {
	log := entryLog{previous: s.Previous, entries: s.Entries}
	if !log.hasEntry(previous) {
		s.Previous, s.Entries = previous, slices.Clone(entries)
		return
	}
	// Only a conflict truncates: a Host may save the same entries again in several records, and a crash
	// between two of them must not shorten the log.
	for len(entries) > 0 && log.hasEntry(entries[0].GetID()) {
		entries = entries[1:]
	}
	if len(entries) > 0 {
		s.Entries = append(s.Entries[:entries[0].Index-s.Previous.Index-1], entries...)
	}
}

// ReplayRecord is ReplayEntries for what AppendEntryID and then AppendEntries wrote.
func (s *InitialState) ReplayRecord(reader *codec.Reader) {
	previous, entries := ReadEntryID(reader), ReadEntries(reader, nil)
	if reader.GetError() != nil || len(entries) > 0 && entries[0].Index != previous.Index+1 {
		reader.Fail()
		return
	}
	s.ReplayEntries(previous, entries)
}

// Validate returns ErrLogGap if entries are missing between the applied state and the log, which means
// that synced data was lost.
func (s *InitialState) Validate() error {
	if s.Previous.Index > s.Applied.Index {
		return fmt.Errorf("%w: log starts after index=%d, appliedIndex=%d", ErrLogGap, s.Previous.Index, s.Applied.Index)
	}
	return nil
}
