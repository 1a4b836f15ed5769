package proof

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// A shard that has lost its majority lacks no acknowledged write if a promotion would name none for it: the cluster is still under
// the two-site rule, and every secondary member that can have voted has answered. The operator has confirmed that the dead nodes
// serve no client, so a lease that is valid afterwards takes the place of a stop time (I6).

// CompletenessProof tells which shards a forced recovery continues without a loss. The zero value proves nothing.
type CompletenessProof struct {
	facts *siteFacts
}

// ProveCompleteness takes the responses in which nodes have returned logsByShard, which is ranked. confirmedAt precedes the probe
// of view.
func ProveCompleteness(
	c *failover.Coordinator, view *failover.ClusterView, nodes []failover.NodeResponse, logsByShard [][]lineage.ReplicaLog, confirmedAt time.Time,
) (CompletenessProof, error) {
	markErasedReplicas(nodes, logsByShard)
	secondaries := slices.DeleteFunc(slices.Clone(nodes), func(node failover.NodeResponse) bool { return node.Site == view.PrimarySite })
	stateID, isLeased := findLeasedStateID(view, nodes, secondaries, confirmedAt)
	if !isLeased {
		return CompletenessProof{}, nil
	}
	survey, err := surveyEpochs(c, view, nodes, logsByShard, stateID.GetNextAsync())
	if err != nil {
		return CompletenessProof{}, err
	}
	// The leases of sync-recover also allow the sync state after it. Only an activation shows that its markers have committed.
	bounds := stateBounds{highestAcked: stateID}
	for _, node := range nodes {
		bounds.active = max(bounds.active, base.StateID(max(node.State.ActiveStateId, node.State.ControllerStateId)))
	}
	bounds.last = bounds.active
	facts := collectSiteFacts(view, nil, secondaries, bounds)
	facts.damagedShards = survey.listDamagedShards()
	return CompletenessProof{facts}, nil
}

// findLeasedStateID returns the highest state that can have started by confirmedAt, if the leases of most secondaries show one.
func findLeasedStateID(view *failover.ClusterView, nodes, secondaries []failover.NodeResponse, confirmedAt time.Time) (base.StateID, bool) {
	leases := make([]*failoverpb.Lease, len(secondaries))
	for index, node := range secondaries {
		if node.IsInControllingSite() || node.State.OtherSitePromotable { // A switchover is running.
			return 0, false
		}
		if view.IsDiskCurrent(node) {
			leases[index] = view.Clocks[node.ID].Lease
		}
	}
	deadline, limit, isHeld := findMajorityLease(leases)
	knowsLaterState := func(node failover.NodeResponse) bool {
		return base.StateID(max(node.State.ActiveStateId, node.State.ControllerStateId)) > limit
	}
	return limit, isHeld && deadline.After(confirmedAt) && !slices.ContainsFunc(nodes, knowsLaterState)
}

// IsComplete reports whether the best of the ranked logs of a shard has every acknowledged write.
func (p CompletenessProof) IsComplete(ranked []lineage.ReplicaLog) bool {
	if p.facts == nil {
		return false
	}
	missingIDs, _ := p.facts.assessShard(ranked)
	return len(missingIDs) == 0
}
