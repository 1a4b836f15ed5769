package leader

import (
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/epoch"
)

// secondarySnapshot is the newest snapshot that the secondary site holds completely, according to the last reports.
type secondarySnapshot struct {
	// snapshot is zero if none is known.
	snapshot base.Snapshot
	// retainedEpoch is the secondary_epoch of directives.
	retainedEpoch base.Epoch
	// validUntil limits how often all layouts are examined.
	validUntil env.Instant
}

func (l *Leader) getSecondarySnapshot() *secondarySnapshot {
	cached, current := &l.secondarySnapshot, l.state.Topology
	if l.now < cached.validUntil {
		return cached
	}
	progress := make([]epoch.Progress, current.Nodes[len(current.Nodes)-1].ID+1)
	for node, s := range l.iterateStorageNodes {
		if node.Site == current.PrimarySite {
			continue
		}
		snapshot, err := base.ParseSnapshot(s.report.Load.GetCompleteSnapshot())
		if err == nil && snapshot.Generation == current.Generation {
			progress[node.ID] = epoch.Progress{Snapshot: snapshot, Missing: s.report.Load.IncompleteShards}
		}
	}
	cached.snapshot = epoch.FindSecondarySnapshot(current.Layouts, progress)
	cached.retainedEpoch, cached.validUntil = cached.snapshot.Epoch, l.now.Add(timing.HeartbeatInterval)
	lacksSecondary := func(layout topology.Layout) bool {
		return layout[topology.SlotSecondaryVoter] == 0 && layout[topology.SlotLearner] == 0
	}
	if slices.ContainsFunc(current.Layouts, lacksSecondary) {
		cached.retainedEpoch = base.MaxEpoch
	}
	return cached
}

func (l *Leader) addSecondarySnapshot(status *twinkvv1.Status) {
	if snapshot := l.getSecondarySnapshot().snapshot; !snapshot.IsZero() {
		status.SecondarySnapshot = snapshot.String()
		status.SecondarySnapshotAgeMs = new(max(l.environment.GetWallTime().UnixMilli()-snapshot.UnixMilli, 0))
	}
}
