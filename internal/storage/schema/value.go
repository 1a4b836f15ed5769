package schema

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/engine"
)

const (
	// hasEpochBit is set in a stored version that an epoch follows. Values of the first release have none.
	hasEpochBit base.Version = 1 << 63
	// expiryMarker replaces that epoch, which is otherwise positive, if an Expiry and the real epoch follow. A zero in place
	// of that Expiry precedes a SumOrigin.
	expiryMarker = 0
)

// Value is the value of a KindData or KindUndo key.
type Value struct {
	Version base.Version
	// Epoch is that of the entry that wrote the value.
	Epoch  base.Epoch
	Expiry Expiry
	// SumOrigin is stored only without an Expiry.
	SumOrigin command.SumOrigin
	Body      []byte
}

// ComputeSumOrigin returns that of an addition with version to v, which is the zero value for an absent key.
func (v *Value) ComputeSumOrigin(version base.Version) command.SumOrigin {
	switch {
	case v.Version == 0:
		return command.SumOrigin{Version: version, WasAbsent: true}
	case v.SumOrigin.Version == 0:
		return command.SumOrigin{Version: v.Version}
	default:
		return v.SumOrigin
	}
}

// AppendValueHeader appends the part of a Value that precedes its body.
func AppendValueHeader(buffer []byte, value *Value) []byte {
	if value.Epoch == 0 && value.Expiry.Deadline == 0 && value.SumOrigin.Version == 0 {
		return codec.AppendUint64(buffer, value.Version)
	}
	if buffer = codec.AppendUint64(buffer, value.Version|hasEpochBit); value.Expiry.Deadline != 0 {
		buffer = value.Expiry.appendTo(append(buffer, expiryMarker))
	} else if origin := value.SumOrigin; origin.Version != 0 {
		buffer = codec.AppendBool(codec.AppendUvarint(append(buffer, expiryMarker, 0), origin.Version), origin.WasAbsent)
	}
	return codec.AppendUvarint(buffer, value.Epoch)
}

// DecodeValue returns a value that aliases stored. The error names key.
func DecodeValue(key, stored []byte) (value Value, err error) {
	reader := codec.MakeReader(stored)
	value.Version = base.Version(reader.ReadUint64())
	if value.Version&hasEpochBit != 0 {
		value.Version, value.Epoch = value.Version&^hasEpochBit, base.ReadEpoch(&reader)
		if value.Epoch == expiryMarker {
			if value.Expiry = ReadExpiry(&reader); value.Expiry.Deadline == 0 {
				value.Expiry, value.SumOrigin = Expiry{}, command.SumOrigin{Version: base.Version(value.Expiry.ExpiresAt), WasAbsent: reader.ReadBool()}
			}
			value.Epoch = base.ReadEpoch(&reader)
		}
	}
	if reader.GetError() != nil {
		return Value{}, MakeRecordError(key)
	}
	value.Body = stored[len(stored)-reader.GetRemaining():]
	return value, nil
}

// DecodeHeader returns a value without its body, or the zero value for an absent key.
func DecodeHeader(key []byte, record engine.Record) (value Value, err error) {
	if record.Exists() {
		value, err = DecodeValue(key, record.GetHead())
	}
	value.Body = nil
	return value, err
}

// Expiry is the zero value for a permanent key.
type Expiry struct {
	// Deadline is a reading of the expiryClock. ExpiresAt is in Unix milliseconds, and only reported.
	Deadline, ExpiresAt int64
}

func (e Expiry) appendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(buffer, e.Deadline), e.ExpiresAt)
}

func ReadExpiry(reader *codec.Reader) Expiry {
	return Expiry{int64(reader.ReadUvarint()), int64(reader.ReadUvarint())}
}
