package feedreader

import "github.com/puvela/twinkv/internal/core/base"

// maxUnsafeCount bounds the snapshots of a rollbackTracker. Omitting one only moves a rollback further back.
const maxUnsafeCount = 1024

// rollbackTracker finds the last delivered cursor that no promotion takes back.
type rollbackTracker struct {
	// safe is the snapshot of that cursor, or zero. unsafe are those of later ones, oldest first.
	safe   base.Snapshot
	unsafe []base.Snapshot
	// safeEpoch is the last feed.Bounds.SafeEpoch.
	safeEpoch base.Epoch
}

func makeRollbackTracker(start Cursor) rollbackTracker {
	return rollbackTracker{safe: start.Safe, unsafe: []base.Snapshot{start.Snapshot}}
}

func (t *rollbackTracker) setSafeEpoch(epoch base.Epoch) {
	t.safeEpoch = epoch
	for len(t.unsafe) > 0 && t.unsafe[0].Epoch <= epoch {
		t.safe, t.unsafe = t.unsafe[0], t.unsafe[1:]
	}
}

// addCursor returns the cursor of the next delivered snapshot.
func (t *rollbackTracker) addCursor(snapshot base.Snapshot) Cursor {
	if snapshot.Epoch <= t.safeEpoch {
		t.safe, t.unsafe = snapshot, nil
		return Cursor{Snapshot: snapshot}
	}
	t.unsafe = append(t.unsafe[:min(len(t.unsafe), maxUnsafeCount-1)], snapshot)
	return Cursor{Snapshot: snapshot, Safe: t.safe}
}
