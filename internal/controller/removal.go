package controller

import (
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// parseConfirmation reports whether the operator has confirmed a loss of data by typing the cluster's name.
func (l *leader) parseConfirmation(confirmation string) (bool, error) {
	if confirmation != "" && confirmation != l.options.ClusterName {
		return false, status.Errorf(codes.InvalidArgument, "the confirmation of data loss names cluster %q, but this is %q", confirmation, l.options.ClusterName)
	}
	return confirmation != "", nil
}

// checkDispensable fails unless every shard keeps a majority without the disks of nodes, or the loss is confirmed.
//
// Layouts alone cannot show that: they name the intended members, and a repair changes them before the new member
// has any data. So every shard must also have a leader that reaches a majority, which then holds all its writes.
// The layouts cover the moment in which leaders still count a node that has just stopped.
func (l *leader) checkDispensable(nodes []*topology.Node, confirmation string) error {
	if isConfirmed, err := l.parseConfirmation(confirmation); isConfirmed || err != nil {
		return err
	}
	var names []string
	var ids []base.NodeID
	for _, node := range nodes {
		s := l.getSession(node.ID)
		isEmpty := l.state.findRecord(node.ID).EpochUnused || l.isUp(s) && s.report.Load.GetReplicaCount() == 0
		if !isEmpty {
			names, ids = append(names, node.Name), append(ids, node.ID)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	remains := func(id base.NodeID) bool { return id != 0 && !slices.Contains(ids, id) && l.isUp(l.getSession(id)) }
	affectedCount := 0
	for _, layout := range l.state.topology.Layouts {
		isAssigned := slices.ContainsFunc(layout[:], func(id base.NodeID) bool { return slices.Contains(ids, id) })
		if isAssigned && !hasLayoutMajority(layout, remains) {
			affectedCount++
		}
	}
	affectedCount = max(affectedCount, len(l.state.topology.Layouts)-int(l.buildStatus().ServingShardCount))
	if affectedCount == 0 {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "%d shards have no majority without %s, which may hold their last copy; "+
		"start the nodes that are down, run `twinkv dr recover` if they are lost, or pass --confirm-data-loss CLUSTER_NAME",
		affectedCount, strings.Join(names, ", "))
}

// hasLayoutMajority reports whether two of the three voters remain. Either secondary node can be the third voter.
func hasLayoutMajority(layout topology.Layout, remains func(base.NodeID) bool) bool {
	hasLeader, hasPartner := remains(layout[topology.SlotLeader]), remains(layout[topology.SlotPrimaryVoter])
	return hasLeader && hasPartner || (hasLeader || hasPartner) && slices.ContainsFunc(layout[topology.SlotSecondaryVoter:], remains)
}
