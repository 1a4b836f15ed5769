package leader

import (
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

// decideMode returns the next mode.State, with an audit event if it activates a state.
func (l *Leader) decideMode() *controlpb.Change {
	next, cause := l.modeMachine.Decide(l.makeModeInput())
	if next == nil {
		return nil
	}
	change := &controlpb.Change{Mode: metadata.EncodeMode(next)}
	if next.ActiveID != l.state.Mode.ActiveID {
		event := l.audit.MakeEvent(controlpb.EventMode, metadata.ControllerActor, cause)
		event.StateId, event.Mode = uint64(next.ActiveID), next.ActiveID.GetMode().String()
		change.Events = append(change.Events, event)
	}
	return change
}

// decideStateKey draws the generation's key once.
func (l *Leader) decideStateKey() *controlpb.Change {
	if len(l.state.Stored.StateKey) > 0 || l.state.Topology.ClusterVersion < version.V6 {
		return nil
	}
	random := l.environment.GetRandom()
	return &controlpb.Change{StateKey: codec.AppendUint64(codec.AppendUint64(nil, random.Uint64()), random.Uint64())}
}

// makeModeInput returns the input of the mode machine. A site's first set has all of its nodes. A member leaves
// once it is down and repaired, and any other node joins while it is up.
func (l *Leader) makeModeInput() *mode.Input {
	input := &mode.Input{
		Now: l.now, State: l.state.Mode, RemoteContact: l.group.GetNodeEvidence().RemoteContact,
		Settings: l.state.Settings, SettingsVersion: l.state.Stored.SettingsVersion,
		Arbiter: l.arbiter.GetReply(l.now), HasWaitingMove: l.gate.IsAsyncNeededForMove(),
		LaggingCount: l.sessions.CountLaggingShards(), ConfirmsSets: l.state.Topology.ClusterVersion >= version.V5,
	}
	for _, peer := range l.group.ListPeers() {
		if peer.Node.Site != l.options.Self.Site {
			input.LinkContact = max(input.LinkContact, peer.HeardAt)
		}
	}
	roles := l.state.Stored.Roles
	var siteNodes [base.SiteCount][]base.NodeID
	for index := range l.state.Topology.Nodes {
		node, record := &l.state.Topology.Nodes[index], l.state.Stored.Nodes[index]
		switch {
		case node.Role != topology.RoleStorage:
		case node.State == topology.NodeRemoved:
			input.RemovedNodes = append(input.RemovedNodes, node.ID)
			// Its reports never count, so no barrier completes while it is listed.
			if node.Site == l.state.Topology.PrimarySite && !l.sessions.CheckNodeReplaced(node.ID) {
				input.BarrierNodes = append(input.BarrierNodes, node.ID)
			}
		case node.Site == l.state.Topology.PrimarySite && roles.SwitchoverSite == nil:
			input.BarrierNodes = append(input.BarrierNodes, node.ID)
		case l.moves.IsRepairedNode(node.ID):
		default:
			siteNodes[node.Site] = append(siteNodes[node.Site], node.ID)
			if set := l.state.Mode.Sets[node.Site]; set.Contains(node.ID) || record.DiskId != 0 && l.sessions.IsUp(l.sessions.Get(node.ID)) {
				input.TargetSets[node.Site] = append(input.TargetSets[node.Site], node.ID)
			}
		}
	}
	for site, set := range l.state.Mode.Sets {
		if len(set.Nodes) == 0 && len(input.TargetSets[site]) > 0 {
			input.TargetSets[site] = siteNodes[site]
		}
	}
	return input
}

// mayHaveForgottenAsyncWrites reports whether a lease could prove sync although a rollback has erased a later async state.
// Its writes are in both sites once every shard is current there.
func (l *Leader) mayHaveForgottenAsyncWrites() bool {
	return l.group.MayLackCommittedChange() && l.sessions.CountLaggingShards() > 0
}

// addModeProgress adds the consent to sync and the barrier to directive.
func (l *Leader) addModeProgress(directive *controlpb.Directive) {
	state := &l.state.Mode
	directive.ProposedSyncId = uint64(state.GetProposedSyncID())
	directive.BarrierPhase = controlpb.BarrierPhase(l.modeMachine.GetBarrierPhase(state))
	directive.CompleteBarrierId = uint64(state.CompleteBarrierID)
}

// sendLeaseGrants answers the lease requests whose round a majority of the controllers has acknowledged.
func (l *Leader) sendLeaseGrants() {
	for _, grant := range l.group.TakeGrants() {
		// The mode machine drops all requests before it returns an async state, and accepts none until sync-recover.
		if activeID := l.state.Mode.ActiveID; activeID.GetMode() == base.ModeAsync {
			invariants.Failf("I6: node=%d is granted a lease in async stateID=%d", grant.Node, activeID)
		}
		if l.mayHaveForgottenAsyncWrites() {
			continue // The Grantor still counts the lease, so a short outage starts no async state.
		}
		duration := l.state.Mode.ComputeLeaseDuration(grant.Node, l.state.Settings.AsyncAfter)
		l.sendDirective(l.state.Topology.FindNode(grant.Node), &controlpb.Directive{
			LeaseRequest: grant.Request, LeaseNs: int64(duration),
			LeaseGrantedUnixNs: l.environment.GetWallTime().UnixNano(),
		}, grant.Incarnation)
	}
}
