package schema

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// Kind is the first byte of an engine key. Integers in keys are big-endian.
type Kind byte

const (
	// KindArchive is followed by the shard and the last index of a run of entries.
	KindArchive Kind = 'a'
	// KindChanges is followed by the shard, the keyspace, and the epoch and log index of the last change in the value.
	KindChanges Kind = 'c'
	// KindData is followed by the shard, the keyspace and the user's key. The value is a Value.
	KindData Kind = 'd'
	// KindExpiry is followed by the shard, the keyspace, a deadline and the user's key. The value is empty.
	KindExpiry Kind = 'e'
	// KindFeed is followed by the shard, the keyspace and a feed.Position. Package feedlog defines the rest of the key and the
	// value. These records exist from version.V5 on.
	KindFeed Kind = 'f'
	// KindInstall is followed by the shard and a keyspace that holds an incomplete image.
	KindInstall Kind = 'i'
	// KindLate has keys like KindUndo, with the epoch of an entry that has written a part of a transaction across shards after its
	// commit epoch. The value is a Value with the late writes. These records exist from version.V5 on.
	KindLate Kind = 'l'
	// KindMetadata is the key of the storeRecord.
	KindMetadata Kind = 'm'
	// KindNoEffect is followed by the shard and the index of a command. The value has at most one byte if that wrote nothing, and
	// otherwise has the sums of its additions. Any other command has no record.
	KindNoEffect Kind = 'n'
	// KindInstalledPart is followed by the shard, the index of an entry and a suffix. Two such records hold an InstalledPart.
	KindInstalledPart Kind = 'p'
	// KindRequest is followed by the shard, the keyspace, the period and the request ID. The value is a requestRecord.
	KindRequest Kind = 'r'
	// KindShard is followed by the shard. The value is a shardRecord.
	KindShard Kind = 's'
	// KindCommit is followed by the shard, the keyspace, the epoch of an entry and a suffix. The value is a written part of a
	// transaction across shards, or a forgotten decision. These records exist from version.V5 on.
	KindCommit Kind = 't'
	// KindUndo is followed by the shard, the keyspace, the user's escaped key, keyTerminator and the epoch in which the
	// Value was replaced. See also AppendIntermediateKey.
	KindUndo Kind = 'u'
	// KindInternal is followed by the shard, the keyspace and a namespace, which defines the rest of the key and the value.
	// These records are replicated like KindData, and exist from version.V5 on.
	KindInternal Kind = 'x'
	// KindRemoved is followed by the shard, the keyspace, a generation, the index of a part and the index of a record in it.
	// The value is a Value that a consistent promotion has removed. These records exist from version.V5 on.
	KindRemoved Kind = 'z'
)

// Namespace divides the KindInternal records.
type Namespace byte

const (
	// NamespaceJobPart is followed by the ID of a job and the index of a part, which is the value.
	NamespaceJobPart Namespace = iota + 1
	// NamespaceJobScratch is followed by the ID of a job. The records belong to its kind, and are deleted at its end.
	NamespaceJobScratch
	// NamespaceWorkList has the conflicts of `dr reconcile apply`. Package reapply defines the records.
	NamespaceWorkList
	// NamespaceTransaction is followed by a transaction.RecordKind, which defines the record.
	NamespaceTransaction
)

const (
	ShardPrefixSize    = engine.ShardPrefixSize
	KeyspacePrefixSize = ShardPrefixSize + 1
	PeriodSize         = 4
	versionSize        = 8
	EpochSize          = 8
	ChangesKeySize     = KeyspacePrefixSize + EpochSize + 8
)

// In a KindUndo key, escapedZero stands for a zero byte. keyTerminator sorts before it and before every other
// byte, so the records are in the order of the user's keys.
const (
	escapedZero   = "\x00\xff"
	keyTerminator = "\x00\x00"
)

// KeyspaceKinds are the kinds that an image transfers, in key order.
var KeyspaceKinds = [...]Kind{KindChanges, KindData, KindFeed, KindLate, KindRequest, KindCommit, KindUndo, KindInternal, KindRemoved}

// HistoryKinds are those of KeyspaceKinds that expire by epoch, and differ between replicas.
var HistoryKinds = [...]Kind{KindChanges, KindFeed, KindLate, KindCommit, KindUndo}

// LocalKeyspaceKinds add the kind that each replica derives by itself.
var LocalKeyspaceKinds = append(KeyspaceKinds[:], KindExpiry)

// KeyspaceID selects one of a shard's two key ranges. An image is staged in the one that is not in use.
type KeyspaceID uint8

func AppendShardPrefix(buffer []byte, kind Kind, shard base.ShardID) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, byte(kind)), uint32(shard))
}

func AppendKeyspacePrefix(buffer []byte, kind Kind, shard base.ShardID, keyspace KeyspaceID) []byte {
	return append(AppendShardPrefix(buffer, kind, shard), byte(keyspace))
}

func AppendPeriodPrefix(buffer []byte, shard base.ShardID, keyspace KeyspaceID, period uint32) []byte {
	return binary.BigEndian.AppendUint32(AppendKeyspacePrefix(buffer, KindRequest, shard, keyspace), period)
}

func AppendIndexKey(buffer []byte, kind Kind, shard base.ShardID, index base.LogIndex) []byte {
	return binary.BigEndian.AppendUint64(AppendShardPrefix(buffer, kind, shard), uint64(index))
}

func AppendChangesPrefix(buffer []byte, shard base.ShardID, keyspace KeyspaceID, epoch base.Epoch) []byte {
	return binary.BigEndian.AppendUint64(AppendKeyspacePrefix(buffer, KindChanges, shard, keyspace), uint64(epoch))
}

func AppendEscaped(buffer, userKey []byte) []byte {
	for {
		before, after, found := bytes.Cut(userKey, []byte{0})
		buffer = append(buffer, before...)
		if !found {
			return buffer
		}
		buffer, userKey = append(buffer, escapedZero...), after
	}
}

func AppendUndoKey(buffer []byte, shard base.ShardID, keyspace KeyspaceID, userKey []byte, replacedEpoch base.Epoch) []byte {
	return AppendEpochKey(AppendKeyspacePrefix(buffer, KindUndo, shard, keyspace), userKey, replacedEpoch)
}

// AppendEpochKey appends the part of a KindUndo or KindLate key after the keyspace.
func AppendEpochKey(buffer, userKey []byte, epoch base.Epoch) []byte {
	return binary.BigEndian.AppendUint64(append(AppendEscaped(buffer, userKey), keyTerminator...), uint64(epoch))
}

// AppendIntermediateKey appends the KindUndo key of a value that epoch has both written, with version, and replaced. No snapshot
// has such a value. Its key starts like one of the empty user key, so it precedes all others. These exist from version.V5 on.
func AppendIntermediateKey(buffer []byte, shard base.ShardID, keyspace KeyspaceID, userKey []byte, version base.Version, epoch base.Epoch) []byte {
	buffer = binary.BigEndian.AppendUint64(append(AppendKeyspacePrefix(buffer, KindUndo, shard, keyspace), keyTerminator...), uint64(version))
	return binary.BigEndian.AppendUint64(append(buffer, userKey...), uint64(epoch))
}

// DecodeUndoKey decodes the part of a KindUndo or KindLate key after the keyspace.
func DecodeUndoKey(suffix []byte) (userKey []byte, replacedEpoch base.Epoch, err error) {
	escaped, epoch, _ := bytes.Cut(suffix, []byte(keyTerminator))
	if len(escaped) == 0 && len(epoch) > versionSize+EpochSize {
		return epoch[versionSize : len(epoch)-EpochSize], base.Epoch(binary.BigEndian.Uint64(epoch[len(epoch)-EpochSize:])), nil
	}
	if len(epoch) != EpochSize {
		return nil, 0, MakeRecordError([]byte{byte(KindUndo)})
	}
	return bytes.ReplaceAll(escaped, []byte(escapedZero), []byte{0}), base.Epoch(binary.BigEndian.Uint64(epoch)), nil
}

// MakePrefixEnd returns the lowest key above all keys with prefix, which starts with a Kind.
func MakePrefixEnd(prefix []byte) []byte {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

func DeletePrefix(writes engine.Writer, prefix []byte) {
	writes.DeleteRange(prefix, MakePrefixEnd(prefix))
}

func DeleteKeyspace(writes engine.Writer, shard base.ShardID, keyspace KeyspaceID) {
	for _, kind := range LocalKeyspaceKinds {
		DeletePrefix(writes, AppendKeyspacePrefix(nil, kind, shard, keyspace))
	}
}

// MakeRecordError omits the user's part of key.
func MakeRecordError(key []byte) error {
	return fmt.Errorf("%w: malformed record with key prefix %x", engine.ErrCorrupt, key[:min(len(key), KeyspacePrefixSize)])
}

// ReapplicationPeriod precedes every period of a deduplicationClock, so its KindRequest records never expire. It holds
// each reapply.Record, the supersededLists and the tombstones.
const ReapplicationPeriod = 0
