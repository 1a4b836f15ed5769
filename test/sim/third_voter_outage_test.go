package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover"
)

// Both replicas with data in the primary site are lost behind a cut link. Some writes precede the third voter.
func TestRecoveryKeepsOutageWritesWithoutPrimaryReplicas(t *testing.T) {
	for name, isArchived := range map[string]bool{"entries in memory": false, "archived entries": true} {
		t.Run(name, func(t *testing.T) {
			runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
				heal := c.Network.CutLink()
				c.RunOperations(10*time.Second, c.NewPut(0, 2))
				for isArchived && layout[0].getShardState(0).ArchiveFirst == 0 {
					c.runPuts(1)
				}
				require.Len(t, c.getLeaderConfig().Members, len(layout), "these writes must precede the third voter")
				third := c.waitForThirdVoter()
				c.runPuts(300)
				expected := c.NewScan(0)
				c.RunOperations(time.Second, expected)
				c.RunFor(time.Second)
				deadNodes := holdDownNodes(layout[:2]...)
				if isArchived {
					third.Kill()
					third.Start()
				}
				c.RunFor(2 * maxRetransmissionTime)
				heal()
				c.RunFor(10 * time.Second)
				c.recoverShards(t, deadNodes)
				c.waitForRecoveryNumber(1)
				actual := c.NewScan(0)
				c.RunOperations(30*time.Second, actual)
				require.Equal(t, expected.Response.Page.Items, actual.Response.Page.Items)
				c.RestoreSite(east)
				c.Converge()
			})
		})
	}
}

// preventOptionalCopies leaves a quarter of each disk free, so that third voters stay log-only.
func (c *Cluster) preventOptionalCopies() {
	for _, p := range c.GetNodes() {
		p.DiskUsage.TotalSize, p.DiskUsage.FreeSize = 4<<30, 1<<30
	}
}

func replaceThirdVoter(c *Cluster, third *Process) {
	third.Kill()
	c.RunFor(protectionTimeout)
	third.Start()
}

// recoverAfterLogGap calls causeGap behind a cut link, which disconnects the third voter's log from the secondary's. It then
// loses both primary replicas and calls forceShard. The error is that of the simulation's checks, which include a final scan.
func recoverAfterLogGap(t *testing.T, causeGap func(c *Cluster, third *Process), forceShard func(c *Cluster, deadNodes []string)) error {
	t.Parallel()
	_, err := Run(Options{Seed: *firstSeed, NodeCount: 4, ShardCount: 1, MaxArchiveSize: 32 << 10}, func(c *Cluster) {
		c.AllowsRebuilds = true
		c.WaitUntilSettled()
		layout, heal := c.GetLayout(0), c.Network.CutLink()
		third := c.waitForThirdVoter()
		c.runPuts(3)
		causeGap(c, third)
		c.RunFor(5 * time.Second)
		c.runPuts(3)
		c.RunFor(time.Second)
		deadNodes := holdDownNodes(layout[:2]...)
		c.RunFor(2 * maxRetransmissionTime)
		heal()
		c.RunFor(10 * time.Second)
		forceShard(c, deadNodes)
		c.waitForRecoveryNumber(1)
		c.RunOperations(30*time.Second, c.NewScan(0))
		c.RestoreSite(east)
		c.Converge()
	})
	return err
}

func TestRecoveryKeepsOutageWritesAfterLogGap(t *testing.T) {
	for name, causeGap := range map[string]func(*Cluster, *Process){
		"replaced third voter": replaceThirdVoter,
		"archive limit":        func(c *Cluster, _ *Process) { c.runPuts(3000) },
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, recoverAfterLogGap(t, causeGap, func(c *Cluster, deadNodes []string) { c.recoverShards(t, deadNodes) }))
		})
	}
}

func replaceThirdVoterWithoutCopy(c *Cluster, third *Process) {
	c.preventOptionalCopies()
	replaceThirdVoter(c, third)
}

// The refusal changes nothing, so the shard loses no write if the dead nodes return.
func TestRecoveryRefusesToDeleteLogOfThirdVoter(t *testing.T) {
	runThirdVoterTest(t, Options{}, func(c *Cluster, layout shardLayout) {
		heal := c.Network.CutLink()
		first := c.waitForThirdVoter()
		c.runPuts(3)
		replaceThirdVoterWithoutCopy(c, first)
		third := c.waitForThirdVoter()
		c.runPuts(3)
		c.RunFor(time.Second)
		options := c.MakeRecoverOptions(holdDownNodes(layout[:2]...)...)
		c.RunFor(2 * maxRetransmissionTime)
		heal()
		c.RunFor(10 * time.Second)
		_, err := c.NewCoordinator(nil).RecoverShards(options)
		require.ErrorIs(t, err, failover.ErrLogDisconnected)
		require.ErrorContains(t, err, third.Spec.Name)
		options.ConfirmDataLoss = "other"
		_, err = c.NewCoordinator(nil).RecoverShards(options)
		require.ErrorContains(t, err, `names cluster "other"`)
		options.ConfirmDataLoss, options.DryRun = "", true
		report, err := c.NewCoordinator(nil).RecoverShards(options)
		require.NoError(t, err)
		require.Contains(t, report.Summary, "deletes any later writes of 1 shards from the third voters on "+third.Spec.Name)
		require.Contains(t, report.Shards[0].MissingMembers, third.Spec.Name)
		c.RestoreSite(east)
		c.RunOperations(30*time.Second, c.NewScan(0))
	})
}

func TestKnownIssueRecoveryDropsLogOfThirdVoterWithoutCopy(t *testing.T) {
	err := recoverAfterLogGap(t, replaceThirdVoterWithoutCopy, func(c *Cluster, deadNodes []string) {
		options := c.MakeRecoverOptions(deadNodes...)
		options.ConfirmDataLoss = ClusterName
		report, err := c.NewCoordinator(nil).RecoverShards(options)
		require.NoError(t, err)
		require.Equal(t, failover.VerdictPossibleDataLoss, report.Verdict)
		require.Len(t, report.Shards, 1)
	})
	if err != nil {
		require.ErrorContains(t, err, "is not linearizable")
	}
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
}

func TestThirdVoterWithoutLogGapCopiesNoData(t *testing.T) {
	runThirdVoterTest(t, Options{}, func(c *Cluster, _ shardLayout) {
		defer c.Network.CutLink()()
		c.RunOperations(10*time.Second, c.NewPut(0, 2))
		third := c.waitForThirdVoter()
		c.RunFor(time.Minute)
		require.True(t, third.GetGroup(0).IsLogOnly())
	})
}

func TestThirdVoterFreesOutageEntriesAtArchiveLimit(t *testing.T) {
	const maxArchiveSize = 32 << 10
	runThirdVoterTest(t, Options{MaxArchiveSize: maxArchiveSize}, func(c *Cluster, _ shardLayout) {
		c.preventOptionalCopies()
		defer c.Network.CutLink()()
		third := c.waitForThirdVoter()
		var peakSize int64
		for range 150 {
			c.runPuts(20)
			peakSize = max(peakSize, third.getShardState(0).ArchiveSize)
		}
		require.Greater(t, peakSize, int64(maxArchiveSize/2))
		require.Less(t, third.getShardState(0).ArchiveSize, int64(maxArchiveSize/8))
	})
}

// With free space, the voter copies the data at the limit. The archives stay bounded during and after that copy.
func TestThirdVoterCopiesDataAtArchiveLimit(t *testing.T) {
	const maxArchiveSize = 32 << 10
	runThirdVoterTest(t, Options{MaxArchiveSize: maxArchiveSize}, func(c *Cluster, layout shardLayout) {
		defer c.Network.CutLink()()
		third := c.waitForThirdVoter()
		var peakArchiveSize, peakLogSize int64
		for range 200 {
			c.runPuts(20)
			peakArchiveSize = max(peakArchiveSize, third.getShardState(0).ArchiveSize)
			peakLogSize = max(peakLogSize, int64(third.GetGroup(0).GetLogSize()))
		}
		require.False(t, third.GetGroup(0).IsLogOnly())
		require.Less(t, peakArchiveSize, int64(maxArchiveSize+c.Options.CheckpointSize))
		require.Less(t, peakLogSize, int64(maxArchiveSize))
		c.RunFor(time.Second)
		require.Equal(t, layout[0].computeChecksum(0).KeyCount, third.computeChecksum(0).KeyCount)
	})
}

// The other primary voter is slow, so the new member pulls its image before its addition commits.
func TestThirdVoterConnectsToSecondaryBeforeItsAdditionCommits(t *testing.T) {
	runThirdVoterTest(t, Options{}, func(c *Cluster, layout shardLayout) {
		defer c.Network.CutLink()()
		c.RunOperations(10*time.Second, c.NewPut(0, 2))
		c.waitForConfigChanges(1)
		c.dropEntriesTo(layout[1])
		third := c.GetProcess(c.getLeaderConfig().Members[len(layout)].ID.GetNode())
		c.WaitUntil("the image", 5*time.Second, func() bool { return third.GetGroup(0) != nil && third.GetGroup(0).GetCommitIndex() > 0 })
		require.True(t, layout[0].GetGroup(0).HasPendingConfig())
		require.LessOrEqual(t, third.GetGroup(0).GetFirstIndex(), layout[2].GetGroup(0).GetLastID().Index+1)
		c.Network.Filter = nil
	})
}
