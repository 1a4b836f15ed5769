package main

import (
	"flag"
	"log/slog"
	"os"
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

// TestMain lets the recorder start this executable as a client process.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == recorder.LedgerClientCommand {
		main()
		return
	}
	m.Run()
}

func TestTransfersStayWholeUnderFaults(t *testing.T) {
	if !*checksRealTime {
		t.Skip("requires -real-time")
	}
	_, result := checkLocalCluster(t, 200, "kill-primary-node", "promote-consistent")
	require.Positive(t, result.Figures["transfers/dropped_acknowledged"])
}

// checkLocalCluster requires that the record of scenarios violates no promise.
func checkLocalCluster(t *testing.T, transferRate int, scenarios ...string) (*record.Record, *checker.Result) {
	options := localOptions{
		directory:    t.TempDir(),
		clusterFlags: []string{"--nodes", "6", "--shards", "64", "--async-after", "1s", "--recover-after", "1s"},
		transferRate: transferRate,
		load:         recorder.Options{Rate: 300, GroupCount: 50, FollowsFeed: transferRate > 0},
		faults: driver.Options{
			Operator:  driver.Operator{BinaryPath: devtest.GetBinaryPath(t)},
			Scenarios: scenarios,
			Logger:    slog.New(slog.NewTextHandler(t.Output(), nil)),
		},
	}
	require.NoError(t, recordLocalCluster(t.Context(), options))
	input, err := record.LoadRecord(options.getRecordDirectory())
	require.NoError(t, err)
	result := checker.CheckRecord(input, checkOptions)
	for promise, outcome := range result.Promises {
		assert.Empty(t, outcome.Examples, promise)
	}
	require.True(t, result.Passed)
	return input, result
}

var checkOptions = checker.Options{DeadlineTolerance: defaultDeadlineTolerance}

// TestPromisesHoldUnderFaults checks a short record, and then the same record with the promotion's loss concealed.
func TestPromisesHoldUnderFaults(t *testing.T) {
	if !*checksRealTime {
		t.Skip("requires -real-time")
	}
	input, result := checkLocalCluster(t, 0, "wipe-disk", "promote-async-state-id")
	require.Positive(t, result.Figures["dropped_acknowledged_writes"])

	for _, event := range input.Events {
		if event.Promotion != nil {
			event.Promotion.Shards = nil
		}
	}
	require.Positive(t, checker.CheckRecord(input, checkOptions).Promises[checker.PromiseLinearizable].ViolationCount)
}
