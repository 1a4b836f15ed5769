// Package controller replicates the cluster's metadata and drives its modes and placement.
//
// The controllers of the primary site are the voters of one Raft group, and those of the secondary site
// are its learners. A Controller is an env.Machine. Its leader has at most one change in flight and derives
// it from fully applied state, so applying a change never fails. Nodes hear only of committed state.
//
// A controller votes only after a majority has compared its disk with what they remember of it. An empty
// or rolled-back one joins under a new replica ID. Steady-state traffic and CPU time are proportional to
// the number of nodes, and independent of the number of shards.
package controller

import (
	"errors"
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/drift"
	"github.com/puvela/twinkv/internal/protocol/mode"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/disk"
)

const (
	// tickInterval is the period of the leader's heartbeats and decisions.
	tickInterval = 50 * time.Millisecond
	// pauseThreshold is the gap between two ticks that shows that the process did not run.
	pauseThreshold = 300 * time.Millisecond
)

// ErrRebuildRequired means that the disk is corrupt or rolled back. The caller restarts with an empty one.
var ErrRebuildRequired = errors.New("controller's data directory must be rebuilt")

// Options configure a Controller. Once a cluster exists, its state overrides the values from the cluster file.
type Options struct {
	Self         topology.Node
	ClusterName  string
	Nodes        []topology.Node
	SiteNames    [base.SiteCount]string
	PrimarySite  base.SiteID
	ShardCount   int
	ScatterWidth int
	Settings     topology.Settings
	// Versions defaults to the range of this binary.
	Versions version.Range
	Logger   *slog.Logger
}

// Controller is one controller process.
type Controller struct {
	environment env.Environment
	options     Options
	logger      *slog.Logger
	incarnation base.IncarnationID
	storage     storage
	now         env.Instant
	lastTickAt  env.Instant
	// resumedAt is the end of the last pause that was longer than the validity of a report.
	resumedAt env.Instant

	// state and group are nil until the controller founds or joins a group.
	state *clusterState
	group *raft.Group
	// leader is set while the replica leads.
	leader *leader
	peers  []*peer // the other controllers, in order of discovery
	outbox []outgoingMessage

	// isVerified is set once a majority has found no rollback of this disk.
	isVerified bool
	// isContinuous is set once this process knows that no promotion took place while all voters were down.
	isContinuous bool
	// isSuperseded is set once a later generation has been heard.
	isSuperseded bool
	// remoteContact is the last frame from a storage node of the other site.
	remoteContact env.Instant
	// nodeStateID and nodeTopologyVersion are the highest that any storage node has reported in this generation.
	nodeStateID         base.StateID
	nodeTopologyVersion uint64

	follower follower
	founder  founder
	// alarms concern this process.
	alarms alarm.Set
	drift  *drift.Monitor
	// checkedTopology is the last topology that drift has seen, or nil.
	checkedTopology *topology.Topology
	siteProber      siteProber
}

// New opens the controller's log in directory. Only an error that wraps ErrRebuildRequired is recoverable.
func New(environment env.Environment, directory disk.FS, options Options) (*Controller, error) {
	now := environment.GetInstant()
	c := &Controller{
		environment: environment, options: options, logger: options.Logger, now: now, lastTickAt: now.Add(-tickInterval),
		incarnation:   base.IncarnationID(environment.GetRandom().Uint64() | 1),
		remoteContact: now.Add(-time.Hour),
		// An earlier process may have acknowledged a lease round just before this one started.
		follower: follower{lastGrant: now},
		founder:  founder{emptyNodes: map[base.NodeID]env.Instant{}},
	}
	c.siteProber.heardAt = map[base.NodeID]env.Instant{}
	c.drift = drift.NewMonitor(drift.File{
		Self: options.Self, Nodes: options.Nodes, SiteNames: options.SiteNames, ShardCount: options.ShardCount,
	}, options.Versions, &c.alarms, c.logger)
	c.registerNodes(options.Nodes)
	if err := c.openStorage(directory); err != nil {
		return nil, err
	}
	return c, nil
}

// Close closes the log. No task may be running.
func (c *Controller) Close() error { return c.storage.log.Close() }

// ReceiveFrame implements env.Machine.
func (c *Controller) ReceiveFrame(_ env.Lane, frame []byte) {
	c.now = c.environment.GetInstant()
	header, payload, err := wire.DecodeFrame(frame)
	if err == nil && (!c.checkFrame(&header) || header.Kind != wire.KindControl) {
		return
	}
	var envelope controlpb.Envelope
	if err == nil {
		err = proto.Unmarshal(payload, &envelope)
	}
	if err == nil && envelope.Peer != nil {
		err = c.receivePeerMessage(&header, envelope.Peer)
	} else if err == nil {
		err = c.receiveFromNode(&header, &envelope)
	}
	if err != nil {
		c.logger.Warn("dropped a control frame", "from", header.From, "error", err)
	}
}

func (c *Controller) receiveFromNode(header *wire.Header, envelope *controlpb.Envelope) error {
	c.founder.observeNode(c.now, header)
	if c.isForeign(header) {
		return nil
	}
	if envelope.Promotion != nil {
		return c.receivePromotion(header, envelope.Promotion)
	}
	if c.state == nil {
		return nil
	}
	c.observeGeneration(header.Generation)
	node := c.state.topology.FindNode(header.From.GetNode())
	if node == nil || node.Role != topology.RoleStorage {
		return nil
	}
	c.siteProber.heardAt[node.ID] = c.now
	if node.Site != c.options.Self.Site {
		c.remoteContact = c.now
	}
	if header.Generation == c.state.topology.Generation {
		c.nodeStateID = max(c.nodeStateID, header.StateID)
		c.nodeTopologyVersion = max(c.nodeTopologyVersion, envelope.Report.GetTopologyVersion())
	}
	c.applyCommitted()
	switch {
	case envelope.AdminRequest != nil:
		c.receiveAdminRequest(node.ID, envelope.AdminRequest)
	case envelope.Report != nil && c.leader.isReady():
		c.leader.receiveReport(node, header, envelope.Report)
	case envelope.Report != nil:
		evidence := &controlpb.ControllerEvidence{Witness: c.state.findRecord(node.ID).Witness}
		c.sendEnvelope(node.ID, &controlpb.Envelope{Evidence: evidence})
	}
	return nil
}

// isForeign reports whether a frame comes from another cluster.
func (c *Controller) isForeign(header *wire.Header) bool {
	return c.state != nil && header.ClusterID != 0 && header.ClusterID != c.state.topology.ClusterID
}

// observeGeneration stops all participation in a generation that a promotion has ended.
func (c *Controller) observeGeneration(generation base.Generation) {
	if c.state != nil && generation > c.state.topology.Generation && !c.isSuperseded {
		c.logger.Warn("a promotion has ended this generation", "generation", c.state.topology.Generation, "new_generation", generation)
		c.isSuperseded = true
		c.group.StepDown()
		c.updateLeadership()
	}
}

// Advance implements env.Machine.
func (c *Controller) Advance() env.Instant {
	c.now = c.environment.GetInstant()
	c.checkTopology()
	gap := c.now.Sub(c.lastTickAt)
	if gap >= tickInterval {
		c.lastTickAt = c.now
		if gap >= mode.ReportTimeout {
			c.resumedAt = c.now
		}
		if gap >= pauseThreshold {
			c.resumeAfterPause()
		}
		c.tryFounding()
		c.tickConsensus()
		c.probeOwnSite()
		c.drift.ExpireAlarms(c.now)
	}
	if c.group != nil {
		c.applyCommitted()
		if c.leader.isReady() {
			c.leader.advance(gap >= tickInterval)
		}
		c.flushGroup()
	}
	c.startWrite()
	return c.lastTickAt.Add(tickInterval)
}

// resumeAfterPause keeps the silence of a pause from counting as a failure of other processes.
func (c *Controller) resumeAfterPause() {
	c.postponeCampaign()
	if c.leader != nil {
		c.leader.quorumAt = c.now
		c.leader.mode.Resume(c.now)
	}
}

// hearsRemoteSite reports whether a storage node of the other site has been heard lately.
func (c *Controller) hearsRemoteSite() bool { return c.now.Sub(c.remoteContact) < mode.ReportTimeout }

// registerNodes makes nodes addressable and tracks the controllers among them.
func (c *Controller) registerNodes(nodes []topology.Node) {
	for _, node := range nodes {
		if node.ID == c.options.Self.ID {
			continue
		}
		c.environment.SetPeer(node)
		if node.Role != topology.RoleController {
			continue
		}
		if c.findPeer(node.ID) == nil {
			c.peers = append(c.peers, &peer{node: node, last: &controlpb.PeerMessage{}})
		}
		c.findPeer(node.ID).node = node
	}
}

func (c *Controller) sendEnvelope(to base.NodeID, envelope *controlpb.Envelope) {
	header := wire.Header{
		Version: c.getClusterVersion(), Kind: wire.KindControl, From: base.MakeStoreID(c.options.Self.ID, 0),
		Incarnation: c.incarnation, Sequence: c.storage.durableSequence,
	}
	if c.state != nil {
		header.ClusterID, header.Generation = c.state.topology.ClusterID, c.state.topology.Generation
		header.From, header.StateID = c.group.GetID().GetStore(), c.state.mode.ActiveID
	}
	c.environment.SendFrame(to, env.LaneControl, wire.EncodeFrame(&header, controlpb.Marshal(envelope)))
}
