package backup

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

const (
	// A batch ends with the item that reaches either limit.
	maxBatchItemCount = adminpb.MaxImportedRequestCount
	maxBatchSize      = 256 << 10
	// maxCallsPerBatch bounds the concurrent calls of a batch that spans many shards of a target with another shard count.
	maxCallsPerBatch = 32
)

// writeBatch collects one command for each shard. Each write requires that its key is unchanged since a snapshot.
type writeBatch struct {
	nodes         *nodeCaller
	limiter       *rate.Limiter
	snapshotEpoch base.Epoch
	// handleConflict takes a changed key. Unless it fails, the other writes are committed without that one.
	handleConflict func(key []byte) error
	// reportCommit may be nil.
	reportCommit func(*command.Command)

	// mutex serializes the calls of handleConflict and reportCommit.
	mutex            sync.Mutex
	commands         map[uint32]*command.Command
	writeCount, size int
}

func (b *writeBatch) addWrite(ctx context.Context, write command.Write, replacedVersion base.Version) error {
	if b.commands == nil {
		b.commands = map[uint32]*command.Command{}
	}
	shard := b.nodes.Client.ComputeShard(write.Key)
	pending := b.commands[shard]
	if pending == nil {
		pending = &command.Command{}
		b.commands[shard] = pending
	}
	pending.Writes = append(pending.Writes, write)
	pending.Conditions = append(pending.Conditions, command.Condition{Key: write.Key, Version: replacedVersion})
	b.writeCount, b.size = b.writeCount+1, b.size+len(write.Key)+len(write.Value)
	if b.writeCount < maxBatchItemCount && b.size < maxBatchSize {
		return nil
	}
	return b.commit(ctx)
}

func (b *writeBatch) commit(ctx context.Context) error {
	if err := b.limiter.WaitN(ctx, b.size); err != nil {
		return err
	}
	b.writeCount, b.size = 0, 0
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxCallsPerBatch)
	for shard, pending := range b.commands {
		if len(pending.Writes) == 0 {
			delete(b.commands, shard)
			continue
		}
		calls.Go(func() (err error) {
			for err == nil && len(pending.Writes) > 0 {
				err = b.sendCommand(ctx, int(shard), pending)
			}
			return err
		})
	}
	return calls.Wait()
}

// findConflicts returns the indexes of the conditions that do not hold.
func (b *writeBatch) findConflicts(ctx context.Context, conditions []command.Condition) (indexes []uint32, err error) {
	for index, condition := range conditions {
		item, err := b.nodes.Client.Get(ctx, condition.Key)
		if err != nil && client.GetCode(err) != client.CodeNotFound {
			return nil, err
		}
		if base.Version(item.Version) != condition.Version {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes, nil
}

// sendCommand removes the committed or the conflicting writes from pending.
func (b *writeBatch) sendCommand(ctx context.Context, shard int, pending *command.Command) error {
	// Every retry has the same request ID, so it gets the result of the attempt that committed.
	pending.RequestID = makeRequestID()
	encoded := command.AppendCommand(make([]byte, 0, command.ComputeEncodedSize(pending)), pending)
	var response *adminpb.ImportKeysResponse
	err := b.nodes.callLeader(ctx, shard, func(attempt *nodeAttempt) (err error) {
		response, err = attempt.client.ImportKeys(attempt.ctx,
			&adminpb.ImportKeysRequest{Target: attempt.target, Command: encoded, SnapshotEpoch: uint64(b.snapshotEpoch)})
		return err
	})
	if status.Code(err) == codes.Aborted && b.nodes.Version < version.V4 { // An earlier binary lists no conflicts.
		if indexes, readError := b.findConflicts(ctx, pending.Conditions); len(indexes) > 0 {
			response, err = &adminpb.ImportKeysResponse{ConflictIndexes: indexes}, nil
		} else {
			err = errors.Join(err, readError)
		}
	}
	if err != nil {
		return err
	}
	b.nodes.observeStateID(response.StateId)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, index := range slices.Backward(response.ConflictIndexes) {
		if err := b.handleConflict(pending.Writes[index].Key); err != nil {
			return err
		}
		pending.Writes = slices.Delete(pending.Writes, int(index), int(index)+1)
		pending.Conditions = slices.Delete(pending.Conditions, int(index), int(index)+1)
	}
	if len(response.ConflictIndexes) > 0 {
		return nil
	}
	if b.reportCommit != nil {
		b.reportCommit(pending)
	}
	// If the shard counts are equal, the next batch has the same target and reuses the arrays.
	pending.Writes, pending.Conditions = pending.Writes[:0], pending.Conditions[:0]
	return nil
}
