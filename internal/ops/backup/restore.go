package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"golang.org/x/time/rate"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/ops/backup/backuppb"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// A restore batch ends with the item that reaches either limit.
const (
	maxBatchItemCount = 1000
	maxBatchSize      = 256 << 10
)

// ErrNotEmpty refuses to restore into a cluster that holds keys.
var ErrNotEmpty = errors.New("the cluster is not empty")

// Verify reads the whole backup and compares it with its manifest.
func Verify(ctx context.Context, directory disk.FS, options Options) (*Summary, error) {
	m, err := readManifest(directory)
	if err != nil {
		return nil, err
	}
	return &m.Summary, verifyFiles(ctx, directory, m, options)
}

func verifyFiles(ctx context.Context, directory disk.FS, m *manifest, options Options) error {
	return options.runShards(ctx, "verified", m.ShardCount, func(ctx context.Context, shard int) (Totals, error) {
		return m.Shards[shard].Totals, readShardFile(directory, shard, m.Shards[shard], func(*backuppb.Item) error { return ctx.Err() })
	})
}

// Restore verifies the backup and writes its keys through target, which gives them new versions. Unless
// overwrite is set, the cluster must be empty.
func Restore(ctx context.Context, directory disk.FS, target *client.Client, overwrite bool, options Options) (*Summary, error) {
	m, err := readManifest(directory)
	if err != nil {
		return nil, err
	}
	if !overwrite {
		for item, err := range target.ScanAll(ctx, nil) {
			if err != nil {
				return nil, fmt.Errorf("check that the cluster is empty: %w", err)
			}
			return nil, fmt.Errorf("%w: it holds key=%.64q", ErrNotEmpty, item.Key)
		}
	}
	if err := verifyFiles(ctx, directory, m, options); err != nil {
		return nil, err
	}
	limiter := options.makeLimiter()
	return &m.Summary, options.runShards(ctx, "restored", m.ShardCount, func(ctx context.Context, shard int) (Totals, error) {
		batch := restoreBatch{options: &options, target: target, limiter: limiter}
		err := readShardFile(directory, shard, m.Shards[shard], func(item *backuppb.Item) error { return batch.addItem(ctx, item) })
		if err == nil {
			err = batch.commit(ctx)
		}
		return m.Shards[shard].Totals, err
	})
}

// restoreBatch collects one transaction for each shard of the target cluster.
type restoreBatch struct {
	options *Options
	target  *client.Client
	limiter *rate.Limiter

	transactions    map[uint32]*client.Transaction
	itemCount, size int
}

func (b *restoreBatch) addItem(ctx context.Context, item *backuppb.Item) error {
	if b.transactions == nil {
		b.transactions = map[uint32]*client.Transaction{}
	}
	shard := b.target.ComputeShard(item.Key)
	if b.transactions[shard] == nil {
		// Every retry has the same request ID, so a delayed attempt cannot overwrite a later write.
		b.transactions[shard] = &client.Transaction{RequestID: []byte(rand.Text())}
	}
	b.transactions[shard].Writes = append(b.transactions[shard].Writes, client.Write{Key: item.Key, Value: item.Value})
	b.itemCount, b.size = b.itemCount+1, b.size+len(item.Key)+len(item.Value)
	if b.itemCount < maxBatchItemCount && b.size < maxBatchSize {
		return nil
	}
	return b.commit(ctx)
}

func (b *restoreBatch) commit(ctx context.Context) error {
	var pending []client.Operation
	for _, transaction := range b.transactions {
		pending = append(pending, client.Operation{Transaction: transaction})
	}
	if err := b.limiter.WaitN(ctx, b.size); err != nil || len(pending) == 0 {
		return err
	}
	b.transactions, b.itemCount, b.size = nil, 0, 0
	return b.options.retryAttempts(ctx, func() (bool, error) {
		results, err := b.target.RunBatch(ctx, pending)
		if err != nil {
			return false, err
		}
		var failed []client.Operation
		for index, result := range results {
			switch client.GetCode(result.Err) {
			case "":
			case client.CodeOverloaded, client.CodeSecondaryUnavailable, client.CodeNoMajority, client.CodeUnavailable, client.CodeTimeout:
				failed, err = append(failed, pending[index]), result.Err
			default:
				return false, result.Err
			}
		}
		pending = failed
		return true, err
	})
}
