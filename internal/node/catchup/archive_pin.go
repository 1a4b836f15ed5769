package catchup

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
)

// maxPinGrowth times the size of a transfer bounds the entries that it pins.
//
// While a transfer that is faster than the writes sends n bytes, fewer than n bytes of entries are added. So it
// never needs more entries than its own size, and the factor is a margin for pauses and for errors of the estimates.
// A transfer that exceeds the bound is outpaced. It loses its pin, which would otherwise fill the disk.
const maxPinGrowth = 2

// archivePin exempts the entries that a running transfer has yet to pull from the archive's limit. Without it, a
// image that outlasts the archive is followed by another image, forever.
type archivePin struct {
	// from is the first entry that the transfer still needs.
	from base.LogIndex
	// transferSize is the size of the image, or else that of the backlog when the transfer got its first entries.
	transferSize int64
	// expireAt is sessionTimeout after the transfer's last pull or probe.
	expireAt env.Instant
}

func (p *peer) addPin(shard base.ShardID, from base.LogIndex, transferSize int64, now env.Instant) {
	p.pins[shard] = &archivePin{from: from, transferSize: transferSize, expireAt: now.Add(sessionTimeout)}
}

// renewPin extends the pin of the transfer that sent requested, and releases the entries that it holds by now.
func (p *peer) renewPin(requested *pull, now env.Instant) {
	if pin := p.pins[requested.shard]; pin != nil {
		pin.from, pin.expireAt = max(pin.from, requested.from), now.Add(sessionTimeout)
	}
}

// updatePin creates, resizes or removes the pin of a transfer after one of its pulls has been answered.
func (p *peer) updatePin(finished *part, answer *result, now env.Instant) {
	pin := p.pins[finished.shard]
	switch {
	case finished.isSessionNew && answer.chunk == nil:
		delete(p.pins, finished.shard) // The image was opened only for its size.
	case finished.session != nil && pin != nil:
		pin.transferSize = max(finished.session.estimatedSize, finished.session.sentSize)
	case finished.isImage:
	case answer.remainingSize == 0 && pin != nil:
		// Entries are still added until the leader has resumed replication.
		pin.expireAt = now.Add(finishedSessionTimeout)
	case answer.remainingSize > 0 && len(answer.entries) > 0 && pin == nil:
		p.addPin(finished.shard, finished.from, answer.remainingSize, now)
	}
}

// excludePinnedEntries returns the part of archive that precedes the entries of every pin within its bound.
func (s *server) excludePinnedEntries(archive ArchiveExtent, unflushedSize int64) ArchiveExtent {
	prefix := archive
	for _, owner := range s.peers {
		pin := owner.pins[archive.Shard]
		if pin == nil || pin.from < archive.First || pin.from > prefix.Last {
			continue
		}
		prefixSize := int64(float64(archive.Size) * float64(pin.from-archive.First) / float64(archive.Last-archive.First+1))
		if archive.Size-prefixSize <= maxPinGrowth*(pin.transferSize+unflushedSize) {
			prefix.Last, prefix.Size = pin.from-1, prefixSize
		}
	}
	return prefix
}
