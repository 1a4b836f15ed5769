package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

// The leader of shard 0 coordinates the rounds, and cannot reach a node that leads other shards.
func TestKnownIssuePartitionOfTwoLeadersStopsSnapshots(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, ShardCount: 24}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.CreateSnapshot(2 * time.Second)
		coordinator := c.FindLeader(0)
		for _, p := range c.GetSiteNodes(east) {
			if p != coordinator && p != c.GetLayout(0)[topology.SlotPrimaryVoter] {
				defer c.Network.Block([]*Process{coordinator}, []*Process{p})()
			}
		}
		c.RunFor(25 * time.Second)
		c.runPuts(1)
		isCreated := false
		c.RequestSnapshot(func(snapshot base.Snapshot) { isCreated = snapshot.Epoch != 0 })
		c.RunFor(15 * time.Second)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, isCreated, "a snapshot must succeed") })
	})
}
