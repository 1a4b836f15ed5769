package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

const (
	// A part ends with the item that reaches defaultPartSize. Each item counts as at least minItemSize.
	defaultPartSize = 256 << 10
	minItemSize     = defaultPartSize / 1000
	// maxPendingSize bounds the unsent parts of all partStagers together.
	maxPendingSize = 256 << 20
	// maxCallsPerStager bounds the shards that one partStager sends to at once.
	maxCallsPerStager = 32
)

// partStager divides items into the parts of a rewindJob. No other partStager may have the same shard.
type partStager struct {
	job           *rewindJob
	limiter       *rate.Limiter
	comparedEpoch base.Epoch
	// hasMultiTagKeys is that field of each part.
	hasMultiTagKeys bool
	pending         map[int]*pendingParts
	// The parts are sent once size reaches maxSize.
	size, maxSize int
}

// pendingParts are the unsent parts of one shard. The last has lastSize bytes.
type pendingParts struct {
	parts    []command.RewindPart
	lastSize int
}

// newStager returns a partStager for one of groupCount equal groups of the shards.
func (j *rewindJob) newStager(limiter *rate.Limiter, comparedEpoch base.Epoch, groupCount int) *partStager {
	shardCount := max(len(j.shards)/groupCount, 1)
	return &partStager{
		job: j, limiter: limiter, comparedEpoch: comparedEpoch, pending: map[int]*pendingParts{},
		maxSize: min(shardCount*defaultPartSize, maxPendingSize/min(groupCount, j.nodes.options.Concurrency)),
	}
}

func (s *partStager) addWrite(ctx context.Context, shard int, write command.RewindWrite) error {
	size := len(write.Key) + len(write.Value)
	s.job.shards[shard].totals.add(Totals{KeyCount: 1, DataSize: int64(size)})
	return s.addItem(ctx, shard, size, func(part *command.RewindPart) { part.Writes = append(part.Writes, write) })
}

func (s *partStager) addRequest(ctx context.Context, shard int, record command.RequestRecord) error {
	size := record.GetSize() + len(record.EncodeAnnotation())
	return s.addItem(ctx, shard, size, func(part *command.RewindPart) { part.Requests = append(part.Requests, record) })
}

// addRewinds puts rewinds into one part.
func (s *partStager) addRewinds(ctx context.Context, shard int, rewinds ...command.Rewind) error {
	size := len(command.AppendRewindPart(nil, &command.RewindPart{Rewinds: rewinds}))
	return s.addItem(ctx, shard, size, func(part *command.RewindPart) { part.Rewinds = append(part.Rewinds, rewinds...) })
}

func (s *partStager) addSupersededRange(ctx context.Context, shard int, superseded command.SupersededRange) error {
	size := len(command.AppendRewindPart(nil, &command.RewindPart{Superseded: []command.SupersededRange{superseded}}))
	return s.addItem(ctx, shard, size, func(part *command.RewindPart) { part.Superseded = append(part.Superseded, superseded) })
}

func (s *partStager) addItem(ctx context.Context, shard, size int, extendPart func(*command.RewindPart)) error {
	pending, partSize := s.pending[shard], cmp.Or(s.job.nodes.PartSize, defaultPartSize)
	if pending == nil {
		pending = &pendingParts{lastSize: partSize}
		s.pending[shard] = pending
	}
	if pending.lastSize >= partSize {
		pending.parts, pending.lastSize = append(pending.parts, command.RewindPart{ComparedEpoch: s.comparedEpoch, HasMultiTagKeys: s.hasMultiTagKeys}), 0
	}
	extendPart(&pending.parts[len(pending.parts)-1])
	size = max(size, minItemSize)
	if pending.lastSize, s.size = pending.lastSize+size, s.size+size; s.size < s.maxSize {
		return nil
	}
	return s.sendParts(ctx)
}

// sendParts stages all pending parts.
func (s *partStager) sendParts(ctx context.Context) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxCallsPerStager)
	for _, shard := range slices.Sorted(maps.Keys(s.pending)) {
		parts := s.pending[shard].parts
		calls.Go(func() (err error) {
			for index := 0; index < len(parts) && err == nil; index++ {
				err = s.sendPart(ctx, shard, &parts[index])
			}
			return err
		})
	}
	clear(s.pending)
	s.size = 0
	return calls.Wait()
}

func (s *partStager) sendPart(ctx context.Context, shard int, part *command.RewindPart) error {
	dataSize := 0
	for index := range part.Writes {
		dataSize += len(part.Writes[index].Key) + len(part.Writes[index].Value)
	}
	if err := s.limiter.WaitN(ctx, dataSize); err != nil {
		return err
	}
	const writeOverhead = 16
	encoded, state := command.AppendRewindPart(make([]byte, 0, dataSize+writeOverhead*len(part.Writes)), part), s.job.shards[shard]
	state.size += int64(len(encoded))
	_, err := s.job.submitCommand(ctx, shard, state.writer.MakeStage(encoded, part.HasExpiry()))
	return err
}
