package losses

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/losses/lossespb"
)

// CausePromotion is the twinkvv1.MissingWrites.Cause of the only recovery whose dropped writes can be exported.
const CausePromotion = "promotion"

func getCauseName(cause lossespb.Cause) string {
	switch cause {
	case lossespb.Cause_CAUSE_PROMOTION:
		return CausePromotion
	case lossespb.Cause_CAUSE_RECOVER:
		return "recover"
	case lossespb.Cause_CAUSE_IMPORT:
		return "import"
	case lossespb.Cause_CAUSE_SALVAGE:
		return "salvage"
	default:
		return "recovery"
	}
}

func formatID(entry *lossespb.Entry) string {
	if entry.Cause == lossespb.Cause_CAUSE_PROMOTION {
		return fmt.Sprintf("%s-%d", CausePromotion, entry.Generation)
	}
	return fmt.Sprintf("%s-%d.%d", getCauseName(entry.Cause), entry.Generation, entry.Serial)
}

// ListMissingWrites returns twinkvv1.Status.MissingWrites.
func (l Ledger) ListMissingWrites() (list []*twinkvv1.MissingWrites) {
	for index, entry := range l.entries {
		described := describeEntry(entry)
		// A recovery can drop even an apply that had reached sync, if it has no current replica of either site.
		hasLaterRecovery := index+1 < len(l.entries) && l.entries[index+1].Generation == entry.Generation
		if state := State(described.State); hasLaterRecovery && (state == StateApplied || state == StateResolved) {
			described.Summary += fmt.Sprintf("; if %s followed the apply, it may have dropped some again, and `twinkv dr reconcile apply` with the same files repeats those",
				formatID(l.entries[index+1]))
		}
		list = append(list, described)
	}
	return list
}

func describeEntry(entry *lossespb.Entry) *twinkvv1.MissingWrites {
	state, export := computeState(entry), findBestExport(entry)
	described := &twinkvv1.MissingWrites{
		Id: formatID(entry), Cause: getCauseName(entry.Cause), Generation: entry.Generation, Time: entry.Time,
		State: string(state), Open: state.IsOpen(), HasUnappliedExport: isExportUnapplied(export), Acceptance: entry.Acceptance,
		RemovalChecksum: entry.Removed.GetChecksum(), MayPrecedeVersion_5: entry.PredatesLedger || entry.Revision == 0,
	}
	describeWrites(entry, described)
	openCount := countOpenConflicts(entry)
	if export.GetResult() != nil || entry.Removed.GetResult() != nil || entry.ListedCount > 0 {
		described.ConflictCount = new(openCount + countUnlistedConflicts(entry))
	}
	if state.IsOpen() {
		described.OpenConflictCount = uint32(openCount)
	}
	if isRemovalUnapplied(entry) {
		described.UnappliedRemovalPath = entry.Removed.ExportPath
	} else if entry.Removed != nil {
		described.RemovalApplied = entry.Removed.Result.UnlistedCount+openCount == 0
	}
	described.Summary = summarizeState(described)
	return described
}

func summarizeState(missing *twinkvv1.MissingWrites) string {
	switch State(missing.State) {
	case StateNotExported:
		if missing.Cause != CausePromotion {
			return "acknowledged writes may be missing, and no command exports them; `twinkv dr audit` lists partial multi-tag transactions"
		}
		return "acknowledged writes may be missing, and `twinkv dr reconcile` has not exported them"
	case StatePartlyExported:
		return "acknowledged writes may be missing: the export lacks disks, has unproven writes or is outdated"
	case StateExported:
		return "exported writes are missing until they are applied"
	case StateInConflict:
		return english.Plural(int(missing.GetConflictCount()), "transaction is", "transactions are") + " missing because of conflicts"
	case StateApplied:
		return "every dropped write has been put back"
	case StateResolved:
		return "every dropped write has been put back, or discarded by an operator"
	case StateAccepted:
		return "an operator has accepted the loss of the missing writes"
	case StateNone:
		return "no acknowledged write was dropped"
	default:
		return "it is not recorded whether acknowledged writes are missing"
	}
}

// ListOpen returns the open elements of status.MissingWrites, the oldest first.
func ListOpen(status *twinkvv1.Status) []*twinkvv1.MissingWrites {
	return slices.DeleteFunc(slices.Clone(status.GetMissingWrites()), func(missing *twinkvv1.MissingWrites) bool { return !missing.Open })
}

// AreRemovedWritesReleased reports whether the shards may delete their copy of the writes that were removed by the promotion
// which started generation. A later open recovery prevents that, because it may have dropped their apply. status may be nil.
func AreRemovedWritesReleased(status *twinkvv1.Status, generation uint32) bool {
	list := status.GetMissingWrites()
	index := slices.IndexFunc(list, func(missing *twinkvv1.MissingWrites) bool {
		return missing.Cause == CausePromotion && missing.Generation == generation
	})
	return index >= 0 && (list[index].RemovalApplied || State(list[index].State) == StateAccepted) &&
		!slices.ContainsFunc(list[index+1:], (*twinkvv1.MissingWrites).GetOpen)
}

// ArePinnedRequestsReleased reports whether the shards may delete the expired request IDs that they keep for the exports and the
// conflicts of the promotion which started generation. status may be nil.
func ArePinnedRequestsReleased(status *twinkvv1.Status, generation uint32) bool {
	list := status.GetMissingWrites()
	index := slices.IndexFunc(list, func(missing *twinkvv1.MissingWrites) bool {
		return missing.Cause == CausePromotion && missing.Generation == generation
	})
	return index >= 0 && !slices.ContainsFunc(list[index:], (*twinkvv1.MissingWrites).GetOpen)
}
