package replicamerge

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/recordloss"
)

// Survey describes one replica of a shard.
type Survey struct {
	Unreadable recordloss.Loss
	// DamagedRanges is the part of Unreadable that kv.Store.DiscardRange has yet to remove.
	DamagedRanges recordloss.Loss
	// Readable is the result of kv.Store.FindReadableRecords, a part of DamagedRanges.
	Readable recordloss.Loss
	// Expiring is the result of kv.Store.FindExpiringKeys for Unreadable.
	Expiring recordloss.Loss
	// SharingShards are the other shards of the node that still need their records in an unreadable range of this replica.
	SharingShards []base.ShardID
	// IsStopped is set if the replica applies no entries.
	IsStopped bool
	// Entries are the log after the applied entry, committed or not.
	Entries []raft.Entry
	Record  ShardRecord
}

// GetApplied returns the entry that precedes s.Entries.
func (s *Survey) GetApplied() raft.EntryID { return s.Record.GetApplied() }

// HasEntry reports whether id is the applied entry or one of s.Entries.
func (s *Survey) HasEntry(id raft.EntryID) bool {
	return s.GetApplied() == id || slices.ContainsFunc(s.Entries, func(entry raft.Entry) bool { return entry.GetID() == id })
}

// FindDescendantTerm returns the last term of the log if the applied state is known to descend from earlier, which another
// replica has applied, and otherwise zero. Only ListChangedKeys can tell that once a forced recovery lies between the two.
func (s *Survey) FindDescendantTerm(earlier raft.EntryID) base.Term {
	applied := s.GetApplied()
	switch {
	case earlier.Index > applied.Index || earlier.Term.GetRecoveryNumber() != applied.Term.GetRecoveryNumber():
		return 0
	case len(s.Entries) > 0:
		return s.Entries[len(s.Entries)-1].Term
	default:
		return applied.Term
	}
}

// Encode returns the input of kv.DecodeSurvey.
func (s *Survey) Encode() []byte {
	buffer := s.Record.AppendTo(nil)
	buffer = s.Unreadable.AppendTerminated(codec.AppendBool(buffer, s.IsStopped))
	buffer = raft.AppendEntries(s.Readable.AppendTerminated(s.DamagedRanges.AppendTerminated(buffer)), s.Entries)
	if len(s.SharingShards) == 0 {
		return s.Expiring.AppendTo(buffer)
	}
	buffer = s.Expiring.AppendTerminated(buffer)
	for _, shard := range s.SharingShards {
		buffer = codec.AppendUvarint(buffer, shard)
	}
	return buffer
}

// ReadSurvey reads the rest of the result of Encode, after record. The Survey aliases the data of reader.
func ReadSurvey(reader *codec.Reader, record ShardRecord) *Survey {
	survey := &Survey{Record: record, IsStopped: reader.ReadBool()}
	survey.Unreadable, survey.DamagedRanges, survey.Readable = recordloss.Read(reader), recordloss.Read(reader), recordloss.Read(reader)
	survey.Entries, survey.Expiring = raft.ReadEntries(reader, nil), recordloss.Read(reader)
	for reader.GetRemaining() > 0 {
		survey.SharingShards = append(survey.SharingShards, base.ShardID(reader.ReadUvarint()))
	}
	return survey
}

// Excerpt holds the first records that a replica has in some ranges.
type Excerpt struct {
	Applied raft.EntryID
	Records []recordloss.Record
	// HasMore is set if records may follow the last one.
	HasMore bool
}

// Encode returns the input of DecodeExcerpt.
func (e *Excerpt) Encode() []byte {
	return recordloss.AppendRecords(codec.AppendBool(raft.AppendEntryID(nil, e.Applied), e.HasMore), e.Records)
}

// DecodeExcerpt returns an Excerpt that aliases data.
func DecodeExcerpt(data []byte) (*Excerpt, error) {
	reader := codec.MakeReader(data)
	excerpt := &Excerpt{Applied: raft.ReadEntryID(&reader), HasMore: reader.ReadBool(), Records: recordloss.ReadRecords(&reader)}
	return excerpt, reader.Finish()
}

// LaggingState locates the state of a lagging replica in the history of another one.
type LaggingState struct {
	// Ancestor is the replica's applied entry, or a later entry that is known to descend from it.
	Ancestor raft.EntryID
	// Epoch is the first one that can list a write which the replica lacks.
	Epoch base.Epoch
	// The replica has all writes of the entries through Complete. The zero value makes all writes of Epoch count as changes.
	Complete raft.EntryID
}
