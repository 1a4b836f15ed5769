package kv

import (
	"cmp"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
	"github.com/puvela/twinkv/internal/storage/staging"
)

// InstalledPart is the part of a job that an entry has installed. The entry does not hold it, and the entry that staged it
// may have left the log long before. So a replica keeps it for as long as the other records of ReadEffect.
type InstalledPart struct {
	// Job is the state during the step: its Cursor is the index of Data.
	Job  staging.Job
	Data []byte
}

// These follow the index in a schema.KindInstalledPart key.
const (
	installedJobSuffix = iota
	installedDataSuffix
)

func makeInstalledPartKey(shard base.ShardID, index base.LogIndex, suffix byte) []byte {
	return append(schema.AppendIndexKey(nil, schema.KindInstalledPart, shard, index), suffix)
}

func (b *Batch) recordInstalledPart(handle *shardHandle, job *staging.Job, part engine.Record) {
	index := b.entry.Index
	b.writes.Set(makeInstalledPartKey(handle.Shard, index, installedJobSuffix), job.AppendTo(nil), nil)
	b.writes.SetRecord(makeInstalledPartKey(handle.Shard, index, installedDataSuffix), part)
	handle.noEffectFirst, handle.noEffectLast = cmp.Or(handle.noEffectFirst, index), index
}

// deleteInstalledParts takes the inclusive bounds of the indexes. first is zero if there are none.
func (b *Batch) deleteInstalledParts(handle *shardHandle, first, last base.LogIndex) {
	if first != 0 && first <= handle.jobs.GetLastStepIndex() {
		b.writes.DeleteRange(schema.AppendIndexKey(nil, schema.KindInstalledPart, handle.Shard, first), schema.AppendIndexKey(nil, schema.KindInstalledPart, handle.Shard, last+1))
	}
}

// readInstalledPart returns nil if the entry at index has installed no part.
func (s *Store) readInstalledPart(record *shardRecord, index base.LogIndex) (*InstalledPart, error) {
	if index > record.jobs.GetLastStepIndex() {
		return nil, nil
	}
	encodedJob, found, err := s.engine.Get(makeInstalledPartKey(record.Shard, index, installedJobSuffix), nil)
	if !found || err != nil {
		return nil, err
	}
	reader, key := codec.MakeReader(encodedJob), makeInstalledPartKey(record.Shard, index, installedDataSuffix)
	part := &InstalledPart{Job: staging.ReadJob(&reader)}
	if part.Data, found, err = s.engine.Get(key, nil); err != nil || !found || reader.Finish() != nil {
		return nil, cmp.Or(err, schema.MakeRecordError(key))
	}
	return part, nil
}

// ReleaseInstalledParts is TrimArchive for the records of ReadEffect alone.
func (b *Batch) ReleaseInstalledParts(shard base.ShardID, through base.LogIndex) error {
	handle, err := b.findHandle(shard)
	if err == nil {
		b.trimNoEffectRecords(handle, through)
	}
	return err
}
