package kv

import (
	"bytes"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// A plain command has no addition. Every replica applies it, and few are ever exported, so its changePlainCommand has only what
// the preceding changes lack, and a reader computes the exported form. The key of that change is:
//
//   - the version, the request ID and, unless that is empty, the fingerprint;
//   - the number of writes, and for each a byte of flags, with the value and the expiry that those announce;
//   - the number of conditions, and for each twice a key reference, plus one if it requires a value. A reference is one more than the
//     index of a write, or zero before the key itself.

// The flags of a write.
const (
	plainDeleteBit = 1 << iota
	plainValueBit
	plainExpiryBit
)

// isPlainCommand reports whether b.command, which has no singleWriteKind, needs recordPlainCommand. It must precede evaluateAdditions.
func (b *Batch) isPlainCommand(handle *shardHandle) bool {
	return b.store.hasVersion6.Load() && b.needsHistory(handle) && b.command.CountAdditions() == 0 && !command.IsRewindRequestID(b.command.RequestID)
}

// recordPlainCommand is recordTransaction for b.command. One that replaces its own put gets a changeTransaction, which has that value.
func (b *Batch) recordPlainCommand(handle *shardHandle, result command.Result, performWrites func() error) error {
	b.hasReplacedOwnPut = false
	if err := handle.performRecordedWrites(performWrites); err != nil {
		return err
	}
	if b.hasReplacedOwnPut {
		transaction := exportCommand(&b.command, result.Version)
		b.completeCommand(handle, transaction, result)
		b.addTransactionChange(handle, transaction)
		return nil
	}
	b.value = codec.AppendBytes(codec.AppendUvarint(b.value[:0], result.Version), b.command.RequestID)
	if len(b.command.RequestID) > 0 {
		b.value = codec.AppendUint64(b.value, command.ComputeFingerprint(b.entry.Data))
	}
	b.value = codec.AppendUvarint(b.value, len(b.command.Writes))
	for index := range b.command.Writes {
		b.value = appendPlainWrite(b.value, &b.command.Writes[index], handle.clock.expiry.describeExpiry(b.expiries[index]))
	}
	b.value = appendPlainConditions(b.value, &b.command)
	handle.recordChange(change{epoch: b.epoch, key: b.value, kind: changePlainCommand})
	return nil
}

func appendPlainWrite(buffer []byte, write *command.Write, expiry command.Expiry) []byte {
	flagsIndex := len(buffer)
	buffer = append(buffer, 0)
	if write.Delete {
		buffer[flagsIndex] |= plainDeleteBit
	}
	if len(write.Value) > 0 && len(write.Value) <= maxRecordedValueSize {
		buffer[flagsIndex] |= plainValueBit
		buffer = codec.AppendBytes(buffer, write.Value)
	}
	if expiry.IsSet() {
		buffer[flagsIndex] |= plainExpiryBit
		buffer = expiry.AppendTo(buffer)
	}
	return buffer
}

func appendPlainConditions(buffer []byte, c *command.Command) []byte {
	buffer = codec.AppendUvarint(buffer, len(c.Conditions))
	searched := c.Writes[:min(len(c.Writes), maxSearchedKeyCount)]
	for index, condition := range c.Conditions {
		reference := index + 1 // A large command usually has both lists in the same order.
		if index >= len(c.Writes) || !bytes.Equal(c.Writes[index].Key, condition.Key) {
			reference = slices.IndexFunc(searched, func(write command.Write) bool { return bytes.Equal(write.Key, condition.Key) }) + 1
		}
		buffer = codec.AppendUvarint(buffer, 2*reference+int(min(condition.Version, 1)))
		if reference == 0 {
			buffer = codec.AppendBytes(buffer, condition.Key)
		}
	}
	return buffer
}

// readPlainCommandVersion takes the key of a changePlainCommand.
func readPlainCommandVersion(record []byte) base.Version {
	reader := codec.MakeReader(record)
	return base.Version(reader.ReadUvarint())
}

// decodePlainCommand returns what a changeTransaction would have, and aliases its arguments. record is the key of a changePlainCommand,
// and keys end with those of the changes of kind changeWrite that it covers.
func decodePlainCommand(record []byte, keys [][]byte) (*command.Reapplication, error) {
	reader := codec.MakeReader(record)
	request := command.RequestRecord{Result: command.Result{Status: command.StatusApplied, Version: base.Version(reader.ReadUvarint())}}
	if request.RequestID = reader.ReadBytes(); len(request.RequestID) > 0 {
		request.Fingerprint = reader.ReadUint64()
	}
	writeCount := reader.ReadBounded(uint64(len(keys)))
	keys = keys[len(keys)-int(writeCount):]
	decoded := command.Command{Writes: make([]command.Write, len(keys))}
	for index, key := range keys {
		decoded.Writes[index] = readPlainWrite(&reader, key)
	}
	for range reader.ReadCount() {
		encoded := reader.ReadBounded(2*uint64(len(keys)) + 1)
		condition := command.Condition{Version: base.Version(encoded % 2)} // An export tells only whether it is zero.
		if reference := encoded / 2; reference == 0 {
			condition.Key = reader.ReadBytes()
		} else {
			condition.Key = keys[reference-1]
		}
		decoded.Conditions = append(decoded.Conditions, condition)
	}
	if reader.Finish() != nil {
		return nil, schema.MakeRecordError([]byte{byte(schema.KindChanges)})
	}
	transaction := exportCommand(&decoded, request.Result.Version)
	if len(request.RequestID) > 0 {
		transaction.Requests = []command.RequestRecord{request}
	}
	return transaction, nil
}

func readPlainWrite(reader *codec.Reader, key []byte) command.Write {
	flags := reader.ReadBounded(plainDeleteBit | plainValueBit | plainExpiryBit)
	write := command.Write{Key: key, Delete: flags&plainDeleteBit != 0}
	if flags&plainValueBit != 0 {
		write.Value = reader.ReadBytes()
	}
	if flags&plainExpiryBit != 0 {
		write.Expiry = command.ReadExpiry(reader)
	}
	return write
}
