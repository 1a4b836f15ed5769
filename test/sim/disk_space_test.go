package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/space"
)

func TestThirdVoterOnLowDiskKeepsOnlyNeededArchive(t *testing.T) {
	for name, isLinkCut := range map[string]bool{"third copy": false, "second copy": true} {
		t.Run(name, func(t *testing.T) {
			settings := topology.MakeDefaultSettings()
			settings.RecoverAfter, settings.RepairAfter = time.Second, time.Hour
			runThirdVoterTest(t, Options{NodeCount: 3, Settings: settings, CheckpointSize: 8 << 10}, func(c *Cluster, layout shardLayout) {
				layout[topology.SlotLeader].Kill()
				host := c.waitForThirdVoter()
				if isLinkCut {
					defer c.cutLinkUntilAsync()()
				}
				for range 20 {
					c.RunOperations(10*time.Second, c.newLargePut(8<<10))
				}
				c.RunFor(time.Second)
				require.Greater(t, host.getShardState(0).ArchiveSize, int64(64<<10))
				host.DiskUsage.Level = space.LevelLow
				c.RunFor(12 * time.Second)
				require.True(t, host.GetGroup(0).IsLogOnly())
				require.Equal(t, isLinkCut, host.getShardState(0).ArchiveSize > 64<<10)
				host.DiskUsage.Level = space.LevelNormal
				c.startAllExcept()
			})
		})
	}
}

func TestRebuildLeavesDiskSpaceForPuts(t *testing.T) {
	t.Parallel()
	const reserveSize = 64 << 20
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 4}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.writeAllKeys(exhaustedValueSize)
		p := c.GetSiteNodes(1)[0]
		p.Kill()
		p.WipeDisk()
		p.DiskUsage = space.Usage{ReserveSize: reserveSize}
		p.DiskUsage.SetFreeSize(reserveSize*5/2 + exhaustedValueSize)
		c.startAllExcept()
		c.PollUntil("the alarm", time.Minute, c.hasBlockedCatchUpAlarm)
		require.Equal(t, command.CodeOK, c.runAttempt(c.NewPut(0, 0)))
		p.DiskUsage.SetFreeSize(3*reserveSize - 1)
		c.PollUntil("the rebuild that fits", time.Minute, c.IsSettled)
		p.DiskUsage = space.Usage{}
		c.Converge()
	})
}

func TestImageYieldsDiskSpaceBeforePutsAreRefused(t *testing.T) {
	runStorageTest(t, "learner", func(t *testing.T, c *Cluster, layout shardLayout) {
		const reserveSize = 1024
		p := layout[topology.SlotLearner]
		store := p.GetNode().GetStore()
		c.writeAllKeys(exhaustedValueSize)
		c.RunFor(5 * time.Second)
		image, err := store.OpenImage(0)
		require.NoError(t, err)
		defer image.Close()
		image.AllowRevocation()
		p.DiskUsage = space.Usage{ReserveSize: reserveSize}
		p.DiskUsage.SetFreeSize(3*reserveSize - 1)
		c.writeAllKeys(exhaustedValueSize)
		c.RunFor(20 * time.Second)
		_, err = image.ComputeChecksum()
		require.NoError(t, err)
		p.DiskUsage.SetFreeSize(reserveSize * 5 / 2)
		c.RunFor(200 * time.Millisecond)
		_, err = image.ComputeChecksum()
		require.ErrorIs(t, err, kv.ErrImageRevoked)
		require.Equal(t, command.CodeOK, c.runAttempt(c.NewPut(0, 0)))
		p.DiskUsage = space.Usage{}
	})
}

func TestTransferFinishesAfterItsImageIsRevoked(t *testing.T) {
	t.Parallel()
	settings := topology.MakeDefaultSettings()
	settings.LinkBitsPerSecond, settings.RecoverAfter = 1_000_000, time.Second
	options := Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1, Settings: settings, CheckpointSize: 8 << 10}
	runScenario(t, options, func(c *Cluster) {
		c.WaitUntilSettled()
		for range 100 {
			c.RunOperations(time.Second, c.newIncompressiblePut(10_000))
		}
		for _, p := range c.GetSiteNodes(west) {
			p.Kill()
			p.WipeDisk()
		}
		c.waitForState(2)
		for _, p := range c.GetSiteNodes(east) {
			p.DiskUsage = space.Usage{ReserveSize: 1024}
			p.DiskUsage.SetFreeSize(2100)
		}
		c.startAllExcept()
		for range 30 {
			c.RunOperations(10*time.Second, c.newLargePut(4000))
			c.RunFor(500 * time.Millisecond)
		}
		c.PollUntil("sync", 5*time.Minute, c.IsSettled)
		c.CheckReplicas()
	})
}

func TestKnownIssueOneFullDiskRefusesPuts(t *testing.T) {
	runStorageTest(t, "learner", func(t *testing.T, c *Cluster, layout shardLayout) {
		learner := layout[topology.SlotLearner]
		learner.DiskUsage.Level = space.LevelFull
		c.RunFor(30 * time.Second)
		code := c.runAttempt(c.NewPut(0, 0))
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, command.CodeOK, code) })
		learner.DiskUsage.Level = space.LevelNormal
	})
}
