package retention

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/space"
)

func TestHistoryYieldsToDiskSpace(t *testing.T) {
	// An epoch lasts one second.
	const currentEpoch, heldEpoch, secondaryEpoch = 10_000, 1_000, 2_000
	cases := []struct {
		freeSize             int64
		floorEpoch, expected base.Epoch
	}{
		{400, secondaryEpoch, heldEpoch},
		{275, secondaryEpoch, secondaryEpoch},
		{275, base.MaxEpoch, currentEpoch - 30},
		{250, secondaryEpoch, secondaryEpoch},
		{250, base.MaxEpoch, currentEpoch},
		{200, secondaryEpoch, secondaryEpoch},
		{199, secondaryEpoch, currentEpoch + 1},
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
		require.Equal(t, c.expected, history.UpdateBound(conditions), "free_size=%d", c.freeSize)
		conditions.IsInSecondarySite = true
		require.Equal(t, c.expected, history.UpdateBound(conditions), "free_size=%d", c.freeSize)
	}
}
