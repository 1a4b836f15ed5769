package markergate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

func TestMarkerGate(t *testing.T) {
	const asyncID, firstRecoveryID, secondRecoveryID base.StateID = 2, 3, 6
	var gate Gate
	var now env.Instant
	observeCount := func(stateID base.StateID, count int) bool {
		now = now.Add(timing.MarkerDeferralTimeout / 2)
		return gate.ObserveCount(now, stateID, count)
	}
	require.False(t, observeCount(asyncID, 0))
	for count := 10; count > 0; count-- {
		require.False(t, observeCount(firstRecoveryID, count))
		require.False(t, gate.AllowsMarker(firstRecoveryID))
	}
	require.True(t, observeCount(firstRecoveryID, 0))
	require.False(t, observeCount(firstRecoveryID, 5))
	require.True(t, gate.AllowsMarker(firstRecoveryID), "the gate stays open")
	require.False(t, gate.AllowsMarker(secondRecoveryID))

	require.False(t, observeCount(secondRecoveryID, 4))
	require.False(t, observeCount(secondRecoveryID, 5))
	require.True(t, observeCount(secondRecoveryID, 4), "an oscillating count is no progress")
	require.False(t, observeCount(secondRecoveryID, 3))
	require.False(t, gate.AllowsMarker(secondRecoveryID), "progress after the timeout closes the gate")
	require.True(t, observeCount(secondRecoveryID, 0))
}
