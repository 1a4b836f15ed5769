package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// Attempt is one submission of an Operation to one node.
type Attempt struct {
	Operation *Operation
	Process   *Process
	// Entry is zero unless the node appended the command to its log.
	Entry raft.EntryID
	// Response is nil until the node responds.
	Response *command.Response

	run   *run
	claim recoverytoken.Claim
	// commitStateID is the node's state ID when it committed Entry.
	commitStateID base.StateID
	onResponse    func()
	// epoch is that of Entry. predecessor is the exposed write with the highest epoch when Entry was appended.
	epoch       base.Epoch
	predecessor *Attempt
	appendedAt  time.Duration
	generation  base.Generation
}

// SubmitAttempt gives operation to the node at once. The response completes the operation if it is CodeOK.
func (c *Cluster) SubmitAttempt(p *Process, operation *Operation) *Attempt {
	attempt := c.StartAttempt(p, operation, nil)
	attempt.onResponse = func() { c.CompleteOperation(attempt) }
	if attempt.Response != nil {
		attempt.onResponse()
	}
	return attempt
}

// StartAttempt gives operation to the node at once. It calls onResponse, which may be nil, when the node responds.
func (c *Cluster) StartAttempt(p *Process, operation *Operation, onResponse func(*Attempt)) *Attempt {
	return c.startAttemptWithClaim(p, operation, operation.Request.Claim, onResponse)
}

func (c *Cluster) startAttemptWithClaim(p *Process, operation *Operation, claim recoverytoken.Claim, onResponse func(*Attempt)) *Attempt {
	attempt := &Attempt{Operation: operation, Process: p, run: p.Run, claim: claim}
	if onResponse != nil {
		attempt.onResponse = func() { onResponse(attempt) }
	}
	operation.Attempts = append(operation.Attempts, attempt)
	p.Call(attempt.submit)
	return attempt
}

func (a *Attempt) submit() {
	request, group := a.Operation.Request, a.Process.GetGroup(a.Operation.Shard)
	request.Responder, request.Claim = a, a.claim
	var before raft.EntryID
	if group != nil {
		before = group.GetLastID()
	}
	a.Process.deliverRequest(request)
	if group != nil && group.GetLastID() != before {
		a.Entry, a.epoch = group.GetLastID(), group.GetEpoch()
		a.predecessor = a.run.cluster.getSnapshotRecord(a.Process.GetNode().GetIdentity().Generation).exposed
		a.run.cluster.appendedAttempts = append(a.run.cluster.appendedAttempts, a)
		a.run.cluster.observeAppend(a)
		observed := &a.run.shards[a.Operation.Shard]
		observed.attempts = append(observed.attempts, a)
	}
	if a.Response != nil {
		a.CheckRefusal()
	} else {
		a.run.scheduleDeadline(a.run.cluster.Options.Settings.MaxWriteStall, func() bool { return a.Response != nil }, a.Operation)
	}
}

// scheduleDeadline requires a response to request after delay, or later if the process is paused meanwhile.
func (r *run) scheduleDeadline(delay time.Duration, hasResponse func() bool, request fmt.Stringer) {
	const resumeTime = 100 * time.Millisecond
	pausedDuration := r.pausedDuration
	r.cluster.Schedule(delay, func() {
		switch {
		case hasResponse() || r.isStopped:
		case r.IsPaused || r.pausedDuration != pausedDuration:
			r.scheduleDeadline(resumeTime, hasResponse, request)
		default:
			r.cluster.Failf("I10: %s did not answer within MaxWriteStall: %s", r.process, request)
		}
	})
}

// Respond implements command.Responder.
func (a *Attempt) Respond(_ uint64, response *command.Response) {
	c := a.run.cluster
	if a.run.isStopped {
		return
	}
	if a.Response != nil {
		c.Failf("I10: %s answered twice: %s", a.Process, a.Operation)
	}
	a.Response = new(*response)
	a.Response.Page.Items = slices.Clone(response.Page.Items)
	c.recordDigest(fmt.Append(nil, response.Code, response.StateID, response.Result))
	c.Counts[fmt.Sprintf("response code=%d", response.Code)]++
	a.CheckRefusal()
	if response.Code == command.CodeOK {
		if a.Operation.IsWrite() {
			a.checkAcknowledgment()
		} else if a.Operation.Request.RequireBothSites {
			a.checkBothSitesRead()
		}
		a.checkEpochOrder()
		c.checkResponder(a.Process, response)
	}
	if a.onResponse != nil {
		a.onResponse()
	}
}

// checkResponder verifies that p may send the successful response.
func (c *Cluster) checkResponder(p *Process, response *command.Response) {
	c.observeResponse(response)
	c.checkNodeState(p, p.GetNode().GetIdentity().Store, response.StateID)
	c.checkParticipation(p)
}

func (a *Attempt) CheckRefusal() {
	if code := a.Response.Code; a.Entry.Index != 0 && code != command.CodeOK && !code.IsOutcomeUnknown() {
		a.run.cluster.Failf("I10: %s appended entry=%v, but refused it with code=%d: %s", a.Process, a.Entry, code, a.Operation)
	}
}

func (a *Attempt) checkAcknowledgment() {
	c, response, shard := a.run.cluster, a.Response, a.Operation.Shard
	if term, found := c.getCommitRecord(shard, a.Entry.Term).terms[a.Entry.Index]; a.commitStateID == 0 || found && term != a.Entry.Term {
		c.Failf("I4: %s acknowledged the uncommitted entry=%v: %s", a.Process, a.Entry, a.Operation)
	}
	if response.StateID < a.commitStateID {
		c.Failf("I3: %s committed entry=%v in stateID=%d, but acknowledged it with %d: %s",
			a.Process, a.Entry, a.commitStateID, response.StateID, a.Operation)
	}
	claimsBothSites := response.StateID.GetMode() == base.ModeSync || response.BothSites || a.Operation.Request.RequireBothSites
	if claimsBothSites && !c.isHeldInBothSites(func(p *Process) bool { return p.HoldsEntry(shard, a.Entry) }) {
		c.Failf("I2: %s acknowledged entry=%v in stateID=%d as held in both sites, which it is not: %s", a.Process, a.Entry, response.StateID, a.Operation)
	}
	c.Counts["write in "+response.StateID.GetMode().String()]++
	if response.Result.Replayed {
		c.Counts["replayed write"]++
	}
}
