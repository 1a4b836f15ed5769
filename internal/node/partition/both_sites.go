package partition

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

// No promotion may remove an entry that a response with BothSites reflects (I15).
//
//   - In sync, every committed entry is on a voter in each site, and has an epoch below the first one of the next async
//     state. A consistent promotion keeps all those entries, so the response does not wait, unless it creates a snapshot.
//   - In any other state, the response waits until the confirmed floor (see package epoch) exceeds the entry's epoch.
//   - The floor describes only the secondary site, which can have a shard's majority after a switchover. So the response
//     also waits until its leader knows that the primary site holds the entry.
//
// The result is final once the entry has committed, so the wait for the floor needs no leadership, and does not count as load.

const (
	// maxFloorWaitSize bounds the memory of the responses that wait for the floor.
	maxFloorWaitSize = 128 << 20
	// floorWaiterSize estimates the memory of a floorWaiter without its page.
	floorWaiterSize = 512
	// floorRefusalMargin is how long before its deadline a response stops waiting for an overdue floor, so that its
	// client learns the cause.
	floorRefusalMargin = 500 * time.Millisecond
)

// floorState has the confirmed floor, and the responses that wait for a higher one.
type floorState struct {
	// confirmedEpoch is zero while no floor of this generation is known.
	confirmedEpoch base.Epoch
	// recentEpochs are the values of the node's epoch since timing.MaxFloorLag ago, oldest first.
	recentEpochs []epochSample
	waiters      []floorWaiter
	// waitingSize is the sum of the sizes of waiters.
	waitingSize int
}

type epochSample struct {
	epoch     base.Epoch
	startedAt env.Instant
}

// floorWaiter is a response that waits until both sites hold its exposedLog.
type floorWaiter struct {
	heldResponse
	exposedLog
	size    int
	isWrite bool
}

// exposedLog is the committed prefix of a log that a response reflects.
type exposedLog struct {
	// No entry of the prefix is above epoch or index.
	epoch base.Epoch
	index base.LogIndex
	// leader has produced the response in term. It is nil once the primary site is known to hold index.
	leader *replica
	term   base.Term
	// isSnapshot is set for the logs of a new snapshot, whose entries can be uncommitted, and commit in a later state.
	isSnapshot bool
	// leaderSite is set with isSnapshot.
	leaderSite base.SiteID
}

func (r *replica) makeExposedLog() exposedLog {
	return exposedLog{epoch: r.group.GetAppliedEpoch(), index: r.group.GetCommitIndex(), leader: r, term: r.group.GetTerm()}
}

// checkPrimaryCopy reports whether the primary site is known to hold the prefix, and remembers a positive result.
func (e *exposedLog) checkPrimaryCopy() bool {
	if r := e.leader; r != nil && r.leadership != nil && r.leadership.term == e.term &&
		r.group.GetSiteIndex(r.partition.topology.PrimarySite) >= e.index {
		e.leader = nil
	}
	return e.leader == nil
}

// StoreFloor persists the floor that the controller proposes to a secondary node, and calls done if it was new.
func (p *Partition) StoreFloor(proposed base.Snapshot, done func()) {
	p.snapshots.machine.StoreFloor(proposed, done)
}

// ConfirmFloor takes the epoch of a floor that a majority of the secondary nodes has stored.
func (p *Partition) ConfirmFloor(epoch base.Epoch) {
	if f := &p.snapshots.floor; epoch > f.confirmedEpoch {
		f.confirmedEpoch = epoch
		if p.isInSecondarySite() {
			p.snapshots.machine.StoreConfirmedEpoch(epoch)
		}
		p.finishFloorWaiters()
	}
}

// isBelowFloor reports whether the confirmed floor has every committed entry of epoch.
func (p *Partition) isBelowFloor(epoch base.Epoch) bool {
	return epoch < p.snapshots.floor.confirmedEpoch
}

func (p *Partition) isInSync() bool { return p.identity.StateID.GetMode() == base.ModeSync }

// isInBothSites reports whether the primary site holds exposed, and every promotion keeps it.
func (p *Partition) isInBothSites(exposed *exposedLog) bool {
	return p.isInSync() && !exposed.isSnapshot || exposed.checkPrimaryCopy() && p.isBelowFloor(exposed.epoch)
}

// isFloorStale reports whether a write that was appended timing.MaxFloorLag ago would still wait for the floor.
func (p *Partition) isFloorStale() bool {
	samples := p.snapshots.floor.recentEpochs
	return len(samples) == 0 || !p.isBelowFloor(samples[0].epoch)
}

// isFloorOverdue is isFloorStale for a node whose samples cover timing.MaxFloorLag, which those of a restarted one do not.
func (p *Partition) isFloorOverdue() bool {
	samples := p.snapshots.floor.recentEpochs
	return len(samples) > 0 && p.now.Sub(samples[0].startedAt) >= timing.MaxFloorLag && p.isFloorStale()
}

// chooseBothSitesRefusal returns a code that the client retries, unless the floor is overdue. A change of the leader or
// of the secondary voter ends before that.
func (p *Partition) chooseBothSitesRefusal() command.Code {
	if p.isFloorOverdue() {
		return command.CodeSecondaryUnavailable
	}
	return command.CodeNotServing
}

// checkBothSitesRequest returns the reason to refuse a request that requires both sites, or CodeOK. A refusal here,
// before the append, lets a write fail as not applied instead of with an unknown outcome.
func (r *replica) checkBothSitesRequest(request *command.Request) command.Code {
	switch p := r.partition; {
	case p.isInSync():
		return command.CodeOK
	case !r.group.IsTwoSiteRuleActive() && !r.hasCurrentRemoteVoter():
		return p.chooseBothSitesRefusal()
	case request.Command == nil && p.isBelowFloor(r.group.GetAppliedEpoch()):
		return command.CodeOK
	case p.isFloorStale():
		return p.chooseBothSitesRefusal()
	case p.snapshots.floor.waitingSize >= maxFloorWaitSize:
		return command.CodeOverloaded
	default:
		return command.CodeOK
	}
}

// waitForFloor takes w, and sends response once exposed is in both sites.
func (p *Partition) waitForFloor(w *waiter, response *command.Response, exposed exposedLog, pageSize int, isWrite bool) {
	f, size := &p.snapshots.floor, floorWaiterSize+pageSize
	f.waiters = append(f.waiters, floorWaiter{heldResponse{waiter: *w, response: *response}, exposed, size, isWrite})
	f.waitingSize += size
	w.responder = nil
}

// finishFloorWaiters sends the responses that need not wait any longer, and fails those that cannot.
func (p *Partition) finishFloorWaiters() {
	f, keptCount := &p.snapshots.floor, 0
	for index := range f.waiters {
		switch w := &f.waiters[index]; {
		case !p.isServing || w.response.Generation != p.identity.Generation: // A node acknowledges nothing from before a fence.
			p.respond(&w.waiter, p.makeResponse(command.CodeLeadershipLost))
		case w.isSnapshot && w.leaderSite != p.topology.PrimarySite: // The floor now describes the site of its leaders.
			p.respond(&w.waiter, p.makeResponse(p.chooseBothSitesRefusal()))
		case p.isInBothSites(&w.exposedLog):
			w.response.StateID = p.identity.StateID // Any ID that is read after the commit is valid (I3).
			if w.isWrite {
				p.traffic.RecordWrite(&w.response, p.now.Sub(w.acceptedAt))
			}
			p.respondWithState(&w.waiter, &w.response, w.epoch)
		case w.deadline <= p.now:
			p.respond(&w.waiter, p.makeResponse(command.CodeTimeout))
		case p.isFloorOverdue() && w.deadline.Sub(p.now) <= floorRefusalMargin:
			code := command.CodeSecondaryUnavailable
			if w.isWrite { // That code would deny the append. The retry gets it, and the call keeps its unknown outcome.
				code = command.CodeLeadershipLost
			}
			p.respond(&w.waiter, p.makeResponse(code))
		default:
			f.waiters[keptCount] = *w
			keptCount++
			continue
		}
		f.waitingSize -= f.waiters[index].size
	}
	if f.waiters = slices.Delete(f.waiters, keptCount, len(f.waiters)); keptCount == 0 {
		f.waiters = nil
	}
}

// runFloorTick samples the node's epoch, and finishes the responses that have timed out or that a return to sync covers.
func (p *Partition) runFloorTick() {
	f, current := &p.snapshots.floor, p.snapshots.machine.GetEpoch()
	if count := len(f.recentEpochs); count == 0 || f.recentEpochs[count-1].epoch != current {
		f.recentEpochs = append(f.recentEpochs, epochSample{current, p.now})
	}
	for len(f.recentEpochs) > 1 && p.now.Sub(f.recentEpochs[1].startedAt) >= timing.MaxFloorLag {
		f.recentEpochs = f.recentEpochs[1:]
	}
	p.finishFloorWaiters()
}
