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
	// The number of workers bounds the responses in memory. Each has about fullPartSize, and at most one part more than
	// failoverpb.MaxRemovalPageSize. A node delays its response to pace the export, so each node needs workersPerNode.
	minExportWorkerCount = 16
	maxExportWorkerCount = 64
	workersPerNode       = 2
	// maxNodeRequestCount leaves room for other commands in the queue of a participant.Participant.
	maxNodeRequestCount = 3
)

// partPipeline copies the stored parts of all shards to an export. Each worker takes a batch, reads and encodes it, and
// appends it. A batch that continues a shard follows the previous batch, and any other is appended once it is encoded, so a slow
// node delays only its own shards. One worker alone also completes the export.
type partPipeline struct {
	copier *removedWritesCopier
	export RemovalExport
	// requestSlots has a semaphore for each node.
	requestSlots []chan struct{}
	// appendToken has an element while no batch is being appended and no shard is appended in part.
	appendToken chan struct{}
	// failed is closed once err is set.
	failed chan struct{}

	// mutex guards the following three fields.
	mutex    sync.Mutex
	schedule *partSchedule
	// nextTokenSource passes the token to the next batch. It is appendToken unless that batch continues a shard.
	nextTokenSource chan struct{}
	err             error

	// Only the worker with the token uses the other fields. current is the shard of the last part.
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
	p := &partPipeline{copier: r, export: export, schedule: newPartSchedule(r.shards, len(r.nodes)), failed: make(chan struct{})}
	p.appendToken = make(chan struct{}, 1)
	p.nextTokenSource = p.appendToken
	p.appendToken <- struct{}{}
	for range r.nodes {
		p.requestSlots = append(p.requestSlots, make(chan struct{}, maxNodeRequestCount))
	}
	if r.coordinator.RunConcurrently == nil {
		p.runWorker()
	} else {
		workerCount := min(max(workersPerNode*len(r.nodes), minExportWorkerCount), maxExportWorkerCount)
		r.coordinator.RunConcurrently(slices.Repeat([]func(){p.runWorker}, workerCount))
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
		tokenSource, tokenTarget := p.nextTokenSource, p.appendToken
		if !batch.parts[len(batch.parts)-1].isLast() {
			tokenTarget = make(chan struct{}, 1)
		}
		p.nextTokenSource = tokenTarget
		p.mutex.Unlock()

		parts, err := p.encodeParts(batch.nodeIndex, batch.parts)
		p.mutex.Lock()
		p.schedule.finishRead(batch)
		p.mutex.Unlock()
		if p.recordError(err) != nil { // copyShards returns it.
			return
		}
		select {
		case <-tokenSource:
		case <-p.failed:
			return
		}
		if p.recordError(p.appendBatch(batch, parts)) != nil {
			return
		}
		tokenTarget <- struct{}{}
	}
}

// recordError takes nil too, and returns the first error of any worker.
func (p *partPipeline) recordError(err error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.err == nil && err != nil {
		p.err = err
		close(p.failed)
	}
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
