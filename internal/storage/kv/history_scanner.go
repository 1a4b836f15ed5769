package kv

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// changeBufferSize is the size of the schema.KindChanges records from which a changeScanner stops reading ahead.
const changeBufferSize = 64 << 10

// changeScanner reads the changes of a shard from an epoch on, in log order. It keeps no iterator open, so its user may
// pause, and may read and write other records. The history must not change meanwhile.
type changeScanner struct {
	reader     engine.Reader
	firstEpoch base.Epoch
	// unread has the schema.KindChanges records that follow buffer, and recentChanges follow those. Start is nil once both
	// have been read.
	unread        engine.KeyRange
	recentChanges []byte
	buffer        []byte
	// includesConditions is set only by an export. It includes each kind with isOnlyExported.
	includesConditions bool
}

func makeChangeScanner(reader engine.Reader, record *shardRecord, firstEpoch base.Epoch) changeScanner {
	start := schema.AppendChangesPrefix(nil, record.Shard, record.keyspace, firstEpoch)
	return changeScanner{
		reader: reader, firstEpoch: firstEpoch, recentChanges: record.recentChanges,
		unread: engine.KeyRange{Start: start, End: schema.MakePrefixEnd(start[:schema.KeyspacePrefixSize])},
	}
}

// readNext returns found=false after the last change. The key of the change stays valid.
func (s *changeScanner) readNext() (next change, found bool, err error) {
	for len(s.buffer) > 0 || s.unread.Start != nil {
		if len(s.buffer) == 0 {
			if err := s.fillBuffer(); err != nil {
				return change{}, false, err
			}
			continue
		}
		reader := codec.MakeReader(s.buffer)
		if next = readChange(&reader); reader.GetError() != nil {
			return change{}, false, schema.MakeRecordError([]byte{byte(schema.KindChanges)})
		}
		s.buffer = s.buffer[len(s.buffer)-reader.GetRemaining():]
		if next.epoch >= s.firstEpoch && (!next.kind.isOnlyExported() || s.includesConditions) {
			return next, true, nil
		}
	}
	return change{}, false, nil
}

func (s *changeScanner) fillBuffer() error {
	start := s.unread.Start
	s.buffer, s.unread.Start = nil, nil
	err := engine.ScanValues(s.reader, start, s.unread.End, func(key, changes []byte) (bool, error) {
		if s.buffer = append(s.buffer, changes...); len(s.buffer) >= changeBufferSize {
			s.unread.Start = engine.MakeSuccessor(key)
		}
		return s.unread.Start == nil, nil
	})
	if s.unread.Start == nil {
		s.buffer = append(s.buffer, s.recentChanges...)
	}
	return err
}
