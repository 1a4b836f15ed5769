package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// A restore batch ends with the item that reaches either limit.
const (
	maxBatchItemCount = adminpb.MaxImportedRequestCount
	maxBatchSize      = 256 << 10
)

// minPrepareConcurrency is the number of shards that raise their term at once. Each mostly waits for its election.
const minPrepareConcurrency = 64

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
		return m.Shards[shard].Totals, readShardFile(directory, shard, m.Shards[shard], func(*adminpb.Item) error { return ctx.Err() })
	})
}

// RestoreOptions configures Restore.
type RestoreOptions struct {
	Options
	// Overwrite accepts a cluster that holds keys.
	Overwrite bool
	// DiscardRequestIDs restores only the keys, so a retry of a write in the backup applies again.
	DiscardRequestIDs bool
}

// restorer is one run of Restore.
type restorer struct {
	RestoreOptions
	directory disk.FS
	manifest  *manifest
	target    *client.Client
	leaders   *leaderFinder
	limiter   *rate.Limiter
	// minTerm is the result of computeMinTerm.
	minTerm uint32
}

// Restore verifies the backup, and writes its keys and request IDs to cluster, to which target is connected.
// The keys get new versions, above all that the backup's cluster has issued.
func Restore(ctx context.Context, directory disk.FS, cluster Cluster, target *client.Client, options RestoreOptions) (*Summary, error) {
	m, err := readManifest(directory)
	if err != nil {
		return nil, err
	}
	r := &restorer{RestoreOptions: options, directory: directory, manifest: m, target: target, limiter: options.makeLimiter()}
	if err := r.checkPreconditions(ctx); err != nil {
		return nil, err
	}
	r.minTerm, err = computeMinTerm(m, time.Now())
	if err != nil {
		return nil, err
	}
	r.leaders, err = newLeaderFinder(ctx, cluster, options.Options)
	if err != nil {
		return nil, err
	}
	defer r.leaders.closeConnections()
	summary := m.Summary
	if options.DiscardRequestIDs {
		summary.RequestCount = 0
	}
	operation := fmt.Sprintf("a restore (overwrite=%t) of %s", options.Overwrite, m.formatName())
	return &summary, cluster.runAudited(ctx, operation, func() (Totals, error) { return summary.Totals, r.runPhases(ctx) })
}

// checkPreconditions changes nothing.
func (r *restorer) checkPreconditions(ctx context.Context) error {
	if !r.DiscardRequestIDs {
		if err := checkRequestCopies(r.manifest, r.target.GetShardCount()); err != nil {
			return err
		}
	}
	if !r.Overwrite {
		for item, err := range r.target.ScanAll(ctx, nil) {
			if err != nil {
				return fmt.Errorf("check that the cluster is empty: %w", err)
			}
			return fmt.Errorf("%w: it holds key=%.64q", ErrNotEmpty, item.Key)
		}
	}
	return verifyFiles(ctx, r.directory, r.manifest, r.Options)
}

func (r *restorer) runPhases(ctx context.Context) error {
	// Even a shard that gets no key raises its term: the lost cluster may have written to it after the backup.
	prepareOptions := r.Options
	prepareOptions.Concurrency = max(r.Concurrency, minPrepareConcurrency)
	err := prepareOptions.runShards(ctx, "prepared", r.target.GetShardCount(), func(ctx context.Context, shard int) (Totals, error) {
		return Totals{}, r.importRequests(ctx, shard, nil)
	})
	if err != nil {
		return err
	}
	if err := r.runShards(ctx, "restored", r.manifest.ShardCount, r.restoreKeys); err != nil {
		return err
	}
	if r.DiscardRequestIDs || r.manifest.RequestCount == 0 {
		return nil
	}
	// Request IDs come last, because writing the keys can take longer than the deduplication window.
	return r.runShards(ctx, "restored the request IDs of", r.manifest.ShardCount, r.restoreRequests)
}

func (r *restorer) restoreKeys(ctx context.Context, shard int) (Totals, error) {
	entry, batch := r.manifest.Shards[shard], restoreBatch{options: &r.Options, target: r.target, limiter: r.limiter}
	err := readShardFile(r.directory, shard, entry, func(item *adminpb.Item) error {
		if item.Request != nil {
			return nil
		}
		return batch.addItem(ctx, item)
	})
	if err == nil {
		err = batch.commit(ctx)
	}
	return entry.Totals, err
}

// restoreBatch collects one transaction for each shard of the target cluster.
type restoreBatch struct {
	options *Options
	target  *client.Client
	limiter *rate.Limiter

	transactions    map[uint32]*client.Transaction
	itemCount, size int
}

func (b *restoreBatch) addItem(ctx context.Context, item *adminpb.Item) error {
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
