package availability

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// After the drop, each connection across the link to one voter carries about a third of its writes. The others have no limit.
func TestVoterWithNarrowPathAfterDropIsReplaced(t *testing.T) {
	t.Parallel()
	const shardCount, valueSize, writeInterval = 6, 32_000, 20 * time.Millisecond
	for phase := time.Duration(0); phase < 250*time.Millisecond; phase += 130 * time.Millisecond {
		t.Run(fmt.Sprintf("phase=%v", phase), func(t *testing.T) {
			t.Parallel()
			options := sim.Options{Seed: *simtest.FirstSeed + uint64(phase), NodeCount: 3, ShardCount: shardCount, CheckpointSize: 16 << 20}
			simtest.RunScenario(t, options, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				voter := c.GetLayout(0)[topology.SlotSecondaryVoter]
				var attempts []*sim.Attempt
				runWrites := func(duration time.Duration) {
					for deadline := c.GetTime() + duration; c.GetTime() < deadline; c.RunFor(writeInterval) {
						shard := base.ShardID(len(attempts) % shardCount)
						attempts = append(attempts, c.StartAttempt(c.FindLeader(shard), simtest.NewIncompressibleShardPut(c, shard, valueSize), c.CompleteOperation))
					}
				}
				c.RunFor(timing.StableAfter)
				runWrites(time.Second/2 + phase)
				heal := c.Network.CutLink()
				runWrites(3 * time.Second)
				limitSelectedConnections(c, 150_000, func(frame *sim.Frame) bool { return frame.From.Spec.Site == simtest.East && frame.To == voter })
				heal()
				runWrites(5 * time.Second)
				c.RunFor(2 * time.Second)

				failureCount := 0
				for _, attempt := range attempts {
					if attempt.Response == nil || attempt.Response.Code != command.CodeOK {
						failureCount++
					}
				}
				assert.Zero(t, failureCount)
				assert.Equal(t, base.InitialStateID, c.GetStateID())
				c.Network.GetExtraDelay = nil
			})
		})
	}
}
