package controller

import (
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

const maxOperationCount = 64

// operation is an operator's request to change the cluster.
type operation struct {
	from    base.NodeID
	id      uint64
	actor   string
	request proto.Message
	// survey is set once a removal or a retirement has started one.
	survey removalSurvey
	// response is set once the change is proposed.
	response *twinkvv1.OperationResponse
}

// operationQueue holds the operations that are waiting, and the latest finished ones, so that a resent
// request neither runs twice nor undoes a later one.
type operationQueue struct {
	waiting  []*operation
	finished []*operation
}

func (c *Controller) receiveAdminRequest(from base.NodeID, message *controlpb.AdminRequest) {
	request, err := message.Request.UnmarshalNew()
	_, isHistory := request.(*twinkvv1.GetHistoryRequest)
	l := c.leader
	switch {
	case isHistory && (l.isReady() || message.AllowStale):
		c.sendAdminResponse(from, message.Id, &twinkvv1.GetHistoryResponse{Events: c.state.stored.Audit, Stale: !l.isReady()}, nil)
	case !l.isReady() || !l.hasHeardNodes():
	case err != nil:
		c.sendAdminResponse(from, message.Id, nil, status.Errorf(codes.Unimplemented, "decode the request: %v", err))
	default:
		l.receiveRequest(&operation{from: from, id: message.Id, actor: message.Actor, request: request})
	}
}

// hasHeardNodes reports whether the leader has had the time to learn which nodes are up. After a pause that
// takes until the queued reports have expired, because they look fresh when they are read.
func (l *leader) hasHeardNodes() bool {
	isResuming := l.now.Sub(l.lastTickAt) >= mode.ReportTimeout || l.resumedAt != 0 && l.now.Sub(l.resumedAt) < mode.ReportTimeout+tickInterval
	return !isResuming && l.now.Sub(l.readyAt) >= mode.ReportInterval
}

func (l *leader) receiveRequest(received *operation) {
	isSame := func(known *operation) bool { return known.from == received.from && known.id == received.id }
	queue := &l.operations
	switch request := received.request.(type) {
	case *twinkvv1.GetStatusRequest:
		l.sendAdminResponse(received.from, received.id, l.buildStatus(), nil)
	case *controlpb.PromotionRecord:
		l.sendAdminResponse(received.from, received.id, l.exchangePromotionRecord(request), nil)
	case *controlpb.ShardOffer:
		grant, err := l.receiveOffer(received.from, request)
		l.sendAdminResponse(received.from, received.id, grant, err)
	case *twinkvv1.ListShardsRequest:
		l.sendAdminResponse(received.from, received.id, l.listLaggingShards(), nil)
	default:
		if index := slices.IndexFunc(queue.finished, isSame); index >= 0 {
			l.sendAdminResponse(received.from, received.id, queue.finished[index].response, nil)
		} else if len(queue.waiting) < maxOperationCount && !slices.ContainsFunc(queue.waiting, isSame) {
			queue.waiting, l.isDecisionDue = append(queue.waiting, received), true
		}
	}
}

func (c *Controller) sendAdminResponse(to base.NodeID, id uint64, response proto.Message, err error) {
	if c.state.stored.GetRoles().GetFenced() {
		controlpb.MarkStale(response)
	}
	message := &controlpb.AdminResponse{Id: id}
	if err == nil {
		message.Response, err = anypb.New(response)
	}
	message.Code, message.Message = uint32(status.Code(err)), status.Convert(err).Message()
	c.sendEnvelope(to, &controlpb.Envelope{AdminResponse: message})
}

// decideOperation returns the change of the first waiting operation that is valid and has an effect.
func (l *leader) decideOperation() *controlpb.Change {
	for queue := &l.operations; len(queue.waiting) > 0; queue.waiting = queue.waiting[1:] {
		next := queue.waiting[0]
		change, detail, err := l.planOperation(next.request)
		if errors.Is(err, errSurveyPending) {
			return nil
		}
		next.response = &twinkvv1.OperationResponse{Changed: change != nil, Detail: detail}
		if change != nil {
			change.Events = append(change.Events, l.makeEvent(controlpb.EventOperator, next.actor, detail))
			return change
		}
		l.sendAdminResponse(next.from, next.id, next.response, err)
	}
	return nil
}

// finishOperation answers the proposed operation once its change is applied.
func (l *leader) finishOperation() {
	queue := &l.operations
	if len(queue.waiting) == 0 || queue.waiting[0].response == nil || l.appliedIndex != l.group.GetLastID().Index {
		return
	}
	done := queue.waiting[0]
	queue.waiting, queue.finished = queue.waiting[1:], append(queue.finished[max(0, len(queue.finished)+1-maxOperationCount):], done)
	if _, isConfirmation := done.request.(*twinkvv1.ConfirmNoPromotionRequest); isConfirmation {
		l.isContinuous = true
	}
	if placement, isPlacement := done.request.(*twinkvv1.PlaceShardsRequest); isPlacement && len(placement.LateNodes) == 0 {
		done.response.RecoveryEpochs = l.listImportEpochs(placement.Shards)
	}
	l.sendAdminResponse(done.from, done.id, done.response, nil)
}
