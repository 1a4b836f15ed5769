package history

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"
)

// KeyClass is a family of keys.
type KeyClass uint8

// The classes. The last three have their account as their tag, so they share a shard.
const (
	ClassPayment KeyClass = iota
	ClassAccount
	ClassHot
	ClassShard
	ClassDebit
	ClassCredit
	ClassOutbox
	classCount
)

var classNames = [classCount]string{"payment", "account", "hot", "shard", "debit", "credit", "outbox"}

const (
	serialBitCount  = 36
	accountBitCount = 24
	// MaxAccountCount is the number of accounts that a KeyID can distinguish.
	MaxAccountCount = 1 << accountBitCount
	// MinValueSize is the size of the WriteID at the start of every value.
	MinValueSize = 8
)

// KeyID is the compact form of a key: its class, an account and a serial number.
type KeyID uint64

// MakeKeyID combines a class, an account below MaxAccountCount and a serial number below 2^36.
func MakeKeyID(class KeyClass, account, serial uint64) KeyID {
	return KeyID(uint64(class)<<(accountBitCount+serialBitCount) | account<<serialBitCount | serial)
}

// GetClass returns the key's class.
func (k KeyID) GetClass() KeyClass { return KeyClass(k >> (accountBitCount + serialBitCount)) }

// GetAccount returns the key's account.
func (k KeyID) GetAccount() uint64 { return uint64(k) >> serialBitCount % MaxAccountCount }

func (k KeyID) getSerial() uint64 { return uint64(k) % (1 << serialBitCount) }

// Dataset derives the keys and values of a run from their IDs, so a History stores neither.
type Dataset struct {
	// RunID is part of every key. Each run has its own, so all of its keys start absent.
	RunID     uint64
	ValueSize int
	// Compressible values are one quarter random bytes and three quarters repeated text.
	Compressible bool
}

// AppendKey appends the key that id stands for.
func (d *Dataset) AppendKey(buffer []byte, id KeyID) []byte {
	buffer = append(strconv.AppendUint(append(buffer, "bench/"...), d.RunID, 36), '/')
	class := id.GetClass()
	if class >= ClassDebit {
		buffer = append(strconv.AppendUint(append(buffer, '{'), id.GetAccount(), 10), "}/"...)
	}
	buffer = append(buffer, classNames[class]...)
	switch class {
	case ClassAccount:
		return appendSortableNumber(buffer, id.GetAccount())
	case ClassPayment, ClassShard, ClassOutbox:
		return appendSortableNumber(buffer, id.getSerial())
	default:
		return buffer
	}
}

// appendSortableNumber appends a slash and 11 decimal digits.
func appendSortableNumber(buffer []byte, number uint64) []byte {
	start := len(buffer)
	buffer = strconv.AppendUint(buffer, 1e11+number, 10)
	buffer[start] = '/'
	return buffer
}

const compressibleText = `{"scheme":"instant","currency":"EUR","status":"settled","charges":"shared"}`

// AppendValue appends the value that a write stores in a key. Every value of a run is different.
func (d *Dataset) AppendValue(buffer []byte, key KeyID, write WriteID) []byte {
	start := len(buffer)
	end, randomEnd := start+d.ValueSize, start+d.ValueSize
	if d.Compressible {
		randomEnd = start + max(MinValueSize, d.ValueSize/4)
	}
	buffer = binary.LittleEndian.AppendUint64(slices.Grow(buffer, d.ValueSize+len(compressibleText)), uint64(write))
	var random rand.PCG
	random.Seed(d.RunID^uint64(key), uint64(write))
	for len(buffer) < randomEnd {
		buffer = binary.LittleEndian.AppendUint64(buffer, random.Uint64())
	}
	for len(buffer) < end {
		buffer = append(buffer, compressibleText...)
	}
	return buffer[:end]
}

// IdentifyValue returns the write that stores exactly this value in key, or CorruptValue.
func (d *Dataset) IdentifyValue(key KeyID, value []byte) WriteID {
	if len(value) != d.ValueSize {
		return CorruptValue
	}
	write := WriteID(binary.LittleEndian.Uint64(value))
	var buffer [1024]byte
	if write == 0 || !bytes.Equal(value, d.AppendValue(buffer[:0], key, write)) {
		return CorruptValue
	}
	return write
}
