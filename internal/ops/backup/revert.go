package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	KeyChanges
	// Conflicts is empty, or has a key that another client has written after ComparedAt. No key is then changed.
	Conflicts KeySample `json:"conflicts"`
	// Split has a key of each shard in which a transaction may have written it together with a reverted key.
	Split KeySample `json:"split"`
	// SkippedShards are unchanged, because the last promotion may have dropped writes that they had at AsOf.
	SkippedShards []int `json:"skipped_shards,omitempty"`
	// HighestStateID is the highest one that a write was acknowledged with.
	HighestStateID uint64 `json:"highest_state_id,omitzero"`
	// HasSentCommit is unset if no key can have changed.
	HasSentCommit bool `json:"-"`
}

// KeyChanges classifies the writes of a revert.
type KeyChanges struct {
	Recreated KeySample `json:"recreated"`
	Replaced  KeySample `json:"replaced"`
	Deleted   KeySample `json:"deleted"`
}

func (c *KeyChanges) addWrite(write *command.RewindWrite) {
	switch {
	case write.Delete:
		c.Deleted.addKey(write.Key)
	case write.ReplacedVersion == 0:
		c.Recreated.addKey(write.Key)
	default:
		c.Replaced.addKey(write.Key)
	}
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
	job         *rewindJob
	// rewinds and isPartlyRewound describe the shards of job. The latter is adminpb.CopySummary.IsPartlyRewound.
	rewinds         rewindHistory
	isPartlyRewound atomic.Bool
	multiTagUsage   multiTagUsage

	keyRecorder
	report RevertReport
}

// Revert writes their values at options.AsOf to the keys with options.Prefix that differ from them, and deletes those
// that did not exist then. A retry of a reverted write then executes again. All shards change, or none.
// Repeating a revert is harmless. See isUnchangedKey for the further writes outside sync.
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
	if r.job = newRewindJob(r.nodes, r.Prefix, r.past.Epoch, r.laggingShards); len(r.job.shards) == 0 {
		return nil, r.expiryError
	}
	held := r.past
	held.Generation = r.nodes.getTopology().Generation
	defer r.nodes.holdHistory(ctx, held)()
	if !options.IsDryRun {
		defer r.nodes.pauseExpiry(ctx)()
		defer r.job.endJob(ctx)
		if err := r.job.beginShards(ctx); err != nil {
			return nil, err
		}
	}
	if r.current, err = r.nodes.createSnapshot(ctx); err != nil {
		return nil, err
	}
	r.createdAt = time.Now()
	if err := r.compareShards(ctx); err != nil {
		return nil, err
	}
	if err := r.report.Split.checkSplit(options.AllowPartialTransactions); err != nil || options.IsDryRun {
		return &r.report, err
	}
	operation := controlpb.RevertOperationPrefix + fmt.Sprintf("of prefix=%.200q from %s to %s",
		options.Prefix, r.current.GetTime().Format(time.RFC3339Nano), r.past.GetTime().Format(time.RFC3339Nano))
	err = r.nodes.runAudited(ctx, rewindActions, operation, func() (Totals, error) { return r.changeShards(ctx) })
	r.report.HighestStateID, r.report.HasSentCommit = r.nodes.observeStateID(0), r.job.hasSentCommit
	return &r.report, err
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

// compareShards makes r.report that of a dry run, and finds most reasons for a refusal.
func (r *reverter) compareShards(ctx context.Context) error {
	r.report = RevertReport{IsDryRun: true, AsOf: r.past.GetTime(), ComparedAt: r.current.GetTime()}
	for _, shard := range r.laggingShards {
		if canHoldPrefix(int(shard), r.nodes.Client.GetShardCount(), r.Prefix) {
			r.report.SkippedShards = append(r.report.SkippedShards, int(shard))
		}
	}
	if _, err := r.job.runShards(ctx, &r.Options, "compared", r.compareShard); err != nil {
		return err
	}
	skipped := r.report.SkippedShards
	if _, err := r.runListedShards(ctx, "", skipped, r.readInstalledRewinds); err != nil {
		return err
	}
	if len(skipped) > 0 && !r.SkipLaggingShards && !r.isPartlyRewound.Load() && !r.rewinds.hasInterruptedRevert(r.Prefix, r.past.Epoch) {
		return fmt.Errorf("%w: %d of them, such as shard=%d; nothing is changed", ErrLaggingShards, len(skipped), skipped[0])
	}
	if r.AllowPartialTransactions {
		return nil
	}
	if err := checkMultiTagSplit(len(r.Prefix) > 0 || len(skipped) > 0, &r.multiTagUsage); err != nil {
		return err
	}
	for _, shard := range skipped { // Their state at that time is unknown, and stays out of the result.
		r.rewinds.addShard(shard, &adminpb.InstalledRewinds{ForgottenEpoch: uint64(base.MaxEpoch)})
	}
	return checkPartialRewinds(r.rewinds.listPartialRewinds(r.past.Epoch, r.past.Epoch), r.past.Epoch, r.Prefix)
}

// readInstalledRewinds takes a skipped shard. Without its part, each earlier revert would count as interrupted.
func (r *reverter) readInstalledRewinds(ctx context.Context, shard int) (Totals, error) {
	return Totals{}, r.nodes.callReplica(ctx, shard, r.createdAt, func(attempt *nodeAttempt) error {
		installed, err := attempt.client.ListInstalledRewinds(attempt.ctx, &adminpb.CopyShardRequest{Target: attempt.target, Snapshot: r.current.String()})
		r.rewinds.addShard(shard, installed)
		return err
	})
}

func (r *reverter) compareShard(ctx context.Context, shard int) (Totals, error) {
	var changes KeyChanges
	var totals Totals
	summary, err := r.nodes.visitItems(ctx, shard, r.createdAt, r.listDifferences, func(item *adminpb.Item) error {
		if !isUnchangedKey(item) {
			totals.addItem(item)
			changes.addWrite(new(r.makeWrite(shard, item)))
		}
		return nil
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
	r.rewinds.addShard(shard, summary.InstalledRewinds)
	r.multiTagUsage.addSummary(summary)
	r.reportChanges(&changes)
	return totals, nil
}

func (r *reverter) changeShards(ctx context.Context) (Totals, error) {
	r.report.IsDryRun, r.report.KeyChanges = false, KeyChanges{}
	changes := make([]KeyChanges, r.nodes.Client.GetShardCount())
	stageShard := func(ctx context.Context, shard int) (Totals, error) {
		err := r.stageShard(ctx, shard, &changes[shard])
		return r.job.shards[shard].totals, err
	}
	if _, err := r.job.runShards(ctx, &r.Options, "staged", stageShard); err != nil {
		return Totals{}, err
	}
	totals, err := r.job.commitShards(ctx, "reverted")
	if conflict, isConflict := errors.AsType[*conflictError](err); isConflict {
		r.report.Conflicts.addKey(conflict.subject)
		return totals, fmt.Errorf("%w during the revert", err)
	}
	for index := 0; index < len(changes) && err == nil; index++ {
		r.reportChanges(&changes[index])
	}
	return totals, err
}

func (r *reverter) stageShard(ctx context.Context, shard int, changes *KeyChanges) error {
	stager := r.job.newStager(r.limiter, r.current.Epoch, len(r.job.shards))
	checkReplication := sync.OnceValues(func() (bool, error) { return r.checkReplication(ctx, shard) })
	_, err := r.nodes.visitItems(ctx, shard, r.createdAt, r.listDifferences, func(item *adminpb.Item) error {
		write := r.makeWrite(shard, item)
		if !isUnchangedKey(item) {
			changes.addWrite(&write)
		} else if isReplicated, err := checkReplication(); isReplicated || err != nil {
			return err
		}
		return stager.addWrite(ctx, shard, write)
	})
	if err != nil {
		return err
	}
	if err := r.supersedeDroppedWrites(ctx, stager, shard); err != nil {
		return err
	}
	if err := stager.addRewinds(ctx, shard, command.Rewind{Prefix: r.Prefix, First: r.past.Epoch, End: r.current.Epoch, IsFinished: true}); err != nil {
		return err
	}
	return stager.sendParts(ctx)
}

// isUnchangedKey reports whether the reverted writes cancel in the key of item, which is from listDifferences. After a promotion,
// a retry or a conflict can replace some of them, and the others then no longer cancel. So the revert writes such a key too,
// unless both sites have all those writes.
func isUnchangedKey(item *adminpb.Item) bool {
	return item.Kind == adminpb.ItemKind_ITEM_KIND_UNCHANGED || item.Kind == adminpb.ItemKind_ITEM_KIND_ABSENT && item.Version == 0
}

// checkReplication reports whether both sites have all writes of shard before r.current.
func (r *reverter) checkReplication(ctx context.Context, shard int) (bool, error) {
	response, err := r.job.submitOperation(ctx, shard, command.JobQuery)
	return base.StateID(response.GetStateId()).GetMode() == base.ModeSync, err
}

// makeWrite converts an item of listDifferences.
func (r *reverter) makeWrite(shard int, item *adminpb.Item) command.RewindWrite {
	write := command.Write{Key: item.Key, Value: item.Value, Delete: item.Kind == adminpb.ItemKind_ITEM_KIND_ABSENT, Expiry: item.DecodeExpiry()}
	if write.Expiry.IsSet() {
		// The replica's clock is that of the last stamped entry, which may be as old as the value.
		write.Expiry.TTL = max(write.Expiry.TTL-max(r.job.shards[shard].expiryClock.Load()-item.GetExpiryClockMs(), 0), 1)
	}
	return command.RewindWrite{Write: write, ReplacedVersion: base.Version(item.Version)}
}

func (r *reverter) reportChanges(changes *KeyChanges) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Recreated.addSample(changes.Recreated)
	r.report.Replaced.addSample(changes.Replaced)
	r.report.Deleted.addSample(changes.Deleted)
}

func (r *reverter) listDifferences(attempt *nodeAttempt) (itemStream, error) {
	return attempt.client.ListDifferences(attempt.ctx, &adminpb.CopyShardRequest{
		KeepsExpiry: true,
		Target:      attempt.target, Snapshot: r.current.String(), BaseSnapshot: r.past.String(), Prefix: r.Prefix,
	})
}
