package feedreader

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/feed"
)

const (
	maxRequestCountPerNode = 4
	minShardSizeLimit      = 512
	// Each pass with a multiple of fullPassPeriod as its number asks all nodes, because a layout changes before its new nodes
	// have copied the shard.
	fullPassPeriod = 4
	// maxSumCount bounds the writes of one Change with CauseSums.
	maxSumCount = 500
)

// windowReader reads all shards of one window. Each unfinished read is in one request, or in one of its queues.
//
// A window can be much larger than the buffer, because no snapshot is taken while a shard has no leader. Three rules bound it:
//   - The shards must advance together, or the joiner would hold most of the window. A shard that is ahead has many parts
//     that wait for others. So while the joiner exceeds the buffer, only the shards with few held parts continue.
//   - Each page has at least one write. Beyond the buffer, a value that exceeds the limit of its page is therefore dropped,
//     and read again once its transaction is next.
//   - A page can end within a record. The rest of a large one is urgent, or every shard would have one in memory. Beyond
//     the buffer, a large part waits until the other parts of its transaction have begun too.
type windowReader struct {
	caller     *caller
	memory     *memoryAccount
	request    feed.ReadRequest
	bufferSize int
	joiner     *joiner
	loader     valueLoader
	shards     []shardState
	// nodes are indexed by their ID.
	nodes                         []nodeQueue
	requestCount, unfinishedCount int
	// roundSize shards share the buffer. Usually they are those that have continued when all were last parked.
	roundSize int
	// openSize sums shardState.openSize, urgentSize that of the shards with an urgent read, and counterSize feed.ShardReader.CounterSize.
	openSize, urgentSize, counterSize int
	// parked wait for the other shards, and delayed for retryAt.
	parked, delayed []*shardRead
	retryAt         time.Duration
	// stalledSince is the end of the first failed pass since the last page, or zero. lastFailure is that of any shard.
	stalledSince time.Duration
	lastFailure  error
	// isJoined is set once the joiner has delivered all changes.
	isJoined, isDiscarded bool

	// changes are not taken yet, and have changeSize bytes. totalSize includes the taken ones.
	changes               []*Change
	changeSize, totalSize int
	// resetPrefix is the common prefix of all resets, if hasReset is set.
	resetPrefix    []byte
	hasReset       bool
	highestStateID base.StateID
}

type shardState struct {
	reader feed.ShardReader
	read   shardRead
	// openSize is that of the last of reader.Records, which may lack writes.
	openSize int
}

// shardRead asks for the next page of shard, or for an omitted value.
type shardRead struct {
	shard base.ShardID
	// omitted is nil, or the write that lacks its value.
	omitted *feed.Write
	// urgentLimit is the feed.ReadRequest.ShardSizeLimit of an urgent read, and otherwise zero.
	urgentLimit int
	// failure is nil unless a request has failed since the last page.
	failure *shardFailure
}

type shardFailure struct {
	since     time.Duration
	passCount int
	// triedNodes have failed in the current pass. expiredNodes are those of them with feed.StatusExpired.
	triedNodes, expiredNodes []base.NodeID
}

type nodeQueue struct {
	// The last of urgent is next, and otherwise the first of regular.
	urgent, regular []*shardRead
	requestCount    int
}

// newWindowReader takes a request without shards.
func newWindowReader(caller *caller, memory *memoryAccount, request feed.ReadRequest, bufferSize int) *windowReader {
	shardCount := len(caller.router.GetTopology().Layouts)
	w := &windowReader{
		caller: caller, memory: memory, request: request, bufferSize: bufferSize, shards: make([]shardState, shardCount),
		unfinishedCount: shardCount, roundSize: shardCount,
	}
	w.joiner = newJoiner(shardCount, w.addChange)
	for shard := range base.ShardID(shardCount) {
		w.shards[shard].read.shard = shard
		w.enqueueRead(&w.shards[shard].read)
	}
	return w
}

// getRetainedSize returns that of the writes that are read and not taken.
func (w *windowReader) getRetainedSize() int {
	return w.changeSize + w.loader.size + w.joiner.heldSize + w.openSize
}

func (w *windowReader) updateCharge() {
	w.memory.setSize(w.changeSize + w.loader.size + w.joiner.estimateMemory() + w.openSize + w.counterSize +
		len(w.shards)*shardOverhead + w.requestCount*feed.MaxPageSize)
}

func (w *windowReader) addChange(change *Change) {
	if !w.loader.addChange(change) {
		w.addLoadedChange(change)
	}
}

func (w *windowReader) addLoadedChange(change *Change) {
	size := computeSize(change.Writes)
	w.changes, w.changeSize, w.totalSize = append(w.changes, change), w.changeSize+size, w.totalSize+size
}

// advanceLoader finishes a batch of the loader if it can, and starts the next one.
func (w *windowReader) advanceLoader() {
	for len(w.loader.changes) > 0 && w.loader.missingCount == 0 {
		for _, change := range w.loader.takeBatch() {
			w.addLoadedChange(change)
		}
		for _, write := range w.loader.startBatch(w.bufferSize / 2) {
			w.enqueueRead(&shardRead{shard: write.Omitted.Shard, omitted: write, urgentLimit: write.Omitted.Size})
		}
	}
}

func (w *windowReader) takeChanges() (changes []*Change) {
	changes, w.changes, w.changeSize = w.changes, nil, 0
	return changes
}

// enqueueRead selects the first replica that has not failed in this pass, and reports whether there is one.
func (w *windowReader) enqueueRead(read *shardRead) bool {
	failure, candidates := read.failure, w.caller.router.ListReplicas(read.shard)
	if failure != nil && failure.passCount%fullPassPeriod == fullPassPeriod-1 {
		candidates = append(candidates, listNodes(w.caller.router.GetTopology())...)
	}
	candidates = slices.DeleteFunc(candidates, func(node base.NodeID) bool {
		return node == 0 || failure != nil && slices.Contains(failure.triedNodes, node)
	})
	if len(candidates) == 0 {
		return false
	}
	preferredIndex := slices.IndexFunc(candidates, func(node base.NodeID) bool { return !w.caller.isAvoided(node) })
	w.enqueueAtNode(read, candidates[max(preferredIndex, 0)])
	return true
}

func (w *windowReader) enqueueAtNode(read *shardRead, node base.NodeID) {
	if missingCount := int(node) + 1 - len(w.nodes); missingCount > 0 {
		w.nodes = append(w.nodes, make([]nodeQueue, missingCount)...)
	}
	if queue := &w.nodes[node]; read.urgentLimit > 0 {
		queue.urgent = append(queue.urgent, read)
	} else {
		queue.regular = append(queue.regular, read)
	}
}

// sendRequests keeps the unread results within half of the buffer size.
func (w *windowReader) sendRequests() {
	if len(w.delayed) > 0 && w.caller.isDue(w.retryAt) {
		for _, read := range w.delayed {
			w.enqueueRead(read)
		}
		w.delayed = nil
	}
	if len(w.parked) > 0 && len(w.parked) == w.unfinishedCount {
		w.resumeParkedShards()
	}
	maxRequestCount := max(w.bufferSize/2/feed.MaxPageSize, 2)
	allowsRegular := len(w.loader.changes) == 0 && w.urgentSize <= w.bufferSize/2
	w.updateCharge()
	for depth := 1; depth <= maxRequestCountPerNode; depth++ {
		for node := 0; node < len(w.nodes) && w.requestCount < maxRequestCount; node++ {
			queue := &w.nodes[node]
			if queue.requestCount >= depth || len(queue.urgent) == 0 && (len(queue.regular) == 0 || !allowsRegular) {
				continue
			}
			// The missing values are already charged, and their delivery frees memory.
			if (w.requestCount > 0 || w.loader.missingCount == 0) && !w.memory.allowsGrowth(feed.MaxPageSize) {
				return
			}
			w.sendRequest(base.NodeID(node))
			w.updateCharge()
		}
	}
}

// takeUrgentReads returns the next ones that have similar limits, and the lowest of those.
func (q *nodeQueue) takeUrgentReads() (reads []*shardRead, limit int) {
	firstLimit := q.urgent[len(q.urgent)-1].urgentLimit
	for limit = firstLimit; len(q.urgent) > 0 && len(reads) < feed.MaxShardCount; q.urgent = q.urgent[:len(q.urgent)-1] {
		next := q.urgent[len(q.urgent)-1]
		if next.urgentLimit < firstLimit/4 || next.urgentLimit > 4*firstLimit {
			break
		}
		reads, limit = append(reads, next), min(limit, next.urgentLimit)
		q.urgent[len(q.urgent)-1] = nil // Its omitted write would keep all values of a delivered change in memory.
	}
	return reads, limit
}

func (w *windowReader) sendRequest(node base.NodeID) {
	queue, request := &w.nodes[node], w.request
	var reads []*shardRead
	if len(queue.urgent) > 0 {
		reads, request.ShardSizeLimit = queue.takeUrgentReads()
	} else {
		count := min(len(queue.regular), feed.MaxShardCount)
		reads, queue.regular, request.ShardSizeLimit = queue.regular[:count], queue.regular[count:], w.computeShardSizeLimit()
	}
	request.Shards = make([]feed.ShardPosition, len(reads))
	for index, read := range reads {
		if request.Shards[index] = (feed.ShardPosition{Shard: read.shard, Position: w.shards[read.shard].reader.Next}); read.omitted != nil {
			request.Shards[index] = read.omitted.Omitted.ShardPosition
		}
	}
	queue.requestCount, w.requestCount = queue.requestCount+1, w.requestCount+1
	sizeLimit := request.ShardSizeLimit
	w.caller.submitQuery(node, request.MakeQuery(), func(answer result) error {
		if w.isDiscarded {
			return nil
		}
		w.nodes[node].requestCount, w.requestCount = w.nodes[node].requestCount-1, w.requestCount-1
		return w.handleResult(node, reads, sizeLimit, answer)
	})
}

func (w *windowReader) handleResult(node base.NodeID, reads []*shardRead, sizeLimit int, answer result) (err error) {
	var page feed.Page
	if answer.err == nil {
		page, answer.err = feed.DecodePage(answer.page)
	}
	if answer.err == nil && (len(page) == 0 || len(page) > len(reads)) {
		answer.err = fmt.Errorf("the page has %d shards, expected from 1 to %d", len(page), len(reads))
	}
	if answer.err == nil { // The urgent reads that have a page must come before these.
		for _, read := range reads[len(page):] {
			w.enqueueAtNode(read, node)
		}
		reads = reads[:len(page)]
		defer w.detachFewChanges(len(w.changes), len(w.loader.changes), len(answer.page.Items[0].Value))
	}
	for index := 0; index < len(reads) && err == nil; index++ {
		switch read := reads[index]; {
		case answer.err != nil:
			err = w.handleFailure(read, node, feed.StatusUnavailable, answer.err)
		case page[index].Status == feed.StatusOK:
			read.failure, w.stalledSince, w.memory.blockedSince = nil, 0, 0
			if err = w.addPage(read, node, &page[index], sizeLimit, answer.stateID); err != nil {
				err = fmt.Errorf("%w: shard=%d at node=%d: %w", ErrUnavailable, read.shard, node, err)
			}
		case page[index].Status == feed.StatusLost:
			err = fmt.Errorf("%w: a forced recovery or a salvage of shard=%d may have lost some", ErrLost, read.shard)
		default: // The poll of a stalled window finds a status that concerns all shards.
			err = w.handleFailure(read, node, page[index].Status, nil)
		}
	}
	return err
}

// detachFewChanges copies the changes after the given counts, if they are a small part of the response that they would keep in memory.
func (w *windowReader) detachFewChanges(changeCount, waitingCount, responseSize int) {
	added, size := slices.Concat(w.changes[changeCount:], w.loader.changes[waitingCount:]), 0
	for _, change := range added {
		if change.isInPage {
			size += computeSize(change.Writes)
		}
	}
	for _, change := range added {
		if change.isInPage && size < responseSize/4*3 {
			change.RequestID = slices.Clone(change.RequestID)
			detachWrites(change.Writes)
		}
		change.isInPage = false
	}
}

func (w *windowReader) addPage(read *shardRead, node base.NodeID, page *feed.ShardPage, sizeLimit int, stateID base.StateID) error {
	if read.omitted != nil {
		isLoaded, err := w.loader.addPage(read.omitted, page)
		if !isLoaded {
			w.enqueueAtNode(read, node)
		}
		return err
	}
	state, previousHeldSize := &w.shards[read.shard], w.joiner.heldSizes[read.shard]
	if read.urgentLimit > 0 {
		read.urgentLimit, w.urgentSize = 0, w.urgentSize-state.openSize
	}
	if err := w.addRecords(state, page, sizeLimit, stateID); err != nil {
		return err
	}
	if state.reader.IsComplete {
		w.unfinishedCount--
	} else {
		w.continueShard(state, node, w.joiner.heldSizes[read.shard] > previousHeldSize)
	}
	return nil
}

// addRecords passes the complete records of page to the joiner.
func (w *windowReader) addRecords(state *shardState, page *feed.ShardPage, sizeLimit int, stateID base.StateID) error {
	reader, start := &state.reader, feed.ShardPosition{Shard: state.read.shard, Position: state.reader.Next}
	// The open record has its own copy of its first openWriteCount writes.
	openWriteCount := 0
	if len(reader.Records) > 0 {
		openWriteCount = len(reader.Records[0].Writes)
	}
	w.highestStateID, w.counterSize = max(w.highestStateID, stateID), w.counterSize-reader.CounterSize
	if err := reader.AddPage(w.request.Window, page, stateID); err != nil {
		return err
	}
	w.counterSize += reader.CounterSize
	w.omitLastValue(reader, start, sizeLimit)
	completeCount := len(reader.Records)
	if !reader.IsComplete {
		completeCount = max(completeCount-1, 0)
	}
	for index := range reader.Records[:completeCount] {
		if record := &reader.Records[index]; record.Kind == feed.KindReset {
			w.addReset(record.ResetPrefix)
		} else {
			w.joiner.addRecord(start.Shard, record)
		}
	}
	if completeCount > 0 {
		reader.Records = append([]feed.Record(nil), reader.Records[completeCount:]...)
		w.openSize, state.openSize, openWriteCount = w.openSize-state.openSize, 0, 0
	}
	if len(reader.Records) > 0 {
		open := &reader.Records[0]
		open.RequestID, open.ResetPrefix = slices.Clone(open.RequestID), slices.Clone(open.ResetPrefix)
		if added := open.Writes[openWriteCount:]; len(added) > 0 {
			detachWrites(added)
			w.openSize, state.openSize = w.openSize+computeSize(added), state.openSize+computeSize(added)
		}
	}
	return nil
}

// omitLastValue drops the value that has taken the page at start beyond sizeLimit, if it would have to wait in a full buffer.
func (w *windowReader) omitLastValue(reader *feed.ShardReader, start feed.ShardPosition, sizeLimit int) {
	if reader.LastWriteIndex < 0 {
		return
	}
	record := &reader.Records[len(reader.Records)-1]
	isFull := w.joiner.heldSize > w.bufferSize || record.IsPart() && w.isFull()
	if !isFull || len(record.Writes) == 0 {
		return
	}
	if write := &record.Writes[len(record.Writes)-1]; len(write.Value) >= sizeLimit {
		write.Value, write.Omitted = nil, &feed.ValueLocation{ShardPosition: start, SkipCount: reader.LastWriteIndex, Size: len(write.Value)}
	}
}

func (w *windowReader) addReset(prefix []byte) {
	if len(prefix) < len(w.request.Prefix) {
		prefix = w.request.Prefix
	}
	if !w.hasReset {
		w.hasReset, w.resetPrefix = true, bytes.Clone(prefix)
	}
	for !bytes.HasPrefix(prefix, w.resetPrefix) {
		w.resetPrefix = w.resetPrefix[:len(w.resetPrefix)-1]
	}
}

// handleFailure takes the cause of a failed call, or nil if the node has answered with status.
func (w *windowReader) handleFailure(read *shardRead, node base.NodeID, status feed.Status, cause error) error {
	now, shard := w.caller.getTime(), read.shard
	if read.failure == nil {
		read.failure = &shardFailure{since: now}
	}
	failure := read.failure
	if failure.triedNodes = append(failure.triedNodes, node); status == feed.StatusExpired {
		failure.expiredNodes = append(failure.expiredNodes, node)
	}
	if w.enqueueRead(read) {
		return nil
	}
	mayHaveRecords := func(id base.NodeID) bool { return id != 0 && !slices.Contains(failure.expiredNodes, id) }
	if now-failure.since >= confirmationDelay && failure.passCount >= fullPassPeriod && len(failure.expiredNodes) > 0 &&
		!slices.ContainsFunc(w.caller.router.GetTopology().Layouts[shard][:], mayHaveRecords) {
		return fmt.Errorf("%w: no replica of shard=%d has them", ErrExpired, shard)
	}
	if len(w.delayed) == 0 {
		if cause == nil {
			cause = fmt.Errorf("status=%s", status)
		}
		w.retryAt, w.lastFailure = now+computeBackoff(failure.passCount), fmt.Errorf("read shard=%d at node=%d: %w", shard, node, cause)
		w.caller.router.RequestTopology()
	}
	if w.stalledSince == 0 {
		w.stalledSince = now
	}
	*failure = shardFailure{since: failure.since, passCount: failure.passCount + 1}
	w.delayed = append(w.delayed, read)
	return nil
}

// checkRetryTimeout fails once no page has arrived for retryTimeout.
func (w *windowReader) checkRetryTimeout(retryTimeout time.Duration) error {
	if w.stalledSince != 0 && w.caller.getTime()-w.stalledSince > retryTimeout {
		return fmt.Errorf("%w: %w", ErrUnavailable, w.lastFailure)
	}
	return nil
}

// finishJoining adds the last changes, once unfinishedCount is zero.
func (w *windowReader) finishJoining() error {
	w.isJoined = true
	if !w.joiner.finishWindow() {
		return fmt.Errorf("%w: the shards have written %d transactions in contradictory orders", ErrLost, w.joiner.held.Len())
	}
	for shard := range w.shards {
		chunkIndex := 0
		for sums := range slices.Chunk(w.shards[shard].reader.ListSums(), maxSumCount) {
			w.addChange(&Change{ID: makeSumsID(base.ShardID(shard), w.request.To, chunkIndex), Cause: CauseSums, StateID: w.highestStateID, Writes: sums})
			chunkIndex++
		}
	}
	return nil
}
