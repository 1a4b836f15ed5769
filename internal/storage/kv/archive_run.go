package kv

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

const (
	// A run ends at maxRunEntryCount entries, whose record fills about one block, or once its data reaches maxRunSize.
	maxRunEntryCount = 128
	maxRunSize       = 256 << 10
	// runEntryOverhead is about what an entry adds to the record of its run.
	runEntryOverhead = 24
)

// archiveRun is the decoded value of a schema.KindArchive key, which has the index of the last of entries.
//
// From version.V5 on, the record is an engine list. The data of its commands are the bodies, and their sizes end the value.
// Any other record has all data in its value: one entry at cluster versions 3 and 4, and several before.
type archiveRun struct {
	// offset is the archiveEnd of the shard before the run was added.
	offset   int64
	previous raft.EntryID
	entries  []raft.Entry
	// bodySizes is parallel to entries in a list, and otherwise empty. An entry with a positive size lacks its Data.
	bodySizes []int
}

func (r *archiveRun) appendTo(buffer []byte) []byte {
	buffer = raft.AppendEntries(raft.AppendEntryID(codec.AppendUvarint(buffer, r.offset), r.previous), r.entries)
	for _, size := range r.bodySizes {
		buffer = codec.AppendUvarint(buffer, size)
	}
	return buffer
}

// readRecord decodes the record of cursor, and reads no body of a list. The entries alias the cursor's value.
func (r *archiveRun) readRecord(cursor engine.Cursor) error {
	value, err := cursor.ReadValue()
	if err != nil {
		return err
	}
	reader := codec.MakeReader(value)
	r.offset, r.previous = int64(reader.ReadUvarint()), raft.ReadEntryID(&reader)
	r.entries, r.bodySizes = raft.ReadEntries(&reader, r.entries), r.bodySizes[:0]
	for isList := cursor.GetRecord().IsList(); isList && len(r.bodySizes) < len(r.entries); {
		r.bodySizes = append(r.bodySizes, int(uint32(reader.ReadUvarint())))
	}
	if reader.Finish() != nil || len(r.entries) == 0 || r.entries[0].Index != r.previous.Index+1 {
		return schema.MakeRecordError(cursor.GetKey())
	}
	return nil
}

// replaceEntries makes r a list with the first of entries, and returns its bodies.
func (r *archiveRun) replaceEntries(entries []raft.Entry, layout ArchiveLayout) []engine.ListedBody {
	r.entries, r.bodySizes = r.entries[:0], r.bodySizes[:0]
	bodies := make([]engine.ListedBody, 0, min(len(entries), maxRunEntryCount))
	for size := 0; len(r.entries) < cap(bodies) && size < maxRunSize; {
		entry, body := entries[len(r.entries)], engine.ListedBody{}
		size += len(entry.Data)
		if entry.Kind == raft.EntryNormal && len(entry.Data) > 0 { // The log locates only those.
			body.Data, entry.Data = entry.Data, nil
			if layout == ArchiveInLog {
				body.Version, body.Term = base.ComputeVersion(entry.Term, entry.Index), entry.Term
			}
			bodies = append(bodies, body)
		}
		r.entries, r.bodySizes = append(r.entries, entry), append(r.bodySizes, len(body.Data))
	}
	return bodies
}

func (r *archiveRun) getBodySize(position int) int {
	if len(r.bodySizes) == 0 {
		return 0
	}
	return r.bodySizes[position]
}

func (r *archiveRun) getDataSize(position int) int {
	return len(r.entries[position].Data) + r.getBodySize(position)
}

// countBodies returns the number of bodies of the entries before position.
func (r *archiveRun) countBodies(position int) (count int) {
	for earlier := range position {
		count += min(r.getBodySize(earlier), 1)
	}
	return count
}

// computeOffset returns the offset of the entry with index. A record that is no list counts as a whole.
func (r *archiveRun) computeOffset(index base.LogIndex) int64 {
	offset := r.offset
	for position := 0; position < len(r.bodySizes) && r.entries[position].Index < index; position++ {
		offset += int64(r.getDataSize(position) + runEntryOverhead)
	}
	return offset
}
