package agent

import (
	"slices"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/drift"
	"github.com/puvela/twinkv/internal/protocol/placement"
)

// Agent is a storage node's connection to the controllers.
type Agent struct {
	environment env.Environment
	host        Host
	options     Options
	drift       *drift.Monitor

	leader controllerLeader
	// poller last asked for a report. It may have joined the cluster after this node's last topology.
	poller       base.NodeID
	nextReportAt env.Instant
	// isStopping is set by AnnounceStop.
	isStopping bool
	// challenge is that of the last directive whose witness agreed with the disk. Every report returns it.
	challenge uint64
	// receipt is that of the last directive. It is replaced, never modified.
	receipt *controlpb.DirectiveReceipt
	// refusal is the last reason for which the leader did not admit this process, or "".
	refusal string
	// admittedGeneration is zero until this process is admitted.
	admittedGeneration base.Generation

	// topology has no layouts, and version zero, from a restart until the first update. shardCount is known then too.
	topology   *topology.Topology
	shardCount int
	settings   topology.Settings
	// settingsVersion is zero until a leader of this generation has sent settings to this process.
	settingsVersion uint64
	// completeEpoch is the last argument of ObserveCompleteEpoch that has caused a report.
	completeEpoch base.Epoch
	// storedSettingsVersion is the controlpb.MembershipRecord.SettingsVersion of settings, also after a restart.
	storedSettingsVersion uint64
	revocation            revocationState
	// catchUpBudget and protectedRate are the last arguments of Host.SetCatchUpBudget.
	catchUpBudget, protectedRate int64
	fullDiskAction               placement.FullDiskAction

	// record is the last value passed to the Host, and durableRecord the last one that it has synced. Reports use
	// only durableRecord. Both are replaced, never modified.
	record, durableRecord *controlpb.AgentRecord
	controlCopy           controlCopy
	peers                 peerEvidence
	lease                 servingLease
	// leaseRequests is indexed by serial number, modulo its length. leaseSerial is the latest number.
	leaseRequests [leaseRequestCount]leaseRequest
	leaseSerial   uint64
	// leaseExpiresAt is the deadline of the recorded lease, or zero if an earlier process obtained it.
	leaseExpiresAt env.Instant
	evidence       ControllerEvidence
	// barrierID is the last state for which Host.SetBarrierPhase returned true.
	barrierID base.StateID

	// recoveredCount is how much of the Host's list of recovered shards for state recoveredID the leader has.
	recoveredID    base.StateID
	recoveredCount int
	rates          rateMeter
	// reportedAt is the time of the last Report. Until peersStaleUntil, a Load counts no shard as serving.
	reportedAt, peersStaleUntil env.Instant
	// conditionsVersion is the ShardReport.ConditionsVersion whose list the leader has.
	conditionsVersion uint64

	// storedClusterVersion is that of the last membership that this process has made durable.
	storedClusterVersion uint32
	// unsyncedMembershipCount is the number of saved memberships that are not durable yet.
	unsyncedMembershipCount int
	savedTopologyVersion    uint64

	// appliedPromotion is the last promotion that the node took part in, or nil.
	appliedPromotion *Promotion
	// isPromotionSuperseded is set once the other site is known to have been promoted to the same generation later.
	isPromotionSuperseded bool
	// promotion is offered, from nextOfferAt on, until a leader of its generation answers.
	promotion   *controlpb.Promotion
	nextOfferAt env.Instant

	// calls wait for the leader's response. callSerial is the ID of the latest one.
	calls      []*adminCall
	callSerial uint64
	deferred   deferredEvents
	// lastStatus is the last summary that a leader has sent, or nil.
	lastStatus *twinkvv1.Status
}

// controllerLeader is the sender of the last directive.
type controllerLeader struct {
	node       base.NodeID
	generation base.Generation
	term       uint64
	heardAt    env.Instant
	// isSuspected is set when a controller has asked for a report since heardAt.
	isSuspected bool
}

// New returns the Agent of host. It reads the host's records, and sends nothing before Advance.
func New(environment env.Environment, host Host, options Options) *Agent {
	a := &Agent{
		environment: environment, host: host, options: options, receipt: &controlpb.DirectiveReceipt{},
		settings: topology.MakeDefaultSettings(), callSerial: environment.GetRandom().Uint64() >> 1,
	}
	a.drift = drift.NewMonitor(drift.File{
		Self: options.Self, Nodes: options.Nodes, SiteNames: options.SiteNames, ShardCount: options.ShardCount,
	}, options.Versions, host.GetAlarms(), options.Logger)
	a.loadRecords()
	a.addRevokedNames(a.settings.RevokedNames.List())
	if a.topology != nil {
		a.checkMembership(a.topology)
	}
	a.registerControllers()
	return a
}

// ReportNow makes the next Advance send a report.
func (a *Agent) ReportNow() { a.nextReportAt = 0 }

// AnnounceStop reports at once, and in every later report, that this process is about to exit.
func (a *Agent) AnnounceStop() {
	a.isStopping = true
	a.ReportNow()
}

// Advance sends what is due and returns the next deadline.
func (a *Agent) Advance() env.Instant {
	now := a.environment.GetInstant()
	if now >= a.nextReportAt {
		a.drift.ExpireAlarms(now)
		a.nextReportAt = now.Add(a.sendReport(now))
		a.offerPromotion(now)
		a.submitDeferredEvent(now)
	}
	return min(a.nextReportAt, a.advanceCalls(now))
}

// ReceiveFrame handles a control frame of any generation.
func (a *Agent) ReceiveFrame(header wire.Header, payload []byte) {
	identity := a.host.GetIdentity()
	if identity.ClusterID != 0 && header.ClusterID != identity.ClusterID || header.Generation < identity.Generation {
		return
	}
	var envelope controlpb.Envelope
	err := proto.Unmarshal(payload, &envelope)
	switch {
	case err != nil:
	case len(payload) == 0:
		a.answerProbe(header.From.GetNode(), env.LaneControl, nil)
	case envelope.PathProbe != nil:
		a.answerProbe(header.From.GetNode(), env.LaneForeground, controlpb.Marshal(envelope.PathProbe.MakeResponse()))
	case envelope.HasConflictingPromotion(a.getPromotionUnixNs(header.Generation)):
		a.noteConflictingPromotion(envelope.PromotionUnixNs)
	case envelope.Directive != nil:
		err = a.receiveDirective(&header, &identity, envelope.Directive)
	case envelope.Evidence != nil:
		a.receiveEvidence(&header, &identity, envelope.Evidence)
	case len(envelope.RevokedNames) > 0:
		a.addRevokedNames(envelope.RevokedNames)
	case envelope.Query != nil:
		a.answerQuery(&header, &identity, envelope.Query)
	case envelope.Answer != nil:
		err = a.receiveAnswer(&header, &identity, envelope.Answer)
	case envelope.AdminResponse != nil:
		a.receiveAdminResponse(envelope.AdminResponse, identity.Fenced && header.Generation == identity.Generation)
	}
	if err != nil {
		a.options.Logger.Warn("dropped a control frame", "from", header.From, "error", err)
	}
}

// getNodes returns the node table, or the cluster file's nodes before there is one.
func (a *Agent) getNodes() []topology.Node {
	if a.topology != nil {
		return a.topology.Nodes
	}
	return a.options.Nodes
}

// listControllers returns the controllers of the node table, and those that only the cluster file has yet.
func (a *Agent) listControllers() []topology.Node {
	nodes := slices.Clone(a.getNodes())
	for _, node := range a.options.Nodes {
		if a.topology != nil && a.topology.FindNode(node.ID) == nil {
			nodes = append(nodes, node)
		}
	}
	return slices.DeleteFunc(nodes, func(node topology.Node) bool {
		return node.Role != topology.RoleController || node.State == topology.NodeRemoved
	})
}

func (a *Agent) registerControllers() {
	for _, node := range a.listControllers() {
		a.environment.SetPeer(node)
	}
}

func (a *Agent) hasLeader(now env.Instant) bool {
	return a.leader.node != 0 && !a.leader.isSuspected && now.Sub(a.leader.heardAt) < timing.ReportTimeout
}

// hasMissedAnswer reports whether the last report went unanswered. The node then asks for no lease: after a
// one-way cut, grants that it cannot receive would only delay the switch to async.
func (a *Agent) hasMissedAnswer(now env.Instant) bool {
	return now.Sub(a.leader.heardAt) > timing.DirectiveTimeout
}

func (a *Agent) encodeFrame(envelope *controlpb.Envelope) []byte {
	header := a.host.MakeHeader(wire.KindControl)
	envelope.PromotionUnixNs = a.getPromotionUnixNs(header.Generation)
	return wire.EncodeFrame(&header, controlpb.Marshal(envelope))
}

func (a *Agent) sendTo(id base.NodeID, envelope *controlpb.Envelope) {
	a.environment.SendFrame(id, env.LaneControl, a.encodeFrame(envelope))
}

// sendEnvelope sends to the controller leader, or to every controller unless hasLeader holds.
func (a *Agent) sendEnvelope(now env.Instant, envelope *controlpb.Envelope) {
	frame := a.encodeFrame(envelope)
	if a.hasLeader(now) {
		a.environment.SendFrame(a.leader.node, env.LaneControl, frame)
		return
	}
	controllers := a.listControllers()
	for _, node := range controllers {
		a.environment.SendFrame(node.ID, env.LaneControl, frame)
	}
	if a.poller != 0 && !slices.ContainsFunc(controllers, func(node topology.Node) bool { return node.ID == a.poller }) {
		a.environment.SendFrame(a.poller, env.LaneControl, frame)
	}
}

// followLeader adopts the sender of an answer to a report as the leader, unless a newer leader answers.
func (a *Agent) followLeader(header *wire.Header, term uint64) bool {
	now := a.environment.GetInstant()
	next := controllerLeader{node: header.From.GetNode(), generation: header.Generation, term: term, heardAt: now}
	isOlder := next.generation < a.leader.generation ||
		next.generation == a.leader.generation && next.term < a.leader.term
	if isOlder && now.Sub(a.leader.heardAt) < timing.ControllerAbsentAfter {
		return false
	}
	if next.node != a.leader.node || next.term != a.leader.term || next.generation != a.leader.generation {
		a.recoveredCount = 0
		a.ReportNow()
		a.resendCalls()
	}
	if a.hasMissedAnswer(now) {
		a.ReportNow()
	}
	a.leader = next
	return true
}
