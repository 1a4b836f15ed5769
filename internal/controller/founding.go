package controller

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/mode"
	"github.com/puvela/twinkv/internal/protocol/placement"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// A group is founded at bootstrap and after each promotion. One live controller of the primary site
// writes a first snapshot that binds each voter to the disk that it reported, and sends it to the others.
// A disk that is wiped later does not match, so it cannot resume the identity of a voter. All controllers of
// the site are voters, and each holds one group at a time, so at most one group elects a leader.

const (
	foundingTerm = 1
	// evidenceTimeout is how long a frame of a storage node counts for or against a bootstrap.
	evidenceTimeout = 2 * time.Second
	// refoundTimeout is how long a group may fail to start an election before it is founded again.
	refoundTimeout  = 3 * time.Second
	foundingLogTime = 10 * time.Second
)

type founder struct {
	// emptyNodes has the last frame of each storage node that belongs to no cluster.
	emptyNodes map[base.NodeID]env.Instant
	// memberHeardAt is the last frame of a storage node that belongs to a cluster.
	memberHeardAt env.Instant
	// promoted is the first state of the latest generation that a survivor has offered.
	promoted *controlpb.ClusterState
	joinedAt env.Instant
	loggedAt env.Instant
}

func (f *founder) observeNode(now env.Instant, header *wire.Header) {
	if header.ClusterID == 0 {
		f.emptyNodes[header.From.GetNode()] = now
	} else {
		f.memberHeardAt = now
	}
}

// isEstablished reports whether the replica has taken part in an election. Until then it has promised nothing.
func (c *Controller) isEstablished() bool { return c.group != nil && c.group.GetTerm() > foundingTerm }

// mayJoin reports whether to exchange this replica, if any, for one in the group of sender.
func (c *Controller) mayJoin(sender *peer) bool {
	switch {
	case c.state == nil:
		return true
	case sender.header.Generation != c.state.topology.Generation:
		return sender.header.Generation > c.state.topology.Generation && !c.isForeign(&sender.header)
	case c.isEstablished():
		return sender.last.Leader && !c.isForeign(&sender.header)
	default:
		return sender.last.Established || sender.last.GroupId > c.state.stored.GroupId
	}
}

func (c *Controller) receivePromotion(header *wire.Header, promotion *controlpb.Promotion) error {
	c.observeGeneration(header.Generation)
	if uint32(header.Generation) <= c.founder.promoted.GetGeneration() {
		return nil
	}
	promoted, _, err := promotion.Topology.ApplyTo(&topology.Topology{ClusterID: header.ClusterID, Generation: header.Generation})
	if err != nil {
		return err
	}
	if len(promoted.Layouts) == 0 || promotion.Event.GetGeneration() != uint32(header.Generation) || promoted.FindNode(c.options.Self.ID) == nil {
		return fmt.Errorf("%w: the promotion lacks layouts, its generation or this controller", codec.ErrMalformed)
	}
	if err := c.drift.CheckMembership(promoted); err != nil {
		c.environment.Stop(err)
		return nil
	}
	state := c.makeState(promoted, promotion.Settings, &mode.State{ActiveID: base.StateID(promotion.Event.StateId)}, promotion.Event)
	state.Roles.AwaitingRejoin = true
	c.founder.promoted = state
	c.registerNodes(promoted.Nodes)
	return nil
}

// inheritState returns the first state of a generation, with what this controller knows from the earlier ones.
// It inherits no witness: the promotion has adopted each disk as it was, even one that was rolled back.
func (c *Controller) inheritState(promoted *controlpb.ClusterState) *controlpb.ClusterState {
	next := proto.CloneOf(promoted)
	if c.state == nil {
		return next
	}
	earlier := slices.DeleteFunc(c.listFinalEvents(), func(event *twinkvv1.AuditEvent) bool { return event.Generation >= next.Generation })
	next.ScatterWidth, next.Audit = c.state.stored.ScatterWidth, append(earlier, next.Audit...)
	for _, record := range next.Nodes {
		known := c.state.findRecord(base.NodeID(record.Node.Spec.Id))
		if known == nil {
			continue
		}
		if record.Node.Spec.Role == controlpb.RoleController || record.Node.Spec.Site != next.Roles.PrimarySite {
			record.Node.Epoch = max(record.Node.Epoch, known.Node.Epoch)
		}
	}
	return next
}

func (c *Controller) makeState(
	current *topology.Topology, settings *twinkvv1.Settings, modeState *mode.State, event *twinkvv1.AuditEvent,
) *controlpb.ClusterState {
	state := &controlpb.ClusterState{
		ClusterId: uint64(current.ClusterID), Generation: uint32(current.Generation), SiteNames: current.SiteNames[:],
		ScatterWidth: uint32(c.options.ScatterWidth), TopologyVersion: current.Version, Layouts: controlpb.PackLayouts(current.Layouts),
		ClusterVersion: uint32(current.ClusterVersion), SettingsVersion: 1, Settings: settings, Mode: encodeMode(modeState),
		Roles: &controlpb.SiteRoles{PrimarySite: uint32(current.PrimarySite)}, Audit: []*twinkvv1.AuditEvent{event},
	}
	for index := range current.Nodes {
		state.Nodes = append(state.Nodes, &controlpb.NodeRecord{Node: controlpb.EncodeNode(&current.Nodes[index])})
	}
	return state
}

// listFileSecondaries returns the secondary site's storage nodes in the cluster file.
func (c *Controller) listFileSecondaries() mode.NodeSet {
	set := mode.NodeSet{Version: 1}
	for _, node := range placement.ListStorageNodes(c.options.Nodes, c.options.PrimarySite.GetOther()) {
		set.Nodes = append(set.Nodes, node.ID)
	}
	slices.Sort(set.Nodes)
	return set
}

func (c *Controller) makeBootstrapState() *controlpb.ClusterState {
	options := &c.options
	initial := &topology.Topology{
		ClusterID: base.ClusterID(c.environment.GetRandom().Uint64() | 1), Generation: 1, Version: 1,
		PrimarySite: options.PrimarySite, SiteNames: options.SiteNames, ClusterVersion: c.drift.GetSupportedVersions().Min,
		Nodes:   slices.SortedFunc(slices.Values(options.Nodes), func(a, b topology.Node) int { return cmp.Compare(a.ID, b.ID) }),
		Layouts: placement.PlanBootstrap(options.Nodes, options.PrimarySite, options.ShardCount, options.ScatterWidth),
	}
	modeState := &mode.State{ActiveID: base.InitialStateID, ConfirmedID: base.InitialStateID}
	modeState.Sets[options.PrimarySite.GetOther()] = c.listFileSecondaries()
	state := c.makeState(initial, controlpb.EncodeSettings(options.Settings), modeState, &twinkvv1.AuditEvent{
		Time: timestamppb.New(c.environment.GetWallTime()), Kind: controlpb.EventMode, StateId: uint64(base.InitialStateID),
		Mode: base.ModeSync.String(), Generation: 1, Actor: controllerActor, Detail: "the cluster was created",
	})
	state.BootstrapLayouts = state.Layouts
	for _, record := range state.Nodes {
		record.Node.Epoch, record.EpochUnused = 1, true
	}
	return state
}

// findBootstrapObstacle returns why no cluster may be created now, or "". A secondary site that answers as
// empty proves that this site is not the empty replacement of a lost one.
func (c *Controller) findBootstrapObstacle() string {
	isRecent := func(instant env.Instant) bool { return instant != 0 && c.now.Sub(instant) < evidenceTimeout }
	for _, other := range c.peers {
		if other.node.Site == c.options.Self.Site && !c.isLive(other) {
			return "controller " + other.node.Name + " does not answer"
		}
	}
	switch {
	case isRecent(c.founder.memberHeardAt):
		return "a storage node already belongs to a cluster"
	case !c.listFileSecondaries().HasMajority(func(node base.NodeID) bool { return isRecent(c.founder.emptyNodes[node]) }):
		return "fewer than a majority of the secondary site's storage nodes answer"
	default:
		return ""
	}
}

// isFounder reports whether it is this controller's turn to found the group of generation. The longest audit
// log goes first, because the others discard theirs, and then the lowest ID.
func (c *Controller) isFounder(generation base.Generation) bool {
	if c.state != nil && c.state.topology.Generation >= generation &&
		(c.state.topology.Generation > generation || c.isEstablished() || c.now.Sub(c.founder.joinedAt) < refoundTimeout) {
		return false
	}
	var site mode.NodeSet
	for _, other := range c.peers {
		isLocal := other.node.Site == c.options.Self.Site && other.node.State != topology.NodeRemoved
		if isLocal {
			site.Nodes = append(site.Nodes, other.node.ID)
		}
		goesFirst := cmp.Or(cmp.Compare(c.countAuditEvents(), other.last.AuditCount), cmp.Compare(other.node.ID, c.options.Self.ID)) < 0
		if c.isLive(other) && (isLocal && goesFirst || other.header.Generation >= generation && other.last.Established) {
			return false
		}
	}
	site.Nodes = append(site.Nodes, c.options.Self.ID)
	return site.HasMajority(func(node base.NodeID) bool { return node == c.options.Self.ID || c.isLive(c.findPeer(node)) })
}

func (c *Controller) tryFounding() {
	if promoted := c.founder.promoted; promoted != nil {
		if controlpb.DecodeSite(promoted.Roles.PrimarySite) == c.options.Self.Site && c.isFounder(base.Generation(promoted.Generation)) {
			c.foundGroup(c.inheritState(promoted))
		}
		return
	}
	if c.options.Self.Site != c.options.PrimarySite || c.isEstablished() || c.isSuperseded {
		return
	}
	obstacle := c.findBootstrapObstacle()
	if obstacle == "" && c.isFounder(1) {
		c.foundGroup(c.makeBootstrapState())
	} else if obstacle != "" && c.state == nil && c.now.Sub(c.founder.loggedAt) >= foundingLogTime {
		c.founder.loggedAt = c.now
		c.logger.Warn("waiting to join a cluster; none can be created", "reason", obstacle)
	}
}

func (c *Controller) foundGroup(stored *controlpb.ClusterState) {
	config := &raft.Config{NextSerial: 1}
	if c.state != nil {
		stored.GroupId = c.state.stored.GroupId
	}
	for _, record := range stored.Nodes {
		node := controlpb.DecodeNode(record.Node)
		if node.Role != topology.RoleController || node.Site != c.options.Self.Site || node.State == topology.NodeRemoved {
			continue
		}
		if other := c.findPeer(node.ID); node.ID == c.options.Self.ID {
			record.DiskId, record.EpochUnused = c.storage.diskID, false
		} else if other != nil && c.isLive(other) {
			record.DiskId, record.EpochUnused = other.last.DiskId, false
			stored.GroupId = max(stored.GroupId, other.last.GroupId)
		}
		config.Members = append(config.Members, raft.Member{ID: base.MakeReplicaID(node.GetStore(), config.NextSerial), Voter: true})
		config.NextSerial++
	}
	stored.GroupId += 1 + uint64(c.environment.GetRandom().Uint32())
	state, err := decodeState(stored)
	id := base.ReplicaID(0)
	if err == nil {
		id = findReplicaID(state, config, c.options.Self.ID, c.storage.diskID)
	}
	if id == 0 {
		c.logger.Error("cannot found a controller group without this controller", "error", err)
		c.founder.promoted = nil
		return
	}
	c.logger.Info("founded the controller group", "generation", stored.Generation)
	meta := raft.SnapshotMeta{EntryID: raft.EntryID{Index: 1, Term: foundingTerm}, Config: config}
	c.startGroup(id, state, raft.InitialState{Applied: meta, Previous: meta.EntryID})
	c.follower.campaignAt = c.now.Add(tickInterval)
	for _, other := range c.peers {
		other.snapshotSentAt = 0
	}
}
