package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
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
	// DeleteExtraKeys deletes the target's keys with Prefix that the snapshot lacks. It needs Overwrite.
	DeleteExtraKeys bool
	// AllowPartialTransactions lists what would otherwise be refused with ErrPartialTransactions.
	AllowPartialTransactions bool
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

// RestoreReport describes the restored snapshot. Its totals count what the restore has read from the backups.
type RestoreReport struct {
	Summary
	// Extra are the target's keys with the prefix that the snapshot lacks. They stay, except with DeleteExtraKeys.
	Extra KeySample `json:"extra"`
	// Split has a key of each tag of which the restore changes only some keys.
	Split KeySample `json:"split"`
}

// restorer is one run of Restore.
type restorer struct {
	RestoreOptions
	chain   *chain
	target  *client.Client
	nodes   *nodeCaller
	limiter *rate.Limiter
	// minTerm is the result of computeMinTerm.
	minTerm uint32
	// replaced is the target's snapshot before the first write, and createdAt its local time.
	replaced  base.Snapshot
	createdAt time.Time
	// rewinds is indexed by the target's shard.
	rewinds []command.Rewind

	keyRecorder
	report RestoreReport
}

// Restore verifies a full backup and its incremental backups, and writes the keys and request IDs of one of their
// snapshots to cluster. The keys get new versions, above all that the backup's cluster has issued.
func Restore(ctx context.Context, backups []*Backup, cluster Cluster, options RestoreOptions) (*RestoreReport, error) {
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
	r.report.Summary = r.chain.makeSummary()
	if r.nodes, err = newNodeCaller(ctx, cluster, options.Options); err != nil {
		return nil, err
	}
	defer r.nodes.closeConnections()
	if r.Overwrite {
		defer r.nodes.pauseExpiry(ctx)()
	}
	if r.replaced, err = r.nodes.createSnapshot(ctx); err != nil {
		return nil, err
	}
	r.createdAt = time.Now()
	if r.Overwrite {
		defer r.nodes.holdHistory(ctx, r.replaced)()
	}
	r.rewinds = slices.Repeat([]command.Rewind{{Prefix: r.Prefix, End: r.replaced.Epoch}}, r.target.GetShardCount())
	if err := r.checkPreconditions(ctx); err != nil {
		return nil, err
	}
	if !options.IsUnrecorded {
		r.minTerm, err = reserveTerm(whole.backups[0].path, r.minTerm)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrUnrecordedRestore, err)
		}
	}
	operation := fmt.Sprintf("a restore (overwrite=%t) of %s, snapshot=%q, prefix=%.200q, delete_extra_keys=%t",
		options.Overwrite, r.report.formatName(), r.report.Snapshot, options.Prefix, options.DeleteExtraKeys)
	return &r.report, r.nodes.runAudited(ctx, operation, func() (Totals, error) { return r.report.Totals, r.runPhases(ctx) })
}

// checkPreconditions changes nothing in the cluster. It completes r.report and r.rewinds.
func (r *restorer) checkPreconditions(ctx context.Context) (err error) {
	if !r.Overwrite {
		for item, err := range r.target.ScanAll(ctx, r.Prefix) {
			if err != nil {
				return fmt.Errorf("check that the cluster is empty: %w", err)
			}
			return fmt.Errorf("%w: it holds key=%.64q", ErrNotEmpty, item.Key)
		}
	}
	if r.report.Totals, err = r.runGroups(ctx, "verified", r.surveyGroup); err != nil {
		return err
	}
	if r.DiscardRequestIDs {
		r.report.RequestCount = 0
	}
	return errors.Join(r.report.Split.checkSplit(r.AllowPartialTransactions), checkRequestCopies(&r.report.Summary, len(r.rewinds)))
}

func (r *restorer) runPhases(ctx context.Context) error {
	// Even a shard that gets no key raises its term: the lost cluster may have written to it after the backup.
	if err := r.importRewinds(ctx, "prepared", false); err != nil {
		return err
	}
	if _, err := r.runGroups(ctx, "restored", r.restoreGroup); err != nil {
		return err
	}
	// Request IDs follow the keys, because writing those can take longer than the deduplication window.
	if shardCount := r.report.ShardCount; r.report.RequestCount > 0 {
		_, err := r.runShards(ctx, "restored the request IDs of", shardCount, restrictToPrefix(r.Prefix, shardCount, r.restoreRequests))
		if err != nil {
			return err
		}
	}
	return r.importRewinds(ctx, "finished", true)
}

// importRewinds tells every shard of the target that the restore replaces its earlier writes.
func (r *restorer) importRewinds(ctx context.Context, phase string, isFinished bool) error {
	options := r.Options
	options.Concurrency = max(r.Concurrency, minPrepareConcurrency)
	_, err := options.runShards(ctx, phase, len(r.rewinds), func(ctx context.Context, shard int) (Totals, error) {
		r.rewinds[shard].IsFinished = isFinished
		return Totals{}, r.nodes.importRewind(ctx, shard, r.minTerm, r.rewinds[shard])
	})
	return err
}
