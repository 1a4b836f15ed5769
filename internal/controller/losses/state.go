package losses

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/controller/losses/lossespb"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// State is a value of twinkvv1.MissingWrites.State.
type State string

// The states. The first five are open.
const (
	// StateUnknown means that the verdict, or what was done about it, is not recorded.
	StateUnknown     State = "unknown"
	StateNotExported State = "not-exported"
	// StatePartlyExported means that no export is known to have every dropped write.
	StatePartlyExported State = "partly-exported"
	StateExported       State = "exported"
	StateInConflict     State = "in-conflict"
	StateApplied        State = "applied"
	// StateResolved means that each dropped write is back, or has been discarded in a conflict.
	StateResolved State = "resolved"
	StateAccepted State = "accepted"
	// StateNone means that the recovery has dropped no acknowledged write.
	StateNone State = "none"
)

// IsOpen reports whether acknowledged writes may be missing whose loss nobody has accepted.
func (s State) IsOpen() bool {
	return s != StateApplied && s != StateResolved && s != StateAccepted && s != StateNone
}

// LacksExport reports whether an export from further disks could have further writes.
func (s State) LacksExport() bool {
	return s == StateUnknown || s == StateNotExported || s == StatePartlyExported
}

func computeState(entry *lossespb.Entry) State {
	state := computeProgress(entry)
	if state.IsOpen() && entry.Acceptance != nil {
		return StateAccepted
	}
	return state
}

// computeProgress is computeState without the acceptance.
func computeProgress(entry *lossespb.Entry) State {
	export := findBestExport(entry)
	needsExport := entry.MayHaveDroppedWrites || entry.Cause != lossespb.Cause_CAUSE_PROMOTION
	switch {
	case entry.Revision == 0, entry.PredatesLedger && needsExport && export == nil:
		return StateUnknown
	case needsExport && export == nil:
		return StateNotExported
	case needsExport && !isExportComplete(entry, export):
		return StatePartlyExported
	case isExportUnapplied(export), isRemovalUnapplied(entry):
		return StateExported
	case countUnlistedConflicts(entry)+countOpenConflicts(entry) > 0:
		return StateInConflict
	case entry.WorkList.GetDiscardedCount() > 0:
		return StateResolved
	case export.GetDescription().GetChecksum() != 0, entry.Removed != nil:
		return StateApplied
	default:
		return StateNone
	}
}

func isExportUnapplied(export *lossespb.Export) bool {
	return export.GetDescription().GetChecksum() != 0 && export.Result == nil
}

func isRemovalUnapplied(entry *lossespb.Entry) bool {
	return entry.Removed != nil && entry.Removed.Result == nil
}

// isExportComplete reports whether export has every write that the promotion of entry has dropped.
func isExportComplete(entry *lossespb.Entry, export *lossespb.Export) bool {
	isUnexportedCopy := func(fingerprint uint64) bool { return isOtherCopy(entry, export, offline.Fingerprint(fingerprint)) }
	return export.Description.Complete && export.Description.Revision >= entry.Revision &&
		!slices.ContainsFunc(entry.ReturnedFingerprints, isUnexportedCopy)
}

// isOtherCopy reports whether export has read the store of fingerprint with other logs, which may have had fewer writes.
// Only a complete export of this copy, with fewer writes, rules that out.
func isOtherCopy(entry *lossespb.Entry, export *lossespb.Export, fingerprint offline.Fingerprint) bool {
	return fingerprint.IsOtherCopy(export.Description.StoreFingerprints) && !slices.ContainsFunc(entry.Exports, func(other *lossespb.Export) bool {
		return other.Description.Complete && other.Description.WriteCount < export.Description.WriteCount &&
			slices.Contains(other.Description.StoreFingerprints, uint64(fingerprint))
	})
}

// findBestExport returns the export that decides the state of entry, or nil. Under a verdict without a dropped write, an
// export has only writes that were never acknowledged.
func findBestExport(entry *lossespb.Entry) *lossespb.Export {
	if len(entry.Exports) == 0 || !entry.MayHaveDroppedWrites {
		return nil
	}
	return slices.MaxFunc(entry.Exports, makeExportOrder(entry))
}

// isExportSuperseded reports whether export had gaps, and another one has followed a later revision. An export from before
// a shard resumed has all keys of that shard, so its size says nothing about its coverage.
func isExportSuperseded(entry *lossespb.Entry, export *lossespb.Export) bool {
	return !export.Description.Complete && slices.ContainsFunc(entry.Exports, func(other *lossespb.Export) bool {
		return other.Description.Revision > export.Description.Revision
	})
}

// makeExportOrder ranks by completeness, and then by size, because older copies of all disks also seem complete.
func makeExportOrder(entry *lossespb.Entry) func(a, b *lossespb.Export) int {
	return func(a, b *lossespb.Export) int {
		return cmp.Or(
			compareFlags(isExportComplete(entry, a), isExportComplete(entry, b)),
			compareFlags(isExportSuperseded(entry, b), isExportSuperseded(entry, a)),
			cmp.Compare(a.Description.WriteCount, b.Description.WriteCount),
			compareFlags(isExportUnapplied(b), isExportUnapplied(a)),
			cmp.Compare(b.Result.GetUnlistedCount(), a.Result.GetUnlistedCount()))
	}
}

// compareFlags orders false before true.
func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	default:
		return -1
	}
}
