package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

// A node reports no store serial until its first admission is durable, so after a retirement the controller admits the
// same process again. The disk then completes the first admission, whose store serial is retired.
func TestRetirementDuringFirstAdmission(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{ShardCount: 1}, func(c *Cluster) {
		p := c.GetSiteNodes(west)[1]
		for queue := range queueCount {
			p.HungQueues[queue] = true
		}
		c.RunFor(5 * time.Second)
		c.AllowsRebuilds, c.HasChangedNodes = true, true
		c.RunAdmin(&twinkvv1.RetireNodesRequest{Names: []string{p.Spec.Name}})
		c.RunFor(time.Second)
		clear(p.HungQueues)
		c.Converge()
		require.EqualValues(t, 3, c.GetTopology().FindNode(p.Spec.ID).StoreSerial)
	})
}
