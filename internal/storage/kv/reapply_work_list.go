package kv

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/reapply"
	"github.com/puvela/twinkv/internal/storage/schema"
	"github.com/puvela/twinkv/internal/storage/staging"
)

func (r *shardRecord) makeWorkKey(key []byte) []byte {
	return append(r.appendNamespacePrefix(nil, schema.NamespaceWorkList), key...)
}

func (s *reapplyShard) LoadWorkRecord(key []byte) ([]byte, error) {
	value, err := s.batch.readValue(s.handle.makeWorkKey(key))
	if len(value) == 0 {
		return nil, err
	}
	return value, err
}

func (s *reapplyShard) StoreWorkRecord(key, value []byte) {
	s.batch.writes.Set(s.handle.makeWorkKey(key), nil, value)
}

func (s *reapplyShard) DeleteWorkRecord(key []byte) { s.batch.writes.Delete(s.handle.makeWorkKey(key)) }

// scanWorkList runs a command.QueryWorkList.
func (p pastReader) scanWorkList(query *command.Query) (command.Page, error) {
	if string(query.Key) == reapply.StateKey {
		return command.Page{Items: []command.Item{{Key: query.Key, Value: p.record.copyReapplyState().AppendTo(nil)}}}, nil
	}
	if string(query.Key) == JobTableKey {
		return command.Page{Items: []command.Item{{Key: query.Key, Value: cmp.Or(p.record.jobs, &staging.Table{}).AppendTo(nil)}}}, nil
	}
	prefix, start := p.record.makeWorkKey(nil), query.Key
	if bytes.Compare(query.After, start) >= 0 {
		start = engine.MakeSuccessor(query.After)
	}
	builder := pageBuilder{limits: command.PageLimits{ItemCount: query.Limit, Size: command.MaxPageSize}}
	end := schema.MakePrefixEnd(slices.Concat(prefix, query.Key))
	err := engine.ScanUntilError(p.reader, slices.Concat(prefix, start), end, func(cursor engine.Cursor) (bool, error) {
		if !builder.checkRoom() {
			return false, nil
		}
		value, err := cursor.ReadValue()
		return err == nil && builder.addItem(command.Item{Key: cursor.GetKey()[len(prefix):], Value: value}), err
	})
	return builder.page, err
}
