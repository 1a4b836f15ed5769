package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
)

type reportRecorder struct {
	Environment
	targetIDs []base.NodeID
}

func (r *reportRecorder) GetTime() time.Duration { return 0 }

func (r *reportRecorder) ReportState(_ command.StateReport, targets []topology.Node) {
	for _, target := range targets {
		r.targetIDs = append(r.targetIDs, target.ID)
	}
}

func TestStateReportReachesEverySiteThatMayBeSecondary(t *testing.T) {
	const secondaryNode, primaryNode = 1, 2
	for name, test := range map[string]struct {
		source     base.NodeID
		generation base.Generation
		expected   []base.NodeID
	}{
		"current map":                {primaryNode, 1, []base.NodeID{secondaryNode}},
		"map from before switchover": {secondaryNode, 1, []base.NodeID{primaryNode, secondaryNode}},
		"map from before promotion":  {secondaryNode, 2, []base.NodeID{primaryNode}},
	} {
		recorder := &reportRecorder{}
		r := &Router{options: Options{Environment: recorder}}
		r.SetTopology(&topology.Topology{Generation: 1, PrimarySite: 1, Nodes: []topology.Node{
			{ID: secondaryNode, Role: topology.RoleStorage}, {ID: primaryNode, Role: topology.RoleStorage, Site: 1},
		}}, time.Second)
		r.observeStateID(test.source, &command.Response{Generation: test.generation, StateID: 2})
		require.Equal(t, test.expected, recorder.targetIDs, name)
	}
}
