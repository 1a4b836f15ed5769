package kv

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/engine"
)

const (
	// hasEpochBit is set in a stored version that an epoch follows. Values of the first release have none.
	hasEpochBit base.Version = 1 << 63
	// expiryMarker replaces that epoch, which is otherwise positive, if a storedExpiry and the real epoch follow.
	expiryMarker = 0
)

// storedValue is the value of a kindData or kindUndo key.
type storedValue struct {
	version base.Version
	// epoch is that of the entry that wrote the value.
	epoch  base.Epoch
	expiry storedExpiry
	body   []byte
}

// appendValueHeader appends the part of a storedValue that precedes its body.
func appendValueHeader(buffer []byte, value *storedValue) []byte {
	if value.epoch == 0 && value.expiry.deadline == 0 {
		return codec.AppendUint64(buffer, value.version)
	}
	if buffer = codec.AppendUint64(buffer, value.version|hasEpochBit); value.expiry.deadline != 0 {
		buffer = value.expiry.appendTo(append(buffer, expiryMarker))
	}
	return codec.AppendUvarint(buffer, value.epoch)
}

// makeItem returns an item that aliases key and value.
func (r *shardRecord) makeItem(key []byte, value storedValue) command.Item {
	return command.Item{Key: key, Value: value.body, Version: value.version, Expiry: r.clock.expiry.describeExpiry(value.expiry)}
}

// decodeValue returns a value that aliases stored. The error names key.
func decodeValue(key, stored []byte) (value storedValue, err error) {
	reader := codec.MakeReader(stored)
	value.version = base.Version(reader.ReadUint64())
	if value.version&hasEpochBit != 0 {
		value.version, value.epoch = value.version&^hasEpochBit, base.ReadEpoch(&reader)
		if value.epoch == expiryMarker {
			value.expiry, value.epoch = readStoredExpiry(&reader), base.ReadEpoch(&reader)
		}
	}
	if reader.GetError() != nil {
		return storedValue{}, makeRecordError(key)
	}
	value.body = stored[len(stored)-reader.GetRemaining():]
	return value, nil
}

// decodeHeader returns a value without its body, or the zero value for an absent key.
func decodeHeader(key []byte, record engine.Record) (value storedValue, err error) {
	if record.Exists() {
		value, err = decodeValue(key, record.GetHead())
	}
	value.body = nil
	return value, err
}
