package kv

import (
	"bytes"
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/intents"
	"github.com/puvela/twinkv/internal/storage/schema"
	"github.com/puvela/twinkv/internal/storage/staging"
)

// Batch collects changes to any number of shards. It sees its own writes, and is reusable after Commit.
type Batch struct {
	store  *Store
	writes engine.WriteBatch
	// reader is the engine with beforeWait, the argument of SetWaitHook.
	reader     engine.Base
	beforeWait engine.WaitHook
	shards     []*shardHandle // changed by this batch
	// knownRecords caches what conditions and Prefetch have read. A change in writes takes precedence.
	knownRecords engine.ChangeList
	largeHeaders largeHeaders
	lastLookup   lookupResult
	// entry is the command that is being applied, and epoch is its epoch.
	entry raft.Entry
	epoch base.Epoch
	// writtenIntent is set while its part is being written.
	writtenIntent *transaction.Intent
	// singleWrite describes the command of a client while its write is performed.
	singleWrite singleWriteKind
	// hasReplacedOwnPut is set by a write that replaces a value with its own version.
	hasReplacedOwnPut bool
	// defersFilterExtension is set while a failed read would leave entry partly applied.
	defersFilterExtension bool
	// needsResults is set if the caller of Apply receives the result of entry.
	needsResults bool
	// reappliedRewinds are the dropped restores and reverts that entry has completed so far. They lack their Commit.
	reappliedRewinds []staging.Job

	// Scratch space, to apply without allocating.
	command    command.Command
	key, value []byte
	expiryKey  []byte
	part       []byte
	// expiries, sumOrigins and additions are parallel to command.Writes.
	expiries   []schema.Expiry
	sumOrigins []command.SumOrigin
	additions  []*command.Addition
	record     engine.Record
	prefetch   prefetchState
	run        archiveRun

	machine          intents.Machine
	transactionShard transactionShard
	feed             feedRecorder
}

// NewBatch returns an empty Batch for use by one goroutine at a time.
func (s *Store) NewBatch() *Batch {
	return &Batch{store: s, writes: s.engine.NewWriteBatch(), reader: s.engine}
}

// SetWaitHook applies to the later calls of Apply, ApplyInParts and Commit. Nil removes the hook.
func (b *Batch) SetWaitHook(beforeWait engine.WaitHook) {
	b.reader, b.beforeWait = b.store.engine, beforeWait
	if beforeWait != nil {
		b.reader = b.store.engine.NewHookedReader(beforeWait)
	}
	b.writes.SetWaitHook(beforeWait)
}

// markChanged makes Commit write the record of the shard.
func (b *Batch) markChanged(handle *shardHandle) {
	if handle.batch == nil {
		handle.batch, b.shards = b, append(b.shards, handle)
	} else if handle.batch != b {
		panic(fmt.Sprintf("shard=%d: another batch has uncommitted changes", handle.Shard))
	}
}

func (b *Batch) findHandle(shard base.ShardID) (*shardHandle, error) {
	handle := b.store.getHandle(shard)
	return handle, handle.checkExists()
}

// CreateShard creates an empty shard that has applied the log up to meta.
func (b *Batch) CreateShard(shard base.ShardID, meta raft.ImageMeta) error {
	handle := b.store.getHandle(shard)
	if handle.exists {
		return fmt.Errorf("shard=%d already exists", shard)
	}
	b.markChanged(handle)
	handle.shardRecord = shardRecord{
		ShardState:        ShardState{Shard: shard, Applied: meta},
		exists:            true,
		clock:             makeClock(shard, b.store.windowSeconds),
		effectsKnownAfter: meta.Index,
		replacementCount:  handle.replacementCount + 1,
	}
	handle.resetFilters(&b.store.filterBudget)
	return nil
}

// DeleteShard removes a shard, if it exists, and aborts its Installer.
func (b *Batch) DeleteShard(shard base.ShardID) error {
	handle := b.store.getHandle(shard)
	b.markChanged(handle)
	b.discardInstall(handle)
	b.discardContents(handle)
	b.discardArchive(handle)
	handle.shardRecord = shardRecord{ShardState: ShardState{Shard: shard}, replacementCount: handle.replacementCount}
	handle.resetFilters(&b.store.filterBudget)
	return nil
}

// discardContents deletes every record of the shard, except its shardRecord, its archive and a staged image.
func (b *Batch) discardContents(handle *shardHandle) {
	if !handle.exists {
		return
	}
	// A log-only shard has an empty keyspace. All third voters are removed together, and range deletions slow every read.
	if !handle.Applied.IsLogOnly {
		schema.DeleteKeyspace(b.writes, handle.Shard, handle.keyspace)
	}
	b.deleteIndexRange(schema.KindNoEffect, handle.Shard, handle.noEffectFirst, handle.noEffectLast)
	b.deleteInstalledParts(handle, handle.noEffectFirst, handle.noEffectLast)
}

// ApplyInParts is Apply, except that it commits between two entries whenever the changes exceed maxSize bytes. The size
// of entries does not bound them, because the history copies each replaced value that is still in the write buffer.
// After an error, the first appliedCount entries remain applied.
func (b *Batch) ApplyInParts(shard base.ShardID, entries []raft.Entry, results []command.Result, maxSize int) (appliedCount int, _ error) {
	for index := range entries {
		if b.writes.GetSize() > maxSize {
			if err := b.Commit(); err != nil {
				return index, err
			}
		}
		if err := b.Apply(shard, entries[index:index+1], results[min(index, len(results)):]); err != nil {
			return index, err
		}
	}
	return len(entries), nil
}

// Commit makes the changes visible atomically. They are durable after the next Store.Flush.
func (b *Batch) Commit() error {
	for _, handle := range b.shards {
		b.writes.DeferRecord(handle)
		b.store.observeExpiryClock(&handle.clock)
		b.store.observeCommandEpoch(handle.lastChangeEpoch)
	}
	b.lastLookup.isValid = false
	if err := b.writes.Commit(); err != nil {
		return err
	}
	b.shards, b.entry = b.shards[:0], raft.Entry{}
	b.knownRecords.Reset()
	b.largeHeaders = nil
	return nil
}

// readRecord returns the record of key, which is valid until the next read or write. It reads no large body.
func (b *Batch) readRecord(key []byte) (record engine.Record, err error) {
	if record, isKnown := b.findKnownRecord(key); isKnown {
		return record, nil
	}
	b.record, err = b.reader.GetRecord(key, b.record)
	return b.record, err
}

// lookupResult is the last result of findKnownRecord. A command reads a key for its condition, before its first write, and for the history.
type lookupResult struct {
	isValid bool
	key     []byte
	record  engine.Record
	// writeSize and knownSize are the sizes of Batch.writes and Batch.knownRecords at the lookup. Each change increases one.
	writeSize, knownSize int
}

func (b *Batch) findKnownRecord(key []byte) (record engine.Record, isKnown bool) {
	last, writeSize, knownSize := &b.lastLookup, b.writes.GetSize(), b.knownRecords.GetSize()
	if last.isValid && last.writeSize == writeSize && last.knownSize == knownSize && bytes.Equal(last.key, key) {
		return last.record, true
	}
	if record, isKnown = b.writes.FindChange(key); !isKnown {
		record, isKnown = b.knownRecords.FindChange(key)
	}
	*last = lookupResult{isKnown, append(last.key[:0], key...), record, writeSize, knownSize}
	return record, isKnown
}

// readValue returns the value of key, valid until b.value changes. It returns no bytes for an absent key.
func (b *Batch) readValue(key []byte) ([]byte, error) {
	record, err := b.readRecord(key)
	if err != nil || !record.Exists() {
		return nil, err
	}
	b.value, err = b.reader.ReadValue(key, record, b.value[:0])
	return b.value, err
}
