package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// ErrInstallEnded reports an Installer that was committed or aborted. DeleteShard and a later
// BeginInstall of the same shard also abort it.
var ErrInstallEnded = errors.New("image installation has ended")

// Installer stages an image beside the shard, which stays usable until Commit. No Batch may have
// uncommitted changes to the shard during a call. An error that matches codec.ErrMalformed or
// ErrInstallEnded changes nothing; any other is a failure of the engine.
type Installer struct {
	batch    *Batch
	handle   *shardHandle
	keyspace schema.KeyspaceID
	// header is set by the first chunk. cursor is that of the expected chunk, and empty after the last.
	header        *imageHeader
	encodedHeader string
	cursor        []byte
	// fault and discarded are set when DiscardRange removes staged records.
	fault     Fault
	discarded recordloss.Loss
}

// BeginInstall starts to replace the contents of shard, which need not exist.
func (s *Store) BeginInstall(shard base.ShardID) (*Installer, error) {
	batch, handle := s.NewBatch(), s.getHandle(shard)
	batch.discardInstall(handle)
	// A shard that is created meanwhile uses keyspace 0, like the record of one that does not exist.
	handle.installer = &Installer{batch: batch, handle: handle, keyspace: 1 - handle.keyspace}
	if handle.exists { // The keyspace is empty, but an unreadable range may cover it.
		schema.DeleteKeyspace(batch.writes, shard, handle.installer.keyspace)
	}
	batch.writes.Set(schema.AppendKeyspacePrefix(nil, schema.KindInstall, shard, handle.installer.keyspace), nil, nil)
	return handle.installer, batch.Commit()
}

// WriteChunk stages the next chunk of Image.ReadChunk. It does not retain data.
func (i *Installer) WriteChunk(data []byte) error {
	if i.handle.installer != i {
		return ErrInstallEnded
	}
	decoded, err := decodeChunk(data)
	if err != nil {
		return err
	}
	shard, header, window := i.handle.Shard, decoded.header, i.batch.store.windowSeconds
	if header.shard != shard || header.windowSeconds != window {
		return fmt.Errorf("%w: chunk of shard=%d with a deduplication window of %ds, expected shard=%d and %ds",
			codec.ErrMalformed, header.shard, header.windowSeconds, shard, window)
	}
	if !bytes.Equal(decoded.cursor, i.cursor) || i.header != nil && (i.encodedHeader != string(decoded.encodedHeader) || len(i.cursor) == 0) {
		return fmt.Errorf("%w: shard=%d: chunk of the image at index=%d does not follow the previous chunk",
			codec.ErrMalformed, shard, header.id.Index)
	}
	i.header, i.encodedHeader, i.cursor = &header, string(decoded.encodedHeader), decoded.next
	for _, record := range decoded.records {
		i.batch.key = append(schema.AppendKeyspacePrefix(i.batch.key[:0], record.Kind, shard, i.keyspace), record.Key...)
		i.batch.restoreRecord(i.handle, i.batch.key, record.Value)
	}
	return i.batch.Commit()
}

// Commit atomically replaces the shard by the staged image, with an empty archive. It is durable after
// the next Store.Flush. A log-only image has no chunks.
func (i *Installer) Commit(meta raft.ImageMeta) error { return i.replaceShard(meta, false) }

// CommitRepair is Commit, except that it keeps an archive without known damage. Lagging replicas may have no other
// source for its entries.
func (i *Installer) CommitRepair(meta raft.ImageMeta) error {
	applied := i.handle.Applied
	continuesLog := !applied.IsLogOnly && applied.Index <= meta.Index && applied.Term.GetRecoveryNumber() == meta.Term.GetRecoveryNumber()
	return i.replaceShard(meta, continuesLog && !i.batch.store.hasUnreadableArchiveEntry(i.handle))
}

func (i *Installer) replaceShard(meta raft.ImageMeta, keepsArchive bool) error {
	handle, batch := i.handle, i.batch
	if handle.installer != i {
		return ErrInstallEnded
	}
	if meta.IsLogOnly && i.header == nil {
		i.header = &imageHeader{id: meta.EntryID, clock: makeClock(handle.Shard, batch.store.windowSeconds)}
	}
	if i.header == nil || len(i.cursor) > 0 || i.header.id != meta.EntryID {
		return fmt.Errorf("%w: shard=%d: the staged chunks are not the complete image at index=%d",
			codec.ErrMalformed, handle.Shard, meta.Index)
	}
	batch.markChanged(handle)
	batch.discardContents(handle)
	if !keepsArchive {
		batch.discardArchive(handle)
	}
	replaced := handle.shardRecord
	batch.writes.Delete(schema.AppendKeyspacePrefix(nil, schema.KindInstall, handle.Shard, i.keyspace))
	handle.installer, handle.shardRecord = nil, shardRecord{
		ShardState:        ShardState{Shard: handle.Shard, Applied: meta, Fault: i.fault, HistoryBounds: i.header.history},
		exists:            true,
		keyspace:          i.keyspace,
		clock:             i.header.clock,
		extensions:        i.header.extensions,
		effectsKnownAfter: meta.Index,
		discarded:         i.discarded,
		replacementCount:  handle.replacementCount + 1,
	}
	handle.ArchiveFirst, handle.ArchiveLast = replaced.ArchiveFirst, replaced.ArchiveLast
	handle.ArchiveSize, handle.archiveEnd = replaced.ArchiveSize, replaced.archiveEnd
	handle.expiry.earliestDeadline.Store(0)
	handle.resetFilters(&batch.store.filterBudget)
	return batch.Commit()
}

// Abort discards the staged chunks. It does nothing if the installation has ended.
func (i *Installer) Abort() error {
	if i.handle.installer != i {
		return nil
	}
	i.batch.discardInstall(i.handle)
	return i.batch.Commit()
}

func (b *Batch) discardInstall(handle *shardHandle) {
	if handle.installer != nil {
		deleteStagedKeyspace(b.writes, handle.Shard, handle.installer.keyspace)
		handle.installer = nil
	}
}

func deleteStagedKeyspace(writes engine.WriteBatch, shard base.ShardID, keyspace schema.KeyspaceID) {
	schema.DeleteKeyspace(writes, shard, keyspace)
	writes.Delete(schema.AppendKeyspacePrefix(nil, schema.KindInstall, shard, keyspace))
}

// discardIncompleteInstalls deletes the images that a previous process was staging.
func discardIncompleteInstalls(reader engine.Reader, writes engine.WriteBatch) error {
	prefix := []byte{byte(schema.KindInstall)}
	return engine.ScanValues(reader, prefix, schema.MakePrefixEnd(prefix), func(key, _ []byte) (bool, error) {
		if len(key) != schema.KeyspacePrefixSize {
			return false, schema.MakeRecordError(key)
		}
		deleteStagedKeyspace(writes, base.ShardID(binary.BigEndian.Uint32(key[1:])), schema.KeyspaceID(key[schema.ShardPrefixSize]))
		return true, nil
	})
}
