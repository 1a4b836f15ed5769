package metadata_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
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
