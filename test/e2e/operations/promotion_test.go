package operations

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

// Each site is promoted while the other is down, the second one after a false confirmation.
func TestLaterPromotionToSameGenerationFencesEarlierOne(t *testing.T) {
	const east, west = devcluster.SiteEast, devcluster.SiteWest
	f := e2e.Start(t, devcluster.Options{NodeCount: 4, ShardCount: 8, ControllersPerSite: 1})
	f.WaitUntilSettled()
	// The switchover cannot end without the target site's controller.
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "west-controller-1"))
	f.RunCommand("dr", "switchover", "--to", west, "--no-wait")
	f.WaitForStatus(func(status *twinkvv1.Status) bool { return status.PrimarySite == west })
	fence := []string{"dr", "fence", "--confirm-primary-fenced=dev", "--no-evidence"}
	for _, site := range []string{west, east} {
		require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.TargetAll))
		require.NoError(t, f.Cluster.StartProcesses(f.Context, site))
		f.RequireRefusal(1, "an earlier promotion cannot be ruled out", fence...)
		f.RunCommand(append(fence, "--confirm-no-promotion=dev")...)
		require.Contains(t, f.RunCommand("dr", "promote"), "after a promotion of its own is lost")
		f.RunCommand("put", "key", site)
		f.WaitForStatus(func(status *twinkvv1.Status) bool { return !status.Stale && status.Generation == 2 })
	}
	require.NoError(t, f.Cluster.StartProcesses(f.Context, west))
	for _, name := range []string{"west-1", "west-2"} {
		f.WaitForLogText(name, "fenced: the other site was promoted to the same generation later")
	}
	f.WaitForLogText("west-controller-1", "reports that this generation is fenced")
	require.NoError(t, f.Cluster.WipeProcesses(f.Context, west))
	f.WaitForStatus(func(status *twinkvv1.Status) bool {
		return !status.Stale && !status.Fenced && status.PrimarySite == east
	})
	require.Contains(t, f.RunCommand("get", "key"), " east\n")
	f.RunCommand("put", "key", "next")
}

// The refusal of the fence prints the flags with which half of the secondary site is promoted.
func TestMinorityIsPromotedWithPrintedFlags(t *testing.T) {
	f := e2e.Start(t, devcluster.Options{NodeCount: 4, ShardCount: 8, ControllersPerSite: 1})
	f.WaitUntilSettled()
	f.RunCommand("put", "key", "before")
	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast))
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "west-1"))
	const printedFlags = "--dead-nodes west-1 --confirm-data-loss dev"
	fence := []string{"dr", "fence", "--confirm-primary-fenced=dev", "--no-evidence"}
	f.RequireRefusal(1, printedFlags, fence...)
	f.RunCommand(append(fence, strings.Fields(printedFlags)...)...)
	require.Contains(t, f.RunCommand("dr", "promote"), "west-1 are dead")
	f.RunCommand("put", "key", "after")
	require.Contains(t, f.RunCommand("get", "key"), " after\n")
}
