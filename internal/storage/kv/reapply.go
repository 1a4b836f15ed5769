package kv

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
)

// reapplicationPeriod precedes every period of a deduplicationClock, so its kindRequest records never expire. Their
// ID is a generation, followed by the hash of:
//
//   - nothing, for the position of the last Reapplication. The fingerprint holds its RemainingPartCount.
//   - a key, for the first Reapplication with that key that had a conflict. Later writes of the key build on the one
//     that was not applied, so they conflict too.
const reapplicationPeriod = 0

// isReapplicationRecord takes the part of a kindRequest key that follows the keyspace.
func isReapplicationRecord(key []byte) bool {
	return binary.BigEndian.Uint32(key) == reapplicationPeriod
}

func countPromotions(term base.Term) uint32 {
	return term.GetRecoveryEpoch() / base.EpochsPerGeneration
}

// reapplier executes one Reapplication, whose entry has term.
type reapplier struct {
	*command.Reapplication
	batch  *Batch
	handle *shardHandle
	term   base.Term
}

// reapplyWrites returns StatusConditionFailed with the index of a write whose key has changed, or
// StatusRequestIDReused if a client has repeated the transaction. Replayed means that the position has passed.
func (b *Batch) reapplyWrites(handle *shardHandle, exported *command.Reapplication, term base.Term) (command.Result, error) {
	r := reapplier{exported, b, handle, term}
	last, err := r.loadRecord(nil)
	if err != nil {
		return command.Result{}, err
	}
	hasPassed := func(version base.Version, remainingPartCount uint64) bool {
		return cmp.Or(cmp.Compare(last.result.Version, version), cmp.Compare(remainingPartCount, last.fingerprint)) >= 0
	}
	if !hasPassed(r.After, 0) {
		return command.Result{Status: command.StatusOutOfOrder}, nil
	}
	conflictVersions := make([]base.Version, len(r.Writes))
	for index := range r.Writes {
		conflict, err := r.loadRecord(r.Writes[index].Key)
		if err != nil {
			return command.Result{}, err
		}
		conflictVersions[index] = conflict.result.Version
	}
	result, err := r.findConflict(conflictVersions, hasPassed(r.Version, r.RemainingPartCount))
	if err != nil || result.Replayed || r.IsDryRun {
		return result, err
	}
	r.saveRecord(nil, r.Version)
	if result.Status == command.StatusApplicable {
		return command.Result{Status: command.StatusApplied, Version: r.Version}, r.performWrites()
	}
	for index := range r.Writes {
		r.saveRecord(r.Writes[index].Key, cmp.Or(conflictVersions[index], r.Version))
	}
	return result, nil
}

// findConflict returns StatusApplicable if there is none. conflictVersions has the first conflict of each key, or zero.
func (r reapplier) findConflict(conflictVersions []base.Version, hasPassed bool) (command.Result, error) {
	for index, version := range conflictVersions {
		if version != 0 && version <= r.Version {
			return command.Result{Status: command.StatusConditionFailed, FailedCondition: index, Replayed: hasPassed}, nil
		}
	}
	if hasPassed {
		return command.Result{Status: command.StatusApplied, Version: r.Version, Replayed: true}, nil
	}
	// Only the commands of clients advance the clock.
	hasClientWrite := r.handle.clock.lastTerm != 0 && countPromotions(r.handle.clock.lastTerm) == countPromotions(r.term)
	for _, request := range r.Requests {
		_, found, err := r.batch.findRequest(r.handle, request.RequestID, xxhash.Sum64(request.RequestID))
		if found && hasClientWrite || err != nil {
			return command.Result{Status: command.StatusRequestIDReused}, err
		}
	}
	for index, write := range r.Writes {
		// Every version of the new generation is above the exported ones.
		current, err := r.batch.readVersion(r.handle, write.Key)
		isDeleted := current == 0 && write.Existed && !write.Delete
		if current >= write.Version || hasClientWrite && (isDeleted || r.IsPart) || err != nil {
			return command.Result{Status: command.StatusConditionFailed, FailedCondition: index, Version: current}, err
		}
	}
	return command.Result{Status: command.StatusApplicable}, nil
}

func (r reapplier) performWrites() error {
	for index := range r.Writes {
		if err := r.batch.writeKey(r.handle, &r.Writes[index].Write, r.Writes[index].Version); err != nil {
			return err
		}
	}
	for _, request := range r.Requests {
		record := requestRecord{request.Fingerprint, request.Result, r.batch.epoch}
		r.batch.recordRequest(r.handle, request.RequestID, xxhash.Sum64(request.RequestID), record)
	}
	return nil
}

func (r reapplier) makeRecordKey(key []byte) []byte {
	prefix := appendPeriodPrefix(nil, r.handle.Shard, r.handle.keyspace, reapplicationPeriod)
	hash := sha256.Sum256(key)
	return append(codec.AppendUvarint(prefix, countPromotions(r.term)), hash[:]...)
}

// loadRecord returns the zero value if there is no record.
func (r reapplier) loadRecord(key []byte) (requestRecord, error) {
	recordKey := r.makeRecordKey(key)
	data, err := r.batch.readValue(recordKey)
	if err != nil || len(data) == 0 {
		return requestRecord{}, err
	}
	record, err := decodeRequestRecord(data)
	if err != nil {
		return requestRecord{}, makeRecordError(recordKey)
	}
	return record, nil
}

func (r reapplier) saveRecord(key []byte, version base.Version) {
	record := requestRecord{r.RemainingPartCount, command.Result{Status: command.StatusApplied, Version: version}, r.batch.epoch}
	r.batch.writes.Set(r.makeRecordKey(key), record.appendTo(nil), nil)
}
