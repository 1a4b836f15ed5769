package partition

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/node/shardstatus"
	"github.com/puvela/twinkv/internal/protocol/membership"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// setStatus keeps the node's counters equal to the sum over its leaders, so a report reads no shard.
func (r *replica) setStatus(status shardstatus.Status, value bool) {
	if r.leadership.status.Has(status) == value {
		return
	}
	r.leadership.status ^= 1 << status
	r.partition.runSerially(r.shard, func() {
		r.partition.statuses.CountChange(status, value)
		if status == shardstatus.SingleDisk {
			r.partition.updateSingleDiskAlarm()
		}
	})
}

// updateStatus reports whether the shard waits for the other site. Such a shard stays on the watch list,
// which is where a mode switch finds it.
func (r *replica) updateStatus() (isWaiting bool) {
	l, now := r.leadership, r.partition.now
	hasQuorum, commit, majority := r.group.HasReachableQuorum(), r.group.GetCommitIndex(), r.group.GetMajorityIndex()
	l.commitSampler.sampleCommit(now, commit)
	// Entries of earlier terms commit only together with one of this term.
	term, _ := r.group.GetEntryTerm(majority)
	isWaiting = majority > commit && term == l.term
	if !isWaiting {
		l.waitingIndex = 0
	} else if commit >= l.waitingIndex {
		l.waitingIndex, l.waitingSince = majority, now
	}
	isServing := hasQuorum && r.group.HasCommittedInTerm() && !r.group.IsLogOnly() && !r.leadership.removal.IsLocked()
	r.setStatus(shardstatus.Serving, isServing)
	r.setStatus(shardstatus.UnderReplicated, isServing && r.isUnderReplicated())
	isUnprotected := isServing && !r.isProtected()
	if !isUnprotected && l.status.Has(shardstatus.Unprotected) { // The next plan may be late, and a report must show what protects the shard.
		r.setStatus(shardstatus.ThirdVoter, membership.HasThirdVoter(r.buildView()))
	}
	r.setStatus(shardstatus.Unprotected, isUnprotected)
	r.setStatus(shardstatus.SingleDisk, l.status.Has(shardstatus.Unprotected) && r.commitsAlone())
	r.setStatus(shardstatus.Unconfirmed, isServing && !r.reachesCopyInEachSite())
	r.setStatus(shardstatus.Blocked, hasQuorum && isWaiting && r.isBlocked(now.Sub(l.waitingSince)))
	r.setStatus(shardstatus.Lagging, r.explainLag() != "")
	r.setStatus(shardstatus.Pulled, r.GetStateID().GetMode() != base.ModeSync && r.hasPullingRemoteMember())
	backlogSize, isOverdue := r.measureLinkBacklog()
	r.setStatus(shardstatus.Backlogged, isOverdue)
	lag := shardstatus.Lag{BacklogSize: backlogSize, IsLagging: l.status.Has(shardstatus.Lagging)}
	if isServing { // Otherwise a successor reports the lag, or the shard is unavailable and its lag unknown.
		lag.EntryCount = r.getLagEntryCount()
	}
	r.setLag(lag)
	return isWaiting
}

// minConnectionBytesPerSecond is the share of a saturated link that one connection is assumed to get.
const minConnectionBytesPerSecond = 32 << 10

func (remote *peer) observeFrameSize(now env.Instant, size int) {
	if size >= remote.getLargestFrameSize(now) {
		remote.largestFrameSize = size
	}
	if size >= remote.largestFrameSize/2 {
		remote.largestFrameAt = now
	}
}

func (remote *peer) getLargestFrameSize(now env.Instant) int {
	if now.Sub(remote.largestFrameAt) > timing.CongestedAfter {
		return 0
	}
	return remote.largestFrameSize
}

// computeSilenceTimeout allows for a large entry, or a backlog of small ones: the peer acknowledges nothing while one
// frame is crossing the link.
func (remote *peer) computeSilenceTimeout(now env.Instant) time.Duration {
	return timing.BlockedAfter + time.Duration(remote.getLargestFrameSize(now))*time.Second/minConnectionBytesPerSecond
}

func (r *replica) isBlocked(wait time.Duration) bool {
	p := r.partition
	if wait < timing.FirstCommitTimeout && r.isIdleBeforeFirstCommit() {
		return false
	}
	if wait >= timing.CongestedAfter {
		return true
	}
	return wait >= timing.BlockedAfter && !slices.ContainsFunc(r.getMembers(), func(member raft.Member) bool {
		remote := p.findPeer(member.ID.GetNode())
		return r.group.CountsForSite(&member) && member.Site != p.options.Self.Site && r.isCurrent(member.ID) &&
			remote != nil && p.now.Sub(remote.acknowledgedAt) < remote.computeSilenceTimeout(p.now)
	})
}

// measureBlockedWait returns the longest time that a blocked shard has waited for the other site, or zero.
func (p *Partition) measureBlockedWait() (wait time.Duration) {
	if p.statuses.GetCount(shardstatus.Blocked) == 0 {
		return 0
	}
	for _, r := range p.serial.watched {
		if r.leadership != nil && r.leadership.status.Has(shardstatus.Blocked) {
			wait = max(wait, p.now.Sub(r.leadership.waitingSince))
		}
	}
	return wait
}

// isIdleBeforeFirstCommit reports whether no client waits for a new shard, and it reaches a voter in the other site. The
// first elections of all shards share the link, so the wait for its first entry is no sign of a fault.
func (r *replica) isIdleBeforeFirstCommit() bool {
	l := r.leadership
	requestCount := len(l.writes) + len(l.unconfirmedReads) + len(l.unstartedReads)
	return r.group.GetCommitIndex() == bootstrapIndex && requestCount == 0 && r.sendsToRemoteVoter()
}

// explainLag returns why the shard is not current in both sites, or an empty string.
func (r *replica) explainLag() string {
	stateID := r.partition.identity.StateID
	isRecovering := stateID.GetMode() == base.ModeSyncRecover && r.leadership.recoveredStateID != stateID
	if r.hasCurrentRemoteVoter() {
		if markerID, _ := r.group.GetMarker(); isRecovering && markerID == stateID {
			return "the recovery marker is not on every reachable replica"
		} else if isRecovering {
			return "the recovery marker is not appended yet"
		} else if !r.hasIntactMember(r.partition.options.Self.Site.GetOther(), r.isCurrent) {
			return "the voter in the other site is damaged"
		}
		return ""
	}
	reason := "the shard has no voter in the other site"
	for _, member := range r.getMembers() {
		if !member.Voter || member.LogOnly || member.Site == r.partition.options.Self.Site {
			continue
		}
		progress, _ := r.group.GetProgress(member.ID)
		switch {
		case r.isReplaced(member.ID):
			return "the voter in the other site has lost its disk"
		case r.IsReachable(member.ID) && progress.State == raft.ProgressCatchUp:
			return "the voter in the other site is catching up"
		case !isRecovering && progress.Match >= r.group.GetCommitIndex():
			return ""
		case r.IsReachable(member.ID):
			return "the voter in the other site has not acknowledged"
		}
		reason = "the voter in the other site is unreachable"
	}
	return reason
}
