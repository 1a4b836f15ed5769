package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEstimateIncludesUnflushedData(t *testing.T) {
	const unflushedSize, flushedSize = 100 << 10, 10 << 20
	var estimator imageEstimator
	estimator.recordImage(minImageEstimate, unflushedSize)
	require.EqualValues(t, unflushedSize, estimator.correctEstimate(0))
	require.EqualValues(t, unflushedSize, estimator.correctEstimate(minImageEstimate))
	require.InEpsilon(t, flushedSize+unflushedSize, estimator.correctEstimate(flushedSize), 0.001)
}
