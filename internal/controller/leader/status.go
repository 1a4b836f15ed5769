package leader

import (
	"cmp"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/clusterstatus"
	"github.com/puvela/twinkv/internal/controller/consensus"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// getSummary returns a recent status without the lists of nodes and shards, and without the texts of past recoveries.
func (l *Leader) getSummary() *twinkvv1.Status {
	if l.summary == nil {
		l.summary = l.buildStatus()
		l.summary.Nodes, l.summary.LaggingShards, l.summary.Settings = nil, nil, nil
		for _, missing := range l.summary.MissingWrites {
			missing.Summary, missing.Acceptance = "", nil
		}
	}
	return l.summary
}

func (l *Leader) buildStatus() *twinkvv1.Status {
	status := l.statusBuilder.BuildStatus(l.collectStatusInput())
	controlpb.SetSecondarySnapshot(status, l.floor.GetSnapshot(), l.environment.GetWallTime())
	return status
}

// IsStale reports whether a promotion may have superseded the leader's state: its generation is fenced, or its stopped site
// waits for admission. The response to every query must say so.
func (l *Leader) IsStale() bool {
	return l.state.IsFenced() || l.gate.ColdStart.DescribeRefusal() != "" && l.buildStatus().ServingShardCount == 0
}

// buildStatusResponse omits the mode's evidence while a stopped site waits for admission. sendAdminResponse handles a fence.
func (l *Leader) buildStatusResponse() *twinkvv1.Status {
	status := l.buildStatus()
	if l.IsStale() && !l.state.IsFenced() {
		advice := status.Advice
		if !l.collectStatusInput().IsConfirmationAdvised(status) {
			advice = "Ask a node of " + status.SecondarySite + ", and check the link. See \"Cold start\" in docs/operating/operations.md."
		}
		controlpb.RedactStatus(status)
		status.DegradedReasons, status.ArbiterHealth = []string{l.gate.ColdStart.DescribeRefusal()}, l.arbiter.DescribeHealth(l.now)
		status.Headline = "The mode is unknown: " + status.SecondarySite + " may have been promoted"
		status.Advice = advice
	}
	return status
}

func (l *Leader) collectStatusInput() *clusterstatus.Input {
	input := &clusterstatus.Input{
		ClusterName: l.options.ClusterName, Self: l.options.Self, WallTime: l.environment.GetWallTime(), State: l.state,
		WaitingFor: cmp.Or(l.recoveries.DescribeRecoveryStep(), l.modeMachine.GetWaitingFor()),
		Operation:  l.describeOperation(), Alarms: l.clusterAlarms.List(),
		MissingWrites: l.losses.ObserveLosses().ListMissingWrites(),
		Promotion:     l.promotion.DescribePromotion(), IsPromotionReady: l.readiness.FindPromotionBlocker() == "",
		ForegroundRate: l.linkBudget.ComputeForegroundRate(), CatchUpBudget: l.linkBudget.ComputeCatchUpBudget(), Backlog: l.linkBudget.GetBacklog(),
		LongestCatchUpSeconds: l.linkBudget.GetLongestSeconds(),
		ArbiterHealth:         l.arbiter.DescribeHealth(l.now), IsAsyncBlocked: l.modeMachine.IsAsyncBlocked(),
		ArbiterMaxVersion: l.arbiter.GetMaxVersion(l.now), HasWaitingMove: l.gate.IsAsyncNeededForMove(), IsPlanOverdue: l.promotion.IsPlanOverdue(),
		NodesAwaitedByFeed: l.floor.ListNodesAwaitedByFeed(),
	}
	if input.IsAsyncBlocked { // An imported shard counts as unfinished until it commits, which needs that switch.
		input.WaitingFor = l.modeMachine.GetWaitingFor()
	}
	input.IsSyncProvable = l.modeMachine.IsSyncProvable(l.makeModeInput(), input.ArbiterHealth == controlpb.HealthUp)
	input.AdmissionRefusal = l.gate.ColdStart.DescribeRefusal()
	if len(l.propagation.pending) == 0 {
		input.PropagationTime = l.propagation.lastAt.Sub(l.propagation.activatedAt)
	}
	for site := range base.SiteID(base.SiteCount) {
		input.RoundTripP99[site] = l.group.ComputeRoundTripP99(site)
	}
	for index := range l.state.Topology.Nodes {
		input.Processes = append(input.Processes, l.describeProcess(&l.state.Topology.Nodes[index]))
	}
	return input
}

// describeOperation adds a repair to the progress of a switchover, which may wait for it.
func (l *Leader) describeOperation() string {
	description := l.switchover.GetDescription()
	if description != "" && l.moves.IsRepairing() {
		return description + "; " + l.moves.GetDescription()
	}
	return cmp.Or(description, l.moves.GetDescription())
}

func (l *Leader) describeProcess(node *topology.Node) *clusterstatus.Process {
	process := &clusterstatus.Process{Node: node, Configuration: l.findConfiguration(node)}
	switch {
	case node.ID == l.options.Self.ID:
		process.ControllerRole, process.StateID = string(consensus.RoleLeader), l.state.Mode.ActiveID
		process.IsLive, process.IsAdmitted, process.IsUp = true, true, true
		process.Alarms = controlpb.EncodeAlarms(node.Name, l.options.ProcessAlarms.List())
	case node.Role == topology.RoleController:
		peer := l.group.GetPeer(node.ID)
		isMember := peer.IsParticipating && peer.Role != consensus.RoleNone
		process.ControllerRole, process.StateID = string(peer.Role), peer.Header.StateID
		process.IsLive, process.IsAdmitted, process.IsUp = peer.IsLive, isMember, isMember
		process.Alarms, process.ContactAge = peer.Message.Alarms, l.now.Sub(cmp.Or(peer.HeardAt, l.readyAt))
	default:
		s := l.sessions.Get(node.ID)
		process.StateID, process.Load, process.Conditions = s.Header.StateID, s.Report.Load, s.Conditions
		process.IsLive, process.IsAdmitted, process.IsUp = l.sessions.IsFresh(s), s.IsAdmitted, l.sessions.IsUp(s)
		process.Alarms, process.ContactAge = s.Report.Alarms, l.now.Sub(cmp.Or(s.Contact.GetInstant(), l.readyAt))
		process.Handovers, process.HasQuarantinedStore = l.sessions.PruneHandovers(s), s.Report.Disk.GetHasQuarantinedStore()
		process.Incarnation, process.IsUnanswered = s.Header.Incarnation, s.Report.Unanswered
		process.IsUnreferenced = node.State == topology.NodeDraining && l.sessions.AreShardsIndependentOf(node.ID)
	}
	return process
}
