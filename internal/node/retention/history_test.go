package retention

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/storage/space"
)

func TestHistoryYieldsToDiskSpace(t *testing.T) {
	// An epoch lasts one second.
	const currentEpoch, heldEpoch, secondaryEpoch = 10_000, 1_000, 2_000
	cases := []struct {
		freeSize                                       int64
		floorEpoch, expectedPrimary, expectedSecondary base.Epoch
	}{
		{400, secondaryEpoch, heldEpoch, heldEpoch},
		{275, secondaryEpoch, secondaryEpoch, secondaryEpoch},
		{275, base.MaxEpoch, currentEpoch - 30, currentEpoch - 30},
		{250, secondaryEpoch, secondaryEpoch, secondaryEpoch},
		{250, base.MaxEpoch, currentEpoch, currentEpoch},
		{249, secondaryEpoch, currentEpoch, secondaryEpoch},
		{200, secondaryEpoch, currentEpoch, secondaryEpoch},
		{199, secondaryEpoch, currentEpoch + 1, currentEpoch + 1},
	}
	var history History
	history.AddHold(0, 1, heldEpoch, time.Minute)
	for _, c := range cases {
		conditions := Conditions{
			Retention: time.Hour, Disk: space.Usage{ReserveSize: 100}, CurrentEpoch: currentEpoch,
			FindEpoch: func(retention time.Duration) base.Epoch { return currentEpoch - base.Epoch(retention.Seconds()) },
		}
		history.SetSecondaryEpoch(c.floorEpoch)
		conditions.Disk.SetFreeSize(c.freeSize)
		require.Equal(t, c.expectedPrimary, history.UpdateBound(conditions), "free_size=%d", c.freeSize)
		conditions.IsInSecondarySite = true
		require.Equal(t, c.expectedSecondary, history.UpdateBound(conditions), "free_size=%d", c.freeSize)
	}
}

func TestPrimaryHistoryYieldsOnlyToSustainedGrowth(t *testing.T) {
	const floorEpoch, startEpoch, reserveSize = 10, 1_000, 1_000
	var history History
	history.SetSecondaryEpoch(floorEpoch)
	elapsedSeconds := 0
	// advanceDisk changes the free space linearly, and returns the highest bound.
	advanceDisk := func(seconds int, firstFreeSize, lossPerSecond int64) (bound base.Epoch) {
		for second := range int64(seconds) {
			elapsedSeconds++
			currentEpoch := startEpoch + base.Epoch(elapsedSeconds)
			conditions := Conditions{
				Now: env.Instant(0).Add(time.Duration(elapsedSeconds) * time.Second), Retention: time.Minute, CurrentEpoch: currentEpoch,
				Disk:      space.Usage{ReserveSize: reserveSize},
				FindEpoch: func(retention time.Duration) base.Epoch { return currentEpoch - base.Epoch(retention.Seconds()) },
			}
			conditions.Disk.SetFreeSize(firstFreeSize - second*lossPerSecond)
			bound = max(bound, history.UpdateBound(conditions))
		}
		return bound
	}
	require.EqualValues(t, floorEpoch, advanceDisk(60, 9_000, 0))
	require.EqualValues(t, floorEpoch, advanceDisk(60, 2_900, 5), "one large file, and a slow load")
	require.EqualValues(t, floorEpoch, advanceDisk(60, 9_000, 100), "a fast load above space.LevelLow")
	require.Greater(t, advanceDisk(1, 2_990, 0), base.Epoch(floorEpoch), "that load at space.LevelLow")
	advanceDisk(60, 9_000, 0)
	require.Greater(t, advanceDisk(1, 2_990, 0), base.Epoch(floorEpoch), "incomplete history")
	history.SetSecondaryEpoch(startEpoch + base.Epoch(elapsedSeconds))
	laterFloor := startEpoch + elapsedSeconds
	require.EqualValues(t, laterFloor, advanceDisk(120, 2_990, 0), "the history of a later outage")
}
