package kv

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// evaluateAdditions replaces each addition of b.command by the put of its sum, so that history, snapshots and backups
// see an ordinary write. It changes no key. The Result has StatusApplied and the sums, or describes the first failure.
// It also fills b.expiries, b.sumOrigins and b.additions. version is that of the command.
func (b *Batch) evaluateAdditions(handle *shardHandle, version base.Version) (command.Result, error) {
	sums, keys := make([]int64, 0, 4), makeKeyIndex(&b.command)
	b.expiries, b.sumOrigins, b.additions = b.expiries[:0], b.sumOrigins[:0], b.additions[:0]
	for index := range b.command.Writes {
		write := &b.command.Writes[index]
		b.expiries = append(b.expiries, handle.clock.expiry.computeDeadline(write.Expiry, b.command.Stamp))
		if b.sumOrigins, b.additions = append(b.sumOrigins, command.SumOrigin{}), append(b.additions, write.Add); write.Add == nil {
			continue
		}
		counter, err := b.readCounterAfter(handle, keys.findPreviousWrite(index), write.Key, version)
		current, isInteger := command.ParseCounter(counter.Body)
		if err != nil || !isInteger {
			return command.Result{Status: command.StatusNotInteger, FailedCondition: index}, err
		}
		sum, status := write.Add.ComputeSum(current)
		if status != command.StatusApplied {
			return command.Result{Status: status, FailedCondition: index, Counters: command.MakeCounters(current)}, nil
		}
		if !write.Expiry.IsSet() {
			b.expiries[index] = counter.Expiry
		}
		switch {
		case handle.reapplyState == nil: // Only a dropped transaction needs the origin.
		case keys.hasCondition(write.Key): // The client has relied on the counter, so no dropped addition may precede this one.
			b.sumOrigins[index] = command.SumOrigin{Version: version}
		default:
			b.sumOrigins[index] = counter.ComputeSumOrigin(version)
		}
		write.SetCounter(sum)
		sums = append(sums, sum)
	}
	return command.Result{Status: command.StatusApplied, Counters: command.MakeCounters(sums...)}, nil
}

// readCounterAfter returns the value of key after the write of b.command at previous, which has no addition and is not
// performed yet. With a negative index it returns the stored value.
func (b *Batch) readCounterAfter(handle *shardHandle, previous int, key []byte, version base.Version) (schema.Value, error) {
	switch {
	case previous < 0:
		return b.readCounter(handle, key)
	case b.command.Writes[previous].Delete:
		return absentCounter, nil
	default:
		return schema.Value{Version: version, Expiry: b.expiries[previous], SumOrigin: b.sumOrigins[previous], Body: b.command.Writes[previous].Value}, nil
	}
}

// readCounter omits the body of a large value, which is no integer either way.
func (b *Batch) readCounter(handle *shardHandle, key []byte) (schema.Value, error) {
	if header, isLarge, err := b.readHeaderAndSize(handle, key); isLarge || err != nil {
		return header, err
	}
	stored, err := b.readData(handle, key)
	if err != nil || len(stored) == 0 {
		return absentCounter, err
	}
	return schema.DecodeValue(b.key, stored)
}

var absentCounter = schema.Value{Body: []byte("0")}

// maxSearchedKeyCount is the number of keys up to which a keyIndex searches the command itself.
const maxSearchedKeyCount = 32

// keyIndex finds the other uses of a key in one command.
type keyIndex struct {
	command *command.Command
	// previousWrites is parallel to the writes. It and hasConditionByKey are nil for a small command.
	previousWrites    []int
	hasConditionByKey map[string]bool
}

func makeKeyIndex(c *command.Command) keyIndex {
	keys := keyIndex{command: c}
	if len(c.Writes)+len(c.Conditions) <= maxSearchedKeyCount || c.CountAdditions() == 0 {
		return keys
	}
	keys.hasConditionByKey = map[string]bool{}
	for _, condition := range c.Conditions {
		keys.hasConditionByKey[string(condition.Key)] = true
	}
	endByKey := make(map[string]int, len(c.Writes))
	for index := range c.Writes {
		key := string(c.Writes[index].Key)
		keys.previousWrites, endByKey[key] = append(keys.previousWrites, endByKey[key]-1), index+1
	}
	return keys
}

// findPreviousWrite returns the index of the last earlier write with the key of that at index, or -1.
func (k *keyIndex) findPreviousWrite(index int) int {
	if k.previousWrites != nil {
		return k.previousWrites[index]
	}
	previous := index - 1
	for previous >= 0 && !bytes.Equal(k.command.Writes[previous].Key, k.command.Writes[index].Key) {
		previous--
	}
	return previous
}

func (k *keyIndex) hasCondition(key []byte) bool {
	if k.hasConditionByKey != nil {
		return k.hasConditionByKey[string(key)]
	}
	return slices.ContainsFunc(k.command.Conditions, func(condition command.Condition) bool { return bytes.Equal(condition.Key, key) })
}

// appendSumCount ends a schema.KindNoEffect record with one byte. A count that exceeds it precedes a zero byte, as a word.
func appendSumCount(buffer []byte, count int) []byte {
	if count > math.MaxUint8 {
		return append(codec.AppendUint64(buffer, uint64(count)), 0)
	}
	return append(buffer, byte(count))
}

// cutSumCount is the inverse of appendSumCount.
func cutSumCount(record []byte) (rest []byte, count int) {
	rest, count = record[:len(record)-1], int(record[len(record)-1])
	if end := len(rest) - wordSize; count == 0 && end >= 0 {
		return rest[:end], int(binary.LittleEndian.Uint32(rest[end:]))
	}
	return rest, count
}
