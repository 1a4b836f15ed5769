package feedlog

import (
	"math"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/feed"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// The key of a record ends with its feed.Position, and its value is the metadata of the item, followed by the written value.
// Metadata above maxHeaderSize follows the position instead, because the engine has no longer header for a value in the log.
const maxHeaderSize = math.MaxUint8

// Keyspace locates the records of one replica.
type Keyspace struct {
	Shard base.ShardID
	ID    schema.KeyspaceID
}

func (k Keyspace) appendPrefix(buffer []byte) []byte {
	return schema.AppendKeyspacePrefix(buffer, schema.KindFeed, k.Shard, k.ID)
}

func (k Keyspace) appendKey(buffer []byte, position feed.Position) []byte {
	return position.AppendTo(k.appendPrefix(buffer))
}

// DeleteItems deletes the items of the entries from firstEpoch on.
func (k Keyspace) DeleteItems(writes engine.Writer, firstEpoch base.Epoch) {
	writes.DeleteRange(k.appendKey(nil, feed.Position{Epoch: firstEpoch}), schema.MakePrefixEnd(k.appendPrefix(nil)))
}

// decodeRecord takes the part of a key after the keyspace, and at least the header of its value. It sets all of item but the
// written value, which starts at valueOffset.
func decodeRecord(suffix, head []byte, item *feed.Item) (position feed.Position, valueOffset int, isValid bool) {
	reader := codec.MakeReader(suffix)
	if position = feed.ReadPosition(&reader); reader.GetError() != nil || reader.GetRemaining() > 0 {
		item.ReadMetadata(&reader)
		return position, 0, reader.Finish() == nil
	}
	reader = codec.MakeReader(head)
	item.ReadMetadata(&reader)
	return position, len(head) - reader.GetRemaining(), reader.GetError() == nil
}

// FindWrittenValue returns the part of a stored value that the engine may keep outside its index. suffix follows the keyspace.
func FindWrittenValue(suffix, value []byte) (written []byte, isValid bool) {
	_, offset, isValid := decodeRecord(suffix, value, &feed.Item{})
	if !isValid || offset > maxHeaderSize {
		return nil, false
	}
	return value[offset:], true
}
