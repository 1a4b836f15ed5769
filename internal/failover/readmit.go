package failover

import (
	"errors"
	"fmt"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// ReadmitOptions configure ReadmitNodes.
type ReadmitOptions struct {
	// Nodes names storage nodes of the promoted site that missed the promotion and are running again.
	Nodes []string
	// PlaceShards sends request to the controller, which accepts only one node for each shard.
	PlaceShards func(request *twinkvv1.PlaceShardsRequest) error
}

// ReadmitNodes continues each shard that the promotion left unavailable from its best log on the given
// nodes, which join the new generation and discard their other replicas. It can be rerun after a crash.
func (c *Coordinator) ReadmitNodes(options ReadmitOptions) (*twinkvv1.ShardRecoveryReport, error) {
	view, err := c.probeCluster()
	if err != nil {
		return nil, err
	}
	plan, ballot, err := c.readPlan(view)
	if err != nil {
		return nil, err
	}
	late, err := view.findLateNodes(options.Nodes, plan)
	if err != nil {
		return nil, err
	}
	previous := uint32(view.Generation - 1)
	if late, err = c.runStep(view, late, &failoverpb.Request{Generation: previous, Step: &failoverpb.Request_Fence{Fence: plan.Report.Fence}}); err != nil {
		return nil, err
	}
	lateLogs, lateError := c.readLogs(view, late, previous)
	currentLogs, currentError := c.readLogs(view, view.listIntact(0, 1), uint32(view.Generation))
	planned, err := DecodeChoices(plan.Choices, view.shardCount)
	if err := errors.Join(lateError, currentError, err); err != nil {
		return nil, err
	}
	report, placement := &twinkvv1.ShardRecoveryReport{Verdict: plan.Report.Verdict}, &twinkvv1.PlaceShardsRequest{}
	var choices []Choice
	for shard, logs := range lateLogs {
		switch {
		case planned[shard] != nil || len(currentLogs[shard]) > 0:
		case len(logs) == 0:
			report.UnavailableShardCount++
		default:
			choices, report.Shards = append(choices, Choice{Log: logs[0]}), append(report.Shards, describeShard(shard, logs))
			placement.Shards, placement.Nodes = append(placement.Shards, uint32(shard)), append(placement.Nodes, uint32(logs[0].ID.GetNode()))
		}
	}
	report.Summary = fmt.Sprintf("%d unavailable shards continue from the readmitted nodes, and %d remain unavailable. The promotion report still applies.",
		len(choices), report.UnavailableShardCount)
	// A node that continues no shard keeps its disk until the rejoin moves it aside.
	late = slices.DeleteFunc(late, func(node respondent) bool {
		return !slices.Contains(placement.Nodes, uint32(node.ID)) && !slices.Contains(plan.Stores, node.State.Store)
	})
	if len(late) == 0 {
		return report, nil
	}
	if err := options.PlaceShards(placement); err != nil {
		return nil, err
	}
	addChoices(plan.Choices, choices)
	for _, node := range late {
		plan.Stores = append(plan.Stores, node.State.Store)
	}
	_, err = c.runStep(view, late, &failoverpb.Request{Generation: previous, Step: &failoverpb.Request_Activate{Activate: failoverpb.NewProposal(ballot, plan)}})
	return report, err
}

// findLateNodes returns the named nodes that are still in the generation before plan.
func (v *clusterView) findLateNodes(names []string, plan *failoverpb.Plan) (late []respondent, err error) {
	for _, node := range v.listNodes() {
		if !slices.Contains(names, node.Name) {
			continue
		}
		names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == node.Name })
		found := respondent{Node: node, State: v.states[node.ID]}
		switch {
		case v.SiteNames[node.Site] != plan.Report.PromotedSite:
			return nil, fmt.Errorf("node %s is not in the promoted site %s", node.Name, plan.Report.PromotedSite)
		case base.Generation(found.State.GetGeneration()) == v.Generation:
		case base.Generation(found.State.GetGeneration()) != v.Generation-1 || found.getStore() != node.GetStore():
			return nil, fmt.Errorf("node %s does not answer with the disk that it had before the promotion", node.Name)
		default:
			late = append(late, found)
		}
	}
	if len(names) > 0 {
		return nil, fmt.Errorf("cluster %q has no storage node with name=%q", v.name, names[0])
	}
	return late, nil
}
