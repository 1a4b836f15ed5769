package simtest

import (
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/test/sim"
)

func StartSwitchoverToWest(c *sim.Cluster) {
	c.RunFor(2 * time.Second)
	c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[West]})
}

func WaitForSwitchoverEnd(c *sim.Cluster, expectedPrimary base.SiteID) {
	c.PollUntil("the end of the switchover", 25*time.Second, func() bool {
		return c.GetSummary().PrimarySite == sim.SiteNames[expectedPrimary] && !c.GetSummary().SwitchoverRunning
	})
}

// StartSwitchoverWithoutWestControllers makes west the primary site while its controllers are down.
func StartSwitchoverWithoutWestControllers(c *sim.Cluster) {
	for _, p := range c.GetControllers() {
		if p.Spec.Site == West {
			p.HoldDown()
		}
	}
	c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[West]})
	c.WaitUntil("the new primary site", time.Minute, func() bool { return c.GetTopology().PrimarySite == West })
}
