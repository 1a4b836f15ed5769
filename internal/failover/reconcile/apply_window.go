package reconcile

import (
	"cmp"
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/reapplier"
)

// maxWindowSize bounds the commands in memory, except for the last one. Each key and request ID counts for
// itemOverhead more than its bytes.
const (
	maxWindowSize = 32 << 20
	itemOverhead  = 256
)

// ErrCommandsLost ends a run whose earlier commands a shard no longer has.
var ErrCommandsLost = reapplier.ErrCommandsLost

// applyWindow collects the commands of consecutive transactions, and sends them together.
type applyWindow struct {
	reapplier *reapplier.Reapplier
	summary   *ApplySummary
	isDryRun  bool
	// mayPrecedeEarlierExport is set if that of the promotion before the last can still add request IDs to the epochs of this run.
	mayPrecedeEarlierExport bool
	// removalPath is where the last promotion stored the writes that it removed.
	removalPath string
	// reportProgress, unless it is nil, follows each window.
	reportProgress func()
	// stagedJobs, unless it is nil, await their commit.
	stagedJobs *reapplier.JobGroup

	groups []*shardGroup
	size   int
}

// shardGroup is the part of one shard in an applyWindow. The fields after handlers also cover the earlier windows.
type shardGroup struct {
	queue reapplier.Queue
	// handlers is parallel to queue.Commands.
	handlers []resultHandler
	outline  *exportOutline
	// lastVersion is that of the latest transaction, and removalVersion that of the last removed one if this run has it.
	lastVersion, removalVersion base.Version
	// decidedVersion is that of the latest transaction that the shard was asked to decide.
	decidedVersion base.Version
	conflicts      earlierConflicts
	// previewedKeys is used only by a dry run.
	previewedKeys previewedKeys
	timeline      epochTimeline
	// revertMembers wait for the end of their revertRange.
	revertMembers []*Transaction
}

type resultHandler func(command.Result) error

// getGroup returns the same value for as long as the run sends commands to the shard.
func (o *exportOutline) getGroup() *shardGroup {
	if o.group == nil {
		o.group = &shardGroup{queue: reapplier.Queue{Shard: o.shard}, outline: o, previewedKeys: previewedKeys{}}
	}
	return o.group
}

func (w *applyWindow) makeRemovalError() error {
	return fmt.Errorf("%w: %s; if that file is lost, run 'twinkv dr reconcile removed'", ErrRemovalFirst, w.removalPath)
}

// addTransaction modifies and keeps t.
func (w *applyWindow) addTransaction(t *Transaction, outline *exportOutline) error {
	switch {
	case t.IsRejection && (t.isRetained || t.withheldReason != ""):
		return nil
	case t.isRetained:
		w.summary.SkippedCount++
		return nil
	case t.withheldReason == ReasonShardUnavailable: // It has no leader to ask.
		return w.summary.addResult(t, command.Result{}, &earlierConflicts{})
	}
	group := outline.getGroup()
	w.setRules(t, outline)
	if end := outline.findRevertEnd(t); end != 0 {
		return w.addRevertMember(group, t, end)
	}
	return w.queueTransaction(group, t, func(result command.Result) error { return w.summary.addResult(t, result, &group.conflicts) })
}

// setRules completes the header of t, which is the next transaction of its shard. Another copy of t may follow.
func (w *applyWindow) setRules(t *Transaction, outline *exportOutline) {
	group := outline.getGroup()
	if outline.reviseWithheldReason(t); outline.reverts.hasRevertEnd {
		group.timeline.isInexact = group.timeline.isInexact || w.mayPrecedeEarlierExport || outline.hasParts
		t.Reverted = group.timeline.addTransaction(t)
	}
	if t.After == group.lastVersion {
		group.removalVersion = group.lastVersion
	}
	if w.isDryRun && t.After == group.removalVersion { // A dry run passes no position.
		t.After = 0
	}
	// The dry run of a withheld transaction tells whether an earlier run has applied it.
	group.lastVersion, t.IsDryRun = t.Version, w.isDryRun || t.withheldReason != "" && t.WithheldStatus == 0
	outline.reverts.setRules(t)
}

// orderTransaction makes t follow the earlier decisions of the run. The result is handle for a shard that has those.
func (w *applyWindow) orderTransaction(group *shardGroup, t *Transaction, handle resultHandler) resultHandler {
	removedVersion := t.After
	checkResult := func(result command.Result) error {
		switch {
		case result.Status != command.StatusOutOfOrder:
			return handle(result)
		case result.Version < removedVersion:
			return w.makeRemovalError()
		default:
			return ErrCommandsLost
		}
	}
	if t.IsDecision() { // A shard that has lost the previous transaction must not pass its position.
		t.After = max(t.After, group.decidedVersion)
	}
	if t.IsDecision() && !t.IsTentative {
		group.decidedVersion = t.Version
	}
	return checkResult
}

// queueTransaction calls handle once the result is known, at the latest in sendCommands.
func (w *applyWindow) queueTransaction(group *shardGroup, t *Transaction, handle resultHandler) error {
	checkResult := w.orderTransaction(group, t, handle)
	switch {
	case t.fitsOneCommand():
		return w.queueReapplication(group, t, t.Reapplication, checkResult)
	case t.IsDryRun:
		return w.queueDryRuns(group, t, checkResult)
	case !t.IsResolution() && t.Version <= group.outline.progress.Position:
		if isErased, err := w.findErasedItem(t); err != nil {
			return err
		} else if !isErased {
			return w.queueDryRuns(group, t, checkResult)
		}
	}
	return w.queueJob(group, t, checkResult)
}

// queueReapplication takes the whole of t, or a part of its dry run.
func (w *applyWindow) queueReapplication(group *shardGroup, t *Transaction, next command.Reapplication, handle resultHandler) error {
	if next.IsDryRun {
		next.Writes = omitValues(next.Writes)
	}
	if w.isDryRun && t.withheldReason == "" {
		group.previewedKeys.markWrites(&next)
	}
	w.size += itemOverhead * (len(next.Writes) + len(next.Requests))
	if next.IsDryRun && next.FirstWriteIndex == 0 { // handle retains the values.
		w.size += t.EstimateResidentSize()
	}
	return w.queueCommand(group, command.AppendReapplication(nil, &next), handle)
}

// queueDryRuns checks each part of a large transaction by itself, which locks no shard.
func (w *applyWindow) queueDryRuns(group *shardGroup, t *Transaction, handle resultHandler) error {
	combined, writeCount := command.Result{Status: command.StatusApplied, Replayed: true}, 0
	return t.visitParts(func(part command.Reapplication, isLast bool) error {
		part.IsDryRun, part.FirstWriteIndex, writeCount = true, writeCount, writeCount+len(part.Writes)
		return w.queueReapplication(group, t, part, func(result command.Result) error {
			isReplayed := combined.Replayed && (result.Replayed || part.CountWrites() == 0 && part.FirstWriteIndex > 0)
			if !isConflict(combined.Status) {
				combined = result
			}
			if combined.Replayed = isReplayed; !isLast {
				return nil
			}
			return handle(combined)
		})
	})
}

// queueJob stages the parts of a large transaction, and commits them. The shard then needs no further command.
func (w *applyWindow) queueJob(group *shardGroup, t *Transaction, handle resultHandler) error {
	writer, err := w.stageJob(group, t)
	if err != nil {
		return err
	}
	return w.queueCommand(group, command.AppendJobCommand(nil, writer.MakeCommit()), convertJobResult(handle))
}

// stageJob queues the begin and the parts of a job for t.
func (w *applyWindow) stageJob(group *shardGroup, t *Transaction) (command.JobWriter, error) {
	header := t.makeHeader()
	writer := command.JobWriter{ID: w.reapplier.MakeJobID()}
	queueStaging := func(next *command.JobCommand) error {
		return w.queueCommand(group, command.AppendJobCommand(nil, next), func(result command.Result) error {
			if result.Status == command.StatusJobUnknown || result.Status == command.StatusOutOfOrder {
				return ErrCommandsLost
			}
			return nil
		})
	}
	begin := &command.JobCommand{Operation: command.JobBegin, ID: writer.ID, Kind: command.JobReapplication, Descriptor: command.AppendReapplication(nil, &header)}
	if err := queueStaging(begin); err != nil {
		return writer, err
	}
	err := t.visitParts(func(part command.Reapplication, _ bool) error {
		contents := command.Reapplication{Version: part.Version, Writes: part.Writes, Requests: part.Requests}
		return queueStaging(writer.MakeStage(command.AppendReapplication(nil, &contents), contents.HasExpiry()))
	})
	return writer, err
}

// convertJobResult returns handle for the outcome of a job.
func convertJobResult(handle resultHandler) resultHandler {
	return func(result command.Result) error {
		// Each poll of a job is a repetition, so the status tells that the transaction was already present.
		switch result.Replayed = result.Status == command.StatusApplicable; result.Status {
		case command.StatusJobUnknown, command.StatusJobMalformed:
			return ErrCommandsLost
		case command.StatusApplicable:
			result.Status = command.StatusApplied
		}
		return handle(result)
	}
}

func (w *applyWindow) queueCommand(group *shardGroup, data []byte, handle resultHandler) error {
	if len(group.handlers) == 0 {
		w.groups = append(w.groups, group)
	}
	group.queue.Commands, group.handlers = append(group.queue.Commands, data), append(group.handlers, handle)
	return w.addSize(itemOverhead + len(data))
}

// queueExecution takes a result of reapplier.NewTransactionQueue, which runs concurrently with all other commands.
func (w *applyWindow) queueExecution(queue *reapplier.Queue, handle resultHandler) error {
	w.groups = append(w.groups, &shardGroup{queue: *queue, handlers: []resultHandler{handle}})
	return w.addSize(itemOverhead + queue.ComputePartSize())
}

func (w *applyWindow) addSize(size int) error {
	if w.size += size; w.size < maxWindowSize {
		return nil
	}
	return w.sendCommands()
}

// sendCommands empties the window.
func (w *applyWindow) sendCommands() error {
	var queues []*reapplier.Queue
	for _, group := range w.groups {
		queues = append(queues, &group.queue)
	}
	err := w.reapplier.RunQueues(queues)
	for _, group := range w.groups {
		err = cmp.Or(err, group.handleResults())
	}
	if err == nil && w.stagedJobs != nil {
		err = w.stagedJobs.RenewJobs()
	}
	if w.reportProgress != nil {
		w.reportProgress()
	}
	w.groups, w.size = nil, 0
	return err
}

func (g *shardGroup) handleResults() error {
	handlers, results := g.handlers, g.queue.Results
	g.handlers, g.queue = nil, reapplier.Queue{Shard: g.queue.Shard}
	for index, result := range results {
		if err := handlers[index](result); err != nil {
			return fmt.Errorf("shard=%d: %w", g.queue.Shard, err)
		}
	}
	return nil
}
