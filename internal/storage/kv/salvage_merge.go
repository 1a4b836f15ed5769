package kv

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// ErrSurveyOutdated reports a replica that has applied entries since its Survey.
var ErrSurveyOutdated = errors.New("a replica has changed since its survey")

// ReplicaReader calls the methods of an Image of one replica's current state.
type ReplicaReader interface {
	ReadExcerpt(ranges recordloss.Loss) (*Excerpt, error)
	ListChangedKeys(lagging LaggingState) (recordloss.Loss, error)
}

// SalvageSource is a replica from which a salvage reads.
type SalvageSource struct {
	*Survey
	ReplicaReader
	// IsAdvancing is set if the replica will apply the whole log. Only EstimateLoss accepts such a source.
	IsAdvancing bool
	// DescendantTerm is what FindDescendantTerm of an earlier survey of the target has returned for the applied entry.
	DescendantTerm base.Term
	// unusable has the records that the replica cannot supply.
	unusable recordloss.Loss
}

// merger combines the replicas of a shard into the state that one of them, the target, will have after its entries.
//
// A record of another replica is valid only at that replica's applied index. So the merger starts with the replica that
// is furthest behind, and applies the log to a partialState. At the index of each further replica, it takes the records
// that are still unknown from that one. What is unknown in the end is the loss.
type merger struct {
	target *SalvageSource
	// linked have the target's applied entry, and so all entries between their state and its state. They are sorted by
	// getIndex, and include the target. The logs of lagging end before that entry.
	linked, lagging []*SalvageSource
	// isEstimate omits the values that no command reads.
	isEstimate bool
	// confirmed is the Loss of the plan at which MergeReplicas ends, if there is one.
	confirmed recordloss.Loss

	state  *partialState
	batch  *Batch
	handle *shardHandle
	// lastCommandIndex is that of the last normal entry, or zero.
	lastCommandIndex base.LogIndex
	// lastReleaseIndex is that of the last entry that can end a hold between reapplied parts, or zero.
	lastReleaseIndex base.LogIndex
	// reversalIndexes is listReversalIndexes of all entries.
	reversalIndexes []base.LogIndex
	// mayExpire has the keys to which a replayed command may have given a deadline.
	mayExpire map[string]bool
	// undecidedRequests fail the retries of the commands with an unknown outcome.
	undecidedRequests []command.RequestRecord
	// omissions has recordloss.UndoRange and the recordloss.KindUnwritten ranges of the Loss.
	omissions recordloss.Loss
	steps     stepReplay
}

// EstimateLoss returns the Loss that MergeReplicas would find after a plan that is proposed now. sources include target.
func EstimateLoss(target *SalvageSource, sources []*SalvageSource) (recordloss.Loss, error) {
	m := &merger{target: target, isEstimate: true}
	if err := m.mergeSources(sources, target.Entries); err != nil {
		return nil, err
	}
	deleted, err := m.listUnreadableDeletes()
	m.state.unknown = recordloss.Merge(m.state.unknown, deleted)
	return m.computeLoss(), err
}

// listUnreadableDeletes returns the records that an advancing target will delete within a damaged range before the merge.
// A survey cannot tell them from the unreadable records of that range.
func (m *merger) listUnreadableDeletes() (recordloss.Loss, error) {
	if !m.target.IsAdvancing {
		return nil, nil
	}
	written := recordloss.Merge(m.state.written).Intersect(m.target.DamagedRanges)
	records, err := m.state.listRecords(written)
	var existing recordloss.Loss
	for _, record := range records {
		existing = append(existing, recordloss.MakeSingleKeyRange(record.Key))
	}
	return written.Subtract(recordloss.Merge(existing)), err
}

// MergeReplicas returns the patch that takes target past the SalvagePlan at planIndex, which is among its entries.
// sources include target, and none of them IsAdvancing.
func MergeReplicas(target *SalvageSource, sources []*SalvageSource, planIndex base.LogIndex) (*SalvagePatch, error) {
	m := &merger{target: target}
	pending := target.Entries[:planIndex-target.GetApplied().Index]
	if len(pending) > 0 {
		plan, _ := FindSalvagePlan(&pending[len(pending)-1])
		m.confirmed = plan.Loss
	}
	if err := m.mergeSources(sources, pending); err != nil {
		return nil, err
	}
	patch := &SalvagePatch{Base: target.GetApplied(), Loss: m.computeLoss(), unreadable: target.Unreadable}
	if err := m.dropUnknownRecords(patch.Loss); err != nil {
		return nil, err
	}
	if err := errors.Join(m.summarizeTransactions(), m.recordLostProgress(patch.Loss, pending)); err != nil {
		return nil, err
	}
	patch.replaced, patch.result = recordloss.Merge(target.Unreadable, m.state.written), m.handle.shardRecord
	patch.result.HistoryStart = target.record.HistoryStart
	var err error
	patch.records, err = m.state.listRecords(patch.replaced)
	return patch, err
}

// getIndex returns the index at which the records of source count. Advancing replicas will all stop at the plan.
func (m *merger) getIndex(source *SalvageSource) base.LogIndex {
	if source.IsAdvancing {
		return m.target.GetApplied().Index
	}
	return source.GetApplied().Index
}

// mergeSources ends with the state after pending, which follow the target's applied entry.
func (m *merger) mergeSources(sources []*SalvageSource, pending []raft.Entry) error {
	applied := m.target.GetApplied()
	for _, source := range sources {
		source.unusable = source.Unreadable.Subtract(source.Readable)
		if source.IsAdvancing || source.HasEntry(applied) {
			m.linked = append(m.linked, source)
		} else if source.GetApplied().Index < applied.Index {
			m.lagging = append(m.lagging, source)
		}
	}
	slices.SortStableFunc(m.linked, func(a, b *SalvageSource) int { return cmp.Compare(m.getIndex(a), m.getIndex(b)) })
	if err := m.openState(); err != nil {
		return err
	}
	entries := slices.Concat(m.linked[0].Entries[:applied.Index-m.getIndex(m.linked[0])], pending)
	m.reversalIndexes = listReversalIndexes(entries)
	for index := range entries {
		if entries[index].Kind == raft.EntryNormal {
			m.lastCommandIndex = entries[index].Index
		}
		isPromotion := index > 0 && countPromotions(entries[index].Term) != countPromotions(entries[index-1].Term)
		if isPromotion || entries[index].Kind == raft.EntryNormal && command.IsReapplication(entries[index].Data) {
			m.lastReleaseIndex = entries[index].Index
		}
	}
	for _, source := range m.linked {
		count := len(entries) - len(pending) - int(applied.Index-m.getIndex(source))
		if err := m.replayEntries(entries[:count]); err != nil {
			return err
		}
		entries = entries[count:]
		m.adoptRecord(source)
		if err := m.loadUnknownRecords(source, source.unusable, entries); err != nil {
			return err
		}
	}
	m.adoptRecord(m.target)
	for _, source := range m.lagging {
		if err := m.loadUnchangedKeys(source, pending); err != nil {
			return err
		}
	}
	// The target has the results of the entries so far.
	m.state.written, m.undecidedRequests = nil, nil
	if err := m.replayEntries(pending); err != nil {
		return err
	}
	return m.endUnfinishedWork()
}

func (m *merger) openState() error {
	m.state = &partialState{Engine: engine.NewOverlayEngine(nil, ListEngineKinds()), isKnownByKey: map[string]bool{}}
	store, err := Open(m.state, Options{DeduplicationWindow: time.Duration(m.target.windowSeconds) * time.Second})
	if err != nil {
		return err
	}
	m.batch, m.handle = store.NewBatch(), store.getHandle(0)
	m.mayExpire, m.steps.keysByAttempt = map[string]bool{}, map[transaction.AttemptID]partKeys{}
	m.adoptRecord(m.linked[0])
	m.state.unknown = m.listPossibleRecords()
	return nil
}

// listPossibleRecords returns the ranges in which the shard can have records, according to its clock.
func (m *merger) listPossibleRecords() recordloss.Loss {
	period := m.handle.clock.period
	return recordloss.Merge(recordloss.AllUserKeys, recordloss.AllHiddenRecords, recordloss.Loss{
		recordloss.MakePrefixRange(recordloss.MakeRequestKey(schema.ReapplicationPeriod, nil)),
		{Start: recordloss.MakeRequestKey(period+1-periodCount, nil), End: recordloss.MakeRequestKey(period+1, nil)},
	})
}

func (m *merger) adoptRecord(source *SalvageSource) {
	m.handle.shardRecord = shardRecord{exists: true, clock: source.record.clock, extensions: source.record.extensions}
	m.handle.transactions = nil
	m.handle.Applied, m.handle.HistoryBounds = source.record.Applied, source.record.HistoryBounds
	m.handle.HistoryStart, m.handle.preUndoStart = base.MaxEpoch, 0 // A write then needs no earlier value.
}

// loadUnknownRecords takes from source what the target cannot read and what entries read, except for excluded.
func (m *merger) loadUnknownRecords(source *SalvageSource, excluded recordloss.Loss, entries []raft.Entry) error {
	if len(m.listExecutedJobs(entries)) > 0 || slices.ContainsFunc(entries, hasSteps) { // Only the stored parts tell which keys they read.
		if err := m.loadInputs(source, excluded, entries); err != nil {
			return err
		}
	}
	return m.loadInputs(source, excluded, entries)
}

func (m *merger) loadInputs(source *SalvageSource, excluded recordloss.Loss, entries []raft.Entry) error {
	inputs, err := m.listInputs(entries)
	if err != nil {
		return err
	}
	loaded := recordloss.Merge(inputs, m.target.Unreadable).Intersect(m.state.unknown).Subtract(excluded)
	ranges := loaded
	if m.isEstimate {
		ranges = loaded.Intersect(inputs)
	}
	// A record within a damaged range must not join an adjacent range, because only a get can read it.
	scanned, scanErr := m.readRecords(source, ranges.Subtract(source.Readable))
	single, getErr := m.readRecords(source, ranges.Intersect(source.Readable))
	if err := errors.Join(scanErr, getErr); err != nil {
		return err
	}
	return m.state.loadRecords(loaded, append(scanned, single...))
}

// loadUnchangedKeys takes those keys from a lagging source that have not changed since, according to the history of a
// replica that has applied the same commands as the target.
func (m *merger) loadUnchangedKeys(source *SalvageSource, entries []raft.Entry) error {
	var unchanged recordloss.Loss
	for _, current := range m.linked {
		missing := current.Entries[:m.getIndex(m.target)-m.getIndex(current)]
		changesKeys := func(entry raft.Entry) bool { return entry.Kind == raft.EntryNormal || entry.Kind == raft.EntrySalvage }
		if slices.ContainsFunc(missing, changesKeys) || current.isAboutToLoseHistory() {
			continue
		}
		lagging := source.makeLaggingState()
		if term := source.DescendantTerm; term != 0 && term.GetRecoveryNumber() == current.GetApplied().Term.GetRecoveryNumber() {
			lagging.Ancestor = current.GetApplied() // The history need not prove the descent again.
		}
		changed, err := current.ListChangedKeys(lagging)
		if err != nil {
			return err
		}
		unchanged = recordloss.Merge(unchanged, recordloss.AllUserKeys.Subtract(changed))
	}
	return m.loadUnknownRecords(source, recordloss.Merge(source.unusable, m.state.unknown.Subtract(unchanged)), entries)
}

// isAboutToLoseHistory reports whether the source will drop its history before a merge can read it. A removal does that,
// and so does a write that replaces an unreadable record.
func (s *SalvageSource) isAboutToLoseHistory() bool {
	var decoded command.Command
	return s.IsAdvancing && slices.ContainsFunc(s.Entries, func(entry raft.Entry) bool {
		if NeedsHistory(entry) {
			return true
		}
		if entry.Kind != raft.EntryNormal || command.DecodeCommand(entry.Data, &decoded) != nil {
			return false
		}
		writtenKeys, _ := listAccesses(&decoded)
		if len(decoded.Steps) > 0 {
			writtenKeys = recordloss.AllUserKeys
		}
		return len(recordloss.Merge(writtenKeys).Intersect(s.unusable)) > 0
	})
}

func (m *merger) readRecords(source *SalvageSource, ranges recordloss.Loss) (records []storedItem, err error) {
	err = source.visitRecords(ranges, func(part []storedItem) error {
		records = append(records, part...)
		return nil
	})
	return records, err
}

// visitRecords passes the records in ranges to visit, one Excerpt at a time.
func (s *SalvageSource) visitRecords(ranges recordloss.Loss, visit func([]storedItem) error) error {
	for len(ranges) > 0 {
		count := 0
		for size := 0; count < len(ranges) && size < command.MaxRequestSize/2; count++ {
			size += len(ranges[count : count+1].Encode())
		}
		excerpt, err := s.ReadExcerpt(ranges[:count])
		if err != nil {
			return err
		}
		if excerpt.Applied != s.GetApplied() && !s.IsAdvancing {
			return fmt.Errorf("%w: applied entry=%v, expected %v", ErrSurveyOutdated, excerpt.Applied, s.GetApplied())
		}
		if err := visit(excerpt.records); err != nil {
			return err
		}
		read := engine.KeyRange{End: ranges[count-1].End}
		if excerpt.hasMore && len(excerpt.records) > 0 {
			read.End = engine.MakeSuccessor(excerpt.records[len(excerpt.records)-1].Key)
		}
		ranges = ranges.Subtract(recordloss.Loss{read})
	}
	return nil
}

// maxExactLossCount is the number of ranges above which a loss is listed together with the recovered keys between them.
// Those keys are kept all the same.
const maxExactLossCount = 100

// computeLoss omits tombstones, whose loss only adds conflicts to a reconcile.
func (m *merger) computeLoss() recordloss.Loss {
	changed := recordloss.Merge(m.target.Unreadable, m.state.written)
	loss := changed.Intersect(m.state.unknown).Intersect(m.listPossibleRecords()).Subtract(recordloss.AllTombstones)
	if len(loss) > maxExactLossCount {
		joined := loss.FillSingleKeyGaps()
		if len(m.confirmed) > 0 { // The listing may have had few enough ranges to be exact.
			joined = recordloss.Merge(loss, joined.Intersect(m.confirmed))
		}
		loss = joined
	}
	return recordloss.Merge(loss, m.omissions)
}

// dropUnknownRecords deletes them. It then adds the records that make a retry fail if its command has
// written a lost key, or has an unknown outcome.
func (m *merger) dropUnknownRecords(loss recordloss.Loss) error {
	lostKeys, records := loss.Intersect(recordloss.AllUserKeys), m.undecidedRequests
	if len(m.listRequestSlots(nil).Intersect(m.state.unknown)) > 0 {
		lostKeys = recordloss.AllUserKeys // A lost command.Rewind may have removed any write.
	}
	m.batch.epoch, m.state.isDiverged = m.handle.Applied.Epoch, false
	if len(lostKeys) > 0 {
		records = append(records, command.RequestRecord{Rewind: makeLossRewind(lostKeys, m.batch.epoch)})
	}
	// An incomplete set would hide a delete, or that a client has written a lost key since the promotion.
	if len(lostKeys) > 0 || len(recordloss.AllTombstones.Intersect(m.state.unknown)) > 0 {
		m.state.markWritten(recordloss.AllTombstones, false)
	}
	if err := m.state.loadRecords(m.state.unknown, nil); err != nil {
		return err
	}
	m.disableFilters()
	for _, record := range records {
		existing, freeSlot, err := m.batch.listSlots(m.handle, record.RequestID)
		if err != nil {
			return err
		}
		// importRequests takes the version of the newest Rewind as the start of a running restore.
		if record.Rewind != nil && len(existing) > 0 {
			record.Result.Version = existing[len(existing)-1].Result.Version
		} else if record.Rewind != nil {
			record.Result.Version = base.ComputeVersion(m.handle.Applied.Term, m.handle.Applied.Index)
		}
		m.batch.storeSlot(m.handle, freeSlot, &record)
		m.handle.lastChangeEpoch = m.batch.epoch // An incremental backup reads no request ID of a later epoch.
		if err := m.batch.Commit(); err != nil {
			return err
		}
	}
	m.state.foldChanges()
	return nil
}
