package controller

import (
	"log/slog"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/arbiterclient"
	"github.com/puvela/twinkv/internal/controller/consensus"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/leader"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/controller/pathcheck"
	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/drift"
	"github.com/puvela/twinkv/internal/protocol/mode"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// ErrRebuildRequired means that the disk is corrupt or rolled back. The caller restarts with an empty one.
var ErrRebuildRequired = consensus.ErrRebuildRequired

// Options configure a Controller. Once a cluster exists, its state overrides the values from the cluster file.
type Options struct {
	metadata.Spec
	Self        topology.Node
	ClusterName string
	// CallArbiter is used only while the settings name an arbiter.
	CallArbiter arbiterclient.Caller
	// Versions defaults to the range of this binary.
	Versions version.Range
	Logger   *slog.Logger
}

// Controller is one controller process.
type Controller struct {
	environment env.Environment
	options     Options
	replica     *consensus.Replica
	// leader is set while replica leads.
	leader *leader.Leader
	// recovery is set while this process collects the state of a new group.
	recovery *groupRecovery

	// now is the start of the running ReceiveFrame or Advance.
	now        env.Instant
	lastTickAt env.Instant
	// resumedAt is the end of the last pause that was longer than the validity of a report, or zero.
	resumedAt env.Instant

	// alarms concern this process.
	alarms alarm.Set
	drift  *drift.Monitor
	// checkedTopology is the last topology that drift has seen, or nil.
	checkedTopology *topology.Topology
	siteProber      siteProber
	pathProber      *pathcheck.Prober
	// adminRequestIDs has the latest admin request of each storage node.
	adminRequestIDs map[base.NodeID]uint64
	revocation      revocationState
	// hasEarlierBinary is set for each member whose last frame came from an earlier release, while the cluster needs a full stop.
	hasEarlierBinary map[base.NodeID]bool
}

// New opens the controller's log in directory. Only an error that wraps ErrRebuildRequired is recoverable.
func New(environment env.Environment, directory disk.FS, options Options) (*Controller, error) {
	c := &Controller{
		environment: environment, options: options, lastTickAt: environment.GetInstant().Add(-timing.TickInterval),
		siteProber: siteProber{heardAt: map[base.NodeID]env.Instant{}}, adminRequestIDs: map[base.NodeID]uint64{},
		revocation: revocationState{sentAt: map[base.NodeID]env.Instant{}}, hasEarlierBinary: map[base.NodeID]bool{},
	}
	c.drift = drift.NewMonitor(drift.File{
		Self: options.Self, Nodes: options.Nodes, SiteNames: options.SiteNames, ShardCount: options.ShardCount,
	}, options.Versions, &c.alarms, options.Logger)
	var err error
	c.replica, err = consensus.Open(environment, directory, replicaHost{c}, consensus.Options{
		Self: options.Self, Versions: c.drift.GetSupportedVersions(), Logger: options.Logger, Spec: options.Spec,
	})
	if err != nil {
		return nil, err
	}
	c.pathProber = pathcheck.NewProber(options.Self, c.replica)
	return c, nil
}

// Close closes the log. No task may be running.
func (c *Controller) Close() error { return c.replica.Close() }

// HasLeader reports whether the controller leads its group, or takes part in it and receives from the leader.
func (c *Controller) HasLeader() bool {
	return c.replica.IsActive() && (c.isLeading() || c.replica.HasLeaderContact())
}

func (c *Controller) isLeading() bool { return c.leader != nil && c.leader.IsReady() }

// GetNodeSet returns the applied node set of site. The controller must have a state.
func (c *Controller) GetNodeSet(site base.SiteID) mode.NodeSet {
	return c.replica.GetState().Mode.Sets[site]
}

// ReceiveFrame implements env.Machine.
func (c *Controller) ReceiveFrame(_ env.Lane, frame []byte) {
	c.now = c.replica.ReadClock()
	header, payload, err := wire.DecodeFrame(frame)
	if err == nil {
		err = c.receivePayload(&header, payload)
	}
	if err != nil {
		c.options.Logger.Warn("dropped a control frame", "from", header.From, "error", err)
	}
}

func (c *Controller) receivePayload(header *wire.Header, payload []byte) error {
	switch {
	case !c.checkFrame(header):
		return nil
	case header.Kind == wire.KindProbe:
		return c.replica.ReceiveProbe(header, payload)
	case header.Kind != wire.KindControl:
		return nil
	}
	var envelope controlpb.Envelope
	if err := proto.Unmarshal(payload, &envelope); err != nil {
		return err
	}
	if c.handleConflictingPromotion(header, &envelope) || !c.checkSenderBinary(header, &envelope) {
		return nil
	}
	if !c.replica.IsForeign(header) {
		c.exchangeRevokedNames(header, &envelope)
		c.recovery.observeBinary(header, &envelope)
	}
	if len(envelope.RevokedNames) > 0 {
		return nil
	}
	if envelope.Peer != nil {
		return c.replica.ReceivePeerMessage(header, envelope.Peer)
	}
	if envelope.Query != nil || envelope.Answer != nil {
		c.receiveQueryFrame(header, &envelope)
		return nil
	}
	c.replica.ObserveClusterID(header)
	if c.replica.IsForeign(header) || c.pathProber.ReceiveEnvelope(header.From.GetNode(), &envelope) {
		return nil
	}
	if envelope.Promotion != nil {
		return c.replica.ReceivePromotion(header, envelope.Promotion)
	}
	if envelope.AdminRequest.GetRequest().MessageIs(&twinkvv1.RecoverControllersRequest{}) && !c.isLeading() {
		return c.receiveRecoveryRequest(header, envelope.AdminRequest)
	}
	if envelope.Report.GetFollowedTopologyVersion() != 0 {
		c.replica.ObserveLedGeneration(header.Generation)
	}
	if node := c.replica.ObserveNodeFrame(header, envelope.Report); node != nil {
		c.receiveFromNode(node, header, &envelope)
	}
	return nil
}

func (c *Controller) receiveFromNode(node *topology.Node, header *wire.Header, envelope *controlpb.Envelope) {
	c.siteProber.heardAt[node.ID] = c.now
	c.applyCommitted()
	c.detectRetry(node, envelope)
	switch {
	case c.isLeading() && c.needsFinalization(): // The node repeats its message.
	case envelope.AdminRequest != nil:
		c.receiveAdminRequest(node.ID, envelope.AdminRequest)
	case envelope.Report != nil && c.isLeading():
		c.leader.ReceiveReport(c.now, node, header, envelope.Report)
	case envelope.Report != nil:
		state := c.replica.GetState()
		evidence := &controlpb.ControllerEvidence{
			Witness: state.FindRecord(node.ID).Witness, Removed: node.State == topology.NodeRemoved,
			TopologyVersion: state.Topology.Version, PrimarySite: uint32(state.Topology.PrimarySite),
		}
		c.replica.SendEnvelope(node.ID, &controlpb.Envelope{Evidence: evidence})
	}
}

// detectRetry tells the replica if envelope shows that node lacks a message of the leader.
func (c *Controller) detectRetry(node *topology.Node, envelope *controlpb.Envelope) {
	var isRetry bool
	switch {
	case envelope.AdminRequest != nil:
		isRetry = c.isLeading() && envelope.AdminRequest.Id <= c.adminRequestIDs[node.ID]
		c.adminRequestIDs[node.ID] = envelope.AdminRequest.Id
	case envelope.Report != nil && c.isLeading():
		isRetry = envelope.Report.TopologyVersion < c.replica.GetState().Topology.Version
	case envelope.Report != nil: // A node without directives reports to every controller.
		isRetry = c.HasLeader()
	}
	if isRetry {
		c.replica.ObserveRetry(node)
	}
}

// receiveAdminRequest passes a request to the leader. Any controller can return the history. A request that gets no
// response is resent by its node.
func (c *Controller) receiveAdminRequest(from base.NodeID, message *controlpb.AdminRequest) {
	isHistory := message.Request.MessageIs(&twinkvv1.GetHistoryRequest{})
	switch {
	case isHistory && (c.isLeading() || message.AllowStale):
		if err := controlpb.CheckCaller(message.CertificateName, c.GetRevokedNames()); err != nil {
			c.replica.SendEnvelope(from, controlpb.MakeAdminResponse(message.Id, nil, err))
			return
		}
		state := c.replica.GetState()
		history := &twinkvv1.GetHistoryResponse{
			Events: state.Stored.Audit, Stale: !c.isLeading() || c.leader.IsStale(),
			HasOnlyClientRequests: state.Stored.AuditFacts.HasOnlyClientRequests,
		}
		c.replica.SendEnvelope(from, controlpb.MakeAdminResponse(message.Id, history, nil))
	case c.isLeading() && !c.isResuming():
		c.leader.ReceiveAdminRequest(c.now, from, message)
	}
}

// isResuming reports whether reports that were queued during a pause may still count. They look fresh when they are
// read, so the leader does not know which nodes are up until they have expired.
func (c *Controller) isResuming() bool {
	if c.now.Sub(c.lastTickAt) >= timing.ReportTimeout {
		return true
	}
	return c.resumedAt != 0 && c.now.Sub(c.resumedAt) < timing.ReportTimeout+timing.TickInterval
}

// Advance implements env.Machine.
func (c *Controller) Advance() env.Instant {
	c.now = c.replica.ReadClock()
	c.checkTopology()
	isTick := c.now.Sub(c.lastTickAt) >= timing.TickInterval
	if isTick {
		c.runTimers()
	}
	if c.replica.GetState() != nil {
		c.applyCommitted()
	}
	deadline := c.lastTickAt.Add(timing.TickInterval)
	if c.isLeading() && c.needsFinalization() {
		c.finalizeAfterFullStop()
	} else if c.isLeading() {
		deadline = min(deadline, c.leader.Advance(c.now, isTick))
	}
	c.replica.Flush()
	return deadline
}

func (c *Controller) runTimers() {
	gap := c.now.Sub(c.lastTickAt)
	c.lastTickAt = c.now
	if gap >= timing.ReportTimeout {
		c.resumedAt = c.now
	}
	if gap >= timing.ControllerPauseThreshold {
		c.replica.Resume()
		if c.leader != nil {
			c.leader.Resume(c.now)
		}
	}
	c.replica.Tick()
	if c.recovery != nil && c.recovery.advance(c.now, c.options.Nodes, c.drift.CheckMembership) {
		c.recovery = nil
	}
	c.probeNodes()
	c.pathProber.RunTick(c.now, c.replica.GetState())
	c.drift.ExpireAlarms(c.now)
}

// applyCommitted applies what has committed, and lets the leader act on it.
func (c *Controller) applyCommitted() {
	c.replica.ApplyCommitted()
	if c.leader != nil {
		c.leader.ObserveApplied(c.now)
	}
}
