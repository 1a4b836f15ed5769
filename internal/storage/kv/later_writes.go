package kv

import (
	"errors"
	"iter"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// IsWrittenAfter reports whether an entry after start may have stored version in epoch. A Reapplication stores the
// versions of an earlier generation, so only the epoch can tell for those.
func IsWrittenAfter(start raft.ImageMeta, version base.Version, epoch base.Epoch) bool {
	mayBeReapplied := countPromotions(start.Term) > 0 && epoch >= max(start.Epoch, 1) && version < base.ComputeVersion(start.Term, 0)
	return mayBeReapplied || version > base.ComputeVersion(start.Term, start.Index)
}

// IterateWritesAfter yields, in key order, the current items for which IsWrittenAfter holds. It reads every key and
// needs no history. An item is valid only until the next one, and the sequence stops after an error.
func (s *Image) IterateWritesAfter(start raft.ImageMeta) iter.Seq2[command.Item, error] {
	return func(yield func(command.Item, error) bool) {
		proceed := true
		err := s.scanRecords([]schema.Kind{schema.KindData}, nil, func(kind schema.Kind, key, stored []byte) bool {
			value, err := schema.DecodeValue([]byte{byte(kind)}, stored)
			if err != nil || IsWrittenAfter(start, value.Version, value.Epoch) {
				proceed = yield(s.record.makeItem(key, value), err) && err == nil
			}
			return proceed
		})
		if err != nil && proceed {
			yield(command.Item{}, err)
		}
	}
}

// VisitVersions visits each version in the keys, the request IDs and the history, with repetitions and zeros.
func (s *Image) VisitVersions(visit func(base.Version)) error {
	var decodeError error
	err := s.scanRecords([]schema.Kind{schema.KindChanges, schema.KindData, schema.KindRequest, schema.KindUndo}, nil, func(kind schema.Kind, _, stored []byte) bool {
		var value schema.Value
		var record requestRecord
		switch kind {
		case schema.KindChanges:
			decodeError = visitAllChanges(stored, func(c change) { visit(c.version) })
		case schema.KindRequest:
			record, decodeError = decodeRequestRecord(stored)
		default:
			value, decodeError = schema.DecodeValue([]byte{byte(kind)}, stored)
		}
		if decodeError == nil {
			visit(max(value.Version, record.result.Version))
		}
		return decodeError == nil
	})
	return errors.Join(err, decodeError)
}
