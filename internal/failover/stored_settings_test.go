package failover

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/topology"
)

func TestNewestSettingsDoNotDependOnReplyOrder(t *testing.T) {
	// The first candidate of each case is the newest.
	for _, candidates := range [][]storedSettings{
		{{version: 5, topologyVersion: 7}, {topologyVersion: 7}},
		{{version: 5, topologyVersion: 2}, {topologyVersion: 2}, {version: 4, topologyVersion: 3}},
		{{topologyVersion: 8}, {version: 5, topologyVersion: 7}},
		{{generation: 1, topologyVersion: 1}, {topologyVersion: 9}, {version: 5, topologyVersion: 9}},
	} {
		candidates[0].settings.WritesHeld = true
		for index := range candidates {
			rotated := slices.Concat(candidates[index:], candidates[:index])
			require.True(t, selectNewestSettings(rotated).WritesHeld, "candidates=%+v", rotated)
		}
	}
}

// Only a node of cluster version 2, which reports no version, has received the higher margin.
func TestEvidenceUsesLargestMarginOfUnorderedSettings(t *testing.T) {
	view := &ClusterView{Topology: &topology.Topology{Version: 7}, storedSettings: []storedSettings{
		{settings: topology.Settings{ClockMargin: time.Second}, version: 5, topologyVersion: 7},
		{settings: topology.Settings{ClockMargin: 2 * time.Second}, topologyVersion: 7},
		{settings: topology.Settings{ClockMargin: 3 * time.Second}, version: 4, topologyVersion: 7},
	}}
	view.Settings = selectNewestSettings(view.storedSettings)
	require.Equal(t, 2*time.Second, view.SelectClockMargin())
}
