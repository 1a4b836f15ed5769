package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/node/repair"
	"github.com/puvela/twinkv/internal/protocol/membership"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// A log-only replica starts an optional copy only while 1/copyFreeSpaceDivisor of the disk is free. If its log has a gap,
// 1/gapCopyFreeSpaceDivisor suffices.
const (
	copyFreeSpaceDivisor    = 3
	gapCopyFreeSpaceDivisor = 8
)

// logOnlyState is the state of a replica that joined as a log-only member. It copies the data as a damaged replica
// does: it keeps voting, stops applying, and pulls an image that is at least as new as its applied index.
type logOnlyState struct {
	// firstSeenAt is the replica's first visit in this process.
	firstSeenAt env.Instant
	// reportAt is when a replica that has finished its copy next tells the leader.
	reportAt  env.Instant
	isCopying bool
}

func (r *replica) isCopying() bool {
	return r.logOnly != nil && r.logOnly.isCopying && r.group.IsLogOnly()
}

// visitLogOnly runs the timers of a follower that is log-only, or configured as such, and reports whether it is one.
func (r *replica) visitLogOnly() bool {
	p, self := r.partition, r.group.GetConfig().FindMember(r.group.GetID())
	if self == nil || !self.LogOnly && !r.group.IsLogOnly() {
		return false
	}
	if r.logOnly == nil {
		r.logOnly = &logOnlyState{firstSeenAt: p.now}
	}
	switch {
	case !r.group.IsLogOnly():
		if p.now >= r.logOnly.reportAt { // An idle shard has no other acknowledgment.
			r.logOnly.reportAt = p.now.Add(timing.InquiryInterval)
			r.group.FinishCatchUp()
		}
	case !r.logOnly.isCopying && len(p.copying) < repair.MaxCopyCount && r.needsData(self) && r.canCopy():
		r.logOnly.isCopying = true
		p.copying = append(p.copying, r)
	}
	return true
}

// needsData reports whether the log-only replica, which is the member self, should become an ordinary one.
func (r *replica) needsData(self *raft.Member) bool {
	p := r.partition
	// Without a leader, the replica may have been removed. With data, it could then be no second voter of a forced recovery.
	if !self.LogOnly || r.isAssigned() && r.hasReachableLeader() {
		return true
	}
	if !self.Voter || !r.hasSpaceForCopy() {
		return false
	}
	if self.Site == p.topology.PrimarySite && !r.hasIntactMember(self.Site, r.IsReachable) {
		return true
	}
	// No forced recovery can use a log that does not connect to the other site's, so that replica does not wait.
	if p.now.Sub(r.logOnly.firstSeenAt) < p.settings.RepairAfter && !r.group.LacksOutageEntries() {
		return false
	}
	// The controller replaces a missing node. A missing site has no replacement, and leaves only two copies.
	return !r.hasReachableVoter(r.group.GetConfig(), self.Site.GetOther())
}

// hasSpaceForCopy keeps a reserve above space.LevelLow after a gap, because that level frees the logs of other third voters.
func (r *replica) hasSpaceForCopy() bool {
	usage := r.partition.space.GetUsage()
	return usage.FreeSize >= usage.TotalSize/copyFreeSpaceDivisor ||
		usage.FreeSize >= usage.TotalSize/gapCopyFreeSpaceDivisor && usage.GetSurplusSize() >= usage.ReserveSize && r.group.LacksOutageEntries()
}

// advanceCopies runs at every tick. A replica without a source applies again, so that its log stays bounded.
func (p *Partition) advanceCopies() {
	for _, r := range p.copying {
		if !r.isRemoved && r.group.IsLogOnly() && r.canCopy() {
			p.catchUp.Start(r.shard)
		} else {
			r.logOnly.isCopying = false
			r.markDirty()
		}
	}
	p.copying = slices.DeleteFunc(p.copying, func(r *replica) bool { return !r.logOnly.isCopying })
}

// getFirstKeptIndex returns the first entry that the replica can send, from its archive or from memory.
func (r *replica) getFirstKeptIndex() base.LogIndex {
	first := r.group.GetFirstIndex()
	if r.damage != nil {
		return first
	}
	if state, _ := r.partition.store.GetShardState(r.shard); state.ArchiveFirst != 0 && state.ArchiveLast+1 >= first {
		return state.ArchiveFirst
	}
	return first
}

// startHandover lets a log-only leader, which serves no request, transfer its leadership without waiting for a tick.
func (r *replica) startHandover() {
	if r.leadership == nil || r.group.GetTransferTarget() != 0 || !r.partition.isServing {
		return
	}
	view := r.buildView()
	if step := membership.PlanStep(view); step.TransferTo != 0 && areReachableVotersCurrent(view) && r.reserveStep(&step, view) {
		r.executeStep(&step)
	}
}

// areReachableVotersCurrent keeps the order of the acknowledgments from choosing the successor.
func areReachableVotersCurrent(view *membership.View) bool {
	return !slices.ContainsFunc(view.Members, func(m membership.Member) bool {
		return m.Voter && m.Health.Has(membership.Reachable) && !m.IsCurrent
	})
}
