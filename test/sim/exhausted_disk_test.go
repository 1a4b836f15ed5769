package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/storage/space"
)

const exhaustedValueSize = 8 << 10

// limitDisk makes the disk of p exhausted, with headroomSize bytes for the growth of its applied state. It fails the
// scenario if the node uses the last minimumSize of them.
func (c *Cluster) limitDisk(p *Process, headroomSize int64) (removeLimit func()) {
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

// writeAllKeys gives every key a value of valueSize bytes, or deletes it if that is zero.
func (c *Cluster) writeAllKeys(valueSize int) {
	for shard := range base.ShardID(c.Options.ShardCount) {
		for keyIndex := range KeyCount {
			write := command.Write{Key: c.GetKey(shard, keyIndex), Delete: valueSize == 0}
			if !write.Delete {
				write.Value = fmt.Appendf(nil, "%0*d", valueSize, len(c.Operations))
			}
			c.RunOperations(time.Minute, c.NewWrite(shard, command.Command{Writes: []command.Write{write}}))
		}
	}
}

func (c *Cluster) hasBlockedCatchUpAlarm() bool {
	return slices.ContainsFunc(c.GetSummary().GetAlarms(), func(raised *twinkvv1.Alarm) bool {
		return raised.Kind == "catch-up-blocked"
	})
}

// runExhaustedDiskTest calls script for each node, which is stopped and has a value of exhaustedValueSize for every key.
func runExhaustedDiskTest(t *testing.T, script func(c *Cluster, p *Process)) {
	for slot := range len(shardLayout{}) {
		t.Run(fmt.Sprint("slot ", slot), func(t *testing.T) {
			t.Parallel()
			options := Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 4, Settings: topology.MakeDefaultSettings()}
			options.Settings.HistoryRetention, options.Settings.RecoverAfter = 10*time.Second, 2*time.Second
			runScenario(t, options, func(c *Cluster) {
				c.WaitUntilSettled()
				c.writeAllKeys(exhaustedValueSize)
				p := c.GetLayout(0)[slot]
				c.RunFor(2 * time.Second)
				require.NoError(t, p.GetNode().GetStore().Flush()) // limitDisk measures only flushed data.
				p.Kill()
				c.RunFor(2 * time.Second) // Until p is suspected, appends are queued for its next process.
				script(c, p)
				c.Converge()
				require.Zero(t, c.counts["rebuild"])
			})
		})
	}
}

func TestExhaustedDiskCatchesUpOneShardAtATime(t *testing.T) {
	runExhaustedDiskTest(t, func(c *Cluster, p *Process) {
		c.writeAllKeys(exhaustedValueSize)
		c.writeAllKeys(0)
		defer c.limitDisk(p, 8*KeyCount*exhaustedValueSize)()
		c.startAllExcept()
		c.PollUntil("sync on the exhausted disk", 5*time.Minute, c.IsSettled)
		c.CheckReplicas()
	})
}

func TestExhaustedDiskReplacesLargeBacklogWithImage(t *testing.T) {
	runExhaustedDiskTest(t, func(c *Cluster, p *Process) {
		for range 6 {
			c.writeAllKeys(exhaustedValueSize)
		}
		defer c.limitDisk(p, 16*KeyCount*exhaustedValueSize)()
		c.startAllExcept()
		c.PollUntil("sync on the exhausted disk", 5*time.Minute, c.IsSettled)
		c.CheckReplicas()
	})
}

// runBlockedCatchUp restarts p with a backlog that does not fit, and then deletes all keys.
func (c *Cluster) runBlockedCatchUp(p *Process) {
	c.writeAllKeys(4 * exhaustedValueSize)
	defer c.limitDisk(p, 8*KeyCount*exhaustedValueSize)()
	c.startAllExcept()
	c.RunFor(30 * time.Second)
	c.PollUntil("the alarm", 10*time.Second, c.hasBlockedCatchUpAlarm)
	c.writeAllKeys(0)
	c.PollUntil("sync after the deletes", 5*time.Minute, func() bool { return c.IsSettled() && !c.hasBlockedCatchUpAlarm() })
	c.CheckReplicas()
}

func TestExhaustedDiskReportsDataThatDoesNotFit(t *testing.T) {
	runExhaustedDiskTest(t, (*Cluster).runBlockedCatchUp)
}

// The floor retains the deleted values in the history, and an image includes the history.
func TestExhaustedDiskDoesNotStopFloor(t *testing.T) {
	runExhaustedDiskTest(t, func(c *Cluster, p *Process) {
		c.startAllExcept()
		c.WaitUntilSettled()
		c.RunFor(5 * time.Second)
		if slices.Contains(c.GetSiteNodes(west), p) {
			// Without the reports of the other secondary node, the floor cannot pass p before p has returned.
			others := slices.DeleteFunc(slices.Clone(c.GetSiteNodes(west)), func(other *Process) bool { return other == p })
			c.Schedule(6*time.Second, c.Network.Block(others, c.GetControllers()))
			c.RunFor(2 * time.Second)
		}
		p.Kill()
		c.RunFor(1200 * time.Millisecond)
		c.runBlockedCatchUp(p)
	})
}
