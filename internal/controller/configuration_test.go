package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim"
)

func restartWithNewFiles(processes []*sim.Process) {
	for _, p := range processes {
		p.ChangeAddresses()
		p.HasReversedSites = true
	}
	for _, p := range processes {
		p.Start()
	}
}

func promoteWithoutLoss(t *testing.T, c *sim.Cluster, evidence promotion.FenceOptions) {
	coordinator := c.NewCoordinator(nil)
	_, err := promotion.FencePrimary(coordinator, evidence)
	require.NoError(t, err)
	report, err := promotion.PromoteSecondary(coordinator, promotion.PromoteOptions{})
	require.NoError(t, err)
	require.Equal(t, verdict.NoDataLoss, report.Verdict)
	waitForStatus(t, c, west, "the new controllers", 20*time.Second, func(status *twinkvv1.Status) bool {
		return status.ServingShardCount == status.ShardCount
	})
	writeEveryShard(c)
}

func TestWholeClusterMovesToNewAddresses(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, c *sim.Cluster) {
		writeEveryShard(c)
		restartWithNewFiles(c.Processes)
		c.RunFor(time.Second)
		waitForStatus(t, c, east, "a healthy cluster", time.Minute, func(status *twinkvv1.Status) bool {
			return isHealthy(status) && status.PromotionReady
		})
		for _, p := range c.Processes {
			require.Equal(t, p.Spec.Addresses, c.GetTopology().FindNode(p.Spec.ID).Addresses)
		}
		promoteWithoutLoss(t, c, c.DestroySite(east))
	})
}

func TestSecondaryMovesAfterPrimaryIsLost(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, c *sim.Cluster) {
		writeEveryShard(c)
		evidence := c.DestroySite(east)
		// The storage nodes' files lack the controllers' new addresses.
		restartWithNewFiles(c.GetSiteNodes(west))
		c.RunFor(time.Second)
		restartWithNewFiles(listControllers(c, west))
		c.RunFor(2 * time.Second)
		promoteWithoutLoss(t, c, evidence)
	})
}

func TestPromotionReadinessCoversPathsWithinSecondary(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, c *sim.Cluster) {
		through := c.GetSiteNodes(east)[0]
		require.True(t, fetchStatus(t, c, through).PromotionReady)
		heal := c.Network.Block(c.GetSiteNodes(west), listControllers(c, west))
		c.RunFor(6 * time.Second)
		status := fetchStatus(t, c, through)
		require.Equal(t, "sync", status.Mode)
		require.False(t, status.PromotionReady)
		require.Contains(t, joinAlarmDetails(status, "promotion-not-ready"), "its controllers do not reach")
		heal()
		c.RunFor(2 * time.Second)
		status = fetchStatus(t, c, through)
		require.True(t, status.PromotionReady)
		require.Empty(t, status.Alarms)
	})
}

func TestUpgradeNodeByNode(t *testing.T) {
	oldRange, newRange := version.Range{Min: version.V4, Max: version.V4}, version.GetSupported()
	runScenario(t, sim.Options{Versions: oldRange}, func(t *testing.T, c *sim.Cluster) {
		replaceBinary := func(p *sim.Process, versions version.Range) {
			p.StopGracefully()
			p.Kill()
			p.Versions, p.VersionError = versions, nil
			p.Start()
			c.RunFor(3 * time.Second)
		}
		frameVersions := map[*sim.Process]version.Version{}
		var highestVersion version.Version
		c.Network.Filter = func(frame *sim.Frame) bool {
			frameVersions[frame.From], highestVersion = frame.Header.Version, max(highestVersion, frame.Header.Version)
			return true
		}
		c.StartClients(3, 200*time.Millisecond)
		last := c.GetSiteNodes(west)[1]
		for _, p := range c.SelectProcesses(func(p *sim.Process) bool { return p != last }) {
			replaceBinary(p, newRange)
		}

		through := c.GetSiteNodes(east)[0]
		_, err := callAdmin(c, through, &twinkvv1.FinalizeUpgradeRequest{})
		require.ErrorContains(t, err, "upgrade "+last.Spec.Name)
		last.StopGracefully()
		c.RunFor(3 * time.Second)
		_, err = callAdmin(c, through, &twinkvv1.FinalizeUpgradeRequest{})
		require.ErrorContains(t, err, "start or remove "+last.Spec.Name)
		last.Start()
		c.RunFor(3 * time.Second)

		// Until the finalization, the cluster accepts the old binary.
		replaceBinary(last, newRange)
		samples := []*sim.Process{c.GetSiteNodes(east)[1], listControllers(c, west)[0]}
		for _, p := range samples {
			replaceBinary(p, oldRange)
			require.NoError(t, p.VersionError)
			replaceBinary(p, newRange)
		}
		require.Equal(t, oldRange.Max, highestVersion)

		c.RunAdmin(&twinkvv1.FinalizeUpgradeRequest{})
		c.RunFor(3 * time.Second)
		require.False(t, slices.ContainsFunc(c.Processes, func(p *sim.Process) bool { return frameVersions[p] != newRange.Max }))
		require.EqualValues(t, newRange.Max, fetchStatus(t, c, last).ClusterVersion)
		require.EqualValues(t, 1, c.GetStateID(), "the upgrade must not leave sync")

		for _, p := range samples {
			replaceBinary(p, oldRange)
			require.ErrorContains(t, p.VersionError, "the data directory has cluster version")
			replaceBinary(p, newRange)
			p.WipeDisk()
			replaceBinary(p, oldRange)
			require.ErrorContains(t, p.VersionError, "the cluster has cluster version")
			replaceBinary(p, newRange)
			require.Empty(t, p.Quarantined)
		}
		c.Converge()
		promoteWithoutLoss(t, c, c.DestroySite(east))
		require.EqualValues(t, newRange.Max, fetchStatus(t, c, last).ClusterVersion)
	})
}

func TestAddedNodeJoinsSiteByName(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, c *sim.Cluster) {
		added, through := c.AddProcess(topology.RoleStorage, west), c.GetSiteNodes(east)[0]
		spec := controlpb.EncodeSpec(&added.Spec)
		spec.Site = uint32(east) // The index of west in a file with reversed sites.
		_, err := callAdmin(c, through, &twinkvv1.AddNodeRequest{Node: spec, SiteName: "north"})
		require.ErrorContains(t, err, `site="north"`)
		c.RunAdmin(&twinkvv1.AddNodeRequest{Node: spec, SiteName: "west"})
		require.Equal(t, "west", findNodeStatus(fetchStatus(t, c, through), added).Site)
	})
}
