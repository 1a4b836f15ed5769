package base

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIterateStateIDsOmitsGaps(t *testing.T) {
	gaps := StateIDGaps{{3, 5}, {6, 8}, {10, 12}}
	require.Equal(t, []StateID{1, 2, 9, 13}, slices.Collect(gaps.IterateStateIDs(1, 13)))
	require.Equal(t, []StateID{9}, slices.Collect(gaps.IterateStateIDs(4, 11)))
	require.Empty(t, slices.Collect(gaps.IterateStateIDs(3, 8)))
	require.Equal(t, []StateID{1, 2}, slices.Collect(StateIDGaps(nil).IterateStateIDs(1, 2)))
}

func TestStateIDGapsKeepModeAndLeaveEpochs(t *testing.T) {
	var gaps StateIDGaps
	id := StateID(2)
	for range 2 * maxStateIDGapCount {
		gaps, id = gaps.SkipStateIDs(id + 102)
		require.Equal(t, ModeAsync, id.GetMode())
	}
	require.Len(t, gaps, maxStateIDGapCount)
	require.Less(t, id.GetFirstEpoch(), MaxEpoch/2)
}
