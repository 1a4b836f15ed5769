package agent

import (
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

const (
	deferredEventsRecordKey = "agent/deferred-events"
	// maxDeferredEventCount bounds the record, which has one event for each caller's host and method.
	maxDeferredEventCount = 256
)

// deferredEvents wait for a controller leader, of any generation.
type deferredEvents struct {
	stored *controlpb.DeferredEvents
	// nextAttemptAt is env.Never while the first event is being submitted.
	nextAttemptAt env.Instant
}

// RecordAuditEvent passes request to the controller leader. If none takes it now, the node stores it until one does.
func (a *Agent) RecordAuditEvent(actor string, request *twinkvv1.RecordBackupEventRequest) {
	event := &controlpb.DeferredEvent{Actor: actor, Request: request, OccurredUnixNs: a.environment.GetWallTime().UnixNano()}
	if !a.hasLeader(a.environment.GetInstant()) {
		a.deferEvent(event)
		return
	}
	a.SubmitAdmin(actor, request, func(_ proto.Message, err error) {
		if err != nil {
			a.deferEvent(event)
		}
	})
}

func (a *Agent) deferEvent(event *controlpb.DeferredEvent) {
	caller := event.Actor[:strings.LastIndexByte(event.Actor, ':')+1] // Each connection has another port.
	stored := a.deferred.stored
	switch {
	case slices.ContainsFunc(stored.Events, func(earlier *controlpb.DeferredEvent) bool {
		return strings.HasPrefix(earlier.Actor, caller) && earlier.Request.GetMethod() == event.Request.Method
	}):
	case len(stored.Events) >= maxDeferredEventCount:
		a.options.Logger.Warn("the audit log lacks a call", "actor", event.Actor, "method", event.Request.Method, "deferred_count", len(stored.Events))
	default:
		stored.Events = append(stored.Events, event)
		a.host.SaveRecord(deferredEventsRecordKey, controlpb.Marshal(stored), nil)
	}
}

// submitDeferredEvent adds the time of the call to the detail, because the event gets the leader's time.
func (a *Agent) submitDeferredEvent(now env.Instant) {
	stored := a.deferred.stored
	if len(stored.Events) == 0 || now < a.deferred.nextAttemptAt || !a.hasLeader(now) {
		return
	}
	event := stored.Events[0]
	request := proto.CloneOf(event.Request)
	request.Detail += ", first at " + time.Unix(0, event.OccurredUnixNs).UTC().Format(time.RFC3339)
	a.deferred.nextAttemptAt = env.Never
	a.SubmitAdmin(event.Actor, request, func(_ proto.Message, err error) {
		a.deferred.nextAttemptAt = a.environment.GetInstant()
		if err != nil && status.Code(err) != codes.InvalidArgument {
			a.deferred.nextAttemptAt = a.deferred.nextAttemptAt.Add(timing.AdminOperationTimeout)
			return
		}
		if err != nil {
			a.options.Logger.Warn("the audit log lacks a call", "actor", event.Actor, "method", request.Method, "error", err)
		}
		stored.Events = stored.Events[1:]
		a.host.SaveRecord(deferredEventsRecordKey, controlpb.Marshal(stored), nil)
	})
}
