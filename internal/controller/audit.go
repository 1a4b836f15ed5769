package controller

import (
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

const (
	// auditTailCount is the number of events that a rejoining controller carries into a later generation.
	auditTailCount    = 256
	unconfirmedSuffix = " (unconfirmed: the generation ended before this controller saw it commit)"
)

// listFinalEvents returns the audit log of a generation that has ended. An event that is in the Raft log but
// not applied may have taken effect, so it is included and marked.
func (c *Controller) listFinalEvents() []*twinkvv1.AuditEvent {
	events := slices.Clone(c.state.stored.Audit)
	for _, entry := range c.group.GetEntries(c.group.GetAppliedMeta().Index+1, c.group.GetLastID().Index, math.MaxInt32) {
		var change controlpb.Change
		if entry.Kind != raft.EntryNormal || proto.Unmarshal(entry.Data, &change) != nil {
			continue
		}
		for _, event := range change.Events {
			event.Detail += unconfirmedSuffix
			events = append(events, event)
		}
	}
	return events
}

// mergeAudit adds the events of earlier generations that only a rejoining controller holds.
func (l *leader) mergeAudit(change *controlpb.Change, events []*twinkvv1.AuditEvent) {
	for _, event := range events {
		isSame := func(known *twinkvv1.AuditEvent) bool {
			return strings.TrimSuffix(known.Detail, unconfirmedSuffix) == strings.TrimSuffix(event.Detail, unconfirmedSuffix) && proto.Equal(known.Time, event.Time)
		}
		if event.Generation < l.state.stored.Generation && !slices.ContainsFunc(l.state.stored.Audit, isSame) && !slices.ContainsFunc(change.Events, isSame) {
			change.Events = append(change.Events, event)
		}
	}
}

func (c *Controller) countAuditEvents() uint32 {
	if c.state == nil {
		return 0
	}
	return uint32(len(c.state.stored.Audit))
}
