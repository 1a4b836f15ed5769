package leader

import (
	"log/slog"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/admission"
	"github.com/puvela/twinkv/internal/controller/arbiterclient"
	"github.com/puvela/twinkv/internal/controller/audit"
	"github.com/puvela/twinkv/internal/controller/clusterstatus"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/floor"
	"github.com/puvela/twinkv/internal/controller/linkbudget"
	"github.com/puvela/twinkv/internal/controller/lossrecorder"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/controller/moveplanner"
	"github.com/puvela/twinkv/internal/controller/promotionrecord"
	"github.com/puvela/twinkv/internal/controller/readiness"
	"github.com/puvela/twinkv/internal/controller/recoveryplanner"
	"github.com/puvela/twinkv/internal/controller/roster"
	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/controller/switchover"
	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

// Leader is the volatile state of one term of leadership.
type Leader struct {
	options     Options
	environment env.Environment
	logger      *slog.Logger
	// state is the applied state. A Leader never modifies it.
	state    *metadata.State
	proposer Proposer
	group    Group

	// now is the argument of the running exported method.
	now env.Instant
	// readyAt is zero until every entry of earlier terms is applied.
	readyAt env.Instant
	// appliedIndex is the last entry that ObserveApplied has seen.
	appliedIndex base.LogIndex
	// isDecisionDue asks for a decision before the next tick.
	isDecisionDue bool

	sessions   *session.Table
	audit      *audit.Recorder
	gate       *admission.Gate
	arbiter    *arbiterclient.Client
	floor      *floor.Tracker
	linkBudget *linkbudget.Allocator

	published   publication
	propagation propagation

	// The volatile state of the deciders.
	grantor     *mode.Grantor
	modeMachine *mode.Machine
	operations  operationQueue
	switchover  *switchover.Driver
	moves       *moveplanner.Planner
	roster      *roster.Roster
	promotion   *promotionrecord.Keeper
	losses      *lossrecorder.Recorder
	recoveries  *recoveryplanner.Planner
	readiness   *readiness.Monitor

	// clusterAlarms concern the whole cluster. Each leader derives them again.
	clusterAlarms alarm.Set
	statusBuilder clusterstatus.Builder
	// summary caches the result of getSummary, or is nil.
	summary *twinkvv1.Status
}

// New returns the Leader of a term that has begun at now. state must remain the applied state for the whole term.
func New(now env.Instant, state *metadata.State, proposer Proposer, group Group, options Options) *Leader {
	grantor := group.GetGrantor()
	l := &Leader{
		options: options, environment: options.Environment, logger: options.Logger,
		state: state, proposer: proposer, group: group, now: now,
		grantor: grantor, modeMachine: mode.NewMachine(now, options.Self.Site, len(state.Topology.Layouts), grantor),
		sessions: session.NewTable(state, now), audit: audit.NewRecorder(state, options.Environment),
	}
	requestDecision := func() { l.isDecisionDue = true }
	l.arbiter = arbiterclient.NewClient(state, options.Environment, options.CallArbiter, requestDecision)
	l.floor, l.linkBudget = floor.NewTracker(state, l.sessions), linkbudget.NewAllocator(state, l.sessions)
	l.gate = admission.NewGate(admission.Options{
		ClusterName: options.ClusterName, Site: options.Self.Site, Term: proposer.GetTerm(), State: state, Sessions: l.sessions,
		Audit: l.audit, Alarms: &l.clusterAlarms, Group: group, Arbiter: l.arbiter, Host: host{l},
	})
	l.switchover = switchover.NewDriver(switchover.Options{
		Site: options.Self.Site, State: state, Sessions: l.sessions, Audit: l.audit, Paths: options.Paths, Host: host{l},
	})
	l.moves = moveplanner.New(moveplanner.Options{State: state, Sessions: l.sessions, Audit: l.audit})
	l.roster = roster.New(roster.Options{
		ClusterName: options.ClusterName, State: state, Sessions: l.sessions, Audit: l.audit, Gate: l.gate, Group: group, Host: host{l},
		Environment: options.Environment,
	})
	l.promotion = promotionrecord.New(promotionrecord.Options{
		ClusterName: options.ClusterName, State: state, Sessions: l.sessions, Audit: l.audit, Group: group,
		Environment: options.Environment, RequestDecision: requestDecision,
	})
	l.losses = lossrecorder.New(lossrecorder.Options{
		ClusterName: options.ClusterName, State: state, Sessions: l.sessions, Promotion: l.promotion, Environment: options.Environment,
	})
	l.recoveries = recoveryplanner.New(recoveryplanner.Options{
		ClusterName: options.ClusterName, State: state, Sessions: l.sessions, Audit: l.audit, Promotion: l.promotion, Logger: options.Logger,
	})
	l.readiness = readiness.New(readiness.Options{Self: options.Self.ID, State: state, Sessions: l.sessions, Group: group})
	return l
}

func (l *Leader) setNow(now env.Instant) {
	l.now = now
	l.sessions.SetNow(now)
}

// GetControllerChallenge is admission.Gate.GetControllerChallenge.
func (l *Leader) GetControllerChallenge(id base.NodeID) uint64 {
	return l.gate.GetControllerChallenge(id)
}

// IsReady reports whether l still leads, and has applied all that earlier leaders committed. Until then only Resume
// and ObserveApplied may be called.
func (l *Leader) IsReady() bool {
	return l.readyAt != 0 && !l.isBehindNodes() && l.proposer.IsCurrent()
}

// isBehindNodes reports whether a storage node knows of a later state than this leader. Either the leader has
// been replaced, or the disks of all controllers were rolled back together, which no witness among them
// shows. Acting on the old state could reuse a state ID (I5) or grant a false lease (I6).
func (l *Leader) isBehindNodes() bool {
	return l.group.GetNodeEvidence().IsAheadOf(l.state)
}

// Resume tells the Leader that its process did not run for a while, so its reports are out of date.
func (l *Leader) Resume(now env.Instant) { l.modeMachine.Resume(now) }

// ObserveApplied publishes the changes that have been applied since its last call.
func (l *Leader) ObserveApplied(now env.Instant) {
	l.setNow(now)
	applied := l.proposer.GetAppliedIndex()
	if applied == l.appliedIndex {
		return
	}
	l.appliedIndex, l.isDecisionDue = applied, true
	if l.isBehindNodes() {
		evidence := l.group.GetNodeEvidence()
		l.logger.Error(
			"storage nodes know a later state, so the controllers' disks were rolled back; this leader will not act",
			"state_id", l.state.Mode.ActiveID, "node_state_id", evidence.StateID,
			"topology_version", l.state.Topology.Version, "node_topology_version", evidence.TopologyVersion,
			"settings_version", l.state.Stored.SettingsVersion, "node_settings_version", evidence.SettingsVersion,
			"copy_version", l.state.Stored.CopyVersion, "node_copy_version", evidence.CopyVersion)
		return
	}
	if l.readyAt == 0 {
		l.readyAt = now
		l.modeMachine.Resume(now)
	}
	l.publishChanges()
	l.finishOperation()
}

// Advance proposes the next change and grants leases. isTick is set once per timing.TickInterval. It returns when to
// call it again, if that is before the next tick.
func (l *Leader) Advance(now env.Instant, isTick bool) env.Instant {
	l.setNow(now)
	l.isDecisionDue = l.isDecisionDue || now >= l.modeMachine.GetNextDecision()
	if isTick {
		l.runTimers()
	}
	if (isTick || l.isDecisionDue) && l.proposer.CanPropose() {
		l.isDecisionDue = false
		if change := l.decideChange(); change != nil {
			l.proposer.Propose(change)
		} else if !l.state.IsFenced() {
			l.group.ReconcileMembers(l.readyAt)
		}
		l.publishChanges()
	}
	l.sendLeaseGrants()
	l.arbiter.Poll(l.now, l.modeMachine.GetPreparedID())
	if next := l.modeMachine.GetNextDecision(); next > now {
		return next
	}
	return env.Never
}

// runTimers does the periodic work that needs no change of the replicated state.
func (l *Leader) runTimers() {
	l.gate.ColdStart.TryConfirmGeneration()
	if l.grantor.GetRound()%uint64(timing.ReportInterval/timing.TickInterval) == 0 {
		l.summary = nil
		l.linkBudget.DivideBudget()
		l.updateLeaseAlarm()
		l.arbiter.UpdateAlarm(l.now, &l.clusterAlarms)
		l.readiness.UpdateAlarm(&l.clusterAlarms, l.readyAt)
		l.linkBudget.SampleBacklog()
	}
}

// decideChange returns the most urgent change, or nil. Every earlier change has been applied.
func (l *Leader) decideChange() *controlpb.Change {
	deciders := []func() *controlpb.Change{
		l.decideFence, l.decideMode, l.decideRevocations, l.losses.DecideLosses, l.promotion.DecidePromotionRecord, l.recoveries.DecideImports,
		l.decideOperation, l.decideStateKey, l.roster.DecideFencedMembership, l.gate.DecideAdmissions,
		l.roster.DecidePendingRemovals, l.roster.DecideRelocations, l.roster.DecideRemovedStates, l.gate.DecideRetirements,
		l.gate.DecideRefills, func() *controlpb.Change { return l.switchover.Decide(l.readyAt) },
		func() *controlpb.Change { return l.moves.DecideMoves(l.readyAt, l.switchover.BlocksMoves) }, l.decideQuorumSizes, l.gate.DecideWitnesses,
	}
	if l.state.IsFenced() {
		deciders = []func() *controlpb.Change{l.decideOperation}
	}
	for _, decide := range deciders {
		if change := decide(); change != nil {
			return change
		}
	}
	return nil
}
