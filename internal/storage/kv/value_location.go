package kv

import (
	"encoding/binary"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// valueLocation describes a value without reading its body. The zero value stands for an absent key.
type valueLocation struct {
	schema.Value
	size int
	// replacedEpoch is that of the schema.KindUndo record, or zero for a current value.
	replacedEpoch base.Epoch
	// isIntermediate is set if the epoch of the value has replaced it. Only a replica with the same kind of history has its record.
	isIntermediate bool
}

func makeValueLocation(key []byte, record engine.Record) (valueLocation, error) {
	header, err := schema.DecodeHeader(key, record)
	if err != nil || !record.Exists() {
		return valueLocation{}, err
	}
	location := valueLocation{Value: header, size: record.GetValueSize()}
	if schema.Kind(key[0]) == schema.KindUndo {
		location.replacedEpoch = base.Epoch(binary.BigEndian.Uint64(key[len(key)-schema.EpochSize:]))
	}
	return location, nil
}

// locateValue is getValue without the body.
func (p pastReader) locateValue(userKey []byte) (valueLocation, error) {
	key := p.record.appendDataKey(nil, userKey)
	record, err := p.reader.GetRecord(key, nil)
	if err != nil {
		return valueLocation{}, err
	}
	current, err := makeValueLocation(key, record)
	if err != nil || p.isCurrent() || record.Exists() && current.Epoch < p.epoch {
		return current, err
	}
	return p.locateReplacedValue(userKey)
}

// locateReplacedValue is locateValue for a key that has changed since p.epoch.
func (p pastReader) locateReplacedValue(userKey []byte) (location valueLocation, _ error) {
	// Only the first value that was replaced in p.epoch or later can be old enough.
	start := schema.AppendUndoKey(nil, p.record.Shard, p.record.keyspace, userKey, p.epoch)
	end := schema.AppendUndoKey(nil, p.record.Shard, p.record.keyspace, userKey, base.MaxEpoch)
	err := engine.ScanUntilError(p.reader, start, end, func(cursor engine.Cursor) (bool, error) {
		replaced, err := makeValueLocation(cursor.GetKey(), cursor.GetRecord())
		if replaced.Epoch < p.epoch {
			location = replaced
		}
		return false, err
	})
	return location, err
}
