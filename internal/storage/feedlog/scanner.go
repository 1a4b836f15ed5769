package feedlog

import (
	"bytes"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/feed"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// omittedItemCost is what an item that is read and not returned takes from the size of a page, which so bounds its work.
const omittedItemCost = 64

// Scanner fills one feed.Page at a time, shard by shard.
type Scanner struct {
	*feed.ReadRequest
	// remainingSize starts at the size of the page.
	remainingSize int
	// version6Epoch is topology.Settings.FeedVersion6Epoch.
	version6Epoch base.Epoch
	// hasCommitEpochIDs is that of the Bounds of the current shard.
	hasCommitEpochIDs bool

	// items has those of all shards so far.
	items []byte
	item  feed.Item
	// withheld is the encoded metadata of an item with a header, whose record has had no write with Prefix so far. It is
	// empty otherwise.
	withheld []byte
	key      []byte
}

// BeginPage invalidates the earlier results of ReadShard.
func (s *Scanner) BeginPage(request *feed.ReadRequest, pageSize int, version6Epoch base.Epoch) {
	s.ReadRequest, s.remainingSize, s.version6Epoch, s.items = request, pageSize, version6Epoch, s.items[:0]
}

// IsFull reports whether the page must end.
func (s *Scanner) IsFull() bool { return s.remainingSize <= 0 }

// ReadShard returns the items from start on. The replica must have every entry of the snapshot To, and no intent in it.
func (s *Scanner) ReadShard(reader engine.Reader, keyspace Keyspace, bounds Bounds, start feed.Position) (page feed.ShardPage, _ error) {
	s.hasCommitEpochIDs = bounds.hasCommitEpochIDs
	if start.Epoch < s.From.Epoch {
		start = feed.Position{Epoch: s.From.Epoch}
	}
	offset, endSize := len(s.items), 0
	if s.ShardSizeLimit > 0 {
		endSize = max(s.remainingSize-s.ShardSizeLimit, 0)
	}
	s.key, s.withheld = keyspace.appendKey(s.key[:0], start), s.withheld[:0]
	err := engine.ScanUntilError(reader, s.key, schema.MakePrefixEnd(s.key[:schema.KeyspacePrefixSize]), func(cursor engine.Cursor) (bool, error) {
		position, valueOffset, isValid := decodeRecord(cursor.GetKey()[schema.KeyspacePrefixSize:], cursor.GetRecord().GetHead(), &s.item)
		switch {
		case !isValid:
			return false, schema.MakeRecordError(cursor.GetKey())
		case s.item.HasHeader && s.item.Header.SettledEpoch >= s.To.Epoch:
			return false, nil
		case s.item.HasHeader:
			s.releaseHeader(false)
		}
		if s.remainingSize <= endSize && len(s.withheld) == 0 {
			page.Next = position
			return false, nil
		}
		// A part may belong to the window although it is written after that, and its counter then includes the deltas before it.
		isNeeded := position.Epoch < s.To.Epoch || s.item.IsPart || s.item.Write.Operation == feed.OperationDelta
		return true, s.addItem(cursor, valueOffset, isNeeded)
	})
	s.releaseHeader(false)
	page.Items = slices.Clip(s.items[offset:])
	return page, err
}

// addItem takes the cursor of s.item.
func (s *Scanner) addItem(cursor engine.Cursor, valueOffset int, isNeeded bool) error {
	item := &s.item
	switch {
	case item.HasHeader && item.Header.Kind == feed.KindReset:
		if isNeeded && (bytes.HasPrefix(s.Prefix, item.Header.ResetPrefix) || bytes.HasPrefix(item.Header.ResetPrefix, s.Prefix)) {
			s.appendItem(item)
			return nil
		}
	case isNeeded && len(item.Write.Key) > 0 && bytes.HasPrefix(item.Write.Key, s.Prefix):
		value, err := cursor.ReadValue()
		if err == nil {
			s.releaseHeader(true)
			item.Write.Value = value[valueOffset:]
			s.appendItem(item)
		}
		return err
	case item.HasHeader:
		item.Write, item.Counter = feed.Write{}, 0
		s.withheld = item.AppendMetadata(s.withheld)
	}
	s.remainingSize -= omittedItemCost
	return nil
}

// releaseHeader ends the wait of s.withheld, if any. Without a write only a part needs its header, to be counted.
func (s *Scanner) releaseHeader(hasWrite bool) {
	if len(s.withheld) == 0 {
		return
	}
	var header feed.Item
	header.ReadMetadata(new(codec.MakeReader(s.withheld)))
	if hasWrite || header.IsPart {
		s.appendItem(&header)
	}
	s.withheld = s.withheld[:0]
}

func (s *Scanner) appendItem(item *feed.Item) {
	if s.OmitsRequestIDs {
		item.Header.RequestID = nil
	}
	// The ID of a change has SettledEpoch, which an open intent keeps equal in two histories. Earlier changes keep their IDs.
	if s.hasCommitEpochIDs || s.version6Epoch != 0 && item.Header.CommitEpoch >= s.version6Epoch {
		item.Header.SettledEpoch = item.Header.CommitEpoch
	}
	size := len(s.items)
	s.items = item.AppendTo(s.items)
	s.remainingSize -= len(s.items) - size
}
