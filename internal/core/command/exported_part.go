package command

import (
	"fmt"
	"math"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// Attempt has the fields of a transaction.AttemptID.
type Attempt struct {
	Term     base.Term
	Sequence uint64
	Home     base.ShardID
}

// GetID returns the identity that a transaction has in the work list of its home, if a has executed it first.
func (a Attempt) GetID() TransactionID {
	generation := base.Generation(a.Term.GetRecoveryNumber()/base.RecoveriesPerGeneration + 1)
	return TransactionID{Generation: generation, Version: base.ComputeVersion(a.Term, 0), Sequence: a.Sequence + 1}
}

// UnwrittenStep is the ExportedPart.WriteStep of a part that was still prepared at the end of its log.
const UnwrittenStep = math.MaxInt32

// UndoneStep is the ExportedPart.WriteStep of an intent that a consistent promotion has deleted. Only the export of another part
// shows that its transaction may have committed.
const UndoneStep = UnwrittenStep - 1

// ExportedPart says that an exported transaction is one shard's part of a multi-tag transaction. Its additions have no sums.
type ExportedPart struct {
	Attempt
	// VoteVersion and VoteStep locate the prepare in the shard's log. The version of the writes and WriteStep locate the commit.
	VoteVersion         base.Version
	VoteStep, WriteStep int
	// CommitEpoch is zero unless IsWritten holds.
	CommitEpoch base.Epoch
	// PartCount is the number of shards of the transaction at its home, and zero elsewhere.
	PartCount int
	// Fingerprint is that of the client's command, which locates the receipt of the part. It is zero without a request ID, in an
	// export of version.V5, and in a removed part. IsSet ignores it.
	Fingerprint uint64
}

// IsHome reports whether the shard of p decides the transaction as a whole.
func (p *ExportedPart) IsHome() bool { return p.PartCount > 0 }

// IsWritten reports whether the shard of p had performed its writes.
func (p *ExportedPart) IsWritten() bool { return p.WriteStep < UndoneStep }

// IsSet reports whether p describes a part.
func (p *ExportedPart) IsSet() bool { return *p != ExportedPart{Fingerprint: p.Fingerprint} }

func (p *ExportedPart) appendTo(buffer []byte) []byte {
	if buffer = codec.AppendBool(buffer, p.IsSet()); !p.IsSet() {
		return buffer
	}
	for _, field := range [...]uint64{
		uint64(p.Term), p.Sequence, uint64(p.Home), uint64(p.VoteVersion), uint64(p.VoteStep), uint64(p.WriteStep), uint64(p.CommitEpoch), uint64(p.PartCount),
	} {
		buffer = codec.AppendUvarint(buffer, field)
	}
	return buffer
}

func readExportedPart(reader *codec.Reader) ExportedPart {
	if !reader.ReadBool() {
		return ExportedPart{}
	}
	readCount := func() int { return int(reader.ReadBounded(math.MaxInt32)) }
	return ExportedPart{
		Attempt:     Attempt{base.Term(reader.ReadUvarint()), reader.ReadUvarint(), base.ShardID(reader.ReadBounded(math.MaxUint32))},
		VoteVersion: base.Version(reader.ReadUvarint()), VoteStep: readCount(), WriteStep: readCount(),
		CommitEpoch: base.ReadEpoch(reader), PartCount: readCount(),
	}
}

// IsMultiTag reports whether r concerns a multi-tag transaction, as a part or as an item of the work list.
func (r *Reapplication) IsMultiTag() bool { return r.Part.Term != 0 || r.OriginalSequence != 0 }

// SetID makes id the result of r.GetID.
func (r *ReapplicationRules) SetID(id TransactionID) {
	r.OriginalGeneration, r.OriginalVersion, r.OriginalSequence, r.IsMerged = id.Generation, id.Version, id.Sequence, id.IsMerged
}

// MakeCommand returns a Command without a request ID whose ListExportedWrites has the dependencies of writes. The versions
// of its conditions only tell whether a key had a value.
func MakeCommand(writes []ExportedWrite) (c Command) {
	for _, write := range writes {
		isBlindAddition := write.Delta != nil && write.IsCommutative
		if write.IsCondition || !isBlindAddition && (write.IsUpdate || write.Delta != nil) {
			condition := Condition{Key: write.Key}
			if write.IsUpdate {
				condition.Version = 1
			}
			c.Conditions = append(c.Conditions, condition)
		}
		if write.Add = write.Delta; write.Delta != nil {
			write.Value = nil
		}
		if !write.IsCondition {
			c.Writes = append(c.Writes, write.Write)
		}
	}
	return c
}

// ListStoredCounterWrites returns the index of each of writes that is the first of its key, and an addition or has HadTTL.
func ListStoredCounterWrites(writes []ExportedWrite) (indexes []int) {
	isWritten := make(map[string]bool, len(writes))
	for index := range writes {
		write := &writes[index]
		if (write.Delta != nil || write.HadTTL) && !isWritten[string(write.Key)] {
			indexes = append(indexes, index)
		}
		isWritten[string(write.Key)] = true
	}
	return indexes
}

// ListTTLMarks returns, for each of writes with HadTTL, an element that has only its key and that field.
func ListTTLMarks(writes []ExportedWrite) (marks []ExportedWrite) {
	for index := range writes {
		if write := &writes[index]; write.HadTTL {
			marks = append(marks, ExportedWrite{Write: Write{Key: write.Key}, Version: write.Version, IsCondition: true, HadTTL: true})
		}
	}
	return marks
}

// SetTTLMarks gives HadTTL to exactly those of writes whose keys marks have.
func SetTTLMarks(writes, marks []ExportedWrite) {
	isMarked := make(map[string]bool, len(marks))
	for index := range marks {
		isMarked[string(marks[index].Key)] = true
	}
	for index := range writes {
		writes[index].HadTTL = isMarked[string(writes[index].Key)]
	}
}

// SetOriginalPosition gives position to each of writes that is no condition.
func SetOriginalPosition(writes []ExportedWrite, position base.Version) {
	for index := range writes {
		if !writes[index].IsCondition {
			writes[index].OriginalPosition = position
		}
	}
}

// FindOriginalPosition returns the position of write, which belongs to r, in the generation of r.GetID. It is zero if that is unknown.
func (r *Reapplication) FindOriginalPosition(write *ExportedWrite) base.Version {
	switch id := r.GetID(); {
	case !r.IsMultiTag():
		return id.Version
	case id.Generation < r.Generation:
		return write.OriginalPosition
	default:
		return write.Version
	}
}

// ReappliedPart is what one shard prepares when an exported multi-tag transaction is executed again.
type ReappliedPart struct {
	Shard base.ShardID
	// Data is an encoded Command, and Header an encoded Reapplication whose Writes are a result of ListTTLMarks.
	Data, Header []byte
}

// ExpiredCounter is the value that a dry run previews for an addition with HadTTL whose key is absent. It has no bounds to violate.
const ExpiredCounter = math.MinInt64

// IsPreviewed reports whether the result of a dry run of r has the value to which write would be added.
func (r *Reapplication) IsPreviewed(write *ExportedWrite) bool {
	return write.IsCommutative || write.Delta != nil && r.IsMultiTag()
}

// MakeRequestID returns the request ID that the attempts of the multi-tag transaction with id lock if it has none. The home
// stores no result for it.
func (id TransactionID) MakeRequestID() []byte {
	return fmt.Appendf(nil, "twinkv-reapply-%d-%d.%d", id.Generation, id.Version, id.Sequence)
}
