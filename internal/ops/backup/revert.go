package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/ops/retry"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// ErrUnreplicatedTime explains the refusal of a RevertOptions.AsOf from before the last promotion. Without a later snapshot,
// the promoted site cannot tell which snapshot was the last one before that time.
var ErrUnreplicatedTime = errors.New("a revert to before a promotion needs a time whose writes and next snapshot " +
	"had reached the promoted site; if this one is later, choose a time a few seconds before that site lost contact")

// RevertOptions configures Revert.
type RevertOptions struct {
	Options
	AsOf     time.Time
	Prefix   []byte
	IsDryRun bool
	// AllowPartialTransactions lists what would otherwise be refused with ErrPartialTransactions.
	AllowPartialTransactions bool
	// SkipLaggingShards lists what would otherwise be refused with ErrLaggingShards.
	SkipLaggingShards bool
}

// ErrLaggingShards refuses a revert that could change only some shards, unless an interrupted one has already done so.
var ErrLaggingShards = errors.New("some shards lacked writes up to that time when the site was promoted")

// RevertReport lists the keys that a revert has changed, or would change in a dry run.
type RevertReport struct {
	IsDryRun bool `json:"dry_run"`
	// AsOf is the time of the snapshot that the keys return to.
	AsOf time.Time `json:"as_of"`
	// ComparedAt is the time of the snapshot before the first write. Reverting to it undoes the revert.
	ComparedAt time.Time `json:"compared_at"`
	Recreated  KeySample `json:"recreated"`
	Replaced   KeySample `json:"replaced"`
	Deleted    KeySample `json:"deleted"`
	// Conflicts were written by another client after ComparedAt, and keep that value.
	Conflicts KeySample `json:"conflicts"`
	// Split has a key of each shard in which a transaction may have written it together with a reverted key.
	Split KeySample `json:"split"`
	// SkippedShards are unchanged, because the last promotion may have dropped writes that they had at AsOf.
	SkippedShards []int `json:"skipped_shards,omitempty"`
	// HighestStateID is the highest one that a write was acknowledged with.
	HighestStateID uint64 `json:"highest_state_id,omitzero"`
}

// reverter is one run of Revert.
type reverter struct {
	RevertOptions
	nodes         *nodeCaller
	limiter       *rate.Limiter
	past, current base.Snapshot
	// createdAt is the local time of current.
	createdAt time.Time
	// laggingShards is sorted.
	laggingShards []uint32
	// expiryError says why the current generation has no snapshot at AsOf. It is set if there are laggingShards.
	expiryError error
	// hasComparedShard and isPartlyRewound describe the selected shards that are not lagging.
	hasComparedShard, isPartlyRewound atomic.Bool

	keyRecorder
	report RevertReport
}

// Revert writes their values at options.AsOf to the keys with options.Prefix that differ from them, and deletes those
// that did not exist then. A retry of a reverted write then executes again. It is not atomic,
// and repeating it is harmless.
func Revert(ctx context.Context, cluster Cluster, options RevertOptions) (*RevertReport, error) {
	r := &reverter{RevertOptions: options, limiter: options.makeLimiter()}
	var err error
	if r.nodes, err = newNodeCaller(ctx, cluster, options.Options); err != nil {
		return nil, err
	}
	defer r.nodes.closeConnections()
	if r.past, err = r.findSnapshot(ctx); err != nil {
		return nil, err
	}
	held := r.past
	held.Generation = r.nodes.getTopology().Generation
	releaseHold := r.nodes.holdHistory(ctx, held)
	defer releaseHold()
	if !options.IsDryRun {
		defer r.nodes.pauseExpiry(ctx)()
	}
	if r.current, err = r.nodes.createSnapshot(ctx); err != nil {
		return nil, err
	}
	r.createdAt = time.Now()
	// The comparison finds a shard without the history before any other shard is changed.
	if _, err := r.runPass(ctx, "compared", true); err != nil {
		return nil, err
	}
	if skipped := r.report.SkippedShards; !r.hasComparedShard.Load() {
		return nil, r.expiryError
	} else if len(skipped) > 0 && !options.SkipLaggingShards && !r.isPartlyRewound.Load() {
		return nil, fmt.Errorf("%w: %d of them, such as shard=%d; nothing is changed", ErrLaggingShards, len(skipped), skipped[0])
	}
	if err := r.report.Split.checkSplit(options.AllowPartialTransactions); err != nil || options.IsDryRun {
		return &r.report, err
	}
	operation := controlpb.RevertOperationPrefix + fmt.Sprintf("of prefix=%.200q from %s to %s",
		options.Prefix, r.current.GetTime().Format(time.RFC3339Nano), r.past.GetTime().Format(time.RFC3339Nano))
	return &r.report, r.nodes.runAuditedWrites(ctx, operation, func() (Totals, error) {
		totals, err := r.runPass(ctx, "reverted", false)
		totals.KeyCount -= r.report.Conflicts.Count
		r.report.HighestStateID = r.nodes.observeStateID(0)
		return totals, err
	})
}

// findSnapshot returns the last snapshot at or before r.AsOf, which may precede the last promotion.
func (r *reverter) findSnapshot(ctx context.Context) (base.Snapshot, error) {
	var token string
	err := r.retryAttempts(ctx, func() (bool, error) {
		found, err := r.nodes.Client.FindSnapshot(ctx, r.AsOf)
		token = found.String()
		return retry.IsTransient(err), err
	})
	found, parseError := base.ParseSnapshot(token)
	if client.GetCode(err) == client.CodeSnapshotExpired {
		if r.nodes.getTopology().Generation > 1 {
			err = fmt.Errorf("%w since the last promotion: %w", err, ErrUnreplicatedTime)
		}
		found, r.expiryError = r.findRetainedSnapshot(ctx), err
	}
	if found.IsZero() || r.AsOf.Sub(found.GetTime()) > client.MaxSnapshotGap {
		return base.Snapshot{}, cmp.Or(err, parseError)
	}
	return found, nil
}

// findRetainedSnapshot sets r.laggingShards. It takes the newest answer, because a node that lagged lacks the later snapshots.
func (r *reverter) findRetainedSnapshot(ctx context.Context) (newest base.Snapshot) {
	var mutex sync.Mutex
	r.nodes.broadcastCall(ctx, func(attempt *nodeAttempt) error {
		response, err := attempt.client.FindRetainedSnapshot(attempt.ctx,
			&adminpb.FindRetainedSnapshotRequest{Target: attempt.target, AsOfUnixMs: r.AsOf.UnixMilli()})
		found, _ := base.ParseSnapshot(response.GetSnapshot()) // It is zero without a snapshot.
		mutex.Lock()
		defer mutex.Unlock()
		if found.Epoch > newest.Epoch {
			newest, r.laggingShards = found, response.LaggingShards
		}
		return err
	})
	return newest
}

func (r *reverter) runPass(ctx context.Context, phase string, isDryRun bool) (Totals, error) {
	r.report = RevertReport{IsDryRun: isDryRun, AsOf: r.past.GetTime(), ComparedAt: r.current.GetTime()}
	shardCount := r.nodes.Client.GetShardCount()
	var mutex sync.Mutex
	totals, err := r.runShards(ctx, phase, shardCount, restrictToPrefix(r.Prefix, shardCount, func(ctx context.Context, shard int) (Totals, error) {
		if _, isLagging := slices.BinarySearch(r.laggingShards, uint32(shard)); !isLagging {
			r.hasComparedShard.Store(true)
			return r.revertShard(ctx, shard)
		}
		mutex.Lock()
		defer mutex.Unlock()
		r.report.SkippedShards = append(r.report.SkippedShards, shard)
		return Totals{}, nil
	}))
	slices.Sort(r.report.SkippedShards)
	return totals, err
}

func (r *reverter) revertShard(ctx context.Context, shard int) (totals Totals, err error) {
	hasConflict := false
	batch := writeBatch{
		nodes: r.nodes, limiter: r.limiter, snapshotEpoch: r.current.Epoch,
		handleConflict: func(key []byte) error {
			hasConflict = true
			r.recordKey(&r.report.Conflicts, key)
			return nil
		},
		reportCommit: func(committed *command.Command) {
			for index, write := range committed.Writes {
				r.recordWrite(write, committed.Conditions[index].Version)
			}
		},
	}
	importRewind := func(isFinished bool) (*adminpb.ImportRequestsResponse, error) {
		rewind := command.Rewind{Prefix: r.Prefix, First: r.past.Epoch, End: r.current.Epoch, IsFinished: isFinished}
		if err := r.nodes.importLaterRewind(ctx, shard, r.current, rewind); err != nil {
			return nil, err
		}
		return r.nodes.importRequests(ctx, shard, &adminpb.ImportRequestsRequest{Requests: encodeRewinds(rewind)})
	}
	if err := r.supersedeDroppedWrites(ctx, shard); err != nil {
		return totals, err
	}
	var start *adminpb.ImportRequestsResponse
	summary, err := r.nodes.visitItems(ctx, shard, r.createdAt, r.listDifferences, func(item *adminpb.Item) (err error) {
		totals.addItem(item)
		write := command.Write{Key: item.Key, Value: item.Value, Delete: item.Kind == adminpb.ItemKind_ITEM_KIND_ABSENT}
		if r.report.IsDryRun {
			r.recordWrite(write, base.Version(item.Version))
			return nil
		}
		if start == nil {
			if start, err = importRewind(false); err != nil {
				return err
			}
		}
		if write.Expiry = item.DecodeExpiry(); write.Expiry.IsSet() && item.ExpiryClockMs != nil {
			// The replica's clock is that of the last stamped entry, which may be as old as the value.
			write.Expiry.TTL = max(write.Expiry.TTL-max(start.ExpiryClockMs-*item.ExpiryClockMs, 0), 1)
		}
		return batch.addWrite(ctx, write, base.Version(item.Version))
	})
	if err != nil {
		return totals, err
	}
	if summary.HasUnfinishedRewind && !r.AllowPartialTransactions {
		return totals, fmt.Errorf("%w: a `dr reconcile apply`, a restore or a revert was unfinished at that time", ErrPartialTransactions)
	}
	if summary.IsPartlyRewound {
		r.isPartlyRewound.Store(true)
	}
	if len(summary.SplitKey) > 0 {
		r.recordKey(&r.report.Split, summary.SplitKey)
	}
	// After a conflict, a key may still have the writes that the others have lost, so the rewind stays unfinished.
	if err := batch.commit(ctx); err != nil || r.report.IsDryRun || hasConflict {
		return totals, err
	}
	_, err = importRewind(true)
	return totals, err
}

func (r *reverter) listDifferences(attempt *nodeAttempt) (itemStream, error) {
	return attempt.client.ListDifferences(attempt.ctx, &adminpb.CopyShardRequest{
		KeepsExpiry: true,
		Target:      attempt.target, Snapshot: r.current.String(), BaseSnapshot: r.past.String(), Prefix: r.Prefix,
	})
}

// recordWrite counts a write of a key that had replacedVersion.
func (r *reverter) recordWrite(write command.Write, replacedVersion base.Version) {
	switch {
	case write.Delete:
		r.recordKey(&r.report.Deleted, write.Key)
	case replacedVersion == 0:
		r.recordKey(&r.report.Recreated, write.Key)
	default:
		r.recordKey(&r.report.Replaced, write.Key)
	}
}
