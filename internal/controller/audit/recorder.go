// Package audit creates the events of the audit log, which `twinkv history` prints.
//
// An event is committed by the change that it describes.
package audit

import (
	"fmt"
	"slices"
	"strings"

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
	for _, event := range events {
		detail := strings.TrimSuffix(event.Detail, metadata.UnconfirmedSuffix)
		isSame := func(known *twinkvv1.AuditEvent) bool {
			return strings.TrimSuffix(known.Detail, metadata.UnconfirmedSuffix) == detail &&
				proto.Equal(known.Time, event.Time)
		}
		if event.Generation < r.state.Stored.Generation && !slices.ContainsFunc(r.state.Stored.Audit, isSame) &&
			!slices.ContainsFunc(change.Events, isSame) {
			change.Events = append(change.Events, event)
		}
	}
}

func (r *Recorder) MakeEvent(kind, actor, detail string) *twinkvv1.AuditEvent {
	return &twinkvv1.AuditEvent{
		Time: timestamppb.New(r.environment.GetWallTime()), Kind: kind, Generation: r.state.Stored.Generation,
		StateId: uint64(r.state.Mode.ActiveID), Mode: r.state.Mode.ActiveID.GetMode().String(), Actor: actor,
		Detail: detail,
	}
}

// AddEvent records an action of the controller itself in change.
func (r *Recorder) AddEvent(change *controlpb.Change, kind, format string, arguments ...any) *controlpb.Change {
	change.Events = append(change.Events, r.MakeEvent(kind, metadata.ControllerActor, fmt.Sprintf(format, arguments...)))
	return change
}
