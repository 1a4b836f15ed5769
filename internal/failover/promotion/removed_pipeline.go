package promotion

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

const (
	// exportWorkerCount bounds the responses in memory. Each has about fullPartSize, and at most one part more than
	// failoverpb.MaxRemovalPageSize.
	exportWorkerCount = 16
	// maxNodeRequestCount leaves room for other commands in the queue of a participant.Participant.
	maxNodeRequestCount = 3
)

// partPipeline copies the stored parts of all shards to an export. Each worker takes a batch, reads and encodes it, and
// appends it after the previous batch. A worker waits only for earlier batches, so one alone also completes the export.
type partPipeline struct {
	copier *removedWritesCopier
	export RemovalExport
	// requestSlots has a semaphore for each node.
	requestSlots []chan struct{}

	// mutex guards the following three fields.
	mutex    sync.Mutex
	schedule *partSchedule
	// lastAppended is closed once the worker of the newest batch has appended it, or has failed.
	lastAppended chan struct{}
	err          error

	// Only the worker that appends uses the other fields. current is the shard of the last part.
	current      shardProgress
	failedShards []shardProgress
}

// shardProgress describes the appended parts of a shard.
type shardProgress struct {
	shard *storedShard
	// The transactions below endVersion are whole.
	endVersion base.Version
	// isEnded is set after an unreadable part, and at the source's versionLimit.
	isEnded bool
}

// encodedPart has the pieces of a part that precede the versionLimit of its source.
type encodedPart struct {
	partID
	appendPieces func() error
	// keyCount and byteCount are its share of the RemovedWritesSummary.
	keyCount, byteCount uint64
	// lastVersion is that of the last piece, or of the first one that has reached the limit. It is zero without a piece.
	lastVersion  base.Version
	isUnreadable bool
}

// copyShards returns the shards of which export has only a beginning, because their sources cannot read a part.
func (r *removedWritesCopier) copyShards(export RemovalExport) (failedShards []shardProgress, _ error) {
	p := &partPipeline{copier: r, export: export, schedule: newPartSchedule(r.shards, len(r.nodes)), lastAppended: make(chan struct{})}
	close(p.lastAppended)
	for range r.nodes {
		p.requestSlots = append(p.requestSlots, make(chan struct{}, maxNodeRequestCount))
	}
	if r.coordinator.RunConcurrently == nil {
		p.runWorker()
	} else {
		r.coordinator.RunConcurrently(slices.Repeat([]func(){p.runWorker}, exportWorkerCount))
	}
	return p.failedShards, p.err
}

func (p *partPipeline) runWorker() {
	for {
		p.mutex.Lock()
		batch := p.schedule.takeBatch()
		if p.err != nil || len(batch.parts) == 0 {
			p.mutex.Unlock()
			return
		}
		previous, appended := p.lastAppended, make(chan struct{})
		p.lastAppended = appended
		p.mutex.Unlock()

		parts, err := p.encodeParts(batch.nodeIndex, batch.parts)
		<-previous
		if p.recordError(err) == nil {
			_ = p.recordError(p.appendBatch(batch, parts)) // copyShards returns it.
		}
		close(appended)
	}
}

// recordError takes nil too, and returns the first error of any worker.
func (p *partPipeline) recordError(err error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.err = cmp.Or(p.err, err)
	return p.err
}

// appendBatch takes the first parts of batch, and reads the others.
func (p *partPipeline) appendBatch(batch partBatch, parts []encodedPart) (err error) {
	for index := range batch.parts {
		if len(parts) == 0 {
			if parts, err = p.encodeParts(batch.nodeIndex, batch.parts[index:]); err != nil {
				return err
			}
		}
		if err := p.appendPart(&parts[0]); err != nil {
			return err
		}
		parts[0], parts = encodedPart{}, parts[1:]
	}
	return nil
}

func (p *partPipeline) appendPart(part *encodedPart) error {
	if part.shard != p.current.shard {
		p.current = shardProgress{shard: part.shard}
	}
	if p.current.isEnded {
		return nil
	}
	p.current.endVersion = cmp.Or(part.lastVersion, p.current.endVersion)
	hasReachedLimit := p.current.endVersion >= part.shard.getSource().versionLimit
	p.current.isEnded = hasReachedLimit || part.isUnreadable
	if part.isUnreadable && !hasReachedLimit {
		p.failedShards = append(p.failedShards, p.current)
	}
	p.copier.summary.KeyCount += part.keyCount
	p.copier.summary.ByteCount += part.byteCount
	return part.appendPieces()
}

// encodeParts returns one or more of the first of ids.
func (p *partPipeline) encodeParts(nodeIndex int, ids []partID) ([]encodedPart, error) {
	parts, err := p.readParts(nodeIndex, ids)
	if err != nil {
		return nil, err
	}
	encoded := make([]encodedPart, len(parts))
	for index, part := range parts {
		if part, err = p.replaceUnreadablePart(nodeIndex, ids[index], part); err != nil {
			return nil, err
		}
		if encoded[index], err = p.encodePart(ids[index], part); err != nil {
			return nil, err
		}
	}
	return encoded, nil
}

// readParts returns one or more of the first of ids.
func (p *partPipeline) readParts(nodeIndex int, ids []partID) ([]*failoverpb.RemovedPart, error) {
	node, cursors := p.copier.nodes[nodeIndex], make([]*failoverpb.PartCursor, len(ids))
	for index, id := range ids {
		cursors[index] = &failoverpb.PartCursor{Store: node.State.Store, Shard: id.shard.id, PartIndex: id.index}
	}
	p.requestSlots[nodeIndex] <- struct{}{}
	defer func() { <-p.requestSlots[nodeIndex] }()
	if err := p.recordError(nil); err != nil { // A node that hangs must not cost a timeout for each waiting worker.
		return nil, err
	}
	answered, err := p.copier.coordinator.RunRead(p.copier.view, []failover.NodeResponse{node}, p.copier.makeRequest(cursors...))
	if err != nil {
		return nil, p.recordError(err)
	}
	parts := answered[0].RemovedWrites.GetParts()
	if len(parts) == 0 || len(parts) > len(ids) {
		return nil, fmt.Errorf("node %s returned part count=%d, expected 1 to %d", node.Name, len(parts), len(ids))
	}
	return parts, nil
}

// replaceUnreadablePart takes a part from failedNodeIndex, and returns it from the replica of its source that can read most of it.
func (p *partPipeline) replaceUnreadablePart(failedNodeIndex int, id partID, part *failoverpb.RemovedPart) (*failoverpb.RemovedPart, error) {
	for _, nodeIndex := range id.shard.getSource().nodeIndexes {
		if !part.Unreadable || nodeIndex == failedNodeIndex {
			continue
		}
		others, err := p.readParts(nodeIndex, []partID{id})
		if err != nil {
			return nil, err
		}
		if !others[0].Unreadable || len(others[0].Pieces) > len(part.Pieces) {
			part = others[0]
		}
	}
	return part, nil
}

func (p *partPipeline) encodePart(id partID, part *failoverpb.RemovedPart) (encodedPart, error) {
	if part.Shard != id.shard.id || !part.Unreadable && part.HasMore == id.isLast() {
		return encodedPart{}, fmt.Errorf("%w: part index=%d has shard=%d and has_more=%t, expected shard=%d with %d parts",
			failover.ErrSurvivorLost, id.index, part.Shard, part.HasMore, id.shard.id, id.shard.getSource().partCount)
	}
	if size := part.ComputeSize(); id.isLast() {
		p.mutex.Lock()
		p.schedule.observeLastPart(size)
		p.mutex.Unlock()
	}
	pieces, err := p.copier.decodePart(part)
	if err != nil {
		return encodedPart{}, err
	}
	encoded := encodedPart{partID: id, isUnreadable: part.Unreadable}
	reachesLimit := func(piece *command.Reapplication) bool { return piece.Version >= id.shard.getSource().versionLimit }
	if index := slices.IndexFunc(pieces, reachesLimit); index >= 0 {
		encoded.lastVersion, pieces = pieces[index].Version, pieces[:index]
	} else if len(pieces) > 0 {
		encoded.lastVersion = pieces[len(pieces)-1].Version
	}
	for _, piece := range pieces {
		encoded.keyCount += uint64(piece.CountWrites())
		encoded.byteCount += uint64(piece.CountWrittenBytes())
	}
	encoded.appendPieces = p.export.EncodePieces(base.ShardID(id.shard.id), pieces)
	return encoded, nil
}
