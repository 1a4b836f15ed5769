package consensus

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/liveness"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// A majority verifies a restarted disk, so a rolled-back voter and a lagging one can form a quorum while the only
// holder of a committed change is down. Their leader would overwrite that change. Storage nodes report only
// committed state, so a log that ends before it must not win an election.

// nodeContact has the last frame that a storage node has sent from its current store, or from an empty disk.
type nodeContact struct {
	liveness.Contact
	isDiskEmpty bool
}

// IsAheadOf reports whether a storage node knows a change that state lacks.
func (e NodeEvidence) IsAheadOf(state *metadata.State) bool {
	return e.StateID > state.Mode.ActiveID || e.TopologyVersion > state.Topology.Version ||
		e.SettingsVersion > state.Stored.SettingsVersion || e.CopyVersion > state.Stored.CopyVersion
}

// mayElect reports whether this replica may start or grant a pre-vote for a log that ends at last.
func (r *Replica) mayElect(last raft.EntryID) bool {
	if r.waitsForWitness() {
		return false
	}
	if r.group.GetLastID().IsBehind(last) {
		return true // The candidate has applied this rule to its own log.
	}
	if !r.nodeEvidence.hasFrame {
		return !r.hasUncheckedVoter()
	}
	lacksState := r.lacksReportedState()
	if lacksState && !r.hasLoggedLack {
		r.logger.Warn("storage nodes know a later state than this controller's log; waiting for a controller that has it",
			"node_state_id", r.nodeEvidence.StateID, "node_topology_version", r.nodeEvidence.TopologyVersion,
			"node_settings_version", r.nodeEvidence.SettingsVersion, "node_copy_version", r.nodeEvidence.CopyVersion)
	}
	r.hasLoggedLack = lacksState
	return !lacksState
}

// hasUncheckedVoter reports whether some voter has not compared its witness with this process's disk.
func (r *Replica) hasUncheckedVoter() bool {
	return r.hasVoter(func(other *peer) bool { return !other.hasCheckedAsMember })
}

// hasVoter reports whether isMatch is true for some other voter.
func (r *Replica) hasVoter(isMatch func(other *peer) bool) bool {
	return slices.ContainsFunc(r.group.GetConfig().Members, func(member raft.Member) bool {
		other := r.findPeer(member.ID.GetNode())
		return !member.IsLearner() && other != nil && isMatch(other)
	})
}

// MayLackCommittedChange reports whether the quorum may contain a rolled-back disk, whose only witness is down.
func (l *Leadership) MayLackCommittedChange() bool { return l.replica.mayLackCommittedChange() }

func (r *Replica) mayLackCommittedChange() bool {
	return r.hasUncheckedVoter() || slices.ContainsFunc(r.peers, func(other *peer) bool {
		return other.last.HasUncheckedVoter && r.isParticipating(other) && r.isVoter(other.header.From)
	})
}

func (r *Replica) lacksWitness() bool {
	_, isFound := r.findShardWithoutWitness()
	return isFound
}

// waitsForWitness is lacksWitness, and logs the start of each wait.
func (r *Replica) waitsForWitness() bool {
	shard, isFound := r.findShardWithoutWitness()
	if isFound && !r.hasLoggedWitnessWait {
		r.logger.Warn("a voter and both primary replicas of a shard are silent or empty, and may know a later state than this controller's log; "+
			"start one of them on its disk, start all three on empty disks, or run `twinkv dr recover-controllers`", "shard", shard, "state_id", r.state.Mode.ActiveID)
	}
	r.hasLoggedWitnessWait = isFound
	return isFound
}

// findShardWithoutWitness returns a shard that can have committed writes in an async state which a rollback has erased from the
// quorum, without any trace on a running node. A leader would announce the earlier state, and later start that one again (I5).
// An empty disk is no witness and never becomes one, so the wait ends once no possible witness is silent.
func (r *Replica) findShardWithoutWitness() (shard base.ShardID, isFound bool) {
	state := &r.state.Mode
	if next := state.ActiveID.GetNextAsync(); next == state.ActiveID || next == state.RequiredAsyncID || !r.mayLackCommittedChange() {
		return 0, false
	}
	// A node without directives reports to every controller. One that was never admitted has activated no state.
	silentNodes, hiddenNodes := map[base.NodeID]bool{}, map[base.NodeID]bool{}
	for _, node := range r.state.Topology.Nodes {
		contact := r.nodeContacts[node.ID]
		if r.state.FindRecord(node.ID).AdmissionCount > 0 {
			silentNodes[node.ID] = !contact.IsLive(r.now, timing.ReportTimeout)
			hiddenNodes[node.ID] = silentNodes[node.ID] || contact.isDiskEmpty
		}
	}
	hasSilentVoter := r.hasVoter(func(other *peer) bool { return !other.hasCheckedDisk })
	index := slices.IndexFunc(r.state.Topology.Layouts, func(layout topology.Layout) bool {
		leader, partner := layout[topology.SlotLeader], layout[topology.SlotPrimaryVoter]
		return hiddenNodes[leader] && (partner == 0 || hiddenNodes[partner]) && (hasSilentVoter || silentNodes[leader] || silentNodes[partner])
	})
	return base.ShardID(max(index, 0)), index >= 0
}

// lacksReportedState reports whether the nodes would still be ahead if the whole log were applied.
func (r *Replica) lacksReportedState() bool {
	unapplied := r.listUnappliedEntries()
	if isAhead := r.nodeEvidence.IsAheadOf(r.state); !isAhead || len(unapplied) == 0 {
		return isAhead
	}
	latest, err := metadata.DecodeState(proto.CloneOf(r.state.Encode()))
	if err != nil {
		invariants.Failf("copy the applied state: %v", err)
	}
	for _, entry := range unapplied {
		if entry.Kind == raft.EntryNormal {
			applyEntry(latest, &entry)
		}
	}
	return r.nodeEvidence.IsAheadOf(latest)
}
