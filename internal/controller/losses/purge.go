package losses

import (
	"errors"
	"fmt"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/losses/lossespb"
	"github.com/puvela/twinkv/internal/core/base"
)

// OpenError refuses the purge of a store that may hold writes of an open entry.
type OpenError struct{ Missing *twinkvv1.MissingWrites }

func (e *OpenError) Error() string {
	return fmt.Sprintf("it predates %s, which is %s: %s", e.Missing.Id, e.Missing.State, e.Missing.Summary)
}

// CheckPurge fails if the quarantined store may hold the only copy of an acknowledged write. A store whose identity
// is unreadable counts as the oldest possible.
func (l Ledger) CheckPurge(store *twinkvv1.CheckPurgeRequest) error {
	for _, entry := range l.entries {
		// A later recovery counts too, because it can have dropped the apply of the store's writes.
		if computeState(entry).IsOpen() && mayPredate(store, entry) {
			return &OpenError{describeEntry(entry)}
		}
	}
	if max(store.StateId, 1) <= l.unrecordedStateID {
		return fmt.Errorf("it has state ID %d, and the recoveries through state ID %d are not recorded", store.StateId, l.unrecordedStateID)
	}
	if entry := l.findEntry(l.getPromotion(max(store.Generation, 1) + 1)); entry != nil {
		return checkFencedStore(store, entry)
	}
	return nil
}

// mayPredate reports whether store may have left the cluster by the time of entry. Its state ID alone does not show
// that: a node that was hung adopts the active one before it learns of its retirement.
func mayPredate(store *twinkvv1.CheckPurgeRequest, entry *lossespb.Entry) bool {
	if store.Generation != entry.Generation || entry.Cause == lossespb.Cause_CAUSE_PROMOTION {
		return store.Generation < entry.Generation
	}
	isSuccessor := func(current uint32) bool {
		return base.StoreID(current).GetNode() == base.StoreID(store.Store).GetNode() && current > store.Store
	}
	return store.StateId <= entry.StateId || len(entry.CurrentStores) == 0 || slices.ContainsFunc(entry.CurrentStores, isSuccessor)
}

// checkFencedStore fails unless the closed entry of the promotion that ended the generation of store accounts for it.
func checkFencedStore(store *twinkvv1.CheckPurgeRequest, entry *lossespb.Entry) error {
	switch isAccepted := entry.Acceptance != nil; {
	case isAccepted && len(entry.CurrentStores) == 0:
		return nil
	case !slices.Contains(entry.CurrentStores, store.Store+uint32(base.StoreSerialGap)):
		return errors.New("it was not its node's store at the promotion, so it may hold writes of a recovery that the promoted site never heard of")
	case isAccepted, !entry.MayHaveDroppedWrites, slices.Contains(findBestExport(entry).Description.StoreFingerprints, store.Fingerprint):
		return nil
	default:
		return errors.New("`twinkv dr reconcile` has not exported this copy of the store; export it together with the others")
	}
}
