package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

// Only one of three secondary nodes stores the announcement, so the maintenance cannot start.
func TestCanceledMaintenanceKeepsManualPolicyProof(t *testing.T) {
	for name, guard := range map[string]*twinkvv1.Settings{
		"manual":              manualSettings,
		"manual with arbiter": {AsyncPolicy: manualSettings.AsyncPolicy, ArbiterAddress: arbiterSettings.ArbiterAddress},
	} {
		t.Run(name, func(t *testing.T) {
			runGuardTest(t, guard, func(t *testing.T, c *Cluster) {
				nodes := c.GetSiteNodes(west)
				nodes[1].Kill()
				nodes[2].Kill()
				c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
				c.WaitUntil("the announcement", time.Minute, func() bool { return nodes[0].GetNode().GetAgent().GetPreparedID() == 2 })
				c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
				c.RunFor(time.Second)
				nodes[1].Start()
				nodes[2].Start()
				c.waitUntilProvable()
				c.RunOperations(time.Minute, c.NewPut(0, 0))
				require.EqualValues(t, 1, c.GetStateID())
				c.DestroySite(east)
				c.requireProvenVerdict(t)
			})
		})
	}
}
