package disks

import (
	"bytes"
	"fmt"
	"path"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/space"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func TestThirdVoterOnLowDiskKeepsOnlyNeededArchive(t *testing.T) {
	for name, isLinkCut := range map[string]bool{"third copy": false, "second copy": true} {
		t.Run(name, func(t *testing.T) {
			settings := topology.MakeDefaultSettings()
			settings.RecoverAfter, settings.RepairAfter = time.Second, time.Hour
			simtest.RunThirdVoterTest(t, sim.Options{NodeCount: 3, Settings: settings, CheckpointSize: 8 << 10}, func(c *sim.Cluster, layout simtest.ShardLayout) {
				layout[topology.SlotLeader].Kill()
				host := simtest.WaitForThirdVoter(c)
				if isLinkCut {
					defer simtest.CutLinkUntilAsync(c)()
				}
				for range 20 {
					c.RunOperations(10*time.Second, simtest.NewLargePut(c, 8<<10))
				}
				c.RunFor(time.Second)
				require.Greater(t, host.GetShardState(0).ArchiveSize, int64(64<<10))
				host.DiskUsage.Level = space.LevelLow
				c.RunFor(12 * time.Second)
				require.True(t, host.GetGroup(0).IsLogOnly())
				require.Equal(t, isLinkCut, host.GetShardState(0).ArchiveSize > 64<<10)
				host.DiskUsage.Level = space.LevelNormal
				simtest.StartAllExcept(c)
			})
		})
	}
}

func TestRebuildLeavesDiskSpaceForPuts(t *testing.T) {
	t.Parallel()
	const reserveSize = 64 << 20
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 4}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		simtest.WriteAllKeys(c, exhaustedValueSize)
		p := c.GetSiteNodes(1)[0]
		p.Kill()
		p.WipeDisk()
		p.DiskUsage = space.Usage{ReserveSize: reserveSize}
		p.DiskUsage.SetFreeSize(reserveSize*5/2 + exhaustedValueSize)
		simtest.StartAllExcept(c)
		c.PollUntil("the alarm", time.Minute, func() bool { return hasBlockedCatchUpAlarm(c) })
		require.Equal(t, command.CodeOK, simtest.RunAttempt(c, c.NewPut(0, 0)))
		p.DiskUsage.SetFreeSize(3*reserveSize - 1)
		c.PollUntil("the rebuild that fits", time.Minute, c.IsSettled)
		p.DiskUsage = space.Usage{}
		c.Converge()
	})
}

func TestImageYieldsDiskSpaceBeforePutsAreRefused(t *testing.T) {
	runStorageTest(t, "learner", func(t *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
		const reserveSize = 1024
		p := layout[topology.SlotLearner]
		store := p.GetNode().GetStore()
		simtest.WriteAllKeys(c, exhaustedValueSize)
		c.RunFor(5 * time.Second)
		image, err := store.OpenImage(0)
		require.NoError(t, err)
		defer image.Close()
		image.AllowRevocation()
		p.DiskUsage = space.Usage{ReserveSize: reserveSize}
		p.DiskUsage.SetFreeSize(3*reserveSize - 1)
		simtest.WriteAllKeys(c, exhaustedValueSize)
		c.RunFor(20 * time.Second)
		_, err = image.ComputeChecksum()
		require.NoError(t, err)
		p.DiskUsage.SetFreeSize(reserveSize * 5 / 2)
		c.RunFor(200 * time.Millisecond)
		_, err = image.ComputeChecksum()
		require.ErrorIs(t, err, kv.ErrImageRevoked)
		require.Equal(t, command.CodeOK, simtest.RunAttempt(c, c.NewPut(0, 0)))
		p.DiskUsage = space.Usage{}
	})
}

func TestTransferFinishesAfterItsImageIsRevoked(t *testing.T) {
	t.Parallel()
	settings := topology.MakeDefaultSettings()
	settings.LinkBitsPerSecond, settings.RecoverAfter = 1_000_000, time.Second
	options := sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1, Settings: settings, CheckpointSize: 8 << 10}
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		for range 100 {
			c.RunOperations(time.Second, simtest.NewIncompressiblePut(c, 10_000))
		}
		for _, p := range c.GetSiteNodes(simtest.West) {
			p.Kill()
			p.WipeDisk()
		}
		simtest.WaitForState(c, 2)
		for _, p := range c.GetSiteNodes(simtest.East) {
			p.DiskUsage = space.Usage{ReserveSize: 1024}
			p.DiskUsage.SetFreeSize(2100)
		}
		simtest.StartAllExcept(c)
		for range 30 {
			c.RunOperations(10*time.Second, simtest.NewLargePut(c, 4000))
			c.RunFor(500 * time.Millisecond)
		}
		c.PollUntil("sync", 5*time.Minute, c.IsSettled)
		c.CheckReplicas()
	})
}

func TestKnownIssueOneFullDiskRefusesPuts(t *testing.T) {
	runStorageTest(t, "learner", func(t *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
		learner := layout[topology.SlotLearner]
		learner.DiskUsage.Level = space.LevelFull
		c.RunFor(30 * time.Second)
		code := simtest.RunAttempt(c, c.NewPut(0, 0))
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, command.CodeOK, code) })
		learner.DiskUsage.Level = space.LevelNormal
	})
}

const exhaustedValueSize = 8 << 10

// limitDisk makes the disk of p exhausted, with headroomSize bytes for the growth of its applied state. It fails the
// scenario if the node uses the last minimumSize of them.
func limitDisk(c *sim.Cluster, p *sim.Process, headroomSize int64) (removeLimit func()) {
	capacity, minimumSize, isLimited := int64(0), headroomSize/4, true
	p.DiskUsage = space.Usage{Level: space.LevelExhausted}
	var measureDisk func()
	measureDisk = func() {
		if !isLimited {
			return
		}
		if running := p.GetNode(); running != nil {
			usedSize := running.GetStore().EstimateSize()
			if capacity == 0 {
				capacity = usedSize + headroomSize
			}
			if capacity-usedSize < minimumSize {
				c.Failf("%s has filled its disk: used_size=%d, capacity=%d", p, usedSize, capacity)
			}
			p.DiskUsage.HeadroomSize, p.DiskUsage.MinHeadroomSize = capacity-usedSize, minimumSize
		}
		c.Schedule(50*time.Millisecond, measureDisk)
	}
	measureDisk()
	return func() { p.DiskUsage, isLimited = space.Usage{}, false }
}

func hasBlockedCatchUpAlarm(c *sim.Cluster) bool {
	return slices.ContainsFunc(c.GetSummary().GetAlarms(), func(raised *twinkvv1.Alarm) bool {
		return raised.Kind == "catch-up-blocked"
	})
}

// runExhaustedDiskTest calls script for each node, which is stopped and has a value of exhaustedValueSize for every key.
func runExhaustedDiskTest(t *testing.T, script func(c *sim.Cluster, p *sim.Process)) {
	for slot := range len(simtest.ShardLayout{}) {
		t.Run(fmt.Sprint("slot ", slot), func(t *testing.T) {
			t.Parallel()
			options := sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 4, Settings: topology.MakeDefaultSettings()}
			options.Settings.HistoryRetention, options.Settings.RecoverAfter = 10*time.Second, 2*time.Second
			simtest.RunScenario(t, options, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				simtest.WriteAllKeys(c, exhaustedValueSize)
				p := c.GetLayout(0)[slot]
				c.RunFor(2 * time.Second)
				require.NoError(t, p.GetNode().GetStore().Flush()) // limitDisk measures only flushed data.
				p.Kill()
				c.RunFor(2 * time.Second) // Until p is suspected, appends are queued for its next process.
				script(c, p)
				c.Converge()
				require.Zero(t, c.Counts["rebuild"])
			})
		})
	}
}

func TestExhaustedDiskCatchesUpOneShardAtATime(t *testing.T) {
	runExhaustedDiskTest(t, func(c *sim.Cluster, p *sim.Process) {
		simtest.WriteAllKeys(c, exhaustedValueSize)
		simtest.WriteAllKeys(c, 0)
		defer limitDisk(c, p, 8*sim.KeyCount*exhaustedValueSize)()
		simtest.StartAllExcept(c)
		c.PollUntil("sync on the exhausted disk", 5*time.Minute, c.IsSettled)
		c.CheckReplicas()
	})
}

func TestExhaustedDiskReplacesLargeBacklogWithImage(t *testing.T) {
	runExhaustedDiskTest(t, func(c *sim.Cluster, p *sim.Process) {
		for range 6 {
			simtest.WriteAllKeys(c, exhaustedValueSize)
		}
		defer limitDisk(c, p, 16*sim.KeyCount*exhaustedValueSize)()
		simtest.StartAllExcept(c)
		c.PollUntil("sync on the exhausted disk", 5*time.Minute, c.IsSettled)
		c.CheckReplicas()
	})
}

// runBlockedCatchUp restarts p with a backlog that does not fit, and then deletes all keys.
func runBlockedCatchUp(c *sim.Cluster, p *sim.Process) {
	simtest.WriteAllKeys(c, 4*exhaustedValueSize)
	defer limitDisk(c, p, 8*sim.KeyCount*exhaustedValueSize)()
	simtest.StartAllExcept(c)
	c.RunFor(30 * time.Second)
	c.PollUntil("the alarm", 10*time.Second, func() bool { return hasBlockedCatchUpAlarm(c) })
	simtest.WriteAllKeys(c, 0)
	c.PollUntil("sync after the deletes", 5*time.Minute, func() bool { return c.IsSettled() && !hasBlockedCatchUpAlarm(c) })
	c.CheckReplicas()
}

func TestExhaustedDiskReportsDataThatDoesNotFit(t *testing.T) {
	runExhaustedDiskTest(t, runBlockedCatchUp)
}

// The floor retains the deleted values in the history, and an image includes the history.
func TestExhaustedDiskDoesNotStopFloor(t *testing.T) {
	runExhaustedDiskTest(t, func(c *sim.Cluster, p *sim.Process) {
		simtest.StartAllExcept(c)
		c.WaitUntilSettled()
		c.RunFor(5 * time.Second)
		if slices.Contains(c.GetSiteNodes(simtest.West), p) {
			// Without the reports of the other secondary node, the floor cannot pass p before p has returned.
			others := slices.DeleteFunc(slices.Clone(c.GetSiteNodes(simtest.West)), func(other *sim.Process) bool { return other == p })
			c.Schedule(6*time.Second, c.Network.Block(others, c.GetControllers()))
			c.RunFor(2 * time.Second)
		}
		p.Kill()
		c.RunFor(1200 * time.Millisecond)
		runBlockedCatchUp(c, p)
	})
}

// Only the leader copies the backlog, however old it becomes, and that copy ends with the catch-up.
func TestOutageCopiesValueOnce(t *testing.T) {
	for _, outage := range []time.Duration{0, 5 * time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1, CheckpointSize: 256 << 10}, func(c *sim.Cluster) {
				heal := archiveBacklog(t, c, outage)
				require.ElementsMatch(t, []string{".wal", ".wal", ".values"}, listSuffixes(t, c))
				heal()
				waitUntilLoggedInSecondarySite(t, c)
				c.WaitUntilSettled()
				c.RunFor(time.Minute)
				require.Len(t, listSuffixes(t, c), topology.SlotCount)
			})
		})
	}
}

// The new leader has the backlog only in its log, or in the cleaner's files once that has become old.
func TestFollowerServesBacklogAfterLeaderChange(t *testing.T) {
	settings := topology.MakeDefaultSettings()
	settings.HistoryRetention = time.Second
	for expectedSuffix, outage := range map[string]time.Duration{".wal": 0, ".values": 12 * time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1, Settings: settings, CheckpointSize: 256 << 10}, func(c *sim.Cluster) {
				heal := archiveBacklog(t, c, outage)
				require.ElementsMatch(t, []string{expectedSuffix, expectedSuffix, ".values"}, listSuffixes(t, c))
				c.FindLeader(0).Pause()
				c.RunFor(time.Second)
				heal()
				waitUntilLoggedInSecondarySite(t, c)
			})
		})
	}
}

// archiveBacklog cuts the link, writes until a value with the text "archived." is in the archive, and waits for outage.
func archiveBacklog(t *testing.T, c *sim.Cluster, outage time.Duration) (heal func()) {
	c.WaitUntilSettled()
	heal = simtest.CutLinkUntilAsync(c)
	for keyIndex := range 120 {
		text := "neighbor."
		if keyIndex == 60 { // An earlier segment is mostly padding, so the cleaner would copy it.
			text = "archived."
		}
		write := command.Write{Key: c.GetKey(0, keyIndex), Value: bytes.Repeat([]byte(text), 1500)}
		c.RunOperations(time.Second, c.NewWrite(0, command.Command{Writes: []command.Write{write}}))
		c.RunFor(50 * time.Millisecond) // A full write buffer would be flushed before its entries are logged.
	}
	c.RunFor(outage)
	state, _ := c.FindLeader(0).GetNode().GetStore().GetShardState(0)
	require.Greater(t, state.ArchiveSize, int64(256<<10))
	return heal
}

// waitUntilLoggedInSecondarySite requires that the archived value arrives as an entry. An image is not written to the log.
func waitUntilLoggedInSecondarySite(t *testing.T, c *sim.Cluster) {
	layout := c.GetLayout(0)
	remaining := layout[topology.SlotSecondaryVoter:]
	for stepCount := 0; len(remaining) > 0; stepCount++ {
		require.Less(t, stepCount, 5000, "%s have not logged the value", remaining)
		c.RunFor(2 * time.Millisecond)
		files := listFilesWith(t, c, "archived.")
		remaining = slices.DeleteFunc(remaining, func(p *sim.Process) bool {
			return slices.ContainsFunc(files, regexp.MustCompile(fmt.Sprintf(`^%s/.*\.wal$`, p)).MatchString)
		})
	}
}

// listSuffixes returns the suffix of each file of the replicas that has that value. It counts a node's log once,
// because a checkpoint may log an unapplied entry again.
func listSuffixes(t *testing.T, c *sim.Cluster) (suffixes []string) {
	layout, files := c.GetLayout(0), listFilesWith(t, c, "archived.")
	for _, p := range layout {
		isLogged := false
		for _, file := range files {
			if suffix := path.Ext(file); path.Dir(file) == p.String() && (suffix != ".wal" || !isLogged) {
				suffixes, isLogged = append(suffixes, suffix), isLogged || suffix == ".wal"
			}
		}
	}
	return suffixes
}

// listFilesWith returns the files of all storage nodes that contain text.
func listFilesWith(t *testing.T, c *sim.Cluster, text string) (found []string) {
	for _, p := range c.GetNodes() {
		for _, directory := range []disk.FS{p.Storage.Log, p.Storage.State.Tables} {
			names, err := directory.ListFiles()
			require.NoError(t, err)
			for _, name := range names {
				data, err := disk.ReadFile(directory, name)
				require.NoError(t, err)
				if bytes.Contains(data, []byte(text)) {
					found = append(found, fmt.Sprintf("%s/%s", p, name))
				}
			}
		}
	}
	return found
}

func TestDeletedValueLeavesEveryFileOfIdleCluster(t *testing.T) {
	t.Parallel()
	settings := topology.MakeDefaultSettings()
	settings.HistoryRetention = time.Minute
	// No checkpoint starts because of its size.
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1, Settings: settings, CheckpointSize: 256 << 20}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		writeKey := func(keyIndex int, write command.Write) {
			write.Key = c.GetKey(0, keyIndex)
			c.RunOperations(time.Second, c.NewWrite(0, command.Command{Writes: []command.Write{write}}))
		}
		writeKey(0, command.Write{Value: bytes.Repeat([]byte("deleted."), 100)})
		writeKey(1, command.Write{Value: bytes.Repeat([]byte("retained."), 100)})
		c.RunFor(3 * time.Second)
		writeKey(0, command.Write{Delete: true})
		require.Len(t, listFilesWith(t, c, "deleted."), len(c.GetNodes()), "each replica writes the value once")

		c.RunFor(45*time.Minute + 3*settings.HistoryRetention) // The limit of docs/internals/storage.md.
		require.Empty(t, listFilesWith(t, c, "deleted."))
		require.Len(t, listFilesWith(t, c, "retained."), len(c.GetNodes()))
		read := c.NewGet(0, 1)
		c.RunOperations(time.Second, read)
		require.Len(t, read.Response.Page.Items, 1)
	})
}
