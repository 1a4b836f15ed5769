package main

import (
	"flag"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/devtest"
	"github.com/puvela/twinkv/test/independent/checker"
	"github.com/puvela/twinkv/test/independent/driver"
	"github.com/puvela/twinkv/test/independent/record"
	"github.com/puvela/twinkv/test/independent/recorder"
)

var checksRealTime = flag.Bool("real-time", false, "run the tests of deadlines, which need an otherwise idle machine")

// TestPromisesHoldUnderFaults checks a short record, and then the same record with the promotion's loss concealed.
func TestPromisesHoldUnderFaults(t *testing.T) {
	if !*checksRealTime {
		t.Skip("requires -real-time")
	}
	options := localOptions{
		directory:    t.TempDir(),
		clusterFlags: []string{"--nodes", "6", "--shards", "64", "--async-after", "1s", "--recover-after", "1s"},
		load:         recorder.Options{Rate: 300, GroupCount: 50},
		faults: driver.Options{
			Operator:  driver.Operator{BinaryPath: devtest.GetBinaryPath(t)},
			Scenarios: []string{"wipe-disk", "promote-async-state-id"},
			Logger:    slog.New(slog.NewTextHandler(t.Output(), nil)),
		},
	}
	require.NoError(t, recordLocalCluster(t.Context(), options))
	input, err := record.LoadRecord(options.getRecordDirectory())
	require.NoError(t, err)
	checkOptions := checker.Options{DeadlineTolerance: defaultDeadlineTolerance}
	result := checker.CheckRecord(input, checkOptions)
	for promise, outcome := range result.Promises {
		assert.Empty(t, outcome.Examples, promise)
	}
	require.True(t, result.Passed)
	require.Positive(t, result.Figures["dropped_acknowledged_writes"])

	for _, event := range input.Events {
		if event.Promotion != nil {
			event.Promotion.Shards = nil
		}
	}
	require.Positive(t, checker.CheckRecord(input, checkOptions).Promises[checker.PromiseLinearizable].ViolationCount)
}
