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
	const promotionCount = 500
	for range promotionCount {
		gaps, id = gaps.SkipStateIDs(id+102, 1)
		require.Equal(t, ModeAsync, id.GetMode())
	}
	require.Len(t, gaps, promotionCount)
	require.EqualValues(t, maxStateIDGapSize-1, gaps[99].Last-gaps[99].First)
	require.Greater(t, gaps[promotionCount-1].Last-gaps[promotionCount-1].First, StateID(15_000))
	require.Less(t, (id + 1_000_000).GetFirstEpoch(), MaxEpoch)
}
