package controller

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/budget"
	"github.com/puvela/twinkv/internal/protocol/mode"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

const (
	controllerActor = "controller"
	retryRoundCount = 4
	transferTimeout = 500 * time.Millisecond
	// roundHistoryCount is the number of rounds whose start time is kept to measure round trips.
	roundHistoryCount = 32
)

// leader is the volatile state of one term of leadership.
type leader struct {
	*Controller
	term    base.Term
	grantor *mode.Grantor
	mode    *mode.Machine
	// readyAt is zero until every entry of earlier terms is applied.
	readyAt           env.Instant
	quorumAt          env.Instant
	transferStartedAt env.Instant
	appliedIndex      base.LogIndex
	// isDecisionDue asks for a decision before the next tick.
	isDecisionDue bool

	sessions    map[base.NodeID]*session
	published   publication
	propagation propagation
	operations  operationQueue
	mover       mover
	catchUp     catchUpEstimate
	throttle    budget.Throttle
	witnessAt   env.Instant
	summary     *twinkvv1.Status
	conditions  *conditionMap
	// clusterAlarms concern the whole cluster. Each leader derives them again.
	clusterAlarms alarm.Set
	// promotionReadyAt is the last time that the secondary site was found ready for a promotion.
	promotionReadyAt env.Instant
	nextRelocationAt env.Instant

	// receivedRecord merges the promotion records that nodes have sent since the last decision.
	receivedRecord *controlpb.PromotionRecord
	late           offerTable

	roundStarts [roundHistoryCount]env.Instant
	timedRounds map[base.NodeID]uint64
	latencies   [base.SiteCount]mode.LatencyWindow
}

func newLeader(c *Controller) *leader {
	grantor := mode.NewGrantor(c.options.Self.ID, c.follower.lastGrant, makeQuorumRule(c.group.GetConfig()))
	return &leader{
		Controller: c, term: c.group.GetTerm(), grantor: grantor, quorumAt: c.now, witnessAt: c.now,
		mode:     mode.NewMachine(c.now, c.options.Self.Site, len(c.state.topology.Layouts), grantor),
		sessions: map[base.NodeID]*session{}, timedRounds: map[base.NodeID]uint64{},
	}
}

func (l *leader) isCurrent() bool {
	return l.group.GetRole() == raft.RoleLeader && l.group.GetTerm() == l.term
}

// isReady reports whether l, which may be nil, leads and has applied all that earlier leaders committed.
func (l *leader) isReady() bool {
	return l != nil && l.readyAt != 0 && !l.isBehindNodes() && l.isCurrent()
}

// isBehindNodes reports whether a storage node knows of a later state than this leader. Either the leader has
// been replaced, or the disks of all controllers were rolled back together, which no witness among them
// shows. Acting on the old state could reuse a state ID or grant a false lease.
func (l *leader) isBehindNodes() bool {
	return l.nodeStateID > l.state.mode.ActiveID || l.nodeTopologyVersion > l.state.topology.Version
}

// tickConsensus starts a round, or gives up the leadership.
func (l *leader) tickConsensus() {
	if l.group.HasReachableQuorum() {
		l.quorumAt = l.now
	}
	if l.now.Sub(l.quorumAt) > peerTimeout || l.isDiskStalled() {
		l.group.StepDown()
		return
	}
	if l.group.GetTransferTarget() != 0 && l.now.Sub(l.transferStartedAt) > transferTimeout {
		l.group.AbortTransfer()
	}
	l.grantor.StartRound()
	l.roundStarts[l.grantor.GetRound()%roundHistoryCount] = l.now
	if l.grantor.GetRound()%retryRoundCount == 0 && l.group.NeedsRetry() {
		l.group.Retry()
	}
}

func (l *leader) receiveAcknowledgment(other *peer, lastGrant env.Instant) {
	id, round := other.node.ID, other.last.Round
	if member := l.group.GetConfig().FindNode(id); member == nil || member.ID.GetStore() != other.header.From {
		return
	}
	l.grantor.Acknowledge(id, round, lastGrant)
	if round > l.timedRounds[id] && l.grantor.GetRound()-round < roundHistoryCount {
		l.timedRounds[id] = round
		l.latencies[other.node.Site].AddSample(l.now.Sub(l.roundStarts[round%roundHistoryCount]))
	}
}

// observeApplied publishes newly applied changes.
func (l *leader) observeApplied() {
	applied := l.group.GetAppliedMeta().Index
	if applied == l.appliedIndex || !l.group.HasCommittedInTerm() {
		return
	}
	l.appliedIndex, l.isDecisionDue = applied, true
	if l.isBehindNodes() {
		l.logger.Error("storage nodes know a later state, so the controllers' disks were rolled back; this leader will not act",
			"state_id", l.state.mode.ActiveID, "node_state_id", l.nodeStateID,
			"topology_version", l.state.topology.Version, "node_topology_version", l.nodeTopologyVersion)
		return
	}
	if l.readyAt == 0 {
		l.readyAt = l.now
		l.mode.Resume(l.now)
	}
	l.publishChanges()
	l.finishOperation()
}

func (l *leader) advance(isTick bool) {
	if isTick {
		l.tickSessions()
	}
	if (isTick || l.isDecisionDue) && l.appliedIndex == l.group.GetLastID().Index && l.group.GetTransferTarget() == 0 {
		l.isDecisionDue = false
		if change := l.decideChange(); change != nil {
			if _, err := l.group.Propose(controlpb.Marshal(change), 0); err != nil {
				panic(fmt.Sprintf("the controller leader of term=%d cannot propose: %v", l.term, err))
			}
		} else if !l.state.stored.Roles.Fenced {
			l.reconcileMembers()
		}
		l.publishChanges()
	}
	for _, grant := range l.grantor.TakeGrants(makeQuorumRule(l.group.GetConfig())) {
		l.sendDirective(l.state.topology.FindNode(grant.Node), &controlpb.Directive{
			LeaseGrantedUnixNs: l.environment.GetWallTime().UnixNano(),
			LeaseRequest:       grant.Request, LeaseNs: int64(l.state.mode.ComputeLeaseDuration(grant.Node, l.state.settings.AsyncAfter)),
		}, grant.Incarnation)
	}
}

// decideChange returns the most urgent change, or nil. Every earlier change has been applied.
func (l *leader) decideChange() *controlpb.Change {
	deciders := []func() *controlpb.Change{
		l.decideFence, l.decideMode, l.decidePromotionRecord, l.decideImports,
		l.decideOperation, l.decideAdmissions, l.decideRelocations, l.decideClusterVersion,
		l.decideSwitchover, l.decideMoves, l.decideWitnesses,
	}
	if l.state.stored.Roles.Fenced {
		deciders = []func() *controlpb.Change{l.decideOperation}
	}
	for _, decide := range deciders {
		if change := decide(); change != nil {
			return change
		}
	}
	return nil
}

// makeModeInput returns the input of the mode machine. A node joins its site's set with its first admission.
func (l *leader) makeModeInput() *mode.Input {
	input := &mode.Input{
		Now: l.now, State: l.state.mode, RemoteContact: l.remoteContact,
		Settings: l.state.settings, SettingsVersion: l.state.stored.SettingsVersion,
	}
	roles := l.state.stored.Roles
	for index := range l.state.topology.Nodes {
		node, record := &l.state.topology.Nodes[index], l.state.stored.Nodes[index]
		switch {
		case node.Role != topology.RoleStorage:
		case node.State == topology.NodeRemoved:
			input.RemovedNodes = append(input.RemovedNodes, node.ID)
		case node.Site == l.state.topology.PrimarySite && roles.SwitchoverSite == nil:
		case record.DiskId != 0 || l.state.mode.Sets[node.Site].Contains(node.ID):
			input.TargetSets[node.Site] = append(input.TargetSets[node.Site], node.ID)
		}
	}
	return input
}

func (l *leader) decideMode() *controlpb.Change {
	next, cause := l.mode.Decide(l.makeModeInput())
	if next == nil {
		return nil
	}
	change := &controlpb.Change{Mode: encodeMode(next)}
	if next.ActiveID != l.state.mode.ActiveID {
		event := l.makeEvent(controlpb.EventMode, controllerActor, cause)
		event.StateId, event.Mode = uint64(next.ActiveID), next.ActiveID.GetMode().String()
		change.Events = append(change.Events, event)
	}
	return change
}

func (l *leader) makeEvent(kind, actor, detail string) *twinkvv1.AuditEvent {
	return &twinkvv1.AuditEvent{
		Time: timestamppb.New(l.environment.GetWallTime()), Kind: kind, Generation: l.state.stored.Generation,
		StateId: uint64(l.state.mode.ActiveID), Mode: l.state.mode.ActiveID.GetMode().String(), Actor: actor, Detail: detail,
	}
}

// addEvent records an action of the controller itself in change.
func (l *leader) addEvent(change *controlpb.Change, kind, format string, arguments ...any) *controlpb.Change {
	change.Events = append(change.Events, l.makeEvent(kind, controllerActor, fmt.Sprintf(format, arguments...)))
	return change
}
