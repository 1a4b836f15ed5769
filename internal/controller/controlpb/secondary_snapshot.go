package controlpb

import (
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
)

// SetSecondarySnapshot adds snapshot and its age at now to status, unless snapshot is zero.
func SetSecondarySnapshot(status *twinkvv1.Status, snapshot base.Snapshot, now time.Time) {
	if !snapshot.IsZero() {
		status.SecondarySnapshot = snapshot.String()
		status.SecondarySnapshotAgeMs = new(max(now.UnixMilli()-snapshot.UnixMilli, 0))
	}
}
