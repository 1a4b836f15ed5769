package kv

import (
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// recordCondition follows the writes of a command that had a condition on another key.
func (b *Batch) recordCondition(handle *shardHandle, key []byte) {
	if b.needsHistory(handle) && b.store.hasVersion4.Load() {
		handle.recordChange(change{epoch: b.epoch, key: key, kind: changeCondition})
	}
}

// recordRewindRequest copies request to the history if it is a successful write or the end of a restore or a revert.
// A removal must recognize those for as long as it can remove them, which is longer than their request IDs last.
func (b *Batch) recordRewindRequest(handle *shardHandle, request *command.RequestRecord) {
	isRewind := (command.IsRewindRequestID(request.RequestID) || request.IsResolvedEnd()) && request.Result.Status == command.StatusApplied
	if isRewind && b.needsHistory(handle) && b.store.hasVersion4.Load() {
		key := codec.AppendUvarint(codec.AppendUvarint(nil, request.Result.Version), request.Fingerprint)
		handle.recordChange(change{epoch: b.epoch, key: codec.AppendBytes(key, request.RequestID), kind: changeRewind})
	}
}

// decodeRewindRequest takes the key of a changeRewind, which the result aliases.
func decodeRewindRequest(key []byte) (command.RequestRecord, error) {
	reader := codec.MakeReader(key)
	request := command.RequestRecord{Result: command.Result{Status: command.StatusApplied, Version: base.Version(reader.ReadUvarint())}}
	request.Fingerprint, request.RequestID = reader.ReadUvarint(), reader.ReadBytes()
	if reader.Finish() != nil {
		return command.RequestRecord{}, schema.MakeRecordError([]byte{byte(schema.KindChanges)})
	}
	return request, nil
}

// commandTracker finds the command of each change in a list that it reads from the start of an epoch.
type commandTracker struct {
	listedCommand
	// isVersionNamed is set if the last change had no key.
	isVersionNamed bool
	// isInexact is set once a change shows that the list lacks commands, or has the older versions of a command.Reapplication.
	isInexact bool
}

// trackChange makes version that of the command of c, and reports whether c starts that command.
func (t *commandTracker) trackChange(c change) (isNew bool) {
	version := t.version
	switch {
	case c.kind.isOnlyExported():
		return false
	case len(c.key) == 0:
		t.isInexact, version = t.isInexact || !c.listsAllWrites || c.version < version, c.version
	case t.keyCount == 1 && !t.isVersionNamed:
		version++
	}
	if isNew = version != t.version; isNew {
		t.listedCommand = listedCommand{version: version}
	}
	if t.isVersionNamed = len(c.key) == 0; !t.isVersionNamed {
		t.keyCount++
	}
	return isNew
}

// isRecordThrough reports whether c is a changeTransaction of start or an earlier entry. Only that record has the entry of a reapplied write.
func isRecordThrough(c change, start raft.ImageMeta) bool {
	if c.kind != changeTransaction {
		return false
	}
	transaction, err := command.DecodeReapplication(c.key)
	return err == nil && transaction.Version <= base.ComputeVersion(start.Term, start.Index)
}

// ListKeysUsedAfter returns, sorted, the keys that the commands after start may have written or deleted, and the other
// keys on which they had a condition. It omits a key that has only expired.
func (s *Image) ListKeysUsedAfter(start raft.ImageMeta) (writtenKeys, conditionKeys [][]byte, _ error) {
	if err := s.record.checkReadable(start.Epoch); err != nil {
		return nil, nil, err
	}
	var tracker commandTracker
	changes, isWritten := makeChangeScanner(s.view, &s.record, start.Epoch), map[string]bool{}
	var recorded []change // They await the record of their transaction.
	addKey := func(c change) { isWritten[string(c.key)] = isWritten[string(c.key)] || c.kind == changeWrite }
	for changes.includesConditions = true; ; {
		next, found, err := changes.readNext()
		if err != nil {
			return nil, nil, err
		} else if !found {
			break
		}
		tracker.trackChange(next)
		isLater := tracker.isInexact || next.epoch > start.Epoch || IsWrittenAfter(start, tracker.version, next.epoch)
		isUsed := isLater && len(next.key) > 0 && (next.kind == changeWrite || next.kind == changeCondition)
		switch {
		case isUsed && next.isRecorded && next.epoch == start.Epoch:
			next.key = slices.Clone(next.key)
			recorded = append(recorded, next)
		case isUsed:
			addKey(next)
		case next.kind >= changeTransaction && len(recorded) > 0:
			for index, isRetained := 0, isRecordThrough(next, start); index < len(recorded) && !isRetained; index++ {
				addKey(recorded[index])
			}
			recorded = recorded[:0]
		}
	}
	for _, unclaimed := range recorded {
		addKey(unclaimed)
	}
	for _, key := range slices.Sorted(maps.Keys(isWritten)) {
		if isWritten[key] {
			writtenKeys = append(writtenKeys, []byte(key))
		} else {
			conditionKeys = append(conditionKeys, []byte(key))
		}
	}
	return writtenKeys, conditionKeys, nil
}
