package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

// One controller of the new primary site lags while a switchover moves the voters. If the other two became the only
// voters, the group could elect no leader after the loss of either disk.
func TestControllersTolerateDiskLossAfterSwitchoverWithLaggingLearner(t *testing.T) {
	runSchedule(t, func(c *Cluster, _, _, _, _ *Process) {
		controllers := c.GetControllers()
		lagging := controllers[slices.IndexFunc(controllers, func(p *Process) bool { return p.Spec.Site != east })]
		healPartition := c.Network.Block(controllers, []*Process{lagging})
		c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: "west"})
		c.RunFor(5 * time.Second)
		leader := c.GetControllerLeader()
		require.Equal(t, lagging.Spec.Site, leader.Spec.Site)

		leader.WipeDisk()
		c.RunFor(2 * maxRetransmissionTime)
		healPartition()
		leader.Start()
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		c.waitForState(2)
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
		c.WaitUntilSettled()
	})
}
