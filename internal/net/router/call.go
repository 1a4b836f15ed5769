package router

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// The failures that end a Call without a final Response.
var (
	ErrClosed         = errors.New("the client is closed")
	ErrQueueFull      = errors.New("the client's pending requests exceed MaxPendingSize")
	ErrTimeout        = errors.New("the shard's leader did not answer before the deadline")
	ErrUnavailable    = errors.New("no leader accepted the request before the deadline")
	ErrClusterChanged = errors.New("another cluster has replaced the client's at its endpoints")
)

// The reasons for a retry. ErrUnavailable wraps the most informative one.
var (
	ErrNoMajority    = errors.New("a majority of the shard's voters is unreachable")
	ErrBlocked       = errors.New("the shard has waited for the secondary site for longer than max_write_stall")
	errUnreachable   = errors.New("no replica of the shard is reachable")
	errNotLeader     = errors.New("the node does not lead the shard")
	errNotServing    = errors.New("the node is not admitted, is fenced, or cannot yet serve a request that requires both sites")
	errOverloaded    = errors.New("the leader is overloaded")
	errPromoted      = errors.New("the call may have been sent before a promotion or a forced recovery; repeat it with the same request ID")
	errUnknownToken  = errors.New("if_recovery_token exceeds the recovery token of every node that has answered; it may belong to another cluster")
	errOldGeneration = errors.New("the node belongs to an old generation")
)

// Outcome is the end of a Call.
type Outcome struct {
	// Response is nil if Err is set. It is valid only during Finish, except for its keys and values.
	Response *command.Response
	Err      error
	// MayBeAppended is set if an attempt other than the one that Response answers may be in a log.
	MayBeAppended bool
}

// Handler receives the Outcome of a Call, exactly once. It must not block.
type Handler interface {
	Finish(Outcome)
}

// The bits of Call.state.
const (
	stateFinished uint32 = 1 << iota
	// stateInFlight is set while an attempt is unanswered.
	stateInFlight
	// stateMayBeAppended is set once an attempt has ended without proof that it was not appended.
	stateMayBeAppended
)

// callOverhead approximates the memory of a Call apart from its Command and Query.
const callOverhead = 384

// Call is one operation across all of its attempts. At any time one connection or one retry queue owns
// it, and only the owner touches its fields other than state.
type Call struct {
	// Request has Shard, and Command or Query. Its Timeout covers all attempts; zero means the maximum.
	Request command.Request
	Handler Handler
	// InputAge is the time for which a forwarded request may have been in a network, a socket or a paused process before Submit.
	// It is positive exactly for a forwarded write with its caller's request ID.
	InputAge time.Duration
	// HasGeneratedID is set if no other Call can use the request ID before this one ends. It then continues across a promotion
	// or a forced recovery. Its attempts still have a Claim, because the network can deliver one after the Call's end.
	HasGeneratedID bool
	// Node, unless zero, gets the only attempt.
	Node base.NodeID

	// nodeAttempt locates the attempt of a Call with a Node. Any goroutine may use it.
	nodeAttempt atomic.Pointer[attemptID]

	state       atomic.Uint32
	deadline    time.Duration // On Router.getTime's clock.
	submittedAt time.Duration // On the same clock.
	// hopCount counts the attempts since the Call was submitted or left a retry queue.
	hopCount int
	// isProbe makes a success release the shard's retry queue of queueKind.
	isProbe   bool
	queueKind queueKind
	cause     error
	// bypassedPeer is the presumed leader if the latest attempt went to its successor instead, or else nil.
	bypassedPeer *peer
	// triedNodes have been asked in the current pass of a replica read.
	triedNodes []base.NodeID
	// expiry is nil until a replica has refused the snapshot.
	expiry *expiryEvidence
}

// Cancel ends the Call with err unless it has ended. No attempt starts afterwards.
// The node of a Call with a Node is told to stop its scan.
func (c *Call) Cancel(err error) {
	c.deliverOutcome(nil, err)
	if attempt := c.nodeAttempt.Swap(nil); attempt != nil {
		attempt.connection.cancelScan(attempt.tag)
	}
}

type attemptID struct {
	connection *connection
	tag        uint64
}

func (c *Call) deliverOutcome(response *command.Response, err error) {
	state := c.state.Or(stateFinished)
	if response != nil {
		// The bit was kept until now so that a concurrent Cancel cannot call an applied write not applied.
		state &^= stateInFlight
	}
	if state&stateFinished == 0 {
		c.Handler.Finish(Outcome{Response: response, Err: err, MayBeAppended: c.Request.Command != nil && state != 0})
	}
}

// endAttempt records that the running attempt is over.
func (c *Call) endAttempt(mayBeAppended bool) {
	if mayBeAppended {
		c.state.Or(stateMayBeAppended)
	}
	c.state.And(^stateInFlight)
}

// informativeCauses are followed by members that only report that they do not lead, or by a pass without an untried replica.
var informativeCauses = []error{ErrNoMajority, ErrBlocked, errSnapshotIncomplete, ErrSnapshotInOneSite, errNoLaterSnapshot, errUnknownToken}

// setCause keeps the first of informativeCauses.
func (c *Call) setCause(cause error) {
	if !slices.Contains(informativeCauses, c.cause) {
		c.cause = cause
	}
}

func (c *Call) getSize() int64 {
	return int64(callOverhead + len(c.Request.Command) + len(c.Request.Query.Key) + len(c.Request.Query.After))
}
