package transaction

import (
	"bytes"
	"encoding/binary"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
)

// RecordKind is the first byte of the key of a stored record. Each value starts with the epoch of the entry that stored it.
type RecordKind uint8

const (
	// RecordIntent, RecordDecision and RecordVote are followed by an AttemptID. They are stored and deleted, never replaced.
	RecordIntent RecordKind = iota + 1
	RecordDecision
	RecordVote
	// RecordFence is followed by a home. An undo may keep it, because no later attempt has a term that it refuses.
	RecordFence
	// RecordAbort is followed by a period of the request IDs and an ID that has had an aborted attempt. It expires with that
	// period, an undo may keep it, and no Table has it.
	RecordAbort
	// RecordReceipt is followed by such a period and the fingerprint of a command. It expires with that period, and no Table has it.
	RecordReceipt
)

// AppendRecordKey appends the key of a RecordIntent, a RecordDecision or a RecordVote.
func AppendRecordKey(buffer []byte, kind RecordKind, attempt AttemptID) []byte {
	return attempt.AppendTo(append(buffer, byte(kind)))
}

// AppendFenceKey appends the key of a RecordFence.
func AppendFenceKey(buffer []byte, home base.ShardID) []byte {
	return codec.AppendUvarint(append(buffer, byte(RecordFence)), home)
}

// AppendAbortKey appends the key of a RecordAbort. Without requestID, that is the prefix of the records of period.
func AppendAbortKey(buffer []byte, period uint32, requestID []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(buffer, byte(RecordAbort)), period), requestID...)
}

// DecodeRecordEpoch returns the epoch of the entry that stored value.
func DecodeRecordEpoch(value []byte) (base.Epoch, error) {
	reader := codec.MakeReader(value)
	epoch := base.ReadEpoch(&reader)
	return epoch, reader.GetError()
}

// Record is an Intent, a Decision or a VoteRecord.
type Record interface {
	// GetEpoch returns the epoch of the entry that stored the record.
	GetEpoch() base.Epoch
	// AppendTo appends the stored value.
	AppendTo(buffer []byte) []byte
}

// AppendAbort appends the value of a RecordAbort that an entry of epoch stores.
func AppendAbort(buffer []byte, epoch base.Epoch) []byte { return codec.AppendUvarint(buffer, epoch) }

// Intent is a prepared Part.
type Intent struct {
	Attempt AttemptID
	// Vote and Position are those of the StepPrepare.
	Vote
	Position Position
	Prepare
	// PartOffset is that of Part in the data of its entry, so that the written values can stay in the log. It is not stored, and
	// zero is always valid.
	PartOffset int
	// Stamp and ExpiryTime, a reading of the shard's expiry clock, are set if a write has a ttl. That counts from the prepare.
	Stamp      command.Stamp
	ExpiryTime int64
	// ExpiringCounterIndexes has the ascending indexes of the Writes that add to a stored value with a ttl.
	ExpiringCounterIndexes []int

	// The remaining fields are derived from Part. Locks has one element for each distinct key.
	RequestID  []byte
	Conditions []command.Condition
	Writes     []command.Write
	Locks      []Lock
	// HasExclusiveAddition is set if a key with an addition is not shared.
	HasExclusiveAddition bool
	requestHash          uint64
}

// allocatedIntent has room for the lists of a part of a typical transfer.
type allocatedIntent struct {
	Intent
	conditions [1]command.Condition
	writes     [2]command.Write
	locks      [2]Lock
}

// NewIntent copies and decodes prepare. The caller sets the fields that depend on the entry.
func NewIntent(attempt AttemptID, prepare *Prepare) (*Intent, error) {
	allocated := &allocatedIntent{}
	intent := &allocated.Intent
	intent.Attempt, intent.Prepare = attempt, *prepare
	intent.Part, intent.Reapplication = bytes.Clone(prepare.Part), bytes.Clone(prepare.Reapplication)
	part := command.Command{Conditions: allocated.conditions[:0], Writes: allocated.writes[:0]}
	if err := command.DecodeCommand(intent.Part, &part); err != nil {
		return nil, err
	}
	intent.RequestID, intent.Conditions, intent.Writes = part.RequestID, part.Conditions, part.Writes
	intent.Locks, intent.requestHash = listLocksInto(allocated.locks[:], &part), hashBytes(part.RequestID)
	for index := range intent.Locks {
		intent.HasExclusiveAddition = intent.HasExclusiveAddition || intent.Locks[index].hasAddition && !intent.Locks[index].IsShared
	}
	return intent, nil
}

// AppendHeader appends the value of the RecordIntent, up to Part, which ends it.
func (i *Intent) AppendHeader(buffer []byte) []byte {
	buffer = i.Position.appendTo(codec.AppendUvarint(codec.AppendUvarint(buffer, i.Epoch), i.Version))
	if buffer = codec.AppendUvarint(buffer, i.Stamp.Monotonic); i.Stamp.Monotonic != 0 {
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, i.Stamp.WallTime), i.ExpiryTime)
	}
	buffer = codec.AppendUvarint(buffer, len(i.ExpiringCounterIndexes))
	for _, index := range i.ExpiringCounterIndexes {
		buffer = codec.AppendUvarint(buffer, index)
	}
	return i.appendHeader(buffer)
}

// AppendTo implements Record.
func (i *Intent) AppendTo(buffer []byte) []byte { return append(i.AppendHeader(buffer), i.Part...) }

// GetEpoch implements Record.
func (i *Intent) GetEpoch() base.Epoch { return i.Epoch }

// DecodeIntent decodes the value of a RecordIntent. The result does not alias value.
func DecodeIntent(attempt AttemptID, value []byte) (*Intent, error) {
	reader := codec.MakeReader(value)
	vote := Vote{Epoch: base.ReadEpoch(&reader), Version: base.Version(reader.ReadUvarint())}
	position, stamp, expiryTime := readPosition(&reader), command.Stamp{Monotonic: command.ReadMilliseconds(&reader)}, int64(0)
	if stamp.Monotonic != 0 {
		stamp.WallTime, expiryTime = command.ReadMilliseconds(&reader), command.ReadMilliseconds(&reader)
	}
	var expiringCounterIndexes []int
	for range reader.ReadBounded(command.MaxOperationCount) {
		expiringCounterIndexes = append(expiringCounterIndexes, int(reader.ReadBounded(command.MaxOperationCount)))
	}
	prepare := readPrepare(&reader)
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	intent, err := NewIntent(attempt, &prepare)
	if err != nil {
		return nil, err
	}
	intent.ExpiringCounterIndexes = expiringCounterIndexes
	intent.Vote, intent.Position, intent.Stamp, intent.ExpiryTime = vote, position, stamp, expiryTime
	return intent, nil
}

// Decision is the home's record of a committed attempt with other shards.
type Decision struct {
	Attempt AttemptID
	// Epoch is that of the StepDecide, which has the other fields.
	Epoch       base.Epoch
	CommitEpoch base.Epoch
	Votes       command.Parts
}

// GetEpoch implements Record.
func (d *Decision) GetEpoch() base.Epoch { return d.Epoch }

// AppendTo implements Record.
func (d *Decision) AppendTo(buffer []byte) []byte {
	return codec.AppendBytes(codec.AppendUvarint(codec.AppendUvarint(buffer, d.Epoch), d.CommitEpoch), d.Votes)
}

// DecodeDecision is the inverse of Decision.AppendTo.
func DecodeDecision(attempt AttemptID, value []byte) (*Decision, error) {
	reader := codec.MakeReader(value)
	decision := &Decision{Attempt: attempt, Epoch: base.ReadEpoch(&reader), CommitEpoch: base.ReadEpoch(&reader), Votes: command.ReadParts(&reader)}
	return decision, reader.Finish()
}

// VoteRecord replaces a written Intent whose attempt IsCarriedOver. A promotion may drop the StepDecide and keep the
// StepResolve, and the home's new leader then needs the vote again.
type VoteRecord struct {
	Attempt AttemptID
	// Epoch is that of the StepResolve.
	Epoch base.Epoch
	Vote  Vote
}

// GetEpoch implements Record.
func (r *VoteRecord) GetEpoch() base.Epoch { return r.Epoch }

// AppendTo implements Record.
func (r *VoteRecord) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, r.Epoch), r.Vote.Version), r.Vote.Epoch)
}

// DecodeVoteRecord is the inverse of VoteRecord.AppendTo.
func DecodeVoteRecord(attempt AttemptID, value []byte) (*VoteRecord, error) {
	reader := codec.MakeReader(value)
	record := &VoteRecord{Attempt: attempt, Epoch: base.ReadEpoch(&reader)}
	record.Vote = Vote{Version: base.Version(reader.ReadUvarint()), Epoch: base.ReadEpoch(&reader)}
	return record, reader.Finish()
}

// AppendFence appends the value of a RecordFence that an entry of epoch has raised to term.
func AppendFence(buffer []byte, epoch base.Epoch, term base.Term) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(buffer, epoch), term)
}

// Commit is the commit record: it describes the writing of one Intent, for the history. It is a late record too if
// CommitEpoch is below Epoch.
type Commit struct {
	Intent      *Intent
	CommitEpoch base.Epoch
	// Epoch, Version and Position are those of the StepDecide or the StepResolve. The written keys have that Version.
	Epoch    base.Epoch
	Version  base.Version
	Position Position
	// Votes is set only at the home.
	Votes command.Parts
}

// AppendHeader appends the encoding of c, up to Intent.Part, which ends it.
func (c *Commit) AppendHeader(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, c.Epoch), c.CommitEpoch), c.Version)
	return c.Intent.AppendHeader(c.Intent.Attempt.AppendTo(codec.AppendBytes(c.Position.appendTo(buffer), c.Votes)))
}

// DecodeCommit returns a Commit that does not alias data.
func DecodeCommit(data []byte) (commit Commit, err error) {
	reader := codec.MakeReader(data)
	commit = Commit{
		Epoch: base.ReadEpoch(&reader), CommitEpoch: base.ReadEpoch(&reader), Version: base.Version(reader.ReadUvarint()),
		Position: readPosition(&reader), Votes: command.ReadParts(&reader),
	}
	attempt := ReadAttemptID(&reader)
	commit.Intent, err = DecodeIntent(attempt, reader.ReadFixed(reader.GetRemaining())) // After a failure of reader, that is empty.
	return commit, err
}

// Summary describes the records of one shard. It is replicated, and zero until the shard applies a step, or restores keys
// that such transactions may have written.
type Summary struct {
	IsUsed      bool
	IntentCount int
	// OldestIntentEpoch is the lowest epoch of any Intent, or zero without one.
	OldestIntentEpoch base.Epoch
	// LastCommitEpoch is the highest commit epoch of any written Intent, or zero. An undo does not lower it.
	LastCommitEpoch base.Epoch
	// LastAbortPeriod is the last period with a RecordAbort, or zero.
	LastAbortPeriod uint32
	ReceiptPeriods  ReceiptPeriods
	// RestorePeriod is the last period that may have receipts among its request IDs: from a restore, or of a repeated execution.
	// It is zero once that has expired.
	RestorePeriod uint32
	// PeriodEndEpochs has the epochs in which the last periods ended, newest first. The last element is that of an expired period.
	PeriodEndEpochs [ReceiptPeriodCount]base.Epoch
}

// HasIntentInSnapshot reports whether an Intent precedes the snapshot with epoch, so that its outcome decides what the snapshot
// has. base.MaxEpoch is the current state, which is no snapshot.
func (s *Summary) HasIntentInSnapshot(epoch base.Epoch) bool {
	return s.IntentCount > 0 && s.OldestIntentEpoch < epoch && epoch != base.MaxEpoch
}

// AppendTo appends the encoding of a Summary with IsUsed.
func (s *Summary) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, s.IntentCount), s.OldestIntentEpoch)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, s.LastCommitEpoch), s.LastAbortPeriod)
	for index, element := range s.ReceiptPeriods {
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, element), s.PeriodEndEpochs[index])
	}
	return codec.AppendUvarint(buffer, s.RestorePeriod)
}

// ReadSummary is the inverse of Summary.AppendTo.
func ReadSummary(reader *codec.Reader) Summary {
	summary := Summary{
		IsUsed: true, IntentCount: int(reader.ReadBounded(1 << 31)), OldestIntentEpoch: base.ReadEpoch(reader),
		LastCommitEpoch: base.ReadEpoch(reader), LastAbortPeriod: uint32(reader.ReadUvarint()),
	}
	for index := range summary.ReceiptPeriods {
		summary.ReceiptPeriods[index], summary.PeriodEndEpochs[index] = uint32(reader.ReadUvarint()), base.ReadEpoch(reader)
	}
	summary.RestorePeriod = uint32(reader.ReadUvarint())
	return summary
}
