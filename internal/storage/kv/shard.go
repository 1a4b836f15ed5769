package kv

import (
	"sync"
	"sync/atomic"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// ShardState describes the committed state of one shard.
type ShardState struct {
	Shard   base.ShardID
	Applied raft.ImageMeta
	// ArchiveFirst and ArchiveLast are both zero when the archive is empty.
	ArchiveFirst, ArchiveLast base.LogIndex
	// ArchiveSize is the encoded size of the archived entries.
	ArchiveSize int64
	Fault       Fault
	HistoryBounds
}

// shardRecord changes with every batch that changes a shard.
type shardRecord struct {
	ShardState
	exists   bool
	keyspace schema.KeyspaceID
	clock    deduplicationClock
	extensions
	// archiveEnd is the number of bytes archived since the archive was last empty.
	archiveEnd int64
	// All schema.KindNoEffect records are from noEffectFirst to noEffectLast, which are both zero if there are none.
	// They are complete for the indexes above effectsKnownAfter.
	noEffectFirst, noEffectLast, effectsKnownAfter base.LogIndex
	// recentChanges follow those of the schema.KindChanges records. Copies of the record share the array, so it is only appended to.
	recentChanges []byte
	// listed describes the end of the changes. It is not stored, and the zero value is always valid.
	listed  listedCommand
	summary epochSummary
	// isRecordingTransaction is set while Batch.recordTransaction performs writes.
	isRecordingTransaction bool
	// undoEpoch is that of the last undo command, and can have changes from before and after it. Only includePreUndoHistory sets it.
	undoEpoch base.Epoch
	// discarded holds the records that DiscardRange has removed. It is empty without FaultDiscarded.
	discarded recordloss.Loss
	// replacementCount counts the creations and installations of the shard in this process. It is not stored.
	replacementCount uint32
}

func (r *shardRecord) appendTo(buffer []byte) []byte {
	buffer = r.clock.appendTo(raft.AppendImageMeta(codec.AppendBool(buffer, r.keyspace == 1), r.Applied))
	for _, index := range [...]base.LogIndex{r.ArchiveFirst, r.ArchiveLast, r.noEffectFirst, r.noEffectLast, r.effectsKnownAfter} {
		buffer = codec.AppendUvarint(buffer, index)
	}
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, r.ArchiveSize), r.archiveEnd)
	buffer = appendHistoryBounds(r.appendExtensions(codec.AppendBool(buffer, r.Fault == FaultDiscarded)), &r.HistoryBounds)
	return r.discarded.AppendTo(codec.AppendBytes(buffer, r.recentChanges))
}

func decodeShardRecord(shard base.ShardID, data []byte) (shardRecord, error) {
	reader, r := codec.MakeReader(data), shardRecord{exists: true}
	if reader.ReadBool() {
		r.keyspace = 1
	}
	r.Shard, r.Applied, r.clock = shard, raft.ReadImageMeta(&reader), readClock(&reader)
	for _, index := range [...]*base.LogIndex{&r.ArchiveFirst, &r.ArchiveLast, &r.noEffectFirst, &r.noEffectLast, &r.effectsKnownAfter} {
		*index = base.LogIndex(reader.ReadUvarint())
	}
	r.ArchiveSize, r.archiveEnd = int64(reader.ReadUvarint()), int64(reader.ReadUvarint())
	if reader.GetRemaining() > 0 && reader.ReadBool() {
		r.Fault = FaultDiscarded
	}
	r.extensions = readExtensions(&reader)
	if reader.GetRemaining() > 0 { // A record of format version 1 has no history.
		r.HistoryBounds, r.recentChanges = readHistoryBounds(&reader), append([]byte(nil), reader.ReadBytes()...)
	}
	r.discarded = recordloss.Read(&reader)
	return r, reader.Finish()
}

// shardHandle is the in-memory state of one shard. Only the shard's goroutine uses the embedded record,
// which includes uncommitted changes, and the other fields above committed.
type shardHandle struct {
	shardRecord
	filters [periodCount]requestFilter // indexed like clock.recordCounts
	// transactions is nil until loadTransactions.
	transactions *transaction.Table
	// batch holds uncommitted changes to the shard, if it is not nil.
	batch *Batch
	// uncommittedOffsets are those of the archived entries in batch.
	uncommittedOffsets []int64
	installer          *Installer

	// committed is written by the shard's goroutine, with mutex held.
	committed shardRecord
	// A field that another goroutine writes must follow mutex, because loadCommands reads all bytes before it.
	mutex sync.Mutex
	// committedIndex is committed.Applied.Index, for readers without the mutex.
	committedIndex atomic.Uint64
	expiry         expirySummary
	engine.DeferredState
}

func (h *shardHandle) getCommitted() (record shardRecord) {
	h.copyCommitted(&record)
	return record
}

func (h *shardHandle) copyCommitted(destination *shardRecord) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	*destination = h.committed
}

// PublishChange implements engine.DeferredRecord.
func (h *shardHandle) PublishChange() {
	h.batch, h.uncommittedOffsets = nil, nil
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.committed = h.shardRecord
	h.committedIndex.Store(uint64(h.Applied.Index))
}

// AppendChange implements engine.DeferredRecord.
func (h *shardHandle) AppendChange(buffer []byte) (result []byte, keySize int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	buffer = schema.AppendShardPrefix(buffer, schema.KindShard, h.committed.Shard)
	if h.committed.exists {
		buffer = h.committed.appendTo(buffer)
	}
	return buffer, schema.ShardPrefixSize
}
