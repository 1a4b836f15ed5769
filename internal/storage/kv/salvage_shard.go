package kv

import (
	"errors"
	"math"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/reapply"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/removal"
	"github.com/puvela/twinkv/internal/storage/replicamerge"
	"github.com/puvela/twinkv/internal/storage/schema"
	"github.com/puvela/twinkv/internal/storage/staging"
)

// EstimateLoss returns the Loss that MergeReplicas would find after a plan that is proposed now. sources include target.
func EstimateLoss(target *replicamerge.Source, sources []*replicamerge.Source) (recordloss.Loss, []*transaction.Intent, error) {
	shard, err := openScratchShard(target)
	if err != nil {
		return nil, nil, err
	}
	return replicamerge.Estimate(shard.state, shard, target, sources)
}

// MergeReplicas returns the patch that takes target past the replicamerge.Plan at planIndex, which is among its entries.
// sources include target, and none of them IsAdvancing.
func MergeReplicas(target *replicamerge.Source, sources []*replicamerge.Source, planIndex base.LogIndex) (*SalvagePatch, error) {
	shard, err := openScratchShard(target)
	if err != nil {
		return nil, err
	}
	pending := target.Entries[:planIndex-target.GetApplied().Index]
	merger, err := replicamerge.Merge(shard.state, shard, target, sources, pending)
	if err != nil {
		return nil, err
	}
	patch := &SalvagePatch{Base: target.GetApplied(), Loss: merger.ComputeLoss(), unreadable: target.Unreadable}
	requests, err := merger.DropUnknownRecords(patch.Loss)
	if err != nil {
		return nil, err
	}
	if err := shard.storeRequests(requests); err != nil {
		return nil, err
	}
	if err := errors.Join(shard.summarizeTransactions(), shard.recordLostProgress(patch.Loss, patch.Base.Term, pending)); err != nil {
		return nil, err
	}
	shard.handle.markDamagedPins(patch.Loss)
	patch.result = shard.handle.shardRecord
	patch.result.HistoryStart = getSurveyedRecord(target.Record).HistoryStart
	patch.replaced, patch.records, err = merger.ListChanges()
	return patch, err
}

// scratchShard implements replicamerge.Shard with a Store in memory.
type scratchShard struct {
	state  *replicamerge.PartialState
	batch  *Batch
	handle *shardHandle
}

func openScratchShard(target *replicamerge.Source) (*scratchShard, error) {
	state := replicamerge.NewPartialState(engine.NewOverlayEngine(nil, ListEngineKinds()))
	store, err := Open(state, Options{DeduplicationWindow: time.Duration(getSurveyedRecord(target.Record).windowSeconds) * time.Second})
	if err != nil {
		return nil, err
	}
	return &scratchShard{state, store.NewBatch(), store.getHandle(0)}, nil
}

func (s *scratchShard) GetApplied() raft.ImageMeta         { return s.handle.Applied }
func (s *scratchShard) Commit() error                      { return s.batch.Commit() }
func (s *scratchShard) GetJobs() *staging.Table            { return s.handle.jobs }
func (s *scratchShard) GetRemovals() *removal.State        { return &s.handle.removals }
func (s *scratchShard) GetUndoneTo() base.Epoch            { return s.handle.undoneTo }
func (s *scratchShard) NeedsHistory(entry raft.Entry) bool { return NeedsHistory(entry) }
func (s *scratchShard) UsesTransactions() bool             { return s.handle.transactionSummary.IsUsed }

func (s *scratchShard) HasClientCommand(term base.Term) bool {
	return countPromotions(term) == countPromotions(s.handle.clock.lastTerm)
}

func (s *scratchShard) ApplyEntry(entry *raft.Entry) error {
	s.disableFilters()
	return s.batch.Apply(0, []raft.Entry{*entry}, nil)
}

func (s *scratchShard) SkipEntry(entry *raft.Entry) {
	s.handle.Fault, s.handle.transactions = FaultNone, nil
	s.handle.Applied.Advance(entry)
}

func (s *scratchShard) ReadHeader(key []byte) (schema.Value, error) {
	return s.batch.readHeader(s.handle, key)
}

func (s *scratchShard) WriteKey(write *command.Write, header schema.Value) error {
	return s.batch.writeKeyWithHeader(s.handle, write, header)
}

func (s *scratchShard) ComputeDeadline(expiry command.Expiry, stamp command.Stamp) schema.Expiry {
	return s.handle.clock.expiry.computeDeadline(expiry, stamp)
}

func (s *scratchShard) MakeRememberedRange() engine.KeyRange {
	end := s.handle.clock.period + 1
	return engine.KeyRange{Start: recordloss.MakeRequestKey(s.handle.getOldestStoredPeriod(), nil), End: recordloss.MakeRequestKey(end, nil)}
}

func (s *scratchShard) MakeFirstSlotKey(requestID []byte) []byte {
	return recordloss.MakeRequestKey(s.handle.clock.period, makeSlotID(requestID, 0))
}

func (s *scratchShard) IsPeriodRemembered(later replicamerge.ShardRecord) bool {
	return getSurveyedRecord(later).clock.period-s.handle.clock.period < periodCount
}

func (s *scratchShard) DecodeResult(value []byte) (command.Result, error) {
	record, err := decodeRequestRecord(value)
	return record.result, err
}

func (s *scratchShard) MakePartKey(id command.JobID, index int) []byte {
	return s.handle.makePartKey(id, index)
}

func (s *scratchShard) UpdateReapplyState(update func(*reapply.State)) {
	s.handle.updateReapplyState(update)
}

func (s *scratchShard) MakeRemovedSetPrefix(generation base.Generation) []byte {
	return s.handle.makeRemovedSetPrefix(generation)
}

func (s *scratchShard) AdvanceRemoval(step *command.RemovalStep) {
	s.batch.advanceRemoval(s.handle, step)
}

func (s *scratchShard) MakeIntentKey(attempt transaction.AttemptID) []byte {
	return s.handle.appendTransactionKey(nil, transaction.AppendRecordKey(nil, transaction.RecordIntent, attempt))
}

func (s *scratchShard) AssumeIntent() {
	s.handle.transactionSummary.IsUsed, s.handle.transactionSummary.IntentCount = true, 1
}

func (s *scratchShard) AdoptRecord(surveyed replicamerge.ShardRecord) {
	record := getSurveyedRecord(surveyed)
	s.handle.shardRecord = shardRecord{exists: true, clock: record.clock, extensions: record.extensions}
	s.handle.transactions = nil
	s.handle.Applied, s.handle.HistoryBounds = record.Applied, record.HistoryBounds
	s.handle.HistoryStart, s.handle.preUndoStart = base.MaxEpoch, 0 // A write then needs no earlier value.
}

// disableFilters makes each lookup of a request ID read the replicamerge.PartialState.
func (s *scratchShard) disableFilters() {
	for distance := range s.handle.filters {
		s.handle.filters[distance].release(&s.batch.store.filterBudget)
	}
}

func (s *scratchShard) ListRequestSlots(requestID []byte) (slots recordloss.Loss) {
	for distance := range uint32(periodCount) {
		period := s.handle.clock.period - distance
		slots = append(slots, recordloss.MakeSingleKeyRange(recordloss.MakeRequestKey(period, makeSlotID(requestID, 0))), engine.KeyRange{
			Start: recordloss.MakeRequestKey(period, makeSlotID(requestID, 1)),
			End:   recordloss.MakeRequestKey(period, makeSlotID(requestID, math.MaxUint32)),
		})
	}
	return recordloss.Merge(slots)
}

func (s *scratchShard) ListJobRecords(id command.JobID) recordloss.Loss {
	return recordloss.Loss{
		recordloss.MakePrefixRange(recordloss.FindKey(s.handle.makeJobPrefix(schema.NamespaceJobPart, id))),
		recordloss.MakePrefixRange(recordloss.FindKey(s.handle.makeJobPrefix(schema.NamespaceJobScratch, id))),
	}
}

func (s *scratchShard) RejectJob(job staging.Job) {
	s.batch.deleteJob(s.handle, &job)
	job.Phase, job.Result, job.State = staging.PhaseRejected, command.Result{Status: command.StatusProgressLost}, ""
	s.handle.jobs = s.handle.jobs.PutJob(job)
}

// summarizeTransactions follows the deletion of the unknown records.
func (s *scratchShard) summarizeTransactions() error {
	if s.handle.transactions = nil; !s.handle.transactionSummary.IsUsed {
		return nil
	}
	if _, err := s.handle.loadTransactions(s.state); err != nil {
		return err
	}
	s.handle.updateTransactionSummary()
	return nil
}

// storeRequests stores the result of replicamerge.Merger.DropUnknownRecords.
func (s *scratchShard) storeRequests(records []command.RequestRecord) error {
	s.batch.epoch = s.handle.Applied.Epoch
	s.disableFilters()
	for _, record := range records {
		existing, freeSlot, err := s.batch.listSlots(s.handle, record.RequestID)
		if err != nil {
			return err
		}
		// importRequests takes the version of the newest Rewind as the start of a running restore.
		if record.Rewind != nil && len(existing) > 0 {
			record.Result.Version = existing[len(existing)-1].Result.Version
		} else if record.Rewind != nil {
			record.Result.Version = base.ComputeVersion(s.handle.Applied.Term, s.handle.Applied.Index)
		}
		s.batch.storeSlot(s.handle, freeSlot, &record)
		s.handle.lastChangeEpoch = s.batch.epoch // An incremental backup reads no request ID of a later epoch.
		if err := s.batch.Commit(); err != nil {
			return err
		}
	}
	return nil
}

func (s *scratchShard) AbandonRemoval() {
	removals, set := &s.handle.removals, removal.DescribeRunningSet(&s.handle.Applied)
	if removals.Phase == command.RemovalStoring {
		s.batch.releaseRemovedWrites(s.handle, set.Generation)
		removals.StoreSet(set)
	}
	removals.SetPhase(command.RemovalDone)
}
