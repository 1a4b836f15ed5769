package leader

import (
	"cmp"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/epoch"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

// secondarySnapshot is what the secondary site holds, according to the last reports.
type secondarySnapshot struct {
	// snapshot is the newest of which each shard has a complete replica. It is zero if none is known.
	snapshot base.Snapshot
	// retainedEpoch is the secondary_epoch of directives.
	retainedEpoch base.Epoch
	// pushedFloor is the value of floor at the last takeFloorChange.
	floor, pushedFloor floorState
	// majorityUpAt is since when a majority of the secondary nodes has been up, or zero.
	majorityUpAt env.Instant
	// stalls has the secondary nodes whose complete snapshot is older than snapshot.
	stalls map[base.NodeID]snapshotStall
	// validUntil limits how often all layouts are examined.
	validUntil env.Instant
}

// snapshotStall says since when a node's complete snapshot has had epoch, while the site had a later one.
type snapshotStall struct {
	epoch     base.Epoch
	startedAt env.Instant
}

// floorState has the two phases of the floor, which package epoch describes. Both follow from the reports alone, so a
// new leader needs nothing from its predecessor.
type floorState struct {
	proposed       base.Snapshot
	confirmedEpoch base.Epoch
}

// parseSnapshot returns the zero value unless token names a snapshot of the current generation.
func (l *Leader) parseSnapshot(token string) base.Snapshot {
	if snapshot, err := base.ParseSnapshot(token); err == nil && snapshot.Generation == l.state.Topology.Generation {
		return snapshot
	}
	return base.Snapshot{}
}

func (l *Leader) getSecondarySnapshot() *secondarySnapshot {
	cached, current := &l.secondarySnapshot, l.state.Topology
	if l.now < cached.validUntil {
		return cached
	}
	progress, storedFloors := make([]epoch.Progress, int(current.Nodes[len(current.Nodes)-1].ID)+1), map[base.NodeID]base.Snapshot{}
	isAwaitingReport := false
	for node, s := range l.iterateStorageNodes {
		load := s.report.Load
		if s.isAdmitted {
			storedFloors[node.ID] = l.parseSnapshot(load.GetStoredFloor())
		}
		if node.Site == current.PrimarySite {
			continue
		}
		// A report says nothing about a shard that a later topology has assigned to its node.
		if reported := load.GetSnapshotTopologyVersion(); reported == current.Version {
			progress[node.ID] = epoch.Progress{Snapshot: l.parseSnapshot(load.GetCompleteSnapshot()), Missing: load.GetIncompleteShards()}
		} else if reported != 0 && l.isUp(s) {
			isAwaitingReport = true
		}
	}
	if cached.floor = l.summarizeFloors(storedFloors); !isAwaitingReport {
		cached.snapshot = epoch.FindSecondarySnapshot(current.Layouts, progress)
		if next := l.findNextFloor(progress, cached.floor.proposed.Epoch); next.Epoch > cached.floor.proposed.Epoch {
			cached.floor.proposed = next
		}
	}
	cached.retainedEpoch = min(cached.snapshot.Epoch, cached.floor.proposed.Epoch)
	lacksSecondary := func(layout topology.Layout) bool {
		return layout[topology.SlotSecondaryVoter] == 0 && layout[topology.SlotLearner] == 0
	}
	if slices.ContainsFunc(current.Layouts, lacksSecondary) {
		cached.retainedEpoch = base.MaxEpoch
	}
	cached.validUntil = l.now.Add(timing.HeartbeatInterval)
	return cached
}

// summarizeFloors proposes the highest floor that a secondary node has stored, and confirms the highest that every promotion finds.
func (l *Leader) summarizeFloors(storedFloors map[base.NodeID]base.Snapshot) (floor floorState) {
	set := l.state.Mode.Sets[l.state.Topology.PrimarySite.GetOther()]
	for _, member := range set.Nodes {
		stored := storedFloors[member]
		if stored.Epoch > floor.proposed.Epoch {
			floor.proposed = stored
		}
		hasStored := func(id base.NodeID) bool { return storedFloors[id].Epoch >= stored.Epoch }
		if stored.Epoch > floor.confirmedEpoch && l.intersectsEveryPromotion(hasStored) {
			floor.confirmedEpoch = stored.Epoch
		}
	}
	return floor
}

// intersectsEveryPromotion reports whether every promotion, of either site, has a survivor for which test holds. The primary
// site can be promoted during a switchover, and after it until half of its nodes have stored that their node set is dropped.
func (l *Leader) intersectsEveryPromotion(test func(base.NodeID) bool) bool {
	var primaries mode.NodeSet
	for node := range l.iterateStorageNodes {
		if node.Site == l.state.Topology.PrimarySite {
			primaries.Nodes = append(primaries.Nodes, node.ID)
		}
	}
	isUninformed := func(id base.NodeID) bool { return l.state.Mode.MayActAsMember(id) && !test(id) }
	return l.state.Mode.HasMajorities(test) && !primaries.HasMajority(isUninformed)
}

// findNextFloor returns the newest snapshot that a promotion can reach without any one secondary node, or the zero value.
// A node that is down, has stalled, or is already below storedEpoch counts as that node: otherwise its failure
// would stop the expiry of history, and all requests that require both sites. progress loses the elements of such nodes.
func (l *Leader) findNextFloor(progress []epoch.Progress, storedEpoch base.Epoch) base.Snapshot {
	cached, current := &l.secondarySnapshot, l.state.Topology
	if !l.state.Mode.Sets[current.PrimarySite.GetOther()].HasMajority(func(id base.NodeID) bool { return l.isUp(l.getSession(id)) }) {
		cached.majorityUpAt, cached.stalls = 0, nil
		return base.Snapshot{}
	}
	cached.majorityUpAt = cmp.Or(cached.majorityUpAt, l.now)
	// After an outage of the link, or a change of the leader, a silent node may only be reconnecting.
	isReconnecting := l.now.Sub(cached.majorityUpAt) < timing.MaxFloorLag
	cached.updateStalls(progress, l.now)
	for node, s := range l.iterateStorageNodes {
		stall, isBehind := cached.stalls[node.ID]
		isStalled := isBehind && l.now.Sub(stall.startedAt) >= timing.FloorStallTimeout
		switch {
		case node.Site == current.PrimarySite:
		case !l.isUp(s) && isReconnecting:
			return base.Snapshot{}
		case !l.isUp(s) || isStalled || progress[node.ID].Snapshot.Epoch < storedEpoch:
			progress[node.ID] = epoch.Progress{}
		}
	}
	return epoch.FindRedundantSnapshot(current.Layouts, progress)
}

// updateStalls restarts the stall of each node whose element of progress has changed.
func (c *secondarySnapshot) updateStalls(progress []epoch.Progress, now env.Instant) {
	stalls := map[base.NodeID]snapshotStall{}
	for index := range progress {
		id, held := base.NodeID(index), progress[index].Snapshot.Epoch
		if held == 0 || held >= c.snapshot.Epoch {
			continue
		}
		if stalls[id] = c.stalls[id]; stalls[id].epoch != held {
			stalls[id] = snapshotStall{held, now}
		}
	}
	c.stalls = stalls
}

// takeFloorChange reports whether responses may be waiting for a change of the floor since the last call. In sync only
// the creation of a snapshot does, so the floor travels only with the periodic reports and their answers.
func (l *Leader) takeFloorChange() bool {
	if l.state.Mode.ActiveID.GetMode() == base.ModeSync {
		return false
	}
	cached := l.getSecondarySnapshot()
	isChanged := cached.floor != cached.pushedFloor
	cached.pushedFloor = cached.floor
	return isChanged
}

func (l *Leader) addFloor(node *topology.Node, s *session, directive *controlpb.Directive) {
	cached := l.getSecondarySnapshot()
	directive.SecondaryEpoch, directive.ConfirmedFloorEpoch = uint64(cached.retainedEpoch), uint64(cached.floor.confirmedEpoch)
	// A leader checks the copy in the primary site of its own topology, which must not be the site that the floor describes.
	if l.state.Stored.Roles.SwitchoverSite != nil && s.report.TopologyVersion < l.state.Topology.Version {
		directive.ConfirmedFloorEpoch = 0
	}
	if node.Site == l.state.Topology.PrimarySite && !l.state.Mode.MayActAsMember(node.ID) {
		return
	}
	if token := cached.floor.proposed.String(); token != s.report.Load.GetStoredFloor() {
		directive.ProposedFloor = token
	}
}

func (l *Leader) addSecondarySnapshot(status *twinkvv1.Status) {
	controlpb.SetSecondarySnapshot(status, l.getSecondarySnapshot().snapshot, l.environment.GetWallTime())
}
