package kv

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/legacyreapply"
	"github.com/puvela/twinkv/internal/storage/reapply"
)

// After a promotion below version.V4 and a restore, countPromotionsBefore selects a tombstoneSet that does not exist, so an
// expired value leaves no tombstone. A shard whose expiry clock is started by a Reapplication from version.V4 on has had no
// such value. It records the version of that entry, its tracking start, and keeps the tombstones of all later values.

// makeExpiryTrackingKey uses generation 1, because the record applies to all generations.
func makeExpiryTrackingKey(handle *shardHandle) []byte {
	return (&reapplyShard{handle: handle}).makeRecordKey(append(reapply.MakeShardPrefix(1), legacyreapply.ExpiryTrackingSuffix))
}

// startExpiryTracking takes the version of b.command, which starts the expiry clock.
func (b *Batch) startExpiryTracking(handle *shardHandle, version base.Version) {
	exported := b.command.Reapplication
	isReapplication := exported != nil && (exported.Legacy == nil || exported.Legacy.TracksCommandConflicts)
	if b.command.Job != nil {
		job, _ := handle.jobs.FindJob(b.command.Job.ID)
		isReapplication = job.Kind == command.JobReapplication
	}
	if isReapplication {
		record := requestRecord{fingerprint: uint64(version), epoch: b.epoch}
		b.writes.Set(makeExpiryTrackingKey(handle), record.appendTo(nil), nil)
	}
}

// selectExpiryTombstones returns the set for an expired value with version.
func (b *Batch) selectExpiryTombstones(handle *shardHandle, version base.Version) (tombstoneSet, error) {
	set, currentCount := tombstoneSet{deletedKey, handle.countPromotionsBefore(version)}, countPromotions(b.entry.Term)
	if set.promotionCount <= currentCount {
		return set, nil
	}
	start, isTracked, err := b.loadRequestRecord(makeExpiryTrackingKey(handle))
	if isTracked && uint64(version) > start.fingerprint {
		set.promotionCount = currentCount
	}
	return set, err
}

// mayLackExpiryTombstones reports whether a value that was written since the promotion may have expired without a tombstone.
func (s *reapplyShard) mayLackExpiryTombstones(promotionCount uint32) (bool, error) {
	recoveries := s.handle.listRecoveries()
	isRecorded := len(recoveries) > 0 && countPromotions(recoveries[0].GetLastID().Term) < promotionCount
	if isRecorded || !s.handle.clock.expiry.isStarted() || !base.IsVersionBeyondGeneration(s.term, s.batch.entry.Index) {
		return false, nil
	}
	_, isTracked, err := s.batch.loadRequestRecord(makeExpiryTrackingKey(s.handle))
	return !isTracked, err
}
