package feed

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/net/feedreader"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/test/sim"
)

const (
	observeInterval = 100 * time.Millisecond
	// readTimeout ends the attempts to read one snapshot, whose cursor then stays unchecked.
	readTimeout = 20 * time.Second
)

// contents maps each key to its value.
type contents map[string]storedValue

type storedValue struct {
	// text is the result of describeValue.
	text      string
	expiresAt int64
}

// describeValue keeps a counter, and replaces a long value by its hash.
func describeValue(value []byte) string {
	if len(value) <= 20 {
		return string(value)
	}
	return fmt.Sprintf("%.8q#%x", value, xxhash.Sum64(value))
}

// Observer reads each snapshot from the replicas as soon as it exists, and records the requests of all clients.
type Observer struct {
	cluster   *sim.Cluster
	snapshots map[base.Snapshot]*observedSnapshot
	// pending lack a shard, and latest is the newest that does not.
	pending []*observedSnapshot
	latest  *observedSnapshot
	// requests are indexed by their ID. acknowledgments are in the order of their time.
	requests        map[string]*command.Command
	acknowledgments []acknowledgment
	// requestIDsByChange has the changes of all consumers, also those that a rollback has discarded.
	requestIDsByChange map[string]string
}

type observedSnapshot struct {
	base.Snapshot
	foundAt  time.Duration
	contents contents
	isRead   map[base.ShardID]bool
}

// acknowledgment is the response to the first execution of a request.
type acknowledgment struct {
	requestID   string
	generation  base.Generation
	submittedAt time.Duration
}

// StartObserver must precede the writes of all clients.
func StartObserver(c *sim.Cluster) *Observer {
	o := &Observer{cluster: c, snapshots: map[base.Snapshot]*observedSnapshot{}, requests: map[string]*command.Command{}}
	c.ObserveRequest, o.requestIDsByChange = o.recordRequest, map[string]string{}
	o.readSnapshots()
	return o
}

func (o *Observer) recordRequest(request *command.Request) func(*command.Response) {
	decoded, submittedAt := &command.Command{}, o.cluster.GetTime()
	if command.DecodeCommand(request.Command, decoded) != nil || len(decoded.RequestID) == 0 {
		return func(*command.Response) {}
	}
	requestID := string(decoded.RequestID)
	if _, isKnown := o.requests[requestID]; !isKnown {
		o.requests[requestID] = decoded
	}
	isFirst := o.requests[requestID] == decoded
	return func(response *command.Response) {
		if isFirst && response.Code == command.CodeOK && response.Result.Status == command.StatusApplied && !response.Result.Replayed {
			o.acknowledgments = append(o.acknowledgments, acknowledgment{requestID, response.Generation, submittedAt})
		}
	}
}

// checkChangeID fails if another request has had the ID of change, in any history.
func (o *Observer) checkChangeID(change *feedreader.Change) {
	if change.IsPartial {
		return // It can lack the part with the request ID.
	}
	if earlier, isKnown := o.requestIDsByChange[change.ID]; isKnown && earlier != string(change.RequestID) {
		o.cluster.Failf("feed: the request IDs %q and %q have the same change ID=%s", earlier, change.RequestID, change.ID)
	}
	o.requestIDsByChange[change.ID] = string(change.RequestID)
}

func (o *Observer) readSnapshots() {
	c := o.cluster
	for _, p := range c.GetNodes() {
		if p.GetNode() == nil {
			continue
		}
		catalog := p.GetNode().GetSnapshotCatalog()
		for next := catalog.GetNewest(); !next.IsZero() && o.snapshots[next] == nil; next = catalog.FindByEpoch(next.Epoch - 1) {
			o.snapshots[next] = &observedSnapshot{Snapshot: next, foundAt: c.GetTime(), contents: contents{}, isRead: map[base.ShardID]bool{}}
			o.pending = append(o.pending, o.snapshots[next])
		}
	}
	pending := o.pending
	o.pending = nil
	for _, snapshot := range pending {
		if o.isComplete(snapshot) || c.GetTime() > snapshot.foundAt+readTimeout {
			continue
		}
		o.pending = append(o.pending, snapshot)
		for shard := range base.ShardID(c.Options.ShardCount) {
			if holders := c.SelectProcesses(func(p *sim.Process) bool { return p.GetGroup(shard) != nil }); len(holders) > 0 && !snapshot.isRead[shard] {
				o.readShard(sim.DrawItem(c, holders), snapshot, shard)
			}
		}
	}
	c.Schedule(observeInterval, o.readSnapshots)
}

func (o *Observer) isComplete(snapshot *observedSnapshot) bool {
	return snapshot != nil && len(snapshot.isRead) == o.cluster.Options.ShardCount
}

func (o *Observer) readShard(p *sim.Process, snapshot *observedSnapshot, shard base.ShardID) {
	found := contents{}
	readView := func(view *kv.Image) (err error) {
		for items, pageError := range view.IteratePagesAt(snapshot.Epoch, nil) {
			for _, item := range items {
				found[string(item.Key)] = storedValue{describeValue(item.Value), item.Expiry.ExpiresAt}
			}
			err = pageError
		}
		return errors.Join(err, view.Close())
	}
	p.Call(func() {
		p.GetNode().ReadAtSnapshot(shard, snapshot.Snapshot, readView, func(code command.Code) {
			if code != command.CodeOK || snapshot.isRead[shard] {
				return
			}
			maps.Copy(snapshot.contents, found)
			snapshot.isRead[shard] = true
			if o.isComplete(snapshot) && (o.latest == nil || isEarlier(o.latest.Snapshot, snapshot.Snapshot)) {
				o.latest = snapshot
			}
		})
	})
}

func isEarlier(a, b base.Snapshot) bool {
	return a.Generation < b.Generation || a.Generation == b.Generation && a.Epoch < b.Epoch
}
