package kv

import (
	"strconv"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/feed"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/feedlog"
	"github.com/puvela/twinkv/internal/storage/reapply"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// This file tells package feedlog what each command writes. Every change of a user's key passes writeKeyWithHeader, except
// for the shared additions of a part, and for an undo, which deletes the items that it takes back.

// feedRecorder is the state of the change feed in a Batch.
type feedRecorder struct {
	feedlog.Recorder
	// addition, unless it is nil, has produced the value of the next write.
	addition *command.Addition
	// missingBase, unless it is nil, is the counter that addition has read, and that the feed does not have.
	missingBase *int64
	// sharedKeys are those of the open part, if it HasExclusiveAddition.
	sharedKeys map[string]bool
}

// SetFeedEnabled says whether later entries get items. It requires version.V5 to enable them, and is safe on any goroutine.
func (s *Store) SetFeedEnabled(isEnabled bool) { s.isFeedEnabled.Store(isEnabled) }

func (r *shardRecord) getFeedKeyspace() feedlog.Keyspace {
	return feedlog.Keyspace{Shard: r.Shard, ID: r.keyspace}
}

// ExpireFeed gives up the items below the epoch oldest. Like ExpireHistory, it deletes no record.
func (b *Batch) ExpireFeed(shard base.ShardID, oldest base.Epoch) {
	if handle := b.store.getHandle(shard); handle.exists {
		b.markChanged(handle)
		handle.Feed.ExpireItems(oldest)
	}
}

// markFeedLoss ends the cursors up to epoch. Below version.V5 there is none.
func (b *Batch) markFeedLoss(handle *shardHandle, epoch base.Epoch) {
	if b.store.hasVersion5.Load() {
		handle.Feed.MarkLoss(epoch)
	}
}

// markFeedRecovery takes the forced configuration of a recovery that is no promotion.
func (b *Batch) markFeedRecovery(handle *shardHandle, entry *raft.Entry) {
	b.markFeedLoss(handle, b.epoch)
	if string(entry.DecodeAnnotation()) == feedlog.RecoveryAnnotation {
		handle.Feed.MarkLoss(b.epoch) // The store may not know the cluster version yet.
		handle.Feed.UseCommitEpochIDs()
	}
}

// undoFeed deletes the items of the entries from the epoch target on.
func (b *Batch) undoFeed(handle *shardHandle, target base.Epoch) {
	if handle.Feed.HasItemsFrom(target) {
		handle.getFeedKeyspace().DeleteItems(b.writes, target)
	}
}

// beginFeedEntry must precede every change of the command at index.
func (b *Batch) beginFeedEntry(handle *shardHandle, index base.LogIndex) {
	entry := feedlog.Entry{Keyspace: handle.getFeedKeyspace(), Index: index, OldestIntentEpoch: base.MaxEpoch, Bounds: &handle.Feed, Writes: b.writes}
	if summary := &handle.transactionSummary; summary.IntentCount > 0 {
		entry.OldestIntentEpoch = summary.OldestIntentEpoch
	}
	handle.Feed.StartRecording(handle.lastChangeEpoch)
	b.feed.BeginEntry(entry)
}

// describeFeedCommand returns the header for a write of b.command that belongs to no part.
func (b *Batch) describeFeedCommand(handle *shardHandle) feed.Header {
	c, header := &b.command, feed.Header{Index: b.entry.Index, CommitEpoch: b.epoch}
	switch {
	case c.IsExpiration:
		header.Kind = feed.KindExpiry
	case c.Reapplication != nil:
		if header.Kind = feed.KindReapplied; len(c.Reapplication.Requests) == 1 {
			header.RequestID = c.Reapplication.Requests[0].RequestID
		}
	case c.Job != nil:
		job, _ := handle.jobs.FindJob(c.Job.ID)
		if header.Kind = feed.KindReapplied; job.Kind == command.JobRewind {
			header.Kind, header.ResetID, header.ResetPrefix = feed.KindReset, job.ID, []byte(job.Prefix)
		}
		if job.IsRunning() {
			header.Index = job.Commit.Index
		}
	default:
		header.RequestID = c.RequestID
	}
	return header
}

// recordFeedWrite takes the arguments of writeKeyWithHeader.
func (b *Batch) recordFeedWrite(handle *shardHandle, write *command.Write, stored *schema.Value) {
	f, addition, missingBase := &b.feed, b.feed.addition, b.feed.missingBase
	if f.addition, f.missingBase = nil, nil; !f.IsActive() {
		handle.Feed.StopRecording()
		return
	}
	if open := f.GetOpenHeader(); open == nil || !open.IsPart() && b.command.IsExpiration != (open.Kind == feed.KindExpiry) {
		f.OpenRecord(b.describeFeedCommand(handle), b.epoch)
	}
	item := feed.Write{Key: write.Key, Value: write.Value, Version: stored.Version, ExpiresAt: stored.Expiry.ExpiresAt}
	switch {
	case f.GetOpenHeader().Kind == feed.KindReset:
		f.StoreHeader()
	case write.Delete:
		f.AddWrite(feed.Write{Operation: feed.OperationDelete, Key: write.Key}, 0, engine.Origin{})
	case addition == nil:
		f.AddWrite(item, 0, b.findOrigin(write.Value))
	case f.isShared(handle, write.Key):
		counter, _ := command.ParseCounter(write.Value)
		f.addDelta(write.Key, addition.Amount, counter, stored.Expiry)
	default:
		if missingBase != nil {
			f.addBase(item, *missingBase)
		}
		item.Operation, item.Amount = feed.OperationAdd, addition.Amount
		f.AddWrite(item, 0, engine.Origin{})
	}
}

// addBase adds the write after which the counter of sum is counter.
func (f *feedRecorder) addBase(sum feed.Write, counter int64) {
	if sum.Value = strconv.AppendInt(nil, counter, 10); counter == 0 {
		sum = feed.Write{Operation: feed.OperationDelete, Key: sum.Key}
	}
	f.AddWrite(sum, 0, engine.Origin{})
}

// findMissingBases returns, by its index, the counter of each addition of part that the old site had and the shard has not, as when only
// one of them has expired a value. Under the rules of version.V5 it returns none, because all replicas must store the same items.
func (s *reapplyShard) findMissingBases(part *command.Reapplication, installation reapply.Installation) (map[int]*int64, error) {
	if installation.Header == nil || !s.batch.feed.IsActive() || !part.HasDelta() {
		return nil, nil
	}
	bases := map[int]*int64{}
	for _, index := range command.ListStoredCounterWrites(part.Writes) {
		write := &part.Writes[index]
		if write.Delta == nil {
			continue
		}
		current, err := s.ReadValue(write.Key)
		if err != nil {
			return nil, err
		}
		counter, isInteger := command.ParseCounter(current.Body)
		sum, hasSum := command.ParseCounter(write.Value)
		if hasSum && (counter != sum-write.Delta.Amount || !isInteger && current.Version != 0) {
			bases[index] = new(sum - write.Delta.Amount)
		}
	}
	return bases, nil
}

// isShared reports whether an addition of the open record to key is concurrent with others. Only a reapplied transaction
// passes an intent without being a part (see reapplyShard.IsLocked), and it has then loaded the table.
func (f *feedRecorder) isShared(handle *shardHandle, key []byte) bool {
	if f.GetOpenHeader().IsPart() {
		return f.sharedKeys[string(key)]
	}
	return handle.transactions != nil && handle.transactions.FindLocks(key) != nil
}

func (f *feedRecorder) addDelta(key []byte, amount, counter int64, expiry schema.Expiry) {
	f.AddWrite(feed.Write{Operation: feed.OperationDelta, Key: key, Amount: amount, ExpiresAt: expiry.ExpiresAt}, counter, engine.Origin{})
}

// openFeedPart precedes the writes of commit.
func (s *transactionShard) openFeedPart(commit *transaction.Commit) {
	f, intent := &s.batch.feed, commit.Intent
	if !f.IsActive() {
		return
	}
	header := feed.Header{
		Index: commit.Position.Index, RequestID: intent.RequestID, Attempt: intent.Attempt, CommitEpoch: commit.CommitEpoch, PartCount: commit.Votes.CountParts(),
	}
	if len(intent.Reapplication) > 0 {
		requestID, _, _ := describeReappliedRequest(intent.Reapplication, command.Result{}, 0) // The prepare has decoded it.
		header.Kind, header.RequestID = feed.KindReapplied, requestID
	}
	f.OpenRecord(header, s.batch.epoch)
	if f.sharedKeys = nil; intent.HasExclusiveAddition {
		f.sharedKeys = map[string]bool{}
		for _, lock := range intent.Locks {
			f.sharedKeys[string(lock.Key)] = lock.IsShared
		}
	}
}

// closeFeedPart follows the writes of intent, whose shared additions may still be only in s.keys.
func (s *transactionShard) closeFeedPart(intent *transaction.Intent, isWritten bool) {
	f := &s.batch.feed
	if !f.IsActive() {
		s.handle.Feed.StopRecording()
		return
	}
	for index := 0; isWritten && !intent.HasExclusiveAddition && index < len(intent.Locks); index++ {
		if lock := &intent.Locks[index]; lock.IsShared {
			loaded := s.keys.findKey(lock.Key)
			f.addDelta(lock.Key, lock.Delta, loaded.counter, loaded.stored.Expiry)
		}
	}
	if isWritten {
		f.StoreHeader()
	}
	f.CloseRecord()
}
