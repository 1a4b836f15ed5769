package shardrecovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/proof"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/recovery/verdict"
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
	// ConfirmPoweredOff is the cluster's name, to proceed despite ErrDeadNodesMayServe.
	ConfirmPoweredOff string
	// RetireNodes sends request to the controller, which then rejects the current disks of those nodes for good.
	RetireNodes func(request *twinkvv1.RetireNodesRequest) error
	// PlaceShards sends request to the controller, which refuses to place a shard that another node is importing.
	PlaceShards func(request *twinkvv1.PlaceShardsRequest) (*twinkvv1.OperationResponse, error)
}

// RecoverShards forces every shard that has lost its majority. Every storage node must either answer or
// be named as dead. It can be rerun after a crash, but two runs must not overlap. It returns a report with an error if it
// may have forced some of the shards.
func RecoverShards(c *failover.Coordinator, options RecoverOptions) (*twinkvv1.ShardRecoveryReport, error) {
	survey, err := surveyShards(c, options)
	if err != nil {
		return nil, err
	}
	completeness, err := proof.ProveCompleteness(c, survey.view, survey.nodes, survey.logsByShard, survey.startedAt)
	if err != nil {
		return nil, err
	}
	report, choices, err := planConfirmedRecovery(c, survey, completeness, options)
	if err != nil {
		return nil, err
	}
	if deadNodes := survey.deadNodes; !options.DryRun && len(report.Shards) > 0 {
		if err := checkLeaseQuorum(c, survey.view, options, deadNodes); err != nil {
			return nil, err
		}
		if err := retireDeadNodes(c, survey.view, options, deadNodes, c.Operator+" confirmed that they are dead"); err != nil {
			return nil, err
		}
		// The survivors have started repairs meanwhile. completeness still holds, because a retired store learns no later state.
		if survey, err = surveyShards(c, options); err == nil {
			report, choices, err = planConfirmedRecovery(c, survey, completeness, options)
		}
		if err != nil {
			return nil, fmt.Errorf("the dead nodes are retired, but no shard is forced yet: %w", err)
		}
		report.DeadNodes = deadNodes
		if err = forceChoices(c, survey.view, choices, options, report); err != nil {
			report.Summary += unfinishedSummary
			return finishReport(report, survey, options), errors.Join(errors.New("some shards are not forced yet"), err)
		}
	}
	return finishReport(report, survey, options), nil
}

// planConfirmedRecovery fails if the plan needs a confirmation that options lack.
func planConfirmedRecovery(
	c *failover.Coordinator, survey *shardSurvey, completeness proof.CompletenessProof, options RecoverOptions,
) (*twinkvv1.ShardRecoveryReport, []lineage.Choice, error) {
	view, logsByShard := survey.view, survey.logsByShard
	isConfirmed, err := view.ParseConfirmation(options.ConfirmDataLoss)
	if err != nil {
		return nil, nil, err
	}
	if err := readLogStarts(c, view, logsByShard); err != nil {
		return nil, nil, err
	}
	report, choices, err := planRecovery(view, logsByShard, completeness)
	if err != nil {
		return nil, nil, err
	}
	if loss := describeDisconnectedLogs(view, choices, logsByShard); loss != "" {
		if !isConfirmed && !options.DryRun {
			return nil, nil, fmt.Errorf("%w, so nothing is forced: %s", ErrLogDisconnected, loss)
		}
		report.Summary += " The flag --confirm-data-loss is required, because " + loss + "."
	}
	report.DeadNodes, report.DryRun = survey.deadNodes, options.DryRun
	return report, choices, nil
}

func finishReport(report *twinkvv1.ShardRecoveryReport, survey *shardSurvey, options RecoverOptions) *twinkvv1.ShardRecoveryReport {
	addEarlierRuns(report, survey.view, options.DeadNodes, survey.logsByShard)
	report.Summary += explainRejections(report) + explainManualPolicy(survey.view, report)
	return report
}

// explainManualPolicy returns sentences after a space, or "" if no shard of report can wait for an operator.
func explainManualPolicy(view *failover.ClusterView, report *twinkvv1.ShardRecoveryReport) string {
	isContinued := func(shard *twinkvv1.AffectedShard) bool { return !shard.Unavailable }
	if view.Settings.AsyncPolicy != topology.AsyncManual || !slices.ContainsFunc(report.Shards, isContinued) {
		return ""
	}
	return fmt.Sprintf(" With async_policy=manual, a shard that continues with voters in only one site serves nothing until an operator starts async. "+
		"Once `twinkv status` waits for an operator, run `twinkv dr force-async --confirm-no-promotion %s`.", view.Name)
}

func describeReason(c *failover.Coordinator, report *twinkvv1.ShardRecoveryReport) string {
	return fmt.Sprintf("%s forced a recovery: %s. %s", c.Operator, report.Verdict, report.Summary)
}

// shardSurvey is what the running nodes hold.
type shardSurvey struct {
	view *failover.ClusterView
	// startedAt precedes the probe.
	startedAt time.Time
	deadNodes []string
	// nodes have returned logsByShard, which is ranked.
	nodes       []failover.NodeResponse
	logsByShard [][]lineage.ReplicaLog
}

// surveyShards fails unless every node answers or is dead.
func surveyShards(c *failover.Coordinator, options RecoverOptions) (*shardSurvey, error) {
	startedAt := c.GetWallTime()
	view, err := c.ProbeCluster()
	if err != nil {
		return nil, err
	}
	if options.ClusterName != view.Name {
		return nil, fmt.Errorf("the confirmation names cluster %q, but the endpoints belong to %q", options.ClusterName, view.Name)
	}
	if err := view.CheckGenerationCurrent(); err != nil {
		return nil, err
	}
	if err := omitIsolatedSite(c, view, options.DeadNodes); err != nil {
		return nil, err
	}
	deadNodes, err := resolveDeadNodes(view, options.DeadNodes, view.ListIntact(0, 1))
	if err != nil {
		return nil, err
	}
	nodes, logsByShard, err := c.ReadLogs(view, view.ListIntact(0, 1))
	return &shardSurvey{view: view, startedAt: startedAt, deadNodes: deadNodes, nodes: nodes, logsByShard: logsByShard}, err
}

// retireDeadNodes returns once the serving leases have ended, also those of nodes that were removed or retired earlier.
func retireDeadNodes(c *failover.Coordinator, view *failover.ClusterView, options RecoverOptions, names []string, reason string) error {
	if len(names) > 0 {
		reason = strings.ToValidUTF8(reason[:min(len(reason), controlpb.MaxReasonLength)], "")
		err := options.RetireNodes(&twinkvv1.RetireNodesRequest{Names: names, ConfirmDataLoss: options.ClusterName, Reason: reason})
		if err != nil {
			return fmt.Errorf("retire the dead nodes; no shard is forced yet: %w", err)
		}
	}
	if options.ConfirmPoweredOff == "" {
		if err := newLeaseQuorum(c, view, names).waitUntilRetirementKnown(c, names); err != nil {
			return fmt.Errorf("the dead nodes are retired, but no shard is forced yet: %w", err)
		}
	}
	if err := c.Sleep(timing.RetiredLeaseTimeout); err != nil {
		return fmt.Errorf("wait for the leases of the dead nodes; no shard is forced yet: %w", err)
	}
	return nil
}

// resolveDeadNodes returns the names of the dead nodes, which must be exactly those that do not answer.
func resolveDeadNodes(view *failover.ClusterView, names []string, survivors []failover.NodeResponse) ([]string, error) {
	nodes := view.ListNodes()
	isNamed := func(node topology.Node, name string) bool {
		return name == node.Name || name == view.SiteNames[node.Site]
	}
	for _, name := range names {
		// A removed node may be named. It is never admitted again, so it needs no retirement.
		if !slices.ContainsFunc(view.Nodes, func(node topology.Node) bool {
			return node.Role == topology.RoleStorage && isNamed(node, name)
		}) {
			return nil, fmt.Errorf("dead node %q is neither a storage node nor a site of cluster %q", name, view.Name)
		}
	}
	var dead, silent []string
	for _, node := range nodes {
		state := view.States[node.ID]
		switch {
		case slices.ContainsFunc(names, func(name string) bool { return isNamed(node, name) }):
			// A node that returned with an empty disk holds no old replica, and needs no retirement.
			if failover.ContainsNode(survivors, node.ID) && state.AdmissionStateId == 0 {
				return nil, fmt.Errorf("node %s is named as dead, but it answers with an intact disk", node.Name)
			}
			if !failover.ContainsNode(survivors, node.ID) {
				dead = append(dead, node.Name)
			}
		case failover.ContainsNode(survivors, node.ID) && state.Fenced:
			return nil, fmt.Errorf("node %s is fenced: finish the promotion first", node.Name)
		case state == nil && (node.Site == view.PrimarySite || !view.IsAwaitingRejoin()):
			silent = append(silent, node.Name)
		}
	}
	if len(silent) > 0 {
		return nil, fmt.Errorf("these nodes do not answer and are not named as dead: %s", strings.Join(silent, ", "))
	}
	return dead, nil
}

func planRecovery(
	view *failover.ClusterView, logsByShard [][]lineage.ReplicaLog, completeness proof.CompletenessProof,
) (*twinkvv1.ShardRecoveryReport, []lineage.Choice, error) {
	report := &twinkvv1.ShardRecoveryReport{Verdict: verdict.NoDataLoss,
		Summary: "No shard has lost its majority, so nothing is forced."}
	var choices []lineage.Choice
	for shard, logs := range logsByShard {
		affected := lineage.DescribeShard(shard, logs)
		if affected.Unavailable {
			report.UnavailableShardCount++
			report.Shards = append(report.Shards, affected)
			continue
		}
		if lineage.CanElectLeader(logs) {
			continue
		}
		// A shard that continues in the secondary site needs the link until the primary site has copied it.
		lineage.PreferLog(logs, func(log lineage.ReplicaLog) bool { return view.FindNode(log.ID.GetNode()).Site == view.PrimarySite })
		choice := lineage.MakeRecoveryChoice(logs)
		choice.ExcludedHosts = lineage.ListExcludedHosts(logs)
		if choice.HasUnlistedVoter(logs, view.Topology) {
			choice.Partner = 0
		}
		if id := lineage.ChooseFollower(&choice.Log, logs, view.GetSecondarySite()); !choice.IsVoter(id) {
			choice.Learner = id
		}
		others := slices.DeleteFunc(slices.Clone(logs), func(log lineage.ReplicaLog) bool { return choice.IsVoter(log.ID) })
		choice.SpareMember = lineage.ChooseFollower(&choice.Log, others, view.PrimarySite)
		affected = lineage.DescribeShard(shard, []lineage.ReplicaLog{choice.Log})
		if err := lineage.CheckRecoveryLimit(shard, choice.ComputeTerm(view.Generation), view.Generation); err != nil {
			return nil, nil, err
		}
		choice.IsComplete = completeness.IsComplete(logs) && len(choice.ListDisconnectedVoters(logs)) == 0
		affected.Complete, choice.NeedsRepresentative = choice.IsComplete, choice.CanAddRepresentative(logs, view.Topology)
		if deadVoters, _ := lineage.FindDeadVoters(logs); !choice.IsComplete {
			for _, id := range append(deadVoters, choice.ListDisconnectedVoters(logs)...) {
				affected.MissingMembers = append(affected.MissingMembers, view.GetNodeName(id))
			}
		}
		choices, report.Shards = append(choices, choice), append(report.Shards, affected)
	}
	switch completeCount := countCompleteShards(report.Shards); {
	case completeCount < len(report.Shards):
		report.Verdict = verdict.PossibleDataLoss
		report.Summary = fmt.Sprintf("%d of %d shards lost their majority, and %d of those may lack the last writes that only the dead nodes held. "+
			"%d more have no surviving replica and are unavailable.", len(choices), len(logsByShard), len(choices)-completeCount, report.UnavailableShardCount)
	case completeCount > 0:
		report.Summary = fmt.Sprintf("No acknowledged write is lost. %d of %d shards lost their majority while every write needed both sites, "+
			"and each of their secondary replicas that can have voted answered with an intact disk.", len(choices), len(logsByShard))
	}
	return report, choices, nil
}

func countCompleteShards(shards []*twinkvv1.AffectedShard) (count int) {
	for _, shard := range shards {
		if shard.Complete {
			count++
		}
	}
	return count
}
