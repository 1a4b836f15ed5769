package floor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/epoch"
)

func TestFeedAdvancesWhileSomeShardIsAlwaysMoving(t *testing.T) {
	current := &topology.Topology{Layouts: []topology.Layout{{0, 0, 1, 2}, {0, 0, 1, 2}}}
	var copies feedCopies
	for completeEpoch := base.Epoch(1); completeEpoch <= 5; completeEpoch++ {
		snapshot := base.Snapshot{Generation: 1, Epoch: completeEpoch}
		progress := []epoch.Progress{{}, {Snapshot: snapshot}, {Snapshot: snapshot}}
		progress[2].Missing.Add(int(completeEpoch % 2))
		require.Equal(t, completeEpoch-1, copies.advanceEpoch(current, progress))
	}
}
