package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// minPrepareConcurrency is the number of shards that raise their term at once. Each mostly waits for its election.
const minPrepareConcurrency = 64

// ErrNotEmpty refuses to restore into a cluster that holds keys.
var ErrNotEmpty = errors.New("the cluster is not empty")

// RestoreOptions configures Restore.
type RestoreOptions struct {
	Options
	// Overwrite accepts a cluster that holds keys.
	Overwrite bool
	// DiscardRequestIDs restores only the keys, so a retry of a write in the backup applies again.
	DiscardRequestIDs bool
	// AsOf, unless it is nil, selects the last snapshot at or before that time instead of the newest one.
	AsOf *time.Time
	// Prefix selects the keys.
	Prefix []byte
	// KnownVersion is a version that a cluster issued after the backup, or zero. See computeMinTerm.
	KnownVersion base.Version
	// IsUnrecorded neither reads nor writes the backup's record of restores. See reserveTerm.
	IsUnrecorded bool
}

// restorer is one run of Restore.
type restorer struct {
	RestoreOptions
	chain *chain
	// summary describes the restored snapshot. Its totals count what the restore writes.
	summary Summary
	target  *client.Client
	nodes   *nodeCaller
	limiter *rate.Limiter
	// minTerm is the result of computeMinTerm.
	minTerm uint32
}

// Restore verifies a full backup and its incremental backups, and writes the keys and request IDs of one of their
// snapshots to cluster. The keys get new versions, above all that the backup's cluster has issued.
func Restore(ctx context.Context, backups []*Backup, cluster Cluster, options RestoreOptions) (*Summary, error) {
	whole, err := makeChain(backups)
	if err != nil {
		return nil, err
	}
	r := &restorer{RestoreOptions: options, chain: whole, target: cluster.Client, limiter: options.makeLimiter()}
	// The newest backup bounds the versions, even if an earlier snapshot is restored.
	r.minTerm, err = computeMinTerm(whole.getNewest().manifest, options.KnownVersion, time.Now())
	if err != nil {
		return nil, err
	}
	if options.AsOf != nil {
		if r.chain, err = whole.selectTime(*options.AsOf); err != nil {
			return nil, err
		}
	}
	r.summary = r.chain.makeSummary()
	if err := r.checkPreconditions(ctx); err != nil {
		return nil, err
	}
	if !options.IsUnrecorded {
		r.minTerm, err = reserveTerm(whole.backups[0].path, r.minTerm)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrUnrecordedRestore, err)
		}
	}
	r.nodes, err = newNodeCaller(ctx, cluster, options.Options)
	if err != nil {
		return nil, err
	}
	defer r.nodes.closeConnections()
	operation := fmt.Sprintf("a restore (overwrite=%t) of %s, snapshot=%q, prefix=%.200q",
		options.Overwrite, r.summary.formatName(), r.summary.Snapshot, options.Prefix)
	return &r.summary, cluster.runAudited(ctx, operation, func() (Totals, error) { return r.summary.Totals, r.runPhases(ctx) })
}

// checkPreconditions changes nothing in the cluster. It counts the totals of r.summary.
func (r *restorer) checkPreconditions(ctx context.Context) error {
	if !r.Overwrite {
		for item, err := range r.target.ScanAll(ctx, r.Prefix) {
			if err != nil {
				return fmt.Errorf("check that the cluster is empty: %w", err)
			}
			return fmt.Errorf("%w: it holds key=%.64q", ErrNotEmpty, item.Key)
		}
	}
	var err error
	r.summary.Totals, err = r.runSourceShards(ctx, "verified", func(ctx context.Context, shard int) (Totals, error) {
		return r.chain.visitKeys(shard, r.Prefix, func(*adminpb.Item) error { return ctx.Err() })
	})
	if err != nil {
		return err
	}
	if r.DiscardRequestIDs {
		r.summary.RequestCount = 0
	}
	return checkRequestCopies(&r.summary, r.target.GetShardCount())
}

func (r *restorer) runPhases(ctx context.Context) error {
	// Even a shard that gets no key raises its term: the lost cluster may have written to it after the backup.
	prepareOptions := r.Options
	prepareOptions.Concurrency = max(r.Concurrency, minPrepareConcurrency)
	_, err := prepareOptions.runShards(ctx, "prepared", r.target.GetShardCount(), func(ctx context.Context, shard int) (Totals, error) {
		return Totals{}, r.importRequests(ctx, shard, nil)
	})
	if err != nil {
		return err
	}
	if _, err := r.runSourceShards(ctx, "restored", r.restoreKeys); err != nil {
		return err
	}
	if r.summary.RequestCount == 0 {
		return nil
	}
	// Request IDs come last, because writing the keys can take longer than the deduplication window.
	_, err = r.runSourceShards(ctx, "restored the request IDs of", r.restoreRequests)
	return err
}

// runSourceShards is runShards for the shards of the backup that can hold a key with r.Prefix.
func (r *restorer) runSourceShards(ctx context.Context, phase string, run shardFunc) (Totals, error) {
	return r.runShards(ctx, phase, r.summary.ShardCount, restrictToPrefix(r.Prefix, r.summary.ShardCount, run))
}
