package kv

import (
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

func (r *shardRecord) makeEngineKey(lossKey []byte) []byte {
	return recordloss.MakeEngineKey(r.Shard, r.keyspace, lossKey)
}

func (r *shardRecord) makeEngineRange(lost engine.KeyRange) engine.KeyRange {
	return recordloss.MakeEngineRange(r.Shard, r.keyspace, lost)
}
