package failover

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// RecoverOptions configure RecoverShards.
type RecoverOptions struct {
	ClusterName string
	// DeadNodes names storage nodes, or whole sites, whose disks never return.
	DeadNodes []string
	DryRun    bool
	// ConfirmDataLoss is the cluster's name, to proceed despite ErrLogDisconnected, or to import shards of which only a minority
	// of the voters was read, or whose undo is held.
	ConfirmDataLoss string
	// RetireNodes sends request to the controller, which then rejects the current disks of those nodes for good.
	RetireNodes func(request *twinkvv1.RetireNodesRequest) error
	// PlaceShards sends request to the controller, which refuses to place a shard that another node is importing.
	PlaceShards func(request *twinkvv1.PlaceShardsRequest) (*twinkvv1.OperationResponse, error)
}

// RecoverShards forces every shard that has lost its majority. Every storage node must either answer or
// be named as dead. It can be rerun after a crash, but two runs must not overlap. It returns a report with an error if it
// may have forced some of the shards.
func (c *Coordinator) RecoverShards(options RecoverOptions) (*twinkvv1.ShardRecoveryReport, error) {
	view, deadNodes, logsByShard, err := c.surveyShards(options)
	if err != nil {
		return nil, err
	}
	isConfirmed, err := view.parseConfirmation(options.ConfirmDataLoss)
	if err != nil {
		return nil, err
	}
	if err := c.readLogStarts(view, logsByShard); err != nil {
		return nil, err
	}
	report, choices, err := planRecovery(view, logsByShard)
	if err != nil {
		return nil, err
	}
	if loss := view.describeDisconnectedLogs(choices, logsByShard); loss != "" {
		if !isConfirmed && !options.DryRun {
			return nil, fmt.Errorf("%w, so nothing is forced: %s", ErrLogDisconnected, loss)
		}
		report.Summary += " The flag --confirm-data-loss is required, because " + loss + "."
	}
	report.DeadNodes, report.DryRun = deadNodes, options.DryRun
	if !options.DryRun && len(report.Shards) > 0 {
		reason := c.Operator + " confirmed that they are dead"
		if view.ClusterVersion < version.V4 { // An earlier controller audits only the retirement.
			reason += ". " + report.Summary
		}
		if err := c.retireDeadNodes(options, deadNodes, reason); err != nil {
			return nil, err
		}
		if err = c.forceChoices(view, choices, options, c.describeReason(report)); err != nil {
			report.Summary += unfinishedSummary
			err = errors.Join(errors.New("some shards are not forced yet"), err)
		}
	}
	deadStores := view.listDeadStores(options.DeadNodes, logsByShard)
	addEarlierRecoveries(report, view.listRecoveredShards(logsByShard, raft.RecoveryMajorityLoss,
		func(voter base.StoreID) bool { return slices.Contains(deadStores, voter) }))
	report.Summary += explainRejections(report) + view.explainManualPolicy(report)
	return report, err
}

// explainManualPolicy returns sentences after a space, or "" if no shard of report can wait for an operator.
func (v *clusterView) explainManualPolicy(report *twinkvv1.ShardRecoveryReport) string {
	isContinued := func(shard *twinkvv1.AffectedShard) bool { return !shard.Unavailable }
	if v.settings.AsyncPolicy != topology.AsyncManual || !slices.ContainsFunc(report.Shards, isContinued) {
		return ""
	}
	return fmt.Sprintf(" With async_policy=manual, a shard that continues with voters in only one site serves nothing until an operator starts async. "+
		"Once `twinkv status` waits for an operator, run `twinkv dr force-async --confirm-no-promotion %s`.", v.name)
}

func (c *Coordinator) describeReason(report *twinkvv1.ShardRecoveryReport) string {
	return fmt.Sprintf("%s forced a recovery: %s. %s", c.Operator, report.Verdict, report.Summary)
}

// surveyShards returns the names of the dead nodes, and the ranked logs of each shard on the others.
func (c *Coordinator) surveyShards(
	options RecoverOptions,
) (view *clusterView, deadNodes []string, logsByShard [][]ReplicaLog, err error) {
	view, err = c.probeCluster()
	if err != nil {
		return nil, nil, nil, err
	}
	if options.ClusterName != view.name {
		return nil, nil, nil, fmt.Errorf("the confirmation names cluster %q, but the endpoints belong to %q",
			options.ClusterName, view.name)
	}
	if err := view.checkGenerationCurrent(); err != nil {
		return nil, nil, nil, err
	}
	if err := c.detectUnrecordedRejoin(view); err != nil {
		return nil, nil, nil, err
	}
	survivors := view.listIntact(0, 1)
	deadNodes, err = view.resolveDeadNodes(options.DeadNodes, survivors)
	if err != nil {
		return nil, nil, nil, err
	}
	logsByShard, err = c.readLogs(view, survivors, uint32(view.Generation))
	return view, deadNodes, logsByShard, err
}

func (c *Coordinator) retireDeadNodes(options RecoverOptions, names []string, reason string) error {
	if len(names) == 0 {
		return nil
	}
	reason = strings.ToValidUTF8(reason[:min(len(reason), controlpb.MaxReasonLength)], "")
	err := options.RetireNodes(&twinkvv1.RetireNodesRequest{Names: names, ConfirmDataLoss: options.ClusterName, Reason: reason})
	if err != nil {
		return fmt.Errorf("retire the dead nodes; no shard is forced yet: %w", err)
	}
	return nil
}

// resolveDeadNodes returns the names of the dead nodes, which must be exactly those that do not answer.
func (v *clusterView) resolveDeadNodes(names []string, survivors []nodeResponse) ([]string, error) {
	nodes := v.listNodes()
	isNamed := func(node topology.Node, name string) bool { return name == node.Name || name == v.SiteNames[node.Site] }
	for _, name := range names {
		// A removed node may be named. It is never admitted again, so it needs no retirement.
		if !slices.ContainsFunc(v.Nodes, func(node topology.Node) bool {
			return node.Role == topology.RoleStorage && isNamed(node, name)
		}) {
			return nil, fmt.Errorf("dead node %q is neither a storage node nor a site of cluster %q", name, v.name)
		}
	}
	var dead, silent []string
	for _, node := range nodes {
		state := v.states[node.ID]
		switch {
		case slices.ContainsFunc(names, func(name string) bool { return isNamed(node, name) }):
			// A node that returned with an empty disk holds no old replica, and needs no retirement.
			if containsNode(survivors, node.ID) && state.AdmissionStateId == 0 {
				return nil, fmt.Errorf("node %s is named as dead, but it answers with an intact disk", node.Name)
			}
			if !containsNode(survivors, node.ID) {
				dead = append(dead, node.Name)
			}
		case containsNode(survivors, node.ID) && state.Fenced:
			return nil, fmt.Errorf("node %s is fenced: finish the promotion first", node.Name)
		case state == nil && (node.Site == v.PrimarySite || !v.isAwaitingRejoin()):
			silent = append(silent, node.Name)
		}
	}
	if len(silent) > 0 {
		return nil, fmt.Errorf("these nodes do not answer and are not named as dead: %s", strings.Join(silent, ", "))
	}
	return dead, nil
}

func planRecovery(view *clusterView, logsByShard [][]ReplicaLog) (*twinkvv1.ShardRecoveryReport, []Choice, error) {
	report := &twinkvv1.ShardRecoveryReport{Verdict: VerdictNoDataLoss,
		Summary: "No shard has lost its majority, so nothing is forced."}
	var choices []Choice
	for shard, logs := range logsByShard {
		affected := describeShard(shard, logs)
		if affected.Unavailable {
			report.UnavailableShardCount++
			report.Shards = append(report.Shards, affected)
			continue
		}
		if canElectLeader(logs) {
			continue
		}
		choice := makeRecoveryChoice(logs)
		choice.excludedHosts = listExcludedHosts(logs)
		if choice.hasUnlistedVoter(logs, view.Topology) {
			choice.Partner = 0
		}
		if id := chooseSecondaryReplica(&choice.Log, logs, view.getSecondarySite()); !choice.IsVoter(id) {
			choice.Learner = id
		}
		affected = describeShard(shard, []ReplicaLog{choice.Log})
		if err := checkRecoveryLimit(shard, choice.computeTerm(view.Generation), view.Generation); err != nil {
			return nil, nil, err
		}
		deadVoters, _ := findDeadVoters(logs)
		for _, id := range append(deadVoters, choice.listDisconnectedVoters(logs)...) {
			affected.MissingMembers = append(affected.MissingMembers, view.getNodeName(id))
		}
		choices, report.Shards = append(choices, choice), append(report.Shards, affected)
	}
	if len(report.Shards) > 0 {
		report.Verdict = VerdictPossibleDataLoss
		report.Summary = fmt.Sprintf("%d of %d shards lost their majority, and may lack the last writes that only the dead nodes held. %d more have no surviving replica and are unavailable.",
			len(choices), len(logsByShard), report.UnavailableShardCount)
	}
	return report, choices, nil
}

func checkRecoveryLimit(shard int, forcedTerm base.Term, generation base.Generation) error {
	if forcedTerm.GetRecoveryNumber() >= computeFirstRecoveryNumber(generation+1) {
		return fmt.Errorf("shard=%d has reached the limit of %d forced recoveries in generation %d",
			shard, recoveriesPerGeneration-1, generation)
	}
	return nil
}

// canElectLeader reports whether the replicas of the ranked logs continue without being forced.
func canElectLeader(ranked []ReplicaLog) bool {
	// A log-only voter could be elected, but it could never hand over to a replica that ends before its first entry.
	nextIndex := ranked[0].GetLastID().Index + 1
	ranked = slices.DeleteFunc(slices.Clone(ranked), func(log ReplicaLog) bool { return log.FirstIndex > nextIndex })
	_, hasMajority := findDeadVoters(ranked)
	return hasMajority || canRecoverWithoutBest(ranked)
}

// findDeadVoters returns the voters in the longest log's latest configuration that reported no log, and
// whether the others are a majority of both of its voter sets.
func findDeadVoters(ranked []ReplicaLog) (dead []base.NodeID, hasMajority bool) {
	longest := ranked[0]
	for _, log := range ranked {
		if log.Committed.IsLogOnly && longest.GetLastID().IsBehind(log.GetLastID()) {
			longest = log
		}
	}
	return findAbsentVoters(longest.computeLatest().Config, ranked)
}

func findAbsentVoters(config *raft.Config, logs []ReplicaLog) (dead []base.NodeID, hasMajority bool) {
	// Each margin is the number of live voters less the number of dead ones.
	var incomingMargin, outgoingMargin int
	for _, member := range config.Members {
		weight := 1
		if !member.IsLearner() && !slices.ContainsFunc(logs, func(log ReplicaLog) bool { return log.ID == member.ID }) {
			weight, dead = -1, append(dead, member.ID.GetNode())
		}
		if member.Voter {
			incomingMargin += weight
		}
		if member.OutgoingVoter {
			outgoingMargin += weight
		}
	}
	return dead, incomingMargin > 0 && (outgoingMargin > 0 || !config.IsJoint())
}

// canRecoverWithoutBest reports whether the other survivors are a majority of an earlier configuration.
// They then elect a leader by themselves, which a forced configuration would conflict with.
func canRecoverWithoutBest(ranked []ReplicaLog) bool {
	if len(ranked) < 2 || ranked[1].GetLastID().Term.GetRecoveryNumber() != ranked[0].GetLastID().Term.GetRecoveryNumber() {
		return false
	}
	_, hasMajority := findDeadVoters(ranked[1:])
	return hasMajority
}
