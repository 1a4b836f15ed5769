package partition

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/node/shardstatus"
	"github.com/puvela/twinkv/internal/protocol/budget"
	"github.com/puvela/twinkv/internal/protocol/membership"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// advanceMarker does a leader's part of sync-recover: it appends the recovery marker once the other
// site is current, and records the shard as recovered once both sites hold the marker. It reports
// whether it must run again without a message arriving first.
func (r *replica) advanceMarker() bool {
	p, l := r.partition, r.leadership
	stateID := p.identity.StateID
	if stateID.GetMode() != base.ModeSyncRecover || l.recoveredStateID == stateID {
		return false
	}
	if markerID, index := r.group.GetMarker(); markerID == stateID {
		if r.isReplicatedEverywhere(index) {
			l.recoveredStateID = stateID
			p.recoveredShards = append(p.recoveredShards, r.shard)
		}
		return false
	}
	if !p.markerGate.AllowsMarker(stateID) || !r.hasCurrentRemoteVoter() {
		return false
	}
	if !p.linkBacklog.DefersMarkers() && p.takeStep(1, budget.MarkerSize) && r.group.ProposeMarker(stateID) == nil {
		r.markDirty()
	}
	return true
}

// advanceMarkerGate follows the visits of a tick, which update the count that it reads.
func (p *Partition) advanceMarkerGate() {
	p.linkBacklog.ObserveTick(p.now, p.statuses.GetBacklogSize(), p.statuses.GetCount(shardstatus.Backlogged))
	if p.markerGate.ObserveCount(p.now, p.identity.StateID, p.statuses.GetCount(shardstatus.Pulled)) {
		p.isWatchAllDue = true
	}
}

func (r *replica) hasPullingRemoteMember() bool {
	for _, member := range r.getMembers() {
		if member.Site == r.partition.options.Self.Site {
			continue
		}
		if progress, _ := r.group.GetProgress(member.ID); progress.State == raft.ProgressCatchUp && r.IsReachable(member.ID) {
			return true
		}
	}
	return false
}

// isReplicatedEverywhere reports whether index is committed, on a voter in each site, and on every
// reachable member of the secondary site that the layout calls for. A switchover exchanges the sites before it moves the
// leaders, so a leader in the secondary site waits for the members of both.
func (r *replica) isReplicatedEverywhere(index base.LogIndex) bool {
	if !r.group.HasCommittedInTerm() || min(r.group.GetCommitIndex(), r.group.GetTwoSiteIndex()) < index {
		return false
	}
	for _, member := range r.getMembers() {
		progress, _ := r.group.GetProgress(member.ID)
		isAwaited := member.Site != r.partition.topology.PrimarySite || member.Site != r.partition.options.Self.Site
		if isAwaited && r.IsReachable(member.ID) && progress.Match < index {
			return false
		}
	}
	return !membership.HasMissingMember(r.buildView())
}
