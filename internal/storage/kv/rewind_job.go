package kv

import (
	"bytes"
	"errors"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/schema"
	"github.com/puvela/twinkv/internal/storage/staging"
)

// rewindHandler implements staging.Handler for a command.JobRewind. A conflict has command.StatusConditionFailed for a
// key, or command.StatusRequestIDReused for a request ID, and that key or ID is the job's State. The State of an
// installed job is its command.RewindPart.ComparedEpoch.
type rewindHandler struct {
	batch  *Batch
	handle *shardHandle
}

func isStagingRewind(job *staging.Job) bool {
	return job.Kind == command.JobRewind && job.Phase == staging.PhaseStaging
}

// hasStagingRewind reports whether the shard must forget no request ID, because a validation will look for retries.
func (r *shardRecord) hasStagingRewind() bool {
	for job := range r.jobs.IterateActiveJobs {
		if isStagingRewind(job) {
			return true
		}
	}
	return false
}

// mayInvalidateJobs reports whether c may change a key or a request ID, or stages a malformed command.RewindPart.
func mayInvalidateJobs(jobs *staging.Table, c *command.Command) bool {
	if c.Job == nil {
		return !c.IsExpiration || len(c.DueKeys) > 0
	}
	job, _ := jobs.FindJob(c.Job.ID)
	return c.Job.Operation == command.JobStage && job.SkipsValidation && decodePartOfJob(&job, c.Job.Part) == nil
}

// decodePartOfJob returns nil if data is malformed.
func decodePartOfJob(job *staging.Job, data []byte) *command.RewindPart {
	if part, err := command.DecodeRewindPart(data); err == nil && part.ComparedEpoch > job.BeginEpoch {
		return part
	}
	return nil
}

// recordDeleteForRewinds stores the epoch of a delete for each job that may write key. An absent key has no version, and
// the history differs between replicas, so nothing else tells that key was changed and is absent again.
func (b *Batch) recordDeleteForRewinds(handle *shardHandle, key []byte) {
	for job := range handle.jobs.IterateActiveJobs {
		if isStagingRewind(job) && bytes.HasPrefix(key, []byte(job.Prefix)) {
			b.writes.Set(append(handle.makeJobPrefix(schema.NamespaceJobScratch, job.ID), key...), codec.AppendUvarint(nil, b.epoch), nil)
		}
	}
}

func (h rewindHandler) ValidatePart(job *staging.Job, data []byte) (isValid bool, _ error) {
	reject := func(status command.Status, subject []byte) {
		job.Result, job.State = command.Result{Status: status}, string(subject)
	}
	part := decodePartOfJob(job, data)
	if part == nil {
		reject(command.StatusJobMalformed, nil)
		return false, nil
	}
	deletePrefix := slices.Grow(h.handle.makeJobPrefix(schema.NamespaceJobScratch, job.ID), command.MaxKeySize)
	h.prefetchKeys(part)
	for index := range part.Writes {
		if isChanged, err := h.isKeyChanged(&part.Writes[index], part.ComparedEpoch, deletePrefix); isChanged || err != nil {
			reject(command.StatusConditionFailed, part.Writes[index].Key)
			return false, err
		}
	}
	for distance := range periodCount {
		existing, err := h.batch.listPeriodSlotsOfRecords(h.handle, part.Requests, distance)
		if err != nil {
			return false, err
		}
		for index, imported := range part.Requests {
			isRetry := func(other command.RequestRecord) bool {
				return other.Fingerprint == imported.Fingerprint && other.Epoch >= part.ComparedEpoch && !other.IsImported
			}
			if slices.ContainsFunc(existing[index], isRetry) { // That write would be present twice, or rejected although present.
				reject(command.StatusRequestIDReused, imported.RequestID)
				return false, nil
			}
		}
	}
	return true, nil
}

func (h rewindHandler) prefetchKeys(part *command.RewindPart) {
	h.batch.prefetchPartKeys(h.handle, len(part.Writes), func(index int) []byte { return part.Writes[index].Key })
}

func (h rewindHandler) isKeyChanged(write *command.RewindWrite, comparedEpoch base.Epoch, deletePrefix []byte) (bool, error) {
	version, err := h.batch.readVersion(h.handle, write.Key)
	if err != nil || version != 0 || write.ReplacedVersion != 0 {
		return version != write.ReplacedVersion, err
	}
	deleteEpoch, err := h.batch.readValue(append(deletePrefix, write.Key...))
	reader := codec.MakeReader(deleteEpoch)
	return base.ReadEpoch(&reader) >= comparedEpoch, err
}

func (h rewindHandler) InstallPart(job *staging.Job, data []byte) error {
	part, err := command.DecodeRewindPart(data)
	if err != nil {
		return err
	}
	records, err := h.assignSlots(listRewindRecords(job, part))
	if err != nil {
		return err
	}
	if err := h.readInputs(part); err != nil {
		return err
	}
	if err := h.batch.storeRewindDecisions(h.handle, part); err != nil {
		return err
	}
	for index := range part.Writes {
		write := &part.Writes[index].Write
		if write.Delete {
			err = h.batch.recordTombstones(h.handle, h.handle.getCurrentTombstones(deletedKey), []command.Write{*write})
		}
		if err = errors.Join(err, h.batch.writeKey(h.handle, write, job.Commit.GetVersion())); err != nil {
			return err
		}
	}
	for _, record := range records {
		h.storeRecord(record)
	}
	if part.HasMultiTagKeys {
		h.handle.transactionSummary.IsUsed, h.handle.transactionSummary.RestorePeriod = true, h.handle.clock.period
	}
	job.State = string(codec.AppendUvarint(nil, part.ComparedEpoch))
	return nil
}

// listRewindRecords returns the records that part adds to the request IDs. A part with writes adds the ID by which
// an export recognizes the writes of a restore or a revert.
func listRewindRecords(job *staging.Job, part *command.RewindPart) []command.RequestRecord {
	records := part.Requests
	for index := range records {
		records[index].IsImported = true
	}
	if len(part.Writes) > 0 {
		records = append(records, command.RequestRecord{RequestID: command.MakeRewindJobRequestID(job.ID), Result: job.Result})
	}
	for index := range part.Rewinds {
		records = append(records, command.RequestRecord{Result: job.Result, Rewind: &part.Rewinds[index]})
	}
	return records
}

// readInputs finds any damage before the first change of a step.
func (h rewindHandler) readInputs(part *command.RewindPart) error {
	b := h.batch
	h.prefetchKeys(part)
	for index := range part.Writes {
		if _, err := b.readHeader(h.handle, part.Writes[index].Key); errors.Is(err, disk.ErrReadFailed) {
			return err // writeKey replaces a record with any other damage.
		}
	}
	_, _, err := b.loadTombstoneHeader(h.handle, h.handle.getCurrentTombstones(deletedKey))
	return err
}

// slottedRecord is a new record with its slot in the current period.
type slottedRecord struct {
	*command.RequestRecord
	slot uint32
}

// assignSlots omits each record that the job has stored before, such as one from several shards of a backup. No period
// ends during a job.
func (h rewindHandler) assignSlots(records []command.RequestRecord) (slotted []slottedRecord, err error) {
	stored, err := h.batch.listPeriodSlotsOfRecords(h.handle, records, 0)
	if err != nil {
		return nil, err
	}
	recordsByID := make(map[string][]command.RequestRecord, len(records))
	for index := range records {
		record := &records[index]
		existing, isKnown := recordsByID[string(record.RequestID)]
		if !isKnown {
			existing = stored[index]
		}
		record.Epoch = h.batch.epoch
		if !slices.ContainsFunc(existing, func(other command.RequestRecord) bool {
			return other.Epoch == record.Epoch && other.Fingerprint == record.Fingerprint && other.Result == record.Result &&
				bytes.Equal(other.EncodeAnnotation(), record.EncodeAnnotation())
		}) {
			slotted = append(slotted, slottedRecord{record, uint32(len(existing))})
			recordsByID[string(record.RequestID)] = append(existing, *record)
		}
	}
	return slotted, nil
}

func (h rewindHandler) storeRecord(record slottedRecord) {
	b := h.batch
	b.storeSlot(h.handle, record.slot, record.RequestRecord)
	if record.IsRewindEnd() {
		b.recordRewindRequest(h.handle, new(command.MakeRewindEnd(record.Rewind, record.Result.Version)))
	} else if !record.IsImported {
		b.recordRewindRequest(h.handle, record.RequestRecord)
	}
}
