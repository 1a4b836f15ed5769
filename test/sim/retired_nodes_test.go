package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
)

// Both primary replicas hang in async, and resume after `dr recover` has retired them. They are still a majority of their configuration.
func TestResumedRetiredNodesServeNothing(t *testing.T) {
	for _, reachesControllers := range []bool{true, false} {
		t.Run(fmt.Sprint("reachesControllers=", reachesControllers), func(t *testing.T) {
			t.Parallel()
			runScenario(t, Options{Seed: *firstSeed, NodeCount: 4, ShardCount: 1}, func(c *Cluster) {
				c.WaitUntilSettled()
				c.AllowsRebuilds = true
				c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
				c.waitForState(2)
				c.runPuts(1)
				layout := c.GetLayout(0)
				retired := layout[:topology.SlotSecondaryVoter]
				for _, p := range retired {
					p.Pause()
				}
				c.RunFor(3 * time.Second)
				_, err := c.NewCoordinator(nil).RecoverShards(c.MakeRecoverOptions(retired[0].Spec.Name, retired[1].Spec.Name))
				require.NoError(t, err)
				c.RunFor(time.Minute)
				c.runPuts(1)
				if !reachesControllers {
					defer c.Network.Block(c.GetControllers(), retired)()
				}
				for _, p := range retired {
					p.Resume()
				}
				var attempts []*Attempt
				for delay := 100 * time.Microsecond; delay < 2*time.Second && retired[0].IsRunning(); delay += delay / 2 {
					attempts = append(attempts, c.StartAttempt(retired[0], c.NewPut(0, 1), nil), c.StartAttempt(retired[0], c.NewGet(0, 0), nil))
					c.RunFor(delay)
				}
				require.NotEmpty(t, attempts)
				for _, attempt := range attempts {
					require.False(t, attempt.Response != nil && attempt.Response.Code == command.CodeOK, "operation=%s", attempt.Operation)
				}
			})
		})
	}
}
