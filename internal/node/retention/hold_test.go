package retention

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
)

func TestHistoryHoldsExpireUnlessRenewed(t *testing.T) {
	var holds historyHolds
	holds.addHold(0, historyHold{id: 5, epoch: 5, expiresAt: 10})
	holds.addHold(0, historyHold{id: 7, epoch: 7, expiresAt: 30})
	holds.addHold(9, historyHold{id: 5, epoch: 5, expiresAt: 20})
	require.Len(t, holds.named, 2)
	require.Equal(t, base.Epoch(5), holds.findOldestEpoch(19))
	require.Equal(t, base.Epoch(7), holds.findOldestEpoch(20))
	require.Equal(t, base.MaxEpoch, holds.findOldestEpoch(30))
}
