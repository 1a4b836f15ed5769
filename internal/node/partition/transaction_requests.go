package partition

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/node/responsegate"
	"github.com/puvela/twinkv/internal/node/txparticipant"
)

// This file adapts the requests of clients to the packages of transactions across shards.

// acceptTransaction is acceptWrite for a request with IsMultiTag.
func (r *replica) acceptTransaction(w responsegate.Waiter, request *command.Request) command.Code {
	p, home := r.partition, r.getTransactions()
	if home.GetTable() == nil {
		return command.CodeNotServing
	}
	if request.ReappliedParts != nil {
		size := 0
		for _, part := range request.ReappliedParts {
			size += len(part.Data) + len(part.Header)
		}
		p.transactions.coordinator.StartReapplication(home, request.ReappliedParts, r.acceptCall(pendingWrite{Waiter: w, size: size}))
		return command.CodeOK
	}
	data, code := r.checkTokenCondition(request)
	if code != command.CodeOK {
		return code
	}
	if !command.IsClientCommand(data) { // An outdated token allows only a replay, which one entry of the home answers.
		if p.transactions.coordinator.IsRunning(home, request.Command) { // As a call, it would begin another attempt after an abort.
			return command.CodeNotServing
		}
		return r.acceptWrite(w, request)
	}
	call := r.acceptCall(pendingWrite{Waiter: w, size: len(data), requireBothSites: request.RequireBothSites})
	p.transactions.coordinator.StartCall(home, request, call)
	return command.CodeOK
}

// confirmReplay passes the home's answer to a transaction with an outdated token to the coordinator.
func (r *replica) confirmReplay(a *acknowledgment) {
	if r.leadership == nil || r.leadership.term != a.exposed.Term {
		r.failWrite(&a.write, command.CodeLeadershipLost)
		return
	}
	call := &transactionCall{home: r.getTransactions(), write: a.write, primarySite: a.exposed.PrimarySite}
	call.write.needsConfirmation = false
	r.partition.transactions.coordinator.ConfirmResult(call.home, command.DecodeReplayOnly(a.write.data).Command, a.write.result, a.exposed.Epoch, call)
}

// acceptCall counts write as load.
func (r *replica) acceptCall(write pendingWrite) *transactionCall {
	if !r.sendsToRemoteVoter() {
		write.exemptSize = write.size
	}
	r.partition.load.AcceptRequest(write.size)
	r.partition.load.AddExemptSize(write.exemptSize)
	return &transactionCall{home: r.getTransactions(), write: write, primarySite: r.partition.topology.PrimarySite}
}

// transactionCall implements txcoordinator.Call.
type transactionCall struct {
	home  *transactionLeadership
	write pendingWrite
	// primarySite is that at the acceptance. The copy checks of the other shards concern it.
	primarySite base.SiteID
}

func (c *transactionCall) Acknowledge(result command.Result, epoch base.Epoch) {
	r := c.home.replica
	c.SetWaiting(false)
	a := acknowledgment{write: c.write, leader: r, exposed: r.makeExposedLog()}
	a.write.result, a.exposed.Epoch, a.exposed.PrimarySite = result, epoch, c.primarySite
	a.mayBeRevived = result.Status != command.StatusApplied && (c.home.HasEnded() || r.mayHaveRevivableEntries())
	r.partition.sendAcknowledgment(&a)
}

func (c *transactionCall) NeedsPrimaryCopies() bool {
	return c.write.requireBothSites && !c.home.replica.partition.isInSync()
}

func (c *transactionCall) GetPrimarySite() base.SiteID { return c.primarySite }

func (c *transactionCall) Fail(code command.Code) { c.home.replica.failWrite(&c.write, code) }

func (c *transactionCall) SetWaiting(isWaiting bool) {
	c.home.replica.partition.setSuspended(&c.write, isWaiting)
}

func (c *transactionCall) MarkBlocked() {
	c.SetWaiting(false)
	c.home.replica.partition.load.AddExemptSize(c.write.size - c.write.exemptSize)
	c.write.exemptSize = c.write.size
}

func (c *transactionCall) CheckExpiry() bool {
	r, p := c.home.replica, c.home.replica.partition
	if c.write.Deadline <= p.now {
		c.write.SendResponse(p.makeFailure(r, command.CodeTimeout))
	} else if !r.group.HasReachableQuorum() {
		c.write.SendResponse(p.makeFailure(r, command.CodeLeadershipLost))
	}
	return c.write.Responder == nil
}

// lockedWrite implements txparticipant.Write. Its first entry is in the log, which rules out a refusal (I10).
type lockedWrite struct {
	replica *replica
	write   pendingWrite
}

// queueLockedWrite takes a write whose entry has had command.StatusKeyLocked.
func (r *replica) queueLockedWrite(write *pendingWrite) {
	if write.Responder == nil || r.leadership == nil {
		r.failWrite(write, command.CodeLeadershipLost)
		return
	}
	r.partition.setSuspended(write, true)
	r.getTransactions().QueueWrite(&lockedWrite{r, *write}, write.AcceptedAt)
}

func (w *lockedWrite) GetCommand() []byte {
	if replay := command.DecodeReplayOnly(w.write.data); replay != nil {
		return replay.Command
	}
	return w.write.data
}

func (w *lockedWrite) CheckExpiry() bool {
	isExpired := w.write.Deadline <= w.replica.partition.now
	if isExpired {
		w.replica.failWrite(&w.write, command.CodeTimeout)
	}
	return isExpired
}

func (w *lockedWrite) Fail() { w.replica.failWrite(&w.write, command.CodeLeadershipLost) }

func (w *lockedWrite) Propose() {
	r := w.replica
	if r.leadership.transactions.CheckPrepare(&transaction.Prepare{Part: w.write.data}) != command.CodeOK {
		w.Fail()
		return
	}
	r.partition.readProposalClocks()
	index, err := r.proposeCommand(w.write.data)
	if err != nil {
		w.Fail()
		return
	}
	r.partition.setSuspended(&w.write, false)
	w.write.index = index
	r.leadership.writes = append(r.leadership.writes, w.write)
	r.markDirty()
}

// lockedExpiration implements txparticipant.Write.
type lockedExpiration struct {
	partition *Partition
	key       []byte
	deadline  env.Instant
	propose   func()
}

func (r expiryReplica) QueueForLockedKey(key []byte, propose func()) {
	if t := r.leadership.transactions; t != nil && t.GetTable() != nil && t.GetTable().FindLocks(key) != nil && !t.HasExpiration(key) {
		t.QueueExpiration(&lockedExpiration{r.partition, key, r.partition.now.Add(r.partition.settings.MaxWriteStall), propose})
	}
}

func (e *lockedExpiration) GetCommand() []byte {
	return command.AppendCommand(nil, &command.Command{Writes: []command.Write{{Key: e.key, Delete: true}}})
}

func (e *lockedExpiration) CheckExpiry() bool { return e.deadline <= e.partition.now }
func (e *lockedExpiration) Propose()          { e.propose() }
func (e *lockedExpiration) Fail()             {}

// delayedRead implements txparticipant.Read.
type delayedRead struct{ *pendingRead }

func (read delayedRead) GetQuery() *command.Query         { return &read.query }
func (read delayedRead) GetPage() *command.Page           { return &read.page }
func (read delayedRead) GetTicket() *txparticipant.Ticket { return &read.ticket }
func (read delayedRead) CheckExpiry() bool                { return read.checkExpiry() }

func (read delayedRead) Suspend(isQueueFull bool) bool {
	q := &read.replica.partition.reads
	read.page, read.pageSize = command.Page{}, 0
	switch {
	case read.hasEnded(), read.limiter == &q.suspendedLoad && !isQueueFull:
	case isQueueFull || q.suspendedLoad.GetAcceptedCount() >= maxSuspendedReadCount:
		read.endWithFailure(command.CodeKeyOverloaded)
	default:
		read.setLimiter(&q.suspendedLoad, 0)
	}
	return read.hasEnded()
}

func (read delayedRead) StartLookup() {
	if q := &read.replica.partition.reads; !read.checkExpiry() {
		read.isLookedUp = false
		read.setLimiter(&q.getLoad, 0)
		q.addRead(read.pendingRead)
	}
}
