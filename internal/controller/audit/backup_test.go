package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
)

func TestShardAccessIsAuditedOnlyOutsideRecordedCommand(t *testing.T) {
	var events []*twinkvv1.AuditEvent
	now := time.Unix(1_800_000_000, 0)
	makeEvent := func(actor, detail string) *twinkvv1.AuditEvent {
		event := &twinkvv1.AuditEvent{Time: timestamppb.New(now), Actor: actor, Detail: controlpb.BackupEventPrefix + detail}
		controlpb.ConvertEvents(event)
		return event
	}
	addEvent := func(detail string) { events = append(events, makeEvent("a@host:1", detail)) }
	requireCoverage := func(delay time.Duration, expected bool) {
		t.Helper()
		now = now.Add(delay)
		require.Equal(t, expected, IsAccessCovered(events, makeEvent("a@host:2", "called CopyShard")))
		require.False(t, IsAccessCovered(events, makeEvent("b@host:1", "called CopyShard")))
		require.False(t, IsAccessCovered(events, makeEvent("a@host:2", "started a backup")))
	}
	requireCoverage(0, false)
	addEvent("started a backup")
	addEvent("started a revert")
	addEvent("did not finish a revert")
	requireCoverage(time.Hour, true)
	addEvent("finished a backup")
	requireCoverage(time.Second, true)
	requireCoverage(time.Minute, false)
	addEvent("called ImportKeys")
	requireCoverage(0, false)
	addEvent("called CopyShard")
	requireCoverage(9*time.Minute, true)
	requireCoverage(2*time.Minute, false)
	now = now.Add(23 * time.Hour) // Only the end of the first backup is within maxCommandDuration.
	addEvent("started a backup")
	requireCoverage(2*time.Minute, true)
	requireCoverage(24*time.Hour, false)
}
