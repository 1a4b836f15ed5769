package txcoordinator

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/node/txmessage"
)

// Host is the node of a Coordinator.
type Host interface {
	GetInstant() env.Instant
	GetWallTime() time.Time
	GetShardCount() int
	GetClusterVersion() version.Version
	GetMaxWriteStall() time.Duration
}

// Home is one term of one shard, whose records are loaded. Two values are equal if they stand for the same leadership.
type Home interface {
	GetShard() base.ShardID
	GetTerm() base.Term
	HasEnded() bool
	HasCommittedInTerm() bool
	// GetEpoch returns an epoch that no committed entry exceeds.
	GetEpoch() base.Epoch
	// GetTable returns the applied records.
	GetTable() *transaction.Table
	// GetSummary returns that of the applied entries.
	GetSummary() transaction.Summary
	// SubmitStep passes a KindStep to the participant of this leadership, whose reply is never lost.
	SubmitStep(message *txmessage.Message)
	// ForgetDecision takes an attempt whose resolves have all committed.
	ForgetDecision(attempt transaction.AttemptID)
}

// Call is one client request for a transaction. Exactly one call of Acknowledge or Fail ends it.
type Call interface {
	// Acknowledge takes a result that exposes entries up to epoch.
	Acknowledge(result command.Result, epoch base.Epoch)
	Fail(code command.Code)
	// NeedsPrimaryCopies reports whether the call requires both sites, and the node is not in sync.
	NeedsPrimaryCopies() bool
	// GetPrimarySite returns the site that needs those copies.
	GetPrimarySite() base.SiteID
	// CheckExpiry answers the client if its deadline has passed, and reports whether it has.
	CheckExpiry() bool
	// MarkBlocked says that the call has waited for a shard without a leader, so its latency says nothing about the load.
	MarkBlocked()
	// SetWaiting takes whether the call waits for a lock, and so is no load.
	SetWaiting(isWaiting bool)
}

// AbortReason says why an attempt has ended without a result.
type AbortReason uint8

const (
	// AbortConflict means that the attempt has blocked an older request.
	AbortConflict AbortReason = iota
	// AbortTimeout means that it lacked a vote while it blocked a request, or when its calls expired.
	AbortTimeout
	// AbortRefusal means that a shard has refused it, or that it lacked a vote after a change of the home's leader.
	AbortRefusal
	// AbortReasonCount is the number of reasons.
	AbortReasonCount
)

func (r AbortReason) String() string {
	return [AbortReasonCount]string{"conflict", "timeout", "refusal"}[r]
}

// Counters describe the attempts since the process started.
type Counters struct {
	// AttemptCount includes RecoveredCount, the number of undecided attempts that new leaders have inherited.
	AttemptCount, RecoveredCount uint64
	CommitCount, RejectionCount  uint64
	AbortCounts                  [AbortReasonCount]uint64
}

// Coordinator has the running attempts of a node.
type Coordinator struct {
	Counters
	host     Host
	exchange *txmessage.Exchange
	attempts attemptTable
	// requests has those with a request ID, by the result of hashRequestID.
	requests map[uint64]*request
	// wideRequests take turns, in order. One that waits for a lock or an outage leaves the list meanwhile.
	wideRequests []*request
	// paced are the attempts that have reached maxBurstCount.
	paced            []*attempt
	checkAt, burstAt env.Instant
	// isFullCheck makes the check at checkAt include the recent attempts.
	isFullCheck      bool
	outages          outageTable
	backlog          backlogDetector
	blockedCallCount int
	// decoded and submitted are scratch space.
	decoded   command.Command
	submitted txmessage.Message
}

// New returns a Coordinator without attempts.
func New(host Host, exchange *txmessage.Exchange) *Coordinator {
	return &Coordinator{
		host: host, exchange: exchange, requests: map[uint64]*request{}, outages: outageTable{}, checkAt: env.Never,
		attempts: attemptTable{firstSequence: 1, watchedByID: map[transaction.AttemptID]*attempt{}},
	}
}

// ReceiveReply takes a KindResult, a KindRefusal or a KindWait.
func (c *Coordinator) ReceiveReply(from base.NodeID, reply *txmessage.Message) {
	c.exchange.ObservePriority(reply.Clock)
	if reply.Kind == txmessage.KindRefusal && isRoutingFailure(reply.Code) {
		c.exchange.ObserveRefusal(reply.Shard, from, reply.Leader)
	}
	if reply.Kind == txmessage.KindResult && len(c.outages) > 0 && c.outages.endOutage(reply.Shard) {
		c.scheduleFullCheck(0)
	}
	a := c.attempts.findAttempt(reply.Step.Attempt)
	if a == nil {
		return
	}
	// The kind matters: the late rejection of a prepare must not count as the result of a fence.
	p := a.findPart(reply.Shard)
	if p == nil || p.state == partDone || reply.Step.Kind != a.stepKind {
		return
	}
	if reply.Kind == txmessage.KindResult && p != &a.parts[0] {
		c.backlog.observeReply(p.startedAt, c.host.GetInstant())
	}
	switch {
	case reply.Kind == txmessage.KindRefusal:
		a.handleRefusal(p, from, reply.Code)
	case reply.Kind == txmessage.KindWait:
		a.handleWait(p, from)
	case a.stepKind == stepCopyCheck:
		a.handleCopyCheck(p)
	case a.stepKind == transaction.StepInspect:
		a.handleInspection(p, reply)
	case a.stepKind == transaction.StepDecide:
		a.handleDecide(reply)
	case a.stepKind == transaction.StepResolve:
		a.handleResolve(p)
	default:
		a.handleVote(p, reply)
	}
}

func isRoutingFailure(code command.Code) bool {
	return code == command.CodeNotLeader || code == command.CodeNoMajority || code == command.CodeNotServing
}

// ObserveFailure makes the next Advance check all attempts. It must follow the end of a leadership, and the loss of a peer.
func (c *Coordinator) ObserveFailure() { c.scheduleFullCheck(0) }

// CountBlockedCalls returns the number of calls that wait for a shard without a leader.
func (c *Coordinator) CountBlockedCalls() int { return c.blockedCallCount }

// CountAttempts returns the number of attempts that lack a vote, a decide or a resolve.
func (c *Coordinator) CountAttempts() int { return c.attempts.runningCount }
