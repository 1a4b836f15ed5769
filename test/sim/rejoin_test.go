package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
)

// Each node of the rejoining site fails in turn, as soon as it is admitted and before the last one starts.
func TestRejoinFinishesWithoutOneNode(t *testing.T) {
	for victimIndex := range 3 {
		t.Run(fmt.Sprint(victimIndex), func(t *testing.T) {
			t.Parallel()
			runScenario(t, Options{Seed: 1, NodeCount: 4, ShardCount: 4}, func(c *Cluster) {
				c.WaitUntilSettled()
				c.Promote(c.DestroySite(east))
				c.AllowsRebuilds = true
				c.RunAdmin(&twinkvv1.RejoinRequest{})
				for index, p := range c.GetSiteNodes(east) {
					p.isHeldDown = false
					p.Start()
					c.WaitUntil("the admission", time.Minute, func() bool {
						return p.IsRunning() && p.GetNode().GetIdentity().Generation == 2 || p.InspectDisk().Identity.Generation == 2
					})
					if index == victimIndex {
						p.holdDown()
					}
					c.RunFor(time.Second)
				}
				c.PollUntil("sync", 3*time.Minute, func() bool { return c.GetSummary().GetMode() == "sync" })
				c.RestoreSite(east)
				c.Converge()
			})
		})
	}
}

// Only the old primary's disks can disprove the operator's statement that a rebooted node's disk is intact.
func TestRejoinAfterAttestedDisksNeedsExport(t *testing.T) {
	runPromotionSchedule(t, func(c *Cluster, _, _, s, _ *Process) {
		c.loseUnwitnessedWrites(s, 50)
		c.DestroySite(east)
		c.RestoreSite(west)
		_, err := c.NewCoordinator(nil).FencePrimary(c.MakeClientEvidence())
		require.NoError(t, err)
		report, err := c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{ConfirmDisksIntact: true})
		require.NoError(t, err)
		requireVerdict(t, report)
		c.RestoreSite(east)
		c.RunFor(recordDelay)
		require.ErrorContains(t, c.TryAdmin(&twinkvv1.RejoinRequest{}), "twinkv dr reconcile")
		c.ExportDroppedWrites()
		report = c.ReadPlan().Report
		requireVerdict(t, report, 1)
		require.Len(t, c.CheckPromotion(report), 50)
	})
}

// Only the new controller has learned of its own addition, so it has the longest audit log and the promotion omits it.
func TestPromotionOmitsNewController(t *testing.T) {
	runDisasterTest(t, func(c *Cluster) {
		heal := c.Network.Block(c.GetSite(east), c.GetSite(west))
		added := c.AddProcess(topology.RoleController, west)
		request := &twinkvv1.AddNodeRequest{Node: controlpb.EncodeSpec(&added.Spec)}
		require.NoError(t, c.TryAdmin(request))
		for _, p := range c.GetSite(west) { // They read the new cluster file.
			p.Kill()
			p.Start()
		}
		c.RunFor(2 * time.Second)
		c.Promote(c.DestroySite(east))
		require.NoError(t, c.TryAdmin(request))
		heal()
	})
}
