// Package pathcheck tests whether large packets cross the link, during the first step of a switchover. An idle cluster
// sends none, so nothing else would notice a wrong MTU before the switchover depends on it.
//
// Each process gets a padded probe from one controller of the other site, and returns it. That covers the route of every
// host in both directions. Probes use the foreground lane, on which controllers send no heartbeat that a lost packet
// could delay. Each controller tells the others which of its probes are unanswered, so that any of them can lead.
package pathcheck

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
)

// paddingSize exceeds a jumbo frame.
const paddingSize = 10 << 10

// Sender is implemented by consensus.Replica.
type Sender interface {
	SendEnvelopeOnLane(to base.NodeID, lane env.Lane, envelope *controlpb.Envelope)
}

// Prober is one controller's part of the check.
type Prober struct {
	self   topology.Node
	sender Sender
	// check is nil while none runs.
	check *check
}

type check struct {
	topology *topology.Topology
	// unanswered has, for each controller that has reported, the processes that have not returned its probe.
	unanswered  map[base.NodeID][]base.NodeID
	nextProbeAt env.Instant
}

// NewProber returns the Prober of the controller self.
func NewProber(self topology.Node, sender Sender) *Prober { return &Prober{self: self, sender: sender} }

// RunTick starts, continues or ends the check, as state requires. state may be nil.
func (p *Prober) RunTick(now env.Instant, state *metadata.State) {
	if state == nil || !isCheckDue(state) {
		p.check = nil
		return
	}
	if p.check == nil {
		p.check = &check{topology: state.Topology, unanswered: map[base.NodeID][]base.NodeID{p.self.ID: listTargets(state.Topology, p.self)}}
	}
	unanswered := p.check.unanswered[p.self.ID]
	if now >= p.check.nextProbeAt {
		p.check.nextProbeAt = now.Add(timing.DegradedAfter)
		for _, id := range unanswered {
			p.sender.SendEnvelopeOnLane(id, env.LaneForeground, &controlpb.Envelope{PathProbe: &controlpb.PathProbe{Padding: make([]byte, paddingSize)}})
		}
	}
	for _, node := range p.check.topology.Nodes {
		if isController(node) && node.ID != p.self.ID {
			result := &controlpb.PathCheckResult{UnansweredNodes: controlpb.ConvertIDs[uint32](unanswered)}
			p.sender.SendEnvelopeOnLane(node.ID, env.LaneControl, &controlpb.Envelope{PathCheckResult: result})
		}
	}
}

// isCheckDue is false before version 5, because earlier binaries return no probe.
func isCheckDue(state *metadata.State) bool {
	roles := state.Stored.Roles
	return roles.SwitchoverSite != nil && *roles.SwitchoverSite != roles.PrimarySite && state.Topology.ClusterVersion >= version.V5
}

func isController(node topology.Node) bool {
	return node.Role == topology.RoleController && node.State != topology.NodeRemoved
}

// listTargets divides the processes of the other site among the controllers of prober's site.
func listTargets(current *topology.Topology, prober topology.Node) (targets []base.NodeID) {
	var probers, remoteProcesses []base.NodeID
	for _, node := range current.Nodes {
		if node.Site == prober.Site && isController(node) {
			probers = append(probers, node.ID)
		} else if node.Site != prober.Site && node.State != topology.NodeRemoved {
			remoteProcesses = append(remoteProcesses, node.ID)
		}
	}
	for index := slices.Index(probers, prober.ID); 0 <= index && index < len(remoteProcesses); index += len(probers) {
		targets = append(targets, remoteProcesses[index])
	}
	return targets
}

// ReceiveEnvelope reports whether envelope belongs to the check, and then handles it.
func (p *Prober) ReceiveEnvelope(from base.NodeID, envelope *controlpb.Envelope) bool {
	switch probe, result := envelope.PathProbe, envelope.PathCheckResult; {
	case probe == nil && result == nil:
		return false
	case probe != nil && !probe.IsResponse:
		p.sender.SendEnvelopeOnLane(from, env.LaneForeground, probe.MakeResponse())
	case p.check == nil:
	case probe != nil:
		p.check.unanswered[p.self.ID] = slices.DeleteFunc(p.check.unanswered[p.self.ID], func(id base.NodeID) bool { return id == from })
	default:
		p.check.unanswered[from] = controlpb.ConvertIDs[base.NodeID](result.UnansweredNodes)
	}
	return true
}

// DescribeUnverifiedPath returns "" if no check runs, or if it has passed for all processes that satisfy isUp.
func (p *Prober) DescribeUnverifiedPath(isUp func(base.NodeID) bool) string {
	if p.check == nil {
		return ""
	}
	for _, prober := range p.check.topology.Nodes {
		if !isController(prober) || !isUp(prober.ID) {
			continue
		}
		unanswered, hasReported := p.check.unanswered[prober.ID]
		if !hasReported {
			return prober.Name + " has not tested its routes"
		}
		for _, id := range unanswered {
			if target := p.check.topology.FindNode(id); target != nil && isUp(id) {
				return fmt.Sprintf("large packets do not pass between %s and %s; check their routes and MTU", prober.Name, target.Name)
			}
		}
	}
	return ""
}
