package monitoring_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/test/e2e"
)

func TestUnknownValuesAreShownAsUnknown(t *testing.T) {
	f := e2e.Start(t, devcluster.Options{ControllersPerSite: 1})
	f.RunCommand("put", "key", "value")
	f.WaitUntilSettled()
	observer := f.FindServer("east-1")
	waitForText := func(path string, expectedTexts ...string) {
		t.Helper()
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			body, err := f.Cluster.Fetch(t.Context(), observer, path)
			require.NoError(collect, err)
			for _, expected := range expectedTexts {
				require.Contains(collect, string(body), expected)
			}
		}, e2e.Timeout, 100*time.Millisecond)
	}
	// Without the cut, a leader can see its voter die before its learner. The entries of that swap count as writes.
	require.NoError(t, f.Cluster.CutLink(t.Context(), link.Cut{}))
	require.NoError(t, f.Cluster.KillProcesses(t.Context(), "west"))
	waitForText("/v1/status", `"unprotected_shard_count":64`, `"severity":"critical"`)
	waitForText("/readyz", "ok")
	f.RunCommand("put", "key", "value")
	waitForText("/v1/status", `"mode":"async"`, `"single_site_write_count":null`, `"unreplicated_write_count":1,`)
	waitForText("/metrics", "\ntwinkv_cluster_single_site_writes +Inf\n", "\ntwinkv_cluster_unreplicated_writes 1\n")
	require.Regexp(t, `In one site only +unknown; up to 1 write if`, f.RunCommand("status"))

	require.NoError(t, f.Cluster.KillProcesses(t.Context(), "east-2"))
	waitForText("/v1/status", `"single_site_write_count":null`, `"unavailable_shard_count":64`)
	waitForText("/metrics", "\ntwinkv_cluster_single_site_writes +Inf\n")
	require.Eventually(t, func() bool {
		_, err := f.Cluster.Fetch(t.Context(), observer, "/readyz")
		return err != nil
	}, e2e.Timeout, 100*time.Millisecond)

	require.NoError(t, f.Cluster.KillProcesses(t.Context(), "east-controller-1"))
	waitForText("/v1/status", `"stale":true`, `"state_id":null`, `"unavailable_shard_count":null`, `"history":[]`)
	require.Contains(t, f.TryCommand("status").Stdout, "state unknown")
}

// Otherwise the check of a restart node by node would pass although the controller has not returned.
func TestControllerExitsAfterItsLastHeartbeatExpires(t *testing.T) {
	f := e2e.Start(t, devcluster.Options{NodeCount: 4})
	signaledAt := time.Now()
	require.NoError(t, f.Cluster.TerminateProcesses(f.Context, "west-controller-1"))
	require.Greater(t, time.Since(signaledAt), timing.ControllerSuspectTimeout)
}
