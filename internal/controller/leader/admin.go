package leader

import (
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/audit"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/roster"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

const maxOperationCount = 64

// operation is an operator's request to change the cluster.
type operation struct {
	// from is the forwarding node, which has assigned id.
	from    base.NodeID
	id      uint64
	actor   string
	request proto.Message
	// certificateName is that of controlpb.AdminRequest.
	certificateName string
	// acceptsProvisional is set if that node knows AdminResponse.Provisional.
	acceptsProvisional bool
	// response is set once the change is proposed.
	response *twinkvv1.OperationResponse
	// refusal is set if the operation finished with an error.
	refusal error
	// finishedAt is when it was refused or applied.
	finishedAt env.Instant
}

// operationQueue holds the operations that are waiting, and the latest finished ones, so that a resent
// request neither runs twice, nor undoes a later one, nor takes effect after the operator got its refusal.
type operationQueue struct {
	waiting  []*operation
	finished []*operation
}

// finishFirst moves the first waiting operation to finished.
func (q *operationQueue) finishFirst(now env.Instant) {
	q.waiting[0].finishedAt = now
	q.finished = append(q.finished[max(0, len(q.finished)+1-maxOperationCount):], q.waiting[0])
	q.waiting = q.waiting[1:]
}

// ReceiveAdminRequest answers a query that a storage node has forwarded, or queues an operation. It ignores the
// request, which the node resends, until every running node has had the time to report.
func (l *Leader) ReceiveAdminRequest(now env.Instant, from base.NodeID, message *controlpb.AdminRequest) {
	l.setNow(now)
	if now.Sub(l.readyAt) < timing.ReportInterval {
		return
	}
	request, err := message.Request.UnmarshalNew()
	if err != nil {
		l.sendAdminResponse(from, message.Id, nil, status.Errorf(codes.Unimplemented, "decode the request: %v", err))
		return
	}
	received := &operation{
		from: from, id: message.Id, actor: message.Actor, certificateName: message.CertificateName, request: request,
		acceptsProvisional: message.Term != nil,
	}
	l.receiveRequest(received, message.Term == nil || base.Term(*message.Term) == l.proposer.GetTerm())
}

// receiveRequest queues an operation only if isForThisTerm is set: the leader of another term may have refused it.
func (l *Leader) receiveRequest(received *operation, isForThisTerm bool) {
	isSame := func(known *operation) bool { return known.from == received.from && known.id == received.id }
	queue := &l.operations
	isKnown := slices.ContainsFunc(queue.waiting, isSame) || slices.ContainsFunc(queue.finished, isSame)
	if err := l.checkCaller(received); err != nil && !isKnown {
		l.sendAdminResponse(received.from, received.id, nil, err)
		return
	}
	if placement, _ := received.request.(*twinkvv1.PlaceShardsRequest); placement.GetListServedEpochs() {
		response := &twinkvv1.OperationResponse{RecoveryEpochs: l.state.Stored.Promotion.ListServedNumbers()}
		l.sendAdminResponse(received.from, received.id, response, nil)
		return
	}
	switch request := received.request.(type) {
	case *twinkvv1.GetStatusRequest:
		l.sendAdminResponse(received.from, received.id, l.buildStatusResponse(), nil)
	case *controlpb.PromotionRecord:
		l.sendAdminResponse(received.from, received.id, l.promotion.ExchangePromotionRecord(received.from, request), nil)
	case *controlpb.ShardOffer:
		grant, err := l.recoveries.ReceiveOffer(received.from, request)
		l.sendAdminResponse(received.from, received.id, grant, err)
	case *twinkvv1.ListShardsRequest:
		response := l.statusBuilder.ListShards(l.collectStatusInput())
		response.Stale = l.IsStale()
		l.sendAdminResponse(received.from, received.id, response, nil)
	default:
		if index := slices.IndexFunc(queue.finished, isSame); index >= 0 {
			l.answerOperation(queue.finished[index])
		} else if isForThisTerm && len(queue.waiting) < maxOperationCount && !isKnown {
			queue.waiting, l.isDecisionDue = append(queue.waiting, received), true
		}
	}
}

func (l *Leader) sendAdminResponse(to base.NodeID, id uint64, response proto.Message, err error) {
	if l.state.IsFenced() {
		controlpb.MarkStale(response)
	}
	l.options.SendEnvelope(to, controlpb.MakeAdminResponse(id, response, err))
}

// decideOperation returns the change of the first waiting operation that is valid and has an effect.
func (l *Leader) decideOperation() *controlpb.Change {
	for queue := &l.operations; len(queue.waiting) > 0; {
		next := queue.waiting[0]
		change, detail, err := l.planCallerOperation(next)
		if errors.Is(err, roster.ErrSurveyPending) {
			return nil
		}
		event := l.audit.MakeOperatorEvent(next.request, next.actor, detail)
		if audit.IsAccessCovered(l.state.Stored.Audit, event) {
			change = nil
		}
		next.response = &twinkvv1.OperationResponse{Changed: change != nil, Detail: detail}
		if change != nil {
			l.losses.RecordRecovery(change, next.request, event)
			change.Events = append(change.Events, event)
			return change
		}
		next.refusal = err
		queue.finishFirst(l.now)
		l.roster.EndSurvey()
		l.answerOperation(next)
	}
	return nil
}

// finishOperation answers the proposed operation once its change is applied.
func (l *Leader) finishOperation() {
	queue := &l.operations
	if len(queue.waiting) == 0 || queue.waiting[0].response == nil || !l.proposer.IsFullyApplied() {
		return
	}
	done := queue.waiting[0]
	queue.finishFirst(l.now)
	l.roster.EndSurvey()
	if _, isConfirmation := done.request.(*twinkvv1.ConfirmNoPromotionRequest); isConfirmation {
		l.gate.ColdStart.RecordConfirmation()
	}
	if placement, isPlacement := done.request.(*twinkvv1.PlaceShardsRequest); isPlacement &&
		len(placement.LateNodes) == 0 {
		done.response.RecoveryEpochs = l.recoveries.ListReservedNumbers(placement)
	}
	l.answerOperation(done)
}
