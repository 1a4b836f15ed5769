package feedreader

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
)

// maxUnsafeCount bounds the snapshots of a rollbackTracker. Omitting one only moves a rollback further back.
// It keeps the oldest, for a promotion behind a cut link, and the newest, for one while a secondary node is down.
const maxUnsafeCount = 1024

// rollbackTracker finds the last delivered cursor that no promotion takes back.
type rollbackTracker struct {
	// safe is the snapshot of that cursor, or that of the start while there is none, because a promotion can still keep the start.
	// unsafe are those of the cursors above safeEpoch, oldest first.
	safe   base.Snapshot
	unsafe []base.Snapshot
	// safeEpoch is the last feed.Bounds.SafeEpoch.
	safeEpoch base.Epoch
}

func makeRollbackTracker(start Cursor) rollbackTracker {
	return rollbackTracker{safe: cmp.Or(start.Safe, start.Snapshot), unsafe: []base.Snapshot{start.Snapshot}}
}

func (t *rollbackTracker) setSafeEpoch(epoch base.Epoch) {
	t.safeEpoch = epoch
	for len(t.unsafe) > 0 && t.unsafe[0].Epoch <= epoch {
		t.safe, t.unsafe = t.unsafe[0], t.unsafe[1:]
	}
}

// findTarget returns the last known cursor that a promotion may have kept. kept is feed.Bounds.GetKeptSnapshot, and can be zero.
func (t *rollbackTracker) findTarget(kept base.Snapshot) base.Snapshot {
	for _, snapshot := range slices.Backward(t.unsafe) {
		if snapshot.Generation == kept.Generation && snapshot.Epoch <= kept.Epoch {
			return snapshot
		}
	}
	return t.safe
}

// addCursor returns the cursor of the next delivered snapshot.
func (t *rollbackTracker) addCursor(snapshot base.Snapshot) Cursor {
	if snapshot.Epoch <= t.safeEpoch {
		t.safe, t.unsafe = snapshot, nil
		return Cursor{Snapshot: snapshot}
	}
	if len(t.unsafe) == maxUnsafeCount {
		t.unsafe = slices.Delete(t.unsafe, maxUnsafeCount/2, maxUnsafeCount/2+1)
	}
	t.unsafe = append(t.unsafe, snapshot)
	return Cursor{Snapshot: snapshot, Safe: t.safe}
}
