package kv

import (
	"errors"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/feed"
	"github.com/puvela/twinkv/internal/storage/feedlog"
)

// FeedRead selects the items of one shard.
type FeedRead struct {
	feed.ShardPosition
	// No entry below the end of the window follows LastIndex.
	LastIndex base.LogIndex
}

// ReadFeed returns the next page of one shard. It does no I/O for a shard without a write since the start of the window, and
// fails only with an error that is not confined to that replica. It is safe on any goroutine.
func (s *Store) ReadFeed(scanner *feedlog.Scanner, read FeedRead) (feed.ShardPage, error) {
	record := s.getCommitted(read.Shard)
	if status := record.checkFeedRead(scanner, read); status != feed.StatusOK || !record.Feed.HasItemsFrom(scanner.From.Epoch) {
		return feed.ShardPage{Status: status}, nil
	}
	page, err := scanner.ReadShard(s.engine, record.getFeedKeyspace(), read.Position)
	if errors.Is(s.damage.observeError(read.Shard, err), ErrCorrupt) {
		return feed.ShardPage{Status: feed.StatusUnavailable}, nil
	}
	// Whatever deletes an item changes the record in the same batch, or in an earlier one.
	current := s.getCommitted(read.Shard)
	if current.replacementCount != record.replacementCount || current.checkFeedRead(scanner, read) != feed.StatusOK {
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
