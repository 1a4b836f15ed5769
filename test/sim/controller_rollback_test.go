package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

// The leader and one follower commit state 2. That follower is rolled back while the leader is down, and the other
// has seen none of it. A leader among the two would overwrite the only copy of the state that the nodes use.
func TestControllersWaitForOnlyHolderOfActiveState(t *testing.T) {
	runSchedule(t, func(c *Cluster, _, _, _, _ *Process) {
		holder := c.GetControllerLeader()
		followers := slices.DeleteFunc(slices.Clone(c.GetControllers()), func(p *Process) bool {
			return p == holder || p.Spec.Site != east
		})
		restored, lagging := followers[0], followers[1]
		backup := restored.CopyDisk()
		lagging.Kill()
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		c.waitForState(2)
		c.RunFor(time.Second)
		holder.CutPower()
		restored.RestoreDisk(backup)
		c.RunFor(2 * maxRetransmissionTime)

		healLink, healNodes := c.Network.CutLink(), c.Network.Block(followers, c.GetNodes())
		makeGroupStart(followers)()
		c.RunFor(5 * time.Second)
		healNodes()
		c.RunFor(5 * time.Second)
		healLink()
		holder.Start()
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
		c.WaitUntilSettled()
		require.EqualValues(t, 4, c.GetStateID())
	})
}
