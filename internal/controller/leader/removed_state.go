package leader

import (
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/topology"
)

// decideRemovedStates records the active state for a removed storage node, once no leader replicates to it any more. A
// promotion then needs its disk for no later recovery marker.
func (l *Leader) decideRemovedStates() *controlpb.Change {
	for index := range l.state.Topology.Nodes {
		node := &l.state.Topology.Nodes[index]
		if node.Role == topology.RoleStorage && node.State == topology.NodeRemoved && node.RemovedStateID == 0 && l.areLeadersInformed() {
			record := proto.CloneOf(l.state.Stored.Nodes[index])
			record.Node.RemovedStateId = uint64(l.state.Mode.ActiveID)
			return makeNodeChange(record)
		}
	}
	return nil
}

// areLeadersInformed reports whether every shard is served by a node with the current topology.
func (l *Leader) areLeadersInformed() bool {
	servingCount := 0
	for _, s := range l.sessions.IterateStorageNodes {
		if l.sessions.IsUp(s) && s.Report.TopologyVersion == l.state.Topology.Version {
			servingCount += int(s.Report.Load.GetServingCount())
		}
	}
	return servingCount == len(l.state.Topology.Layouts)
}
