package metadata_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/controller/metadata/metadatatest"
)

func TestAuditLogKeepsLastLossEvent(t *testing.T) {
	state := metadatatest.NewState(t)
	state.Stored.Losses = nil // Only a cluster below version 5 depends on the event.
	losses := []*twinkvv1.AuditEvent{{Generation: 1, Detail: controlpb.SalvagePrefix}, {Generation: 1, Detail: controlpb.ForcePrefix}}
	require.NoError(t, state.ApplyChange(&controlpb.Change{Events: losses}))
	for range 3 {
		require.NoError(t, state.ApplyChange(&controlpb.Change{Events: slices.Repeat([]*twinkvv1.AuditEvent{{Generation: 1}}, 7000)}))
	}
	require.Len(t, state.Stored.Audit, 10_001)
	require.Same(t, losses[1], state.Stored.Audit[0])
}

func TestFactsOfReleasedEventsOutlastTrimming(t *testing.T) {
	stored := proto.CloneOf(metadatatest.NewState(t).Encode())
	stored.Generation, stored.AuditFacts = 2, nil
	stored.Audit = []*twinkvv1.AuditEvent{
		{Generation: 1, StateId: 4, Detail: "backup: started a restore of 1"},
		{Generation: 1, StateId: 5, Detail: "the secondary site is unreachable" + controlpb.UnconfirmedSuffix},
		{Generation: 2, StateId: 8, Kind: controlpb.EventPromotion, Detail: "a promoted site west: no-data-loss. None is lost."},
	}
	state, err := metadata.DecodeState(stored)
	require.NoError(t, err)
	require.Equal(t, "a promoted site west", state.Stored.Audit[2].Headline)
	addEventAndTrim := func(detail string) *controlpb.AuditFacts {
		events := append([]*twinkvv1.AuditEvent{{Generation: 2, Detail: detail}}, slices.Repeat([]*twinkvv1.AuditEvent{{Generation: 2}}, metadata.MaxAuditCount)...)
		require.NoError(t, state.ApplyChange(&controlpb.Change{Events: events}))
		state, err = metadata.DecodeState(proto.CloneOf(state.Encode()))
		require.NoError(t, err)
		return state.Stored.AuditFacts
	}
	facts := addEventAndTrim("backup: started a backup")
	require.True(t, facts.HasOnlyClientRequests)
	require.EqualValues(t, 4, facts.PreviousGenerationStateId)
	require.False(t, addEventAndTrim("backup: did not finish a revert of 1").HasOnlyClientRequests)
}
