// Package floor is the controller leader's part of the floor, which package epoch describes: it derives from the reports
// the snapshot that the secondary site holds, proposes it, and confirms it once every promotion would find it.
package floor

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/epoch"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

// Tracker computes what the secondary site holds, according to the last reports.
type Tracker struct {
	state    *metadata.State
	sessions *session.Table

	// snapshot is the newest of which each shard has a complete replica. It is zero if none is known.
	snapshot base.Snapshot
	// retainedEpoch is the secondary_epoch of directives.
	retainedEpoch base.Epoch
	// pushedFloor is the value of floor at the last TakeFloorChange.
	floor, pushedFloor floorState
	// majorityUpAt is since when a majority of the secondary nodes has been up, or zero.
	majorityUpAt env.Instant
	// stalls has the secondary nodes whose complete snapshot is older than snapshot.
	stalls      map[base.NodeID]snapshotStall
	assignments assignmentHistory
	feedCopies  feedCopies
	// validUntil limits how often all layouts are examined.
	validUntil env.Instant
}

// NewTracker returns a Tracker that reads the reports of sessions.
func NewTracker(state *metadata.State, sessions *session.Table) *Tracker {
	return &Tracker{state: state, sessions: sessions}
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
	// feedEpoch is the feed_floor_epoch of directives.
	feedEpoch base.Epoch
}

// parseSnapshot returns the zero value unless token names a snapshot of the current generation.
func (t *Tracker) parseSnapshot(token string) base.Snapshot {
	if snapshot, err := base.ParseSnapshot(token); err == nil && snapshot.Generation == t.state.Topology.Generation {
		return snapshot
	}
	return base.Snapshot{}
}

// refresh evaluates the reports, at most once per timing.HeartbeatInterval.
func (t *Tracker) refresh() {
	current := t.state.Topology
	t.assignments.observeTopology(current)
	if t.sessions.GetNow() < t.validUntil {
		return
	}
	progress, storedFloors := make([]epoch.Progress, int(current.Nodes[len(current.Nodes)-1].ID)+1), map[base.NodeID]base.Snapshot{}
	isAwaitingReport := false
	for node, s := range t.sessions.IterateStorageNodes {
		load := s.Report.Load
		if s.IsAdmitted {
			storedFloors[node.ID] = t.parseSnapshot(load.GetStoredFloor())
		}
		if node.Site == current.PrimarySite {
			continue
		}
		if reported := load.GetSnapshotTopologyVersion(); t.assignments.hasChangesSince(reported) {
			progress[node.ID] = epoch.Progress{
				Snapshot: t.parseSnapshot(load.GetCompleteSnapshot()),
				Missing:  t.assignments.addLaterShards(load.GetIncompleteShards(), node.ID, reported),
			}
		} else if reported != 0 && t.sessions.IsUp(s) {
			isAwaitingReport = true
		}
	}
	copiedEpoch := t.feedCopies.advanceEpoch(current, progress)
	if t.floor = t.summarizeFloors(storedFloors); !isAwaitingReport {
		t.snapshot = epoch.FindSecondarySnapshot(current.Layouts, progress)
		if next := t.findNextFloor(progress, t.floor.proposed.Epoch); next.Epoch > t.floor.proposed.Epoch {
			t.floor.proposed = next
		}
	}
	t.floor.feedEpoch = min(t.findFeedEpoch(), copiedEpoch)
	t.feedCopies.updateAwaitedNodes(t.sessions.GetNow(), current, progress, t.snapshot.Epoch)
	t.retainedEpoch = min(t.snapshot.Epoch, t.floor.proposed.Epoch)
	lacksSecondary := func(layout topology.Layout) bool {
		return layout[topology.SlotSecondaryVoter] == 0 && layout[topology.SlotLearner] == 0
	}
	if slices.ContainsFunc(current.Layouts, lacksSecondary) {
		t.retainedEpoch = base.MaxEpoch
	}
	t.validUntil = t.sessions.GetNow().Add(timing.HeartbeatInterval)
}

// summarizeFloors proposes the highest floor that a secondary node has stored, and confirms the highest that every promotion finds.
func (t *Tracker) summarizeFloors(storedFloors map[base.NodeID]base.Snapshot) (floor floorState) {
	set := t.state.Mode.Sets[t.state.Topology.PrimarySite.GetOther()]
	for _, member := range set.Nodes {
		stored := storedFloors[member]
		if stored.Epoch > floor.proposed.Epoch {
			floor.proposed = stored
		}
		hasStored := func(id base.NodeID) bool { return storedFloors[id].Epoch >= stored.Epoch }
		if stored.Epoch > floor.confirmedEpoch && t.intersectsEveryPromotion(hasStored) {
			floor.confirmedEpoch = stored.Epoch
		}
	}
	return floor
}

// findFeedEpoch returns the part of the confirmed floor of which every promotion can prove that it keeps all changes. Only the
// secondary site stores that it is complete, and a floor from during a switchover can describe the other site.
func (t *Tracker) findFeedEpoch() base.Epoch {
	if t.state.Stored.Roles.SwitchoverSite != nil || t.mayPromotePrimaryWithout(func(base.NodeID) bool { return false }) {
		return 0
	}
	return min(t.floor.confirmedEpoch, t.snapshot.Epoch)
}

// intersectsEveryPromotion reports whether every promotion, of either site, has a survivor for which test holds.
func (t *Tracker) intersectsEveryPromotion(test func(base.NodeID) bool) bool {
	return t.state.Mode.HasMajorities(test) && !t.mayPromotePrimaryWithout(test)
}

// mayPromotePrimaryWithout reports whether the primary site can be promoted without a node for which test holds. It can be
// promoted during a switchover, and after it until half of its nodes have stored that their node set is dropped.
func (t *Tracker) mayPromotePrimaryWithout(test func(base.NodeID) bool) bool {
	var primaries mode.NodeSet
	for node := range t.sessions.IterateStorageNodes {
		if node.Site == t.state.Topology.PrimarySite {
			primaries.Nodes = append(primaries.Nodes, node.ID)
		}
	}
	isUninformed := func(id base.NodeID) bool { return t.state.Mode.MayActAsMember(id) && !test(id) }
	return primaries.HasMajority(isUninformed)
}

// findNextFloor returns the newest snapshot that a promotion can reach without any one secondary node, or the zero value.
// A node that is down, has stalled, or is already below storedEpoch counts as that node: otherwise its failure
// would stop the expiry of history, and all requests that require both sites. progress loses the elements of such nodes.
func (t *Tracker) findNextFloor(progress []epoch.Progress, storedEpoch base.Epoch) base.Snapshot {
	current := t.state.Topology
	if !t.state.Mode.Sets[current.PrimarySite.GetOther()].HasMajority(func(id base.NodeID) bool { return t.sessions.IsUp(t.sessions.Get(id)) }) {
		t.majorityUpAt, t.stalls = 0, nil
		return base.Snapshot{}
	}
	t.majorityUpAt = cmp.Or(t.majorityUpAt, t.sessions.GetNow())
	// After an outage of the link, or a change of the leader, a silent node may only be reconnecting.
	isReconnecting := t.sessions.GetNow().Sub(t.majorityUpAt) < timing.MaxFloorLag
	t.updateStalls(progress, t.sessions.GetNow())
	for node, s := range t.sessions.IterateStorageNodes {
		stall, isBehind := t.stalls[node.ID]
		isStalled := isBehind && t.sessions.GetNow().Sub(stall.startedAt) >= timing.FloorStallTimeout
		switch {
		case node.Site == current.PrimarySite:
		case !t.sessions.IsUp(s) && isReconnecting:
			return base.Snapshot{}
		case !t.sessions.IsUp(s) || isStalled || progress[node.ID].Snapshot.Epoch < storedEpoch:
			progress[node.ID] = epoch.Progress{}
		}
	}
	return epoch.FindRedundantSnapshot(current.Layouts, progress)
}

// updateStalls restarts the stall of each node whose element of progress has changed.
func (t *Tracker) updateStalls(progress []epoch.Progress, now env.Instant) {
	stalls := map[base.NodeID]snapshotStall{}
	for index := range progress {
		id, held := base.NodeID(index), progress[index].Snapshot.Epoch
		if held == 0 || held >= t.snapshot.Epoch {
			continue
		}
		if stalls[id] = t.stalls[id]; stalls[id].epoch != held {
			stalls[id] = snapshotStall{held, now}
		}
	}
	t.stalls = stalls
}

// TakeFloorChange reports whether responses may be waiting for a change of the floor since the last call. In sync without
// the change feed, only the creation of a snapshot does, so the floor travels with the periodic reports and their answers.
func (t *Tracker) TakeFloorChange() bool {
	if t.state.Mode.ActiveID.GetMode() == base.ModeSync && t.state.Settings.FeedRetention == 0 {
		return false
	}
	t.refresh()
	isChanged := t.floor != t.pushedFloor
	t.pushedFloor = t.floor
	return isChanged
}

// AddFloor adds the floor to a directive for node.
func (t *Tracker) AddFloor(node *topology.Node, s *session.Session, directive *controlpb.Directive) {
	t.refresh()
	directive.SecondaryEpoch, directive.ConfirmedFloorEpoch = uint64(t.retainedEpoch), uint64(t.floor.confirmedEpoch)
	directive.FeedFloorEpoch = new(uint64(t.floor.feedEpoch))
	// A leader checks the copy in the primary site of its own topology, which must not be the site that the floor describes.
	if t.state.Stored.Roles.SwitchoverSite != nil && s.Report.TopologyVersion < t.state.Topology.Version {
		directive.ConfirmedFloorEpoch = 0
	}
	if node.Site == t.state.Topology.PrimarySite && !t.state.Mode.MayActAsMember(node.ID) {
		return
	}
	if token := t.floor.proposed.String(); token != s.Report.Load.GetStoredFloor() {
		directive.ProposedFloor = token
	}
}

// GetSnapshot returns the newest snapshot of which each shard has a complete secondary replica, or the zero value.
func (t *Tracker) GetSnapshot() base.Snapshot {
	t.refresh()
	return t.snapshot
}

// ListNodesAwaitedByFeed returns the secondary nodes whose replicas keep the default change feed paused.
func (t *Tracker) ListNodesAwaitedByFeed() []base.NodeID {
	if t.state.Settings.FeedRetention == 0 {
		return nil
	}
	t.refresh()
	return t.feedCopies.awaitedNodes
}
