package replicamerge

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/intents"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// Merger combines the replicas of a shard into the state that one of them, the target, will have after its entries.
//
// A record of another replica is valid only at that replica's applied index. So the Merger starts with the replica that
// is furthest behind, and applies the log to a PartialState. At the index of each further replica, it takes the records
// that are still unknown from that one. What is unknown in the end is the loss.
type Merger struct {
	target *Source
	// linked have the target's applied entry, and so all entries between their state and its state. They are sorted by
	// getIndex, and include the target. The logs of lagging end before that entry.
	linked, lagging []*Source
	// isEstimate omits the values that no command reads.
	isEstimate bool
	// confirmed is the Loss of the plan at which the merge ends, if there is one.
	confirmed recordloss.Loss

	state *PartialState
	shard Shard
	// pending has the entries that follow the target's applied one.
	pending []raft.Entry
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
	isUndecided       map[requestIdentity]bool
	// omissions has recordloss.UndoRange and the recordloss.KindUnwritten ranges of the Loss.
	omissions recordloss.Loss
	skipped   skippedFootprint
	// unappliedIntents has those of the prepares that were not applied.
	unappliedIntents map[transaction.AttemptID]*transaction.Intent
}

// Estimate returns the Loss that Merge would find after a plan that is proposed now. It uses up shard, whose engine is state.
// sources include target. skippedIntents are those of the prepares that Merge would skip.
func Estimate(
	state *PartialState, shard Shard, target *Source, sources []*Source,
) (_ recordloss.Loss, skippedIntents []*transaction.Intent, _ error) {
	m := &Merger{state: state, shard: shard, target: target, isEstimate: true}
	if err := m.mergeSources(sources, target.Entries); err != nil {
		return nil, nil, err
	}
	deleted, err := m.listUnreadableDeletes()
	m.state.unknown = recordloss.Merge(m.state.unknown, deleted)
	return m.ComputeLoss(), m.skipped.intents, err
}

// Merge takes the empty shard, whose engine is state, to the state of target after pending. Those are its first entries, through
// the Plan if there is one. sources include target, and none of them IsAdvancing.
func Merge(state *PartialState, shard Shard, target *Source, sources []*Source, pending []raft.Entry) (*Merger, error) {
	m := &Merger{state: state, shard: shard, target: target}
	if len(pending) > 0 {
		plan, _ := FindPlan(&pending[len(pending)-1])
		m.confirmed = plan.Loss
	}
	return m, m.mergeSources(sources, pending)
}

// listUnreadableDeletes returns the records that an advancing target will delete within a damaged range before the merge.
// A survey cannot tell them from the unreadable records of that range.
func (m *Merger) listUnreadableDeletes() (recordloss.Loss, error) {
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

// getIndex returns the index at which the records of source count. Advancing replicas will all stop at the plan.
func (m *Merger) getIndex(source *Source) base.LogIndex {
	if source.IsAdvancing {
		return m.target.GetApplied().Index
	}
	return source.GetApplied().Index
}

// mergeSources ends with the state after pending, which follow the target's applied entry.
func (m *Merger) mergeSources(sources []*Source, pending []raft.Entry) error {
	applied := m.target.GetApplied()
	m.pending = pending
	for _, source := range sources {
		source.unusable = source.Unreadable.Subtract(source.Readable)
		if source.IsAdvancing || source.HasEntry(applied) {
			m.linked = append(m.linked, source)
		} else if source.GetApplied().Index < applied.Index {
			m.lagging = append(m.lagging, source)
		}
	}
	slices.SortStableFunc(m.linked, func(a, b *Source) int { return cmp.Compare(m.getIndex(a), m.getIndex(b)) })
	m.mayExpire, m.isUndecided = map[string]bool{}, map[requestIdentity]bool{}
	m.unappliedIntents = map[transaction.AttemptID]*transaction.Intent{}
	m.shard.AdoptRecord(m.linked[0].Record)
	m.state.unknown = m.listPossibleRecords()
	entries := slices.Concat(m.linked[0].Entries[:applied.Index-m.getIndex(m.linked[0])], pending)
	m.reversalIndexes = listReversalIndexes(entries)
	for index := range entries {
		if entries[index].Kind == raft.EntryNormal {
			m.lastCommandIndex = entries[index].Index
		}
		isPromotion := index > 0 && entries[index].Term.CountPromotions() != entries[index-1].Term.CountPromotions()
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
		m.shard.AdoptRecord(source.Record)
		if err := m.loadUnknownRecords(source, source.unusable, entries); err != nil {
			return err
		}
	}
	m.shard.AdoptRecord(m.target.Record)
	for _, source := range m.lagging {
		if err := m.loadUnchangedKeys(source, pending); err != nil {
			return err
		}
	}
	// The target has the results of the entries so far.
	m.state.written, m.undecidedRequests = nil, nil
	clear(m.isUndecided)
	if err := m.replayEntries(pending); err != nil {
		return err
	}
	return m.endUnfinishedWork()
}

// listPossibleRecords returns the ranges in which the shard can have records, according to its clock.
func (m *Merger) listPossibleRecords() recordloss.Loss {
	return recordloss.Merge(recordloss.AllUserKeys, recordloss.AllHiddenRecords, recordloss.Loss{
		recordloss.MakePrefixRange(recordloss.MakeRequestKey(schema.ReapplicationPeriod, nil)),
		m.shard.MakeRememberedRange(),
	})
}

// loadUnknownRecords takes from source what the target cannot read and what entries read, except for excluded.
func (m *Merger) loadUnknownRecords(source *Source, excluded recordloss.Loss, entries []raft.Entry) error {
	if len(m.listExecutedJobs(entries)) > 0 || slices.ContainsFunc(entries, intents.HasSteps) { // Only the stored parts tell which keys they read.
		if err := m.loadInputs(source, excluded, entries); err != nil {
			return err
		}
	}
	return m.loadInputs(source, excluded, entries)
}

func (m *Merger) loadInputs(source *Source, excluded recordloss.Loss, entries []raft.Entry) error {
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
func (m *Merger) loadUnchangedKeys(source *Source, entries []raft.Entry) error {
	var unchanged recordloss.Loss
	for _, current := range m.linked {
		missing := current.Entries[:m.getIndex(m.target)-m.getIndex(current)]
		changesKeys := func(entry raft.Entry) bool { return entry.Kind == raft.EntryNormal || entry.Kind == raft.EntrySalvage }
		if slices.ContainsFunc(missing, changesKeys) || current.isAboutToLoseHistory(m.shard) {
			continue
		}
		lagging := source.Record.MakeLaggingState()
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

func (m *Merger) readRecords(source *Source, ranges recordloss.Loss) (records []recordloss.Record, err error) {
	err = source.VisitRecords(ranges, func(part []recordloss.Record) error {
		records = append(records, part...)
		return nil
	})
	return records, err
}

// MaxExactLossCount is the number of ranges above which a loss is listed together with the recovered keys between them.
// Those keys are kept all the same.
const MaxExactLossCount = 100

// ComputeLoss returns the records that are lost. It omits tombstones, whose loss only adds conflicts to a reconcile.
func (m *Merger) ComputeLoss() recordloss.Loss {
	changed := recordloss.Merge(m.target.Unreadable, m.state.written)
	loss := changed.Intersect(m.state.unknown).Intersect(m.listPossibleRecords()).Subtract(recordloss.AllTombstones)
	if len(loss) > MaxExactLossCount {
		joined := loss.FillSingleKeyGaps()
		if len(m.confirmed) > 0 { // The listing may have had few enough ranges to be exact.
			joined = recordloss.Merge(loss, joined.Intersect(m.confirmed))
		}
		loss = joined
	}
	return recordloss.Merge(loss, m.omissions)
}

// DropUnknownRecords deletes them, given the result of ComputeLoss. The caller must store the returned records
// in the Shard. They make a retry fail if its command has written a lost key, or has an unknown outcome.
func (m *Merger) DropUnknownRecords(loss recordloss.Loss) ([]command.RequestRecord, error) {
	lostKeys, records := loss.Intersect(recordloss.AllUserKeys), m.undecidedRequests
	if len(m.shard.ListRequestSlots(nil).Intersect(m.state.unknown)) > 0 {
		lostKeys = recordloss.AllUserKeys // A lost command.Rewind may have removed any write.
	}
	m.state.isDiverged = false
	if len(lostKeys) > 0 {
		records = append(records, command.RequestRecord{Rewind: makeLossRewind(lostKeys, m.shard.GetApplied().Epoch)})
	}
	// An incomplete set would hide a delete, or that a client has written a lost key since the promotion.
	if len(lostKeys) > 0 || len(recordloss.AllTombstones.Intersect(m.state.unknown)) > 0 {
		m.state.markWritten(recordloss.AllTombstones, false)
	}
	if err := m.state.loadRecords(m.state.unknown, nil); err != nil {
		return nil, err
	}
	return records, nil
}

// ListChanges returns the ranges in which the Shard may differ from the target's applied state, and its records in them.
func (m *Merger) ListChanges() (replaced recordloss.Loss, records []recordloss.Record, err error) {
	m.state.foldChanges()
	replaced = recordloss.Merge(m.target.Unreadable, m.state.written)
	records, err = m.state.listRecords(replaced)
	return replaced, records, err
}

// makeLossRewind returns the command.Rewind that stops the remembered request IDs from acknowledging a write to one of
// lostKeys. Nobody knows which of those writes was the last, so a retry must not execute again either.
func makeLossRewind(lostKeys recordloss.Loss, lastEpoch base.Epoch) *command.Rewind {
	rewind := &command.Rewind{End: lastEpoch + 1, IsFinished: true, IsInexact: true}
	for _, lost := range lostKeys {
		rewind.Bounds = append(rewind.Bounds, lost.Start[1:])
		if schema.Kind(lost.End[0]) == schema.KindData {
			rewind.Bounds = append(rewind.Bounds, lost.End[1:])
		}
	}
	// After a restore, the prefix applies until the bounds are imported; see command.ScopeRule.UnknownListIDs.
	if bounds := rewind.Bounds; len(bounds)%2 == 0 {
		for rewind.Prefix = bounds[0]; !bytes.HasPrefix(bounds[len(bounds)-1], rewind.Prefix); {
			rewind.Prefix = rewind.Prefix[:len(rewind.Prefix)-1]
		}
	}
	return rewind
}
