package reapply

import (
	"cmp"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
)

// This file records the writes that can reach a key after the execution of a later dropped transaction. See erased_retries.go.

const (
	// replacedSuffix ends the ID of the record of a replacement. Transaction is its entryVersion, and Payload its position.
	replacedSuffix = "\x17"
	// replacedVersionSuffix ends the ID of the record whose Payload is the writeVersion of the replacement with the entryVersion
	// in Transaction.
	replacedVersionSuffix = "\x1a"
	// reappliedSuffix ends the ID of the record of the last exported put or addition of a key in a shard with diverged entries. Transaction is
	// the version of its entry, and Payload its position.
	reappliedSuffix = "\x1b"
	// resolvedRequestSuffix ends the ID of the record of a request that is also a conflict of the previous export. Its key is the
	// fingerprint, and Transaction is the version of the last entry that has validated a resolution of that conflict.
	resolvedRequestSuffix = "\x1d"
)

// lowestPosition precedes every transaction of an export.
const lowestPosition base.Version = 1

// replacement is the last put or delete of a key by a resolution, or by the export of a promotion that may have dropped one.
type replacement struct {
	// entryVersion is zero if there is none. writeVersion is the one that the key has got, and for a delete below that of
	// any later write. See also planExpiringSums.
	entryVersion, writeVersion base.Version
	// position is the version of the transaction in its export, or zero if that is unknown.
	position base.Version
}

// hasVersion reports whether r, which must be set, or a later write of its transaction has given a key version.
func (r replacement) hasVersion(version base.Version) bool {
	return version == r.writeVersion || version == r.entryVersion
}

// loadEarlierReplacement returns the zero value unless the replacement of key may be by a transaction that precedes t.
func (t *Transaction) loadEarlierReplacement(key []byte) (replacement, error) {
	found, err := t.records.loadLastReplacement(key)
	if found.position > t.header.Version {
		return replacement{}, err
	}
	return found, err
}

// recordResolvedRequest precedes the validation of part in a resolution. The next export may have a client's retry of its request.
func (t *Transaction) recordResolvedRequest(part *command.Reapplication) {
	next, fingerprint := t.header.GetID().Generation+1, t.getRequest(part).Fingerprint
	if t.header.IsResolution() && fingerprint != 0 && t.state.FindProgress(next) != nil {
		t.selectRecords(next).storeKeyRecord(codec.AppendUint64(nil, fingerprint), resolvedRequestSuffix, Record{Transaction: t.context.Version})
	}
}

// followsResolvedRequest reports whether replaced is from the previous export, and does not precede the resolution of the request of
// part in that export. That resolution has repaired the retry in its original order, so replaced is no erasure.
func (t *Transaction) followsResolvedRequest(part *command.Reapplication, replaced replacement) (bool, error) {
	if replaced.position != lowestPosition || t.header.GetID().Generation < t.header.Generation {
		return false, nil
	}
	resolved, isFound, err := t.records.loadKeyRecord(codec.AppendUint64(nil, t.getRequest(part).Fingerprint), resolvedRequestSuffix)
	return isFound && resolved.Transaction <= replaced.entryVersion, err
}

func (s recordSet) loadLastReplacement(key []byte) (replacement, error) {
	record, isFound, err := s.loadKeyRecord(key, replacedSuffix)
	if !isFound || err != nil {
		return replacement{}, err
	}
	found := replacement{record.Transaction, record.Transaction, base.Version(record.Payload)}
	written, _, err := s.loadKeyRecord(key, replacedVersionSuffix)
	if written.Transaction == found.entryVersion {
		found.writeVersion = base.Version(written.Payload)
	}
	return found, err
}

func (s recordSet) storeReplacement(key []byte, r replacement) {
	if s.state.FindProgress(s.generation) != nil {
		s.storeKeyRecord(key, replacedSuffix, Record{Transaction: r.entryVersion, Payload: uint64(r.position)})
		s.storeKeyRecord(key, replacedVersionSuffix, Record{Transaction: r.entryVersion, Payload: uint64(r.writeVersion)})
	}
}

// planExpiringSums precedes the writes of a resolution. A value with a ttl has no SumOrigin, so the returned function moves the
// writeVersion of its replacement to each sum that follows it.
func (t *Transaction) planExpiringSums(part *command.Reapplication) (func(), error) {
	type update struct {
		records recordSet
		key     []byte
		replacement
	}
	var updates []update
	for index := range part.Writes {
		write := &part.Writes[index]
		if write.Delta == nil {
			continue
		}
		current, err := t.shard.ReadValue(write.Key)
		if err != nil {
			return nil, err
		}
		for generation := t.context.LastGeneration - 1; generation <= t.context.LastGeneration && current.Expiry.Deadline != 0; generation++ {
			records := t.selectRecords(generation)
			if replaced, err := records.loadLastReplacement(write.Key); err != nil {
				return nil, err
			} else if replaced.hasVersion(current.Version) {
				replaced.writeVersion = t.context.Version
				updates = append(updates, update{records, write.Key, replaced})
			}
		}
	}
	return func() {
		for _, next := range updates {
			next.records.storeReplacement(next.key, next.replacement)
		}
	}, nil
}

// findOriginalGeneration returns the generation of an earlier export whose resolution may have performed the writes of part, or zero.
func (t *Transaction) findOriginalGeneration(part *command.Reapplication) base.Generation {
	if id := t.header.GetID(); id.Generation < t.header.Generation {
		return id.Generation
	}
	for index := 0; t.header.IsMerged && index < len(part.Requests); index++ {
		request := &part.Requests[index]
		if first := request.PastEpochs.GetFirstGeneration(); first < t.header.Generation && t.shard.FindIssuingGeneration(request.Result.Version) == t.header.Generation {
			return cmp.Or(first, t.header.Generation-1)
		}
	}
	return 0
}

// findOriginalPosition returns the position of write in the generation of findOriginalGeneration, or zero if that is unknown.
func (t *Transaction) findOriginalPosition(write *command.ExportedWrite) base.Version {
	if t.header.GetID().Generation >= t.header.Generation {
		return 0
	}
	return t.header.FindOriginalPosition(write)
}

// selectOriginal returns t as the export that had write first would send it, or nil if that is the export of t or the position is unknown.
func (t *Transaction) selectOriginal(write *command.ExportedWrite) *Transaction {
	header := *t.header
	if header.Generation, header.Version = t.header.GetID().Generation, t.findOriginalPosition(write); header.Version == 0 {
		return nil
	}
	return OpenTransaction(t.shard, t.context, t.state, &header)
}

// recordWrittenKeys follows every installation of part. installed has its writes with their new versions, or is nil if all have
// that of the entry.
func (t *Transaction) recordWrittenKeys(part, installed *command.Reapplication) {
	entryVersion, isResolution := t.context.Version, t.header.IsResolution()
	originalGeneration := t.findOriginalGeneration(part)
	for index := range part.Writes {
		write, writeVersion := &part.Writes[index], entryVersion
		if installed != nil {
			writeVersion = installed.Writes[index].Version
		}
		if write.IsCondition {
			continue
		} else if write.Delete && !isResolution { // The addition that creates the key again can keep its exported version.
			writeVersion = min(writeVersion, write.Version)
		}
		if t.header.LastDiverged != 0 && !write.Delete {
			t.records.storeKeyRecord(write.Key, reappliedSuffix, Record{Transaction: entryVersion, Payload: uint64(t.header.Version)})
		}
		if write.Delta == nil && isResolution {
			t.records.storeReplacement(write.Key, replacement{entryVersion, writeVersion, t.header.Version})
			if t.isEarlierExport() { // The next export may have a dropped resolution of t, and transactions that depend on it.
				t.selectRecords(t.header.Generation+1).storeReplacement(write.Key, replacement{entryVersion, writeVersion, lowestPosition})
			}
		}
		if write.Delta == nil && originalGeneration != 0 && (isResolution || !t.isExportedAgain(write)) {
			t.selectRecords(originalGeneration).storeReplacement(write.Key, replacement{entryVersion, writeVersion, t.findOriginalPosition(write)})
		}
	}
}
