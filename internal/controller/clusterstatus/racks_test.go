package clusterstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/topology"
)

func TestSharedRackDegradesStatus(t *testing.T) {
	var builder Builder
	input := makeHealthyInput(t)
	require.Equal(t, controlpb.SeverityOK, builder.BuildStatus(input).Severity)

	current := input.State.Topology
	layout := current.Layouts[0]
	current.FindNode(layout[topology.SlotPrimaryVoter]).Rack = current.FindNode(layout[topology.SlotLeader]).Rack
	current.Version++
	result := builder.BuildStatus(input)
	require.Equal(t, controlpb.SeverityWarning, result.Severity)
	require.Equal(t, []string{"4 shards with both replicas of east in one rack: that site needs a node in another rack"}, result.DegradedReasons)
}
