package transactions

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The first attempt of a node does not know of the outage, so it prepares every shard. Its successor cannot fence the lost one.
func TestKnownIssueLostShardBlocksGetsOfOtherShards(t *testing.T) {
	runScheduleWithOptions(t, sim.Options{Seed: 1, NodeCount: 8, ShardCount: 32}, func(f *fixture) {
		homeLayout, otherLayout := f.GetLayout(f.home), f.GetLayout(f.other)
		running := slices.Concat(homeLayout[:topology.SlotSecondaryVoter], otherLayout[:topology.SlotSecondaryVoter])
		lost := f.findShard(func(leader, successor *sim.Process) bool {
			return !slices.Contains(running, leader) && !slices.Contains(running, successor)
		})
		lostLayout := f.GetLayout(lost)
		simtest.HoldDownNodes(lostLayout[:topology.SlotSecondaryVoter]...)
		f.RunFor(10 * time.Second)
		f.startWrite(f.makeAddition(f.home, -2), f.makeAddition(f.other, 1), f.makeAddition(lost, 1))
		f.RunFor(50 * time.Millisecond)
		homeLayout[topology.SlotLeader].Kill()
		f.RunFor(2 * time.Second)
		code := f.waitForResponse(f.startGet(f.other)).Code
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, command.CodeOK, code) })
		f.RestoreSite(simtest.East)
	})
}
