package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/ops/retry"
)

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
	// KnownVersion is a version that a cluster issued after the backup, or zero. See computeFloorTerm.
	KnownVersion base.Version
	// IsUnrecorded neither reads nor writes the backup's record of restores. See reserveTerm.
	IsUnrecorded bool
	// AllowAsync accepts what would otherwise be refused with ErrNotInSync.
	AllowAsync bool
}

// RestoreReport describes the restored snapshot. Its totals count what the restore has read from the backups.
type RestoreReport struct {
	Summary
	// Extra are the target's keys with the prefix that the snapshot lacks. They stay, except with DeleteExtraKeys.
	Extra KeySample `json:"extra"`
	// Split has a key of each tag of which the restore changes only some keys.
	Split KeySample `json:"split"`
	// RevokedNames are the certificate names of the backup that the restore has revoked in the target.
	RevokedNames []string `json:"revoked_names,omitempty"`
	// HighestStateID is the highest one that a write was acknowledged with.
	HighestStateID uint64 `json:"highest_state_id,omitzero"`
	// HasSentCommit is unset if no key can have changed.
	HasSentCommit bool `json:"-"`
}

// restorer is one run of Restore.
type restorer struct {
	RestoreOptions
	chain   *chain
	target  *client.Client
	nodes   *nodeCaller
	limiter *rate.Limiter
	job     *rewindJob
	// floorTerm and minTerm are the results of computeFloorTerm and computeMinTerm, or zero if the versions stay.
	floorTerm, minTerm uint32
	// raisesInSteps is set if a promotion of the target must not lower the versions of its keys.
	raisesInSteps bool
	// replaced is the target's snapshot before the first write, and createdAt its local time.
	replaced  base.Snapshot
	createdAt time.Time
	// promotedSource is the result of findPromotedSource.
	promotedSource base.Snapshot
	// plans is indexed by the target's shard.
	plans []shardPlan
	// sourceUsage and targetUsage describe the backup, and the shards of the target that the restore has compared.
	sourceUsage, targetUsage multiTagUsage

	keyRecorder
	report RestoreReport
}

// Restore verifies a full backup and its incremental backups, and writes the keys and request IDs of one of their
// snapshots to cluster. The keys get new versions, above all that the backup's cluster has issued. All shards
// change, or none.
func Restore(ctx context.Context, backups []*Backup, cluster Cluster, options RestoreOptions) (*RestoreReport, error) {
	whole, err := makeChain(backups)
	if err != nil {
		return nil, err
	}
	r := &restorer{RestoreOptions: options, chain: whole, target: cluster.Client, limiter: options.makeLimiter()}
	if options.AsOf != nil {
		if r.chain, err = whole.selectTime(*options.AsOf); err != nil {
			return nil, err
		}
	}
	r.report.Summary = r.chain.makeSummary()
	r.sourceUsage.hasCommit.Store(slices.ContainsFunc(r.chain.backups, func(backup *Backup) bool { return backup.HasMultiTagCommit }))
	if r.nodes, err = newNodeCaller(ctx, cluster, options.Options); err != nil {
		return nil, err
	}
	defer r.nodes.closeConnections()
	if r.Overwrite {
		defer r.nodes.pauseExpiry(ctx)()
	}
	r.job = newRewindJob(r.nodes, r.Prefix, 0, nil)
	defer r.job.endJob(ctx)
	if err := r.job.beginShards(ctx); err != nil {
		return nil, err
	}
	if r.replaced, err = r.nodes.createSnapshot(ctx); err != nil {
		return nil, err
	}
	r.createdAt, r.promotedSource = time.Now(), r.findPromotedSource()
	defer r.nodes.holdHistory(ctx, r.replaced)()
	r.plans = slices.Repeat([]shardPlan{{rewind: command.Rewind{Prefix: r.Prefix, End: r.replaced.Epoch}}}, r.target.GetShardCount())
	if err := r.checkPreconditions(ctx); err != nil {
		return nil, err
	}
	if r.report.RevokedNames, err = r.nodes.restoreRevocations(ctx, whole); err != nil {
		return nil, err
	}
	if err := r.planVersions(ctx, whole); err != nil {
		return nil, err
	}
	operation := controlpb.RestoreOperationPrefix + fmt.Sprintf("(overwrite=%t) of %s, snapshot=%q, prefix=%.200q, delete_extra_keys=%t",
		options.Overwrite, r.report.formatName(), r.report.Snapshot, options.Prefix, options.DeleteExtraKeys)
	err = r.nodes.runAudited(ctx, rewindActions, operation, func() (Totals, error) { return r.report.Totals, r.runPhases(ctx) })
	r.report.HighestStateID, r.report.HasSentCommit = r.nodes.observeStateID(0), r.job.hasSentCommit
	return &r.report, err
}

// checkPreconditions changes nothing in the cluster. It completes r.report and r.plans.
func (r *restorer) checkPreconditions(ctx context.Context) (err error) {
	if !r.Overwrite {
		if err := r.checkEmpty(ctx, r.Prefix); err != nil {
			return err
		}
	}
	if !r.AllowPartialTransactions {
		if err := checkPartialRewinds(r.chain.getNewest().PartialRewinds, r.chain.snapshot.Epoch, r.Prefix); err != nil {
			return err
		}
	}
	if r.report.Totals, err = r.runGroups(ctx, "verified", r.countGroups(), r.surveyGroup); err != nil {
		return err
	}
	if r.DiscardRequestIDs {
		r.report.RequestCount = 0
	}
	leavesKeys := len(r.Prefix) > 0 || r.keepsExtraKeys() && r.report.Extra.Count > 0
	if err := checkMultiTagSplit(leavesKeys, &r.sourceUsage, &r.targetUsage); err != nil && !r.AllowPartialTransactions {
		return err
	}
	return errors.Join(r.report.Split.checkSplit(r.AllowPartialTransactions), checkRequestCopies(&r.report.Summary, len(r.plans)))
}

// checkEmpty returns ErrNotEmpty if the target holds a key with prefix.
func (r *restorer) checkEmpty(ctx context.Context, prefix []byte) error {
	return r.retryAttempts(ctx, func() (isRetryable bool, err error) {
		for item, err := range r.target.ScanAll(ctx, prefix) {
			if err != nil {
				return retry.IsTransient(err), fmt.Errorf("check that the cluster is empty: %w", err)
			}
			return false, fmt.Errorf("%w: it holds key=%.64q", ErrNotEmpty, item.Key)
		}
		return false, nil
	})
}

func (r *restorer) runPhases(ctx context.Context) error {
	if err := r.raiseVersions(ctx); err != nil {
		return err
	}
	if _, err := r.runGroups(ctx, "staged", r.countStagedGroups(), r.stageGroup); err != nil {
		return err
	}
	_, err := r.job.commitShards(ctx, "restored")
	if _, isConflict := errors.AsType[*conflictError](err); isConflict {
		return fmt.Errorf("%w during the restore", err)
	}
	return err
}

func (r *restorer) runTargetShards(ctx context.Context, phase string, run shardFunc) error {
	_, err := r.makeEntryOptions().runShards(ctx, phase, len(r.plans), run)
	return err
}
