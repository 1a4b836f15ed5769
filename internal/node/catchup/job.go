package catchup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
)

const (
	// entryOverhead is the typical size of an encoded entry without its data.
	entryOverhead = 8
	// sampleSize bytes of the in-memory log give the mean entry size for an estimate.
	sampleSize = 8 << 10
	// A response yields the processor after each readStepSize bytes, like other work with readDebt.
	readStepSize = engine.MaxStepCost
	readDebt     = engine.MaxDebt / 2
)

// job serves one request in three stages. The node's thread plans each pull. The apply queues open
// images and confirm that entries are trimmed. The peer's read queue reads, encodes and compresses.
type job struct {
	request *request
	parts   []part
	results []result // Parallel to parts.
	// waitCount is the number of unfinished tasks on apply queues.
	waitCount int
}

// responseBuffers is the memory of one response. Allocating it each time would triple the frequency of garbage
// collections on a node that also serves writes.
type responseBuffers struct {
	archive kv.ArchiveBuffer
	payload []byte
}

var responseBufferPool = sync.Pool{New: func() any { return &responseBuffers{} }}

// archiveReader is kv.Store.ReadArchiveRange.
type archiveReader func(shard base.ShardID, from base.LogIndex, maxBytes int) (kv.ArchiveRange, error)

// part says where the data of one pull comes from: an oversized result, else a session, else the archive, else memory.
type part struct {
	pull
	memoryEntries []raft.Entry
	isArchived    bool
	session       *session
	// isSessionNew means that session was opened for this request.
	isSessionNew bool
	oversized    *oversizedResult
	// isContinuation means that an earlier request read oversized.
	isContinuation bool
}

// scheduleJob starts the next request of an idle peer, or queues the peer for admission.
func (s *server) scheduleJob(owner *peer) {
	if owner.job != nil || owner.isWaiting || len(owner.queue) == 0 {
		return
	}
	if pacer := s.findPacer(owner.queue[0]); pacer != nil {
		pacer.waiting, owner.isWaiting = append(pacer.waiting, owner), true
	} else {
		s.startJob(owner)
	}
}

func (s *server) startJob(owner *peer) {
	next := owner.queue[0]
	started := &job{request: next, parts: make([]part, len(next.pulls)), results: make([]result, len(next.pulls)), waitCount: 1}
	owner.job, owner.queue = started, owner.queue[1:]
	for i := range next.pulls {
		started.parts[i].pull = next.pulls[i]
		s.planPull(owner, &started.parts[i], &started.results[i])
	}
	s.finishWait(owner)
}

func (s *server) planPull(owner *peer, planned *part, answer *result) {
	view, exists := s.host.GetReplica(planned.shard)
	if !exists {
		answer.kind = resultAbsent
		return
	}
	*answer = result{kind: resultStatus, isCrossing: s.isCrossing(planned.shard), term: view.Term, commit: view.Commit, retain: view.Retain}
	answer.isBusy = s.isBusy()
	if answer.isCrossing && !owner.isRemote && !planned.isImage {
		answer.nextEpoch, answer.nextIndex = view.NextEpoch, view.Commit+1 // readEntries replaces them if it ends earlier.
	}
	owner.renewPin(&planned.pull, s.environment.GetInstant())
	planned.oversized = owner.takeOversized(&planned.pull, view.Term)
	if planned.oversized != nil {
		planned.isContinuation = true
		owner.renewSession(planned.shard, s.environment.GetInstant())
		return
	}
	if planned.isPipelined && !planned.isImage {
		planned.from = max(planned.from, owner.nextIndexes[planned.shard])
	}
	delete(owner.nextIndexes, planned.shard)
	switch {
	case planned.from > view.Commit:
	case planned.isLogOnly:
		s.planLogOnlyImage(owner, planned, answer, &view)
	case planned.isImage && view.Applied.IsLogOnly:
		*answer = result{kind: resultAbsent}
	case planned.isImage:
		s.planImage(owner, planned, answer)
	default:
		s.planEntries(owner, planned, answer, &view)
	}
}

func (s *server) planEntries(owner *peer, planned *part, answer *result, view *ReplicaView) {
	memoryFrom := max(planned.from, view.FirstIndex)
	previous, entries := s.host.GetMemoryEntries(planned.shard, memoryFrom, max(owner.job.request.sizeLimit, sampleSize))
	answer.previous, planned.memoryEntries = previous, entries
	answer.remainingSize = int64(computeEntriesSize(entries)) * int64(view.Commit+1-memoryFrom) / int64(max(len(entries), 1))
	if memoryFrom == planned.from || planned.planArchive(s.store, answer, planned.from, memoryFrom) {
		return
	}
	// Entries that have just left memory reach the archive through the apply queue.
	s.submitOrdered(owner, planned.shard, func() error {
		latestFrom := planned.from + planned.uncommittedCount
		switch {
		case planned.planArchive(s.store, answer, latestFrom, memoryFrom):
		case memoryFrom <= latestFrom:
			answer.kind, planned.from = resultEntries, memoryFrom
		default:
			answer.kind, answer.remainingSize, planned.memoryEntries = resultTrimmed, 0, nil
		}
		return nil
	})
}

// planArchive selects the first archived entry from p.from to latestFrom, and reports whether there is one.
func (p *part) planArchive(store *kv.Store, answer *result, latestFrom, memoryFrom base.LogIndex) bool {
	state, _ := store.GetShardState(p.shard)
	from := max(p.from, state.ArchiveFirst)
	if from > min(latestFrom, state.ArchiveLast, memoryFrom-1) {
		return false
	}
	meanSize := float64(state.ArchiveSize) / float64(state.ArchiveLast-state.ArchiveFirst+1)
	answer.remainingSize += int64(meanSize * float64(memoryFrom-from))
	p.from, p.isArchived = from, true
	return true
}

// planImage continues the session that the pull names, or else opens a new one. A new image at
// the same applied index has the same content, so a transfer can also resume in it.
func (s *server) planImage(owner *peer, planned *part, answer *result) {
	existing := owner.takeSession(planned.shard)
	switch {
	case planned.isPipelined && existing == nil:
		return
	case planned.isPipelined:
		planned.session = existing
		return
	case existing != nil && existing.reader.GetMeta().Index == planned.imageIndex:
		planned.session, existing.cursor, existing.isFinished = existing, bytes.Clone(planned.cursor), false
		return
	}
	s.closeSession(existing)
	// The image will be at the commit index, because it is opened after the queued applies.
	owner.addPin(planned.shard, answer.commit+1, 0, s.environment.GetInstant())
	s.submitOrdered(owner, planned.shard, func() error {
		if state, exists := s.store.GetShardState(planned.shard); !exists || state.Applied.Index == 0 {
			*answer = result{kind: resultAbsent}
			return nil
		}
		reader, err := s.store.OpenImage(planned.shard)
		if err != nil {
			return fmt.Errorf("open image of shard=%d: %w", planned.shard, err)
		}
		reader.AllowRevocation()
		planned.session, planned.isSessionNew = &session{shard: planned.shard, reader: reader}, true
		if reader.GetMeta().Index == planned.imageIndex {
			planned.session.cursor = bytes.Clone(planned.cursor)
		}
		return nil
	})
}

func (s *server) submitOrdered(owner *peer, shard base.ShardID, run func() error) {
	owner.job.waitCount++
	s.host.SubmitOrdered(shard, run, func() { s.finishWait(owner) })
}

// finishWait starts the last stage of the peer's job once no other task remains.
func (s *server) finishWait(owner *peer) {
	current := owner.job
	current.waitCount--
	if current.waitCount > 0 {
		return
	}
	var payload []byte
	var readSize int
	var err error
	buffers := responseBufferPool.Get().(*responseBuffers)
	env.SubmitFunc(s.environment, owner.getReadQueue(), func() {
		yield := func() { owner.yielder.YieldProcessor(s.environment, readDebt) }
		payload, err = current.readResponse(s.store, buffers, yield)
		readSize = len(payload)
		if err == nil && owner.isRemote {
			if readSize >= readStepSize {
				yield()
			}
			payload = owner.compressor.compressResponse(current.request.id, payload)
		}
	}, func() {
		if err != nil {
			// The node handles a failed read like a failed apply.
			s.host.SubmitOrdered(current.parts[0].shard, func() error { return err }, func() {})
			return
		}
		if pacer := s.findPacer(current.request); pacer != nil {
			pacer.RefundCost(current.request.sizeLimit - readSize)
		}
		s.host.SendBulk(owner.node, payload)
		s.finishJob(owner)
		buffers.archive.Reset()
		responseBufferPool.Put(buffers)
	})
}

// finishJob records where each pull ended, and starts the peer's next job.
func (s *server) finishJob(owner *peer) {
	now := s.environment.GetInstant()
	for i := range owner.job.parts {
		finished, answer := &owner.job.parts[i], &owner.job.results[i]
		owner.updatePin(finished, answer, now)
		if !finished.isImage {
			owner.backlog.setSize(finished.shard, answer.remainingSize)
		}
		switch {
		case finished.isContinuation:
		case finished.session == nil:
			if len(answer.entries) > 0 || finished.isPipelined {
				owner.nextIndexes[finished.shard] = finished.from + base.LogIndex(len(answer.entries))
			}
		// The image is unreadable, and stays so after a repair. A pull that resumed it would report new damage.
		case answer.kind == resultAbsent:
			s.closeSession(finished.session)
		// The next step of a delta exchange needs the same image, which a shard under writes cannot open again.
		case finished.isSessionNew && (answer.chunk == nil || answer.chunk.isLast && finished.delta == nil):
			s.closeSession(finished.session)
		default:
			s.keepSession(owner, finished.session)
		}
		if finished.oversized != nil {
			owner.keepOversized(finished.oversized, now)
		}
	}
	owner.observeSentEpoch(owner.job.results)
	owner.job = nil
	s.scheduleJob(owner)
}

// readResponse fills the results with data until the size limit is used, and returns the uncompressed payload.
func (j *job) readResponse(store *kv.Store, buffers *responseBuffers, yield func()) ([]byte, error) {
	readArchive := func(shard base.ShardID, from base.LogIndex, maxBytes int) (kv.ArchiveRange, error) {
		return store.ReadArchiveRange(&buffers.archive, shard, from, maxBytes)
	}
	usedSize, yieldedSize := 0, 0
	for i := range j.parts {
		if usedSize-yieldedSize >= readStepSize {
			yield()
			yieldedSize = usedSize
		}
		size, err := j.parts[i].readResult(readArchive, &j.results[i], j.request.sizeLimit-usedSize, usedSize == 0)
		if err != nil {
			return nil, fmt.Errorf("read catch-up data of shard=%d: %w", j.parts[i].shard, err)
		}
		usedSize += size
	}
	if usedSize >= readStepSize {
		yield()
	}
	// An array that grew with each entry would be copied about 20 times on the way to 1 MiB.
	buffers.payload = slices.Grow(buffers.payload[:0], usedSize+usedSize/8+responseOverhead+resultOverhead*len(j.results))
	buffers.payload = appendResults(appendEnvelope(buffers.payload, kindResponse, j.request.id), j.results)
	return buffers.payload, nil
}

// readResult adds at most freeSize bytes to answer. If the first data of a response does not fit, it becomes an
// oversized result.
func (p *part) readResult(readArchive archiveReader, answer *result, freeSize int, isFirst bool) (size int, err error) {
	switch {
	case p.oversized != nil:
		return p.oversized.readFragment(answer, freeSize), nil
	case p.session != nil:
		size, err = p.readChunk(answer, freeSize, isFirst)
	default:
		size, err = p.readEntries(readArchive, answer, freeSize, isFirst)
	}
	// The store reports any damage to the node. The puller tries something else.
	if errors.Is(err, kv.ErrCorrupt) || errors.Is(err, kv.ErrImageRevoked) {
		*answer = result{kind: resultTrimmed, term: answer.term, commit: answer.commit, retain: answer.retain}
		if p.session != nil {
			*answer = result{kind: resultAbsent}
		}
		return 0, nil
	}
	if err != nil || !isFirst || size <= freeSize {
		return size, err
	}
	p.oversized = newOversizedResult(&p.pull, answer)
	return p.oversized.readFragment(answer, freeSize), nil
}

// readEntries adds the entries that fit in freeSize. The first entry of a response need not fit.
func (p *part) readEntries(readArchive archiveReader, answer *result, freeSize int, isFirst bool) (size int, err error) {
	if freeSize <= 0 && p.isArchived {
		return 0, nil
	}
	entries, sliceSize := p.memoryEntries, min(cmp.Or(p.sliceSize, freeSize), freeSize)
	if p.isArchived {
		archived, err := readArchive(p.shard, p.from, sliceSize)
		if err != nil {
			return 0, err
		}
		answer.previous, entries = archived.Previous, archived.Entries
		p.setNextEpoch(answer, &archived)
	}
	for i := range entries {
		entrySize := len(entries[i].Data) + entryOverhead
		if freeSize <= 0 || i > 0 && size+entrySize > sliceSize || !isFirst && entrySize > freeSize {
			answer.nextEpoch, answer.nextIndex = entries[i].Epoch, entries[i].Index
			break
		}
		size += entrySize
		answer.kind, answer.entries = resultEntries, entries[:i+1]
	}
	answer.remainingSize = max(answer.remainingSize-int64(size), 0)
	return size, nil
}

// readChunk adds the session's next chunk, if it fits in freeSize or is the first of the response.
func (p *part) readChunk(answer *result, freeSize int, isFirst bool) (size int, err error) {
	current := p.session
	current.estimatedSize = current.reader.GetEstimatedSize()
	if freeSize > 0 && !current.isFinished {
		chunk := &imageChunk{meta: current.reader.GetMeta(), cursor: current.cursor}
		// ReadChunk includes the record that passes its limit, and both cursors.
		dataLimit := max(freeSize-freeSize/8-2*chunkOverhead-4*len(chunk.cursor), 1)
		advancedSize, err := p.readChunkData(chunk, dataLimit)
		if err != nil {
			return 0, err
		}
		size = chunkOverhead + len(chunk.data) + len(chunk.cursor) + len(chunk.nextCursor)
		if isFirst || size <= freeSize {
			answer.kind, answer.chunk = resultImage, chunk
			current.cursor, current.isFinished = chunk.nextCursor, chunk.isLast
			current.sentSize += int64(advancedSize)
		}
	}
	if !current.isFinished {
		// The estimate omits unflushed data, so an image that exceeds it is assumed to go on.
		answer.remainingSize = max(current.estimatedSize-current.sentSize, current.sentSize/4, 1)
	}
	return size, nil
}

// chunkOverhead is the typical size of a imageChunk without its data and cursors.
const chunkOverhead = 96

func computeEntriesSize(entries []raft.Entry) (size int) {
	for i := range entries {
		size += len(entries[i].Data) + entryOverhead
	}
	return size
}
