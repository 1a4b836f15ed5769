package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEstimateIncludesUnflushedData(t *testing.T) {
	const unflushedSize, flushedSize = 100 << 10, 10 << 20
	var estimator snapshotEstimator
	estimator.recordSnapshot(minSnapshotEstimate, unflushedSize)
	require.EqualValues(t, unflushedSize, estimator.correctEstimate(0))
	require.EqualValues(t, unflushedSize, estimator.correctEstimate(minSnapshotEstimate))
	require.InEpsilon(t, flushedSize+unflushedSize, estimator.correctEstimate(flushedSize), 0.001)
}
