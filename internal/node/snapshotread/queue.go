// Package snapshotread runs the queries of snapshots on a storage node.
//
// It bounds the unfinished reads and the values in memory, paces scans on a loaded node, and answers each read once, by its
// deadline. The host decides whether a replica has the snapshot, and runs the query on a worker, so a report delays no write.
package snapshotread

import (
	"errors"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/node/maintenance"
	"github.com/puvela/twinkv/internal/storage/kv"
)

const (
	// maxReadCount bounds the unfinished reads.
	maxReadCount = 4096
	// maxRunningGetCount bounds the gets whose values can be in memory before their response.
	maxRunningGetCount = 64
)

// Host is the partition of a Queue.
type Host interface {
	// ReadAtSnapshot calls use on a worker with a view of shard that has snapshot, and then finish on the partition's thread.
	ReadAtSnapshot(shard base.ShardID, snapshot base.Snapshot, use func(*kv.Image) error, finish func(command.Code))
}

// Queue has the unfinished reads of a node.
type Queue struct {
	host        Host
	environment env.Environment
	scheduler   *maintenance.Scheduler
	reads       []*read
	// waitingGets have not started, and runningGetCount gets have not finished.
	waitingGets     []*read
	runningGetCount int
	scans           scanQueue
}

type read struct {
	shard    base.ShardID
	query    *command.Query
	deadline env.Instant
	// respond is nil once the read is answered.
	respond func(command.Code, command.Page)
}

func (r *read) sendResponse(code command.Code, page command.Page) {
	if respond := r.respond; respond != nil {
		r.respond = nil
		respond(code, page)
	}
}

// NewQueue returns an empty Queue.
func NewQueue(host Host, environment env.Environment, scheduler *maintenance.Scheduler) *Queue {
	return &Queue{host: host, environment: environment, scheduler: scheduler, scans: scanQueue{pacer: scheduler.NewPacer(scanRates)}}
}

// IsFull reports whether the host must refuse further reads.
func (q *Queue) IsFull() bool { return len(q.reads) >= maxReadCount }

// AddRead queues query, which names a snapshot, and calls respond once. The page is valid only with command.CodeOK.
func (q *Queue) AddRead(shard base.ShardID, query *command.Query, deadline env.Instant, respond func(command.Code, command.Page)) {
	r := &read{shard, query, deadline, respond}
	q.reads = append(q.reads, r)
	if query.Kind == command.QueryGet {
		q.waitingGets = append(q.waitingGets, r)
		q.startGets()
	} else {
		q.scans.waiting = append(q.scans.waiting, func() { q.runRead(r) })
	}
}

// StartReads returns when it must be called again, unless a read arrives or finishes first.
func (q *Queue) StartReads(now env.Instant) env.Instant {
	q.startGets()
	return q.scans.startScans(now, q.scheduler.IsLoaded())
}

// ExpireReads answers the reads whose deadline has passed, and all others if isDiskStalled: their clients try another replica.
func (q *Queue) ExpireReads(now env.Instant, isDiskStalled bool) {
	for _, r := range q.reads {
		if r.deadline <= now {
			r.sendResponse(command.CodeTimeout, command.Page{})
		} else if isDiskStalled {
			r.sendResponse(command.CodeSnapshotUnavailable, command.Page{})
		}
	}
}

func (q *Queue) startGets() {
	for len(q.waitingGets) > 0 && q.runningGetCount < maxRunningGetCount {
		r := q.waitingGets[0]
		q.waitingGets[0] = nil
		q.waitingGets, q.runningGetCount = q.waitingGets[1:], q.runningGetCount+1
		q.runRead(r)
	}
}

func (q *Queue) runRead(r *read) {
	var page command.Page
	if r.respond == nil || r.deadline <= q.environment.GetInstant() {
		q.finishRead(r, command.CodeTimeout, page)
		return
	}
	use := func(view *kv.Image) (err error) {
		page, err = view.QueryAt(r.query.Snapshot.Epoch, r.query)
		return errors.Join(err, view.Close())
	}
	q.host.ReadAtSnapshot(r.shard, *r.query.Snapshot, use, func(code command.Code) { q.finishRead(r, code, page) })
}

func (q *Queue) finishRead(r *read, code command.Code, page command.Page) {
	if r.query.Kind == command.QueryGet {
		q.runningGetCount--
	} else {
		pageSize := 0
		for _, item := range page.Items {
			pageSize += len(item.Key) + len(item.Value)
		}
		q.scans.finishScan(q.environment.GetInstant(), pageSize)
	}
	index := slices.Index(q.reads, r)
	q.reads = slices.Delete(q.reads, index, index+1)
	r.sendResponse(code, page)
}
