package backup

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// maxCallsPerBatch bounds the concurrent calls of a batch that spans many shards of a target with another shard count.
const maxCallsPerBatch = 32

// restoreGroup imports the keys of group, and deletes its extra keys if r.DeleteExtraKeys is set. Each write requires
// the version that its key had before the restore, so it never replaces a write that no command.Rewind covers.
func (r *restorer) restoreGroup(ctx context.Context, group int) (totals Totals, err error) {
	versions := map[string]base.Version{}
	err = r.visitTargetKeys(ctx, group, func(_ int, item *adminpb.Item) {
		if bytes.HasPrefix(item.Key, r.Prefix) {
			versions[string(item.Key)] = base.Version(item.Version)
		}
	})
	if err != nil {
		return totals, err
	}
	batch := &importBatch{restorer: r, commands: map[uint32]*command.Command{}}
	for _, shard := range r.listSourceShards(group) {
		restored, err := r.chain.visitKeys(shard, r.Prefix, func(item *adminpb.Item) error {
			replacedVersion := versions[string(item.Key)]
			delete(versions, string(item.Key))
			return batch.addWrite(ctx, command.Write{Key: item.Key, Value: item.Value, Expiry: item.DecodeExpiry()}, replacedVersion)
		})
		if err != nil {
			return totals, err
		}
		totals.add(restored)
	}
	if r.DeleteExtraKeys {
		for _, key := range slices.Sorted(maps.Keys(versions)) {
			if err := batch.addWrite(ctx, command.Write{Key: []byte(key), Delete: true}, versions[key]); err != nil {
				return totals, err
			}
		}
	}
	return totals, batch.commit(ctx)
}

// importBatch collects one command for each shard of the target.
type importBatch struct {
	*restorer
	commands         map[uint32]*command.Command
	writeCount, size int
}

func (b *importBatch) addWrite(ctx context.Context, write command.Write, replacedVersion base.Version) error {
	shard := b.target.ComputeShard(write.Key)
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

func (b *importBatch) commit(ctx context.Context) error {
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
		// Every retry has the same request ID, so it gets the result of the attempt that committed.
		pending.RequestID = makeRequestID()
		encoded := command.AppendCommand(make([]byte, 0, command.ComputeEncodedSize(pending)), pending)
		// If the shard counts are equal, the next batch has the same target and reuses the arrays.
		pending.Writes, pending.Conditions = pending.Writes[:0], pending.Conditions[:0]
		calls.Go(func() error {
			return b.nodes.callLeader(ctx, int(shard), func(attempt *nodeAttempt) error {
				_, err := attempt.client.ImportKeys(attempt.ctx, &adminpb.ImportKeysRequest{Target: attempt.target, Command: encoded})
				return err
			})
		})
	}
	return calls.Wait()
}
