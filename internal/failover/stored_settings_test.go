package failover

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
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
