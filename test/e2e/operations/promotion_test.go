package operations

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/ops/failoverclient"
	"github.com/puvela/twinkv/test/e2e"
)

// waitUntilBothSitesArePromotable returns once every node has the node sets of a switchover on its disk. The status shows the new
// primary site earlier.
func waitUntilBothSitesArePromotable(f *e2e.Fixture) {
	var endpoints rpc.Endpoints
	for _, node := range f.LoadConfig().Nodes {
		if node.Role == topology.RoleStorage {
			endpoints.Addresses = append(endpoints.Addresses, node.Addresses.GRPC)
		}
	}
	coordinator := failoverclient.NewCoordinator(f.Context, endpoints, "")
	require.EventuallyWithT(f.T, func(t *assert.CollectT) {
		view, err := coordinator.ProbeCluster()
		require.NoError(t, err)
		nodes := view.ListIntact(0, 1)
		require.Len(t, nodes, len(endpoints.Addresses))
		for _, node := range nodes {
			require.NotEmpty(t, node.State.SiteSet.GetNodes())
			require.True(t, node.State.OtherSitePromotable)
		}
		// A node answers this step once its earlier records are durable.
		_, err = coordinator.RunStep(view, nodes, &failoverpb.Request{Step: &failoverpb.Request_Observe{Observe: &failoverpb.PrimaryObservation{}}})
		require.NoError(t, err)
	}, time.Minute, 50*time.Millisecond)
}

// Each site is promoted while the other is down, the second one after a false confirmation.
func TestLaterPromotionToSameGenerationFencesEarlierOne(t *testing.T) {
	const east, west = devcluster.SiteEast, devcluster.SiteWest
	f := e2e.Start(t, devcluster.Options{NodeCount: 4, ShardCount: 8, ControllersPerSite: 1})
	f.WaitUntilSettled()
	// The switchover cannot end without the target site's controller.
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "west-controller-1"))
	f.RunCommand("dr", "switchover", "--to", west, "--no-wait")
	f.WaitForStatus(func(status *twinkvv1.Status) bool { return status.PrimarySite == west })
	waitUntilBothSitesArePromotable(f)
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
