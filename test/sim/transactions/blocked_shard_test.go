package transactions

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// runWithUndecidedAddition leaves an addition in shard other whose transaction names a shard without a majority. The first
// attempt of a node does not know of the outage, so it prepares every shard. Its successor cannot fence the lost one.
func runWithUndecidedAddition(t *testing.T, script func(f *fixture)) {
	runScheduleWithOptions(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 8, ShardCount: 32}, func(f *fixture) {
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
		require.Equal(t, 1, f.loadTable(f.other).CountIntents())
		script(f)
		f.RestoreSite(simtest.East)
	})
}

func TestKnownIssueLostShardBlocksGetsOfOtherShards(t *testing.T) {
	runWithUndecidedAddition(t, func(f *fixture) {
		code := f.waitForResponse(f.startGet(f.other)).Code
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, command.CodeOK, code) })
	})
}

// An addition with one tag needs the key exclusively. Each younger prepare queues behind it until its deadline.
func TestKnownIssueWaitingWriteBlocksAdditionsWithinBounds(t *testing.T) {
	runWithUndecidedAddition(t, func(f *fixture) {
		f.requireApplied(f.startTransfer(f.home, f.other, 1))
		waiter := f.startWrite(f.makeAddition(f.other, 1))
		f.RunFor(100 * time.Millisecond)
		transfer := f.startTransfer(f.home, f.other, 1)
		f.RunFor(5 * time.Second)
		require.Nil(t, waiter.response)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotNil(t, transfer.response, "the transfer still waits") })
	})
}
