package space

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/internal/core/env"
)

func TestLevelRisesAtOnceAndFallsWithHysteresis(t *testing.T) {
	usage := Usage{ReserveSize: 80}
	for _, step := range []struct {
		freeSize int64
		expected Level
	}{
		{240, LevelNormal}, {239, LevelLow}, {160, LevelLow}, {159, LevelFull}, {169, LevelFull}, {170, LevelLow},
		{0, LevelExhausted}, {89, LevelExhausted}, {90, LevelFull}, {249, LevelLow}, {250, LevelNormal},
	} {
		usage.SetFreeSize(step.freeSize)
		require.Equal(t, step.expected, usage.Level, "freeSize=%d", step.freeSize)
	}
}

func TestBallastOutlivesMonitor(t *testing.T) {
	const checkpointSize = 1 << 20
	directory := t.TempDir()
	monitor, err := OpenMonitor(directory, checkpointSize, func(err error) { t.Error(err) })
	require.NoError(t, err)
	require.EqualValues(t, checkpointsPerReserve*checkpointSize, monitor.GetUsage().ReserveSize)
	require.NoError(t, monitor.Close())
	var stat unix.Stat_t
	require.NoError(t, unix.Stat(filepath.Join(directory, BallastName), &stat))
	require.GreaterOrEqual(t, stat.Blocks*statBlockSize, int64(checkpointsPerBallast*checkpointSize))
}

func TestCatchUpBudgetLimitsNetGrowth(t *testing.T) {
	var budget CatchUpBudget
	var now env.Instant
	for _, step := range []struct {
		name                              string
		headroomSize, addedSize, expected int64
	}{
		{"start", 2000, 0, 400},
		{"just above MinHeadroomSize", 120, 0, 10},
		{"below MinHeadroomSize", 90, 0, 0},
		{"another program frees space", 1000, 0, 200},
		{"half of the limit is pulled", 800, 100, 100},
		{"the rest is pulled", 600, 100, 0},
		{"pulled deletes free the space", 1000, 0, 200},
		{"a pull is not flushed yet", 1000, 150, 50},
	} {
		usage := Usage{HeadroomSize: step.headroomSize, MinHeadroomSize: 100}
		require.Equal(t, step.expected, budget.ComputeLimit(now, usage, step.addedSize), step.name)
		now = now.Add(FlushDelay)
	}
}
