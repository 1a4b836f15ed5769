package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// partialRewind says that the snapshots from FirstEpoch to LastEpoch have a restore or a revert in only some of its shards.
type partialRewind struct {
	Prefix     []byte     `json:"prefix"`
	FirstEpoch base.Epoch `json:"first_epoch"`
	LastEpoch  base.Epoch `json:"last_epoch"`
}

// checkPartialRewinds fails if one of rewinds concerns keys with prefix in the snapshot with epoch.
func checkPartialRewinds(rewinds []partialRewind, epoch base.Epoch, prefix []byte) error {
	if _, isInOneShard := topology.FindTag(prefix); isInOneShard {
		return nil
	}
	for _, rewind := range rewinds {
		sharesKeys := bytes.HasPrefix(prefix, rewind.Prefix) || bytes.HasPrefix(rewind.Prefix, prefix)
		if sharesKeys && rewind.FirstEpoch <= epoch && epoch <= rewind.LastEpoch {
			return fmt.Errorf("%w: the snapshot has an unfinished restore or revert of prefix=%.64q, which had changed only some shards",
				ErrPartialTransactions, rewind.Prefix)
		}
	}
	return nil
}

// CheckSnapshot fails with ErrPartialTransactions if snapshot has a restore or a revert of keys with prefix in only some
// of its shards. It accepts a snapshot that has expired, which no read returns.
func CheckSnapshot(ctx context.Context, cluster Cluster, snapshot client.Snapshot, prefix []byte, retryTimeout time.Duration) error {
	parsed, err := base.ParseSnapshot(snapshot.String())
	if _, isInOneShard := topology.FindTag(prefix); isInOneShard || err != nil {
		return err
	}
	nodes, err := newNodeCaller(ctx, cluster, Options{Concurrency: minEntryConcurrency, RetryTimeout: retryTimeout})
	if err != nil {
		return err
	}
	defer nodes.closeConnections()
	nodes.followsPromotion = true
	var history rewindHistory
	_, err = nodes.options.runShards(ctx, "", len(nodes.getTopology().Layouts), func(ctx context.Context, shard int) (Totals, error) {
		return Totals{}, nodes.tryNodesInRounds(ctx, shard, false, func(attempt *nodeAttempt) error {
			installed, err := attempt.client.ListInstalledRewinds(attempt.ctx, &adminpb.CopyShardRequest{Target: attempt.target, Snapshot: snapshot.String()})
			// A node below version.V5 has no jobs. It lacks the method, and requires the operator role for an unknown one.
			if code := status.Code(err); code == codes.Unimplemented || code == codes.PermissionDenied {
				return nil
			}
			history.addShard(shard, installed)
			return err
		})
	})
	if errors.Is(err, ErrHistoryExpired) {
		return nil
	} else if err != nil {
		return fmt.Errorf("look for an unfinished restore or revert: %w", err)
	}
	return checkPartialRewinds(history.listPartialRewinds(parsed.Epoch, parsed.Epoch), parsed.Epoch, prefix)
}

// rewindHistory combines the restores and reverts that the shards of one cluster have installed. The zero value is empty.
type rewindHistory struct {
	mutex  sync.Mutex // Guards shards during the calls of addShard.
	shards map[int]*adminpb.InstalledRewinds
}

// rewindRun is one restore or revert of several shards.
type rewindRun struct {
	// InstalledRewind is that of any shard.
	*adminpb.InstalledRewind
	// firstCommit and lastCommit bound the commit epochs of installedCount shards.
	firstCommit, lastCommit base.Epoch
	installedCount          uint32
}

func (r *rewindRun) isComplete() bool { return r.installedCount >= r.ShardCount }

// includesRewind reports whether installed is one shard of r.
func (r *rewindRun) includesRewind(installed *adminpb.InstalledRewind) bool {
	return installed.JobId == r.JobId || isReappliedCopy(installed, r.InstalledRewind) || isReappliedCopy(r.InstalledRewind, installed)
}

// isReappliedCopy reports whether `dr reconcile apply` or a resolution has installed original as reapplied.
func isReappliedCopy(reapplied, original *adminpb.InstalledRewind) bool {
	if command.JobID(reapplied.JobId) == command.MakeResolvedRestoreID(command.JobID(original.JobId)) {
		return true
	}
	return command.JobID(reapplied.JobId) == command.MakeReappliedRevertID(base.Epoch(reapplied.ComparedEpoch), reapplied.Prefix) &&
		reapplied.TargetEpoch == original.TargetEpoch && reapplied.ComparedEpoch == original.ComparedEpoch &&
		bytes.HasPrefix(original.Prefix, reapplied.Prefix) // An export may truncate the prefix.
}

// isSupersetOfCopy reports whether original describes the same run as reapplied, and more of it.
func isSupersetOfCopy(original, reapplied *adminpb.InstalledRewind) bool {
	return original != reapplied && original.ComparedEpoch != 0 && isReappliedCopy(reapplied, original)
}

// replacesRun reports whether r has returned all keys of earlier to a state without it.
func (r *rewindRun) replacesRun(earlier *rewindRun) bool {
	return r.isComplete() && bytes.HasPrefix(earlier.Prefix, r.Prefix) &&
		base.Epoch(r.TargetEpoch) <= earlier.firstCommit && earlier.lastCommit < base.Epoch(r.ComparedEpoch)
}

// addShard replaces any earlier list of shard.
func (h *rewindHistory) addShard(shard int, installed *adminpb.InstalledRewinds) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.shards == nil {
		h.shards = map[int]*adminpb.InstalledRewinds{}
	}
	h.shards[shard] = installed
}

// listRuns counts a shard that may have forgotten a run as having installed it.
func (h *rewindHistory) listRuns() (runs []*rewindRun) {
	examples := map[uint64]*adminpb.InstalledRewind{}
	for _, shard := range h.shards {
		for _, installed := range shard.GetRewinds() {
			if installed.ShardCount > 1 {
				examples[installed.JobId] = installed
			}
		}
	}
	originals := slices.Collect(maps.Values(examples))
	for _, id := range slices.Sorted(maps.Keys(examples)) {
		if slices.ContainsFunc(originals, func(original *adminpb.InstalledRewind) bool { return isSupersetOfCopy(original, examples[id]) }) {
			continue
		}
		run := &rewindRun{InstalledRewind: examples[id], firstCommit: base.MaxEpoch}
		for _, shard := range h.shards {
			index := slices.IndexFunc(shard.GetRewinds(), run.includesRewind)
			if index >= 0 {
				commit := base.Epoch(shard.Rewinds[index].CommitEpoch)
				run.firstCommit, run.lastCommit = min(run.firstCommit, commit), max(run.lastCommit, commit)
			}
			if index >= 0 || shard.GetForgottenEpoch() >= cmp.Or(run.ComparedEpoch, run.CommitEpoch) {
				run.installedCount++
			}
		}
		runs = append(runs, run)
	}
	return runs
}

// findLastPartialEpoch returns that of the last snapshot that has only a part of r, or base.MaxEpoch.
func (r *rewindRun) findLastPartialEpoch(runs []*rewindRun) base.Epoch {
	if r.isComplete() {
		return r.lastCommit
	}
	last := base.MaxEpoch
	for _, later := range runs {
		if later.replacesRun(r) {
			last = min(last, later.lastCommit)
		}
	}
	return last
}

// listPartialRewinds describes the snapshots from first to last. Each shard must have been read at last or later.
func (h *rewindHistory) listPartialRewinds(first, last base.Epoch) (rewinds []partialRewind) {
	runs := h.listRuns()
	for _, run := range runs {
		rewind := partialRewind{run.Prefix, max(run.firstCommit+1, first), min(run.findLastPartialEpoch(runs), last)}
		if rewind.FirstEpoch <= rewind.LastEpoch {
			rewinds = append(rewinds, rewind)
		}
	}
	return rewinds
}

// hasInterruptedRevert reports whether a revert of prefix to the snapshot target would finish or undo an interrupted one.
func (h *rewindHistory) hasInterruptedRevert(prefix []byte, target base.Epoch) bool {
	runs := h.listRuns()
	return slices.ContainsFunc(runs, func(run *rewindRun) bool {
		isRepeatedOrUndone := bytes.Equal(run.Prefix, prefix) && (run.TargetEpoch == uint64(target) || run.ComparedEpoch == uint64(target))
		return isRepeatedOrUndone && run.findLastPartialEpoch(runs) == base.MaxEpoch
	})
}
