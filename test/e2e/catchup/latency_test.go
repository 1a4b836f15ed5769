package catchup

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/devtest"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

const (
	benchmarkPath = "../../../bench/catch-up.py"
	// maxLatencyRatio bounds the write p99 of a catch-up, as a multiple of that in sync.
	maxLatencyRatio = 2.0
)

var measuresLatency = flag.Bool("latency", false, "run the tests, which need 8 idle cores, 20 GB of disk space and 3 minutes")

// phaseReport is one phase in the output of the benchmark.
type phaseReport struct {
	WorstRatio float64 `json:"worst_ratio"`
	ErrorCount int     `json:"error_count"`
}

type benchmarkReport struct {
	PeakRate int                    `json:"peak_rate"`
	Phases   map[string]phaseReport `json:"phases"`
}

func runBenchmark(t *testing.T, rate int) (report benchmarkReport) {
	command := exec.CommandContext(t.Context(), devtest.FindProgram(t, "python3"), benchmarkPath,
		"--json", "--cut-seconds", "40", "--timeout-seconds", "25", "--twinkv", devtest.GetBinaryPath(t), "--rate", strconv.Itoa(rate))
	command.Stderr = os.Stderr
	output, err := command.Output()
	require.NoError(t, err)
	t.Logf("rate=%d: %s", rate, output)
	require.NoError(t, json.Unmarshal(output, &report))
	return report
}

func TestKnownIssueCatchUpNearPeakDoublesLatency(t *testing.T) {
	if !*measuresLatency {
		t.Skip("the test needs -latency")
	}
	report := runBenchmark(t, runBenchmark(t, 0).PeakRate*80/100)
	require.Zero(t, report.Phases["sync"].ErrorCount)
	require.Contains(t, report.Phases, "catch-up")
	knownissue.ExpectFailure(t, func(t assert.TestingT) {
		assert.Less(t, report.Phases["catch-up"].WorstRatio, maxLatencyRatio)
		assert.Zero(t, report.Phases["catch-up"].ErrorCount)
	})
}
