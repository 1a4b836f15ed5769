package audit

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/version"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/core/env"
)

// Recorder creates the events of one leader.
type Recorder struct {
	state       *metadata.State
	environment env.Environment
}

// NewRecorder returns a Recorder whose events carry the generation and the active state ID of state.
func NewRecorder(state *metadata.State, environment env.Environment) *Recorder {
	return &Recorder{state: state, environment: environment}
}

// MergeEvents adds the events of earlier generations that only a rejoining controller holds.
func (r *Recorder) MergeEvents(change *controlpb.Change, events []*twinkvv1.AuditEvent) {
	controlpb.ConvertEvents(events...)
	merged := change.Events // One controller can hold several events with the same time.
	for _, event := range events {
		isSame := func(known *twinkvv1.AuditEvent) bool {
			return proto.Equal(known.Time, event.Time) && known.Generation == event.Generation && known.Kind == event.Kind &&
				known.Action == event.Action && known.Subject == event.Subject
		}
		if event.Generation < r.state.Stored.Generation && !slices.ContainsFunc(r.state.Stored.Audit, isSame) &&
			!slices.ContainsFunc(merged, isSame) {
			change.Events = append(change.Events, event)
		}
	}
}

func (r *Recorder) MakeEvent(kind, actor, detail string) *twinkvv1.AuditEvent {
	return &twinkvv1.AuditEvent{
		Time: timestamppb.New(r.environment.GetWallTime()), Kind: kind, Generation: r.state.Stored.Generation,
		StateId: uint64(r.state.Mode.ActiveID), Mode: r.state.Mode.ActiveID.GetMode().String(), Actor: actor,
		Detail: detail, Action: twinkvv1.AuditAction_AUDIT_ACTION_OTHER,
	}
}

// AddEvent records an action of the controller itself in change.
func (r *Recorder) AddEvent(change *controlpb.Change, kind, format string, arguments ...any) *controlpb.Change {
	change.Events = append(change.Events, r.MakeEvent(kind, metadata.ControllerActor, fmt.Sprintf(format, arguments...)))
	return change
}

// MakeOperatorEvent returns the event of an operator's request, whose plan has returned detail.
func (r *Recorder) MakeOperatorEvent(request proto.Message, actor, detail string) *twinkvv1.AuditEvent {
	event := r.MakeEvent(controlpb.EventOperator, actor, detail)
	switch request := request.(type) {
	case *twinkvv1.RetireNodesRequest, *controlpb.RecordSalvageRequest:
		event.Action = twinkvv1.AuditAction_AUDIT_ACTION_RECOVERY
	case *twinkvv1.PlaceShardsRequest:
		if len(request.LateNodes) == 0 {
			event.Action = twinkvv1.AuditAction_AUDIT_ACTION_RECOVERY
		}
	case *twinkvv1.RecordBackupEventRequest:
		event.Action, event.Subject = request.Action, request.Method
		if request.Reconcile {
			event.Action = twinkvv1.AuditAction_AUDIT_ACTION_APPLY
		}
		controlpb.ConvertEvents(event)
	}
	return event
}

// AddNewStore records that a node has joined with the store of record. keepsDisk is set if it still has the data of an earlier one.
func (r *Recorder) AddNewStore(change *controlpb.Change, record *controlpb.NodeRecord, keepsDisk bool) {
	name, serial, infix := record.Node.Spec.Name, record.Node.StoreSerial, controlpb.NewDiskInfix
	if keepsDisk && r.state.Topology.ClusterVersion >= version.V5 {
		infix = " joined with a new store on its earlier disk, epoch "
	}
	event := r.MakeEvent(controlpb.EventNode, metadata.ControllerActor, fmt.Sprintf("%s%s%d", name, infix, serial))
	event.Action, event.Subject, event.StoreSerial = twinkvv1.AuditAction_AUDIT_ACTION_NEW_STORE, name, serial
	change.Events = append(change.Events, event)
}
