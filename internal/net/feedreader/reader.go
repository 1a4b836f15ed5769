package feedreader

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/feed"
	"github.com/puvela/twinkv/internal/core/membudget"
	"github.com/puvela/twinkv/internal/net/router"
)

const (
	// DefaultBufferSize is the meaning of zero in Options.BufferSize.
	DefaultBufferSize = 64 << 20
	// A window spans at most 1/backlogDivisor of the listed snapshots, so only a long backlog omits cursors.
	backlogDivisor = 8
)

// Options configure a Reader.
type Options struct {
	// Start is the cursor after which the feed begins. For the zero value, the Reader takes a snapshot, which is its first cursor.
	// It takes no second one, because that would skip the changes between the two. If a promotion drops it before its delivery,
	// the first cursor is the last earlier snapshot that the promotion has kept.
	Start Cursor
	// Until, unless it is zero, is the snapshot of the last cursor. It needs a Start.
	Until              base.Snapshot
	Prefix             []byte
	IncludesSingleSite bool
	// BufferSize bounds the bytes of the unread pages, those of the undelivered changes, and usually those of the held ones.
	BufferSize int
	// Memory, unless it is nil, is charged for all of those, and can lower the buffer size.
	Memory *membudget.Share
	// RetryTimeout, unless it is zero, bounds the time for which requests fail. A paused feed is no failure.
	RetryTimeout time.Duration
	// Wake asks for a call of Poll. It can run on any thread, also within Poll, and must not block.
	Wake func()
}

// Reader reads the feed window by window. Its methods must not run concurrently.
type Reader struct {
	options Options
	caller  *caller
	memory  memoryAccount
	poller  boundsPoller
	starter starter
	// position is the snapshot of the last cursor. isPositionDelivered is false while that is one of starter.
	position            base.Snapshot
	isPositionDelivered bool
	rollbacks           rollbackTracker
	// snapshots follow position in generation.
	snapshots  []base.Snapshot
	generation base.Generation
	// window is nil between two windows. It spans windowSpan snapshots, and the next one at most maxSpan.
	window              *windowReader
	windowSpan, maxSpan int
	// isWindowExposed is set once a change of window has been delivered.
	isWindowExposed bool
	suspension      suspensionState
	events          []Event
	err             error
}

// New returns a Reader that starts with the first call of Poll. requestRouter must have a topology.
func New(requestRouter *router.Router, options Options) *Reader {
	options.BufferSize, options.RetryTimeout = cmp.Or(options.BufferSize, DefaultBufferSize), cmp.Or(options.RetryTimeout, math.MaxInt64)
	calls := &caller{router: requestRouter, wake: options.Wake, avoidedUntil: map[base.NodeID]time.Duration{}}
	r := &Reader{options: options, caller: calls, poller: boundsPoller{caller: calls, prefix: options.Prefix}, starter: starter{caller: calls}, maxSpan: 1}
	r.memory = memoryAccount{share: options.Memory, caller: calls}
	r.moveTo(options.Start)
	r.isPositionDelivered = !r.position.IsZero()
	if r.err = validateOptions(&options, requestRouter.GetTopology().ClusterID); r.err == nil && r.hasReachedUntil() {
		r.events, r.err = []Event{{Kind: EventCursor, Cursor: options.Start}}, ErrFinished
	}
	return r
}

func compareSnapshots(a, b base.Snapshot) int {
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Epoch, b.Epoch))
}

func validateOptions(options *Options, cluster base.ClusterID) error {
	start, until := options.Start.Snapshot, options.Until
	switch {
	case !start.IsZero() && start.Cluster != cluster || !until.IsZero() && until.Cluster != cluster:
		return fmt.Errorf("%w: the cursor or a snapshot belongs to another cluster than ID=%x", command.ErrInvalid, uint64(cluster))
	case !until.IsZero() && start.IsZero():
		return fmt.Errorf("%w: until needs a cursor or a snapshot, because the feed would otherwise start after it", command.ErrInvalid)
	case !until.IsZero() && compareSnapshots(until, start) < 0:
		return fmt.Errorf("%w: until=%s, expected no earlier snapshot than the start=%s", command.ErrInvalid, until, start)
	default:
		return command.CheckLimit("prefix size", len(options.Prefix), command.MaxKeySize)
	}
}

// Poll returns the next events, and never blocks. The caller must call it again after each Options.Wake, unless it has returned
// an error, which follows the events. That is ErrFinished after the cursor of Options.Until.
func (r *Reader) Poll() (events []Event, err error) {
	if r.err == nil {
		r.err = r.advanceFeed()
	}
	events, r.events = r.events, nil
	return events, r.err
}

// Close stops the timer. Options.Wake can still run for the unanswered requests.
func (r *Reader) Close() { r.caller.stopTimer() }

// GetBufferSize returns the part of Options.BufferSize that Options.Memory allows now.
func (r *Reader) GetBufferSize() int {
	return min(r.options.BufferSize, max(r.options.Memory.GetTargetSize()/bufferCount, minBufferSize))
}

func (r *Reader) advanceFeed() error {
	if isResumed, err := r.resumeWindow(); !isResumed {
		return err
	}
	if r.window != nil {
		r.window.bufferSize = r.GetBufferSize()
	}
	if err := r.caller.handleResults(); err != nil {
		return err
	}
	if err := r.deliverChanges(); err != nil {
		return err
	}
	if r.position.IsZero() {
		r.starter.createSnapshotIfDue(r.options.RetryTimeout, func(snapshot base.Snapshot) { r.moveTo(Cursor{Snapshot: snapshot}) })
		return nil
	}
	windowSize := len(r.caller.router.GetTopology().Layouts)*shardOverhead + feed.MaxPageSize
	isAdmitted := !r.memory.isDeferred || r.memory.tryAdmit()
	if isAdmitted && r.window == nil && len(r.snapshots) > 0 && !r.isUntilUnlisted() && r.memory.allowsGrowth(windowSize) {
		r.startWindow()
	}
	if r.window != nil {
		r.window.sendRequests()
	}
	if r.memory.blockedSince != 0 && r.window != nil && len(r.window.changes) > 0 {
		r.exposeChanges()
	}
	if err := r.memory.checkRetryTimeout(r.options.RetryTimeout); err != nil {
		return err
	}
	if r.window != nil && r.window.stalledSince == 0 {
		return nil
	}
	request := feed.BoundsRequest{After: r.position, IncludesSingleSite: r.options.IncludesSingleSite}
	if r.isUntilUnlisted() {
		request.After = r.options.Until
	}
	r.poller.pollIfDue(request, func(bounds *feed.Bounds) error {
		switch {
		case request.After == r.position:
			return r.handleBounds(bounds)
		case request.After == r.options.Until && r.isUntilUnlisted():
			return r.handleUntilBounds(bounds)
		default:
			return nil
		}
	})
	return r.poller.checkRetryTimeout(r.options.RetryTimeout)
}

// moveTo discards all that the Reader knows about the time after cursor.
func (r *Reader) moveTo(cursor Cursor) {
	r.discardWindow()
	r.position, r.snapshots, r.rollbacks = cursor.Snapshot, nil, makeRollbackTracker(cursor)
}

func (r *Reader) discardWindow() {
	if r.window != nil {
		r.window.isDiscarded = true
	}
	r.window, r.isWindowExposed, r.memory.blockedSince = nil, false, 0
	r.memory.setSize(0)
	r.endSuspension()
}

// convertRefusal takes a final status of snapshot other than feed.StatusDropped.
func convertRefusal(status feed.Status, snapshot base.Snapshot) error {
	switch status {
	case feed.StatusDisabled:
		return ErrDisabled
	case feed.StatusExpired:
		return ErrExpired
	case feed.StatusForeign:
		return fmt.Errorf("%w: snapshot=%s belongs to another cluster", command.ErrInvalid, snapshot)
	default:
		return fmt.Errorf("%w: the cluster's history lacks snapshot=%s, as after a forced recovery or a start from copied disks", ErrLost, snapshot)
	}
}

func (r *Reader) handleBounds(bounds *feed.Bounds) error {
	if kept := bounds.GetKeptSnapshot(); !r.isPositionDelivered && !kept.IsZero() {
		r.moveTo(Cursor{Snapshot: kept})
		return nil
	}
	if bounds.Status == feed.StatusDropped {
		return r.rollBack(bounds.GetKeptSnapshot())
	}
	if bounds.Status != feed.StatusOK {
		return convertRefusal(bounds.Status, r.position)
	}
	if bounds.Generation != r.generation && r.isWindowExposed {
		return fmt.Errorf("%w: a promotion has interrupted the changes after that cursor", ErrUnavailable)
	}
	if bounds.Generation != r.generation {
		r.discardWindow()
	}
	r.generation, r.snapshots = bounds.Generation, bounds.Snapshots
	r.rollbacks.setSafeEpoch(bounds.SafeEpoch)
	return nil
}

// rollBack follows a promotion that has not kept position.
func (r *Reader) rollBack(kept base.Snapshot) error {
	safe := Cursor{Snapshot: r.rollbacks.findTarget(kept)}
	if !r.options.IncludesSingleSite || safe.Snapshot.IsZero() || safe.Snapshot == r.position {
		return fmt.Errorf("%w: a promotion may have dropped writes of its snapshot=%s", ErrLost, r.position)
	}
	r.events = append(r.events, Event{Kind: EventRollback, Cursor: safe})
	r.moveTo(safe)
	return nil
}

func (r *Reader) hasReachedUntil() bool {
	return !r.options.Until.IsZero() && compareSnapshots(r.position, r.options.Until) == 0
}

// isUntilUnlisted reports whether the next listed snapshot has passed Options.Until. The list is no proof against it.
func (r *Reader) isUntilUnlisted() bool {
	until := r.options.Until
	return r.window == nil && !until.IsZero() && len(r.snapshots) > 0 && r.snapshots[0] != until && compareSnapshots(r.snapshots[0], until) >= 0
}

// handleUntilBounds takes the verdict of the nodes on Options.Until.
func (r *Reader) handleUntilBounds(bounds *feed.Bounds) error {
	switch until := r.options.Until; {
	case bounds.Status == feed.StatusDropped:
		return fmt.Errorf("%w: a promotion has not kept the snapshot until=%s", ErrLost, until)
	case bounds.Status != feed.StatusOK:
		return convertRefusal(bounds.Status, until)
	case bounds.Generation == r.generation:
		r.snapshots = []base.Snapshot{until}
	default:
		r.snapshots = nil
	}
	return nil
}

func (r *Reader) startWindow() {
	r.windowSpan = max(min(r.maxSpan, len(r.snapshots)/backlogDivisor), 1)
	if until := r.options.Until; !until.IsZero() {
		count, isListed := slices.BinarySearchFunc(r.snapshots, until, compareSnapshots)
		if isListed && r.snapshots[count] == until {
			count++
		}
		r.windowSpan = min(r.windowSpan, count)
	}
	end := r.snapshots[r.windowSpan-1]
	request := feed.ReadRequest{Window: feed.Window{From: r.position, To: end}, Generation: r.generation, Prefix: r.options.Prefix}
	request.NeedsPrimaryCopy = !r.options.IncludesSingleSite
	r.window = newWindowReader(r.caller, &r.memory, request, r.GetBufferSize())
}

// deliverChanges delivers a window at once if it fits in the buffer. Otherwise it shortens the window if it can, or else
// delivers the changes so far.
func (r *Reader) deliverChanges() error {
	window := r.window
	if window == nil {
		return nil
	}
	if window.unfinishedCount == 0 && !window.isJoined {
		if err := window.finishJoining(); err != nil {
			return err
		}
	}
	if window.advanceLoader(); window.isJoined && len(window.loader.changes) == 0 {
		return r.finishWindow()
	}
	if !r.isWindowExposed && r.windowSpan > 1 && window.getRetainedSize() > window.bufferSize {
		r.maxSpan = max(r.windowSpan/4, 1)
		r.discardWindow()
		return nil
	}
	r.suspension.hasFilledBuffer = r.suspension.hasFilledBuffer || window.isFull()
	// With a small buffer, the shards of such a window need many more pages. A few readers at a time finish all sooner.
	if !r.isWindowExposed && window.isFull() && !r.memory.tryAdmit() {
		r.discardWindow()
		return nil
	}
	if r.isWindowExposed || window.changeSize > window.bufferSize {
		r.exposeChanges()
	}
	return window.checkRetryTimeout(r.options.RetryTimeout)
}

func (r *Reader) exposeChanges() {
	if !r.isPositionDelivered {
		r.events = append(r.events, Event{Kind: EventCursor, Cursor: Cursor{Snapshot: r.position}})
	}
	r.isPositionDelivered, r.isWindowExposed = true, true
	changes := r.filterDeliveredChanges(r.window.takeChanges())
	r.events = slices.Grow(r.events, len(changes)+2)
	for _, change := range changes {
		r.events = append(r.events, Event{Kind: EventChange, Change: change})
	}
}

func (r *Reader) finishWindow() error {
	window := r.window
	r.exposeChanges()
	r.discardWindow()
	r.position = window.request.To
	cursor := r.rollbacks.addCursor(r.position)
	if window.hasReset {
		r.events = append(r.events, Event{Kind: EventReset, Cursor: cursor, Prefix: window.resetPrefix})
	}
	r.events = append(r.events, Event{Kind: EventCursor, Cursor: cursor})
	r.snapshots = slices.DeleteFunc(r.snapshots, func(listed base.Snapshot) bool { return compareSnapshots(listed, r.position) <= 0 })
	// The next window aims at half of the buffer.
	r.maxSpan = max(min(2*r.windowSpan, r.windowSpan*(window.bufferSize/2)/max(window.totalSize, 1)), 1)
	if r.hasReachedUntil() {
		return ErrFinished
	}
	return nil
}
