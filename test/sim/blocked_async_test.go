package sim

import (
	"fmt"
	"testing"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
)

// A leader that is elected after the cut commits nothing in its term, so it could serve no read.
func TestReadsContinueWhileAsyncIsBlocked(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runScenario(t, Options{Seed: seed, NodeCount: 4, ShardCount: 8}, func(c *Cluster) {
				c.WaitUntilSettled()
				c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: manualSettings})
				c.waitUntilProvable()
				c.StartClients(4, 20*time.Millisecond)
				c.RunFor(c.DrawDuration(time.Second, 2*time.Second))
				if seed%2 == 0 {
					c.Network.CutLink()
				} else { // Refused connections make each node suspect its peers at another moment.
					for _, p := range c.GetSite(west) {
						p.Kill()
					}
				}
				c.RunFor(5 * time.Second)
				for shard := range base.ShardID(c.Options.ShardCount) {
					c.RunOperations(2*time.Second, c.NewGet(shard, 0))
				}
			})
		})
	}
}
