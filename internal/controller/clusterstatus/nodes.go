package clusterstatus

import (
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// GetHealth returns one of the controlpb.Health constants.
func (p *Process) GetHealth() string {
	switch {
	case !p.IsLive, p.Node.Role == topology.RoleStorage && p.Node.State == topology.NodeRemoved:
		return controlpb.HealthDown
	case !p.IsAdmitted:
		return controlpb.HealthJoining
	case p.Load.GetNetworkStalled():
		return controlpb.HealthNetworkStalled
	case p.Load.GetWithdrawn():
		return controlpb.HealthDiskFull
	case !p.IsUp:
		return controlpb.HealthDiskStalled
	case p.IsUnanswered:
		return controlpb.HealthOneWay
	case p.Load.GetStopping(): // Its last report outlasts its exit.
		return controlpb.HealthStopping
	default:
		return controlpb.HealthUp
	}
}

func (in *Input) describeProcess(process *Process) *twinkvv1.NodeStatus {
	node, load := process.Node, process.Load
	result := controlpb.DescribeNode(in.State.Topology, node)
	result.Health, result.ControllerRole = process.GetHealth(), process.ControllerRole
	result.StateId, result.LastContactMs = uint64(process.StateID), convertToMilliseconds(process.ContactAge)
	result.MinClusterVersion = process.Configuration.GetMinClusterVersion()
	result.MaxClusterVersion = process.Configuration.GetMaxClusterVersion()
	result.HasQuarantinedStore = process.HasQuarantinedStore
	isDown := result.Health == controlpb.HealthDown
	if !isDown {
		result.Alarms = process.Alarms
	}
	if node.Role == topology.RoleController {
		return result
	}
	// A layout changes before the copy starts, whereas a node deletes a replica only after its shard has dropped it.
	result.Drained = process.IsUnreferenced
	if process.IsUp {
		result.Drained = node.State == topology.NodeDraining && load.GetReplicaCount() == 0 && in.countAssignedReplicas(node.ID) == 0
	}
	if isDown || load == nil {
		result.ReplicaCount = in.countAssignedReplicas(node.ID)
		return result
	}
	result.ReplicaCount, result.LeaderCount = load.ReplicaCount, load.LeaderCount
	result.LaggingShardCount, result.WritesPerSecond = load.LaggingCount, load.WriteRate
	result.WriteP99Ms = convertToMilliseconds(ComputePercentile(load.WriteLatencies, 99))
	return result
}

func (in *Input) countAssignedReplicas(id base.NodeID) (count uint32) {
	for _, layout := range in.State.Topology.Layouts {
		if slices.Contains(layout[:], id) {
			count++
		}
	}
	return count
}
