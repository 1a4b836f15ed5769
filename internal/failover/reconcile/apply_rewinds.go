package reconcile

import (
	"fmt"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/reapplier"
)

// rewindCommit is the attempt to install the members of one droppedRewind.
type rewindCommit struct {
	jobs *reapplier.JobGroup
	// handlers take the results of staged, to which they are parallel.
	staged   []*reapplier.StagedJob
	handlers []resultHandler
	// isRefused is set once any member is known not to return.
	isRefused bool
	// postponedReason, unless it is empty, says why only a later run can decide.
	postponedReason Reason
	// installedShards have installed their member in this attempt.
	installedShards map[base.ShardID]bool
}

func newRewindCommit(leaders *reapplier.Reapplier) *rewindCommit {
	return &rewindCommit{jobs: leaders.NewJobGroup(), installedShards: map[base.ShardID]bool{}}
}

// stageMember sends the parts of t. finishCommit calls handle, unless the member of another shard has a conflict.
func (c *rewindCommit) stageMember(w *applyWindow, group *shardGroup, t *Transaction, handle resultHandler) error {
	writer, err := w.stageJob(group, t)
	job := &reapplier.StagedJob{Shard: t.Shard, Writer: writer}
	c.jobs.AddJob(job)
	c.staged, c.handlers, w.stagedJobs = append(c.staged, job), append(c.handlers, convertJobResult(handle)), c.jobs
	return err
}

// finishCommit installs the staged members, or none of them.
func (c *rewindCommit) finishCommit(w *applyWindow) error {
	err := w.sendCommands()
	if w.stagedJobs = nil; err != nil {
		return err
	}
	if c.isRefused {
		return c.jobs.AbortJobs()
	}
	rejected, err := c.jobs.CommitJobs()
	if c.isRefused = rejected != nil; err != nil {
		return err
	}
	for index, job := range c.staged {
		if rejected != nil && job != rejected {
			continue
		}
		if err := c.handlers[index](job.Result); err != nil {
			return fmt.Errorf("shard=%d: %w", job.Shard, err)
		}
		c.installedShards[job.Shard] = rejected == nil
	}
	return nil
}

// refuseWithheldMember takes the reason why a member cannot return in this run.
func (c *rewindCommit) refuseWithheldMember(reason Reason) {
	if c.isRefused = true; reason == ReasonLaterPromotion || reason == ReasonExportOutdated {
		c.postponedReason = reason
	}
}

// memberCache keeps the members of one rewind from the pass of the segment before it, which does not change them.
type memberCache struct {
	// members is nil once size exceeds maxWindowSize.
	members []*Transaction
	size    int
}

func (c *memberCache) addMember(t *Transaction) {
	const transactionOverhead = 1 << 10
	c.members, c.size = append(c.members, t), c.size+transactionOverhead+t.EstimateResidentSize()
	if c.size > maxWindowSize || t.Pieces != nil { // The pieces may refer to other transactions in memory.
		c.members, c.size = nil, maxWindowSize+1
	}
}

// takeSequence empties c, and returns a sequence that has the members in their order. That is all if they did not fit.
func (c *memberCache) takeSequence(all TransactionSequence) TransactionSequence {
	taken := *c
	if *c = (memberCache{}); taken.size > maxWindowSize {
		return all
	}
	return func(yield func(*Transaction, error) bool) {
		for _, member := range taken.members {
			if !yield(member, nil) {
				return
			}
		}
	}
}

// decideRewind follows the segment before a rewind. It installs the members, or else leaves them to the next segment as conflicts.
func (r *applyRun) decideRewind(transactions TransactionSequence) error {
	if err := r.rewinds.refreshInstallations(r.segment, r.window.reapplier, listAvailableShards(r.promoted.affectedShards)); err != nil {
		return err
	}
	rewind, commit := r.rewinds[r.segment], newRewindCommit(r.window.reapplier)
	r.commits[rewind], commit.isRefused = commit, !rewind.isComplete()
	if r.postponedReason != "" {
		return nil
	}
	for t, err := range transactions {
		if err == nil && t.CompleteEpoch == 0 && !t.Part.IsSet() && r.rewinds.findRewind(t.Shard, t.Version) == rewind && !rewind.installedShards[t.Shard] {
			rewind.completeMarkers(t)
			err = r.validateMember(commit, t, rewind.membersByShard[t.Shard])
		}
		if err != nil {
			return err
		}
	}
	err := commit.finishCommit(r.window)
	r.postponedReason = commit.postponedReason
	return err
}

// validateMember stages t. In a dry run, or if its shard has decided it before, it only asks for the result. A shard decides
// transactions in the order of their versions, so t takes the position before member.deferred.
func (r *applyRun) validateMember(commit *rewindCommit, t *Transaction, member *rewindMember) error {
	w, outline := r.window, r.outlines[t.Shard]
	group := outline.getGroup()
	canPrecede, err := member.canPrecedeDeferred(t, max(group.lastVersion, outline.progress.Position))
	if err != nil {
		return err
	}
	position := t.Version
	if first := member.deferred.firstSingle; first != nil {
		position, t.Previous, t.After = first.Version-1, first.Previous, first.After
	}
	if w.setRules(t, outline); t.withheldReason != "" || t.IsRefused || !canPrecede {
		commit.refuseWithheldMember(t.withheldReason)
	}
	if t.IsTentative = true; commit.isRefused {
		return nil
	}
	if !w.isDryRun && t.Version > outline.progress.Position {
		t.limitVersions(position)
		return commit.stageMember(w, group, t, w.orderTransaction(group, t, func(result command.Result) error {
			if result.Status == command.StatusApplied {
				w.summary.countTransaction(result)
				group.decidedVersion = position
			}
			return nil
		}))
	}
	keysBefore := maps.Clone(group.previewedKeys)
	defer func() { group.previewedKeys = keysBefore }()
	t.IsDryRun = true
	return w.queueTransaction(group, t, func(result command.Result) error {
		conflict, err := group.conflicts.describeConflict(t, result)
		commit.isRefused = commit.isRefused || conflict != nil
		return err
	})
}

// followRewinds gives t, which is in the current segment, the consequences of the earlier decideRewind calls. It reports whether
// t needs no further command.
func (r *applyRun) followRewinds(t *Transaction) (isInstalled bool) {
	if r.postponedReason != "" && t.withheldReason != ReasonShardUnavailable {
		t.withheldReason, t.After, t.WithheldStatus = r.postponedReason, 0, 0
	}
	t.FollowsRefusedRewind = slices.ContainsFunc(r.rewinds[:r.segment], func(earlier *droppedRewind) bool { return r.commits[earlier].isRefused })
	rewind := r.rewinds.findRewind(t.Shard, t.Version)
	if rewind == nil || t.Part.IsSet() {
		return false
	}
	commit, member := r.commits[rewind], rewind.membersByShard[t.Shard]
	// The shard has t from a lower position. A rejection without requests passes that of t, and changes nothing else.
	isDeferring := member.deferred.keys != nil && !member.isMerged && t.Version > r.outlines[t.Shard].progress.Position
	if isDeferring && (commit.installedShards[t.Shard] || rewind.installedShards[t.Shard]) {
		header := command.Reapplication{Version: t.Version}
		header.Generation, header.Previous, header.After, header.Epoch, header.IsRejection = t.Generation, t.Previous, t.After, t.Epoch, true
		*t = Transaction{Shard: t.Shard, Reapplication: header, IsRemoved: t.IsRemoved, withheldReason: t.withheldReason}
		return false
	} else if commit.installedShards[t.Shard] {
		return true
	}
	rewind.completeMarkers(t)
	t.isRefusedMember = commit.isRefused && !rewind.installedShards[t.Shard]
	return false
}
