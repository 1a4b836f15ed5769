package command

import (
	"encoding/binary"
	"math/bits"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// FormatVersion is the first byte of an encoded Command.
const FormatVersion = 1

// The byte that follows the key of an encoded Write.
const (
	writePut = iota
	writeDelete
	// writeAdd exists from version.Negotiated on. The three fields of its Addition follow, in additionSize bytes.
	writeAdd
	// writeExpiryFlag exists from version.V3 on. It is added to one of the others, and an Expiry follows it.
	writeExpiryFlag = 0x80
)

const additionSize = 3 * counterSize

// AppendCommand appends the encoding of command: FormatVersion, RequestID, Conditions, then Writes.
func AppendCommand(buffer []byte, command *Command) []byte {
	format := byte(FormatVersion)
	if command.HasExpiry() {
		format = expiringFormat
	}
	buffer = codec.AppendBytes(append(buffer, format), command.RequestID)
	buffer = codec.AppendUvarint(buffer, len(command.Conditions))
	for _, condition := range command.Conditions {
		buffer = codec.AppendUvarint(codec.AppendBytes(buffer, condition.Key), condition.Version)
	}
	buffer = codec.AppendUvarint(buffer, len(command.Writes))
	for _, write := range command.Writes {
		buffer = codec.AppendBytes(buffer, write.Key)
		switch {
		case write.Add != nil:
			buffer = codec.AppendUint64(appendWriteKind(buffer, writeAdd, write.Expiry), write.Add.Amount)
			buffer = codec.AppendUint64(codec.AppendUint64(buffer, write.Add.Min), write.Add.Max)
		case write.Delete:
			buffer = appendWriteKind(buffer, writeDelete, write.Expiry)
		default:
			buffer = codec.AppendBytes(appendWriteKind(buffer, writePut, write.Expiry), write.Value)
		}
	}
	return buffer
}

func appendWriteKind(buffer []byte, kind byte, expiry Expiry) []byte {
	if expiry.IsSet() {
		return expiry.AppendTo(append(buffer, kind|writeExpiryFlag))
	}
	return append(buffer, kind)
}

func readWriteKind(reader *codec.Reader, expiry *Expiry) byte {
	kind := reader.ReadUint8()
	if kind&writeExpiryFlag != 0 {
		if *expiry = ReadExpiry(reader); !expiry.IsSet() {
			reader.Fail()
		}
	}
	return kind &^ writeExpiryFlag
}

// ComputeEncodedSize returns the number of bytes that AppendCommand appends.
func ComputeEncodedSize(command *Command) int {
	size := 1 + computeBytesSize(command.RequestID) +
		computeUvarintSize(uint64(len(command.Conditions))) + computeUvarintSize(uint64(len(command.Writes)))
	for _, condition := range command.Conditions {
		size += computeBytesSize(condition.Key) + computeUvarintSize(uint64(condition.Version))
	}
	for _, write := range command.Writes {
		size += computeBytesSize(write.Key) + 1
		if write.Expiry.IsSet() {
			size += computeUvarintSize(uint64(write.Expiry.TTL)) + computeUvarintSize(uint64(write.Expiry.ExpiresAt))
		}
		if write.Add != nil {
			size += additionSize
		} else if !write.Delete {
			size += computeBytesSize(write.Value)
		}
	}
	return size
}

func computeUvarintSize(value uint64) int {
	return min((bits.Len64(value|1)+6)/7, binary.MaxVarintLen64)
}

func computeBytesSize(value []byte) int { return computeUvarintSize(uint64(len(value))) + len(value) }

// DecodeCommand overwrites command, reusing its lists. Every byte slice aliases data.
func DecodeCommand(data []byte, command *Command) error {
	*command = Command{Conditions: command.Conditions[:0], Writes: command.Writes[:0], DueKeys: command.DueKeys[:0]}
	command.Stamp, data = cutStamp(data)
	reader := codec.MakeReader(data)
	switch reader.ReadUint8() {
	case FormatVersion, expiringFormat:
	case expirationFormat:
		command.IsExpiration, command.Stamp, command.DueKeys = true, readStamp(&reader), readDueKeys(&reader, command.DueKeys)
		return reader.Finish()
	case replayOnlyFormat:
		command.ReplayOnly = readReplayOnly(&reader)
		return reader.Finish()
	case importFormat:
		command.Imports = readImports(&reader)
		return reader.Finish()
	case restoreStepFormat:
		if command.RestoreEpoch = base.ReadEpoch(&reader); command.RestoreEpoch == 0 {
			reader.Fail()
		}
		fallthrough
	case restorationFormat:
		command.Imports, command.IsRestoration = readRecords(&reader, true), true
		return reader.Finish()
	case stepsFormat, stepsFormat | expiringStepsFlag, stepsFormat | largeStepsFlag, stepsFormat | expiringStepsFlag | largeStepsFlag:
		if command.Steps = reader.ReadFixed(reader.GetRemaining()); len(command.Steps) == 0 {
			reader.Fail()
		}
		return reader.Finish()
	case jobFormat:
		command.Job = readJobCommand(&reader)
		return reader.Finish()
	case removalStepFormat:
		command.RemovalStep = readRemovalStep(&reader)
		return reader.Finish()
	case removalReleaseFormat, pinReleaseFormat:
		command.ReleasedGeneration, command.ReleasesPin = readPositiveGeneration(&reader), data[0] == pinReleaseFormat
		return reader.Finish()
	case undoFormat:
		command.UndoTo = readUndo(&reader).Target
		return reader.Finish()
	case reapplicationFormat, version5ReapplicationFormat, version2ReapplicationFormat, version3ReapplicationFormat, version4ReapplicationFormat:
		command.Reapplication = readReapplication(&reader, data[0])
		return reader.Finish()
	case promotionMarkerFormat:
		if command.PinnedRequestLimit = reader.ReadUvarint(); command.PinnedRequestLimit == 0 {
			reader.Fail()
		}
		fallthrough
	case version5MarkerFormat, version3MarkerFormat, version4MarkerFormat:
		command.IsPromotionMarker = true
		command.TracksConditions, command.StartsProgress = data[0] != version3MarkerFormat, data[0] >= version5MarkerFormat
		return reader.Finish()
	default:
		reader.Fail()
	}
	command.RequestID = reader.ReadBytes()
	for range readOperationCount(&reader) {
		command.Conditions = append(command.Conditions,
			Condition{Key: reader.ReadBytes(), Version: base.Version(reader.ReadUvarint())})
	}
	for range readOperationCount(&reader) {
		write := Write{Key: reader.ReadBytes()}
		switch readWriteKind(&reader, &write.Expiry) {
		case writePut:
			write.Value = reader.ReadBytes()
		case writeDelete:
			write.Delete = true
		case writeAdd:
			write.Add = &Addition{int64(reader.ReadUint64()), int64(reader.ReadUint64()), int64(reader.ReadUint64())}
		default:
			reader.Fail()
		}
		command.Writes = append(command.Writes, write)
	}
	if reader.GetError() == nil && command.HasExpiry() != (data[0] == expiringFormat) {
		reader.Fail() // NeedsStamp relies on the format.
	}
	return reader.Finish()
}

// largeKeyCount is the number of keys from which a command may occupy a worker for long: each key can have a large value, or
// need a disk read.
const largeKeyCount = 32

// IsLarge reports whether the encoded command in data, or one part among its Steps, may name at least largeKeyCount keys.
func IsLarge(data []byte) bool {
	_, data = cutStamp(data)
	reader := codec.MakeReader(data)
	if reader.ReadUint8() == expirationFormat {
		readStamp(&reader)
		return reader.ReadCount() >= largeKeyCount
	}
	if !IsClientCommand(data) {
		return hasStepsFormat(data, largeStepsFlag) || GetJobOperation(data).MayRunStep() || isLongRemoval(data)
	}
	reader.ReadBytes()
	conditionCount := reader.ReadCount()
	if conditionCount >= largeKeyCount {
		return true
	}
	for range conditionCount {
		reader.ReadBytes()
		reader.ReadUvarint()
	}
	return conditionCount+reader.ReadCount() >= largeKeyCount
}

// readOperationCount bounds the memory that decoding allocates.
func readOperationCount(reader *codec.Reader) int {
	count := reader.ReadCount()
	if count > MaxOperationCount {
		reader.Fail()
		return 0
	}
	return count
}
