package leader

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
)

// mergeAudit adds the events of earlier generations that only a rejoining controller holds.
func (l *Leader) mergeAudit(change *controlpb.Change, events []*twinkvv1.AuditEvent) {
	for _, event := range events {
		detail := strings.TrimSuffix(event.Detail, metadata.UnconfirmedSuffix)
		isSame := func(known *twinkvv1.AuditEvent) bool {
			return strings.TrimSuffix(known.Detail, metadata.UnconfirmedSuffix) == detail &&
				proto.Equal(known.Time, event.Time)
		}
		if event.Generation < l.state.Stored.Generation && !slices.ContainsFunc(l.state.Stored.Audit, isSame) &&
			!slices.ContainsFunc(change.Events, isSame) {
			change.Events = append(change.Events, event)
		}
	}
}

func (l *Leader) makeEvent(kind, actor, detail string) *twinkvv1.AuditEvent {
	return &twinkvv1.AuditEvent{
		Time: timestamppb.New(l.environment.GetWallTime()), Kind: kind, Generation: l.state.Stored.Generation,
		StateId: uint64(l.state.Mode.ActiveID), Mode: l.state.Mode.ActiveID.GetMode().String(), Actor: actor,
		Detail: detail,
	}
}

// addEvent records an action of the controller itself in change.
func (l *Leader) addEvent(change *controlpb.Change, kind, format string, arguments ...any) *controlpb.Change {
	change.Events = append(change.Events, l.makeEvent(kind, metadata.ControllerActor, fmt.Sprintf(format, arguments...)))
	return change
}
