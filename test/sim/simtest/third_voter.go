package simtest

import (
	"testing"
	"time"

	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/test/sim"
)

const ProtectionTimeout = 15 * time.Second

// RunThirdVoterTest runs script on one shard with four nodes in each site, and then checks convergence.
func RunThirdVoterTest(t *testing.T, options sim.Options, script func(c *sim.Cluster, layout ShardLayout)) {
	t.Parallel()
	options.Seed, options.ShardCount = *FirstSeed, 1
	if options.NodeCount == 0 {
		options.NodeCount = 4
	}
	RunScenario(t, options, func(c *sim.Cluster) {
		c.RunWithStatusChecks(func(c *sim.Cluster) {
			c.WaitUntilSettled()
			RunPuts(c, 1)
			script(c, c.GetLayout(0))
			c.Converge()
		})
	})
}

func GetLeaderConfig(c *sim.Cluster) *raft.Config { return c.FindLeader(0).GetGroup(0).GetConfig() }

// WaitForThirdVoter returns the running node that has the shard's log-only voter.
func WaitForThirdVoter(c *sim.Cluster) (host *sim.Process) {
	c.PollUntil("a third voter", ProtectionTimeout, func() bool {
		if c.FindLeader(0) == nil || c.FindLeader(0).GetGroup(0).HasPendingConfig() {
			return false
		}
		for _, member := range GetLeaderConfig(c).Members {
			if host = c.GetProcess(member.ID.GetNode()); member.Voter && member.LogOnly && host.IsRunning() {
				return c.GetSummary().UnprotectedShardCount == 0
			}
		}
		return false
	})
	return host
}

// WaitForConfigChanges returns at the instant at which the leader appends its count-th configuration from now.
func WaitForConfigChanges(c *sim.Cluster, count int) {
	for range count {
		config := GetLeaderConfig(c)
		c.WaitUntil("a configuration change", time.Minute, func() bool { return GetLeaderConfig(c) != config })
	}
}

// PreventOptionalCopies leaves a tenth of each disk free, so that third voters stay log-only.
func PreventOptionalCopies(c *sim.Cluster) {
	for _, p := range c.GetNodes() {
		p.DiskUsage.TotalSize, p.DiskUsage.FreeSize = 10<<30, 1<<30
	}
}
