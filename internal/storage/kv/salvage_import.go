package kv

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/replicamerge"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// This file salvages a shard without a leader. No replica passes a replicamerge.Plan: the result is an image that replaces all
// of them.

// StoppedReplica is a replica in a Store whose changes stay in memory.
type StoppedReplica struct {
	Store *Store
	// Entries follow Previous, which is not after the applied entry.
	Previous    raft.EntryID
	Entries     []raft.Entry
	CommitIndex base.LogIndex
}

// logSuffix is the end of the log from which a shard continues.
type logSuffix struct {
	previous raft.EntryID
	entries  []raft.Entry
}

// findSuccessors returns the entries after id, if the suffix has id.
func (l *logSuffix) findSuccessors(id raft.EntryID) (_ []raft.Entry, found bool) {
	index := slices.IndexFunc(l.entries, func(entry raft.Entry) bool { return entry.GetID() == id })
	return l.entries[index+1:], index >= 0 || id == l.previous
}

// prependEntries extends l by the earlier entries of other, if that has the entry before l.
func (l *logSuffix) prependEntries(other logSuffix) {
	if later, found := other.findSuccessors(l.previous); found {
		l.previous, l.entries = other.previous, slices.Concat(other.entries[:len(other.entries)-len(later)], l.entries)
	}
}

// MergedImage is the state of a shard without the records in Loss. It has no history.
type MergedImage struct {
	Loss   recordloss.Loss
	header Image
	target *replicamerge.Source
	patch  *SalvagePatch
	opened []*Image
}

// MergeStoppedReplicas returns the state of shard after the whole log of stopped[0]. The other replicas supply the records
// that it cannot read. Those in running must apply no entries until the caller has closed the result.
func MergeStoppedReplicas(shard base.ShardID, stopped []StoppedReplica, running []*replicamerge.Source) (_ *MergedImage, err error) {
	log := logSuffix{stopped[0].Previous, stopped[0].Entries}
	state, _ := stopped[0].Store.GetShardState(shard)
	unapplied, _ := log.findSuccessors(state.Applied.EntryID)
	last := state.Applied
	for index := range unapplied {
		last.Advance(&unapplied[index])
	}
	for range len(stopped) + len(running) { // One extension can make another possible.
		for _, replica := range stopped {
			log.prependEntries(logSuffix{replica.Previous, replica.Entries})
		}
		for _, source := range running {
			log.prependEntries(logSuffix{source.GetApplied(), source.Entries})
		}
	}
	merged, sources := &MergedImage{}, slices.Clone(running)
	for _, replica := range stopped {
		survey, image, err := replica.openSource(shard, &log)
		if err != nil {
			return nil, errors.Join(err, merged.Close())
		}
		merged.opened, sources = append(merged.opened, image), append(sources, &replicamerge.Source{Survey: survey, ReplicaReader: image})
	}
	if err := merged.mergeSources(sources, &log); err != nil {
		return nil, errors.Join(err, merged.Close())
	}
	record, windowSeconds := merged.patch.result, getSurveyedRecord(merged.target.Record).windowSeconds
	record.Shard, record.Applied = shard, last
	record.dropSnapshotsThrough(last.Epoch)
	record.Feed.MarkLoss(last.Epoch)
	record.clock.lost = merged.patch.computeLostRequests(windowSeconds)
	merged.header, merged.Loss = Image{record: record, windowSeconds: windowSeconds}, merged.patch.Loss
	return merged, nil
}

func (m *MergedImage) mergeSources(sources []*replicamerge.Source, log *logSuffix) (err error) {
	var linked, lagging []*replicamerge.Source
	for _, source := range sources {
		if entries, found := log.findSuccessors(source.GetApplied()); found {
			source.Entries, linked = entries, append(linked, source)
		} else if source.GetApplied().Index < log.previous.Index {
			source.Entries, lagging = nil, append(lagging, source)
		}
	}
	m.target = slices.MaxFunc(linked, func(a, b *replicamerge.Source) int { return cmp.Compare(a.GetApplied().Index, b.GetApplied().Index) })
	m.patch, err = MergeReplicas(m.target, append(linked, lagging...), log.previous.Index+base.LogIndex(len(log.entries)))
	return err
}

// openSource applies the entries that a merge cannot replay for the replica: those of a removal, which needs the
// history, and those that precede log. It then reads the whole replica.
func (r StoppedReplica) openSource(shard base.ShardID, log *logSuffix) (*replicamerge.Survey, *Image, error) {
	state, _ := r.Store.GetShardState(shard)
	entries, isLinked := log.findSuccessors(state.Applied.EntryID)
	isLastApplied := NeedsHistory
	if !isLinked {
		entries, _ = (&logSuffix{r.Previous, r.Entries}).findSuccessors(state.Applied.EntryID)
		isLastApplied = func(entry raft.Entry) bool {
			return entry.Index <= r.CommitIndex || entry.Term == log.previous.Term && entry.Index <= log.previous.Index
		}
	}
	for len(entries) > 0 && !isLastApplied(entries[len(entries)-1]) {
		entries = entries[:len(entries)-1]
	}
	batch := r.Store.NewBatch()
	if err := batch.Apply(shard, entries, nil); err != nil && !errors.Is(err, ErrCorrupt) {
		return nil, nil, err
	}
	if err := batch.Commit(); err != nil {
		return nil, nil, err
	}
	state, _ = r.Store.GetShardState(shard)
	survey, damagedRanges := r.Store.MakeSurvey(shard, state.Applied), r.Store.locateDamagedRanges(shard)
	var unreadableErr, readableErr error
	survey.Unreadable, unreadableErr = r.Store.FindUnreadableRecords(shard, damagedRanges)
	survey.Readable, readableErr = r.Store.FindReadableRecords(shard, damagedRanges)
	if err := errors.Join(unreadableErr, readableErr); err != nil {
		return nil, nil, err
	}
	survey.Expiring = r.Store.FindExpiringKeys(shard, survey.Unreadable)
	image, err := r.Store.OpenImage(shard)
	return survey, image, err
}

// locateDamagedRanges reads the keys of shard, and returns Damage.Ranges. Without a scrub, the engine knows an unreadable
// block only once a read has failed at it.
func (s *Store) locateDamagedRanges(shard base.ShardID) []engine.KeyRange {
	var pending recordloss.Loss
	for _, kind := range recordloss.Kinds {
		pending = append(pending, recordloss.MakePrefixRange(schema.AppendKeyspacePrefix(nil, kind, shard, s.getCommitted(shard).keyspace)))
	}
	for len(pending) > 0 {
		searched := pending[0]
		pending = pending[1:]
		if s.engine.ScanRecords(searched.Start, searched.End, func(engine.Cursor) bool { return true }) == nil {
			continue
		}
		if known := s.engine.TakeDamage().Ranges; slices.ContainsFunc(known, searched.Overlaps) {
			pending = append(pending, recordloss.Loss{searched}.Subtract(known)...)
		}
	}
	return s.engine.TakeDamage().Ranges
}

// SendChunks passes the chunks for an Installer to send. Each ends with the record that reaches maxBytes.
func (m *MergedImage) SendChunks(maxBytes int, send func(chunk []byte, isFirst, isLast bool) error) error {
	var chunkCount uint64
	chunk := m.header.beginChunk(nil)
	addRecords := func(records []recordloss.Record) error {
		for _, record := range records {
			if chunk = schema.AppendChunkRecord(chunk, schema.Kind(record.Key[0]), record.Key[1:], record.Value); len(chunk) < maxBytes {
				continue
			}
			chunkCount++
			cursor := binary.BigEndian.AppendUint64(nil, chunkCount) // An Installer only compares cursors.
			if err := send(schema.FinishChunk(append(chunk, 0), cursor), chunkCount == 1, false); err != nil {
				return err
			}
			chunk = m.header.beginChunk(cursor)
		}
		return nil
	}
	if err := m.target.VisitRecords(recordloss.AllRecords.Subtract(m.patch.replaced), addRecords); err != nil {
		return fmt.Errorf("shard=%d: %w", m.header.record.Shard, err)
	}
	if err := addRecords(m.patch.records); err != nil {
		return err
	}
	return send(schema.FinishChunk(append(chunk, 0), nil), chunkCount == 0, true)
}

// Close releases the views of the stopped replicas.
func (m *MergedImage) Close() (err error) {
	for _, image := range m.opened {
		err = errors.Join(err, image.Close())
	}
	return err
}
