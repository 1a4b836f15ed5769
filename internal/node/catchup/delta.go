package catchup

import (
	"cmp"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/storage/delta"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// A node that rejoins after a promotion has most of each shard in its quarantined store. It obtains each chunk of a
// cross-site image by a delta exchange (kv.Image.ReadDelta), and then stages it like any other. The replica is
// a new one, and no Raft state of the quarantined store is used.

const (
	// maxDeltaCount bounds the delta transfers that run against one source. The steps of an exchange are not pipelined,
	// and the source keeps a session and possibly an oversized result for each.
	maxDeltaCount = min(maxSessionCount/2, maxOversizedCount)
	// basisIdleTimeout is how long the quarantined stores stay open after their last use. Opening one replays its log.
	basisIdleTimeout = 10 * time.Second
)

// deltaState is the puller's state for delta transfers.
type deltaState struct {
	// basis is nil on a node without a quarantined store. It is used on env.QueueBulk.
	basis *offline.Basis
	// basisCloseAt is env.Never while the stores of basis are closed.
	basisCloseAt env.Instant
	// reusedSize counts the bytes of rebuilt chunks that did not cross the link.
	reusedSize int64
}

// exchange is the delta exchange of one chunk. While a task uses it, it belongs to the task.
type exchange struct {
	rebuilder delta.Rebuilder
	// imageIndex and cursor identify the chunk.
	imageIndex   base.LogIndex
	cursor       []byte
	receivedSize int
}

// shouldUseDelta reports whether the image that t is about to pull from selected may have a basis.
func (p *puller) shouldUseDelta(t *transfer, selected *source, view *ReplicaView) bool {
	needsRemoteData := t.isImage && !t.isLogOnly && selected.isRemote
	return needsRemoteData && p.basis != nil && !t.lacksBasis && view.Term.GetRecoveryNumber() > 0
}

// hasReadyTransfer reports whether the head of the queue may send a pull.
func (s *source) hasReadyTransfer() bool {
	if len(s.queue) == 0 {
		return false
	}
	head := s.queue[0]
	return !head.isDelta || !head.isProbed || head.isDeltaRunning || s.deltaCount < maxDeltaCount
}

// addDeltaRequest makes next, which is no probe, the next step of the transfer's exchange.
func (t *transfer) addDeltaRequest(next *pull) {
	if !t.isDeltaRunning {
		t.isDeltaRunning = true
		t.source.deltaCount++
	}
	next.delta = &delta.Request{}
	if current := t.exchange; current != nil {
		next.delta, next.imageIndex, next.cursor = current.rebuilder.GetRequest(), current.imageIndex, current.cursor
	}
}

// selectDelta precedes the change of t.source to selected. An exchange continues only at the same source. Its
// fragments end with it, or else the source would complete an answer to a request that no longer exists.
func (t *transfer) selectDelta(selected *source, isDelta bool) {
	if isDelta != t.isDelta || isDelta && selected != t.source {
		t.exchange, t.partial = nil, nil
	}
	t.isDelta = isDelta
}

// stopDelta lets another transfer run against the source.
func (t *transfer) stopDelta() {
	if t.isDeltaRunning {
		t.isDeltaRunning = false
		t.source.deltaCount--
	}
}

// rebuildChunk passes an answer to the transfer's exchange, and stages the chunk if that completes it.
func (p *puller) rebuildChunk(t *transfer, answer *result) {
	chunk, current, attempt := answer.chunk, cmp.Or(t.exchange, &exchange{}), t.attempt
	current.imageIndex, current.cursor = chunk.meta.Index, chunk.cursor
	current.receivedSize += len(chunk.data)
	t.exchange = nil
	t.inFlightCount++ // The task takes the place of a request, so the transfer stays out of the queue.
	t.updateQueue()

	var rebuilt []byte
	var hasBasis bool
	var err error
	env.SubmitFunc(p.environment, env.QueueBulk, func() {
		p.basis.VisitShard(t.shard, chunk.meta.Term.GetRecoveryNumber(), func(basis *kv.Image) {
			hasBasis = basis != nil
			rebuilt, err = current.rebuilder.AddAnswer(chunk.data, chunk.nextCursor, kv.MakeDeltaBasis(basis))
		})
	}, func() {
		now := p.environment.GetInstant()
		p.basisCloseAt = now.Add(basisIdleTimeout)
		if t.attempt != attempt {
			return
		}
		t.inFlightCount--
		switch {
		case err != nil:
			p.logger.Warn("a delta exchange failed; copying the rest of the shard", "shard", t.shard, "error", err)
			t.lacksBasis = true
			p.selectSource(t)
		case rebuilt == nil:
			t.exchange = current
			t.updateQueue()
		default:
			reusedSize := max(len(rebuilt)-current.receivedSize, 0)
			p.reusedSize += int64(reusedSize)
			p.recentDataSize += float64(reusedSize) // Report.RemainingBytes treats reuse as compression.
			// The link's budget no longer limits the disks of either node, so the limit for copies in the site does.
			p.inSiteLimiter.chargeSize(now, int64(len(rebuilt)))
			chunk.data, t.lacksBasis = rebuilt, !hasBasis
			p.stageChunk(t, answer)
			if t.lacksBasis && t.state == statePulling {
				p.selectSource(t)
			}
		}
	})
}

// closeIdleBasis returns when to call it again.
func (p *puller) closeIdleBasis(now env.Instant) env.Instant {
	if now >= p.basisCloseAt {
		p.basisCloseAt = env.Never
		env.SubmitFunc(p.environment, env.QueueBulk, p.basis.CloseStores, func() {})
	}
	return p.basisCloseAt
}

// readChunkData fills chunk with about dataLimit bytes of the image, or with the answer to a delta request. It
// returns the size by which that advances the transfer.
func (p *part) readChunkData(chunk *imageChunk, dataLimit int) (advancedSize int, err error) {
	reader, request := p.session.reader, p.delta
	if request == nil {
		chunk.data, chunk.nextCursor, chunk.isLast, err = reader.ReadChunk(chunk.cursor, dataLimit)
		return len(chunk.data), err
	}
	if chunk.meta.Index != p.imageIndex {
		request = &delta.Request{} // The image of the earlier steps is closed, so the transfer starts again.
	}
	chunk.data, chunk.nextCursor, advancedSize, err = reader.ReadDelta(chunk.cursor, request)
	chunk.isLast = chunk.nextCursor == nil
	if !request.IsFirst() {
		return 0, err
	}
	return advancedSize, err
}
