package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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

func TestThirdVoterFreesOutageEntriesAtArchiveLimit(t *testing.T) {
	const maxArchiveSize = 32 << 10
	runThirdVoterTest(t, Options{MaxArchiveSize: maxArchiveSize}, func(c *Cluster, _ shardLayout) {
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
