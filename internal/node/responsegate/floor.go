package responsegate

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
	// feedEpoch is at most the highest confirmed floor. It does not advance during a switchover.
	feedEpoch base.Epoch
	// confirmedInState is the highest state ID of a directive with a floor.
	confirmedInState base.StateID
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

// floorWaiter is a response that waits until both sites hold its ExposedLog.
type floorWaiter struct {
	heldResponse
	ExposedLog
	size    int
	isWrite bool
}

// ExposedLog is the committed prefix of a log that a response reflects.
type ExposedLog struct {
	// No entry of the prefix is above Epoch or Index.
	Epoch base.Epoch
	Index base.LogIndex
	// Leader has produced the response in Term. It is nil once the primary site is known to hold Index.
	Leader Leader
	Term   base.Term
	// PrimarySite was the primary site before any check of its copy. Once that changes, the floor describes the checked site.
	PrimarySite base.SiteID
	// isSnapshot is set for the logs of a new snapshot, whose entries can be uncommitted, and commit in a later state.
	isSnapshot bool
}

// Leader is the replica that has produced a response.
type Leader interface {
	// HasPrimaryCopy reports whether the replica still leads in term, and knows that the primary site holds index.
	HasPrimaryCopy(term base.Term, index base.LogIndex) bool
}

// MakeExposedSnapshot returns the logs of a new snapshot whose leaders are in leaderSite.
func MakeExposedSnapshot(snapshot base.Snapshot, leaderSite base.SiteID) ExposedLog {
	return ExposedLog{Epoch: snapshot.Epoch - 1, PrimarySite: leaderSite, isSnapshot: true}
}

// CheckPrimaryCopy reports whether the primary site is known to hold the prefix, and remembers a positive result.
func (e *ExposedLog) CheckPrimaryCopy() bool {
	if e.Leader != nil && e.Leader.HasPrimaryCopy(e.Term, e.Index) {
		e.Leader = nil
	}
	return e.Leader == nil
}

// GetConfirmedEpoch returns the highest epoch of ConfirmFloor in this generation, or zero.
func (g *Gate) GetConfirmedEpoch() base.Epoch { return g.floor.confirmedEpoch }

// RaiseFeedFloor takes the epoch up to which the default change feed may deliver, or zero.
func (g *Gate) RaiseFeedFloor(epoch base.Epoch) { g.floor.feedEpoch = max(g.floor.feedEpoch, epoch) }

// GetFeedFloor returns the highest epoch of RaiseFeedFloor in this generation, or zero.
func (g *Gate) GetFeedFloor() base.Epoch { return g.floor.feedEpoch }

// IsFloorQueueFull reports whether the caller must refuse the requests that could wait for the floor.
func (g *Gate) IsFloorQueueFull() bool { return g.floor.waitingSize >= maxFloorWaitSize }

// ConfirmFloor takes the epoch of a floor that a majority of the secondary nodes has stored, or zero, from a directive of stateID.
func (g *Gate) ConfirmFloor(stateID base.StateID, epoch base.Epoch) {
	if epoch != 0 {
		g.floor.confirmedInState = max(g.floor.confirmedInState, stateID)
	}
	if f := &g.floor; epoch > f.confirmedEpoch {
		f.confirmedEpoch = epoch
		if g.host.IsInSecondarySite() {
			g.epochs.StoreConfirmedEpoch(epoch)
		}
		g.finishFloorWaiters()
	}
}

// IsPrimarySiteConfirmed reports whether the node has missed no switchover before its state. A node that has can learn a later
// state from its peers, but gets no floor. Otherwise its check of a primary copy must not be combined with another node's floor.
func (g *Gate) IsPrimarySiteConfirmed() bool { return g.floor.confirmedInState >= g.stateID }

// IsBelowFloor reports whether the confirmed floor has every committed entry of epoch.
func (g *Gate) IsBelowFloor(epoch base.Epoch) bool {
	return epoch < g.floor.confirmedEpoch
}

// IsInBothSites reports whether the primary site holds exposed, and every promotion keeps it.
func (g *Gate) IsInBothSites(exposed *ExposedLog) bool {
	return g.isInSync() && !exposed.isSnapshot || !g.hasOtherPrimarySite(exposed) && exposed.CheckPrimaryCopy() && g.IsBelowFloor(exposed.Epoch)
}

func (g *Gate) hasOtherPrimarySite(exposed *ExposedLog) bool {
	return exposed.PrimarySite != g.host.GetPrimarySite()
}

// IsFloorStale reports whether a write that was appended timing.MaxFloorLag ago would still wait for the floor.
func (g *Gate) IsFloorStale() bool {
	samples := g.floor.recentEpochs
	return len(samples) == 0 || !g.IsBelowFloor(samples[0].epoch)
}

// isFloorOverdue is IsFloorStale for a node whose samples cover timing.MaxFloorLag, which those of a restarted one do not.
func (g *Gate) isFloorOverdue() bool {
	samples := g.floor.recentEpochs
	return len(samples) > 0 && g.host.GetInstant().Sub(samples[0].startedAt) >= timing.MaxFloorLag && g.IsFloorStale()
}

// ChooseBothSitesRefusal returns a code that the client retries, unless the floor is overdue. A change of the leader or
// of the secondary voter ends before that.
func (g *Gate) ChooseBothSitesRefusal() command.Code {
	if g.isFloorOverdue() {
		return command.CodeSecondaryUnavailable
	}
	return command.CodeNotServing
}

// WaitForFloor takes w, and sends response once exposed is in both sites.
func (g *Gate) WaitForFloor(w *Waiter, response *command.Response, exposed ExposedLog, pageSize int, isWrite bool) {
	f, size := &g.floor, floorWaiterSize+pageSize
	f.waiters = append(f.waiters, floorWaiter{heldResponse{Waiter: *w, response: *response}, exposed, size, isWrite})
	f.waitingSize += size
	w.Responder = nil
}

// finishFloorWaiters sends the responses that need not wait any longer, and fails those that cannot.
func (g *Gate) finishFloorWaiters() {
	f, now, keptCount := &g.floor, g.host.GetInstant(), 0
	for index := range f.waiters {
		switch w := &f.waiters[index]; {
		case g.isFenced(&w.response):
			g.sendFailure(&w.Waiter, command.CodeLeadershipLost)
		case g.IsInBothSites(&w.ExposedLog):
			w.response.StateID = g.stateID // Any ID that is read after the commit is valid (I3).
			if w.isWrite {
				g.host.RecordWrite(&w.response, now.Sub(w.AcceptedAt))
			}
			g.SendResponse(&w.Waiter, &w.response, w.Epoch)
		case g.hasOtherPrimarySite(&w.ExposedLog) && w.isWrite:
			g.sendFailure(&w.Waiter, command.CodeLeadershipLost)
		case g.hasOtherPrimarySite(&w.ExposedLog):
			g.sendFailure(&w.Waiter, g.ChooseBothSitesRefusal())
		case w.Deadline <= now:
			g.sendFailure(&w.Waiter, command.CodeTimeout)
		case g.isFloorOverdue() && w.Deadline.Sub(now) <= floorRefusalMargin:
			code := command.CodeSecondaryUnavailable
			if w.isWrite { // That code would deny the append. The retry gets it, and the call keeps its unknown outcome.
				code = command.CodeLeadershipLost
			}
			g.sendFailure(&w.Waiter, code)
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

// sampleEpoch adds the node's current epoch to recentEpochs.
func (f *floorState) sampleEpoch(now env.Instant, current base.Epoch) {
	if count := len(f.recentEpochs); count == 0 || f.recentEpochs[count-1].epoch != current {
		f.recentEpochs = append(f.recentEpochs, epochSample{current, now})
	}
	for len(f.recentEpochs) > 1 && now.Sub(f.recentEpochs[1].startedAt) >= timing.MaxFloorLag {
		f.recentEpochs = f.recentEpochs[1:]
	}
}
