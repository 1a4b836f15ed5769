package kv

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// After a restore or a revert, one request ID can have several records: a removed write is executed again, and a later
// revert may bring the first execution back. No record is ever replaced, so an incremental backup and an undo can select
// records by their epoch alone.
//
// The records of one ID in one period occupy consecutive slots, from zero. The command.Rewinds of a shard are the
// records of the empty ID, which no client can use.

// makeSlotID returns what follows the period in the engine key. That is requestID itself for its first slot. Any other
// is longer than every request ID: the padded ID, its size and the slot.
func makeSlotID(requestID []byte, slot uint32) []byte {
	if slot == 0 && len(requestID) > 0 {
		return requestID
	}
	return appendSlotID(make([]byte, 0, paddedSlotIDSize), requestID, slot)
}

// appendSlotID appends the result of makeSlotID.
func appendSlotID(buffer, requestID []byte, slot uint32) []byte {
	if buffer = append(buffer, requestID...); slot == 0 && len(requestID) > 0 {
		return buffer
	}
	padded := append(buffer, make([]byte, command.MaxRequestIDSize-len(requestID))...)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(padded, uint16(len(requestID))), slot)
}

const paddedSlotIDSize = command.MaxRequestIDSize + 2 + 4

// trimSlotID returns the request ID of a result of makeSlotID.
func trimSlotID(slotID []byte) []byte {
	if len(slotID) != paddedSlotIDSize {
		return slotID
	}
	return slotID[:min(binary.BigEndian.Uint16(slotID[command.MaxRequestIDSize:]), command.MaxRequestIDSize)]
}

// decodeSlot returns a record that aliases neither argument.
func decodeSlot(slotID, value []byte) (command.RequestRecord, error) {
	stored, err := decodeRequestRecord(value)
	record := command.RequestRecord{
		RequestID: bytes.Clone(trimSlotID(slotID)), Fingerprint: stored.fingerprint, Result: stored.result, Epoch: stored.epoch,
	}
	if err == nil {
		err = record.DecodeAnnotation([]byte(stored.annotation))
	}
	return record, err
}

// listSlots returns the records of requestID, oldest first, and its first free slot in the current period.
func (b *Batch) listSlots(handle *shardHandle, requestID []byte) (records []command.RequestRecord, freeSlot uint32, err error) {
	for distance := periodCount - 1; distance >= 0; distance-- {
		earlierCount := len(records)
		if records, err = b.appendPeriodSlots(records, handle, requestID, distance); err != nil {
			return nil, 0, err
		}
		freeSlot = uint32(len(records) - earlierCount)
	}
	return records, freeSlot, nil
}

// appendPeriodSlots appends the records of requestID in the period that is distance before the current one.
func (b *Batch) appendPeriodSlots(records []command.RequestRecord, handle *shardHandle, requestID []byte, distance int) ([]command.RequestRecord, error) {
	for slot := uint32(0); ; slot++ {
		slotID := makeSlotID(requestID, slot)
		if !handle.filters[distance].mayContain(xxhash.Sum64(slotID)) {
			return records, nil
		}
		b.key = append(schema.AppendPeriodPrefix(b.key[:0], handle.Shard, handle.keyspace, handle.clock.period-uint32(distance)), slotID...)
		value, err := b.readValue(b.key)
		if err != nil || len(value) == 0 {
			return records, err
		}
		record, err := decodeSlot(slotID, value)
		if err != nil {
			return nil, schema.MakeRecordError(b.key)
		}
		records = append(records, record)
	}
}

// listPeriodSlotsOfRecords returns the result of appendPeriodSlots for the ID of each of records. Its lookups share the
// reads of their blocks, because a backup has its IDs in order.
func (b *Batch) listPeriodSlotsOfRecords(handle *shardHandle, records []command.RequestRecord, distance int) ([][]command.RequestRecord, error) {
	p, prefix := &b.prefetch, schema.AppendPeriodPrefix(nil, handle.Shard, handle.keyspace, handle.clock.period-uint32(distance))
	slots, pending := make([][]command.RequestRecord, len(records)), make([]int, len(records))
	for index := range pending {
		pending[index] = index
	}
	for slot := uint32(0); len(pending) > 0; slot++ {
		p.keys, p.keyData = p.keys[:0], p.keyData[:0]
		pending = slices.DeleteFunc(pending, func(index int) bool {
			start := len(p.keyData)
			p.keyData = appendSlotID(append(p.keyData, prefix...), records[index].RequestID, slot)
			isAbsent := !handle.filters[distance].mayContain(xxhash.Sum64(p.keyData[start+len(prefix):]))
			if isAbsent {
				p.keyData = p.keyData[:start]
			} else {
				p.keys = append(p.keys, p.keyData[start:])
			}
			return isAbsent
		})
		b.lastLookup.isValid = false
		b.knownRecords.Reset()
		b.store.engine.CollectRecords(p.keys, &b.knownRecords)
		for keyIndex, key := range p.keys {
			value, err := b.readValue(key)
			if err != nil {
				return nil, err
			} else if len(value) == 0 {
				continue
			}
			record, err := decodeSlot(key[len(prefix):], value)
			if err != nil {
				return nil, schema.MakeRecordError(key)
			}
			slots[pending[keyIndex]] = append(slots[pending[keyIndex]], record)
		}
		pending = slices.DeleteFunc(pending, func(index int) bool { return len(slots[index]) == int(slot) })
	}
	return slots, nil
}

// storeSlot stores record in the current period and epoch.
func (b *Batch) storeSlot(handle *shardHandle, slot uint32, record *command.RequestRecord) {
	slotID := makeSlotID(record.RequestID, slot)
	b.recordRequest(handle, slotID, xxhash.Sum64(slotID), requestRecord{
		fingerprint: record.Fingerprint, result: record.Result, epoch: b.epoch, annotation: string(record.EncodeAnnotation()),
	})
}

// ListRewinds returns the remembered rewinds that were applied before epoch.
func (s *Image) ListRewinds(epoch base.Epoch) (command.Rewinds, error) {
	var records []command.RequestRecord
	for period, newest := s.GetRequestPeriods(); period <= newest; period++ {
		prefix := schema.AppendPeriodPrefix(nil, s.record.Shard, s.record.keyspace, period)
		start, end := slices.Concat(prefix, makeSlotID(nil, 0)), slices.Concat(prefix, makeSlotID(nil, math.MaxUint32))
		err := engine.ScanValues(s.view, start, end, func(key, value []byte) (bool, error) {
			record, err := decodeSlot(key[len(prefix):], value)
			if err != nil {
				return false, schema.MakeRecordError(key)
			}
			if record.Epoch < epoch {
				records = append(records, record)
			}
			return true, nil
		})
		if err != nil {
			return nil, s.damage.observeError(s.record.Shard, err)
		}
	}
	return command.CollectRewinds(records), nil
}

// repeatRequest applies b.command, whose request ID the shard remembers. It executes the command only if a restore or a
// revert has removed all its earlier writes.
func (b *Batch) repeatRequest(handle *shardHandle, fingerprint uint64, version base.Version) (command.Result, error) {
	records, freeSlot, err := b.listSlots(handle, b.command.RequestID)
	if err != nil {
		return command.Result{}, err
	}
	rewinds, _, err := b.listSlots(handle, nil)
	if err != nil {
		return command.Result{}, err
	}
	if result, isDecided := command.CollectRewinds(rewinds).DecideRetry(records, fingerprint, b.command.Writes); isDecided {
		return result, nil
	}
	if lost := handle.clock.lost; lost.containsSlot(b.command.RequestID) || lost.containsSlot(makeSlotID(b.command.RequestID, 1)) {
		return command.Result{Status: command.StatusPartlyReverted}, nil // The record of a later execution may be lost.
	}
	result, err := b.executeCommand(handle, version)
	if err == nil && b.command.ReplayOnly == nil {
		b.storeSlot(handle, freeSlot, &command.RequestRecord{RequestID: b.command.RequestID, Fingerprint: fingerprint, Result: result})
	}
	return result, err
}
