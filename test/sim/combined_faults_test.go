package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

// The first expiration command of the outage waits. It removes the key with the short ttl, and only records the time otherwise.
func TestExpiryWithoutArbiterBlocksNoReadOfOtherKeys(t *testing.T) {
	for ttl, isDue := range map[time.Duration]bool{3 * time.Second: true, 15 * time.Second: false} {
		t.Run(ttl.String(), func(t *testing.T) {
			runGuardTest(t, arbiterSettings, func(t *testing.T, c *Cluster) {
				c.RunOperations(time.Second, c.NewExpiringPut(0, 1, ttl))
				c.RunFor(time.Second)
				c.Arbiter.Kill()
				heal := c.Network.CutLink()
				c.RunFor(20 * time.Second)
				c.restartLeaderOfBlockedShard(t)
				if isDue {
					c.requireOnlyReadsBlocked(t, c.newExpiryScan(0))
				}
				c.RunOperations(time.Second, c.NewGet(0, 0), c.NewScan(0))
				heal()
				c.Arbiter.Start()
				c.Converge()
			})
		})
	}
}

// The clients offer five times the bandwidth of each connection.
func TestKnownIssueNodeFailureOnSaturatedLinkStartsAsync(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: 1, CheckpointSize: 16 << 20}, func(c *Cluster) {
		c.WaitUntilSettled()
		leader := c.FindLeader(0)
		c.limitConnections(leader)
		runWrites := func(duration time.Duration) {
			for deadline := c.now + duration; c.now < deadline; c.RunFor(100 * time.Millisecond) {
				if allowance, _ := leader.GetNode().GetAllowances(); allowance.StartSize > 0 {
					c.StartAttempt(leader, c.newIncompressiblePut(100_000), c.CompleteOperation)
				}
			}
		}
		runWrites(20 * time.Second)
		require.Equal(t, base.InitialStateID, c.GetStateID())
		c.GetLayout(0)[topology.SlotLearner].Kill()
		runWrites(20 * time.Second)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, base.InitialStateID, c.GetStateID()) })
	})
}
