package agent

import (
	"slices"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/controller/statequery"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
)

// While a process did not run, a forced recovery may have retired its store, or a promotion ended its generation. It asks
// the other processes, and so needs no controller quorum:
//
//   - After a pause, its leaders serve again once an informed process, or a majority of each site, knows of no retirement.
//     Stores that were retired together cannot vouch for each other, because none of them is informed.
//   - After a restart without a controller leader, it admits itself once a majority of each site knows of neither. Its disk
//     must be verified: a rebooted one depends on the controllers' witness and on their reservation of an epoch.

// peerEvidence is the state of those queries.
type peerEvidence struct {
	// round is nil unless the node waits for evidence.
	round *statequery.Round
	// hasRequestedDetails is set once round has asked one process for the topology.
	hasRequestedDetails bool
	// startedAt is the first report of this process.
	startedAt env.Instant
	// servingDeadline is the instant after which the process counts as having paused, or zero if it needs no evidence.
	servingDeadline env.Instant
}

// hasPaused reports whether the node has yet to learn what happened during a pause.
func (a *Agent) hasPaused() bool {
	return a.peers.servingDeadline != 0 && a.environment.GetInstant() > a.peers.servingDeadline
}

func (a *Agent) setServingDeadline(deadline env.Instant) {
	a.peers.servingDeadline = deadline
	a.publishServingDeadline()
}

func (a *Agent) publishServingDeadline() {
	a.host.SetServingDeadline(min(a.peers.servingDeadline, a.lease.expiresAt))
}

// advancePeerEvidence runs before each report.
func (a *Agent) advancePeerEvidence(now env.Instant, identity *Identity) {
	if a.peers.startedAt == 0 {
		a.peers.startedAt = now
	}
	isAdmitted := a.admittedGeneration == identity.Generation
	needsEvidence := selectGeneration(a.controlCopy.saved, identity.Generation) != nil && !identity.Fenced && a.topology != nil
	if !needsEvidence || !isAdmitted || !a.usesServingLease() { // An admission includes the first lease.
		a.lease = servingLease{expiresAt: now.Add(timing.ServingLeaseDuration)}
		a.publishServingDeadline()
	}
	switch {
	case !needsEvidence:
		a.peers.round = nil
		a.setServingDeadline(0)
	case isAdmitted && !a.hasPaused():
		a.setServingDeadline(now.Add(timing.AppendEchoTimeout))
		if a.lease.needsRenewal(now) {
			a.queryPeers(now, identity)
		} else {
			a.peers.round = nil
		}
	case !isAdmitted && (!identity.IsDiskVerified || now.Sub(max(a.peers.startedAt, a.leader.heardAt)) < timing.ControllerAbsentAfter):
		a.peers.round = nil
	default:
		a.queryPeers(now, identity)
	}
}

// queryPeers repeats the query to the silent processes. A new round replaces answers that have become old.
func (a *Agent) queryPeers(now env.Instant, identity *Identity) {
	if a.peers.round == nil || now.Sub(a.peers.round.StartedAt) >= timing.PeerEvidenceTimeout {
		a.peers.round, a.peers.hasRequestedDetails = statequery.NewRound(a.environment, identity.ClusterID, identity.Generation), false
	}
	for _, node := range a.topology.Nodes {
		if node.ID != identity.Node && node.State != topology.NodeRemoved && a.peers.round.FindAnswer(node.ID).StateAnswer == nil {
			a.environment.SetPeer(node)
			a.sendTo(node.ID, a.peers.round.MakeQuery(false))
		}
	}
}

func (a *Agent) receiveAnswer(header *wire.Header, identity *Identity, answer *controlpb.StateAnswer) error {
	a.addRevokedNames(answer.RevokedNames)
	round, now := a.peers.round, a.environment.GetInstant()
	if !round.RecordAnswer(header, answer) || now.Sub(round.StartedAt) >= timing.AppendEchoTimeout || identity.Fenced {
		return nil
	}
	if slices.ContainsFunc(round.ListAnswers(), func(other statequery.Answer) bool {
		return other.TopologyVersion > a.topology.Version && other.RecipientStore != uint32(identity.Store)
	}) {
		a.host.Retire()
		return nil
	}
	if a.admittedGeneration != identity.Generation {
		return a.tryPeerAdmission(identity)
	}
	a.renewLeaseFromPeers(identity, answer)
	if answer.Informed || a.hasSiteMajorities(identity, a.topology, a.controlCopy.saved) {
		a.peers.servingDeadline = now.Add(timing.AppendEchoTimeout)
	}
	a.publishServingDeadline()
	return nil
}

// hasSiteMajorities reports whether this node and the intact disks that have answered are a majority of the primary site and
// of each node set. A promotion fences such a majority of a node set first.
func (a *Agent) hasSiteMajorities(identity *Identity, current *topology.Topology, state *controlpb.ClusterState) bool {
	hasAnswered := func(id base.NodeID) bool {
		answer, node := a.peers.round.FindAnswer(id), current.FindNode(id)
		return id == identity.Node || answer.GetDiskIntact() && node != nil && answer.Store == node.GetStore()
	}
	modeState := metadata.DecodeMode(state.Mode)
	return modeState.HasMajorities(hasAnswered) && statequery.ListMembers(current, current.PrimarySite, topology.RoleStorage).HasMajority(hasAnswered)
}

// tryPeerAdmission takes the topology and the settings from the process with the newest ones, as a directive would bring them.
func (a *Agent) tryPeerAdmission(identity *Identity) error {
	answers := a.peers.round.ListAnswers()
	if slices.ContainsFunc(answers, statequery.Answer.GetFenced) || slices.ContainsFunc(answers, statequery.Answer.GetHasLeader) ||
		a.GetControllerEvidence().RollbackWitness != nil || !a.hasSiteMajorities(identity, a.topology, a.controlCopy.saved) {
		return nil
	}
	source := a.selectTopologySource()
	if source.GetDetails() == nil {
		if source.StateAnswer != nil && !a.peers.hasRequestedDetails {
			a.peers.hasRequestedDetails = true
			a.sendTo(source.Store.GetNode(), a.peers.round.MakeQuery(true))
		}
		return nil
	}
	header := &wire.Header{
		ClusterID: identity.ClusterID, Generation: identity.Generation, StateID: max(identity.StateID, a.peers.round.FindHighestStateID()),
	}
	membership := source.Details.Membership
	if membership.GetSettingsVersion() < a.storedSettingsVersion {
		membership.Settings, membership.SettingsVersion = controlpb.EncodeSettings(a.settings), a.storedSettingsVersion
	}
	a.saveCopy(source.Details.Copy)
	err := a.updateTopology(header, &controlpb.Directive{
		Topology: membership.GetTopology(), Settings: membership.GetSettings(), SettingsVersion: membership.GetSettingsVersion(),
	})
	if err != nil || !a.hasSiteMajorities(identity, a.topology, a.controlCopy.saved) { // Both may have changed.
		return err
	}
	if self := a.topology.FindNode(identity.Node); self != nil && self.HasMovedFrom(identity.LocationID) {
		return nil // Only the controllers can record a move.
	}
	a.options.Logger.Warn("no controller leader answers, so the node serves on the evidence of its peers", "answer_count", len(answers))
	a.host.ReceiveDiskDirective(&controlpb.DiskDirective{RetiredStores: a.controlCopy.saved.ListRetiredStores()})
	for _, answer := range answers {
		a.adoptQuorumSize(identity, answer.StateAnswer)
	}
	a.peers.round = nil
	return a.acceptAdmission(header, &controlpb.Admission{StoreSerial: uint32(identity.Store.GetStoreSerial())})
}

// selectTopologySource returns an answer whose sender has all of the newest known topology, or the zero value. It prefers
// one with details, and then a storage node, because a controller's details include its audit log.
func (a *Agent) selectTopologySource() (source statequery.Answer) {
	answers, newestVersion := a.peers.round.ListAnswers(), a.topology.Version
	for _, answer := range answers {
		newestVersion = max(newestVersion, answer.TopologyVersion)
	}
	for _, answer := range answers {
		isPreferred := source.StateAnswer == nil || answer.Details != nil || source.Details == nil && answer.DiskIntact && !source.DiskIntact
		if answer.HasLayouts && answer.TopologyVersion == newestVersion && isPreferred {
			source = answer
		}
	}
	return source
}
