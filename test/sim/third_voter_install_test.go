package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
)

// Every commit needs the third voter, which the repair turns into a full replica. The flush of its snapshot is slow.
func TestThirdVoterAcknowledgesDuringInstall(t *testing.T) {
	for _, losesPower := range []bool{false, true} {
		t.Run(fmt.Sprintf("losesPower=%t", losesPower), func(t *testing.T) {
			runThirdVoterTest(t, Options{NodeCount: 3}, func(c *Cluster, layout shardLayout) {
				layout[topology.SlotPrimaryVoter].CutPower()
				defer layout[topology.SlotPrimaryVoter].Start()
				third := c.waitForThirdVoter()
				defer c.Network.CutLink()()
				c.RunFor(10 * time.Second)
				stall := c.measureStall(func() {
					c.WaitUntil("the snapshot to replace the log-only state", time.Minute, func() bool {
						state, _ := third.GetNode().GetStore().GetShardState(0)
						return !state.Applied.IsLogOnly
					})
					third.HungQueues[env.QueueFlush] = true
					c.RunFor(3 * time.Second)
				})
				require.True(t, third.GetGroup(0).IsLogOnly(), "the install finished before its flush")
				t.Logf("stall=%s", stall)
				require.LessOrEqual(t, stall, 300*time.Millisecond)

				commitIndex := c.FindLeader(0).GetGroup(0).GetCommitIndex()
				third.HungQueues[env.QueueFlush] = false
				if losesPower {
					third.CutPower()
					third.Start()
				}
				require.GreaterOrEqual(t, third.GetGroup(0).GetLastID().Index, commitIndex)
				c.PollUntil("the install to finish", time.Minute, func() bool { return !third.GetGroup(0).IsLogOnly() })
				c.runPuts(1)
			})
		})
	}
}
