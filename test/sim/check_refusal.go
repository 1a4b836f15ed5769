package sim

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/proof"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// A consistent promotion may refuse only if one of these holds. k is the first epoch after the last sync state.
//
//   - No snapshot from k on is complete, and a write below k has neither a barrier nor a lease as its proof.
//   - No snapshot from k on is complete, and a disk that does not answer may alone hold a sync write.
//   - The survivors cannot reach the floor: it is above k and their newest snapshot, or most disks may have forgotten it.
//   - A shard has no data or no history.
//
// This file derives those facts from the frames, the replicas and the faults. It does not use the promotion's survey.

// pointRecord is what has been seen of one generation's consistent points.
type pointRecord struct {
	// firstResponses has the time of the first successful response in each state.
	firstResponses map[base.StateID]time.Duration
	// lastAppends has, for each async state, the last write that was appended below its first epoch.
	lastAppends map[base.StateID]*Attempt
	// CompleteBarrierID is the last that a controller has announced, and floorEpoch the highest that one has proposed.
	CompleteBarrierID base.StateID
	floorEpoch        base.Epoch
	// arrivals has, by node ID, the commands that have entered the logs of the node.
	arrivals [maxProcessCount + 1][]commandArrival
}

// commandArrival is the arrival of a command at a node.
type commandArrival struct {
	shard base.ShardID
	// epoch is zero for an image, which may hold commands of any epoch.
	epoch base.Epoch
	// coveredID is the async state that the first valid lease since the arrival precedes, or zero.
	coveredID base.StateID
}

func (c *Cluster) GetPointRecord(generation base.Generation) *pointRecord {
	record := &c.getSnapshotRecord(generation).points
	if record.firstResponses == nil {
		record.firstResponses, record.lastAppends = map[base.StateID]time.Duration{}, map[base.StateID]*Attempt{}
	}
	return record
}

// observeResponse records a successful response.
func (c *Cluster) observeResponse(response *command.Response) {
	if record := c.GetPointRecord(response.Generation); record.firstResponses[response.StateID] == 0 {
		record.firstResponses[response.StateID] = c.now
	}
}

// observeAppend checks the epoch of a write that its node has just appended.
func (c *Cluster) observeAppend(a *Attempt) {
	identity := a.Process.GetNode().GetIdentity()
	record, asyncID := c.GetPointRecord(identity.Generation), (identity.StateID + 1).GetNextAsync()
	if a.epoch < identity.StateID.GetFirstEpoch() || a.epoch >= asyncID.GetFirstEpoch() {
		c.Failf("I12: %s appended epoch=%d in stateID=%d: %s", a.Process, a.epoch, identity.StateID, a.Operation)
	}
	a.appendedAt, a.generation, record.lastAppends[asyncID] = c.now, identity.Generation, a
	c.checkBarrier(record)
}

func (c *Cluster) observePointDirective(frame *Frame, directive *controlpb.Directive) {
	record := c.GetPointRecord(frame.Header.Generation)
	if floor, err := base.ParseSnapshot(directive.ProposedFloor); directive.ProposedFloor != "" && err == nil {
		record.floorEpoch = max(record.floorEpoch, floor.Epoch)
	}
	if id := base.StateID(directive.CompleteBarrierId); id > record.CompleteBarrierID {
		record.CompleteBarrierID = id
		c.Counts["complete barrier"]++
		c.checkBarrier(record)
	}
}

func (c *Cluster) checkBarrier(record *pointRecord) {
	id := record.CompleteBarrierID
	if last, respondedAt := record.lastAppends[id], record.firstResponses[id]; last != nil && respondedAt != 0 && respondedAt < last.appendedAt {
		c.Failf("I12: the barrier of stateID=%d is complete, but a node answered at %s, and %s appended epoch=%d at %s",
			id, respondedAt, last.Process, last.epoch, last.appendedAt)
	}
}

// observeArrivals runs after every input of a storage node. It takes the node's lease, which checkClaimedLease verifies.
// A lease of an earlier process does not count, because it was measured on another monotonic clock.
func (c *Cluster) observeArrivals(r *run) {
	machine := r.process.GetNode()
	arrivals := &c.GetPointRecord(machine.GetIdentity().Generation).arrivals[r.process.Spec.ID]
	var coveredID base.StateID
	if lease := machine.GetAgent().GetLease(); lease.Remaining > 0 && !lease.RequestedAt.Equal(r.inheritedLeaseTime) {
		coveredID = lease.StateID.GetNextAsync()
	}
	for shard := range base.ShardID(len(r.shards)) {
		group, previous := machine.GetGroup(shard), &r.process.lastEntries[shard]
		if group == nil || group.GetLastID() == *previous {
			continue
		}
		if previous.Index < group.GetFirstIndex()-1 || previous.Index == 0 {
			*arrivals = append(*arrivals, commandArrival{shard: shard})
		}
		for _, entry := range group.GetEntries(group.GetFirstIndex(), group.GetLastID().Index, math.MaxInt) {
			if entry.Kind == raft.EntryNormal && (entry.Index > previous.Index || entry.Term > previous.Term) {
				*arrivals = append(*arrivals, commandArrival{shard: shard, epoch: entry.Epoch})
			}
		}
		*previous, r.process.hasHeldShard[shard] = group.GetLastID(), true
	}
	for index := len(*arrivals) - 1; coveredID != 0 && index >= 0 && (*arrivals)[index].coveredID == 0; index-- {
		(*arrivals)[index].coveredID = coveredID
	}
}

// survivorFacts describe the site that a promotion has just read.
type survivorFacts struct {
	// asyncID follows the last sync state that a running node has consented to.
	asyncID base.StateID
	// hasUnknownDisk is set if a disk is absent, replaced, damaged or not proven current.
	hasUnknownDisk bool
	// hasUnknownMajority is set if that is true of most members of the newest node set that a survivor has stored,
	// or if the survivors are no majority of it: the others can then have stored a later set.
	hasUnknownMajority bool
	// hasOrderProof is set if the barrier of asyncID is known, or no command before it has arrived late.
	hasOrderProof bool
	// lateShards are those in which such a command has arrived late.
	lateShards map[base.ShardID]bool
}

func (p *Process) hasCurrentDisk(survivors []*Process) bool {
	return slices.Contains(survivors, p) && !p.IsDamaged && p.GetNode().IsDiskVerified()
}

func (c *Cluster) collectSurvivorFacts(site base.SiteID, survivors []*Process) (facts survivorFacts) {
	var barrierID base.StateID
	var arrivals []commandArrival
	members, unknownCount := findNewestNodeSet(survivors).GetNodes(), 0
	for _, p := range c.GetSiteNodes(site) {
		hasAnswered := slices.Contains(survivors, p)
		if !p.hasCurrentDisk(survivors) {
			facts.hasUnknownDisk = true
			if slices.Contains(members, uint32(p.Spec.ID)) {
				unknownCount++
			}
		}
		if !p.IsHeldDown {
			arrivals = append(arrivals, c.GetPointRecord(c.Generation).arrivals[p.Spec.ID]...)
		}
		if record := p.InspectDisk().GetAgentRecord(); hasAnswered && record.Generation == uint32(c.Generation) {
			facts.asyncID = max(facts.asyncID, base.StateID(record.ConsentedSyncId)+1)
			barrierID = max(barrierID, base.StateID(record.CompleteBarrierId))
		}
	}
	// Such a store may have replaced one that voted in the last sync state, or in the sync-recover state before it.
	facts.hasUnknownDisk = facts.hasUnknownDisk || slices.ContainsFunc(survivors, func(p *Process) bool {
		return p.Store != nil && p.GetNode().GetIdentity().Store.GetStoreSerial() > 1 && p.Store.firstStateID+2 >= facts.asyncID
	})
	// A node that has found its disk to be an old copy answers, but takes no part.
	voters := slices.DeleteFunc(slices.Clone(survivors), func(p *Process) bool { return p.IsDamaged && !p.GetNode().IsDiskVerified() })
	facts.hasUnknownMajority = 2*unknownCount > len(members) || 2*countSetMembers(members, voters) <= len(members)
	facts.lateShards = map[base.ShardID]bool{}
	for _, arrival := range arrivals {
		if arrival.epoch < facts.asyncID.GetFirstEpoch() && (arrival.coveredID == 0 || arrival.coveredID > facts.asyncID) {
			facts.lateShards[arrival.shard] = true
		}
	}
	facts.hasOrderProof = barrierID == facts.asyncID || len(facts.lateShards) == 0
	return facts
}

// CheckUnprovenOrder adds to CheckRefusal that proof.ErrUnprovenOrder needs two commands after the complete snapshot: one in a
// shard without a proof, and one that may have been acknowledged in sync. They can be the same.
func (c *Cluster) CheckUnprovenOrder(site base.SiteID, startedAt time.Duration) {
	survivors := c.listSurvivors(site, startedAt)
	facts, completeEpoch := c.collectSurvivorFacts(site, survivors), findCompleteSnapshot(survivors, c.listSurvivingShards(survivors)).Epoch
	lacksProof, mayRemoveSyncWrite := false, false
	for _, p := range survivors {
		for _, arrival := range c.GetPointRecord(c.Generation).arrivals[p.Spec.ID] {
			state, _ := p.GetNode().GetStore().GetShardState(arrival.shard)
			if cmp.Or(arrival.epoch, state.GetLastCommandEpoch()) >= completeEpoch {
				lacksProof = lacksProof || facts.lateShards[arrival.shard]
				mayRemoveSyncWrite = mayRemoveSyncWrite || arrival.epoch < facts.asyncID.GetFirstEpoch()
			}
		}
	}
	if completeEpoch != 0 && (!lacksProof || !mayRemoveSyncWrite) {
		c.Failf("I14: no command from the complete epoch=%d on needs a proof of its order: %+v", completeEpoch, facts)
	}
}

// CheckRefusal fails the simulation unless the facts justify err, the refusal of a promotion of site that began at
// startedAt.
func (c *Cluster) CheckRefusal(site base.SiteID, startedAt time.Duration, err error) {
	survivors := c.listSurvivors(site, startedAt)
	facts, floorEpoch := c.collectSurvivorFacts(site, survivors), c.GetPointRecord(c.Generation).floorEpoch
	shards, asyncEpoch := c.listSurvivingShards(survivors), facts.asyncID.GetFirstEpoch()
	completeEpoch := findCompleteSnapshot(survivors, shards).Epoch
	// A forgotten sync state would have a later asyncEpoch.
	lacksSnapshot := completeEpoch < asyncEpoch || facts.hasUnknownMajority
	mayLackSyncWrite := facts.hasUnknownMajority ||
		slices.ContainsFunc(shards, func(shard survivingShard) bool { return shard.mayLackSyncWrite(facts.asyncID, survivors) })
	// During a switchover, the floor can describe the snapshots of the site that was lost.
	mayLagFloor := facts.hasUnknownDisk || c.GetSummary().GetSwitchoverRunning()
	named, isShardNamed := parseShardID(err)
	isIncomplete := isShardNamed &&
		(len(shards[named].holders) == 0 || shards[named].lacksHistory(completeEpoch) && c.mayLackHistory(site, named))
	for _, cause := range []struct {
		name   string
		err    error
		isTrue bool
	}{
		{"no proof of the order", proof.ErrUnprovenOrder, lacksSnapshot && !facts.hasOrderProof},
		{"a missing disk", proof.ErrMissingSyncWrite, lacksSnapshot && facts.hasUnknownDisk && mayLackSyncWrite},
		{"below the floor", proof.ErrBelowFloor, mayLagFloor && floorEpoch > max(asyncEpoch, completeEpoch)},
		{"an unknown floor", proof.ErrBelowFloor, facts.hasUnknownMajority},
		{"no data or history", proof.ErrIncompleteShard, isIncomplete},
	} {
		if errors.Is(err, cause.err) && cause.isTrue {
			c.Counts["consistent promotion refused: "+cause.name]++
			return
		}
	}
	c.Failf("I14: nothing justifies the refusal %q: %+v, complete epoch=%d, floor epoch=%d", err, facts, completeEpoch, floorEpoch)
}

// parseShardID returns the first shard that the message of err names.
func parseShardID(err error) (shard base.ShardID, isFound bool) {
	_, suffix, _ := strings.Cut(err.Error(), "shard=")
	_, err = fmt.Sscanf(suffix, "%d", &shard)
	return shard, err == nil
}

// mayLackHistory reports whether an injected fault can have ended the history of a replica of shard in site. A flipped
// bit counts only if it has made a key, a request ID or a history record of such a replica unreadable.
func (c *Cluster) mayLackHistory(site base.SiteID, shard base.ShardID) bool {
	isUnreadable := func(p *Process) bool { return p.GetGroup(shard) != nil && p.HasUnreadableRecords(shard, "cdru") }
	mayHaveDroppedHistory := func(p *Process) bool { return p.HasLackedSpace && p.hasHeldShard[shard] }
	// A copy has only the history of its source, which may be in either site.
	return slices.ContainsFunc(c.GetSiteNodes(site), isUnreadable) || c.wasShardDamaged(shard) ||
		slices.ContainsFunc(c.GetNodes(), mayHaveDroppedHistory)
}
