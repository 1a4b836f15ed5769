package partition

import (
	"math"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/node/responsegate"
	"github.com/puvela/twinkv/internal/node/txcoordinator"
	"github.com/puvela/twinkv/internal/node/txmessage"
	"github.com/puvela/twinkv/internal/node/txparticipant"
	"github.com/puvela/twinkv/internal/storage/intents"
)

// transactionHost connects the packages of transactions across shards to the partition. It implements txmessage.Network,
// txcoordinator.Host and txparticipant.Host.
type transactionHost struct {
	partition   *Partition
	exchange    *txmessage.Exchange
	coordinator *txcoordinator.Coordinator
	participant *txparticipant.Participant
	// inbound is the decoded form of the current item.
	inbound txmessage.Message
	// wallTime is the reading at clocksReadAt.
	wallTime     time.Time
	clocksReadAt env.Instant
	// planVersion is that of the partition at the last AdvanceTransactions.
	planVersion uint32
}

func newTransactionHost(p *Partition) *transactionHost {
	h := &transactionHost{partition: p}
	h.exchange = txmessage.NewExchange(p.options.Self.ID, h)
	h.coordinator, h.participant = txcoordinator.New(h, h.exchange), txparticipant.New(h, h.exchange)
	return h
}

// AdvanceTransactions must precede FlushReplicas. It returns when it must be called again.
func (p *Partition) AdvanceTransactions() env.Instant {
	h := p.transactions
	if h.planVersion != p.planVersion { // The health of a peer may have changed.
		h.planVersion = p.planVersion
		h.coordinator.ObserveFailure()
	}
	for {
		h.exchange.DeliverLocalMessages()
		deadline := min(h.coordinator.Advance(), h.participant.Advance())
		if !p.HasTransactionWork() {
			return deadline
		}
	}
}

// HasTransactionWork reports whether a call since AdvanceTransactions has made it due again.
func (p *Partition) HasTransactionWork() bool {
	return p.transactions.exchange.HasLocalMessages() || p.transactions.participant.HasChanges()
}

// TransactionCounters describe a node's part in transactions across shards.
type TransactionCounters struct {
	Attempts txcoordinator.Counters
	Waits    txparticipant.Counters
	// RunningCount is the number of attempts that lack a vote, a decide or a resolve.
	RunningCount int
	// BlockedCallCount is the number of requests that wait for a shard without a leader.
	BlockedCallCount int
}

// GetTransactionCounters returns the counts since the process started.
func (p *Partition) GetTransactionCounters() TransactionCounters {
	h := p.transactions
	return TransactionCounters{
		Attempts: h.coordinator.Counters, Waits: h.participant.Counters, RunningCount: h.coordinator.CountAttempts(),
		BlockedCallCount: h.coordinator.CountBlockedCalls(),
	}
}

func (h *transactionHost) GetInstant() env.Instant   { return h.partition.now }
func (h *transactionHost) GetStateID() base.StateID  { return h.partition.identity.StateID }
func (h *transactionHost) GetNextRound() env.Instant { return h.partition.GetNextRound() }
func (h *transactionHost) GetShardCount() int        { return len(h.partition.topology.Layouts) }
func (h *transactionHost) GetClusterVersion() version.Version {
	return h.partition.topology.ClusterVersion
}

func (h *transactionHost) GetMaxWriteStall() time.Duration { return h.partition.settings.MaxWriteStall }
func (h *transactionHost) MustHold(epoch base.Epoch) bool  { return h.partition.gate.MustHold(epoch) }

// readClocks reads the wall clock once for each input.
func (h *transactionHost) readClocks() {
	if p := h.partition; h.clocksReadAt != p.now {
		p.readProposalClocks()
		h.wallTime, h.clocksReadAt = p.environment.GetWallTime(), p.now
	}
}

func (h *transactionHost) GetWallTime() time.Time {
	h.readClocks()
	return h.wallTime
}

func (h *transactionHost) GetLayout(shard base.ShardID) *topology.Layout {
	return &h.partition.topology.Layouts[shard]
}

func (h *transactionHost) IsReachable(node base.NodeID) bool {
	return node == h.partition.options.Self.ID || epochHost{h.partition}.IsNodeReachable(node)
}

func (h *transactionHost) FindLocalLeader(shard base.ShardID) base.NodeID {
	if r := h.partition.findReplica(shard); r != nil && r.leadership != nil && r.group.HasReachableQuorum() {
		return h.partition.options.Self.ID
	}
	return 0
}

func (h *transactionHost) SendMessage(to base.NodeID, message *txmessage.Message) {
	h.RelayMessage(to, 0, 0, message)
}

// RelayMessage encodes a zero origin, and no target, for a message that is not relayed.
func (h *transactionHost) RelayMessage(via, origin, target base.NodeID, message *txmessage.Message) {
	u := urgencyLazy
	if message.IsUrgent() {
		u = urgencyNowWithoutSync
	}
	remote := h.partition.beginItem(via, itemTransaction, message.Shard, u)
	if remote.outbox = codec.AppendUvarint(remote.outbox, origin); origin != 0 {
		remote.outbox = codec.AppendUvarint(remote.outbox, target)
	}
	remote.outbox = message.AppendTo(remote.outbox)
}

func (h *transactionHost) DeliverMessage(message *txmessage.Message) {
	h.receiveMessage(h.partition.options.Self.ID, message)
}

func (h *transactionHost) receiveItem(from base.NodeID, shard base.ShardID, reader *codec.Reader) {
	origin, target := base.NodeID(reader.ReadBounded(math.MaxUint16)), base.NodeID(0)
	if origin != 0 {
		target = base.NodeID(reader.ReadBounded(math.MaxUint16))
	}
	if h.inbound.ReadFrom(reader, shard); int(max(shard, h.inbound.Step.Attempt.Home)) >= h.GetShardCount() {
		reader.Fail()
	}
	switch {
	case reader.GetError() != nil:
	case origin == 0:
		h.receiveMessage(from, &h.inbound)
	case target == h.partition.options.Self.ID:
		h.exchange.ObserveRelayedMessage(origin, from)
		h.receiveMessage(origin, &h.inbound)
	case h.IsReachable(target):
		h.RelayMessage(target, origin, target, &h.inbound)
	}
}

func (h *transactionHost) receiveMessage(from base.NodeID, message *txmessage.Message) {
	if message.Kind == txmessage.KindResult || message.Kind == txmessage.KindRefusal || message.Kind == txmessage.KindWait {
		h.coordinator.ReceiveReply(from, message)
		return
	}
	p := h.partition
	r := p.findReplica(message.GetAddressedShard())
	code := p.checkLeader(r)
	switch {
	case code != command.CodeOK:
		h.exchange.SendMessage(from, 0, new(message.MakeRefusal(code, p.makeFailure(r, code).Leader)))
	case message.Kind == txmessage.KindCopyCheck:
		h.startCopyCheck(r, from, message)
	case r.getTransactions().GetTable() == nil:
		h.exchange.SendMessage(from, 0, new(message.MakeRefusal(command.CodeNotServing, p.options.Self.ID)))
	case message.Kind == txmessage.KindQuery, message.Kind == txmessage.KindAbortRequest:
		h.coordinator.ReceiveQuery(r.leadership.transactions, from, message)
	case message.RequiredToken == 0 || h.checkRequiredToken(r, from, message):
		r.leadership.transactions.ReceiveMessage(from, message)
	}
}

// checkRequiredToken answers prepare unless its token is current. The home may have checked it before a forced recovery of r.
func (h *transactionHost) checkRequiredToken(r *replica, from base.NodeID, prepare *txmessage.Message) (isCurrent bool) {
	reply := prepare.MakeRefusal(command.CodeNotServing, h.partition.options.Self.ID)
	switch r.computeTokenVerdict(prepare.RequiredToken) {
	case recoverytoken.VerdictCurrent:
		return true
	case recoverytoken.VerdictOutdated:
		reply = txmessage.Message{Kind: txmessage.KindResult, Shard: reply.Shard, Step: reply.Step, Status: transaction.StatusRefused}
	}
	h.exchange.SendMessage(from, 0, &reply)
	return false
}

// collectTargets visits the nodes that lead the other shards of transactions, which need not share a shard with this node.
func (h *transactionHost) collectTargets(visit func(base.NodeID)) {
	for _, id := range h.exchange.ListTargets() {
		if node := h.partition.topology.FindNode(id); node != nil && node.State != topology.NodeRemoved {
			visit(id)
		}
	}
}

// transactionLeadership implements txparticipant.Leadership and txcoordinator.Home.
type transactionLeadership struct {
	*txparticipant.Shard
	replica    *replica
	leadership *leadership
}

// getTransactions requires a leader.
func (r *replica) getTransactions() *transactionLeadership {
	l := r.leadership
	if l.transactions == nil {
		r.partition.assertSerial()
		l.transactions = &transactionLeadership{replica: r, leadership: l}
		l.transactions.Shard = r.partition.transactions.participant.NewShard(r.shard, l.transactions)
	}
	return l.transactions
}

// resumeTransactions starts a leadership, after resumeRemoval. A removal can restore intents.
func (r *replica) resumeTransactions() {
	p, l := r.partition, r.leadership
	state, _ := p.store.GetShardState(r.shard) // The summary is read later, so it is at least as new.
	summary, _ := p.store.GetTransactionSummary(r.shard)
	isUnknown := state.Applied.Index+1 < r.group.GetFirstIndex() && r.hasQueuedSteps
	hasSteps := isUnknown || slices.ContainsFunc(r.listUnappliedEntries(&state), intents.HasSteps)
	if !summary.IsUsed && !hasSteps {
		return
	}
	t := &transactionLeadership{replica: r, leadership: l}
	mayHaveIntents := hasSteps || summary.IntentCount > 0 || l.removal.IsLocked()
	t.Shard = p.transactions.participant.ResumeShard(r.shard, t, mayHaveIntents, func() { p.transactions.coordinator.ResumeAttempts(t) })
	l.transactions = t
}

// endTransactions follows the end of l.
func (p *Partition) endTransactions(l *leadership) {
	if l.transactions != nil {
		l.transactions.End()
		p.transactions.coordinator.ObserveFailure()
	}
}

func (t *transactionLeadership) GetShard() base.ShardID { return t.replica.shard }
func (t *transactionLeadership) GetTerm() base.Term     { return t.leadership.term }
func (t *transactionLeadership) GetEpoch() base.Epoch   { return t.replica.group.GetAppliedEpoch() }
func (t *transactionLeadership) HasEnded() bool         { return t.replica.leadership != t.leadership }
func (t *transactionLeadership) HasCommittedInTerm() bool {
	return t.replica.group.HasCommittedInTerm()
}

func (t *transactionLeadership) GetSummary() transaction.Summary {
	summary, _ := t.replica.partition.store.GetTransactionSummary(t.replica.shard)
	return summary
}

func (t *transactionLeadership) NeedsPartner() bool {
	return t.replica.group.GetConfig().NeedsPartner()
}

func (t *transactionLeadership) SubmitStep(message *txmessage.Message) {
	if !t.HasEnded() {
		t.ReceiveMessage(t.replica.partition.options.Self.ID, message)
	}
}

func (t *transactionLeadership) CheckSteps() command.Code {
	r := t.replica
	switch code := r.partition.checkLeader(r); {
	case code != command.CodeOK:
		return code
	case r.group.GetTransferTarget() != 0:
		return command.CodeNotLeader
	case r.hasOverdueEntry():
		return command.CodeSecondaryUnavailable
	default:
		return r.checkAppend()
	}
}

// CheckPrepare ignores the limiter, because the home's node has admitted the transaction, and other shards hold locks for it.
func (t *transactionLeadership) CheckPrepare(prepare *transaction.Prepare) command.Code {
	switch r := t.replica; {
	case r.areWritesHeld() && len(prepare.Reapplication) == 0:
		return command.CodeWritesHeld
	case r.partition.isBackpressured():
		return command.CodeOverloaded
	case !r.lacksSpaceFor(prepare.Part):
		return command.CodeOK
	case r.partition.isStallAnnounced: // Another replica is about to lead.
		return command.CodeNotServing
	default:
		return command.CodeDiskFull
	}
}

func (t *transactionLeadership) ProposeSteps(entry []byte) {
	r, p := t.replica, t.replica.partition
	p.transactions.readClocks()
	index, err := r.proposeCommand(entry)
	invariants.Assert(err == nil, "a leader that has passed CheckSteps cannot propose")
	r.leadership.writes = append(r.leadership.writes, pendingWrite{Waiter: responsegate.Waiter{AcceptedAt: p.now, Deadline: env.Never}, index: index, hasSteps: true})
	r.markWriteProgress()
}

func (t *transactionLeadership) LoadTable(done func(*transaction.Table)) bool {
	r, p := t.replica, t.replica.partition
	isCurrent := r.group.HasCommittedInTerm() && r.group.GetAppliedMeta().Index >= r.group.GetCommitIndex()
	if !isCurrent || !r.canApply() || r.group.IsLogOnly() || t.leadership.removal.IsLocked() {
		return false
	}
	var table *transaction.Table
	queuedIndex := r.group.GetAppliedMeta().Index
	r.getApplyQueue().addBarrier(func() error {
		// A running removal has yet to restore the decisions, without which the home would abort committed attempts.
		if removal, appliedIndex := p.store.GetRemovalState(r.shard); appliedIndex >= queuedIndex && !removal.IsRunning() {
			table, _ = p.store.LoadTransactions(r.shard) // The store reports damage to package repair.
		}
		return nil
	}, func() { done(table) })
	return true
}
