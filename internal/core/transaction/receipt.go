package transaction

import (
	"bytes"
	"encoding/binary"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
)

// A plain promotion, a forced recovery or an import can keep a transaction in only some of its shards. The request ID at the
// home then says nothing about the other parts. So each other shard stores a Receipt with its part, for as long as a request ID.

// ReceiptPeriodCount is the number of periods of the request IDs whose receipts a shard has, including the current one.
const ReceiptPeriodCount = 3

// Receipt records that a shard other than the home has written its part of a command with a request ID.
type Receipt struct {
	// Epoch and Version are those of the StepResolve.
	Epoch       base.Epoch
	Version     base.Version
	CommitEpoch base.Epoch
	// HomeRecoveryNumber is that of the term of the attempt.
	HomeRecoveryNumber uint32
	// PastEpochs is command.Reapplication.ReceiptEpochs.
	PastEpochs command.PastEpochs
}

// NeedsReceipt reports whether shard stores a Receipt when it writes i.
func (i *Intent) NeedsReceipt(shard base.ShardID) bool {
	return shard != i.Attempt.Home && i.Fingerprint != 0 && (len(i.Writes) > 0 || i.HasOnlyObsoleteWrites())
}

// HasOnlyObsoleteWrites reports whether i is a part of which a resolution has omitted all writes. Any other has a write or a condition.
func (i *Intent) HasOnlyObsoleteWrites() bool {
	return len(i.Reapplication) > 0 && len(i.Writes)+len(i.Conditions) == 0
}

// MakeReceipt requires Intent.NeedsReceipt.
func (c *Commit) MakeReceipt() Receipt {
	receipt := Receipt{Epoch: c.Epoch, Version: c.Version, CommitEpoch: c.CommitEpoch, HomeRecoveryNumber: c.Intent.Attempt.Term.GetRecoveryNumber()}
	receipt.PastEpochs = c.Intent.GetReceiptEpochs()
	return receipt
}

// GetReceiptEpochs returns the Receipt.PastEpochs of i.
func (i *Intent) GetReceiptEpochs() command.PastEpochs {
	if len(i.Reapplication) == 0 {
		return ""
	}
	header, _ := command.DecodeReapplication(i.Reapplication) // The prepare rejects a malformed one.
	return header.ReceiptEpochs
}

// AppendReceiptPrefix appends the start of the key of each RecordReceipt of period.
func AppendReceiptPrefix(buffer []byte, period uint32) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, byte(RecordReceipt)), period)
}

// AppendReceiptKey appends the key of a RecordReceipt.
func AppendReceiptKey(buffer []byte, period uint32, fingerprint uint64) []byte {
	return binary.BigEndian.AppendUint64(AppendReceiptPrefix(buffer, period), fingerprint)
}

// AppendTo appends the stored value.
func (r *Receipt) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, r.Epoch), r.Version)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, r.CommitEpoch), r.HomeRecoveryNumber)
	if r.PastEpochs == "" {
		return buffer
	}
	return codec.AppendBytes(buffer, r.PastEpochs)
}

// DecodeReceipt is the inverse of Receipt.AppendTo.
func DecodeReceipt(value []byte) (Receipt, error) {
	reader := codec.MakeReader(value)
	receipt := Receipt{
		Epoch: base.ReadEpoch(&reader), Version: base.Version(reader.ReadUvarint()), CommitEpoch: base.ReadEpoch(&reader),
		HomeRecoveryNumber: uint32(reader.ReadUvarint()),
	}
	if reader.GetRemaining() > 0 {
		receipt.PastEpochs = command.ReadPastEpochs(&reader)
	}
	return receipt, reader.Finish()
}

// ReceiptPeriods tells which periods can have a matching Receipt, so that a prepare reads none unless a recovery is recent.
// It is indexed by the period modulo its length. An element is one more than the lowest HomeRecoveryNumber, or zero without a Receipt.
type ReceiptPeriods [ReceiptPeriodCount]uint32

// AddReceipt must accompany each stored Receipt.
func (p *ReceiptPeriods) AddReceipt(period uint32, receipt *Receipt) {
	if element := &p[period%ReceiptPeriodCount]; *element == 0 || *element > receipt.HomeRecoveryNumber {
		*element = receipt.HomeRecoveryNumber + 1
	}
}

// HasReceiptBelow reports whether period may have a Receipt with a HomeRecoveryNumber below recoveryNumber.
func (p *ReceiptPeriods) HasReceiptBelow(period, recoveryNumber uint32) bool {
	element := p[period%ReceiptPeriodCount]
	return element != 0 && element <= recoveryNumber
}

// ReceiptIDPrefix starts the request ID under which a backup holds a Receipt.
const ReceiptIDPrefix = "twinkv-receipt-"

// MakeReceiptID returns the request ID of the result of Receipt.MakeRequestRecord.
func MakeReceiptID(fingerprint uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(ReceiptIDPrefix), fingerprint)
}

// MakeRequestRecord returns r in the form that a backup holds and a command.Rewind covers.
func (r *Receipt) MakeRequestRecord(fingerprint uint64) command.RequestRecord {
	return command.RequestRecord{
		RequestID: MakeReceiptID(fingerprint), Fingerprint: fingerprint, Epoch: r.CommitEpoch, PastEpochs: r.PastEpochs,
		Result: command.Result{Status: command.StatusApplied, Version: r.Version},
	}
}

// MayHaveReceiptBelow reports whether the shard may have a restored Receipt, or one with a HomeRecoveryNumber below recoveryNumber.
func (s *Summary) MayHaveReceiptBelow(recoveryNumber uint32) bool {
	for period := range uint32(ReceiptPeriodCount) {
		if s.ReceiptPeriods.HasReceiptBelow(period, recoveryNumber) {
			return true
		}
	}
	return s.RestorePeriod != 0
}

// MayHaveExpired reports whether the shard may have deleted the result or the Receipt of a transaction with commitEpoch.
func (s *Summary) MayHaveExpired(commitEpoch base.Epoch) bool {
	expiredEpoch := s.PeriodEndEpochs[ReceiptPeriodCount-1]
	return expiredEpoch != 0 && commitEpoch <= expiredEpoch
}

// EndPeriod takes the period that expires when the current one ends in epoch. It reports whether expiredPeriod had a Receipt.
func (s *Summary) EndPeriod(expiredPeriod uint32, epoch base.Epoch) (hadReceipt bool) {
	if !s.IsUsed {
		return false
	}
	copy(s.PeriodEndEpochs[1:], s.PeriodEndEpochs[:])
	if s.PeriodEndEpochs[0] = epoch; s.RestorePeriod == expiredPeriod {
		s.RestorePeriod = 0
	}
	element := &s.ReceiptPeriods[expiredPeriod%ReceiptPeriodCount]
	hadReceipt, *element = *element != 0, 0
	return hadReceipt
}

// Inspection asks whether a shard agrees with the home's result for a command.
type Inspection struct {
	RequestID   []byte
	Fingerprint uint64
	// Keys are those of the writes of the shard's part.
	Keys [][]byte
	// IsCommitted is set if the home has written its part. The other fields then describe that result.
	IsCommitted, IsImported bool
	CommitEpoch             base.Epoch
	// VoteVersion is that of the shard's vote, or zero if the home has not stored it.
	VoteVersion base.Version
}

func (i *Inspection) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUint64(codec.AppendBytes(buffer, i.RequestID), i.Fingerprint), len(i.Keys))
	for _, key := range i.Keys {
		buffer = codec.AppendBytes(buffer, key)
	}
	buffer = codec.AppendBool(codec.AppendBool(buffer, i.IsCommitted), i.IsImported)
	return codec.AppendUvarint(codec.AppendUvarint(buffer, i.CommitEpoch), i.VoteVersion)
}

func readInspection(reader *codec.Reader) *Inspection {
	i := &Inspection{RequestID: bytes.Clone(reader.ReadBytes()), Fingerprint: reader.ReadUint64()}
	for range reader.ReadBounded(command.MaxOperationCount) {
		i.Keys = append(i.Keys, bytes.Clone(reader.ReadBytes()))
	}
	i.IsCommitted, i.IsImported = reader.ReadBool(), reader.ReadBool()
	i.CommitEpoch, i.VoteVersion = base.ReadEpoch(reader), base.Version(reader.ReadUvarint())
	return i
}
