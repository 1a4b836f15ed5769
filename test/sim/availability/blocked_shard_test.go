package availability

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// A leader that is elected after the cut commits nothing in its term, so it could serve no read.
func TestReadsContinueWhileAsyncIsBlocked(t *testing.T) {
	for seed := range *simtest.SeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: seed, NodeCount: 4, ShardCount: 8}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: simtest.ManualSettings})
				simtest.WaitUntilProvable(c)
				c.StartClients(4, 20*time.Millisecond)
				c.RunFor(c.DrawDuration(time.Second, 2*time.Second))
				if seed%2 == 0 {
					c.Network.CutLink()
				} else { // Refused connections make each node suspect its peers at another moment.
					for _, p := range c.GetSite(simtest.West) {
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
	for name, unblockCommits := range map[string]func(c *sim.Cluster, healLink func()){
		"healed link":  func(_ *sim.Cluster, healLink func()) { healLink() },
		"forced async": func(c *sim.Cluster, _ func()) { c.RunAdmin(simtest.ForceRequest) },
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunGuardTest(t, simtest.ManualSettings, func(t *testing.T, c *sim.Cluster) {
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

// isServedByAnyNode sends a result of makeOperation to each running storage node, and reports whether one succeeds.
func isServedByAnyNode(c *sim.Cluster, makeOperation func() *sim.Operation) bool {
	var attempts []*sim.Attempt
	for _, p := range c.GetNodes() {
		if p.IsRunning() {
			attempts = append(attempts, c.SubmitAttempt(p, makeOperation()))
		}
	}
	return c.RunUntil(c.Options.Settings.MaxWriteStall, func() bool {
		return slices.ContainsFunc(attempts, func(a *sim.Attempt) bool { return a.Response != nil && a.Response.Code == command.CodeOK })
	})
}

func TestNewLeaderOfBlockedShardServesReads(t *testing.T) {
	simtest.RunGuardTest(t, simtest.ManualSettings, func(t *testing.T, c *sim.Cluster) {
		heal := c.Network.CutLink()
		for range 2 {
			simtest.RestartLeaderOfBlockedShard(c, t)
			c.RunOperations(time.Second, c.NewGet(0, 0), c.NewScan(0))
		}
		c.SubmitAttempt(c.FindLeader(0), c.NewPut(0, 0))
		c.RunOperations(time.Second, c.NewGet(0, 0))
		heal()
		c.Converge()
	})
}

// The leader has acknowledged a write, and its successor holds the entry without knowing that it committed.
func TestNewLeaderOfBlockedShardServesNoStaleRead(t *testing.T) {
	simtest.RunGuardTest(t, simtest.ManualSettings, func(t *testing.T, c *sim.Cluster) {
		layout := c.GetLayout(0)
		leader, successor := layout[topology.SlotLeader], layout[topology.SlotPrimaryVoter]
		heal := c.Network.CutLink()
		attempt := c.SubmitAttempt(leader, c.NewPut(0, 0))
		c.RunFor(300 * time.Millisecond)
		simtest.DropEntriesTo(c, successor)
		heal()
		simtest.WaitForResponse(c, attempt)
		require.GreaterOrEqual(t, leader.GetGroup(0).GetCommitIndex(), attempt.Entry.Index)
		require.Equal(t, attempt.Entry, successor.GetGroup(0).GetLastID())
		heal = c.Network.CutLink()
		leader.Kill()
		c.Network.Filter = nil
		leader.Start()
		c.RunFor(10 * time.Second)
		require.Less(t, c.FindLeader(0).GetGroup(0).GetCommitIndex(), attempt.Entry.Index)
		require.False(t, isServedByAnyNode(c, func() *sim.Operation { return c.NewGet(0, 0) }))
		heal()
		c.Converge()
	})
}

func TestUncommittedWriteBlocksOnlyReadsOfItsKey(t *testing.T) {
	simtest.RunGuardTest(t, simtest.ManualSettings, func(t *testing.T, c *sim.Cluster) {
		heal := c.Network.CutLink()
		c.SubmitAttempt(c.FindLeader(0), c.NewPut(0, 1))
		simtest.RestartLeaderOfBlockedShard(c, t)
		simtest.RequireOnlyReadsBlocked(c, t, c.NewGet(0, 1), c.NewScan(0))
		heal()
		c.Converge()
	})
}
