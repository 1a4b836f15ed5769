package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// keyKind is the first byte of an engine key. Integers in keys are big-endian.
type keyKind byte

const (
	// kindArchive is followed by the shard and the last index of a run of entries.
	kindArchive keyKind = 'a'
	// kindChanges is followed by the shard, the keyspace, and the epoch and log index of the last change in the value.
	kindChanges keyKind = 'c'
	// kindData is followed by the shard, the keyspace and the user's key. The value is a storedValue.
	kindData keyKind = 'd'
	// kindExpiry is followed by the shard, the keyspace, a deadline and the user's key. The value is empty.
	kindExpiry keyKind = 'e'
	// kindInstall is followed by the shard and a keyspace that holds an incomplete image.
	kindInstall keyKind = 'i'
	// kindMetadata is the key of the storeRecord.
	kindMetadata keyKind = 'm'
	// kindNoEffect is followed by the shard and the index of a command. The value is empty if that wrote nothing, and
	// otherwise has the sums of its additions. Any other command has no record.
	kindNoEffect keyKind = 'n'
	// kindInstalledPart is followed by the shard, the index of an entry and a suffix. Two such records hold an InstalledPart.
	kindInstalledPart keyKind = 'p'
	// kindRequest is followed by the shard, the keyspace, the period and the request ID. The value is a requestRecord.
	kindRequest keyKind = 'r'
	// kindShard is followed by the shard. The value is a shardRecord.
	kindShard keyKind = 's'
	// kindUndo is followed by the shard, the keyspace, the user's escaped key, keyTerminator and the epoch in which the
	// storedValue was replaced.
	kindUndo keyKind = 'u'
	// kindInternal is followed by the shard, the keyspace and a namespace, which defines the rest of the key and the value.
	// These records are replicated like kindData, and exist from version.V5 on.
	kindInternal keyKind = 'x'
	// kindRemoved is followed by the shard, the keyspace, a generation, the index of a part and the index of a record in it.
	// The value is a storedValue that a consistent promotion has removed. These records exist from version.V5 on.
	kindRemoved keyKind = 'z'
)

// namespace divides the kindInternal records.
type namespace byte

const (
	// namespaceJobPart is followed by the ID of a job and the index of a part, which is the value.
	namespaceJobPart namespace = iota + 1
	// namespaceJobScratch is followed by the ID of a job. The records belong to its kind, and are deleted at its end.
	namespaceJobScratch
)

func (r *shardRecord) appendNamespacePrefix(buffer []byte, space namespace) []byte {
	return append(appendKeyspacePrefix(buffer, kindInternal, r.Shard, r.keyspace), byte(space))
}

const (
	shardPrefixSize    = engine.ShardPrefixSize
	keyspacePrefixSize = shardPrefixSize + 1
	periodSize         = 4
	versionSize        = 8
	epochSize          = 8
	changesKeySize     = keyspacePrefixSize + epochSize + 8
)

// In a kindUndo key, escapedZero stands for a zero byte. keyTerminator sorts before it and before every other
// byte, so the records are in the order of the user's keys.
const (
	escapedZero   = "\x00\xff"
	keyTerminator = "\x00\x00"
)

// keyspaceKinds are the kinds that an image transfers, in key order.
var keyspaceKinds = [...]keyKind{kindChanges, kindData, kindRequest, kindUndo, kindInternal, kindRemoved}

// localKeyspaceKinds add the kind that each replica derives by itself.
var localKeyspaceKinds = append(keyspaceKinds[:], kindExpiry)

// keyspaceID selects one of a shard's two key ranges. An image is staged in the one that is not in use.
type keyspaceID uint8

func appendShardPrefix(buffer []byte, kind keyKind, shard base.ShardID) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, byte(kind)), uint32(shard))
}

func appendKeyspacePrefix(buffer []byte, kind keyKind, shard base.ShardID, keyspace keyspaceID) []byte {
	return append(appendShardPrefix(buffer, kind, shard), byte(keyspace))
}

func (r *shardRecord) appendDataKey(buffer, userKey []byte) []byte {
	return append(appendKeyspacePrefix(buffer, kindData, r.Shard, r.keyspace), userKey...)
}

func appendPeriodPrefix(buffer []byte, shard base.ShardID, keyspace keyspaceID, period uint32) []byte {
	return binary.BigEndian.AppendUint32(appendKeyspacePrefix(buffer, kindRequest, shard, keyspace), period)
}

func appendIndexKey(buffer []byte, kind keyKind, shard base.ShardID, index base.LogIndex) []byte {
	return binary.BigEndian.AppendUint64(appendShardPrefix(buffer, kind, shard), uint64(index))
}

func appendChangesPrefix(buffer []byte, shard base.ShardID, keyspace keyspaceID, epoch base.Epoch) []byte {
	return binary.BigEndian.AppendUint64(appendKeyspacePrefix(buffer, kindChanges, shard, keyspace), uint64(epoch))
}

func appendEscaped(buffer, userKey []byte) []byte {
	for {
		before, after, found := bytes.Cut(userKey, []byte{0})
		buffer = append(buffer, before...)
		if !found {
			return buffer
		}
		buffer, userKey = append(buffer, escapedZero...), after
	}
}

func appendUndoKey(buffer []byte, shard base.ShardID, keyspace keyspaceID, userKey []byte, replacedEpoch base.Epoch) []byte {
	buffer = append(appendEscaped(appendKeyspacePrefix(buffer, kindUndo, shard, keyspace), userKey), keyTerminator...)
	return binary.BigEndian.AppendUint64(buffer, uint64(replacedEpoch))
}

// decodeUndoKey decodes the part of a kindUndo key after the keyspace.
func decodeUndoKey(suffix []byte) (userKey []byte, replacedEpoch base.Epoch, err error) {
	escaped, epoch, _ := bytes.Cut(suffix, []byte(keyTerminator))
	if len(epoch) != epochSize {
		return nil, 0, makeRecordError([]byte{byte(kindUndo)})
	}
	return bytes.ReplaceAll(escaped, []byte(escapedZero), []byte{0}), base.Epoch(binary.BigEndian.Uint64(epoch)), nil
}

// makePrefixEnd returns the lowest key above all keys with prefix, which starts with a keyKind.
func makePrefixEnd(prefix []byte) []byte {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

func deletePrefix(writes engine.Writer, prefix []byte) {
	writes.DeleteRange(prefix, makePrefixEnd(prefix))
}

func deleteKeyspace(writes engine.Writer, shard base.ShardID, keyspace keyspaceID) {
	for _, kind := range localKeyspaceKinds {
		deletePrefix(writes, appendKeyspacePrefix(nil, kind, shard, keyspace))
	}
}

// makeRecordError omits the user's part of key.
func makeRecordError(key []byte) error {
	return fmt.Errorf("%w: malformed record with key prefix %x", engine.ErrCorrupt, key[:min(len(key), keyspacePrefixSize)])
}
