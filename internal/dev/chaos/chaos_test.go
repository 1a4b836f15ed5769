package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
	"github.com/puvela/twinkv/internal/dev/workload"
)

func makeTestOptions(t *testing.T) Options {
	if testing.Short() {
		t.Skip("-short excludes tests that start a cluster")
	}
	spec, err := workload.LoadSpec("mixed")
	require.NoError(t, err)
	catchUp := CatchUpOptions{Scale: 200, BacklogMegabytes: 1, BacklogSpec: spec}
	return Options{Spec: spec, Rate: 300, Seed: 1, CatchUp: catchUp, Progress: t.Output(), Cluster: devcluster.Options{
		BinaryPath: devtest.GetBinaryPath(t), Directory: t.TempDir(), NodeCount: 4, ShardCount: 32,
		Settings: topology.Settings{RecoverAfter: time.Second},
	}}
}

// Each scenario must meet its requirements on real processes. Its performance targets are not asserted.
func TestScenarios(t *testing.T) {
	for name, duration := range map[string]time.Duration{
		"link-cut": time.Second, "primary-kill": 2 * time.Second, "secondary-pause": 2 * time.Second,
		"slow-cpu":        2 * time.Second,
		"unmounted-disks": 0, "swapped-disks": 0, "deleted-disk": 0, "duplicate-process": 2 * time.Second,
		"site-bit-flips": 0, "cluster-kill": 0, "only-site-restart": 0, "promote-async": time.Second,
		"arbiter-rollback": time.Second, "manual-promote-cut": time.Second, "repair-primary": time.Second,
		"remove-needed-nodes": 0, "promote-during-refill": 0, "rejoin-before-export": time.Second, "catch-up": time.Second,
		"rejoin-incremental": time.Second,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := makeTestOptions(t)
			options.Duration = duration
			options.Cluster.NodeCount = max(options.Cluster.NodeCount, FindScenario(name).MinNodeCount)
			require.Empty(t, RunScenario(t.Context(), FindScenario(name), options).ListFailures(false))
		})
	}
}

// A promotion in async loses writes. If the scenario conceals its report, the common checks must fail.
func TestUnreportedLossFailsScenario(t *testing.T) {
	t.Parallel()
	result := RunScenario(t.Context(), &Scenario{Duration: time.Second, run: func(t *trial) {
		runPromotionInAsync(t)
		t.loads[0].possiblyMissing = nil
	}}, makeTestOptions(t))
	require.False(t, result.Passed)
	require.Len(t, result.ListFailures(false), 1)
	require.Contains(t, result.ListFailures(false)[0].Name, "read-back")
	require.Positive(t, result.Loads[0].MissingWritesByStateID[2])
}
