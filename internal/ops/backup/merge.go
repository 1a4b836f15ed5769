package backup

import (
	"bytes"
	"fmt"
	"iter"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// shardCursor reads one backup's file of a shard.
type shardCursor struct {
	backup   *Backup
	content  adminpb.CopyContent
	pullItem func() (*adminpb.Item, error, bool)
	// item is nil at the end of the file.
	item *adminpb.Item
}

func (c *shardCursor) readItem() (err error) {
	c.item, err, _ = c.pullItem()
	return err
}

func (c *shardCursor) isAtKey() bool { return c.item != nil && c.item.Request == nil }

// listLayers returns the backups from the last one that has the whole shard.
func (c *chain) listLayers(shard int) []*Backup {
	first := len(c.backups) - 1
	for first > 0 && c.backups[first].Shards[shard].Content != adminpb.CopyContent_COPY_CONTENT_FULL {
		first--
	}
	return c.backups[first:]
}

func (c *chain) isInSnapshot(item *adminpb.Item) bool {
	return c.snapshot.IsZero() || base.Epoch(item.Epoch) < c.snapshot.Epoch
}

// isLiveRequest reports whether item is a request ID of the snapshot that the source remembered at the last backup.
func (c *chain) isLiveRequest(shard int, item *adminpb.Item) bool {
	return item.Request != nil && c.isInSnapshot(item) && item.Request.Period >= c.getNewest().Shards[shard].OldestRequestPeriod
}

// visitKeys visits the keys with prefix that shard has at the snapshot, in order. It returns their totals, with the
// number of request IDs. Damage can show only after some keys were visited.
func (c *chain) visitKeys(shard int, prefix []byte, visit func(*adminpb.Item) error) (totals Totals, err error) {
	var cursors []*shardCursor
	for _, backup := range c.listLayers(shard) {
		pullItem, stop := iter.Pull2(backup.iterateItems(shard))
		defer stop()
		cursor := &shardCursor{backup: backup, content: backup.Shards[shard].Content, pullItem: pullItem}
		if err := cursor.readItem(); err != nil {
			return totals, err
		}
		cursors = append(cursors, cursor)
		totals.FileSize += backup.Shards[shard].FileSize
	}
	for key, found := findLowestKey(cursors); found; key, found = findLowestKey(cursors) {
		var state *adminpb.Item
		for _, cursor := range cursors {
			if state, err = c.applyLayer(cursor, key, state); err != nil {
				return totals, err
			}
		}
		if state == nil || !bytes.HasPrefix(key, prefix) {
			continue
		}
		totals.addItem(state)
		if err := visit(state); err != nil {
			return totals, err
		}
	}
	for _, cursor := range cursors {
		for cursor.item != nil {
			if c.isLiveRequest(shard, cursor.item) && len(cursor.item.Request.Id) > 0 {
				totals.addItem(cursor.item)
			}
			if err := cursor.readItem(); err != nil {
				return totals, err
			}
		}
	}
	return totals, nil
}

func findLowestKey(cursors []*shardCursor) (lowest []byte, found bool) {
	for _, cursor := range cursors {
		if cursor.isAtKey() && (!found || bytes.Compare(cursor.item.Key, lowest) < 0) {
			lowest, found = cursor.item.Key, true
		}
	}
	return lowest, found
}

// applyLayer consumes the items of key in cursor, and returns the key's state after them. previous is its state in the
// earlier backups. Nil means absent.
func (c *chain) applyLayer(cursor *shardCursor, key []byte, previous *adminpb.Item) (state *adminpb.Item, err error) {
	if cursor.content == adminpb.CopyContent_COPY_CONTENT_REVISIONS { // The other contents list every existing key.
		state = previous
	}
	for cursor.isAtKey() && bytes.Equal(cursor.item.Key, key) {
		switch item := cursor.item; {
		case !c.isInSnapshot(item):
		case item.Kind == adminpb.ItemKind_ITEM_KIND_VALUE:
			state = item
		case item.Kind == adminpb.ItemKind_ITEM_KIND_ABSENT:
			state = nil
		case previous.GetVersion() == item.Version:
			state = previous
		default:
			return nil, fmt.Errorf("%s: %w: it needs key=%.64q at version=%d, and the earlier backups have version=%d",
				cursor.backup.path, ErrDamaged, key, item.Version, previous.GetVersion())
		}
		if err := cursor.readItem(); err != nil {
			return nil, err
		}
	}
	return state, nil
}

// listRequests returns the request IDs and the rewinds of shard at the snapshot.
func (c *chain) listRequests(shard int) (records []command.RequestRecord, err error) {
	for _, backup := range c.listLayers(shard) {
		hasExpired := backup.Shards[shard].NewestRequestPeriod < c.getNewest().Shards[shard].OldestRequestPeriod
		if hasExpired || backup.Shards[shard].RequestCount == 0 {
			continue
		}
		for item, err := range backup.iterateRequests(shard) {
			if err != nil {
				return nil, err
			}
			if !c.isLiveRequest(shard, item) {
				continue
			}
			record, err := adminpb.DecodeRequest(item.Request)
			if err != nil {
				return nil, fmt.Errorf("%s: %w: request ID=%.64q: %w", backup.path, ErrDamaged, item.Request.Id, err)
			}
			record.Epoch = base.Epoch(item.Epoch)
			records = append(records, record)
		}
	}
	return records, nil
}

// checkRewinds fails if the snapshot was taken in the middle of a restore or a revert of keys with prefix.
// It also fails between the parts of a reapplied transaction.
func (c *chain) checkRewinds(shard int, prefix []byte) error {
	if err := c.getNewest().checkWholeReapplications(shard, c.snapshot.Epoch); err != nil {
		return err
	}
	records, err := c.listRequests(shard)
	if rewind := command.CollectRewinds(records).FindUnfinished(prefix); rewind != nil {
		return fmt.Errorf("%w: the snapshot has an unfinished restore or revert of prefix=%.64q", ErrPartialTransactions, rewind.Prefix)
	}
	return err
}
