package monitoring_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

var metricNamePattern = regexp.MustCompile(`twinkv_[a-z_]*[a-z]\b`)

func TestMetricsMatchTheAlertsAndTheManual(t *testing.T) {
	f := e2e.Start(t, devcluster.Options{TLS: true})
	f.RunCommand("put", "key", "value")
	fetchText := func(name, path string) string {
		body, err := f.Cluster.Fetch(t.Context(), f.FindServer(name), path)
		require.NoError(t, err)
		return string(body)
	}
	var metrics string
	for !strings.Contains(metrics, "\ntwinkv_controller_reachable 1\n") { // An election hides the cluster's metrics.
		require.NoError(t, f.Context.Err())
		metrics = fetchText("east-1", "/metrics") + fetchText("east-2", "/metrics")
	}
	for _, line := range []string{
		`twinkv_cluster_mode{mode="sync"} 1`, `twinkv_cluster_mode{mode="async"} 0`, "twinkv_cluster_shards 64", "twinkv_node_state_id 1",
		"twinkv_sync_writes_total 1", `twinkv_write_duration_seconds_bucket{le="10"} 1`,
	} {
		require.Contains(t, metrics, "\n"+line+"\n")
	}
	require.NotRegexp(t, `[{,]shard\w*=`, metrics)

	alerts, err := os.ReadFile("../../../deploy/prometheus/alerts.yml")
	require.NoError(t, err)
	// The names with job: are those of recording rules.
	for _, name := range metricNamePattern.FindAllString(strings.ReplaceAll(string(alerts), "job:twinkv_", "job:"), -1) {
		require.Regexp(t, `\n`+name+`[ {]`, metrics)
	}
	manual, err := os.ReadFile("../../../docs/operating/monitoring.md")
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(`# TYPE (twinkv_\w+)`).FindAllStringSubmatch(metrics, -1) {
		require.Contains(t, string(manual), "`"+match[1]+"`")
	}

	for _, name := range metricNamePattern.FindAllString(string(manual), -1) {
		require.Contains(t, metrics, "# TYPE "+name+" ")
	}

	require.Contains(t, fetchText("west-controller-1", "/metrics"), "process_resident_memory_bytes")
	require.Contains(t, fetchText("west-controller-1", "/metrics"), "twinkv_certificate_expiry_timestamp_seconds")
	require.Contains(t, fetchText("west-controller-1", "/debug/pprof/goroutine?debug=1"), "goroutine profile")
}
