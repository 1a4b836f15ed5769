package leader

import (
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
)

// finalizeUpgrade raises the cluster version to the highest that this binary supports.
func (l *Leader) finalizeUpgrade(request *twinkvv1.FinalizeUpgradeRequest) (*controlpb.Change, string, error) {
	current, next := uint32(l.state.Topology.ClusterVersion), uint32(l.options.Drift.GetSupportedVersions().Max)
	if blocker := controlpb.FindFinalizationBlocker(l.buildStatus(), request.AllowMissingNodes); blocker != "" {
		return nil, "", status.Error(codes.FailedPrecondition, blocker)
	}
	if next == current {
		return nil, fmt.Sprintf("the cluster version is already %d", current), nil
	}
	return &controlpb.Change{ClusterVersion: next}, fmt.Sprintf("raised the cluster version from %d to %d", current, next), nil
}

// findUnstoredVersion is findCompletionBlocker for a finalization.
func (l *Leader) findUnstoredVersion(request *twinkvv1.FinalizeUpgradeRequest) string {
	hasStoredVersion := func(id base.NodeID) bool {
		s := l.sessions.Get(id)
		return s.IsAdmitted && s.Report.StoredClusterVersion >= uint32(l.state.Topology.ClusterVersion)
	}
	// A promotion reads a majority of a set.
	for site, set := range l.state.Mode.Sets {
		if len(set.Nodes) > 0 && !set.HasMajority(hasStoredVersion) && !request.AllowMissingNodes {
			return "site " + l.state.Topology.SiteNames[site] +
				" has not stored it, so earlier binaries could still promote that site; check the link and those nodes"
		}
	}
	for _, node := range l.state.Topology.Nodes {
		if node.Role == topology.RoleStorage && l.sessions.IsUp(l.sessions.Get(node.ID)) && !hasStoredVersion(node.ID) {
			return node.Name + " has not stored it, and refuses the recovery and bulk commands; check that node"
		}
	}
	return ""
}

// checkOperationVersion refuses the controller's part of a recovery before the finalization.
func checkOperationVersion(request proto.Message, clusterVersion version.Version) error {
	switch request.(type) {
	case *twinkvv1.RetireNodesRequest, *twinkvv1.PlaceShardsRequest, *twinkvv1.RejoinRequest:
		if err := version.CheckFinalized("a recovery", clusterVersion); err != nil {
			return status.Error(codes.FailedPrecondition, err.Error())
		}
	}
	return nil
}
