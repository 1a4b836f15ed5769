package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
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

// The intended leader becomes stable during the link cut. It must not lead again before the shard can commit.
func TestLeadershipTransferWaitsWhileShardCannotCommit(t *testing.T) {
	for name, unblockCommits := range map[string]func(c *Cluster, healLink func()){
		"healed link":  func(_ *Cluster, healLink func()) { healLink() },
		"forced async": func(c *Cluster, _ func()) { c.RunAdmin(forceRequest) },
	} {
		t.Run(name, func(t *testing.T) {
			runGuardTest(t, manualSettings, func(t *testing.T, c *Cluster) {
				layout := c.GetLayout(0)
				intendedLeader, successor := layout[topology.SlotLeader], layout[topology.SlotPrimaryVoter]
				intendedLeader.Kill()
				c.RunOperations(5*time.Second, c.NewPut(0, 0))
				intendedLeader.Start()
				c.RunFor(timing.StableAfter / 2)
				require.Equal(t, successor.Spec.Name, c.FindLeader(0).Spec.Name)

				healLink := c.Network.CutLink()
				c.RunFor(2 * timing.StableAfter)
				c.RunOperations(2*time.Second, c.NewGet(0, 0))
				require.Equal(t, successor.Spec.Name, c.FindLeader(0).Spec.Name)

				unblockCommits(c, healLink)
				c.PollUntil("the leadership transfer", 20*time.Second, func() bool { return c.FindLeader(0) == intendedLeader })
				c.RunOperations(2*time.Second, c.NewPut(0, 0))
			})
		})
	}
}
