package sim

import (
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/core/wire"
)

// storeRecord is what has been seen of one admitted data directory.
type storeRecord struct {
	generation base.Generation
	stateID    base.StateID
	// promises has, for each run of a peer, the highest log sequence in a frame of Raft messages that reached it.
	promises map[*run]base.LogSequence
	// witnessRuns and witnessDisks remember a batch that a rollback has lost.
	witnessRuns  map[*run]bool
	witnessDisks map[*storeRecord]bool
	// LostImages has the contents of the disk before each rollback.
	LostImages []*DiskImage
	// IsDamaged excuses the store from holding its data. isBanned is set if it may take no part at all.
	IsDamaged, isBanned bool
	// firstStateID is the first state ID that the store has used.
	firstStateID base.StateID
	// wasRetiredIntact is set if the controllers retired the store before any fault had damaged it.
	wasRetiredIntact bool
	// isUnmounted is set while the store is intact, but the checks cannot read it.
	isUnmounted bool
	// isRetired is set once the controllers reject the store for good, and isLossConfirmed if an operator asked for that.
	isRetired, isLossConfirmed bool
}

// generationRecord is what has been seen of one generation's mode protocol.
type generationRecord struct {
	StateID base.StateID
	// Leader sent the directive with the highest term, and that directive had directiveStateID.
	Leader           *Process
	term             uint64
	directiveStateID base.StateID
	summary          *twinkvv1.Status
	// asyncStarts has the true time at which each async state started.
	asyncStarts map[base.StateID]time.Duration
	leases      leaseRecord
}

func (c *Cluster) GetGenerationRecord(generation base.Generation) *generationRecord {
	if c.generations[generation] == nil {
		c.generations[generation] = &generationRecord{
			asyncStarts: map[base.StateID]time.Duration{},
			leases:      leaseRecord{requestTimes: map[leaseRequestKey]time.Duration{}},
		}
	}
	c.Generation = max(c.Generation, generation)
	return c.generations[generation]
}

// GetStateID returns the highest state ID that any process has used in the newest generation.
func (c *Cluster) GetStateID() base.StateID { return c.GetGenerationRecord(c.Generation).StateID }

// GetSummary returns the last status that the newest controller leader sent to a node, or nil.
func (c *Cluster) GetSummary() *twinkvv1.Status { return c.GetGenerationRecord(c.Generation).summary }

// GetControllerLeader returns the controller that has sent a directive with the highest term, or nil.
func (c *Cluster) GetControllerLeader() *Process { return c.GetGenerationRecord(c.Generation).Leader }

func (c *Cluster) isDamaged(store base.StoreID) bool {
	return c.stores[store] != nil && (c.stores[store].IsDamaged || c.stores[store].isUnmounted)
}

// checkRebuild verifies that a process discards only a directory that is damaged or has been superseded.
func (c *Cluster) checkRebuild(p *Process, cause error) {
	c.Counts["rebuild"]++
	// Such a node may return before the scenario expects it. It moves its store aside in order to import from it.
	hasMissedPromotion := p.Store != nil && p.Store.generation < c.Generation && strings.Contains(cause.Error(), "offers this store")
	if !p.IsDamaged && !c.AllowsRebuilds && !hasMissedPromotion {
		c.Failf("%s discarded an intact disk: %v", p, cause)
	}
	if p.Store != nil {
		p.Store.IsDamaged, p.Store.isBanned = true, true
	}
	p.IsDamaged = true
}

func (c *Cluster) checkFrame(frame *Frame) {
	header, from := &frame.Header, frame.From
	isFromNode := from.Spec.Role == topology.RoleStorage
	if header.From.GetStoreSerial() != 0 {
		from.Storage.IsAdmitted = true
	}
	if isFromNode && header.From.GetStoreSerial() != 0 {
		frame.store = c.checkNodeState(from, header.From, header.StateID)
		frame.store.generation = max(frame.store.generation, header.Generation)
		if header.Kind == wire.KindShardMessages || header.Kind == wire.KindCatchUp {
			c.checkParticipation(from)
			c.checkWitnessedRollback(from, frame.To)
		}
	}
	if header.Kind == wire.KindCatchUp {
		c.observeTransition(transitionCatchUp, frame.To)
	}
	if header.Generation == 0 {
		return
	}
	record := c.GetGenerationRecord(header.Generation)
	if header.StateID > record.StateID {
		c.checkActivation(record, frame)
	}
	if header.Kind != wire.KindControl || isFromNode == (frame.To.Spec.Role == topology.RoleStorage) {
		return
	}
	var envelope controlpb.Envelope
	if err := proto.Unmarshal(frame.Payload, &envelope); err != nil {
		c.Failf("%s sent a malformed control frame: %v", from, err)
	}
	if envelope.Report != nil {
		c.observeLeaseReport(&record.leases, frame, envelope.Report)
	}
	if envelope.Report != nil && c.observeLeader != nil {
		c.observeLeader(from)
	}
	if envelope.Directive != nil {
		c.checkDirective(record, frame, envelope.Directive)
	}
}

// checkNodeState verifies a state ID that a storage node is using.
func (c *Cluster) checkNodeState(p *Process, store base.StoreID, stateID base.StateID) *storeRecord {
	if c.stores[store] == nil {
		c.stores[store] = &storeRecord{firstStateID: stateID, promises: map[*run]base.LogSequence{}}
	}
	p.Store = c.stores[store]
	if stateID < p.Store.stateID && !p.Store.IsDamaged {
		c.Failf("I5: the state ID of store=%s decreased from %d to %d", store, p.Store.stateID, stateID)
	}
	if stateID > p.Store.stateID {
		// A flipped bit can make the log unreadable while the node runs. It is then rebuilt at its next start.
		if image := p.InspectDisk(); image.Identity.StateID < stateID && (image.Sequence != 0 || !p.hasFlippedBit) {
			c.Failf("I5: store=%s uses stateID=%d, but its disk has %d", store, stateID, image.Identity.StateID)
		}
		p.Store.stateID = stateID
	}
	return p.Store
}

func (c *Cluster) checkParticipation(p *Process) {
	if p.Store == nil || p.Store.isBanned {
		c.Failf("I9: %s takes part with a disk that is empty or rolled back", p)
	}
}

// checkWitnessedRollback verifies that a rolled-back store never works with a peer that can expose it. It may
// work with the others, in the shards that lost nothing; the checks of I1 and I2 then apply without exception.
func (c *Cluster) checkWitnessedRollback(from, to *Process) {
	if from.Store.witnessRuns[to.Run] || from.Store.witnessDisks[to.Store] {
		c.Failf("I9: %s sends Raft messages to %s, which has seen a batch that its disk lacks", from, to)
	}
}

// checkActivation verifies the first use of a state ID.
func (c *Cluster) checkActivation(record *generationRecord, frame *Frame) {
	previous, stateID := record.StateID, frame.Header.StateID
	record.StateID = stateID
	c.observeTransition(transitionState, frame.From)
	c.Logf("STATE %d (%s)", stateID, stateID.GetMode())
	c.Counts["state "+stateID.GetMode().String()]++
	if previous == 0 {
		return
	}
	if frame.From.Spec.Role != topology.RoleController {
		c.Failf("I5: %s uses stateID=%d, which no controller has activated", frame.From, stateID)
	}
	if stateID != previous+1 && stateID != previous.GetNextAsync() {
		c.Failf("I5: stateID=%d follows %d", stateID, previous)
	}
	switch stateID.GetMode() {
	case base.ModeAsync:
		record.asyncStarts[stateID] = c.now
		c.checkLeases(record)
	case base.ModeSyncRecover:
		c.checkSecondaryMajority(frame.From, "prepared", stateID, func(image *DiskImage) bool {
			return base.StateID(image.GetAgentRecord().PreparedId) >= stateID
		})
	default:
		c.checkMarkers(stateID - 1)
		c.checkSecondaryMajority(frame.From, "consented to", stateID, func(image *DiskImage) bool {
			return frame.Header.Version < version.V3 || base.StateID(image.GetAgentRecord().ConsentedSyncId) >= stateID
		})
	}
}

// checkSecondaryMajority verifies the disks of the site opposite to the controller's voters.
func (c *Cluster) checkSecondaryMajority(sender *Process, action string, stateID base.StateID, holds func(*DiskImage) bool) {
	secondary := sender.Spec.Site.GetOther()
	if summary := c.GetSummary(); summary != nil && summary.PrimarySite == SiteNames[secondary] {
		secondary = secondary.GetOther()
	}
	if c.HasChangedNodes {
		return
	}
	nodes := c.GetSiteNodes(secondary)
	others := slices.DeleteFunc(slices.Clone(nodes), func(p *Process) bool { return p.IsDamaged || holds(p.InspectDisk()) })
	if members := listCountedMembers(sender, secondary); 2*countSetMembers(members, others) >= len(members) {
		c.Failf("I5: only %d of the secondary nodes %v have %s stateID=%d", len(members)-countSetMembers(members, others), members, action, stateID)
	}
	// A promotion uses the newest node set of its own nodes, which can be an earlier one.
	getSet := func(p *Process) *controlpb.NodeSet { return p.InspectDisk().GetAgentRecord().GetSet() }
	for _, newest := range others {
		set := getSet(newest)
		quorum := slices.DeleteFunc(slices.Clone(others), func(p *Process) bool { return getSet(p).GetVersion() > set.GetVersion() })
		if 2*countSetMembers(set.GetNodes(), quorum) > len(set.GetNodes()) {
			c.Failf("I5: %v are a majority of node set {%v}, and none has %s stateID=%d", quorum, set, action, stateID)
		}
	}
}

// listCountedMembers returns the newest node set that site has stored, or its direct successor if sender has just committed that.
func listCountedMembers(sender *Process, site base.SiteID) (members []uint32) {
	stored := findNewestNodeSet(sender.Cluster.GetSiteNodes(site))
	committed := sender.Run.machine.(*controller.Controller).GetNodeSet(site)
	if committed.Version != stored.GetVersion()+1 {
		return stored.GetNodes()
	}
	for _, id := range committed.Nodes {
		members = append(members, uint32(id))
	}
	union := slices.Compact(slices.Sorted(slices.Values(slices.Concat(members, stored.GetNodes()))))
	if changeCount := 2*len(union) - len(members) - len(stored.GetNodes()); changeCount > 1 {
		return stored.GetNodes() // The majorities of such sets need not intersect.
	}
	return members
}

func countSetMembers(members []uint32, nodes []*Process) (count int) {
	for _, p := range nodes {
		if slices.Contains(members, uint32(p.Spec.ID)) {
			count++
		}
	}
	return count
}

func (c *Cluster) checkMarkers(markerID base.StateID) {
	for shard := range base.ShardID(c.Options.ShardCount) {
		isCommitted := false
		for scope, record := range c.Commits {
			isCommitted = isCommitted || scope.shard == shard && record.marker >= markerID
		}
		isDurable := c.isHeldInBothSites(func(p *Process) bool {
			group := p.InspectDisk().RecoverGroup(shard)
			if group == nil {
				return false
			}
			marker, _ := group.GetMarker()
			return marker >= markerID
		})
		if !isCommitted || !isDurable {
			c.Failf("I7: sync follows stateID=%d, whose marker in shard=%d has committed=%t, inBothSites=%t", markerID, shard, isCommitted, isDurable)
		}
	}
}

func (c *Cluster) checkDirective(record *generationRecord, frame *Frame, directive *controlpb.Directive) {
	stateID := frame.Header.StateID
	if directive.LeaseNs > 0 {
		c.observeLeaseGrant(record, frame, directive)
	}
	c.observePointDirective(frame, directive)
	c.checkRetirements(frame.Header.Generation, directive.Topology.GetNodes())
	if directive.Term < record.term {
		return
	}
	if stateID < record.directiveStateID {
		c.Failf("I5: controller %s announces stateID=%d after %d", frame.From, stateID, record.directiveStateID)
	}
	if directive.Term > record.term {
		c.Counts["controller election"]++
	}
	record.Leader, record.term, record.directiveStateID = frame.From, directive.Term, stateID
	if summary := directive.Summary; summary != nil {
		shownID := base.StateID(summary.StateId)
		if shownID > base.InitialStateID && shownID.GetMode() == base.ModeSync && summary.StateId != record.summary.GetStateId() {
			c.checkSecondaryMajority(frame.From, "persisted", shownID, func(image *DiskImage) bool { return image.Identity.StateID >= shownID })
		}
		record.summary = summary
	}
}

// ForgetUnusedState follows the loss of the controllers' disks. A state that no storage node has used has then left no trace, so
// its next activation is checked as the first.
func (c *Cluster) ForgetUnusedState() {
	var usedID base.StateID
	for _, store := range c.stores { // Order-independent: the loop only takes a maximum.
		usedID = max(usedID, store.stateID)
	}
	record := c.GetGenerationRecord(c.Generation)
	record.directiveStateID, record.StateID = min(record.directiveStateID, usedID), min(record.StateID, usedID)
}

// ForgetDirectives lets the next controller announce an earlier state than a lost one has, but none below that of a running node.
func (c *Cluster) ForgetDirectives() {
	var knownID base.StateID
	for _, p := range c.SelectProcesses(func(p *Process) bool { return p.GetNode() != nil }) {
		knownID = max(knownID, p.GetNode().GetIdentity().StateID)
	}
	record := c.GetGenerationRecord(c.Generation)
	record.directiveStateID = min(record.directiveStateID, knownID)
}
