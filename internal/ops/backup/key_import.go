package backup

import (
	"context"
	"crypto/rand"

	"golang.org/x/sync/errgroup"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// maxCallsPerBatch bounds the concurrent calls of a batch that spans many shards of a target with another shard count.
const maxCallsPerBatch = 32

// restoreKeys imports the keys of one shard of the backup.
func (r *restorer) restoreKeys(ctx context.Context, shard int) (Totals, error) {
	writesByShard, pending := map[uint32][]command.Write{}, Totals{}
	totals, err := r.chain.visitKeys(shard, r.Prefix, func(item *adminpb.Item) error {
		target := r.target.ComputeShard(item.Key)
		writesByShard[target] = append(writesByShard[target], command.Write{Key: item.Key, Value: item.Value})
		pending.addItem(item)
		if pending.KeyCount < maxBatchItemCount && pending.DataSize < maxBatchSize {
			return nil
		}
		err := r.importKeys(ctx, writesByShard, pending.DataSize)
		// If the shard counts are equal, the next batch has the same target.
		writesByShard, pending = map[uint32][]command.Write{target: writesByShard[target][:0]}, Totals{}
		return err
	})
	if err != nil {
		return totals, err
	}
	return totals, r.importKeys(ctx, writesByShard, pending.DataSize)
}

// importKeys commits one command to each shard in writesByShard, whose keys and values have dataSize bytes.
func (r *restorer) importKeys(ctx context.Context, writesByShard map[uint32][]command.Write, dataSize int64) error {
	if err := r.limiter.WaitN(ctx, int(dataSize)); err != nil {
		return err
	}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxCallsPerBatch)
	for shard, writes := range writesByShard {
		if len(writes) == 0 {
			continue
		}
		// Every retry has the same request ID, so a delayed attempt cannot overwrite a later write.
		imported := &command.Command{RequestID: []byte(rand.Text()), Writes: writes}
		encoded := command.AppendCommand(make([]byte, 0, command.ComputeEncodedSize(imported)), imported)
		calls.Go(func() error {
			return r.nodes.callLeader(ctx, int(shard), func(attempt *nodeAttempt) error {
				_, err := attempt.client.ImportKeys(attempt.ctx, &adminpb.ImportKeysRequest{Target: attempt.target, Command: encoded})
				return err
			})
		})
	}
	return calls.Wait()
}
