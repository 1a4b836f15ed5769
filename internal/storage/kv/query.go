package kv

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// Query reads the committed state of shard. The caller owns the returned Page.
func (s *Store) Query(shard base.ShardID, query *command.Query) (command.Page, error) {
	return s.QueryThrough(s.engine, shard, query)
}

// OpenReadSession returns a reader for QueryThrough. The caller must close it.
func (s *Store) OpenReadSession(mayWait engine.WaitPolicy) engine.View {
	return s.engine.OpenReadSession(mayWait)
}

// NewHookedReader returns a reader for QueryThrough.
func (s *Store) NewHookedReader(beforeWait engine.WaitHook) engine.Reader {
	return s.engine.NewHookedReader(beforeWait)
}

// queriedRecords saves a get the allocation of a shardRecord, which is larger than most values.
var queriedRecords = sync.Pool{New: func() any { return new(shardRecord) }}

// QueryThrough is Query with a reader of the store's current state.
func (s *Store) QueryThrough(reader engine.Reader, shard base.ShardID, query *command.Query) (command.Page, error) {
	record := queriedRecords.Get().(*shardRecord)
	defer queriedRecords.Put(record)
	if handle := s.findHandle(shard); handle != nil {
		handle.copyCommitted(record)
	} else {
		*record = shardRecord{ShardState: ShardState{Shard: shard}}
	}
	if err := record.checkExists(); err != nil {
		return command.Page{}, err
	}
	if record.jobs.LocksQuery(query) {
		return command.Page{}, ErrShardLocked
	}
	if query.Kind != command.QueryWorkList { // A running job changes no key outside its prefix.
		record.jobs = nil
	}
	page, err := pastReader{reader, record, base.MaxEpoch}.runQuery(query)
	return page, s.damage.observeError(shard, err)
}

func (p pastReader) runQuery(query *command.Query) (command.Page, error) {
	if err := cmp.Or(p.record.checkReadable(p.epoch), p.record.checkUnlocked(p.epoch)); err != nil {
		return command.Page{}, err
	}
	switch query.Kind {
	case command.QueryGet:
		item, err := p.getItem(query.Key)
		if err != nil || item.Version == 0 {
			return command.Page{}, err
		}
		item.Key = nil
		return command.Page{Items: []command.Item{item}}, nil
	case command.QueryScan:
		return p.scanPage(query)
	case command.QueryWorkList:
		return p.scanWorkList(query)
	default:
		return command.Page{}, fmt.Errorf("%w: query kind=%d is unknown", command.ErrInvalid, query.Kind)
	}
}

func (p pastReader) scanPage(query *command.Query) (command.Page, error) {
	start, last := query.GetKeyBounds()
	return p.scanSnapshot(query.Key, start, last, query.GetPageLimits())
}

// scanEntryState merges the current values that are old enough with the replaced ones.
func (p pastReader) scanEntryState(prefix, start, last []byte, limits command.PageLimits) (command.Page, error) {
	current, err := p.scanCurrentValues(prefix, start, last, limits)
	if err != nil || p.isCurrent() {
		return current, err
	}
	if current.HasMore {
		last = current.Items[len(current.Items)-1].Key
	}
	replaced, err := p.scanReplacedValues(prefix, start, last, limits)
	if err != nil || len(replaced.Items) == 0 {
		return current, err
	}
	// A page that is truncated fills the merged page by itself, so the merged page ends no later than it does.
	items := slices.Concat(current.Items, replaced.Items)
	slices.SortFunc(items, func(a, b command.Item) int { return bytes.Compare(a.Key, b.Key) })
	// storeUndoRecord may have copied a value that is still current.
	items = slices.CompactFunc(items, func(a, b command.Item) bool { return bytes.Equal(a.Key, b.Key) })
	merged := pageBuilder{limits: limits, page: command.Page{HasMore: current.HasMore || replaced.HasMore}}
	for _, item := range items {
		merged.addItem(item)
	}
	return merged.page, nil
}

// scanCurrentValues ends with the key last, which has prefix, unless that is nil.
func (p pastReader) scanCurrentValues(prefix, start, last []byte, limits command.PageLimits) (command.Page, error) {
	keyspacePrefix := schema.AppendKeyspacePrefix(nil, schema.KindData, p.record.Shard, p.record.keyspace)
	end := schema.MakePrefixEnd(slices.Concat(keyspacePrefix, prefix))
	if last != nil {
		end = slices.Concat(keyspacePrefix, last, []byte{0})
	}
	builder := pageBuilder{limits: limits}
	err := engine.ScanUntilError(p.reader, slices.Concat(keyspacePrefix, start), end, func(cursor engine.Cursor) (bool, error) {
		if header, err := schema.DecodeHeader(cursor.GetKey(), cursor.GetRecord()); err != nil || header.Epoch >= p.epoch {
			return true, err
		}
		return builder.addStoredItem(p.record, cursor.GetKey()[schema.KeyspacePrefixSize:], cursor)
	})
	return builder.page, err
}

// pageBuilder collects items up to the one that reaches limits.
type pageBuilder struct {
	page   command.Page
	limits command.PageLimits
	size   int
}

// checkRoom is called for an item that exists. It returns false if the page is full.
func (b *pageBuilder) checkRoom() bool {
	isFull := len(b.page.Items) == b.limits.ItemCount || b.size >= b.limits.Size
	b.page.HasMore = b.page.HasMore || isFull
	return !isFull
}

// addStoredItem is addItem for the value at cursor, which it reads only if the page has room.
func (b *pageBuilder) addStoredItem(record *shardRecord, userKey []byte, cursor engine.Cursor) (bool, error) {
	if !b.checkRoom() {
		return false, nil
	}
	stored, err := cursor.ReadValue()
	if err != nil {
		return false, err
	}
	value, err := schema.DecodeValue(cursor.GetKey(), stored)
	return err == nil && b.addItem(record.makeItem(userKey, value)), err
}

// addItem copies item. It returns false if the page was full.
func (b *pageBuilder) addItem(item command.Item) bool {
	if !b.checkRoom() {
		return false
	}
	data := slices.Concat(item.Key, item.Value)
	item.Key, item.Value = slices.Clip(data[:len(item.Key)]), data[len(item.Key):]
	b.page.Items = append(b.page.Items, item)
	b.size += len(data)
	return true
}
