package disks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// Both replicas with data in the primary site are lost behind a cut link. Some writes precede the third voter.
func TestRecoveryKeepsOutageWritesWithoutPrimaryReplicas(t *testing.T) {
	for name, isArchived := range map[string]bool{"entries in memory": false, "archived entries": true} {
		t.Run(name, func(t *testing.T) {
			simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
				heal := c.Network.CutLink()
				c.RunOperations(10*time.Second, c.NewPut(0, 2))
				for isArchived && layout[0].GetShardState(0).ArchiveFirst == 0 {
					simtest.RunPuts(c, 1)
				}
				require.Len(t, simtest.GetLeaderConfig(c).Members, len(layout), "these writes must precede the third voter")
				third := simtest.WaitForThirdVoter(c)
				simtest.RunPuts(c, 300)
				expected := c.NewScan(0)
				c.RunOperations(time.Second, expected)
				c.RunFor(time.Second)
				deadNodes := simtest.HoldDownNodes(layout[:2]...)
				if isArchived {
					third.Kill()
					third.Start()
				}
				c.RunFor(2 * sim.MaxRetransmissionTime)
				heal()
				c.RunFor(10 * time.Second)
				simtest.RecoverShards(c, t, deadNodes)
				waitForRecoveryNumber(c, 1)
				actual := c.NewScan(0)
				c.RunOperations(30*time.Second, actual)
				require.Equal(t, expected.Response.Page.Items, actual.Response.Page.Items)
				c.RestoreSite(simtest.East)
				c.Converge()
			})
		})
	}
}

func replaceThirdVoter(c *sim.Cluster, third *sim.Process) {
	third.Kill()
	c.RunFor(simtest.ProtectionTimeout)
	third.Start()
}

// recoverAfterLogGap calls causeGap behind a cut link, which disconnects the third voter's log from the secondary's. It then
// loses both primary replicas and calls forceShard. The error is that of the simulation's checks, which include a final scan.
func recoverAfterLogGap(t *testing.T, causeGap func(c *sim.Cluster, third *sim.Process), forceShard func(c *sim.Cluster, deadNodes []string)) error {
	t.Parallel()
	_, err := sim.Run(sim.Options{Seed: *simtest.FirstSeed, NodeCount: 4, ShardCount: 1, MaxArchiveSize: 32 << 10}, func(c *sim.Cluster) {
		c.AllowsRebuilds = true
		c.WaitUntilSettled()
		layout, heal := c.GetLayout(0), c.Network.CutLink()
		third := simtest.WaitForThirdVoter(c)
		simtest.RunPuts(c, 3)
		causeGap(c, third)
		c.RunFor(5 * time.Second)
		simtest.RunPuts(c, 3)
		c.RunFor(time.Second)
		deadNodes := simtest.HoldDownNodes(layout[:2]...)
		c.RunFor(2 * sim.MaxRetransmissionTime)
		heal()
		c.RunFor(10 * time.Second)
		forceShard(c, deadNodes)
		waitForRecoveryNumber(c, 1)
		c.RunOperations(30*time.Second, c.NewScan(0))
		c.RestoreSite(simtest.East)
		c.Converge()
	})
	return err
}

// restartBeforeCopy defers the copy that follows causeGap until the third voter has restarted.
func restartBeforeCopy(causeGap func(*sim.Cluster, *sim.Process)) func(*sim.Cluster, *sim.Process) {
	return func(c *sim.Cluster, first *sim.Process) {
		simtest.PreventOptionalCopies(c)
		causeGap(c, first)
		third := simtest.WaitForThirdVoter(c)
		c.RunFor(5 * time.Second)
		third.Kill()
		for _, p := range c.GetNodes() {
			p.DiskUsage.FreeSize = p.DiskUsage.TotalSize
		}
		third.Start()
	}
}

func TestRecoveryKeepsOutageWritesAfterLogGap(t *testing.T) {
	for name, causeGap := range map[string]func(*sim.Cluster, *sim.Process){
		"replaced third voter": replaceThirdVoter,
		"archive limit":        func(c *sim.Cluster, _ *sim.Process) { simtest.RunPuts(c, 3000) },
		"replaced third voter, a quarter of the disk is free": func(c *sim.Cluster, third *sim.Process) {
			for _, p := range c.GetNodes() {
				p.DiskUsage.TotalSize, p.DiskUsage.FreeSize = 4<<30, 1<<30
			}
			replaceThirdVoter(c, third)
		},
		"replaced third voter, restart before the copy": restartBeforeCopy(replaceThirdVoter),
		"archive limit, restart before the copy":        restartBeforeCopy(func(c *sim.Cluster, _ *sim.Process) { simtest.RunPuts(c, 3000) }),
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, recoverAfterLogGap(t, causeGap, func(c *sim.Cluster, deadNodes []string) { simtest.RecoverShards(c, t, deadNodes) }))
		})
	}
}

func replaceThirdVoterWithoutCopy(c *sim.Cluster, third *sim.Process) {
	simtest.PreventOptionalCopies(c)
	replaceThirdVoter(c, third)
}

// The refusal changes nothing, so the shard loses no write if the dead nodes return.
func TestRecoveryRefusesToDeleteLogOfThirdVoter(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		heal := c.Network.CutLink()
		first := simtest.WaitForThirdVoter(c)
		simtest.RunPuts(c, 3)
		replaceThirdVoterWithoutCopy(c, first)
		third := simtest.WaitForThirdVoter(c)
		simtest.RunPuts(c, 3)
		c.RunFor(time.Second)
		options := c.MakeRecoverOptions(simtest.HoldDownNodes(layout[:2]...)...)
		c.RunFor(2 * sim.MaxRetransmissionTime)
		heal()
		c.RunFor(10 * time.Second)
		_, err := shardrecovery.RecoverShards(c.NewCoordinator(nil), options)
		require.ErrorIs(t, err, shardrecovery.ErrLogDisconnected)
		require.ErrorContains(t, err, third.Spec.Name)
		options.ConfirmDataLoss = "other"
		_, err = shardrecovery.RecoverShards(c.NewCoordinator(nil), options)
		require.ErrorContains(t, err, `names cluster "other"`)
		options.ConfirmDataLoss, options.DryRun = "", true
		report, err := shardrecovery.RecoverShards(c.NewCoordinator(nil), options)
		require.NoError(t, err)
		require.Contains(t, report.Summary, "deletes any later writes of 1 shards from the third voters on "+third.Spec.Name)
		require.Contains(t, report.Shards[0].MissingMembers, third.Spec.Name)
		c.RestoreSite(simtest.East)
		c.RunOperations(30*time.Second, c.NewScan(0))
	})
}

func TestKnownIssueRecoveryDropsLogOfThirdVoterWithoutCopy(t *testing.T) {
	err := recoverAfterLogGap(t, replaceThirdVoterWithoutCopy, func(c *sim.Cluster, deadNodes []string) {
		options := c.MakeRecoverOptions(deadNodes...)
		options.ConfirmDataLoss = sim.ClusterName
		report, err := shardrecovery.RecoverShards(c.NewCoordinator(nil), options)
		require.NoError(t, err)
		require.Equal(t, verdict.PossibleDataLoss, report.Verdict)
		require.Len(t, report.Shards, 1)
	})
	if err != nil {
		require.ErrorContains(t, err, "is not linearizable")
	}
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
}

func TestThirdVoterWithoutLogGapCopiesNoData(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, _ simtest.ShardLayout) {
		defer c.Network.CutLink()()
		c.RunOperations(10*time.Second, c.NewPut(0, 2))
		third := simtest.WaitForThirdVoter(c)
		c.RunFor(time.Minute)
		require.True(t, third.GetGroup(0).IsLogOnly())
		third.Kill()
		third.Start()
		c.RunFor(time.Minute)
		require.True(t, third.GetGroup(0).IsLogOnly())
	})
}

// The writes between the cut and the join exceed the shard's own part of the join backlog, which is 384 KiB.
func TestThirdVoterOfBusyShardCopiesNoData(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 512, CheckpointSize: 16 << 20}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		memberCount := len(simtest.GetLeaderConfig(c).Members)
		defer c.Network.CutLink()()
		c.RunOperations(10*time.Second, simtest.NewLargePut(c, 300_000), simtest.NewLargePut(c, 300_000))
		require.Len(t, simtest.GetLeaderConfig(c).Members, memberCount, "these writes must precede the third voter")
		third := simtest.WaitForThirdVoter(c)
		c.RunFor(10 * time.Second)
		require.True(t, third.GetGroup(0).IsLogOnly())
		require.False(t, third.GetGroup(0).LacksOutageEntries())
	})
}

func TestThirdVoterFreesOutageEntriesAtArchiveLimit(t *testing.T) {
	const maxArchiveSize = 32 << 10
	simtest.RunThirdVoterTest(t, sim.Options{MaxArchiveSize: maxArchiveSize}, func(c *sim.Cluster, _ simtest.ShardLayout) {
		simtest.PreventOptionalCopies(c)
		defer c.Network.CutLink()()
		third := simtest.WaitForThirdVoter(c)
		var peakSize int64
		for range 150 {
			simtest.RunPuts(c, 20)
			peakSize = max(peakSize, third.GetShardState(0).ArchiveSize)
		}
		require.Greater(t, peakSize, int64(maxArchiveSize/2))
		require.Less(t, third.GetShardState(0).ArchiveSize, int64(maxArchiveSize/8))
	})
}

// With free space, the voter copies the data at the limit. The archives stay bounded during and after that copy.
func TestThirdVoterCopiesDataAtArchiveLimit(t *testing.T) {
	const maxArchiveSize = 32 << 10
	simtest.RunThirdVoterTest(t, sim.Options{MaxArchiveSize: maxArchiveSize}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		defer c.Network.CutLink()()
		third := simtest.WaitForThirdVoter(c)
		var peakArchiveSize, peakLogSize int64
		for range 200 {
			simtest.RunPuts(c, 20)
			peakArchiveSize = max(peakArchiveSize, third.GetShardState(0).ArchiveSize)
			peakLogSize = max(peakLogSize, int64(third.GetGroup(0).GetLogSize()))
		}
		require.False(t, third.GetGroup(0).IsLogOnly())
		require.Less(t, peakArchiveSize, int64(maxArchiveSize+c.Options.CheckpointSize))
		require.Less(t, peakLogSize, int64(maxArchiveSize))
		c.RunFor(time.Second)
		require.Equal(t, layout[0].ComputeChecksum(0).KeyCount, third.ComputeChecksum(0).KeyCount)
	})
}

// The other primary voter is slow, so the new member pulls its image before its addition commits.
func TestThirdVoterConnectsToSecondaryBeforeItsAdditionCommits(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		defer c.Network.CutLink()()
		c.RunOperations(10*time.Second, c.NewPut(0, 2))
		simtest.WaitForConfigChanges(c, 1)
		simtest.DropEntriesTo(c, layout[1])
		third := c.GetProcess(simtest.GetLeaderConfig(c).Members[len(layout)].ID.GetNode())
		c.WaitUntil("the image", 5*time.Second, func() bool { return third.GetGroup(0) != nil && third.GetGroup(0).GetCommitIndex() > 0 })
		require.True(t, layout[0].GetGroup(0).HasPendingConfig())
		require.LessOrEqual(t, third.GetGroup(0).GetFirstIndex(), layout[2].GetGroup(0).GetLastID().Index+1)
		c.Network.Filter = nil
	})
}
