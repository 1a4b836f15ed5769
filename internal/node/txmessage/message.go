package txmessage

import (
	"bytes"
	"math"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/core/transaction"
)

// Kind selects the meaning of a Message.
type Kind uint8

const (
	// KindStep asks the leader of Shard to append Step.
	KindStep Kind = iota + 1
	// KindPoll asks the leader of Shard for the vote of a prepare that it may have received. Unlike a repeated prepare, it
	// cannot turn a rejection into a vote. For an inspect step it saves the keys. A leader that lacks the step refuses.
	KindPoll
	// KindResult has the Status of a committed step of Shard.
	KindResult
	// KindRefusal answers any request for Shard with Code and Leader.
	KindRefusal
	// KindQuery asks the home for the resolve of an Intent of Shard.
	KindQuery
	// KindAbortRequest is a KindQuery for an Intent that blocks another request.
	KindAbortRequest
	// KindCopyCheck asks the leader of Shard for a KindResult once the primary site holds all that the shard has committed.
	KindCopyCheck
	// KindWait tells the sender of a prepare that it waits for a lock in Shard. It needs version.V6.
	KindWait
)

// Message is one request or reply. Step.Attempt is always set, and the other fields as the Kind requires.
type Message struct {
	Kind  Kind
	Shard base.ShardID
	// Step is complete in a KindStep. A reply has only the Kind and the Attempt of its request, whose Kind is zero for a query or a KindCopyCheck.
	Step transaction.Step
	// IsWide marks the prepare of a transaction with many shards, which requests aborts without a delay.
	IsWide bool
	// RequiredToken, unless it is zero, makes a shard that knows a later recovery answer a prepare with transaction.StatusRefused.
	RequiredToken recoverytoken.Token
	// IsOlder is set in a KindAbortRequest if the blocked request is older than the Intent.
	IsOlder bool
	// PrimarySite is that of the sender of a KindCopyCheck. A leader whose topology differs refuses.
	PrimarySite base.SiteID

	Status transaction.Status
	Vote   transaction.Vote
	// Result is that of transaction.StatusRejected. Within the home it may also be that of transaction.StatusAnswered.
	Result command.Result
	// Clock is the reading of the sender's Clock, in a KindResult.
	Clock transaction.Priority

	// Code.IsOutcomeUnknown is true if the refused step may be in a log.
	Code   command.Code
	Leader base.NodeID
}

// MakeRefusal returns the refusal of m by a node that considers leader, which may be zero, to lead the addressed shard.
func (m *Message) MakeRefusal(code command.Code, leader base.NodeID) Message {
	step := transaction.Step{Kind: m.Step.Kind, Attempt: m.Step.Attempt}
	return Message{Kind: KindRefusal, Shard: m.GetAddressedShard(), Step: step, Code: code, Leader: leader}
}

// GetAddressedShard returns the shard whose leader must receive m.
func (m *Message) GetAddressedShard() base.ShardID {
	if m.Kind == KindStep || m.Kind == KindPoll || m.Kind == KindCopyCheck {
		return m.Shard
	}
	return m.Step.Attempt.Home
}

// IsUrgent reports whether a client may wait for m.
func (m *Message) IsUrgent() bool {
	return m.Kind != KindQuery && (m.Kind != KindResult || m.Step.Kind != transaction.StepResolve)
}

// AppendTo appends the encoding of m, except for Shard.
func (m *Message) AppendTo(buffer []byte) []byte {
	buffer = append(buffer, byte(m.Kind))
	if m.Kind == KindStep {
		buffer = codec.AppendBool(buffer, m.IsWide)
		return m.Step.AppendTo(codec.AppendUvarint(buffer, m.RequiredToken))
	}
	buffer = m.Step.Attempt.AppendTo(append(buffer, byte(m.Step.Kind)))
	switch m.Kind {
	case KindResult:
		buffer = codec.AppendUvarint(append(buffer, byte(m.Status)), m.Clock)
		if m.Status == transaction.StatusRejected {
			return transaction.AppendRejectionResult(buffer, &m.Result)
		}
		return codec.AppendUvarint(codec.AppendUvarint(buffer, m.Vote.Version), m.Vote.Epoch)
	case KindRefusal:
		return codec.AppendUvarint(append(buffer, byte(m.Code)), m.Leader)
	case KindAbortRequest:
		return codec.AppendBool(buffer, m.IsOlder)
	case KindCopyCheck:
		return codec.AppendUvarint(buffer, m.PrimarySite)
	default:
		return buffer
	}
}

// ReadFrom is the inverse of AppendTo. m does not alias the data of reader.
func (m *Message) ReadFrom(reader *codec.Reader, shard base.ShardID) {
	*m = Message{Kind: Kind(reader.ReadUint8()), Shard: shard}
	if m.Kind == KindStep {
		m.IsWide, m.RequiredToken = reader.ReadBool(), recoverytoken.Token(reader.ReadUvarint())
		if m.Step.ReadFrom(reader); m.Step.Attempt.Home == shard {
			reader.Fail() // Only the coordinator of the same leadership may send it.
		}
		prepare := &m.Step.Prepare
		prepare.Part, prepare.Reapplication = bytes.Clone(prepare.Part), bytes.Clone(prepare.Reapplication)
		return
	}
	m.Step.Kind, m.Step.Attempt = transaction.StepKind(reader.ReadUint8()), transaction.ReadAttemptID(reader)
	switch m.Kind {
	case KindResult:
		m.Status, m.Clock = transaction.Status(reader.ReadUint8()), transaction.Priority(reader.ReadUvarint())
		if m.Status == transaction.StatusRejected {
			m.Result = transaction.ReadRejectionResult(reader)
		} else {
			m.Vote = transaction.Vote{Version: base.Version(reader.ReadUvarint()), Epoch: base.ReadEpoch(reader)}
		}
	case KindRefusal:
		m.Code, m.Leader = command.Code(reader.ReadUint8()), base.NodeID(reader.ReadBounded(math.MaxUint16))
	case KindAbortRequest:
		m.IsOlder = reader.ReadBool()
	case KindCopyCheck:
		m.PrimarySite = base.SiteID(reader.ReadBounded(base.SiteCount - 1))
	case KindPoll, KindQuery, KindWait:
	default:
		reader.Fail()
	}
}
