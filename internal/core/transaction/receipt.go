package transaction

import (
	"bytes"
	"encoding/binary"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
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
}

// NeedsReceipt reports whether shard stores a Receipt when it writes i.
func (i *Intent) NeedsReceipt(shard base.ShardID) bool {
	return shard != i.Attempt.Home && i.Fingerprint != 0 && len(i.Writes) > 0
}

// MakeReceipt requires Intent.NeedsReceipt.
func (c *Commit) MakeReceipt() Receipt {
	return Receipt{Epoch: c.Epoch, Version: c.Version, CommitEpoch: c.CommitEpoch, HomeRecoveryNumber: c.Intent.Attempt.Term.GetRecoveryNumber()}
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
	return codec.AppendUvarint(codec.AppendUvarint(buffer, r.CommitEpoch), r.HomeRecoveryNumber)
}

// DecodeReceipt is the inverse of Receipt.AppendTo.
func DecodeReceipt(value []byte) (Receipt, error) {
	reader := codec.MakeReader(value)
	receipt := Receipt{
		Epoch: base.ReadEpoch(&reader), Version: base.Version(reader.ReadUvarint()), CommitEpoch: base.ReadEpoch(&reader),
		HomeRecoveryNumber: uint32(reader.ReadUvarint()),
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

// ExpirePeriod reports whether period had a Receipt.
func (p *ReceiptPeriods) ExpirePeriod(period uint32) (hadReceipt bool) {
	element := &p[period%ReceiptPeriodCount]
	hadReceipt, *element = *element != 0, 0
	return hadReceipt
}

// Inspection asks whether a shard agrees with the home's result for a command.
type Inspection struct {
	Fingerprint uint64
	// FirstKey is that of the first write of the shard's part. It tells whether a restore or a revert has removed the part.
	FirstKey []byte
	// IsCommitted is set if the home has written its part. VoteVersion is then that of the shard's vote, or zero if the home
	// has not stored it.
	IsCommitted bool
	VoteVersion base.Version
}

func (i *Inspection) appendTo(buffer []byte) []byte {
	buffer = codec.AppendBytes(codec.AppendUint64(buffer, i.Fingerprint), i.FirstKey)
	return codec.AppendUvarint(codec.AppendBool(buffer, i.IsCommitted), i.VoteVersion)
}

func readInspection(reader *codec.Reader) *Inspection {
	return &Inspection{
		Fingerprint: reader.ReadUint64(), FirstKey: bytes.Clone(reader.ReadBytes()), IsCommitted: reader.ReadBool(),
		VoteVersion: base.Version(reader.ReadUvarint()),
	}
}
