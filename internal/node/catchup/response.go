package catchup

import (
	"errors"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// ratioDecay is the weight of the earlier responses in the compression ratio.
const ratioDecay = 0.98

func (p *puller) receiveResponse(from base.NodeID, response envelope) {
	sender := p.findSource(from)
	if sender == nil {
		return
	}
	now, wireSize := p.environment.GetInstant(), int64(wire.HeaderSize+envelopeSize+len(response.body))
	if sender.isRemote {
		p.receivedSize += wireSize
	}
	sender.progressAt = now
	index := slices.IndexFunc(sender.requests, func(pending *pendingRequest) bool { return pending.id == response.requestID })
	if index < 0 {
		p.getLimiter(sender.isRemote).chargeSize(now, wireSize)
		return
	}
	// A source answers in order, so the earlier requests or their responses were lost.
	p.failRequests(now, sender, index)
	pending := sender.requests[0]
	sender.requests, sender.timeoutCount = sender.requests[1:], 0
	if !pending.isProbe {
		sender.observeDataResponse(now)
	}
	p.getLimiter(sender.isRemote).settleReservation(now, pending.reservedSize, wireSize)
	p.siteShare.recordResponse(sender.isRemote, wireSize)

	var results []result
	var err error
	p.bufferedSize += pending.reservedSize
	env.SubmitFunc(p.environment, env.QueueBulk, func() {
		results, err = decodeResults(response, len(pending.pulls))
	}, func() {
		p.bufferedSize -= pending.reservedSize
		if err != nil {
			p.logger.Warn("dropped a catch-up response", "source", sender.store, "error", err)
		} else if sender.isRemote && !pending.isProbe {
			p.recentWireSize = p.recentWireSize*ratioDecay + float64(wireSize)
			p.recentDataSize = p.recentDataSize*ratioDecay + float64(computeDataSize(results))
		}
		if slices.ContainsFunc(results, func(answer result) bool { return answer.isBusy }) {
			sender.busyAt = now
		}
		for i, answered := range pending.pulls {
			switch {
			case answered.isObsolete():
			case err != nil:
				p.excludeLater(answered.transfer)
			default:
				answered.transfer.inFlightCount--
				answered.transfer.inFlightSize -= answered.expectedSize
				p.handleResult(answered.transfer, &results[i])
			}
		}
	})
}

func computeDataSize(results []result) (size int) {
	for i := range results {
		size += computeEntriesSize(results[i].entries)
		if chunk := results[i].chunk; chunk != nil {
			size += len(chunk.data)
		}
	}
	return size
}

func (p *puller) handleResult(t *transfer, answer *result) {
	view, exists := p.host.GetReplica(t.shard)
	if !exists || view.Leader == view.ID {
		p.removeTransfer(t)
		return
	}
	// The committed entries of a replica that missed a forced recovery may have been dropped by it.
	if answer.commit > 0 && answer.term.GetRecoveryNumber() < view.Term.GetRecoveryNumber() {
		p.excludeLater(t)
		return
	}
	// Nor may a repair replace the state of such a replica: the image need not agree with its committed entries.
	if view.RepairIndex != 0 && answer.term.GetRecoveryNumber() > view.Term.GetRecoveryNumber() {
		p.excludeLater(t)
		return
	}
	if view.RepairIndex != 0 && (!t.isImage || t.isLogOnly) { // The repair began during another transfer.
		p.selectSource(t)
		return
	}
	t.isProbed, t.remainingSize, t.sourceCommit = true, answer.remainingSize, answer.commit
	if t.isImage {
		t.remainingSize = max(t.remainingSize, minImageEstimate)
	}
	t.priority = max(t.priority, t.remainingSize)
	if answer.kind == resultFragment && !p.addFragment(t, answer) {
		return
	}
	if answer.kind == resultEntries || answer.kind == resultImage {
		t.partial = nil
		p.chargeSpace(int64(computeDataSize([]result{*answer})))
	}
	if answer.kind == resultEntries {
		if !p.appendEntries(t, &view, answer) {
			return
		}
		view, _ = p.host.GetReplica(t.shard)
	}
	p.updateSlicing(t, &view, answer)
	switch {
	case answer.commit < view.getNeededIndex():
		p.handleExhaustedSource(t, &view, answer)
	case answer.kind == resultTrimmed:
		p.markTrimmed(t)
	case answer.kind == resultImage && t.isDeltaRunning:
		p.rebuildChunk(t, answer)
	case answer.kind == resultImage && t.isImage && answer.chunk.meta.IsLogOnly == t.isLogOnly:
		p.stageChunk(t, answer)
	case answer.kind == resultStatus && t.isImage && answer.remainingSize == 0:
		// The source has no session for a pipelined pull to continue. Only a pull that is not pipelined opens one,
		// and a pipeline that is refilled after each response would never drain.
		p.selectSource(t)
	default:
		t.updateQueue()
	}
}

// appendEntries passes the entries to Raft. If it returns false, it has rescheduled the transfer.
func (p *puller) appendEntries(t *transfer, view *ReplicaView, answer *result) bool {
	err := p.host.AppendCommitted(t.shard, answer.term, answer.retain, answer.previous, answer.entries)
	switch {
	case errors.Is(err, raft.ErrLogGap) && answer.previous.Index > view.LastIndex:
		// The pipeline has lost a chunk, and starts again.
		p.selectSource(t)
		return false
	case errors.Is(err, raft.ErrLogGap) && !t.isDivergent:
		t.isDivergent = true
		p.selectSource(t)
		return false
	case errors.Is(err, raft.ErrLogGap):
		// The source skipped uncommitted entries of the replica, and they are not the committed ones.
		p.markTrimmed(t)
		return false
	case err != nil:
		p.logger.Warn("refused catch-up entries", "shard", t.shard, "source", t.source.store, "error", err)
		p.excludeLater(t)
		return false
	}
	if t.state == stateRemoved {
		return false
	}
	p.abortInstall(t)
	p.noteProgress(t)
	return true
}

func (p *puller) noteProgress(t *transfer) {
	t.pollInterval = 0
	if t.takeNotice() {
		p.queueNotices(t)
	}
	if !t.source.isRemote {
		t.stalledAt = 0
	}
}

func (p *puller) markTrimmed(t *transfer) {
	t.trimmedNodes, t.preferredNode = append(t.trimmedNodes, t.source.node), 0
	p.selectSource(t)
}
