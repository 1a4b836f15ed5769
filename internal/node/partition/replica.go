package partition

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/node/jobdriver"
	"github.com/puvela/twinkv/internal/node/logcomparison"
	"github.com/puvela/twinkv/internal/node/repair"
	"github.com/puvela/twinkv/internal/protocol/epoch"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// replica is one member of one shard's Raft group. It implements raft.Host.
type replica struct {
	partition *Partition
	// leadership is nil unless the replica leads.
	leadership *leadership
	// comparison is set from a restart or the creation until the replica has seen a leader commit.
	comparison *logcomparison.Comparison
	// damage is nil unless the applied state has unreadable records.
	damage *repair.Damage
	// logOnly is nil unless the replica has been log-only.
	logOnly *logOnlyState
	// detached is nil unless the replica has left its group.
	detached *detachedState
	// config is the latest configuration when the replica was last flushed.
	config *raft.Config
	// siteCheckedConfig is the last result of correctSites.
	siteCheckedConfig *raft.Config
	// timerAt is when a replica that does not lead next campaigns, and inquiryAt when it asks about its removal.
	inquiryAt     env.Instant
	timerAt       env.Instant
	recoveryClock recoverytoken.ShardClock
	// trimmedIndex is the index through which the archive has been trimmed.
	trimmedIndex base.LogIndex
	// unappliedSteps is in log order, and may start with applied ones.
	unappliedSteps []stepRun
	// lastJobIndex is that of the last job command that has entered the apply queue.
	lastJobIndex base.LogIndex
	// lastRemovalIndex is that of the last entry with kv.NeedsHistory that has entered the apply queue.
	lastRemovalIndex base.LogIndex
	// queuedMarkers are the pinning markers that have entered the apply queue, one for each promotion.
	queuedMarkers []raft.Entry
	installState  jobdriver.InstallState
	shard         base.ShardID
	// attemptCount sets the backoff between campaigns. It is zero while none is scheduled.
	attemptCount uint8
	// isDirty, hasSlowRetry and isWatched say whether the replica is on that list.
	isDirty      bool
	hasSlowRetry bool
	isWatched    bool
	// needsVisit is set if the next flush follows an input other than a read or its confirmation.
	needsVisit bool
	// isInstalling is set while an image replaces the applied state. The group then receives no message,
	// except those of its current leader if appendsDuringInstall is set.
	isInstalling, appendsDuringInstall bool
	// isRemoved is set once the removal is logged. The replica stays in the table until its state is deleted.
	isRemoved bool
	// hasConflict is set if a leader lacked one of the replica's committed entries.
	hasConflict bool
	// hasQueuedSteps is set once an entry with the steps of a transaction has entered the apply queue.
	hasQueuedSteps bool
	// hasPostponedInput keeps the remaining inputs of a parallel step behind one that must be handled serially.
	hasPostponedInput bool
	// group is embedded by value, which saves a cache miss for each input.
	group  raft.Group
	epochs epoch.Replica
}

// GetStateID implements raft.Host.
func (r *replica) GetStateID() base.StateID { return r.partition.identity.StateID }

// IsReachable implements raft.Host.
func (r *replica) IsReachable(id base.ReplicaID) bool { return r.partition.isReachable(id.GetStore()) }

// SendMessage implements raft.Host.
func (r *replica) SendMessage(message *raft.Message) {
	if !r.partition.isServing || r.hasConflict || r.detached != nil || r.holdConfigEntry(message) {
		return
	}
	r.nameMembers(message)
	u := r.getUrgency(message)
	if message.Type == raft.MessageRead && u == urgencyLazy {
		if r.hasOnlyRecentReads() {
			return // escalateOverdueReads asks this voter if the nearer one does not answer.
		}
		u = urgencyNow
	}
	r.partition.sendShardMessage(r.shard, message, u)
	if u == urgencyRound {
		r.scheduleHedge(message)
	}
}

// hasReachableVoter reports whether site has a reachable voter other than this replica.
func (r *replica) hasReachableVoter(config *raft.Config, site base.SiteID) bool {
	for i := range config.Members {
		member := &config.Members[i]
		if member.Voter && member.Site == site && member.ID != r.group.GetID() && r.IsReachable(member.ID) {
			return true
		}
	}
	return false
}

// SendMessageAfterSync implements raft.Host.
func (r *replica) SendMessageAfterSync(message *raft.Message) {
	p, s := r.partition, r.getStripe()
	u := makeUrgency(s.isLazyInput)
	if message.To == message.From && message.Type == raft.MessageAppendResponse {
		u = urgencyRound
	}
	synced := SyncedMessage{sender: r, message: *message, shard: r.shard, isLazy: s.isLazyInput}
	if s.output != nil {
		s.records.AppendWaiter(synced)
		s.output.syncUrgency = min(s.output.syncUrgency, u)
		return
	}
	p.log.AddWaiter(synced, p.getDeadline(u))
}

// SaveHardState implements raft.Host.
func (r *replica) SaveHardState(state raft.HardState) {
	r.invalidateRounds()
	r.getStripe().records.SaveHardState(r.shard, r.group.GetID(), state)
}

// SaveEntries implements raft.Host.
func (r *replica) SaveEntries(previous raft.EntryID, entries []raft.Entry) {
	if r.group.GetRole() != raft.RoleLeader { // acceptWrite has recorded those of a leader.
		r.recordArrival(findFirstCommandEpoch(entries))
	}
	r.observeSteps(previous.Index, entries)
	r.getStripe().records.SaveEntries(r.shard, previous, entries)
}

// RequestCatchUp implements raft.Host.
func (r *replica) RequestCatchUp() { r.partition.catchUp.Start(r.shard) }

// canStepDuringInstall reports whether message is replication by the current leader, which changes neither the term nor
// the role. A conflict would cancel the install, so it is detected only afterwards.
func (r *replica) canStepDuringInstall(message *raft.Message) bool {
	switch message.Type {
	case raft.MessageAppend, raft.MessageCommit, raft.MessageRead:
		isFromLeader := message.From == r.group.GetLeader() && message.Term == r.group.GetTerm()
		return r.appendsDuringInstall && isFromLeader && r.group.FindCommittedConflict(message) == 0
	default:
		return false
	}
}

// step delivers a Raft message.
func (r *replica) step(message *raft.Message) {
	r.correctSites()
	if r.isInstalling && !r.canStepDuringInstall(message) || !r.partition.isServing || !r.checkMessage(message) {
		return
	}
	term, wasLogOnly := r.group.GetTerm(), r.group.IsLogOnly()
	if message.Type == raft.MessagePreVote {
		r.observePreVote(message.From)
	}
	r.group.RaiseEpoch(r.partition.epochs.GetEpoch())
	r.group.Step(message)
	r.finishComparison()
	if r.group.IsLogOnly() != wasLogOnly {
		r.partition.runSerially(r.shard, r.invalidateNeighbors)
	}
	if r.group.GetTerm() != term {
		r.postponeCampaign()
	} else if message.Type == raft.MessagePreVote {
		r.preemptCampaign(message)
	}
	r.updateLeadership()
	switch {
	case message.Type == raft.MessageReadResponse:
		r.scheduleFlush()
	case message.Type == raft.MessageAppendResponse && !message.Reject:
		r.markWriteProgress()
	default:
		r.markDirty()
	}
}

// markDirty schedules flush and, for a leader, a visit at the next tick.
func (r *replica) markDirty() {
	r.needsVisit = true
	r.scheduleFlush()
}

// scheduleFlush schedules flush for this iteration of the loop.
func (r *replica) scheduleFlush() {
	if !r.isDirty {
		r.isDirty = true
		s := r.getStripe()
		s.dirty = append(s.dirty, r)
	}
}

// flush turns the changes of the Raft group into output.
func (r *replica) flush() {
	r.group.Flush()
	r.updateLeadership()
	if config := r.group.GetConfig(); config != r.config {
		r.config = config
		r.invalidateNeighbors()
		r.invalidateRounds()
		r.addToWatchList()
	}
	if !r.isInstalling && r.canApply() {
		previous := r.group.GetAppliedMeta()
		r.applyCommittedEntries(r.group.GetCommitIndex())
		r.saveCommittedMembers(&previous)
		r.compactLog()
	}
	if r.leadership != nil {
		r.epochs.ObserveChange()
		r.updateCountdown()
		r.advanceReads()
		if r.group.IsLogOnly() {
			r.partition.runSerially(r.shard, r.startHandover)
		}
		if r.needsVisit {
			r.needsVisit = r.isDirty // This flush may have scheduled another one.
			r.addToWatchList()
		}
	} else if !r.hasReachableLeader() {
		r.addToWatchList()
	}
}

// updateLeadership creates or ends the leadership state when the Raft role has changed.
func (r *replica) updateLeadership() {
	r.recoveryClock.ObserveTerm(r.group.GetTerm(), r.partition.now)
	isLeader := r.group.GetRole() == raft.RoleLeader
	if r.leadership != nil && (!isLeader || r.leadership.term != r.group.GetTerm()) {
		r.endLeadership(command.CodeNotLeader)
	}
	if isLeader && r.leadership == nil {
		r.partition.assertSerial()
		r.leadership = &leadership{term: r.group.GetTerm(), startedAt: r.partition.now, retriedAt: r.partition.now}
		r.timerAt, r.attemptCount = 0, 0
		r.markTermUnconfirmed()
		r.partition.leaderCount++
		r.setLed(true)
		r.resumeJobs()
		r.resumeRemoval()
		r.resumeTransactions()
		r.invalidateRounds()
		r.partition.epochs.RaiseEpoch(r.group.GetEpoch())
		r.invalidateNeighbors()
	}
}

func (r *replica) hasReachableLeader() bool {
	leader := r.group.GetLeader()
	return leader != 0 && r.IsReachable(leader)
}

// getMembers returns the members of the latest configuration. An empty replica has none.
func (r *replica) getMembers() []raft.Member { return r.group.GetConfig().Members }
