package controlpb

import (
	"fmt"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
)

// FindSwitchoverBlocker returns why a switchover cannot start in status, or "". isTransient is set if the cluster
// normally removes that cause by itself, as it does in the moments after a rejoin.
func FindSwitchoverBlocker(status *twinkvv1.Status) (blocker string, isTransient bool) {
	if status.Mode != base.ModeSync.String() || status.Maintenance {
		return "the mode is " + status.Mode + ", expected sync without maintenance", false
	}
	for _, node := range ListUnhealthyNodes(status) {
		if blocker = fmt.Sprintf("%s is %s; start or remove it", node.Name, node.Health); node.Health != HealthJoining {
			return blocker, false
		}
	}
	switch {
	case blocker != "":
		return blocker, true
	case status.Operation != "":
		return "replicas are moving: " + status.Operation, true
	case status.ServingShardCount < status.ShardCount:
		return fmt.Sprintf("only %d of %d shards are serving", status.ServingShardCount, status.ShardCount), true
	case status.LaggingShardCount > 0:
		return FormatCount(status.LaggingShardCount, "shard") + " not current in both sites", true
	default:
		return "", false
	}
}

// ListUnhealthyNodes returns the storage nodes and controllers that are neither up nor removed.
func ListUnhealthyNodes(status *twinkvv1.Status) (nodes []*twinkvv1.NodeStatus) {
	for _, node := range status.Nodes {
		if node.Health != HealthUp && node.State != "removed" {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
