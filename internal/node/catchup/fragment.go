package catchup

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/env"
)

// An entry or an image record can be a thousand times larger than a request's size limit. Sent whole, it would
// exceed the budget, and outlast the request's timeout on a slow link. So the source encodes such a result once, and
// answers that pull and the shard's next ones with consecutive fragments of the encoding.

const (
	// fragmentOverhead bounds the encoded size of a fragment without its data.
	fragmentOverhead = 24
	// maxOversizedCount bounds the results that are being sent to one peer in fragments. A request starts at most
	// one, and the puller continues those that have started before it starts others.
	maxOversizedCount = maxRequestCount
)

// fragment is a range of what appendResultData encoded.
type fragment struct {
	// checksum is the XXH64 of the whole encoding. It identifies it on any source.
	checksum          uint64
	offset, totalSize int
	data              []byte
}

// oversizedResult is a result that the source is sending in fragments. While a job uses it, it belongs to the job.
type oversizedResult struct {
	shard base.ShardID
	// term is that of the source when it read the data. A forced recovery, which may drop the data, changes it.
	term     base.Term
	encoding []byte
	checksum uint64
	// offset is where the next fragment starts.
	offset int
	// followingSize is the result's own remainingSize: the bytes that follow the last fragment.
	followingSize int64
	expireAt      env.Instant
}

// newOversizedResult encodes answer. It starts at the offset in requested if the puller holds part of the same data.
func newOversizedResult(requested *pull, answer *result) *oversizedResult {
	encoding := appendResultData([]byte{byte(answer.kind)}, answer)
	created := &oversizedResult{
		shard: requested.shard, term: answer.term, encoding: encoding, checksum: xxhash.Sum64(encoding),
		followingSize: answer.remainingSize,
	}
	if created.isContinuedBy(requested) {
		created.offset = requested.fragmentOffset
	}
	return created
}

func (o *oversizedResult) isContinuedBy(requested *pull) bool {
	return requested.fragmentChecksum == o.checksum && requested.fragmentOffset < len(o.encoding)
}

// readFragment makes answer the next fragment, if freeSize has room for one, and returns its size.
func (o *oversizedResult) readFragment(answer *result, freeSize int) (size int) {
	answer.kind = resultStatus
	if dataSize := min(freeSize-fragmentOverhead, len(o.encoding)-o.offset); dataSize > 0 {
		answer.kind = resultFragment
		answer.fragment = &fragment{
			checksum: o.checksum, offset: o.offset, totalSize: len(o.encoding), data: o.encoding[o.offset:][:dataSize],
		}
		o.offset += dataSize
		size = dataSize + fragmentOverhead
	}
	answer.remainingSize = o.followingSize + int64(len(o.encoding)-o.offset)
	return size
}

// takeOversized removes the peer's oversized result for the shard of requested. It returns it if requested continues it.
func (p *peer) takeOversized(requested *pull, term base.Term) *oversizedResult {
	index := slices.IndexFunc(p.oversized, func(o *oversizedResult) bool { return o.shard == requested.shard })
	if index < 0 {
		return nil
	}
	taken := p.oversized[index]
	if taken.term != term || !requested.isPipelined && !taken.isContinuedBy(requested) {
		p.dropOversized(index)
		return nil
	}
	if !requested.isPipelined {
		taken.offset = requested.fragmentOffset
	}
	p.oversized = slices.Delete(p.oversized, index, index+1)
	return taken
}

// keepOversized keeps a result for the peer's next pull, unless its last fragment has been sent.
func (p *peer) keepOversized(kept *oversizedResult, now env.Instant) {
	if kept.offset == len(kept.encoding) {
		return
	}
	if len(p.oversized) == maxOversizedCount {
		p.dropOversized(0)
	}
	kept.expireAt = now.Add(finishedSessionTimeout)
	p.oversized = append(p.oversized, kept)
}

// dropOversized abandons a result. Its entries no longer count as sent, so the next pull reads them again.
func (p *peer) dropOversized(index int) {
	delete(p.nextIndexes, p.oversized[index].shard)
	p.oversized = slices.Delete(p.oversized, index, index+1)
}

// partialResult holds the fragments that a transfer has received. It outlasts a change of source.
type partialResult struct {
	checksum uint64
	// digest covers encoding. It is updated with each fragment, so that the last one does not block the node's thread.
	digest   *xxhash.Digest
	encoding []byte
}

// addFragment keeps the fragment in answer. After the last one, answer is the result that they encode. If it returns
// false, it has rescheduled the transfer.
func (p *puller) addFragment(t *transfer, answer *result) bool {
	received := answer.fragment
	if received.offset == 0 {
		t.partial = &partialResult{
			checksum: received.checksum, digest: xxhash.New(), encoding: make([]byte, 0, received.totalSize),
		}
	}
	partial := t.partial
	if partial == nil || partial.checksum != received.checksum || len(partial.encoding) != received.offset {
		// The source has lost its position. The next pull is not pipelined, and so names the offset.
		p.selectSource(t)
		return false
	}
	partial.encoding = append(partial.encoding, received.data...)
	_, _ = partial.digest.Write(received.data)
	if len(partial.encoding) < received.totalSize {
		return true
	}
	t.partial = nil
	if err := partial.decodeInto(answer); err != nil {
		p.logger.Warn("dropped catch-up fragments", "shard", t.shard, "source", t.source.store, "error", err)
		p.excludeLater(t)
		return false
	}
	return true
}

func (r *partialResult) decodeInto(answer *result) error {
	if checksum := r.digest.Sum64(); checksum != r.checksum {
		return fmt.Errorf("%w: fragments have checksum=%x, expected %x", codec.ErrMalformed, checksum, r.checksum)
	}
	reader := codec.MakeReader(r.encoding)
	answer.kind = resultKind(reader.ReadUint8())
	readResultData(&reader, answer)
	return reader.Finish()
}
