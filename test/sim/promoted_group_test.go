package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/topology"
)

// Only the new controller itself has heard that it was added, so it has the longest audit log and is not in the plan.
func TestControllerOutsidePlanDoesNotBlockPromotedGroup(t *testing.T) {
	runDisasterTest(t, func(c *Cluster) {
		defer c.Network.CutLink()()
		added := c.AddProcess(topology.RoleController, west)
		require.NoError(t, c.TryAdmin(&twinkvv1.AddNodeRequest{Node: controlpb.EncodeSpec(&added.Spec)}))
		added.Start()
		c.RunFor(3 * time.Second)
		c.DestroySite(east)
		for _, p := range c.GetControllers() { // They read the new cluster file.
			p.Kill()
			p.Start()
		}
		c.RunFor(time.Second)
		c.Promote(noEvidence)
		c.WaitUntil("a controller leader", 10*time.Second, func() bool { return c.GetSummary() != nil })
	})
}
