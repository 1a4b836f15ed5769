package kv

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// This file has the schema.KindCommit records, which are the history of the transactions across shards. Each key continues
// with the epoch of its entry and a commitRecordKind. See journal/design/transaction-snapshots.md.

type commitRecordKind byte

const (
	// commitRecordPart is followed by a transaction.Position. The value is a transaction.Commit.
	commitRecordPart commitRecordKind = iota
	// commitRecordForgotten is followed by the key of a transaction.Decision that was stored in an earlier epoch, and has its value.
	commitRecordForgotten
)

// commitPageSize bounds the bytes of one scan. A scan retains the files of a revoked Image, so none waits for a reader.
const commitPageSize = 256 << 10

func (r *shardRecord) appendCommitPrefix(buffer []byte, epoch base.Epoch) []byte {
	return binary.BigEndian.AppendUint64(schema.AppendKeyspacePrefix(buffer, schema.KindCommit, r.Shard, r.keyspace), uint64(epoch))
}

// recordCommit follows the writes of commit.
func (b *Batch) recordCommit(handle *shardHandle, commit *transaction.Commit) error {
	if !b.needsHistory(handle) {
		return nil
	}
	b.key = append(handle.appendCommitPrefix(b.key[:0], b.epoch), byte(commitRecordPart))
	b.key = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b.key, uint64(commit.Position.Index)), uint32(commit.Position.StepIndex))
	b.value = commit.AppendHeader(b.value[:0])
	b.storePartRecord(b.value, commit.Intent.Part)
	if commit.CommitEpoch >= commit.Epoch {
		return nil
	}
	return b.recordLateWrites(handle, commit)
}

// recordForgottenDecision keeps decision for an undo, after which a shard with a restored intent asks for it again.
func (b *Batch) recordForgottenDecision(handle *shardHandle, key []byte, decision *transaction.Decision) {
	if decision.Epoch < b.epoch && b.needsHistory(handle) {
		b.key = append(append(handle.appendCommitPrefix(b.key[:0], b.epoch), byte(commitRecordForgotten)), key...)
		b.value = decision.AppendTo(b.value[:0])
		b.writes.Set(b.key, b.value, nil)
	}
}

// commitRecord is a schema.KindCommit record. Its key has no keyspace prefix.
type commitRecord struct{ key, value []byte }

func (r commitRecord) isValid() bool {
	return len(r.key) > schema.EpochSize+1 && r.getKind() <= commitRecordForgotten
}

func (r commitRecord) getKind() commitRecordKind { return commitRecordKind(r.key[schema.EpochSize]) }

func (r commitRecord) getEpoch() base.Epoch { return base.Epoch(binary.BigEndian.Uint64(r.key)) }

func (r commitRecord) decodeCommit() (transaction.Commit, error) {
	commit, err := transaction.DecodeCommit(r.value)
	if err != nil {
		return commit, schema.MakeRecordError([]byte{byte(schema.KindCommit)})
	}
	return commit, nil
}

// commitScanner reads the commit records of a shard from an epoch on. Like a changeScanner, it keeps no iterator open.
type commitScanner struct {
	reader engine.Reader
	// unread follows page. Its Start is nil after the last page.
	unread engine.KeyRange
	page   []commitRecord
}

func makeCommitScanner(reader engine.Reader, record *shardRecord, firstEpoch base.Epoch) commitScanner {
	if !record.transactionSummary.IsUsed {
		return commitScanner{}
	}
	start := record.appendCommitPrefix(nil, firstEpoch)
	return commitScanner{reader: reader, unread: engine.KeyRange{Start: start, End: schema.MakePrefixEnd(start[:schema.KeyspacePrefixSize])}}
}

// readNext returns found=false after the last record. The caller owns the record.
func (s *commitScanner) readNext() (next commitRecord, found bool, err error) {
	return s.readNextThrough(base.MaxEpoch)
}

// readNextThrough is readNext for the records up to lastEpoch. It leaves the others unread.
func (s *commitScanner) readNextThrough(lastEpoch base.Epoch) (next commitRecord, found bool, err error) {
	if len(s.page) == 0 && s.unread.Start != nil {
		err = s.readPage()
	}
	if len(s.page) == 0 || err != nil || s.page[0].getEpoch() > lastEpoch {
		return next, false, err
	}
	next, s.page = s.page[0], s.page[1:]
	return next, true, nil
}

func (s *commitScanner) readPage() error {
	start, size := s.unread.Start, 0
	s.unread.Start = nil
	return engine.ScanValues(s.reader, start, s.unread.End, func(key, value []byte) (bool, error) {
		data := slices.Concat(key[schema.KeyspacePrefixSize:], value)
		record := commitRecord{key: slices.Clip(data[:len(data)-len(value)]), value: data[len(data)-len(value):]}
		if !record.isValid() {
			return false, schema.MakeRecordError(key)
		}
		if s.page, size = append(s.page, record), size+len(data); size >= commitPageSize {
			s.unread.Start = engine.MakeSuccessor(key)
		}
		return s.unread.Start == nil, nil
	})
}

// GetOldestCommitEpoch returns the epoch from which IterateCommits has every written part. An undo has deleted those that it removed.
func (s *Image) GetOldestCommitEpoch() base.Epoch { return s.record.getOldestEpoch() }

// IterateCommits yields, in log order, the parts of transactions across shards that the entries from firstEpoch on have written.
// firstEpoch must not precede GetOldestCommitEpoch. It stops after an error.
func (s *Image) IterateCommits(firstEpoch base.Epoch) iter.Seq2[transaction.Commit, error] {
	return func(yield func(transaction.Commit, error) bool) {
		if err := s.visitCommits(firstEpoch, func(commit transaction.Commit) bool { return yield(commit, nil) }); err != nil {
			yield(transaction.Commit{}, s.damage.observeError(s.record.Shard, err))
		}
	}
}

func (s *Image) visitCommits(firstEpoch base.Epoch, visit func(transaction.Commit) bool) error {
	record := s.record
	record.HistoryStart = s.GetOldestCommitEpoch()
	if err := record.checkReadable(firstEpoch); err != nil {
		return err
	}
	for scanner := makeCommitScanner(s.view, &record, firstEpoch); ; {
		next, found, err := scanner.readNext()
		if !found {
			return err
		}
		if next.getKind() != commitRecordPart {
			continue
		}
		if commit, err := next.decodeCommit(); err != nil || !visit(commit) {
			return err
		}
	}
}
