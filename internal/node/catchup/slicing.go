package catchup

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/storage/kv"
)

const (
	// A backlog crosses the link in about sliceCount slices. Each costs the source one seek in its archive, and a
	// consistent promotion removes about one slice of each shard.
	sliceCount   = 12
	minSliceSize = 512
	// A slice grows to chunkDuration of the budget, which bounds the source's seeks per second, as long as one slice
	// of every transfer crosses the link within sliceRoundDuration.
	sliceRoundDuration = 3 * time.Second
	// maxSliceRoundSize bounds one slice of every transfer. A source whose archive is scattered over its log then needs
	// only that part of the log in its page cache, however long the backlog is.
	maxSliceRoundSize = 256 << 20
	// maxSlicedFactor ends the slicing once a transfer has pulled that multiple of its largest backlog. With one slice
	// for each round trip, it would otherwise never catch up with the writes of its shard.
	maxSlicedFactor = 2
	// minNoticeSize keeps a learner from pulling each small slice separately.
	minNoticeSize = efficientChunkSize
	// epochNoticeInterval is the least time between the notices that a higher epoch causes. A node's complete snapshot is
	// that of its oldest replica, so without them the learners of small shards would hold it back until the end.
	epochNoticeInterval = timing.SnapshotInterval
)

// slicing orders the cross-site transfers of a node by epoch. A snapshot is complete only when every shard has it, so
// pulling one whole shard after another would complete none until the last shard.
type slicing struct {
	// epoch is where the committed log of the replica ends. It is zero within a site, unless the backlog exceeds a slice.
	epoch base.Epoch
	// pulledSize counts the bytes of the entries that the transfer has received. noticeSize is its value at the
	// last notice to the learner.
	pulledSize, noticeSize int64
	// noticeEpoch is the value of epoch at the last notice that it caused. The next one may follow at epochNoticeAt.
	noticeEpoch   base.Epoch
	epochNoticeAt env.Instant
	// sliceSize is set once the transfer is probed.
	sliceSize int64
}

// updateSlicing follows each result.
func (p *puller) updateSlicing(t *transfer, view *ReplicaView, answer *result) {
	entries := answer.entries
	t.pulledSize += int64(computeEntriesSize(entries))
	affordableSize := p.remoteLimiter.computeSize(sliceRoundDuration) / int64(len(p.transfers))
	t.sliceSize = maxSliceRoundSize / int64(len(p.transfers))
	if t.source.isRemote {
		t.sliceSize = max(min(t.priority/sliceCount, t.sliceSize), min(affordableSize, p.remoteLimiter.computeSize(chunkDuration)), minSliceSize)
	}
	t.epoch = max(t.epoch, view.Applied.Epoch, 1) // A shard that has no write yet has epoch zero.
	if len(entries) > 0 {
		t.epoch = max(t.epoch, entries[len(entries)-1].Epoch)
	}
	// Without this knowledge, a shard with few writes would need an entry from far beyond the snapshot to complete it.
	// In a term below the source's, the replica could still accept earlier entries from a deposed leader.
	isCurrentTerm := view.Term >= answer.term && answer.term.GetRecoveryNumber() == view.Applied.Term.GetRecoveryNumber()
	if answer.nextEpoch != 0 && answer.nextIndex <= view.Commit+1 && isCurrentTerm {
		t.epoch = max(t.epoch, answer.nextEpoch)
		p.host.RaiseCompleteEpoch(t.shard, answer.nextEpoch)
	}
	if !t.source.isRemote && (t.isImage || t.priority <= t.sliceSize) {
		t.epoch = 0
	}
	p.queueEpochNotices(p.environment.GetInstant(), t)
}

// queueEpochNotices also runs in each sweep, because a transfer that is far ahead of the others gets no further result.
func (p *puller) queueEpochNotices(now env.Instant, t *transfer) {
	if t.epoch > max(t.noticeEpoch, 1) && now >= t.epochNoticeAt {
		t.noticeEpoch, t.epochNoticeAt = t.epoch, now.Add(epochNoticeInterval)
		p.queueNotices(t)
	}
}

// getPullableSize returns the bytes that the transfer may request before those with a lower epoch take precedence.
func (t *transfer) getPullableSize() int64 {
	if t.isImage || t.hasInstalled || t.epoch == 0 || t.pulledSize >= maxSlicedFactor*t.priority {
		return t.remainingSize
	}
	return min(t.remainingSize, t.sliceSize)
}

// takeNotice reports whether the learner should hear of the latest progress. It always hears of the end.
func (t *transfer) takeNotice() bool {
	isSliced := t.getPullableSize() < t.remainingSize
	if isSliced && t.pulledSize-t.noticeSize < minNoticeSize {
		return false
	}
	t.noticeSize = t.pulledSize
	return true
}

// setNextEpoch adds the epoch of the entry that follows archived, if the source knows it and answer has no other.
func (p *part) setNextEpoch(answer *result, archived *kv.ArchiveRange) {
	index, epoch := p.from+base.LogIndex(len(archived.Entries)), archived.NextEpoch
	if len(p.memoryEntries) > 0 && p.memoryEntries[0].Index == index {
		epoch = p.memoryEntries[0].Epoch
	}
	if p.sliceSize != 0 && answer.nextEpoch == 0 && epoch != 0 {
		answer.nextEpoch, answer.nextIndex = epoch, index
	}
}
