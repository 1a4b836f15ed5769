package checker

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/puvela/twinkv/test/independent/record"
)

// consumer replays the batches of one reader of the change feed.
type consumer struct {
	name string
	// batches are those that no rollback has discarded.
	batches []storedBatch
	values  map[string]record.FeedValue
	// requests has the changes of batches by request ID, once the replay has ended.
	requests map[string][]*record.FeedChange
	// merged has the changes in which "dr reconcile apply" has joined removed writes. They have no request ID.
	merged []*record.FeedChange
	// versions has the last version of each key that has had one.
	versions   map[string]uint64
	isFinished bool
	// gaps are the periods whose changes the consumer has skipped with a restart.
	gaps []record.Interval
}

// maxSnapshotDuration bounds the time between the instant that a snapshot names and the writes that it still lacks.
const maxSnapshotDuration = 2 * time.Second

// mayHaveSkipped reports whether a write that committed within interval can precede a restart of r and follow its last cursor.
func (r *consumer) mayHaveSkipped(interval record.Interval) bool {
	return slices.ContainsFunc(r.gaps, interval.Overlaps)
}

type storedBatch struct {
	*record.FeedBatch
	// replaced has the earlier value of each write. The zero value is an absent key.
	replaced []record.FeedWrite
}

// feedIndex serves the comparisons with checkpoints.
type feedIndex struct {
	sortedKeys  []string
	checkpoints map[string][]*record.FeedCheckpoint
}

func (c *checker) buildFeedIndex() *feedIndex {
	index, keys := &feedIndex{checkpoints: map[string][]*record.FeedCheckpoint{}}, map[string]bool{}
	for _, batch := range c.FeedBatches {
		if batch.Restart != nil {
			for _, write := range batch.Restart.Keys {
				keys[write.Key] = true
			}
		}
		for _, change := range batch.Changes {
			for _, write := range change.Writes {
				keys[write.Key] = true
			}
		}
	}
	for _, checkpoint := range c.FeedCheckpoints {
		index.checkpoints[checkpoint.Snapshot] = append(index.checkpoints[checkpoint.Snapshot], checkpoint)
	}
	index.sortedKeys = slices.Sorted(maps.Keys(keys))
	return index
}

// checkFeeds checks the consumers of the change feed, if the record has any. It must precede checkWrites.
func (c *checker) checkFeeds() {
	if len(c.FeedBatches) == 0 {
		return
	}
	consumers := c.replayFeeds()
	delivered := []map[*write]*record.FeedChange{c.collectFeedEffects(consumers[0]), c.collectFeedEffects(consumers[1])}
	for index, reader := range consumers {
		c.checkFeedRequests(reader, delivered[index])
	}
	c.checkFeedIDs(consumers)
}

// replayFeeds builds the copy of both consumers, and compares it with the checkpoints.
func (c *checker) replayFeeds() (consumers []*consumer) {
	index := c.buildFeedIndex()
	for _, name := range []string{"default", "single-site"} {
		reader := &consumer{name: name, values: map[string]record.FeedValue{}, requests: map[string][]*record.FeedChange{}, versions: map[string]uint64{}}
		for _, batch := range c.FeedBatches {
			if batch.IncludesSingleSite == (name != "default") {
				c.replayBatch(reader, batch, index)
			}
		}
		if c.fails(PromiseFeedCursors, reader.isFinished) {
			c.addExample(PromiseFeedCursors, "consumer=%s did not reach the snapshot after the last write", name)
		}
		c.indexChanges(reader)
		c.checkResets(reader)
		consumers = append(consumers, reader)
	}
	return consumers
}

// resumableCodes end a read, and leave its cursor valid.
var resumableCodes = []string{record.CodeKilled, record.CodeConnectionFailed, record.CodeUnavailable, record.CodeOverloaded, record.CodeClosed}

func (c *checker) replayBatch(reader *consumer, batch *record.FeedBatch, index *feedIndex) {
	figure := "feed/" + reader.name + "/"
	switch {
	case batch.EndCode != "":
		c.result.Figures[figure+"reads/"+batch.EndCode]++
		isInterrupted := batch.EndCode == record.CodeChangesLost && c.findEvent(record.EventFeedInterruption, func(event *record.Event) bool {
			return event.Start <= batch.Time && batch.Time <= event.End
		}) != nil
		if c.fails(PromiseFeedCursors, isInterrupted || slices.Contains(resumableCodes, batch.EndCode)) {
			c.addExample(PromiseFeedCursors, "the %s read of consumer=%s ended at %s with code=%s: %s", batch.Transport, reader.name, formatTime(batch.Time), batch.EndCode, batch.Message)
		}
		return
	case batch.IsRollback:
		c.result.Figures[figure+"rollbacks"]++
		c.rollBack(reader, batch)
	case batch.Restart != nil:
		c.result.Figures[figure+"restarts"]++
		reader.replaceCopy(batch)
	default:
		c.result.Figures[figure+"cursors"]++
		c.applyBatch(reader, batch)
	}
	reader.isFinished = batch.IsFinal
	for _, checkpoint := range index.checkpoints[batch.Snapshot] {
		c.result.Figures[figure+"checkpoints"]++
		c.compareCopy(reader, checkpoint, index)
	}
}

func (c *checker) applyBatch(reader *consumer, batch *record.FeedBatch) {
	stored := storedBatch{FeedBatch: batch}
	for _, change := range batch.Changes {
		for _, write := range change.Writes {
			previous, next := reader.values[write.Key], write.FeedValue
			stored.replaced = append(stored.replaced, record.FeedWrite{Key: write.Key, FeedValue: previous})
			if write.Add != nil {
				counter, _ := strconv.ParseInt(previous.Text, 10, 64) // An absent counter is zero.
				next = record.FeedValue{Text: strconv.FormatInt(counter+*write.Add, 10)}
			}
			// A sum, and an addition with a value, must follow from the earlier changes.
			isSum := change.Cause == record.CauseSums
			if (isSum || write.Add != nil && write.Text != "") && c.fails(PromiseFeedCopy, isSum && write.FeedValue == previous || !isSum && write.FeedValue == next) {
				c.addExample(PromiseFeedCopy, "consumer=%s had key=%q with value=%q before change=%s with value=%q", reader.name, write.Key, previous.Text, change.ID, write.Text)
			}
			reader.setValue(write.Key, next)
		}
	}
	reader.batches = append(reader.batches, stored)
}

// replaceCopy applies the export of a restart.
func (r *consumer) replaceCopy(batch *record.FeedBatch) {
	stored, previous := storedBatch{FeedBatch: batch}, r.values
	r.values = map[string]record.FeedValue{}
	for _, write := range batch.Restart.Keys {
		r.setValue(write.Key, write.FeedValue)
		if _, wasPresent := previous[write.Key]; !wasPresent {
			previous[write.Key] = record.FeedValue{}
		}
	}
	for key, value := range previous {
		if r.values[key] != value {
			stored.replaced = append(stored.replaced, record.FeedWrite{Key: key, FeedValue: value})
		}
	}
	r.batches = append(r.batches, stored)
	r.gaps = append(r.gaps, record.Interval{Start: batch.Restart.Start - int64(maxSnapshotDuration), End: batch.Restart.End})
}

func (r *consumer) setValue(key string, value record.FeedValue) {
	if r.values[key] = value; value == (record.FeedValue{}) {
		delete(r.values, key)
	}
}

// rollBack requires include_single_site, an earlier promotion, and the snapshot of a stored cursor.
func (c *checker) rollBack(reader *consumer, batch *record.FeedBatch) {
	index := slices.IndexFunc(reader.batches, func(stored storedBatch) bool { return stored.Snapshot == batch.Snapshot })
	followsPromotion := len(c.promotions) > 0 && c.promotions[0].Start <= batch.Time
	if c.fails(PromiseFeedFinal, batch.IncludesSingleSite && followsPromotion && index >= 0) {
		c.addExample(PromiseFeedFinal, "consumer=%s got a rollback at %s to snapshot=%s of batch index=%d", reader.name, formatTime(batch.Time), batch.Snapshot, index)
		return
	}
	for _, stored := range slices.Backward(reader.batches[index+1:]) {
		c.result.Figures["feed/"+reader.name+"/rolled_back_changes"] += int64(len(stored.Changes))
		for _, write := range slices.Backward(stored.replaced) {
			reader.setValue(write.Key, write.FeedValue)
		}
	}
	reader.batches = reader.batches[:index+1]
}

// checkResets requires one reset for each restore or revert, and no other.
func (c *checker) checkResets(reader *consumer) {
	var expected, actual []string
	for _, event := range c.eventsByKind[record.EventRecoveryHistory] {
		for _, step := range event.Steps {
			if step.Kind == record.StepRewind {
				expected = append(expected, step.Prefix)
			}
		}
	}
	for _, batch := range reader.batches {
		actual = append(actual, batch.ResetPrefixes...)
	}
	if len(expected)+len(actual) > 0 && c.fails(PromiseFeedResets, slices.Equal(expected, actual)) {
		c.addExample(PromiseFeedResets, "consumer=%s has resets of the prefixes %q, expected %q", reader.name, actual, expected)
	}
}

func (c *checker) compareCopy(reader *consumer, checkpoint *record.FeedCheckpoint, index *feedIndex) {
	expected := make(map[string]record.FeedValue, len(checkpoint.Keys))
	for _, write := range checkpoint.Keys {
		expected[write.Key] = write.FeedValue
	}
	start, _ := slices.BinarySearch(index.sortedKeys, checkpoint.Prefix)
	for _, key := range index.sortedKeys[start:] {
		if !strings.HasPrefix(key, checkpoint.Prefix) {
			break
		}
		_, isInCopy := reader.values[key]
		if _, isInSnapshot := expected[key]; isInCopy && !isInSnapshot {
			expected[key] = record.FeedValue{}
		}
	}
	for key, value := range expected {
		if c.fails(PromiseFeedCopy, reader.values[key] == value) {
			c.addExample(PromiseFeedCopy, "consumer=%s has key=%.80q with %+v at snapshot=%s, which has %+v", reader.name, key, reader.values[key], checkpoint.Snapshot, value)
		}
	}
}

// indexChanges checks that the IDs of transactions are unique, and that the versions of each key ascend.
func (c *checker) indexChanges(reader *consumer) {
	ids, receiptOwners := map[string]bool{}, c.indexReceipts()
	for _, batch := range reader.batches {
		for index := range batch.Changes {
			change := &batch.Changes[index]
			if c.result.Figures["feed/"+reader.name+"/changes/"+change.Cause]++; change.Cause == record.CauseSums {
				continue
			}
			if c.fails(PromiseFeedOnce, !ids[change.ID]) {
				c.addExample(PromiseFeedOnce, "consumer=%s has change=%s twice", reader.name, change.ID)
			}
			if ids[change.ID] = true; change.Cause == record.CauseReapplied && change.RequestID == "" {
				reader.merged = append(reader.merged, change)
			} else {
				requestID := findRequestID(change, receiptOwners)
				reader.requests[requestID] = append(reader.requests[requestID], change)
			}
			for _, write := range change.Writes {
				if write.Version == 0 {
					continue
				}
				if c.fails(PromiseFeedCopy, write.Version > reader.versions[write.Key]) {
					c.addExample(PromiseFeedCopy, "consumer=%s has key=%.80q with version=%d after %d", reader.name, write.Key, write.Version, reader.versions[write.Key])
				}
				reader.versions[write.Key] = write.Version
			}
		}
	}
}

// indexReceipts returns the request ID of the transfer that writes each receipt key.
func (c *checker) indexReceipts() map[string]string {
	owners := map[string]string{}
	for _, history := range c.Ledgers.Histories {
		for _, t := range history.Transactions {
			for _, key := range t.ListReceiptKeys() {
				owners[key] = t.RequestID
			}
		}
	}
	return owners
}

// findRequestID identifies a partial change by a receipt, because the dropped part may be the one with the request ID.
func findRequestID(change *record.FeedChange, receiptOwners map[string]string) string {
	for _, write := range change.Writes {
		if change.IsPartial && change.RequestID == "" && receiptOwners[write.Key] != "" {
			return receiptOwners[write.Key]
		}
	}
	return change.RequestID
}

func formatTime(instant int64) string { return time.Unix(0, instant).UTC().Format("15:04:05.000000") }
