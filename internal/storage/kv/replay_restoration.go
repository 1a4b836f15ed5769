package kv

import (
	"bytes"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// This file replays the entries with which a restore or a revert stored its records up to version.V4. Nothing appends them any more.

// importRequests adds b.command.Imports to the current period, so each lasts a whole window from now. It omits those
// that the shard has, which makes the command idempotent. It stops with StatusConditionFailed at a request that a client
// has sent again since the start of the restore, because that write is now present twice, or was rejected although present.
func (b *Batch) importRequests(handle *shardHandle, version base.Version) (command.Result, error) {
	if b.command.IsSupersededRange() {
		var exemptHashes []uint64
		for _, keyList := range b.command.Imports[1:] {
			exemptHashes = keyList.Rewind.KeptHashes
		}
		err := b.storeSupersededRange(handle, &b.command.Imports[0], exemptHashes, b.command.RestoreEpoch)
		return command.Result{Status: command.StatusApplied, Version: version}, err
	}
	if b.command.IsLaterRewind() {
		return command.Result{Status: command.StatusApplied, Version: version}, b.storeLaterRewind(handle, &b.command.Imports[1], b.command.RestoreEpoch)
	}
	rewindRecords, _, err := b.listSlots(handle, nil)
	if err != nil {
		return command.Result{}, err
	}
	rewinds, startVersion := command.CollectRewinds(rewindRecords), version
	if len(rewindRecords) > 0 {
		startVersion = rewindRecords[len(rewindRecords)-1].Result.Version // It exceeds every version in the backup.
	}
	restoreEpoch := b.command.RestoreEpoch
	isRetry := func(other *command.RequestRecord) bool {
		if restoreEpoch == 0 { // Below version.V4 no record has IsImported.
			return other.Result.Status == command.StatusApplied && other.Result.Version > startVersion
		}
		return other.Epoch >= restoreEpoch && !other.IsImported && other.Rewind == nil
	}
	if restoreEpoch != 0 {
		handle.clock.age = 0 // A restore repeats this within each period, so the shard forgets no retry before it ends.
	}
	remembersStart := restoreEpoch == 0 || slices.ContainsFunc(rewinds, func(r *command.Rewind) bool { return r.End == restoreEpoch })
	for index, imported := range b.command.Imports {
		if imported.Rewind == nil && !remembersStart {
			return command.Result{Status: command.StatusOutOfOrder}, nil
		}
		existing, freeSlot, err := b.listSlots(handle, imported.RequestID)
		if err != nil {
			return command.Result{}, err
		}
		if slices.ContainsFunc(existing, func(other command.RequestRecord) bool {
			return other.Fingerprint == imported.Fingerprint && isRetry(&other)
		}) {
			return command.Result{Status: command.StatusConditionFailed, FailedCondition: index}, nil
		}
		if imported.Rewind != nil && imported.Rewind.IsKeyList() {
			// A key list starts no restore. It must outlast the imported IDs, which an earlier copy may not.
			imported.Result.Version, existing = startVersion, nil
		} else if imported.Rewind != nil {
			imported.Result.Version = version
		}
		isDuplicate := func(other command.RequestRecord) bool {
			switch {
			case !b.command.IsRestoration: // Cluster version 2 has one record for each request ID.
				return true
			case imported.Rewind != nil:
				return bytes.Equal(other.EncodeAnnotation(), imported.EncodeAnnotation())
			case slices.ContainsFunc(rewinds, func(r *command.Rewind) bool { return !r.IsFinished && r.CoversEpoch(other.Epoch) }):
				return false // The end of the restore turns PresenceUnknown into PresenceRemoved for other, but not for imported.
			default:
				return other.Fingerprint == imported.Fingerprint && other.Result == imported.Result &&
					slices.Equal(other.Origins, imported.Origins) && rewinds.ComputeScope(&other, nil).IsEqual(imported.Scope)
			}
		}
		if !slices.ContainsFunc(existing, isDuplicate) {
			b.storeSlot(handle, freeSlot, &imported)
			if imported.IsRewindEnd() {
				b.recordRewindRequest(handle, new(command.MakeRewindEnd(imported.Rewind, version)))
			}
		}
	}
	return command.Result{Status: command.StatusApplied, Version: version}, nil
}
