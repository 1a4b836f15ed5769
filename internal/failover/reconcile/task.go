package reconcile

import (
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// initialIndex is the index of the empty state with which every shard starts.
const initialIndex = 1

// errMissingStore is the cause of a PartialShardError without damage.
var errMissingStore = errors.New("these stores have later entries, but not the keys that decide what they wrote; add the other disks")

// errUnreadableEnd is the cause of a PartialShardError if the readable disks seem to be a majority, but one is an old copy.
var errUnreadableEnd = errors.New("a store whose applied state does not open may have later entries")

// ErrCommitUnproven is the cause of a PartialShardError for entries that the missing voters may have overwritten. They may
// then have rejected the retry of such an entry.
var ErrCommitUnproven = errors.New("these stores lack a majority of the voters, and do not show that the last entries committed; " +
	"add the other disks")

// stepKind is a way in which one store can advance a shardTask. A task always takes the first kind that a store offers.
type stepKind uint8

const (
	// replayEntries exports the next entries one by one. The store's keys decide what each one wrote.
	replayEntries stepKind = iota
	// copyEntries keeps the next entries in memory, so that another store can replay them.
	copyEntries
	// copyEarlierEntries does the same for the entries through the cursor that such a store lacks.
	copyEarlierEntries
	// mergeByHistory exports the difference to the store's keys as one transaction. Its history names the deleted keys.
	mergeByHistory
	// mergeByComparison finds the deleted keys by a comparison with the promoted shard instead.
	mergeByComparison
	// listKeys and listEntries export what remains as unproven: the store's newer keys, and its later entries.
	listKeys
	listEntries
	stepKindCount
)

// step is an attempt of a task, at the state that its indexes identify. No step is repeated.
type step struct {
	kind             stepKind
	log              *storedLog
	start, copiedEnd base.LogIndex
	// firstIndex is that of log for listEntries, which raises it past a damaged archive.
	firstIndex base.LogIndex
	// laggingLog is the one for which the step copies or uses shardTask.earlier, or nil.
	laggingLog *storedLog
}

// shardTask exports one shard. Its cursor moves along the best log without a gap: an exported value includes the effect
// of each earlier transaction on its key, so a transaction after a gap would restore the missing ones in part.
type shardTask struct {
	shard base.ShardID
	// generation is the one that the promotion has ended.
	generation base.Generation
	promoted   PromotedShards
	emit       func(*Write) error
	// logs are ranked, the best first.
	logs []*storedLog
	// retained is the promoted log. It is zero if no replica survived.
	retained lineage.ReplicaLog
	// branch, unless it is zero, is the last entry that the best log is known to share with retained, whose later committed
	// entries a forced recovery has dropped.
	branch raft.EntryID
	// removedVersion is the last one that a consistent promotion removed, or zero.
	removedVersion base.Version
	// firstVersion is the element of failover.ListFirstVersions.
	firstVersion base.Version
	// listsRejections is set if the export of the previous promotion may still need the dropped rejections.
	listsRejections bool
	// period covers the written keys.
	period writePeriod
	// resumedAt is Write.ResumedAt.
	resumedAt base.Version
	// historyHasConditions is set if the cluster had version.V4 at the promotion.
	historyHasConditions bool
	// isCovered is the result of coversEveryMajority.
	isCovered bool

	// cursor is the last entry that is retained or exported.
	cursor raft.ImageMeta
	// diverged is the end of retained that is not known to be in the best log.
	diverged []raft.Entry
	// copied are the entries after cursor that copyEntries has read.
	copied []raft.Entry
	// earlier are the entries after the sharedIndex of laggingLog, through cursor, that copyEarlierEntries has read.
	earlier    []raft.Entry
	laggingLog *storedLog
	// pending has the entries through cursor that wait for the rest of their transaction, or is nil.
	pending *pendingTransaction
	// mergedIndex is that of the last entry in a merged transaction, or zero.
	mergedIndex base.LogIndex
	// commitIndex is the highest in any store.
	commitIndex base.LogIndex
	// next is the step to run. Its log is nil once the task has ended.
	next     step
	attempts []step
	// failures are those of the steps since cursor last moved.
	failures []error
	// partial is set once no store can prove the entry after cursor. All later writes are unproven.
	partial *PartialShardError
	// completeEpoch, unless it is zero, is one below which the promoted log has every committed entry.
	completeEpoch base.Epoch
	// mayHaveDroppedEntries is set if the promotion has dropped or removed an entry, or its report lists the shard.
	mayHaveDroppedEntries bool
	commits               commitPage
	records               finalRecords
	// outputError ends the export.
	outputError error

	// lastTransaction is the version of the last exported transaction, or zero.
	lastTransaction base.Version
	writeCount      int
	// hasCommittedWrite is set if a store knew that an exported write had committed.
	hasCommittedWrite bool
}

// findStart sets the cursor, and reports whether the shard has anything to export.
func (t *shardTask) findStart() bool {
	if len(t.logs) == 0 {
		return false
	}
	t.findBranch()
	// The leader of a later term had every entry that had committed. No other one has committed since, if an entry of that
	// term has, or if no voter has seen one commit.
	last := t.logs[0].GetLastID()
	isSuperseded := t.retained.Committed.Term > last.Term || t.isCovered && t.retained.GetLastID().Term > last.Term
	if t.isRetained(last) || isSuperseded && t.isRetained(t.logs[0].Committed.EntryID) {
		return false
	}
	for _, log := range t.logs {
		t.commitIndex = max(t.commitIndex, log.Committed.Index)
	}
	t.cursor, t.diverged = t.retained.Committed, t.retained.Tail
	if t.branch.Index != 0 {
		t.cursor, t.diverged = raft.ImageMeta{EntryID: t.branch}, nil
	}
	t.cursor.Index = max(t.cursor.Index, initialIndex)
	for index := range findSharedEntries(t.logs).countSharedEntries(t.diverged) {
		t.advanceCursor(&t.retained.Tail[index])
	}
	t.chooseStep()
	return true
}

// markUnreadableEnd sets t.partial if end, the last entry that is retained or exported, is behind one of unreadableEnds.
// The commit index of such a replica is only a lower bound, so any of its entries may have been acknowledged.
// Summary.UncoveredShards already names a shard without t.isCovered.
func (t *shardTask) markUnreadableEnd(end raft.EntryID, unreadableEnds []raft.EntryID) {
	commitIndex := max(t.commitIndex, t.retained.Committed.Index, initialIndex)
	isLater := func(other raft.EntryID) bool { return other.Index > commitIndex && end.IsBehind(other) }
	if t.partial == nil && t.isCovered && slices.ContainsFunc(unreadableEnds, isLater) {
		t.partial = &PartialShardError{t.shard, computeVersion(end), errUnreadableEnd}
	}
}

// isUnavailable reports whether the shard has yet to continue from some log. Its export cannot know that starting point.
func (t *shardTask) isUnavailable() bool { return t.retained.ID == 0 }

// isRetained reports whether the promoted log has the entry id of a log from before the promotion.
func (t *shardTask) isRetained(id raft.EntryID) bool {
	if t.branch.Index != 0 {
		return id.Index <= t.branch.Index
	}
	return id.Index <= t.retained.Committed.Index || t.retained.HoldsEntry(id)
}

func (t *shardTask) advanceCursor(entry *raft.Entry) {
	t.cursor.Advance(entry)
	t.trimDiverged()
	t.copied = t.copied[min(len(t.copied), 1):]
}

// trimDiverged removes the entries that the cursor proves to be in the best log.
func (t *shardTask) trimDiverged() {
	if len(t.diverged) > 0 && t.cursor.Term <= t.retained.GetLastID().Term {
		t.diverged = t.diverged[knownTerms{t.cursor.Term: t.cursor.Index}.countSharedEntries(t.diverged):]
	}
}

func (t *shardTask) getCopiedEnd() base.LogIndex {
	return t.cursor.Index + base.LogIndex(len(t.copied))
}

func (t *shardTask) isPossible(kind stepKind, log *storedLog) bool {
	switch kind {
	case replayEntries:
		reachesCursor := log.GetLastID().Index >= t.cursor.Index || log == t.laggingLog
		return log.hasData() && (log.holdsIndex(t.cursor.Index+1) || len(t.copied) > 0 && reachesCursor)
	case copyEarlierEntries:
		return len(t.copied) > 0 && t.findLaggingLog(log) != nil
	case copyEntries:
		return log.holdsIndex(t.getCopiedEnd() + 1)
	case listEntries:
		return t.findLastListedIndex(log) > max(t.cursor.Index, log.firstIndex-1)
	default:
		return log.hasData() && log.appliedIndex > t.cursor.Index && (kind == listKeys || t.partial == nil)
	}
}

// findLaggingLog returns the next log with data that the entries of source can extend to the cursor, or nil.
func (t *shardTask) findLaggingLog(source *storedLog) *storedLog {
	for _, log := range t.logs {
		hasGap := log.hasData() && log.sharedIndex < t.cursor.Index
		if hasGap && source.holdsIndex(log.sharedIndex+1) && source.holdsIndex(t.cursor.Index) &&
			!slices.Contains(t.attempts, step{copyEarlierEntries, source, t.cursor.Index, t.getCopiedEnd(), 0, log}) {
			return log
		}
	}
	return nil
}

func (t *shardTask) makeStep(kind stepKind, log *storedLog) step {
	next := step{kind: kind, log: log, start: t.cursor.Index, copiedEnd: t.getCopiedEnd()}
	switch {
	case kind == copyEarlierEntries:
		next.laggingLog = t.findLaggingLog(log)
	case kind == replayEntries && log == t.laggingLog:
		next.laggingLog = log
	case kind == listEntries:
		next.firstIndex = log.firstIndex
	}
	return next
}

// findLastListedIndex returns the last entry of log for listEntries. An entry after log.sharedIndex may have been
// acknowledged, so it is listed unless some store has the entry of the best log at its index.
func (t *shardTask) findLastListedIndex(log *storedLog) base.LogIndex {
	if log.GetLastID().Term < t.cursor.Term {
		return log.sharedIndex
	}
	lastIndex := min(log.GetLastID().Index, t.logs[0].sharedIndex)
	for _, other := range t.logs {
		if firstIndex := max(other.firstIndex, log.sharedIndex+1, t.cursor.Index+1); other.holdsIndex(firstIndex) {
			lastIndex = min(lastIndex, firstIndex-1)
		}
	}
	return max(lastIndex, log.sharedIndex)
}

// chooseStep sets t.next, and t.partial if that step proves nothing.
func (t *shardTask) chooseStep() {
	t.next = step{}
	if t.cursor.Index >= t.logs[0].sharedIndex {
		t.attempts, t.copied = nil, nil
		return
	}
	for kind := range stepKindCount {
		logs := t.logs
		if kind == listKeys && t.partial == nil {
			t.partial = &PartialShardError{t.shard, computeVersion(t.cursor.EntryID), errMissingStore}
			if len(t.failures) > 0 {
				t.partial.Cause = errors.Join(t.failures...)
			}
		} else if kind == listEntries { // This step skips the entries before its log.
			logs = slices.SortedStableFunc(slices.Values(logs), func(a, b *storedLog) int { return int(a.firstIndex - b.firstIndex) })
		}
		for _, log := range logs {
			if next := t.makeStep(kind, log); t.isPossible(kind, log) && !slices.Contains(t.attempts, next) {
				t.next = next
				return
			}
		}
	}
}

// runTasks opens one store at a time, and runs the next steps of all tasks that need it.
func runTasks(tasks []*shardTask, sources []offline.Source) error {
	for hasRun := true; hasRun; {
		hasRun = false
		for index, source := range sources {
			isDue := func(task *shardTask) bool { return task.next.log != nil && task.next.log.sourceIndex == index }
			if !slices.ContainsFunc(tasks, isDue) {
				continue
			}
			hasRun = true
			err := offline.VisitStore(source, func(store *offline.Store) (err error) {
				for i := 0; i < len(tasks) && err == nil; i++ {
					if isDue(tasks[i]) {
						err = tasks[i].runSteps(store, source.Name)
					}
				}
				return err
			})
			if err != nil {
				return fmt.Errorf("store %s: %w", source.Name, err)
			}
		}
	}
	return nil
}

// openReplica is a task with the store of its next step.
type openReplica struct {
	*shardTask
	log   *storedLog
	group *raft.Group
	// state keeps its changes in memory.
	state *kv.Store
}

// runSteps runs the task for as long as it needs store. The failure of a step is no error, because another may replace it.
func (t *shardTask) runSteps(store *offline.Store, storeName string) error {
	group, err := store.LoadGroup(t.shard)
	if group == nil || group.GetLastID() != t.next.log.GetLastID() {
		return errors.Join(fmt.Errorf("shard=%d has changed during the export", t.shard), err)
	}
	for replica := (openReplica{t, t.next.log, group, store.State}); t.next.log == replica.log && t.outputError == nil; t.chooseStep() {
		err := replica.runStep(t.next.kind)
		if t.cursor.Index != t.next.start {
			t.attempts, t.failures, t.earlier, t.laggingLog = nil, nil, nil, nil
		}
		t.attempts = append(t.attempts, t.next)
		if err != nil {
			t.failures = append(t.failures, fmt.Errorf("store %s: %w", storeName, err))
		}
	}
	if t.next.log == nil && t.pending != nil && t.outputError == nil {
		return t.finishPending()
	}
	return t.outputError
}

func (r openReplica) runStep(kind stepKind) error {
	switch kind {
	case replayEntries:
		defer r.captureRecords()
		return r.replayEntries()
	case copyEntries:
		return r.copyEntries()
	case copyEarlierEntries:
		return r.copyEarlierEntries()
	case listEntries:
		return r.listEntries()
	default:
		defer r.captureRecords()
		return r.exportKeys(kind)
	}
}

// getDivergedVersions returns the range of the retained entries that the best log may lack, or zeros if that has no command.
func (t *shardTask) getDivergedVersions() (first, last base.Version) {
	if t.branch.Index != 0 {
		last = computeVersion(t.retained.GetLastID())
		if first = computeVersion(t.branch) + 1; first > last { // See errBranchUnknown.
			first = 1
		}
		return first, last
	}
	if !slices.ContainsFunc(t.diverged, func(entry raft.Entry) bool { return entry.Kind == raft.EntryNormal }) {
		return 0, 0
	}
	return computeVersion(t.diverged[0].GetID()), computeVersion(t.retained.GetLastID())
}

// computePosition returns the Write.Transaction of the writes that end with the entry id. A shard skips a position that
// it has passed, so a dropped entry must follow t.removedVersion even if the promoted log ends in a later term. Such an
// entry gets a position in that term, in which the best log has no entry.
func (t *shardTask) computePosition(id raft.EntryID) base.Version {
	if t.branch.Index != 0 {
		return max(computeVersion(id), computeVersion(t.retained.GetLastID())+base.Version(id.Index-t.branch.Index))
	}
	if t.removedVersion != 0 && id.Term < t.retained.GetLastID().Term && !t.isRetained(id) {
		return t.removedVersion + base.Version(id.Index-t.retained.Committed.Index)
	}
	return computeVersion(id)
}

// emitWrite completes write, whose transaction ends with the entry id, and passes it to the output.
func (t *shardTask) emitWrite(write Write, id raft.EntryID) error {
	write.Transaction = t.computePosition(id)
	return t.emitPositionedWrite(write)
}

// emitPositionedWrite is emitWrite for a write that has its Transaction.
func (t *shardTask) emitPositionedWrite(write Write) error {
	if write.Shard, write.IsUnproven = t.shard, write.IsUnproven || t.partial != nil || t.isUnavailable(); !write.Rules.Part.IsSet() {
		t.lastTransaction = write.Transaction
	}
	write.FollowsRestore = !t.isUnavailable() && write.Transaction >= t.firstVersion
	write.ResumedAt = t.resumedAt
	if write.Transaction > t.removedVersion {
		write.After = t.removedVersion
	}
	write.Rules.FirstDiverged, write.Rules.LastDiverged = t.getDivergedVersions()
	if len(write.Key) > 0 && !write.IsCondition {
		t.writeCount++
		t.period.addTime(write.Time)
		t.hasCommittedWrite = t.hasCommittedWrite || write.Committed
	}
	t.outputError = t.emit(&write)
	return t.outputError
}

func computeVersion(id raft.EntryID) base.Version { return base.ComputeVersion(id.Term, id.Index) }
