package recordloss

import (
	"bytes"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// Record is a stored record whose Key is like a bound of a Loss.
type Record struct{ Key, Value []byte }

// AppendRecords appends the input of ReadRecords.
func AppendRecords(buffer []byte, records []Record) []byte {
	for _, record := range records {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, record.Key), record.Value)
	}
	return buffer
}

// ReadRecords reads the rest of reader.
func ReadRecords(reader *codec.Reader) (records []Record) {
	for reader.GetRemaining() > 0 {
		record := Record{Key: reader.ReadBytes(), Value: reader.ReadBytes()}
		if len(record.Key) == 0 || !slices.Contains(Kinds[:], schema.Kind(record.Key[0])) {
			reader.Fail()
		}
		records = append(records, record)
	}
	return records
}

// MakeEngineKey returns the key that a bound of a Loss has in keyspace of shard.
func MakeEngineKey(shard base.ShardID, keyspace schema.KeyspaceID, lossKey []byte) []byte {
	return append(schema.AppendKeyspacePrefix(nil, schema.Kind(lossKey[0]), shard, keyspace), lossKey[1:]...)
}

// MakeEngineRange is MakeEngineKey for a range of a Loss.
func MakeEngineRange(shard base.ShardID, keyspace schema.KeyspaceID, lost engine.KeyRange) engine.KeyRange {
	start := MakeEngineKey(shard, keyspace, lost.Start)
	if lost.End[0] != lost.Start[0] {
		return engine.KeyRange{Start: start, End: schema.MakePrefixEnd(start[:schema.KeyspacePrefixSize])}
	}
	return engine.KeyRange{Start: start, End: MakeEngineKey(shard, keyspace, lost.End)}
}

// ComputeRangeLoss returns the records that keyspace of shard has within the engine's keys.
func ComputeRangeLoss(shard base.ShardID, keyspace schema.KeyspaceID, keys engine.KeyRange) (loss Loss) {
	for _, kind := range Kinds {
		prefix := schema.AppendKeyspacePrefix(nil, kind, shard, keyspace)
		if !keys.Overlaps(engine.KeyRange{Start: prefix, End: schema.MakePrefixEnd(prefix)}) {
			continue
		}
		lost := engine.KeyRange{Start: MakeKey(kind, nil), End: MakeKey(kind+1, nil)}
		if suffix, isInside := bytes.CutPrefix(keys.Start, prefix); isInside {
			lost.Start = MakeKey(kind, suffix)
		}
		if suffix, isInside := bytes.CutPrefix(keys.End, prefix); isInside {
			lost.End = MakeKey(kind, suffix)
		}
		loss = append(loss, lost)
	}
	return loss
}
