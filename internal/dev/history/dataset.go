package history

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
)

// KeyClass is a family of keys.
type KeyClass uint8

// The classes. ClassDebit, ClassCredit and ClassOutbox have their account as their tag, so they share a shard.
const (
	ClassPayment KeyClass = iota
	ClassAccount
	ClassHot
	ClassShard
	ClassDebit
	ClassCredit
	ClassOutbox
	// ClassRecord has a pseudorandom 128-bit ID in place of its serial number.
	ClassRecord
	// ClassBalance holds a counter, which only KindAdd writes.
	ClassBalance
	classCount
)

var classNames = [classCount]string{
	"payment", "account", "hot", "shard", "debit", "credit", "outbox", "record", "balance",
}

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
	// MaxValueSize, unless zero, makes ValueSize the minimum of a distribution (see computeValueSize).
	MaxValueSize int
	// Compressible values are one quarter random bytes and three quarters repeated text.
	Compressible bool
	// RecordTTL, unless zero, is the ttl of each put of ClassRecord.
	RecordTTL time.Duration
}

// AppendKey appends the key that id stands for.
func (d *Dataset) AppendKey(buffer []byte, id KeyID) []byte {
	buffer = append(strconv.AppendUint(append(buffer, "bench/"...), d.RunID, 36), '/')
	class := id.GetClass()
	if class >= ClassDebit && class <= ClassOutbox {
		buffer = append(strconv.AppendUint(append(buffer, '{'), id.GetAccount(), 10), "}/"...)
	}
	buffer = append(buffer, classNames[class]...)
	switch class {
	case ClassAccount:
		return appendSortableNumber(buffer, id.GetAccount())
	case ClassPayment, ClassShard, ClassOutbox:
		return appendSortableNumber(buffer, id.getSerial())
	case ClassRecord:
		return appendRandomID(append(buffer, '/'), id.getSerial())
	default:
		return buffer
	}
}

// appendRandomID appends 32 hexadecimal digits that depend only on serial.
func appendRandomID(buffer []byte, serial uint64) []byte {
	var random rand.PCG
	random.Seed(serial, serial)
	var id [16]byte
	binary.BigEndian.PutUint64(id[:], random.Uint64())
	binary.BigEndian.PutUint64(id[8:], random.Uint64())
	return hex.AppendEncode(buffer, id[:])
}

// GetMaxValueSize returns the size of the largest value.
func (d *Dataset) GetMaxValueSize() int { return max(d.ValueSize, d.MaxValueSize) }

// computeValueSize scales the range of sizes by the sixth power of a uniform fraction. Most values are
// therefore small, and the mean is one seventh of the range above ValueSize.
func (d *Dataset) computeValueSize(write WriteID) int {
	var random rand.PCG
	random.Seed(d.RunID, uint64(write))
	fraction, extraSize := random.Uint64()>>32, uint64(d.GetMaxValueSize()-d.ValueSize)
	for range 6 {
		extraSize = extraSize * fraction >> 32
	}
	return d.ValueSize + int(extraSize)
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
	start, size := len(buffer), d.computeValueSize(write)
	end, randomEnd := start+size, start+size
	if d.Compressible {
		randomEnd = start + max(MinValueSize, size/4)
	}
	buffer = binary.LittleEndian.AppendUint64(slices.Grow(buffer, size+len(compressibleText)), uint64(write))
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
	if len(value) < d.ValueSize {
		return CorruptValue
	}
	write := WriteID(binary.LittleEndian.Uint64(value))
	var buffer [1024]byte
	if write == 0 || !bytes.Equal(value, d.AppendValue(buffer[:0], key, write)) {
		return CorruptValue
	}
	return write
}
