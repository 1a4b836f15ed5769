package monitoring_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
)

func TestUnknownValuesAreShownAsUnknown(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{ControllersPerSite: 1})
	putKey(t, cluster)
	observer := findProcess(t, cluster, "east-1")
	waitForText := func(path string, expectedTexts ...string) {
		t.Helper()
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			body, err := cluster.Fetch(t.Context(), observer, path)
			require.NoError(collect, err)
			for _, expected := range expectedTexts {
				require.Contains(collect, string(body), expected)
			}
		}, testTimeout, 100*time.Millisecond)
	}
	require.NoError(t, cluster.KillProcesses(t.Context(), "west"))
	waitForText("/v1/status", `"unprotected_shard_count":64`, `"severity":"critical"`)
	waitForText("/readyz", "ok")

	require.NoError(t, cluster.KillProcesses(t.Context(), "east-2"))
	waitForText("/v1/status", `"single_site_write_count":null`, `"unavailable_shard_count":64`)
	waitForText("/metrics", "\ntwinkv_cluster_single_site_writes +Inf\n")
	require.Eventually(t, func() bool {
		_, err := cluster.Fetch(t.Context(), observer, "/readyz")
		return err != nil
	}, testTimeout, 100*time.Millisecond)

	require.NoError(t, cluster.KillProcesses(t.Context(), "east-controller-1"))
	waitForText("/v1/status", `"stale":true`, `"state_id":null`, `"unavailable_shard_count":null`, `"history":[]`)
	require.Contains(t, devtest.RunCommand(t, cluster, "status").Stdout, "state unknown")
}
