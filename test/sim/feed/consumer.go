package feed

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/net/feedreader"
	"github.com/puvela/twinkv/test/sim"
)

// catchUpTimeout bounds the time in which a Consumer of a settled cluster must reach a new snapshot.
const catchUpTimeout = time.Minute

// Options configure a Consumer.
type Options struct {
	Prefix             string
	IncludesSingleSite bool
	// BufferSize is that of feedreader.Options.
	BufferSize int
	// IsExcused reports whether the scenario has caused err. The Consumer then starts again from a later snapshot. Nil excuses nothing.
	IsExcused func(err error) bool
	// MayBePartial reports whether a promotion may have kept only some parts of a transaction. Nil means that none has.
	MayBePartial func() bool
}

// Consumer stores its copy together with some of its cursors.
type Consumer struct {
	Options
	// Errors are the excused ones, in order.
	Errors                    []error
	RollbackCount, ResetCount int

	observer *Observer
	cluster  *sim.Cluster
	client   *sim.RoutedClient
	// reader is nil while the consumer is stopped.
	reader *feedreader.Reader
	copy   storeCopy
	// checkpoints start with the snapshot of the last load, which was found at loadedAt, and end with the last cursor.
	checkpoints []*checkpoint
	loadedAt    time.Duration
	// unchecked also has the checkpoints that a crash or a rollback has discarded.
	unchecked []*checkpoint
}

type checkpoint struct {
	cursor feedreader.Cursor
	copy   storeCopy
}

// StartConsumer returns once it has loaded a new snapshot, and the floor has passed that.
func (o *Observer) StartConsumer(options Options) *Consumer {
	c := &Consumer{Options: options, observer: o, cluster: o.cluster, client: o.cluster.NewRoutedClient()}
	c.loadLaterSnapshot()
	c.cluster.WaitUntil("the first cursor below the floor", catchUpTimeout, func() bool {
		return len(c.checkpoints) > 1 && c.isSafe(c.checkpoints[len(c.checkpoints)-1])
	})
	return c
}

// isSafe reports whether p shows that the floor has passed the start, which is its Safe until then.
func (c *Consumer) isSafe(p *checkpoint) bool {
	return !c.IncludesSingleSite || !p.cursor.Safe.IsZero() && p.cursor.Safe != c.checkpoints[0].cursor.Snapshot
}

// GetSnapshot returns that of the last cursor, or the zero value.
func (c *Consumer) GetSnapshot() base.Snapshot {
	if len(c.checkpoints) == 0 {
		return base.Snapshot{}
	}
	return c.checkpoints[len(c.checkpoints)-1].cursor.Snapshot
}

// ListChanges returns those since the last load that no rollback has discarded.
func (c *Consumer) ListChanges() []*feedreader.Change { return c.copy.changes }

// loadLaterSnapshot does what a consumer does with an export.
func (c *Consumer) loadLaterSnapshot() {
	c.Stop()
	c.checkpoints = nil
	requestedAt := c.cluster.GetTime()
	var poll func()
	poll = func() {
		latest := c.observer.latest
		if latest == nil || latest.foundAt <= requestedAt+time.Second || c.client.Router.GetTopology() == nil {
			c.client.RequestRefresh(0)
			c.cluster.Schedule(observeInterval, poll)
			return
		}
		c.checkpoints, c.loadedAt = []*checkpoint{{feedreader.Cursor{Snapshot: latest.Snapshot}, makeCopy(latest.contents, c.Prefix)}}, latest.foundAt
		c.Start()
	}
	poll()
}

// Stop is a crash. It can lose the last cursors, but always together with their changes.
func (c *Consumer) Stop() {
	if c.reader == nil {
		return
	}
	c.reader.Close()
	c.reader = nil
	if count := len(c.checkpoints); count > 8 && c.isSafe(c.checkpoints[count-3]) {
		c.checkpoints = c.checkpoints[:count-c.cluster.Random.IntN(3)]
	}
}

// Start continues from the last stored cursor, unless the consumer is running or loading.
func (c *Consumer) Start() {
	if c.reader != nil || len(c.checkpoints) == 0 {
		return
	}
	last := c.checkpoints[len(c.checkpoints)-1]
	cursor, err := feedreader.ParseCursor(last.cursor.String())
	if err != nil {
		c.cluster.Failf("feed: %v", err)
	}
	var reader *feedreader.Reader
	isScheduled := false
	wake := func() {
		if isScheduled {
			return
		}
		isScheduled = true
		c.cluster.Schedule(c.cluster.DrawDuration(0, time.Millisecond), func() {
			if isScheduled = false; c.reader == reader {
				c.pollReader()
			}
		})
	}
	reader = feedreader.New(c.client.Router, feedreader.Options{
		Start: cursor, Prefix: []byte(c.Prefix), IncludesSingleSite: c.IncludesSingleSite, BufferSize: c.BufferSize, Wake: wake,
	})
	c.reader, c.copy = reader, last.copy.clone()
	wake()
}

// CrashRandomly stops the consumer on average once per interval, and starts it again.
func (c *Consumer) CrashRandomly(interval time.Duration) {
	c.cluster.Schedule(c.cluster.DrawDuration(0, 2*interval), func() {
		c.cluster.Counts["feed: consumer crash"]++
		c.Stop()
		c.cluster.Schedule(c.cluster.DrawDuration(0, sim.DrawItem(c.cluster, []time.Duration{time.Millisecond, time.Second, interval})), func() {
			c.Start()
			c.CrashRandomly(interval)
		})
	})
}

func (c *Consumer) pollReader() {
	events, err := c.reader.Poll()
	for _, event := range events {
		if c.handleEvent(event); c.reader == nil {
			return
		}
	}
	switch {
	case err == nil:
	case errors.Is(err, feedreader.ErrUnavailable):
		c.cluster.Counts["feed: unavailable"]++
		c.Stop()
		c.Start()
	case c.IsExcused != nil && c.IsExcused(err):
		c.cluster.Logf("FEED error=%v", err)
		c.cluster.Counts["feed: excused error"]++
		c.Errors = append(c.Errors, err)
		c.loadLaterSnapshot()
	default:
		c.cluster.Failf("feed: the consumer at epoch=%#x with IncludesSingleSite=%t failed: %v", c.GetSnapshot().Epoch, c.IncludesSingleSite, err)
	}
}

func (c *Consumer) handleEvent(event feedreader.Event) {
	switch event.Kind {
	case feedreader.EventChange:
		c.applyChange(event.Change)
	case feedreader.EventCursor:
		if c.copy.contradiction != nil {
			c.cluster.Failf("feed: before cursor=%+v: %v", event.Cursor, c.copy.contradiction)
		}
		if !isEarlier(c.GetSnapshot(), event.Cursor.Snapshot) || len(c.copy.unsummedKeys) > 0 {
			c.cluster.Failf("feed: cursor=%+v follows %+v, and the counters without a sum are %v", event.Cursor, c.GetSnapshot(), c.copy.unsummedKeys)
		}
		next := &checkpoint{event.Cursor, c.copy.clone()}
		c.checkpoints, c.unchecked = append(c.checkpoints, next), append(c.unchecked, next)
		c.compareCheckpoints()
	case feedreader.EventRollback:
		index := slices.IndexFunc(c.checkpoints, func(p *checkpoint) bool { return p.cursor.Snapshot == event.Cursor.Snapshot })
		if !c.IncludesSingleSite || index < 0 || c.cluster.Generation == c.GetSnapshot().Generation {
			c.cluster.Failf("feed: rollback to cursor=%+v with index=%d from snapshot=%+v", event.Cursor, index, c.GetSnapshot())
		}
		c.checkpoints, c.copy = append(c.checkpoints[:index:index], &checkpoint{event.Cursor, c.checkpoints[index].copy}), c.checkpoints[index].copy.clone()
		c.RollbackCount++
		c.cluster.Counts["feed: rollback"]++
	case feedreader.EventReset:
		c.ResetCount++
		c.cluster.Counts["feed: reset"]++
		c.loadLaterSnapshot()
	}
}

func (c *Consumer) applyChange(change *feedreader.Change) {
	c.cluster.Counts["feed: change with cause "+string(change.Cause)]++
	c.copy.applyChange(change)
	c.observer.checkChangeID(change)
	var err error
	switch request := c.observer.requests[string(change.RequestID)]; {
	case change.IsPartial:
		if c.cluster.Counts["feed: partial transaction"]++; c.MayBePartial == nil || !c.MayBePartial() {
			err = errors.New("change ID=" + change.ID + " lacks a part")
		}
	case change.StateID == 0:
		err = errors.New("change ID=" + change.ID + " has no state ID")
	case request != nil && change.Cause == feedreader.CauseRequest:
		err = compareWithRequest(change, request, c.Prefix)
	}
	if err != nil {
		c.cluster.Failf("feed: after snapshot=%+v: %v", c.GetSnapshot(), err)
	}
}

// compareCheckpoints checks those whose snapshot the observer has read.
func (c *Consumer) compareCheckpoints() {
	c.unchecked = slices.DeleteFunc(c.unchecked, func(p *checkpoint) bool {
		observed := c.observer.snapshots[p.cursor.Snapshot]
		if !c.observer.isComplete(observed) {
			return false
		}
		if differences := describeDifferences(p.copy.contents, selectPrefix(observed.contents, c.Prefix)); differences != "" {
			c.cluster.Failf("feed: the copy differs from snapshot=%+v:%s", p.cursor.Snapshot, differences)
		}
		c.cluster.Counts["feed: checked cursor"]++
		return true
	})
}

// CheckCompleteness waits until the consumer has a checked cursor after all writes so far. It then requires each of those
// once, as far as they were acknowledged in the current generation.
func (c *Consumer) CheckCompleteness() {
	acknowledgments := c.observer.acknowledgments // Later ones can follow the snapshot.
	last := c.cluster.CreateSnapshot(catchUpTimeout)
	c.cluster.PollUntil("a checked cursor of the feed after the last write", catchUpTimeout, func() bool {
		c.compareCheckpoints()
		return c.reader != nil && slices.ContainsFunc(c.checkpoints[1:], func(p *checkpoint) bool {
			return !isEarlier(p.cursor.Snapshot, last) && !slices.Contains(c.unchecked, p)
		})
	})
	c.cluster.Counts["feed: unchecked cursor"] += len(c.unchecked)
	changeIDs, requestIDs := map[string]bool{}, map[string]bool{}
	for _, change := range c.copy.changes {
		requestID := string(change.RequestID)
		if changeIDs[change.ID] || requestIDs[requestID] && change.Cause == feedreader.CauseRequest {
			c.cluster.Failf("feed: change ID=%s or its request ID=%q occurs twice", change.ID, requestID)
		}
		changeIDs[change.ID], requestIDs[requestID] = true, requestID != ""
	}
	hasPrefix := func(write command.Write) bool { return strings.HasPrefix(string(write.Key), c.Prefix) }
	for _, a := range acknowledgments {
		if a.submittedAt > c.loadedAt && a.generation == last.Generation && !requestIDs[a.requestID] &&
			slices.ContainsFunc(c.observer.requests[a.requestID].Writes, hasPrefix) {
			c.cluster.Failf("feed: no change has the acknowledged request ID=%q", a.requestID)
		}
	}
}
