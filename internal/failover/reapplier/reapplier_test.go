package reapplier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

func TestSplitRunsAssignsEachQueueOnce(t *testing.T) {
	for queueCount := range 3 * maxNodeRequestCount {
		var expected, actual []*Queue
		for shard := range queueCount {
			expected = append(expected, &Queue{Shard: base.ShardID(shard)})
		}
		runs := splitRuns([]nodeRun{{queues: expected}})
		require.Len(t, runs, min(queueCount, maxNodeRequestCount))
		for _, run := range runs {
			actual = append(actual, run.queues...)
		}
		require.ElementsMatch(t, expected, actual)
	}
}

// A node stages the parts of only one request, so two concurrent large requests would discard each other.
func TestSplitRunsKeepsMultiTagTransactionsInOneRun(t *testing.T) {
	var queues []*Queue
	for range maxNodeRequestCount {
		queues = append(queues, NewTransactionQueue([]command.ReappliedPart{{}}))
	}
	require.Len(t, splitRuns([]nodeRun{{queues: queues}})[0].queues, len(queues))
}
