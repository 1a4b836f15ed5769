package monitoring_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

func TestDashboardAroundPromotion(t *testing.T) {
	findChromium(t)
	f := e2e.Start(t, devcluster.Options{NodeCount: 6})
	url := "http://" + f.FindServer("west-1").HTTPAddress
	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast))
	f.RunCommand("dr", "fence", "--confirm-primary-fenced=dev", "--no-evidence")
	document := waitForPageText(f.Context, t, url, "Generation 1 is fenced", "west (secondary)<small>health unknown", "<code>twinkv dr promote</code>")
	require.NotContains(t, document, "west-2 · unreachable")

	f.RunCommand("dr", "promote")
	document = waitForPageText(f.Context, t, url, "All data is in west only", "possible-data-loss")
	// The promoted site cannot know whether east has started async, so no green segment reaches the promotion.
	require.Regexp(t, `<div id="timeline">.*<div data-tone="unknown" title="unknown for [^>]*></div><div data-tone="bad" title="async for [^>]*></div></div>`, document)
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "west-2", "west-3"))
	document = waitForPageText(f.Context, t, url, "runbook-majority-loss.md", "64 shards not current in both sites")
	require.NotContains(t, document, "runbook-primary-loss.md")
	f.RunCommand("dr", "recover", "--dead-nodes=east,west-2,west-3", "--confirm-nodes-dead=dev", "--dry-run")
}

func TestDashboardShowsUnmeasuredRoundTripAsUnknown(t *testing.T) {
	status := &twinkvv1.Status{Severity: "ok", Link: &twinkvv1.LinkStatus{Up: true, State: "up"}}
	requirePageText(t, serveDashboard(t, status, &twinkvv1.Usage{}), "round trip unknown")
}

func TestDashboardShowsLossAsUnknownWhileStatusIsStale(t *testing.T) {
	status := &twinkvv1.Status{Stale: true, Severity: "unknown", Promotion: &twinkvv1.PromotionStatus{Verdict: "possible-data-loss"}}
	requirePageText(t, serveDashboard(t, status, &twinkvv1.Usage{}), `data-tone="unknown"><h3>Promotion`, "unknown whether that loss is settled")
}
