package moveplanner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/protocol/placement"
)

func TestRepairProgress(t *testing.T) {
	var progress repairProgress
	describeAt := func(minute, remainingCount int) string {
		now := env.Instant(time.Duration(minute) * time.Minute)
		progress.setRemainingCount(now, remainingCount)
		return progress.describeProgress(now)
	}
	require.Equal(t, "rebuilding replicas: 0 of 100 done", describeAt(1, 100))
	describeAt(2, 0)
	require.True(t, progress.isRunning(), "one report does not end the repair")
	require.Equal(t, "rebuilding replicas: 25 of 100 done, about 6m0s left", describeAt(3, 75))
	describeAt(9, 0)
	describeAt(10, 0)
	require.False(t, progress.isRunning())
	require.Equal(t, "rebuilding replicas: 0 of 10 done", describeAt(20, 10))
	require.Equal(t, "rebuilding replicas: 5 of 10 done, about 1m0s left", describeAt(21, 5))
}

func TestSecondLossPreservesRepairRate(t *testing.T) {
	var planner Planner
	describeAt := func(second int, plan placement.Plan) string {
		planner.updateProgress(env.Instant(time.Duration(second)*time.Second), &plan)
		return planner.description
	}
	describeAt(1, placement.Plan{RepairCount: 100})
	describeAt(9, placement.Plan{IncomingCount: 20})
	require.Equal(t, "rebuilding replicas: 90 of 189 done, about 10s left",
		describeAt(10, placement.Plan{RepairCount: 89, IncomingCount: 10}))
}
