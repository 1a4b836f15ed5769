package promotion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The primary site cannot tell this schedule from one in which a fence has reached the arbiter and the secondary site.
func TestRestartedNodeWaitsWhileArbiterAndSecondarySiteAreSilent(t *testing.T) {
	for name, endWait := range map[string]func(c *sim.Cluster, healLink func()){
		"arbiter":        func(c *sim.Cluster, _ func()) { c.Arbiter.Start() },
		"secondary site": func(_ *sim.Cluster, healLink func()) { healLink() },
		"confirmation": func(c *sim.Cluster, _ func()) {
			c.RunAdmin(&twinkvv1.ConfirmNoPromotionRequest{ClusterName: sim.ClusterName})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := sim.Options{Seed: *simtest.FirstSeed, ShardCount: 1, Settings: topology.MakeDefaultSettings()}
			options.Settings.ArbiterAddress = sim.ArbiterAddress
			simtest.RunScenario(t, options, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				layout, healLink := c.GetLayout(0), simtest.CutLinkUntilAsync(c)
				c.Arbiter.Kill()
				restartAndExpectWait := func(nodes ...*sim.Process) {
					for _, p := range nodes {
						p.Kill()
						p.Start()
					}
					require.False(t, c.RunUntil(15*time.Second, func() bool { return isAnyNodeServing(nodes) }))
					require.Contains(t, c.GetSummary().String(), "neither the arbiter nor")
				}
				restartAndExpectWait(layout[:2]...)
				endWait(c, healLink)
				c.RunOperations(time.Minute, c.NewPut(0, 0))
				if name == "confirmation" {
					restartAndExpectWait(layout[0])
				}
			})
		})
	}
}
