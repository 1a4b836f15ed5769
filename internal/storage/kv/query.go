package kv

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// Query reads the committed state of shard. The caller owns the returned Page.
func (s *Store) Query(shard base.ShardID, query *command.Query) (command.Page, error) {
	record, err := s.findRecord(shard)
	if err != nil {
		return command.Page{}, err
	}
	page, err := runQuery(s.engine, &record, query)
	return page, s.damage.observeError(shard, err)
}

func runQuery(reader engine.Reader, record *shardRecord, query *command.Query) (command.Page, error) {
	if err := record.checkFault(); err != nil {
		return command.Page{}, err
	}
	if record.Applied.IsLogOnly {
		return command.Page{}, fmt.Errorf("shard=%d is log-only, and has no data to query", record.Shard)
	}
	key := make([]byte, 0, slotPrefixSize+len(query.Key))
	key = append(appendSlotPrefix(key, kindData, record.Shard, record.slot), query.Key...)
	switch query.Kind {
	case command.QueryGet:
		stored, found, err := reader.Get(key, nil, engine.WholeValue)
		if err != nil || !found {
			return command.Page{}, err
		}
		version, value, err := splitValue(key, stored)
		return command.Page{Items: []command.Item{{Value: value, Version: version}}}, err
	case command.QueryScan:
		return scanPage(reader, key, query)
	default:
		return command.Page{}, fmt.Errorf("%w: query kind=%d is unknown", command.ErrInvalid, query.Kind)
	}
}

func scanPage(reader engine.Reader, prefix []byte, query *command.Query) (page command.Page, err error) {
	start := prefix
	if len(query.After) > 0 && bytes.Compare(query.After, query.Key) >= 0 {
		start = engine.MakeSuccessor(slices.Concat(prefix[:slotPrefixSize], query.After))
	}
	limit, pageSize := query.Limit, 0
	if limit <= 0 || limit > command.MaxPageItemCount {
		limit = command.MaxPageItemCount
	}
	err = scanRange(reader, start, makePrefixEnd(prefix), func(key, stored []byte) (bool, error) {
		if page.HasMore = len(page.Items) == limit || pageSize >= command.MaxPageSize; page.HasMore {
			return false, nil
		}
		version, value, err := splitValue(key, stored)
		data, keySize := slices.Concat(key[slotPrefixSize:], value), len(key)-slotPrefixSize
		page.Items = append(page.Items, command.Item{Key: data[:keySize:keySize], Value: data[keySize:], Version: version})
		pageSize += len(data)
		return true, err
	})
	return page, err
}
