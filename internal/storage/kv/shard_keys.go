package kv

import (
	"bytes"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
)

func (r *shardRecord) appendNamespacePrefix(buffer []byte, space schema.Namespace) []byte {
	return append(schema.AppendKeyspacePrefix(buffer, schema.KindInternal, r.Shard, r.keyspace), byte(space))
}

func (r *shardRecord) appendDataKey(buffer, userKey []byte) []byte {
	return append(schema.AppendKeyspacePrefix(buffer, schema.KindData, r.Shard, r.keyspace), userKey...)
}

// makeItem returns an item that aliases key and value.
func (r *shardRecord) makeItem(key []byte, value schema.Value) command.Item {
	return command.Item{Key: key, Value: value.Body, Version: value.Version, Expiry: r.clock.expiry.describeExpiry(value.Expiry)}
}

// makeEngineKey returns the key that a bound of a Loss has on this replica.
func (r *shardRecord) makeEngineKey(lossKey []byte) []byte {
	return append(schema.AppendKeyspacePrefix(nil, schema.Kind(lossKey[0]), r.Shard, r.keyspace), lossKey[1:]...)
}

func (r *shardRecord) makeEngineRange(lost engine.KeyRange) engine.KeyRange {
	start := r.makeEngineKey(lost.Start)
	if lost.End[0] != lost.Start[0] {
		return engine.KeyRange{Start: start, End: schema.MakePrefixEnd(start[:schema.KeyspacePrefixSize])}
	}
	return engine.KeyRange{Start: start, End: r.makeEngineKey(lost.End)}
}

// computeRangeLoss returns the records that keyspace of the shard has within the engine's keys.
func (r *shardRecord) computeRangeLoss(keyspace schema.KeyspaceID, keys engine.KeyRange) (loss recordloss.Loss) {
	for _, kind := range recordloss.Kinds {
		prefix := schema.AppendKeyspacePrefix(nil, kind, r.Shard, keyspace)
		if !overlapsPrefix(keys, prefix) {
			continue
		}
		lost := engine.KeyRange{Start: recordloss.MakeKey(kind, nil), End: recordloss.MakeKey(kind+1, nil)}
		if suffix, isInside := bytes.CutPrefix(keys.Start, prefix); isInside {
			lost.Start = recordloss.MakeKey(kind, suffix)
		}
		if suffix, isInside := bytes.CutPrefix(keys.End, prefix); isInside {
			lost.End = recordloss.MakeKey(kind, suffix)
		}
		loss = append(loss, lost)
	}
	return loss
}
