package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/mode"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// A group is bootstrapped for a new cluster and after each promotion. One live controller of the primary site
// writes a first image that binds each voter to the disk that it reported, and sends it to the others.
// A disk that is wiped later does not match, so it cannot resume the identity of a voter. All controllers of
// the site are voters, and each holds one group at a time, so at most one group elects a leader.

const (
	// bootstrapTerm is the term of the first image, without its recovery number.
	bootstrapTerm = 1
	// bootstrapLogInterval is the period of the warning that no cluster can be created.
	bootstrapLogInterval = 10 * time.Second
)

// bootstrapState is what a controller collects in order to create a group.
type bootstrapState struct {
	// emptyNodes has the last frame of each storage node that belongs to no cluster.
	emptyNodes map[base.NodeID]env.Instant
	// memberHeardAt is the last frame of a storage node that belongs to a cluster.
	memberHeardAt env.Instant
	// promoted is the first state of the latest generation that a promoted node has offered, or nil.
	promoted *controlpb.ClusterState
	// offeredGenerations has the generation that each storage node has last offered.
	offeredGenerations map[base.NodeID]base.Generation
	// ledGeneration is the highest generation in which a storage node has followed a controller leader.
	ledGeneration base.Generation
	// joinedAt is when the replica created, joined or restored its group.
	joinedAt env.Instant
	// loggedAt is the last warning that no cluster can be created.
	loggedAt env.Instant
}

// ObserveClusterID records whether the storage node that sent header belongs to any cluster.
func (r *Replica) ObserveClusterID(header *wire.Header) {
	if header.ClusterID == 0 {
		r.bootstrap.emptyNodes[header.From.GetNode()] = r.now
	} else {
		r.bootstrap.memberHeardAt = r.now
	}
}

// ObserveLedGeneration records that generation has had a controller leader, so that no second group is created for it.
func (r *Replica) ObserveLedGeneration(generation base.Generation) {
	r.bootstrap.ledGeneration = max(r.bootstrap.ledGeneration, generation)
}

// IsEstablished reports whether the replica has taken part in an election. Until then it has promised nothing.
func (r *Replica) IsEstablished() bool {
	return r.group != nil && uint32(r.group.GetTerm()) > bootstrapTerm
}

// ReceivePromotion records the first state of a new generation, whose group a later Tick creates.
func (r *Replica) ReceivePromotion(header *wire.Header, promotion *controlpb.Promotion) error {
	r.observeGeneration(header.Generation)
	r.bootstrap.offeredGenerations[header.From.GetNode()] = header.Generation
	if uint32(header.Generation) <= r.bootstrap.promoted.GetGeneration() {
		return nil
	}
	identity := &topology.Topology{ClusterID: header.ClusterID, Generation: header.Generation}
	promoted, _, err := promotion.Topology.ApplyTo(identity)
	if err != nil {
		return err
	}
	hasGeneration := promotion.Event.GetGeneration() == uint32(header.Generation)
	if len(promoted.Layouts) == 0 || !hasGeneration || promoted.FindNode(r.options.Self.ID) == nil {
		return fmt.Errorf("%w: the promotion lacks layouts, its generation or this controller", codec.ErrMalformed)
	}
	if err := r.host.CheckMembership(promoted); err != nil {
		r.environment.Stop(err)
		return nil
	}
	r.bootstrap.promoted = r.options.Spec.MakePromotedState(promoted, promotion)
	r.bootstrap.promoted.PromotionUnixNs = promotion.Event.Time.AsTime().UnixNano()
	r.registerNodes(promoted.Nodes)
	return nil
}

// tryBootstrap creates the group of a promoted site, or else of a new cluster, if this controller should.
func (r *Replica) tryBootstrap() {
	site := r.options.Self.Site
	if promoted := r.bootstrap.promoted; promoted != nil {
		isPrimary := controlpb.DecodeSite(promoted.Roles.PrimarySite) == site
		if isPrimary && !r.mayHaveHadGroup(promoted) && r.shouldCreateGroup(base.Generation(promoted.Generation)) {
			stored := proto.CloneOf(promoted)
			if r.state != nil {
				r.state.CopyHistory(stored, r.listFinalEvents(), r.mergeFinalLosses())
			}
			r.createGroup(stored)
		}
		return
	}
	if site != r.options.Spec.PrimarySite || r.IsEstablished() || r.isSuperseded {
		return
	}
	if blocker := r.findBootstrapBlocker(); blocker != "" {
		if r.state == nil && r.now.Sub(r.bootstrap.loggedAt) >= bootstrapLogInterval {
			r.bootstrap.loggedAt = r.now
			r.logger.Warn("waiting to join a cluster; none can be created", "reason", blocker)
		}
		return
	}
	if r.shouldCreateGroup(1) {
		clusterID := base.ClusterID(r.environment.GetRandom().Uint64() | 1)
		if r.options.Versions.Max >= version.V6 {
			clusterID = (clusterID | 2) - 1 // It is even and not zero.
		}
		r.createGroup(r.options.Spec.MakeBootstrapState(clusterID, r.options.Versions.Max, r.environment.GetWallTime()))
	}
}

// mayHaveHadGroup reports whether the generation of promoted may have had a group, whose disks are absent. A node that has been
// down since the promotion still offers it. An empty controller therefore needs the offers of half of the site's storage nodes.
func (r *Replica) mayHaveHadGroup(promoted *controlpb.ClusterState) bool {
	generation := base.Generation(promoted.Generation)
	var site mode.NodeSet
	for _, record := range promoted.Nodes {
		node := controlpb.DecodeNode(record.Node)
		if node.Role == topology.RoleStorage && node.Site == r.options.Self.Site && node.State != topology.NodeRemoved {
			site.Nodes = append(site.Nodes, node.ID)
		}
	}
	lacksOffer := func(id base.NodeID) bool { return r.bootstrap.offeredGenerations[id] != generation }
	return r.bootstrap.ledGeneration >= generation || r.state == nil && site.HasMajority(lacksOffer)
}

// findBootstrapBlocker returns why no cluster may be created now, or "". A secondary site that answers as
// empty proves that this site is not the empty replacement of a lost one.
func (r *Replica) findBootstrapBlocker() string {
	for _, other := range r.peers {
		if other.node.Site == r.options.Self.Site && !r.isLive(other) {
			return "controller " + other.node.Name + " does not answer"
		}
	}
	isRecent := func(instant env.Instant) bool {
		return instant != 0 && r.now.Sub(instant) < timing.BootstrapEvidenceTimeout
	}
	isEmpty := func(node base.NodeID) bool { return isRecent(r.bootstrap.emptyNodes[node]) }
	switch {
	case isRecent(r.bootstrap.memberHeardAt):
		return "a storage node already belongs to a cluster"
	case !r.options.Spec.MakeSecondarySet().HasMajority(isEmpty):
		return "fewer than a majority of the secondary site's storage nodes answer"
	default:
		return ""
	}
}

// hasGroup reports whether the replica has a later group than that of generation, or one of generation that has
// started an election or still may.
func (r *Replica) hasGroup(generation base.Generation) bool {
	switch {
	case r.state == nil:
		return false
	case r.state.Topology.Generation != generation:
		return r.state.Topology.Generation > generation
	default:
		return r.IsEstablished() || r.now.Sub(r.bootstrap.joinedAt) < timing.BootstrapRetryTimeout
	}
}

// shouldCreateGroup reports whether this controller has priority to create the group of generation. The latest
// audit log has it, because the others discard theirs, and then the lowest ID.
func (r *Replica) shouldCreateGroup(generation base.Generation) bool {
	if r.hasGroup(generation) {
		return false
	}
	self := r.options.Self
	site := mode.NodeSet{Nodes: []base.NodeID{self.ID}}
	for _, other := range r.peers {
		if r.isLive(other) && other.header.Generation >= generation && other.last.Established {
			return false
		}
		if other.node.Site != self.Site || other.node.State == topology.NodeRemoved {
			continue
		}
		// A controller that was added just before the disaster may be unknown to the survivors. It can create no group.
		isOther := func(record *controlpb.NodeRecord) bool { return record.Node.Spec.Id == uint32(other.node.ID) }
		if promoted := r.bootstrap.promoted; promoted != nil && !slices.ContainsFunc(promoted.Nodes, isOther) {
			continue
		}
		order := cmp.Or(r.compareHistory(other.last), cmp.Compare(other.node.ID, self.ID))
		if r.isLive(other) && order < 0 {
			return false
		}
		site.Nodes = append(site.Nodes, other.node.ID)
	}
	return site.HasMajority(func(node base.NodeID) bool { return node == self.ID || r.IsPeerLive(node) })
}

// createGroup starts a new group whose first image is stored.
func (r *Replica) createGroup(stored *controlpb.ClusterState) {
	config, highestGroupID := r.bindVoters(stored)
	// Voters that are not established prefer the higher ID, so this attempt replaces the earlier ones.
	stored.GroupId = highestGroupID + 1 + uint64(r.environment.GetRandom().Uint32())
	state, err := metadata.DecodeState(stored)
	id := base.ReplicaID(0)
	if err == nil {
		id = findReplicaID(state, config, r.options.Self.ID, r.storage.diskID)
	}
	if id == 0 {
		r.logger.Error("cannot create a controller group without this controller", "error", err)
		r.bootstrap.promoted = nil
		return
	}
	r.logger.Info("created the controller group", "generation", stored.Generation)
	meta := raft.ImageMeta{EntryID: raft.EntryID{Index: 1, Term: base.MakeRecoveryTerm(stored.GetRecoveryNumber()) + bootstrapTerm}, Config: config}
	r.startGroup(id, state, raft.InitialState{Applied: meta, Previous: meta.EntryID})
	r.campaignAt = r.now.Add(timing.TickInterval)
	for _, other := range r.peers {
		other.imageSentAt = 0
	}
}

// bindVoters makes each controller of this site a voter, and records the disks of the live ones in stored.
// highestGroupID covers the groups that those hold.
func (r *Replica) bindVoters(stored *controlpb.ClusterState) (config *raft.Config, highestGroupID uint64) {
	config = &raft.Config{NextSerial: 1}
	if r.state != nil {
		highestGroupID = r.state.Stored.GroupId
	}
	self := r.options.Self
	for _, record := range stored.Nodes {
		node := controlpb.DecodeNode(record.Node)
		if node.Role != topology.RoleController || node.Site != self.Site || node.State == topology.NodeRemoved {
			continue
		}
		other := r.findPeer(node.ID)
		if node.ID == self.ID {
			record.DiskId, record.StoreSerialUnused = r.storage.diskID, false
		} else if other != nil && r.isLive(other) {
			record.DiskId, record.StoreSerialUnused = other.last.DiskId, false
			highestGroupID = max(highestGroupID, other.last.GroupId)
		}
		id := base.MakeReplicaID(node.GetStore(), config.NextSerial)
		config.Members = append(config.Members, raft.Member{ID: id, Voter: true})
		config.NextSerial++
	}
	return config, highestGroupID
}
