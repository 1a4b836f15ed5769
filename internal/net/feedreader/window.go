package feedreader

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/feed"
)

const (
	maxRequestCountPerNode = 4
	minShardSizeLimit      = 512
	// maxHeldSizeFactor times the buffer size bounds the transactions that wait for a part.
	maxHeldSizeFactor = 8
	// Each pass with a multiple of fullPassPeriod as its number asks all nodes, because a layout changes before its new nodes
	// have copied the shard.
	fullPassPeriod = 4
	// maxSumCount bounds the writes of one Change with CauseSums.
	maxSumCount = 500
)

// windowReader reads all shards of one window. Each unfinished shard is in one request, or in one of its queues.
//
// A window can be much larger than the buffer, because no snapshot is taken while a shard has no leader. The shards must then
// advance together, or the joiner would hold most of the window. A shard that is ahead has many parts that wait for others.
// So while the joiner exceeds the buffer, only the shards with few held parts continue.
type windowReader struct {
	caller     *caller
	request    feed.ReadRequest
	bufferSize int
	joiner     *joiner
	shards     []shardState
	// nodes are indexed by their ID.
	nodes                         []nodeQueue
	requestCount, unfinishedCount int
	// parked wait for the other shards, and delayed for retryAt.
	parked, delayed []base.ShardID
	retryAt         time.Duration
	// stalledSince is the end of the first failed pass since the last page, or zero. lastFailure is that of any shard.
	stalledSince time.Duration
	lastFailure  error
	isDiscarded  bool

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
	shards       []base.ShardID
	requestCount int
}

// newWindowReader takes a request without shards.
func newWindowReader(caller *caller, request feed.ReadRequest, bufferSize int) *windowReader {
	shardCount := len(caller.router.GetTopology().Layouts)
	w := &windowReader{caller: caller, request: request, bufferSize: bufferSize, shards: make([]shardState, shardCount), unfinishedCount: shardCount}
	w.joiner = newJoiner(shardCount, w.addChange)
	for shard := range base.ShardID(shardCount) {
		w.enqueueShard(shard)
	}
	return w
}

func (w *windowReader) addChange(change *Change) {
	size := computeSize(change.Writes)
	w.changes, w.changeSize, w.totalSize = append(w.changes, change), w.changeSize+size, w.totalSize+size
}

func (w *windowReader) takeChanges() (changes []*Change) {
	changes, w.changes, w.changeSize = w.changes, nil, 0
	return changes
}

// enqueueShard selects the first replica that has not failed in this pass, and reports whether there is one.
func (w *windowReader) enqueueShard(shard base.ShardID) bool {
	failure, candidates := w.shards[shard].failure, w.caller.router.ListReplicas(shard)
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
	w.enqueueAtNode(shard, candidates[max(preferredIndex, 0)])
	return true
}

func (w *windowReader) enqueueAtNode(shard base.ShardID, node base.NodeID) {
	if missingCount := int(node) + 1 - len(w.nodes); missingCount > 0 {
		w.nodes = append(w.nodes, make([]nodeQueue, missingCount)...)
	}
	w.nodes[node].shards = append(w.nodes[node].shards, shard)
}

// sendRequests keeps the unread results within the buffer size.
func (w *windowReader) sendRequests() {
	if len(w.delayed) > 0 && w.caller.isDue(w.retryAt) {
		for _, shard := range w.delayed {
			w.enqueueShard(shard)
		}
		w.delayed = nil
	}
	if len(w.parked) > 0 && len(w.parked) == w.unfinishedCount {
		w.resumeParkedShards()
	}
	maxRequestCount := max(w.bufferSize/feed.MaxPageSize, 2)
	for depth := 1; depth <= maxRequestCountPerNode; depth++ {
		for node := 0; node < len(w.nodes) && w.requestCount < maxRequestCount; node++ {
			if queue := &w.nodes[node]; len(queue.shards) > 0 && queue.requestCount < depth {
				w.sendRequest(base.NodeID(node))
			}
		}
	}
}

// resumeParkedShards resumes those within their share of the buffer, or else those that hold least.
func (w *windowReader) resumeParkedShards() {
	heldSizes := w.joiner.heldSizes
	leastHolder := slices.MinFunc(w.parked, func(a, b base.ShardID) int { return heldSizes[a] - heldSizes[b] })
	limit := max(w.bufferSize/len(w.parked), 2*heldSizes[leastHolder])
	w.parked = slices.DeleteFunc(w.parked, func(shard base.ShardID) bool { return heldSizes[shard] <= limit && w.enqueueShard(shard) })
}

func (w *windowReader) sendRequest(node base.NodeID) {
	queue, request := &w.nodes[node], w.request
	count := min(len(queue.shards), feed.MaxShardCount)
	request.Shards = make([]feed.ShardPosition, count)
	for index, shard := range queue.shards[:count] {
		request.Shards[index] = feed.ShardPosition{Shard: shard, Position: w.shards[shard].reader.Next}
	}
	request.ShardSizeLimit = w.computeShardSizeLimit()
	queue.shards, queue.requestCount, w.requestCount = queue.shards[count:], queue.requestCount+1, w.requestCount+1
	w.caller.submitQuery(node, request.MakeQuery(), func(answer result) error {
		if w.isDiscarded {
			return nil
		}
		w.nodes[node].requestCount, w.requestCount = w.nodes[node].requestCount-1, w.requestCount-1
		return w.handleResult(node, request.Shards, answer)
	})
}

// computeShardSizeLimit divides the buffer among the active shards. Each further page of a shard costs a seek, so the limit is
// loose while the joiner holds little.
func (w *windowReader) computeShardSizeLimit() int {
	share := w.bufferSize / (w.unfinishedCount - len(w.parked))
	if w.joiner.heldSize < w.bufferSize/2 {
		return min(max(4*share, minShardSizeLimit), feed.MaxPageSize)
	}
	return min(max(share/4, minShardSizeLimit), feed.MaxPageSize) // A held write takes several times its encoded size.
}

func (w *windowReader) handleResult(node base.NodeID, requested []feed.ShardPosition, answer result) (err error) {
	var page feed.Page
	if answer.err == nil {
		page, answer.err = feed.DecodePage(answer.page)
	}
	if answer.err == nil && (len(page) == 0 || len(page) > len(requested)) {
		answer.err = fmt.Errorf("the page has %d shards, expected from 1 to %d", len(page), len(requested))
	}
	for index := 0; index < len(requested) && err == nil; index++ {
		switch shard := requested[index].Shard; {
		case answer.err != nil:
			err = w.handleFailure(shard, node, feed.StatusUnavailable, answer.err)
		case index >= len(page):
			w.enqueueAtNode(shard, node)
		case page[index].Status == feed.StatusOK:
			err = w.addPage(shard, node, &page[index], answer.stateID)
		case page[index].Status == feed.StatusLost:
			err = fmt.Errorf("%w: a forced recovery or a salvage of shard=%d may have lost some", ErrLost, shard)
		default: // The poll of a stalled window finds a status that concerns all shards.
			err = w.handleFailure(shard, node, page[index].Status, nil)
		}
	}
	return err
}

func (w *windowReader) addPage(shard base.ShardID, node base.NodeID, page *feed.ShardPage, stateID base.StateID) error {
	state := &w.shards[shard]
	state.failure, w.stalledSince, w.highestStateID = nil, 0, max(w.highestStateID, stateID)
	reader := &state.reader
	if err := reader.AddPage(w.request.Window, page, stateID); err != nil {
		return fmt.Errorf("%w: shard=%d at node=%d: %w", ErrUnavailable, shard, node, err)
	}
	completeCount := len(reader.Records)
	if !reader.IsComplete {
		completeCount = max(completeCount-1, 0)
	}
	for index := range reader.Records[:completeCount] {
		if record := &reader.Records[index]; record.Kind == feed.KindReset {
			w.addReset(record.ResetPrefix)
		} else {
			w.joiner.addRecord(shard, record)
		}
	}
	reader.Records = append([]feed.Record(nil), reader.Records[completeCount:]...)
	switch {
	case reader.IsComplete:
		w.unfinishedCount--
	case w.joiner.heldSize > w.bufferSize:
		w.parked = append(w.parked, shard)
	default:
		w.enqueueAtNode(shard, node)
	}
	return nil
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
func (w *windowReader) handleFailure(shard base.ShardID, node base.NodeID, status feed.Status, cause error) error {
	now, state := w.caller.getTime(), &w.shards[shard]
	if state.failure == nil {
		state.failure = &shardFailure{since: now}
	}
	failure := state.failure
	if failure.triedNodes = append(failure.triedNodes, node); status == feed.StatusExpired {
		failure.expiredNodes = append(failure.expiredNodes, node)
	}
	if w.enqueueShard(shard) {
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
	w.delayed = append(w.delayed, shard)
	return nil
}

// checkLimits fails once the held changes exceed their limit, or no page has arrived for retryTimeout.
func (w *windowReader) checkLimits(retryTimeout time.Duration) error {
	if limit := maxHeldSizeFactor * w.bufferSize; w.joiner.heldSize > limit {
		return fmt.Errorf("%w: the transactions that wait for a part exceed %d bytes; read this part of the feed with a larger buffer size",
			command.ErrLimitExceeded, limit)
	}
	if w.stalledSince != 0 && w.caller.getTime()-w.stalledSince > retryTimeout {
		return fmt.Errorf("%w: %w", ErrUnavailable, w.lastFailure)
	}
	return nil
}

// finishWindow adds the last changes, once unfinishedCount is zero.
func (w *windowReader) finishWindow() error {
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
