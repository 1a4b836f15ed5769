package jobdriver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
)

func TestExcessJobsAreLargestStagedOnes(t *testing.T) {
	r := Reservation{startedSize: 10, stagedSizes: map[command.JobID]int64{1: 50, 2: 5, 3: 20}}
	for freeSize, expected := range map[int64][]command.JobID{85: nil, 84: {1}, 34: {3, 1}, 14: {2, 3, 1}, 9: nil} {
		require.Equal(t, expected, r.ListExcessJobs(func(size int64) bool { return size <= freeSize }), "freeSize=%d", freeSize)
	}
}
