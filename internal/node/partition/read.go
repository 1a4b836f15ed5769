package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/node/inheritedwrites"
	"github.com/puvela/twinkv/internal/node/responsegate"
	"github.com/puvela/twinkv/internal/node/txparticipant"
	"github.com/puvela/twinkv/internal/protocol/overload"
)

// maxEarlyLookupCount is the number of accepted reads above which lookups wait for their confirmation. It bounds the
// memory for pages that cannot be sent yet.
const maxEarlyLookupCount = 2048

// pendingRead is a linearizable read. It is answered after two steps, which may overlap:
//
//   - Confirmation: a majority has honored the leader's term since the read arrived, so no other leader had
//     committed an entry by then.
//   - Lookup: a worker has run the query on a state that includes index.
//
// The replica must lead throughout. Nothing replaces or deletes the state of a leader, so the lookup needs no
// order with the apply worker beyond index.
type pendingRead struct {
	responsegate.Waiter
	replica *replica
	// leadership is the one that accepted the read.
	leadership                       *leadership
	query                            command.Query
	requireBothSites, allowsDeferral bool
	// context identifies the round of the confirmation.
	context uint64
	// index covers every write of the query's keys before the read. It is zero while the leader knows none.
	index                base.LogIndex
	isConfirmed, hasPage bool
	// isOverdue is set by the first tick at which the read has minOverdueAge.
	isOverdue bool
	// limiter counts the read with acquiredSize bytes. It is nil once the read has ended.
	limiter      *overload.Limiter
	acquiredSize int
	// exposed includes every entry that page reflects.
	exposed responsegate.ExposedLog
	ticket  txparticipant.Ticket

	// The worker sets the remaining fields.
	isLookedUp bool
	page       command.Page
	pageSize   int
	// isDamaged means that the query met unreadable data, and page is invalid.
	isDamaged bool
	// isLocked means that the query met a running job, and page is invalid.
	isLocked bool
}

func (r *replica) acceptRead(w responsegate.Waiter, request *command.Request) command.Code {
	context, err := r.group.RequestRead()
	if err != nil {
		return command.CodeNotLeader
	}
	l := r.leadership
	read := &pendingRead{
		Waiter: w, replica: r, leadership: l, query: request.Query, requireBothSites: request.RequireBothSites, context: context,
		allowsDeferral: request.AllowsDeferral,
	}
	queueIndex := len(l.unstartedReads)
	if r.group.HasCommittedInTerm() {
		read.index, l.inheritedWrites = r.group.GetCommitIndex(), nil
	} else if !r.getInheritedWrites().AffectsQuery(&read.query) {
		read.index = r.group.GetCommitIndex()
		for queueIndex > 0 && l.unstartedReads[queueIndex-1].index != read.index { // Those wait for the first commit.
			queueIndex--
		}
	}
	read.setLimiter(&r.partition.reads.getLoad, 0)
	l.unconfirmedReads, l.unstartedReads = append(l.unconfirmedReads, read), slices.Insert(l.unstartedReads, queueIndex, read)
	r.partition.recentReads = append(r.partition.recentReads, read)
	r.scheduleFlush()
	return command.CodeOK
}

// setLimiter moves read to limiter, which counts it with size bytes. Nil releases it.
func (read *pendingRead) setLimiter(limiter *overload.Limiter, size int) {
	if read.limiter != nil {
		read.limiter.ReleaseRequest(read.acquiredSize)
	}
	if limiter != nil {
		limiter.AcceptRequest(size)
	}
	read.limiter, read.acquiredSize = limiter, size
}

func (read *pendingRead) hasEnded() bool { return read.limiter == nil }

// endWithFailure does nothing if read has ended.
func (read *pendingRead) endWithFailure(code command.Code) {
	p := read.replica.partition
	read.setLimiter(nil, 0)
	read.SendResponse(p.makeFailure(read.replica, code))
}

// checkExpiry fails read if its deadline or its leadership has passed, and reports whether it has ended.
func (read *pendingRead) checkExpiry() bool {
	switch r := read.replica; {
	case read.hasEnded():
	case r.leadership != read.leadership:
		read.endWithFailure(command.CodeNotLeader)
	case read.Deadline <= r.partition.now:
		read.endWithFailure(command.CodeTimeout)
	}
	return read.hasEnded()
}

// ConfirmRead implements raft.Host.
func (r *replica) ConfirmRead(context uint64, index base.LogIndex) {
	if r.leadership == nil {
		return
	}
	for _, read := range r.leadership.unconfirmedReads {
		if read.context > context {
			break
		}
		read.isConfirmed = true
		if read.index == 0 {
			read.index = index
		}
	}
}

// advanceReads takes the steps that the latest changes of the Raft group and of the applied state allow.
func (r *replica) advanceReads() {
	l, count := r.leadership, 0
	for ; count < len(l.unconfirmedReads) && l.unconfirmedReads[count].isConfirmed; count++ {
		r.finishRead(l.unconfirmedReads[count])
	}
	l.unconfirmedReads = dropFront(l.unconfirmedReads, count)
	if len(l.unstartedReads) > 0 && !l.isAwaitingApply {
		r.startLookups()
	}
}

// startLookups queues the reads whose index is visible in the store.
func (r *replica) startLookups() {
	p, l, count := r.partition, r.leadership, 0
	visibleIndex := p.store.GetAppliedIndex(r.shard)
	for ; count < len(l.unstartedReads); count++ {
		read := l.unstartedReads[count]
		canStartEarly := read.index != 0 && !read.isCostly() && p.reads.getLoad.GetAcceptedCount() <= maxEarlyLookupCount
		if !read.isConfirmed && !canStartEarly || read.index > r.group.GetAppliedMeta().Index {
			break
		}
		if read.index > visibleIndex {
			l.isAwaitingApply = true
			r.getApplyQueue().addBarrier(nil, func() {
				l.isAwaitingApply = false
				if r.leadership == l {
					r.markDirty()
				}
			})
			break
		}
		if l.transactions == nil || l.transactions.AdmitRead(delayedRead{read}) {
			p.reads.addRead(read)
		}
	}
	l.unstartedReads = dropFront(l.unstartedReads, count)
}

// receivePage takes the result of a lookup.
func (r *replica) receivePage(read *pendingRead) {
	if read.checkExpiry() {
		return
	}
	if read.isDamaged || !r.canApply() {
		read.endWithFailure(command.CodeNotLeader) // The client retries until an intact replica leads.
		return
	}
	// A step may have run during the lookup.
	if read.isLocked || read.index < r.leadership.lastStepIndex && (jobReplica{r}).GetJobs().MayHaveChanged(&read.query, read.index) {
		read.endWithFailure(command.CodeNotServing)
		return
	}
	if t := r.leadership.transactions; t != nil && !t.FinishLookup(delayedRead{read}) {
		return
	}
	read.hasPage, read.exposed = true, r.makeExposedLog()
	read.setLimiter(read.limiter, read.pageSize)
	r.finishRead(read)
}

// finishRead answers a read that has completed both steps.
func (r *replica) finishRead(read *pendingRead) {
	if read.hasEnded() || !read.isConfirmed || !read.hasPage {
		return
	}
	p := r.partition
	response := p.makeResponse(command.CodeOK)
	response.Page, response.BothSites = read.page, read.requireBothSites
	p.traffic.ReadCount++
	read.limiter.CompleteRequest(read.acquiredSize, p.now.Sub(read.AcceptedAt))
	read.limiter = nil
	read.page = command.Page{} // Partition.recentReads keeps read until the next tick.
	switch {
	case !read.requireBothSites || p.gate.IsInBothSites(&read.exposed):
	case read.allowsDeferral && p.gate.IsPrimarySiteConfirmed() && read.exposed.CheckPrimaryCopy():
		response.BothSites, response.Deferral = false, &command.Deferral{Shard: r.shard, Epoch: read.exposed.Epoch}
	default:
		p.gate.WaitForFloor(&read.Waiter, response, read.exposed, read.pageSize, false)
		return
	}
	p.gate.SendResponse(&read.Waiter, response, r.group.GetAppliedEpoch())
}

// getInheritedWrites requires a leader that has not committed in its term.
func (r *replica) getInheritedWrites() *inheritedwrites.Set {
	if r.leadership.inheritedWrites == nil {
		r.leadership.inheritedWrites = inheritedwrites.Collect(&r.group)
	}
	return r.leadership.inheritedWrites
}
