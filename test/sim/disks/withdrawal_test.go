package disks

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/storage/space"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// runWithdrawalTest calls script on a cluster of three nodes in each site, which rebuilds a failed node's replicas after 30 s.
func runWithdrawalTest(t *testing.T, script func(c *sim.Cluster, layout simtest.ShardLayout)) {
	t.Parallel()
	options := sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 6, Settings: topology.MakeDefaultSettings()}
	options.Settings.RepairAfter = 30 * time.Second
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		simtest.WriteAllKeys(c, 100)
		c.RunFor(time.Second)
		script(c, c.GetLayout(0))
		for _, p := range c.GetNodes() {
			p.DiskUsage = space.Usage{}
		}
		simtest.StartAllExcept(c)
		c.Converge()
	})
}

// requirePuts puts a key of each shard every 100 ms for duration. No put may be refused or take over a second.
func requirePuts(t *testing.T, c *sim.Cluster, duration time.Duration) {
	for end := c.GetTime() + duration; c.GetTime() < end; c.RunFor(100 * time.Millisecond) {
		for shard := range base.ShardID(c.Options.ShardCount) {
			put := c.NewPut(shard, 0)
			c.RunOperations(time.Second, put)
			require.NotContains(t, listCodes(put), command.CodeDiskFull)
		}
	}
}

func listCodes(operation *sim.Operation) (codes []command.Code) {
	for _, attempt := range operation.Attempts {
		if attempt.Response != nil {
			codes = append(codes, attempt.Response.Code)
		}
	}
	return codes
}

func getHealth(p *sim.Process) string {
	nodes := simtest.FetchStatusThrough(p).GetNodes()
	return nodes[slices.IndexFunc(nodes, func(node *twinkvv1.NodeStatus) bool { return node.Name == p.Spec.Name })].Health
}

func TestFullDiskCountsAsFailedNode(t *testing.T) {
	for slot := range len(simtest.ShardLayout{}) {
		t.Run(fmt.Sprint("slot ", slot), func(t *testing.T) {
			runWithdrawalTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
				full := layout[slot]
				full.DiskUsage.Level, full.HasLackedSpace = space.LevelExhausted, true
				requirePuts(t, c, 45*time.Second)
				require.Equal(t, controlpb.HealthDiskFull, getHealth(full))
				require.Contains(t, simtest.FetchStatusThrough(full).Advice, "runbook-disk.md")
				require.NotContains(t, c.GetLayout(0), full, "its replicas are rebuilt elsewhere")
				require.EqualValues(t, 1, c.GetSummary().StateId)
				full.DiskUsage.Level = space.LevelNormal
				requirePuts(t, c, 5*time.Second)
				require.Equal(t, controlpb.HealthUp, getHealth(full))
			})
		})
	}
}

// The other primary replica dies before the shard has a third voter.
func TestWithdrawnNodeReturnsForUnavailableShard(t *testing.T) {
	runWithdrawalTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		layout[0].DiskUsage.Level, layout[0].HasLackedSpace = space.LevelFull, true
		c.RunFor(time.Second)
		layout[1].Kill()
		c.RunOperations(5*time.Second, c.NewGet(0, 0))
	})
}

func TestDisksThatFillTogetherServeGetsAndDeletes(t *testing.T) {
	runWithdrawalTest(t, func(c *sim.Cluster, _ simtest.ShardLayout) {
		for _, p := range c.GetNodes() {
			p.DiskUsage, p.HasLackedSpace = space.Usage{TotalSize: 1 << 30, ReserveSize: 1 << 20}, true
			p.DiskUsage.SetFreeSize(3 << 19)
		}
		c.RunFor(2 * time.Second)
		term := c.FindLeader(0).GetGroup(0).GetTerm()
		for range 30 {
			require.Equal(t, command.CodeDiskFull, simtest.RunAttempt(c, c.NewPut(0, 0)))
			c.RunOperations(time.Second, c.NewGet(0, 0))
			c.RunFor(time.Second)
		}
		require.Equal(t, "Puts are refused: a disk is full", simtest.FetchStatusThrough(c.GetNodes()[0]).Headline)
		require.Equal(t, term, c.FindLeader(0).GetGroup(0).GetTerm(), "no node withdraws again")
		simtest.WriteAllKeys(c, 0)
	})
}
