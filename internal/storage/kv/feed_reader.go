package kv

import (
	"errors"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/feed"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/feedlog"
)

// FeedRead selects the items of one shard.
type FeedRead struct {
	feed.ShardPosition
	// No entry below the end of the window follows LastIndex.
	LastIndex base.LogIndex
}

// feedSource is a replica that has items in a window.
type feedSource struct {
	// index is that of its FeedRead.
	index            int
	keyspace         feedlog.Keyspace
	bounds           feedlog.Bounds
	replacementCount uint32
}

// ReadFeed fills the elements of page that have feed.StatusOK, and cuts it once scanner is full. page is parallel to reads. It
// does no I/O for a shard without a write since the start of the window, and fails only with an error that is not confined to
// one replica. It is safe on any goroutine.
func (s *Store) ReadFeed(scanner *feedlog.Scanner, reads []FeedRead, page feed.Page) (_ feed.Page, err error) {
	sources := make([]feedSource, 0, len(reads))
	for index, read := range reads {
		if status := &page[index].Status; *status == feed.StatusOK {
			record := s.getCommitted(read.Shard)
			if *status = record.checkFeedRead(scanner, read); *status == feed.StatusOK && record.Feed.HasItemsFrom(scanner.From.Epoch) {
				sources = append(sources, feedSource{index, record.getFeedKeyspace(), record.Feed, record.replacementCount})
			}
		}
	}
	session := s.engine.OpenReadSession(nil) // It follows those checks, so it has every entry that they have seen.
	defer func() { err = errors.Join(err, session.Close()) }()
	for _, source := range sources {
		if page[source.index], err = s.scanFeed(session, scanner, reads[source.index], source); err != nil || scanner.IsFull() {
			return page[:source.index+1], err
		}
	}
	return page, nil
}

func (s *Store) scanFeed(reader engine.Reader, scanner *feedlog.Scanner, read FeedRead, source feedSource) (feed.ShardPage, error) {
	page, err := scanner.ReadShard(reader, source.keyspace, source.bounds, read.Position)
	if errors.Is(s.damage.observeError(read.Shard, err), ErrCorrupt) {
		return feed.ShardPage{Status: feed.StatusUnavailable}, nil
	}
	// Whatever deletes an item changes the record in the same batch, or in an earlier one.
	current := s.getCommitted(read.Shard)
	if current.replacementCount != source.replacementCount || current.checkFeedRead(scanner, read) != feed.StatusOK {
		page = feed.ShardPage{Status: feed.StatusUnavailable}
	}
	return page, err
}

func (r *shardRecord) checkFeedRead(scanner *feedlog.Scanner, read FeedRead) feed.Status {
	// An undo moves the items of the intents that it restores, so positions are equal only once it has ended.
	isInGeneration := computeEndedGeneration(r.Applied.Term)+1 == scanner.Generation && !r.removals.IsRunning()
	switch {
	case !r.exists || r.Applied.IsLogOnly || r.Fault != FaultNone || !isInGeneration:
		return feed.StatusUnavailable
	case r.Feed.HasLossAfter(scanner.From.Epoch):
		return feed.StatusLost
	case r.Applied.Index < read.LastIndex && r.Applied.Epoch < scanner.To.Epoch || r.checkUnlocked(scanner.To.Epoch) != nil:
		return feed.StatusUnavailable
	case scanner.From.Epoch < r.Feed.GetStart(r.lastChangeEpoch):
		return feed.StatusExpired
	default:
		return feed.StatusOK
	}
}
