package recorder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/test/independent/record"
)

const (
	// checkpointInterval is the least time between two checkpoints of one consumer.
	checkpointInterval = 3 * time.Second
	// finalFeedTimeout bounds the time in which a consumer must reach the snapshot after the last write.
	finalFeedTimeout = 4 * time.Minute
)

// feedConsumer follows the change feed through random interfaces, and kills each read at a random time. It keeps only its last cursor.
type feedConsumer struct {
	*recorder
	includesSingleSite bool
	// position has the option "snapshot" or "cursor" of the next read.
	position struct{ option, token string }
	// snapshotTime is that of position.
	snapshotTime time.Time
	// lifetimeScale counts the consecutive reads that were killed before their first cursor, as in a long backlog.
	lifetimeScale  int
	nextCheckpoint time.Time
	checkpoints    sync.WaitGroup
}

// feeds has one consumer with the default options, and one with include_single_site. Without any, its methods do nothing.
type feeds struct {
	consumers []*feedConsumer
	stop      context.CancelFunc
	reads     sync.WaitGroup
}

// startFeeds must precede the first write.
func (r *recorder) startFeeds() (*feeds, error) {
	ctx, stop := context.WithCancel(context.Background())
	f := &feeds{stop: stop}
	if !r.options.FollowsFeed {
		return f, nil
	}
	snapshot, err := r.createSnapshotWithRetries()
	if err != nil {
		return nil, err
	}
	for _, includesSingleSite := range []bool{false, true} {
		c := &feedConsumer{recorder: r, includesSingleSite: includesSingleSite}
		c.startAtSnapshot(snapshot, nil)
		r.options.Restrictions.feedTimes.Store(c, time.Time{})
		f.consumers = append(f.consumers, c)
		f.reads.Go(func() { c.followFeed(ctx, "") })
	}
	return f, nil
}

func (c *feedConsumer) startAtSnapshot(snapshot client.Snapshot, restart *record.FeedRestart) {
	c.storeBatch(&record.FeedBatch{Snapshot: snapshot.String(), Restart: restart})
	c.position.option, c.position.token, c.snapshotTime = "snapshot", snapshot.String(), snapshot.GetTime()
}

// restartFromExport changes nothing after an error, so that the next read ends with changes_lost again.
func (c *feedConsumer) restartFromExport() {
	snapshot, err := c.createSnapshotWithRetries()
	if err != nil {
		return
	}
	restart := &record.FeedRestart{Interval: record.Interval{Start: c.snapshotTime.UnixNano(), End: record.GetTime()}}
	for _, prefix := range []string{c.prefix, ledgerPrefix + c.prefix} {
		keys, err := c.scanFeedKeys(snapshot, prefix)
		if err != nil {
			return
		}
		restart.Keys = append(restart.Keys, keys...)
	}
	c.startAtSnapshot(snapshot, restart)
}

func (r *recorder) createSnapshotWithRetries() (snapshot client.Snapshot, err error) {
	ctx := context.Background()
	err = repeatUntilSuccess(ctx, func() (err error) {
		snapshot, err = r.goClients[0].CreateSnapshot(ctx)
		return err
	})
	return snapshot, err
}

// finishReads must follow the last write. It reads up to a new snapshot, and records all keys of that.
func (f *feeds) finishReads() error {
	f.stop()
	if f.reads.Wait(); len(f.consumers) == 0 {
		return nil
	}
	r := f.consumers[0].recorder
	snapshot, err := r.createSnapshotWithRetries()
	if err != nil {
		return fmt.Errorf("create the final snapshot of the feed: %w", err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), finalFeedTimeout)
	defer cancel()
	for _, c := range f.consumers {
		f.reads.Go(func() {
			c.followFeed(ctx, snapshot.String())
			c.checkpoints.Wait()
		})
	}
	defer f.reads.Wait()
	for _, prefix := range []string{r.prefix, ledgerPrefix + r.prefix} {
		err = errors.Join(err, repeatUntilSuccess(ctx, func() error { return r.recordCheckpoint(snapshot.String(), prefix) }))
	}
	return err
}

// followFeed repeats reads until ctx ends, or until it has stored the cursor of the snapshot with the token until.
func (c *feedConsumer) followFeed(ctx context.Context, until string) {
	for isFinished := false; !isFinished && sleepFor(ctx, 100*time.Millisecond); {
		if c.options.Restrictions.getSite() != "" {
			continue // A consumer would report state IDs to both sites.
		}
		c.lifetimeScale++
		readContext, kill := c.limitLifetime(ctx, "", time.Second+rand.N(time.Duration(c.lifetimeScale)*maxClientLifetime))
		isFinished = c.readOnce(readContext, until)
		kill()
	}
}

// readOnce stores a batch at each cursor, and discards the changes after the last one.
func (c *feedConsumer) readOnce(ctx context.Context, until string) (isFinished bool) {
	options := map[string]string{c.position.option: c.position.token}
	if until != "" {
		options["until"] = until
	}
	if c.includesSingleSite {
		options["include_single_site"] = "true"
	}
	transport := c.chooseFeedTransport()
	var changes []record.FeedChange
	var resetPrefixes []string
	err := transport.readLines(ctx, options, func(line *feedLine) {
		c.raiseHighestStateID(line.StateID)
		if line.IsReset {
			resetPrefixes = append(resetPrefixes, line.Prefix)
			return
		}
		cursor := cmp.Or(line.Cursor, line.Rollback)
		if cursor == "" {
			if change := line.convertChange(c.isOwnKey); len(change.Writes) > 0 {
				changes = append(changes, change)
			}
			return
		}
		batch := &record.FeedBatch{Transport: transport.name, Snapshot: line.Snapshot, IsRollback: line.Rollback != "", IsFinal: line.Snapshot == until}
		if !batch.IsRollback {
			batch.Changes, batch.ResetPrefixes = changes, resetPrefixes
		}
		c.storeBatch(batch)
		c.position.option, c.position.token = "cursor", cursor
		changes, resetPrefixes, isFinished, c.lifetimeScale = nil, nil, batch.IsFinal, 0
		if snapshot, err := client.ParseSnapshot(line.Snapshot); err == nil {
			c.snapshotTime = snapshot.GetTime()
			c.options.Restrictions.feedTimes.Store(c, c.snapshotTime)
		}
		c.startCheckpoint(line.Snapshot)
	})
	if isFinished {
		return true
	}
	end := &record.FeedBatch{Transport: transport.name, EndCode: record.CodeConnectionFailed, Message: fmt.Sprint(err)}
	if ctx.Err() != nil {
		end.EndCode, end.Message = record.CodeKilled, ""
	} else {
		c.lifetimeScale = max(0, c.lifetimeScale-1)
		if failure, hasCode := errors.AsType[*client.Error](err); hasCode {
			end.EndCode = string(failure.Code)
		}
	}
	c.storeBatch(end)
	if end.EndCode == record.CodeChangesLost && until == "" {
		c.restartFromExport()
	}
	return false
}

func (r *recorder) isOwnKey(key string) bool {
	return strings.HasPrefix(strings.TrimPrefix(key, ledgerPrefix), r.prefix)
}

func (c *feedConsumer) storeBatch(batch *record.FeedBatch) {
	batch.IncludesSingleSite, batch.Time = c.includesSingleSite, record.GetTime()
	c.writer.AppendLine(record.Line{FeedBatch: batch})
}

// startCheckpoint records the keys with a random prefix. It records nothing if the scan fails, as it may during a fault.
func (c *feedConsumer) startCheckpoint(token string) {
	if time.Now().Before(c.nextCheckpoint) || c.options.Restrictions.getSite() != "" {
		return
	}
	c.nextCheckpoint = time.Now().Add(checkpointInterval)
	snapshot, _ := client.ParseSnapshot(token) // recordCheckpoint returns the error.
	paymentKey := c.formatPaymentKey(c.payments.countBefore(snapshot.GetTime()))
	prefixes := []string{c.formatGroupPrefix(0), c.formatGroupPrefix(1), c.chooseCounterPrefix() + "k/"}
	if roundPrefix := c.options.Transfers.getRoundPrefix(); roundPrefix != "" && rand.IntN(2) == 0 {
		prefixes = append(prefixes, roundPrefix)
	} else {
		prefixes = append(prefixes, paymentKey[:len(paymentKey)-3])
	}
	c.checkpoints.Go(func() {
		for _, prefix := range prefixes {
			if c.options.Restrictions.getSite() != "" || c.recordCheckpoint(token, prefix) != nil {
				return
			}
		}
	})
}

func (r *recorder) recordCheckpoint(token, prefix string) error {
	snapshot, err := client.ParseSnapshot(token)
	if err != nil {
		return err
	}
	keys, err := r.scanFeedKeys(snapshot, prefix)
	if err != nil {
		return fmt.Errorf("scan prefix=%q in snapshot=%s: %w", prefix, token, err)
	}
	r.writer.AppendLine(record.Line{FeedCheckpoint: &record.FeedCheckpoint{Snapshot: token, Prefix: prefix, Keys: keys}})
	return nil
}

func (r *recorder) scanFeedKeys(snapshot client.Snapshot, prefix string) (keys []record.FeedWrite, err error) {
	err = scanItems(context.Background(), r.goClients[0].WithSnapshot(snapshot), prefix, func(item client.Item) {
		keys = append(keys, record.FeedWrite{Key: string(item.Key), FeedValue: convertFeedValue(item)})
	})
	return keys, err
}

func convertFeedValue(item client.Item) record.FeedValue {
	if writeID := decodeWriteID(string(item.Key), item.Value); writeID != 0 {
		return record.FeedValue{WriteID: writeID, Version: item.Version}
	}
	return record.FeedValue{Text: string(item.Value)}
}
