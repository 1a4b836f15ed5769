package partition

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/node/feedserver"
	"github.com/puvela/twinkv/internal/node/inheritedwrites"
	"github.com/puvela/twinkv/internal/node/responsegate"
	"github.com/puvela/twinkv/internal/node/shardstatus"
	"github.com/puvela/twinkv/internal/node/snapshotserver"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

type pendingWrite struct {
	responsegate.Waiter
	index            base.LogIndex
	size             int
	requireBothSites bool
	// exemptSize is size if sendsToRemoteVoter was false at the acceptance, and otherwise zero.
	exemptSize int
	// isSuspended is set while the write waits for a lock. AcceptedAt is that of its last resumption, lockedDuration after its arrival.
	lockedDuration time.Duration
	isSuspended    bool
	// data is that of the entry without its stamp. It is appended again if it meets a lock.
	data []byte
	// hasSteps is set for an entry of the shard's transactionLeadership, which has no responder and is no load.
	hasSteps bool
	// needsConfirmation is set for the command.ReplayOnly of a multi-tag transaction, until the coordinator has its result.
	needsConfirmation bool
	// result is set once the entry is applied.
	result command.Result
}

// requestQueues hold a leader's accepted requests, each in the order of acceptance.
type requestQueues struct {
	// writes are not applied yet. A write that times out stays, because its entry still occupies memory.
	writes []pendingWrite
	// A new read is in both of these queues, which it leaves with its confirmation and the start of its lookup.
	unconfirmedReads, unstartedReads []*pendingRead
	// inheritedWrites caches the result of getInheritedWrites.
	inheritedWrites *inheritedwrites.Set
	// costlyReads wait for their turn in the readQueue, which also ends them.
	costlyReads []*pendingRead
	// isAwaitingApply is set while unstartedReads wait for a barrier in the apply queue.
	isAwaitingApply bool
	// largeValueReader is the latest connection to get a value of largePageSize bytes, until it gets a smaller one.
	largeValueReader command.Responder
	// heldWriteDeadline ends the heldWriteInterval, or is zero.
	heldWriteDeadline env.Instant
}

// SubmitRequests starts client requests. The node keeps no reference to the slice.
func (p *Partition) SubmitRequests(requests ...command.Request) {
	p.readProposalClocks()
	handler := inputHandler[command.Request]{
		getShard:   func(request *command.Request) base.ShardID { return request.Shard },
		getData:    func(request *command.Request) []byte { return request.Command },
		isParallel: (*replica).canStartInParallel,
		handle:     (*Partition).startRequest,
	}
	count := p.countAdmissibleWrites(requests)
	handleInputs(p, requests[:count], handler)
	handleSerially(p, requests[count:], handler)
}

// countAdmissibleWrites returns the length of the prefix of requests that has only writes, and that the limiter accepts.
func (p *Partition) countAdmissibleWrites(requests []command.Request) (count int) {
	for size := 0; count < len(requests) && requests[count].Command != nil && p.load.HasRoomAfter(count, size); count++ {
		size += len(requests[count].Command)
	}
	return count
}

func (p *Partition) startRequest(request *command.Request) {
	timeout := p.settings.MaxWriteStall
	if request.Timeout > 0 {
		timeout = min(timeout, request.Timeout)
	}
	// Deadlines are checked once per tick, so the last ticks of the window are given up.
	timeout = min(timeout, p.settings.MaxWriteStall-timing.DeadlineMargin)
	w := responsegate.Waiter{Responder: request.Responder, Tag: request.Tag, AcceptedAt: p.now, Deadline: p.now.Add(timeout)}
	if feedserver.IsFeedRequest(request) {
		p.feed.StartRequest(w, &request.Query)
		return
	}
	r := p.findReplica(request.Shard)
	if snapshotserver.IsSnapshotRequest(request) {
		if code := p.snapshots.StartRequest(w, request); code != command.CodeOK {
			w.SendResponse(p.makeFailure(r, code))
		}
		return
	}
	if r != nil && r.refuseEarlierCall(w, request) {
		return
	}
	code := p.checkRequest(r, request)
	if code == command.CodeOK && request.RequireBothSites {
		code = r.checkBothSitesRequest(request)
	}
	switch {
	case code != command.CodeOK:
	case request.Command == nil:
		code = r.acceptRead(w, request)
	case request.IsMultiTag:
		code = r.acceptTransaction(w, request)
	default:
		code = r.acceptWrite(w, request)
	}
	if code != command.CodeOK {
		p.refuseRequest(request.Shard, w, code)
	}
}

func (p *Partition) refuseRequest(shard base.ShardID, w responsegate.Waiter, code command.Code) {
	p.runSerially(shard, func() {
		r := p.findReplica(shard)
		response := p.makeFailure(r, code)
		if code == command.CodeNotServing && response.Leader == 0 && p.checkLeader(r) == command.CodeOK && r.leadership.removal.IsLocked() {
			response.Leader = p.options.Self.ID
		}
		w.SendResponse(response)
	})
}

// checkLeader returns the reason why r, which may be nil, serves no request, or CodeOK.
func (p *Partition) checkLeader(r *replica) command.Code {
	switch {
	case !p.isServing:
		return command.CodeNotServing
	case r == nil || r.leadership == nil:
		return command.CodeNotLeader
	case !r.canApply(), r.group.IsLogOnly():
		return command.CodeNotLeader // It hands over as soon as an intact voter is current.
	case !r.group.HasReachableQuorum():
		return command.CodeNoMajority
	case p.servingDeadline != 0 && p.now > p.servingDeadline, r.awaitsEchoAfterPause():
		return command.CodeNotServing
	default:
		return command.CodeOK
	}
}

// checkAppend returns the reason why a leader that serves reads must append no command, or CodeOK.
func (r *replica) checkAppend() command.Code {
	switch {
	case r.lacksLeaseToAppend():
		return command.CodeNotLeader
	case r.group.GetConfig().NeedsPartner(), !r.hasRecentEchoes(), r.awaitsSecondVoter():
		return command.CodeNoMajority
	default:
		return command.CodeOK
	}
}

// checkRequest returns the reason to refuse a request, or CodeOK.
func (p *Partition) checkRequest(r *replica, request *command.Request) command.Code {
	switch code := p.checkLeader(r); {
	case code != command.CodeOK:
		return code
	case request.ReappliedParts != nil && p.topology == nil:
		return command.CodeNotServing
	case (request.IsMultiTag || request.HasManyAdditions) && (p.topology == nil || p.topology.ClusterVersion < version.V5):
		return command.CodeInvalid
	case r.leadership.removal.IsLocked():
		return command.CodeNotServing
	case r.areWritesHeld() && command.IsClientCommand(request.Command):
		return command.CodeWritesHeld
	case r.leadership.jobs.RefusesRequest(request):
		return command.CodeNotServing
	case request.Command == nil && p.reads.shouldRefuse(p.now):
		return command.CodeOverloaded
	case request.Command != nil && (p.load.ShouldRefuse(p.now) || p.isBackpressured()):
		return command.CodeOverloaded
	case request.Command == nil:
		return command.CodeOK
	}
	switch code := r.checkAppend(); {
	case code != command.CodeOK:
		return code
	case p.topology == nil && command.NeedsStamp(request.Command):
		return command.CodeNotServing
	case r.lacksSpaceFor(request.Command):
		if p.isStallAnnounced {
			return command.CodeNotServing // Another replica is about to lead.
		}
		return command.CodeDiskFull
	case r.hasOverdueEntry():
		return command.CodeSecondaryUnavailable
	case r.leadership.transactions != nil && r.leadership.transactions.RefusesCommand(request.Command, request.IsMultiTag):
		return command.CodeKeyOverloaded
	default:
		return command.CodeOK
	}
}

// hasOverdueEntry reports whether the shard has been blocked for the whole window. It must then not use up the node's memory.
func (r *replica) hasOverdueEntry() bool {
	p, writes := r.partition, r.leadership.writes
	return len(writes) > 0 && p.now.Sub(writes[0].AcceptedAt) > p.settings.MaxWriteStall
}

// proposeCommand must follow readProposalClocks.
func (r *replica) proposeCommand(data []byte) (base.LogIndex, error) {
	if command.NeedsStamp(data) {
		r.partition.keyExpiry.StartClock(expiryReplica{replicaView{r}}, r.partition.proposalStamp)
		data = command.AddStamp(data, r.partition.proposalStamp)
	}
	index, err := r.group.ProposeWithExactTime(data, r.partition.proposalTime)
	if err == nil {
		r.recordArrival(r.group.GetEpoch())
	}
	return index, err
}

func (r *replica) acceptWrite(w responsegate.Waiter, request *command.Request) command.Code {
	data, code := r.checkTokenCondition(request)
	if code != command.CodeOK {
		return code
	}
	index, err := r.proposeCommand(data)
	if err != nil {
		return command.CodeNotLeader
	}
	r.observeJobProposal(request.Command, index)
	write := pendingWrite{Waiter: w, index: index, data: data, size: len(request.Command), requireBothSites: request.RequireBothSites}
	write.needsConfirmation = request.IsMultiTag
	if !r.sendsToRemoteVoter() {
		write.exemptSize = write.size
	}
	r.leadership.writes = append(r.leadership.writes, write)
	laggingSize := uint64(0)
	if r.leadership.status.Has(shardstatus.Lagging) {
		laggingSize = uint64(len(request.Command))
	}
	if output := r.getStripe().output; output != nil {
		output.acceptedSizes = append(output.acceptedSizes, len(request.Command))
		output.exemptSize += write.exemptSize
		output.laggingWriteSize += laggingSize
	} else {
		r.partition.traffic.LaggingWriteSize += laggingSize
		r.partition.load.AcceptRequest(len(request.Command))
		r.partition.load.AddExemptSize(write.exemptSize)
	}
	r.needsVisit = r.needsVisit || w.Deadline.Sub(w.AcceptedAt) < maxCountdownDuration
	r.markWriteProgress()
	return command.CodeOK
}

// sendsToRemoteVoter reports whether a new entry goes to a voter with data in the other site. Otherwise its latency says
// nothing about the link, and it may stay blocked, so it must not use the byte window that all shards of the node share.
func (r *replica) sendsToRemoteVoter() bool {
	return slices.ContainsFunc(r.getMembers(), func(member raft.Member) bool {
		if !r.group.CountsForSite(&member) || member.Site == r.partition.options.Self.Site {
			return false
		}
		progress, _ := r.group.GetProgress(member.ID)
		return progress.State != raft.ProgressCatchUp && r.IsReachable(member.ID)
	})
}

// setSuspended takes whether write waits for a lock. It is no load meanwhile, and that time is no latency of its entries.
func (p *Partition) setSuspended(write *pendingWrite, isSuspended bool) {
	switch {
	case write.isSuspended == isSuspended:
	case isSuspended:
		p.load.SuspendRequest(write.size)
		p.load.AddExemptSize(-write.exemptSize)
	default:
		p.load.ResumeRequest(write.size)
		p.load.AddExemptSize(write.exemptSize)
		write.lockedDuration, write.AcceptedAt = write.lockedDuration+p.now.Sub(write.AcceptedAt), p.now
	}
	write.isSuspended = isSuspended
}

// releaseWrite ends a write that is not acknowledged.
func (p *Partition) releaseWrite(write *pendingWrite) {
	if !write.hasSteps {
		p.setSuspended(write, false)
		p.load.ReleaseRequest(write.size)
		p.load.AddExemptSize(-write.exemptSize)
	}
}

// failWrite answers write with code unless it is answered, and ends it.
func (r *replica) failWrite(write *pendingWrite, code command.Code) {
	write.SendResponse(r.partition.makeFailure(r, code))
	r.partition.releaseWrite(write)
}

// expireRequests fails the requests whose deadline has passed, and reports whether any still wait. Without
// a majority it fails them all, so that their clients look for a leader that has one.
func (r *replica) expireRequests() (isWaiting bool) {
	p, l := r.partition, r.leadership
	hasQuorum := r.group.HasReachableQuorum()
	expireWaiter := func(w *responsegate.Waiter) {
		if w.Deadline <= p.now {
			w.SendResponse(p.makeFailure(r, command.CodeTimeout))
		} else if !hasQuorum {
			w.SendResponse(p.makeFailure(r, command.CodeLeadershipLost))
		}
		isWaiting = isWaiting || w.Responder != nil
	}
	for i := range l.writes {
		expireWaiter(&l.writes[i].Waiter)
	}
	expireRead := func(read *pendingRead) (isAnswered bool) {
		expireWaiter(&read.Waiter)
		if read.Responder == nil {
			read.setLimiter(nil, 0)
		}
		return read.Responder == nil
	}
	l.unconfirmedReads = slices.DeleteFunc(l.unconfirmedReads, expireRead)
	l.unstartedReads = slices.DeleteFunc(l.unstartedReads, expireRead)
	return isWaiting
}

// endLeadership fails all requests. Reads get readCode; the outcome of writes is unknown.
func (r *replica) endLeadership(readCode command.Code) {
	p, l := r.partition, r.leadership
	if l == nil {
		return
	}
	for _, write := range l.writes {
		r.failWrite(&write, command.CodeLeadershipLost)
	}
	for _, read := range slices.Concat(l.unconfirmedReads, l.unstartedReads) {
		read.endWithFailure(readCode)
	}
	for status := range shardstatus.Count {
		r.setStatus(status, false)
	}
	r.setLag(shardstatus.Lag{})
	r.leadership = nil
	p.endTransactions(l)
	r.setLed(false)
	r.invalidateNeighbors()
	p.leaderCount--
	invariants.Assert(p.leaderCount >= 0, "a leadership ended that was not counted")
	r.markDirty()
}

// dropFront removes the first count items. An emptied queue keeps a small array and frees a large one.
func dropFront[T any](queue []T, count int) []T {
	clear(queue[:count])
	switch {
	case count < len(queue):
		return queue[count:]
	case cap(queue) > 4:
		return nil
	default:
		return queue[:0]
	}
}
