package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

// A restarted primary node has no ObservedAt, and the status of a secondary node would advise a promotion.
func TestStaleStatusOfPrimarySiteIsPreferred(t *testing.T) {
	nodes := []*twinkvv1.NodeStatus{{Name: "east-1", Site: "east"}, {Name: "west-1", Site: "west"}}
	primary := &twinkvv1.Status{Generation: 1, Stale: true, PrimarySite: "east", Nodes: nodes, Source: "east-1"}
	secondary := &twinkvv1.Status{Generation: 1, Stale: true, PrimarySite: "east", Nodes: nodes, Source: "west-1", ObservedAt: timestamppb.Now()}
	require.True(t, isMoreRecent(primary, secondary))
	require.False(t, isMoreRecent(secondary, primary))
	secondary.Fenced = true
	require.False(t, isMoreRecent(primary, secondary))
	secondary.Fenced, secondary.Generation = false, 2
	require.False(t, isMoreRecent(primary, secondary))
}
