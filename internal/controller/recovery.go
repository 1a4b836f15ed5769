package controller

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/consensus"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/reconstruction"
	"github.com/puvela/twinkv/internal/controller/statequery"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
)

// groupRecovery is one run of `dr recover-controllers` in a controller of the primary site. Each of them collects the
// answers, because only those tell which controllers are members. The live one with the lowest ID then creates the group.
type groupRecovery struct {
	environment env.Environment
	replica     *consensus.Replica
	self        topology.Node

	// caller is the header of the request. This process may have no state, so its frames repeat the cluster and the generation.
	caller  wire.Header
	request *controlpb.AdminRequest
	round   *statequery.Round
	// queriedAt has the last query to each process.
	queriedAt map[base.NodeID]env.Instant
	// earlierBinaries has the running processes that do not support reconstruction.MinVersion.
	earlierBinaries map[base.NodeID]bool
}

// receiveRecoveryRequest handles a twinkvv1.RecoverControllersRequest in a controller that does not lead. The node repeats
// it until a leader answers.
func (c *Controller) receiveRecoveryRequest(header *wire.Header, message *controlpb.AdminRequest) error {
	var request twinkvv1.RecoverControllersRequest
	if err := message.Request.UnmarshalTo(&request); err != nil {
		return err
	}
	if c.recovery != nil || header.Generation == 0 || c.replica.MayElectLeader(header.Generation) {
		return nil
	}
	recovery := &groupRecovery{
		environment: c.environment, replica: c.replica, self: c.options.Self, caller: *header, request: message,
		round: statequery.NewRound(c.environment, header.ClusterID, header.Generation), queriedAt: map[base.NodeID]env.Instant{},
		earlierBinaries: map[base.NodeID]bool{},
	}
	if request.ClusterName != c.options.ClusterName {
		recovery.sendRefusal(status.Errorf(codes.InvalidArgument, "cluster name=%.64q: this cluster is %q", request.ClusterName, c.options.ClusterName))
		return nil
	}
	if answer := c.makeAnswer(header, recovery.round.MakeQuery(true).Query); answer != nil {
		own := c.replica.MakeHeader(wire.KindControl)
		recovery.round.RecordAnswer(&own, answer)
	}
	c.options.Logger.Warn("collecting the control state for a new group", "actor", message.Actor)
	c.recovery = recovery
	return nil
}

// observeBinary takes any envelope. g may be nil.
func (g *groupRecovery) observeBinary(header *wire.Header, envelope *controlpb.Envelope) {
	if configuration := envelope.FindConfiguration(); g != nil && configuration != nil {
		g.earlierBinaries[header.From.GetNode()] = configuration.MaxClusterVersion < uint32(reconstruction.MinVersion)
	}
}

// checkBinaries refuses to raise the cluster version while that would stop a running member.
func (g *groupRecovery) checkBinaries(nodes []topology.Node) error {
	var names []string
	for _, node := range nodes {
		if g.earlierBinaries[node.ID] && node.State != topology.NodeRemoved {
			names = append(names, node.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("a recovery of the controllers raises the cluster version to %d, which the binary of %s does not support; "+
		"upgrade or stop them", reconstruction.MinVersion, strings.Join(names, ", "))
}

// receiveQueryFrame handles an envelope with a query or an answer.
func (c *Controller) receiveQueryFrame(header *wire.Header, envelope *controlpb.Envelope) {
	if envelope.Query == nil {
		if c.recovery != nil {
			c.recovery.round.RecordAnswer(header, envelope.Answer)
		}
	} else if answer := c.makeAnswer(header, envelope.Query); answer != nil {
		c.replica.SendEnvelope(header.From.GetNode(), &controlpb.Envelope{Answer: answer})
	}
}

// makeAnswer returns nil unless the controller has a state of the cluster and the generation of header.
func (c *Controller) makeAnswer(header *wire.Header, query *controlpb.StateQuery) *controlpb.StateAnswer {
	state := c.replica.GetState()
	if state == nil || header.ClusterID != state.Topology.ClusterID || header.Generation != state.Topology.Generation {
		return nil
	}
	answer := statequery.MakeAnswer(query, state.Topology, header.From.GetNode())
	answer.Fenced, answer.HasLeader = state.IsFenced(), c.isLeading()
	answer.Informed = c.isLeading() && !c.isResuming()
	if query.WithDetails {
		answer.Details = &controlpb.StateDetails{
			Membership: &controlpb.MembershipRecord{
				Topology: state.GetTopologyUpdate(0), Settings: state.Stored.Settings, SettingsVersion: state.Stored.SettingsVersion,
			},
			LayoutsVersion: state.Topology.Version, Copy: state.GetCopy(), State: state.Encode(),
		}
	}
	return answer
}

// advance queries the processes that are due, and reports whether the recovery has ended. fileNodes are those of the cluster file.
func (g *groupRecovery) advance(now env.Instant, fileNodes []topology.Node, checkMembership func(*topology.Topology) error) (isFinished bool) {
	if g.replica.MayElectLeader(g.round.Generation) {
		return true
	}
	sources, err := reconstruction.SelectSources(g.round)
	nodes := fileNodes
	if err == nil {
		nodes = sources.Topology.Nodes
		g.replica.RegisterNodes(nodes)
	}
	isSilent := func(node topology.Node) bool { return g.round.FindAnswer(node.ID).StateAnswer == nil }
	isComplete := err == nil && len(sources.ListSilentNodes()) == 0 && !slices.ContainsFunc(g.replica.ListLivePeers(true), isSilent)
	// A process that has just started needs that long to hear the other controllers.
	elapsed := now.Sub(g.round.StartedAt)
	if elapsed < timing.ControllerSuspectTimeout || !isComplete && elapsed < timing.ControllerRecoveryTimeout {
		for _, node := range nodes {
			queriedAt, isQueried := g.queriedAt[node.ID]
			if node.ID != g.self.ID && node.State != topology.NodeRemoved && isSilent(node) && (!isQueried || now.Sub(queriedAt) >= timing.StateQueryInterval) {
				g.queriedAt[node.ID] = now
				g.sendEnvelope(node.ID, g.round.MakeQuery(true))
			}
		}
		return false
	}
	if err = cmp.Or(g.checkBinaries(nodes), err); err == nil {
		err = g.createGroup(sources, checkMembership)
	}
	if err != nil && !errors.Is(err, reconstruction.ErrHasLeader) {
		g.sendRefusal(status.Error(codes.FailedPrecondition, status.Convert(err).Message()))
	}
	return true
}

// createGroup does nothing if another controller has priority.
func (g *groupRecovery) createGroup(sources *reconstruction.Sources, checkMembership func(*topology.Topology) error) error {
	members := statequery.ListMembers(sources.Topology, sources.Topology.PrimarySite, topology.RoleController)
	hasPriority := func(peer topology.Node) bool {
		return members.Contains(peer.ID) && (!members.Contains(g.self.ID) || peer.ID < g.self.ID)
	}
	if slices.ContainsFunc(g.replica.ListLivePeers(false), hasPriority) {
		return nil
	}
	if err := checkMembership(sources.Topology); err != nil {
		g.environment.Stop(err)
		return err
	}
	if err := controlpb.CheckCaller(g.request.CertificateName, sources.CollectRevokedNames()); err != nil {
		return err
	}
	stored, err := sources.BuildState(g.request.Actor, g.environment.GetWallTime())
	if err != nil {
		return err
	}
	if err := g.replica.RecoverGroup(stored, members); err != nil {
		return err
	}
	// The node keeps this response until the new leader confirms that the request is complete.
	envelope := controlpb.MakeAdminResponse(g.request.Id, &twinkvv1.OperationResponse{Changed: true, Detail: stored.Audit[len(stored.Audit)-1].Detail}, nil)
	envelope.AdminResponse.Provisional = true
	g.sendEnvelope(g.caller.From.GetNode(), envelope)
	return nil
}

func (g *groupRecovery) sendRefusal(err error) {
	g.sendEnvelope(g.caller.From.GetNode(), controlpb.MakeAdminResponse(g.request.Id, nil, err))
}

func (g *groupRecovery) sendEnvelope(to base.NodeID, envelope *controlpb.Envelope) {
	header := wire.Header{
		Version: g.caller.Version, Kind: wire.KindControl, From: base.MakeStoreID(g.self.ID, 0),
		ClusterID: g.caller.ClusterID, Generation: g.caller.Generation,
	}
	g.environment.SendFrame(to, env.LaneControl, wire.EncodeFrame(&header, controlpb.Marshal(envelope)))
}
