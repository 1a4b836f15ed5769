package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata/metadatatest"
	"github.com/puvela/twinkv/internal/core/topology"
)

// Nodes expose controllers that have forgotten the change by that version.
func TestAsyncPolicyChangeRaisesTopologyVersion(t *testing.T) {
	state := metadatatest.NewState(t)
	previousVersion, settings := state.Topology.Version, state.Settings
	settings.AsyncPolicy = topology.AsyncManual
	require.NoError(t, state.ApplyChange(&controlpb.Change{Settings: controlpb.EncodeSettings(settings)}))
	require.Greater(t, state.Topology.Version, previousVersion)
}
