package leader

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
)

func (l *Leader) checkCaller(received *operation) error {
	return controlpb.CheckCaller(received.certificateName, l.state.Settings.RevokedNames.AddNames(l.options.LearnedRevokedNames.List()))
}

// planCallerOperation is planOperation, unless the caller's certificate was revoked while next was waiting.
func (l *Leader) planCallerOperation(next *operation) (*controlpb.Change, string, error) {
	if err := l.checkCaller(next); err != nil {
		return nil, "", err
	}
	return l.planOperation(next.request, next.actor)
}

// decideRevocations restores the revoked names that other processes know, and that a rollback or a promotion has omitted.
func (l *Leader) decideRevocations() *controlpb.Change {
	settings := &l.state.Settings
	known := slices.Concat(l.options.LearnedRevokedNames.List(), l.arbiter.ListFurtherRevokedNames(l.now))
	names := l.state.Topology.ListUnusedNames(settings.RevokedNames.ListMissing(known), settings)
	if len(names) == 0 {
		return nil
	}
	next := proto.CloneOf(l.state.Stored.Settings)
	next.RevokedNames = append(next.RevokedNames, names...)
	return l.audit.AddEvent(&controlpb.Change{Settings: next}, controlpb.EventNode, "restored the revoked names %q, which other processes had stored", names)
}
