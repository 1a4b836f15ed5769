// Package monitoring_test checks the dashboard in headless Chromium, and the metrics of real processes.
package monitoring_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/internal/server/dashboard"
	"github.com/puvela/twinkv/internal/server/pbjson"
	"github.com/puvela/twinkv/test/e2e"
)

func findChromium(t *testing.T) string {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	return path
}

// renderPage returns the document after its first poll.
func renderPage(t *testing.T, url string) string {
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir=" + t.TempDir(),
		"--virtual-time-budget=900", "--dump-dom", url,
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox") // Chromium does not start as root with its sandbox.
	}
	ctx, cancel := context.WithTimeout(t.Context(), e2e.Timeout)
	defer cancel()
	document, err := exec.CommandContext(ctx, findChromium(t), arguments...).Output()
	require.NoError(t, err)
	return string(document)
}

func requirePageText(t *testing.T, url string, expectedTexts ...string) string {
	t.Helper()
	document := renderPage(t, url)
	for _, expected := range expectedTexts {
		require.Contains(t, document, expected)
	}
	return document
}

// waitForPageText renders the page until one document has all of expectedTexts, and returns it.
func waitForPageText(ctx context.Context, t *testing.T, url string, expectedTexts ...string) string {
	t.Helper()
	for {
		document := renderPage(t, url)
		index := slices.IndexFunc(expectedTexts, func(expected string) bool { return !strings.Contains(document, expected) })
		if index < 0 {
			return document
		}
		require.NoError(t, ctx.Err(), "expected %q in %s", expectedTexts[index], document)
	}
}

func TestDashboardFollowsTheCluster(t *testing.T) {
	findChromium(t)
	f := e2e.Start(t, devcluster.Options{Settings: topology.Settings{AsyncAfter: 2 * time.Second, RecoverAfter: time.Second}})
	waitForStatus := func(target string, accept func(*twinkvv1.Status) bool) {
		require.Eventually(t, func() bool {
			status, err := f.Cluster.GetStatus(f.Context, target)
			return err == nil && accept(status)
		}, e2e.Timeout, 100*time.Millisecond)
	}
	primaryURL, secondaryURL := "http://"+f.FindServer("east-1").HTTPAddress, "http://"+f.FindServer("west-1").HTTPAddress
	// A busy machine can make the link degraded for a few seconds.
	waitForPageText(f.Context, t, secondaryURL, "Every acknowledged write is in both sites", "east (primary)", "west-2", "Link up", "in both sites: 64")

	// The first node to serve can win every election. Its transfers would add entries that the cut delays.
	waitForStatus("east-1", func(status *twinkvv1.Status) bool {
		return !status.Stale && status.UnsettledShardCount == 0 && status.ServingShardCount == status.ShardCount
	})
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.RunCommand("put", "key", "value")
	waitForStatus("east-1", func(status *twinkvv1.Status) bool {
		return status.GetUnreplicatedWriteCount() == 1 && status.BlockedShardCount == 0
	})
	waitForPageText(f.Context, t, primaryURL, "up to 1 acknowledged write never reached west", "Secondary unreachable",
		"<dt>Writes in one site only</dt><dd>unknown</dd>", "<dt>Writes never replicated</dt><dd>≤ 1</dd>",
		"no replica reachable in the other site: 64<", "state 2")
	document := waitForPageText(f.Context, t, secondaryURL, "The mode is unknown: east does not answer west-1")
	require.NotContains(t, document, "state 1")

	require.NoError(t, f.Cluster.HealLink(f.Context))
	waitForStatus("west-1", func(status *twinkvv1.Status) bool { return !status.Stale && status.StateId == 4 })
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "east"))
	waitForStatus("west-1", func(status *twinkvv1.Status) bool { return strings.Contains(status.Advice, "fence it") })
	waitForPageText(f.Context, t, secondaryURL, "<dt>State ID</dt><dd>unknown</dd>", "west (secondary)", "unknown: 64",
		"east-1 · unreachable", "2 of 2 storage nodes reachable from here", "<code>twinkv dr fence --confirm-primary-fenced dev --no-evidence</code>")
}

func TestShardMapIsServedWithTLS(t *testing.T) {
	f := e2e.Start(t, devcluster.Options{TLS: true, ControllersPerSite: 1})
	options, err := client.LoadOptions(f.Cluster.GetClientConfigPath())
	require.NoError(t, err)
	viewer := &http.Client{Transport: &http.Transport{TLSClientConfig: options.GetTLSConfig(), DisableKeepAlives: true}}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+f.FindServer("west-1").HTTPAddress+"/dashboard/shards", nil)
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		response, err := viewer.Do(request)
		require.NoError(collect, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(collect, err)
		require.JSONEq(collect, "["+strings.Repeat("1,", 63)+"1]", string(body))
	}, e2e.Timeout, 100*time.Millisecond)
}

// serveDashboard returns the URL of a dashboard whose node always answers with status and usage.
func serveDashboard(t *testing.T, status *twinkvv1.Status, usage *twinkvv1.Usage) string {
	mux := http.NewServeMux()
	mux.Handle("/", dashboard.New(nil))
	for path, document := range map[string]proto.Message{"/v1/status": status, "/dashboard/usage": usage} {
		mux.HandleFunc(path, func(writer http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(writer).Encode(pbjson.Wrap(document))
		})
	}
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func TestDashboardShowsEarlierVerdictBelowTheHeadline(t *testing.T) {
	status := &twinkvv1.Status{
		Severity: "critical", Headline: "All data is in west only",
		Promotion: &twinkvv1.PromotionStatus{Verdict: "no-data-loss", Summary: "No acknowledged write is lost.", PromotedAt: timestamppb.Now()},
	}
	document := requirePageText(t, serveDashboard(t, status, &twinkvv1.Usage{}), status.Headline, "UTC: no-data-loss")
	require.Less(t, strings.Index(document, status.Headline), strings.Index(document, "no-data-loss"))
	require.NotContains(t, document, status.Promotion.Summary)
	require.NotContains(t, document, `data-tone="good"><h3>Promotion`)
}

func TestDashboardDoesNotCountReservedBlocksAsUsed(t *testing.T) {
	disk := &twinkvv1.DiskUsage{TotalBytes: 100e9, UsedBytes: proto.Int64(10e9), FreeBytes: 30e9}
	usage := &twinkvv1.Usage{Nodes: []*twinkvv1.NodeUsage{{Name: "east-1", Rate: &twinkvv1.RequestRate{}, Disk: disk}}}
	requirePageText(t, serveDashboard(t, &twinkvv1.Status{Severity: "ok"}, usage), "<td>10.0 GB of 100.0 GB</td>")
}

func TestDashboardShowsMarkupAsText(t *testing.T) {
	const markup = `<img src=x id=injected>`
	status := &twinkvv1.Status{
		ClusterName: markup, Mode: "sync-recover", StateId: 3, PrimarySite: markup, SecondarySite: "west", Source: markup, WaitingFor: markup,
		Operation: markup, DegradedReasons: []string{markup}, ShardCount: 20_000, ServingShardCount: 20_000, SingleSiteWriteCount: proto.Uint64(1234),
		Headline: markup, Advice: markup, Severity: "ok",
		Nodes:         []*twinkvv1.NodeStatus{{Name: markup, Site: markup, Role: "storage", Health: "up", Alarms: []*twinkvv1.Alarm{{Kind: markup}}}},
		History:       []*twinkvv1.ModeChange{{Time: timestamppb.Now(), Mode: "async", Cause: markup}},
		LaggingShards: []*twinkvv1.LaggingShard{{Leader: markup, Reason: markup}},
		CatchUp:       &twinkvv1.CatchUpStatus{ReplicaCount: 7, RemainingBytes: 3e11, BytesPerSecond: 8e8, EstimatedSeconds: 375},
	}
	document := requirePageText(t, serveDashboard(t, status, &twinkvv1.Usage{}), `"headline">&lt;img`, "≤ 1,234", "300.0 GB", "800.0 MB/s", "6 min", "in both sites: 20,000")
	require.NotContains(t, document, "<img")
}

func TestDashboardLinksToOtherNodesAfterItsNodeFails(t *testing.T) {
	status := &twinkvv1.Status{
		Severity: "ok", Promotion: &twinkvv1.PromotionStatus{Verdict: "possible-data-loss", Amended: true},
		Nodes: []*twinkvv1.NodeStatus{{Name: "west-1", Role: "storage", HttpAddress: "west-1.invalid:80"}},
	}
	var hasAnswered atomic.Bool
	mux := http.NewServeMux()
	mux.Handle("/", dashboard.New(nil))
	mux.Handle("/dashboard/usage", http.NotFoundHandler())
	mux.HandleFunc("/v1/status", func(writer http.ResponseWriter, _ *http.Request) {
		if hasAnswered.Swap(true) {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		_ = json.NewEncoder(writer).Encode(pbjson.Wrap(status))
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	requirePageText(t, server.URL, "This node gives no status", `href="http://west-1.invalid:80/"`,
		`data-tone="bad"><h3>Promotion of 1970-01-01 00:00:00 UTC: amended to possible-data-loss`)
}
