package feed

import (
	"encoding/binary"
	"math"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
)

// Position orders the items of a shard. The zero value precedes all of them.
type Position struct {
	// Epoch and Index are those of the log entry. The steps of a job have the epoch of its commit.
	Epoch base.Epoch
	Index base.LogIndex
	// Sequence counts the earlier items of the entry.
	Sequence uint32
}

// PositionSize is the size of the result of Position.AppendTo.
const PositionSize = 20

// AppendTo appends an encoding that sorts like p.
func (p Position) AppendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(p.Epoch)), uint64(p.Index))
	return binary.BigEndian.AppendUint32(buffer, p.Sequence)
}

// ReadPosition is the inverse of Position.AppendTo.
func ReadPosition(reader *codec.Reader) Position {
	data := reader.ReadFixed(PositionSize)
	if data == nil {
		return Position{}
	}
	return Position{base.Epoch(binary.BigEndian.Uint64(data)), base.LogIndex(binary.BigEndian.Uint64(data[8:])), binary.BigEndian.Uint32(data[16:])}
}

// Item is the unit in which a Record is stored and sent: one write, the Header, or both.
type Item struct {
	// HasHeader is set in the first item of a Record, and again in each further entry of a job.
	HasHeader bool
	Header    Header
	// IsPart is the result of Header.IsPart, in every item of the Record.
	IsPart bool
	// Write has no Key in an item without a write.
	Write Write
	// Counter is the value of the key after an OperationDelta, in log order.
	Counter int64
}

// The flags of an encoded Item. Its Operation follows them in the same byte.
const (
	headerFlag = 1 << iota
	partFlag
	operationShift = iota
)

func appendSigned(buffer []byte, value int64) []byte {
	return codec.AppendUvarint(buffer, uint64(value<<1)^uint64(value>>63))
}

func readSigned(reader *codec.Reader) int64 {
	encoded := reader.ReadUvarint()
	return int64(encoded>>1) ^ -int64(encoded&1)
}

// AppendMetadata appends all of i but Write.Value.
func (i *Item) AppendMetadata(buffer []byte) []byte {
	write, flags := &i.Write, byte(i.Write.Operation)<<operationShift
	if i.HasHeader {
		flags |= headerFlag
	}
	if i.IsPart {
		flags |= partFlag
	}
	if buffer = append(buffer, flags); i.HasHeader {
		buffer = i.Header.appendTo(buffer)
	}
	buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendBytes(buffer, write.Key), write.Version), write.ExpiresAt)
	if write.Operation >= OperationAdd {
		buffer = appendSigned(appendSigned(buffer, write.Amount), i.Counter)
	}
	return buffer
}

// ReadMetadata is the inverse of AppendMetadata. i then aliases the data of reader.
func (i *Item) ReadMetadata(reader *codec.Reader) {
	flags := reader.ReadBounded(uint64(operationCount)<<operationShift - 1)
	*i = Item{HasHeader: flags&headerFlag != 0, IsPart: flags&partFlag != 0}
	if i.HasHeader {
		i.Header = readHeader(reader, i.IsPart)
	}
	i.Write = Write{
		Operation: Operation(flags >> operationShift), Key: reader.ReadBytes(),
		Version: base.Version(reader.ReadUvarint()), ExpiresAt: int64(reader.ReadUvarint()),
	}
	if i.Write.Operation >= OperationAdd {
		i.Write.Amount, i.Counter = readSigned(reader), readSigned(reader)
	}
}

func (h *Header) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(append(buffer, byte(h.Kind)), h.Index), h.SettledEpoch)
	if buffer = codec.AppendBytes(appendSigned(buffer, int64(h.CommitEpoch-h.SettledEpoch)), h.RequestID); h.IsPart() {
		buffer = codec.AppendUvarint(h.Attempt.AppendTo(buffer), h.PartCount)
	}
	if h.Kind == KindReset {
		buffer = codec.AppendBytes(codec.AppendUint64(buffer, h.ResetID), h.ResetPrefix)
	}
	return buffer
}

func readHeader(reader *codec.Reader, isPart bool) Header {
	h := Header{
		Kind: Kind(reader.ReadBounded(uint64(kindCount - 1))), Index: base.LogIndex(reader.ReadUvarint()),
		SettledEpoch: base.ReadEpoch(reader),
	}
	h.CommitEpoch, h.RequestID = h.SettledEpoch+base.Epoch(readSigned(reader)), reader.ReadBytes()
	if isPart {
		h.Attempt, h.PartCount = transaction.ReadAttemptID(reader), int(reader.ReadBounded(math.MaxInt32))
	}
	if h.Kind == KindReset {
		h.ResetID, h.ResetPrefix = command.JobID(reader.ReadUint64()), reader.ReadBytes()
	}
	return h
}

// AppendTo appends the encoding of i in a ShardPage.
func (i *Item) AppendTo(buffer []byte) []byte {
	return codec.AppendBytes(i.AppendMetadata(buffer), i.Write.Value)
}

func (i *Item) readFrom(reader *codec.Reader) {
	i.ReadMetadata(reader)
	i.Write.Value = reader.ReadBytes()
}
