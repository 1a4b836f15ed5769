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

func TestStateReportReachesNodesThatOutdatedMapLacks(t *testing.T) {
	const primaryNode, keptNode, movedNode, addedNode, laterNode = 1, 2, 3, 4, 5
	makeTopology := func(generation base.Generation, version uint64, lastID base.NodeID) *topology.Topology {
		result := &topology.Topology{Generation: generation, Version: version}
		for id := base.NodeID(primaryNode); id <= lastID; id++ {
			node := topology.Node{ID: id, Role: topology.RoleStorage}
			if id != primaryNode {
				node.Site = 1
			}
			if id == movedNode && lastID >= addedNode {
				node.Addresses.Stream = "moved"
			}
			result.Nodes = append(result.Nodes, node)
		}
		return result
	}
	for name, test := range map[string]struct {
		// The response has responseVersion, and the client's map has version 1. It then receives next, and a later map.
		responseVersion uint64
		next            *topology.Topology
		expected        []base.NodeID
	}{
		"current map":             {1, makeTopology(1, 2, addedNode), nil},
		"outdated map":            {2, makeTopology(1, 2, addedNode), []base.NodeID{movedNode, addedNode}},
		"next map outdated too":   {3, makeTopology(1, 2, addedNode), []base.NodeID{movedNode, addedNode, laterNode}},
		"next map from promotion": {3, makeTopology(2, 2, addedNode), []base.NodeID{movedNode, addedNode}},
	} {
		recorder := &reportRecorder{}
		r := &Router{options: Options{Environment: recorder}}
		r.SetTopology(makeTopology(1, 1, movedNode), time.Second)
		r.observeStateID(primaryNode, &command.Response{Generation: 1, TopologyVersion: test.responseVersion, StateID: 2})
		require.Equal(t, []base.NodeID{keptNode, movedNode}, recorder.targetIDs, name)
		recorder.targetIDs = nil
		r.SetTopology(test.next, time.Second)
		r.SetTopology(makeTopology(test.next.Generation, 3, laterNode), time.Second)
		require.Equal(t, test.expected, recorder.targetIDs, name)
	}
}
