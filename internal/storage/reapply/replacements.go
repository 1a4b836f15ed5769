package reapply

import (
	"cmp"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// This file records the writes that can reach a key after the execution of a later dropped transaction. See erased_retries.go.

const (
	// replacedSuffix ends the ID of the record of a replacement. Transaction is its entryVersion, and Payload its position.
	replacedSuffix = "\x17"
	// replacedVersionSuffix ends the ID of the record whose Payload is the writeVersion of the replacement with the entryVersion
	// in Transaction. It exists only if those differ.
	replacedVersionSuffix = "\x1a"
	// reappliedSuffix ends the ID of the record of the last exported put or addition of a key in a shard with diverged entries. Transaction is
	// the version of its entry, and Payload its position.
	reappliedSuffix = "\x1b"
)

// replacement is the last put or delete of a key by a resolution, or by the export of a promotion that may have dropped one.
type replacement struct {
	// entryVersion is zero if there is none. writeVersion is the one that the key has got.
	entryVersion, writeVersion base.Version
	// position is the version of the transaction in its export, or zero if that is unknown.
	position base.Version
}

// loadEarlierReplacement returns the zero value unless the replacement of key may be by a transaction that precedes t.
func (t *Transaction) loadEarlierReplacement(key []byte) (replacement, error) {
	record, isFound, err := t.records.loadKeyRecord(key, replacedSuffix)
	if !isFound || base.Version(record.Payload) > t.header.Version || err != nil {
		return replacement{}, err
	}
	found := replacement{record.Transaction, record.Transaction, base.Version(record.Payload)}
	written, _, err := t.records.loadKeyRecord(key, replacedVersionSuffix)
	if written.Transaction == found.entryVersion {
		found.writeVersion = base.Version(written.Payload)
	}
	return found, err
}

func (s recordSet) storeReplacement(key []byte, r replacement) {
	if s.state.FindProgress(s.generation) == nil {
		return
	}
	s.storeKeyRecord(key, replacedSuffix, Record{Transaction: r.entryVersion, Payload: uint64(r.position)})
	if r.writeVersion != r.entryVersion {
		s.storeKeyRecord(key, replacedVersionSuffix, Record{Transaction: r.entryVersion, Payload: uint64(r.writeVersion)})
	}
}

// findOriginalPosition returns the generation of an earlier export whose resolution may have performed the writes of part, or zero.
// position is that of a replacement.
func (t *Transaction) findOriginalPosition(part *command.Reapplication) (_ base.Generation, position base.Version) {
	if id := t.header.GetID(); id.Generation < t.header.Generation {
		if t.header.IsMultiTag() { // Its ID has no version of a part.
			return id.Generation, 0
		}
		return id.Generation, id.Version
	}
	for index := 0; t.header.IsMerged && index < len(part.Requests); index++ {
		request := &part.Requests[index]
		if first := request.PastEpochs.GetFirstGeneration(); first < t.header.Generation && t.shard.FindIssuingGeneration(request.Result.Version) == t.header.Generation {
			return cmp.Or(first, t.header.Generation-1), 0
		}
	}
	return 0, 0
}

// recordWrittenKeys follows every installation of part. installed has its writes with their new versions, or is nil if all have
// that of the entry.
func (t *Transaction) recordWrittenKeys(part, installed *command.Reapplication) {
	entryVersion, isResolution := t.context.Version, t.header.IsResolution()
	originalGeneration, originalPosition := t.findOriginalPosition(part)
	for index := range part.Writes {
		write, writeVersion := &part.Writes[index], entryVersion
		if installed != nil {
			writeVersion = installed.Writes[index].Version
		}
		if write.IsCondition {
			continue
		}
		if t.header.LastDiverged != 0 && !write.Delete {
			t.records.storeKeyRecord(write.Key, reappliedSuffix, Record{Transaction: entryVersion, Payload: uint64(t.header.Version)})
		}
		if write.Delta == nil && isResolution {
			t.records.storeReplacement(write.Key, replacement{entryVersion, writeVersion, t.header.Version})
		}
		if write.Delta == nil && originalGeneration != 0 && (isResolution || !t.isExportedAgain(write)) {
			t.selectRecords(originalGeneration).storeReplacement(write.Key, replacement{entryVersion, writeVersion, originalPosition})
		}
	}
}
