package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

// TestMarkerWaitsForBacklogInConnections ends a maintenance while 8 s of writes are queued for the link.
func TestMarkerWaitsForBacklogInConnections(t *testing.T) {
	t.Parallel()
	settings := topology.MakeDefaultSettings()
	settings.RecoverAfter = time.Second
	options := Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1, Settings: settings, CheckpointSize: 16 << 20}
	runScenario(t, options, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		c.waitForState(2)
		c.RunFor(2 * time.Second)
		c.limitConnections(c.FindLeader(0))
		for range 32 {
			c.RunOperations(time.Second, c.newIncompressiblePut(50_000))
		}
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
		for deadline := c.now + 15*time.Second; c.now < deadline; c.RunFor(200 * time.Millisecond) {
			startedAt := c.now
			c.RunOperations(time.Minute, c.NewPut(0, 1))
			require.Less(t, c.now-startedAt, 3*time.Second)
		}
		require.EqualValues(t, 4, c.GetStateID())
	})
}

func (c *Cluster) newIncompressiblePut(size int) *Operation {
	var seed [32]byte
	copy(seed[:], fmt.Sprint(len(c.Operations)))
	write := command.Write{Key: fmt.Append(c.GetKey(0, 0), c.now), Value: make([]byte, size)}
	_, _ = rand.NewChaCha8(seed).Read(write.Value) // It never fails.
	return c.NewWrite(0, command.Command{Writes: []command.Write{write}})
}

// limitConnections gives each foreground connection from leader to the other site a fixed bandwidth.
func (c *Cluster) limitConnections(leader *Process) {
	const connectionBytesPerSecond = 200_000
	busyUntil := map[*Process]time.Duration{}
	c.Network.GetExtraDelay = func(frame *Frame) time.Duration {
		if frame.From != leader || frame.To.Spec.Site == east || frame.Lane != env.LaneForeground {
			return 0
		}
		busyUntil[frame.To] = max(busyUntil[frame.To], c.now) + time.Second*time.Duration(len(frame.data))/connectionBytesPerSecond
		return busyUntil[frame.To] - c.now
	}
}

// TestLargeWritesOnSlowLinkStayInSync has writes that take 2 s each to cross.
func TestLargeWritesOnSlowLinkStayInSync(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1, CheckpointSize: 16 << 20}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Second, c.NewPut(0, 1))
		c.limitConnections(c.FindLeader(0))
		for range 5 {
			attempt := c.StartAttempt(c.FindLeader(0), c.newIncompressiblePut(400_000), c.CompleteOperation)
			c.PollUntil("the acknowledgment", 5*time.Second, func() bool {
				require.Zero(t, c.GetSummary().BlockedShardCount)
				return attempt.Response != nil
			})
		}
		require.EqualValues(t, 1, c.GetStateID())
	})
}

// TestBlockedShardDoesNotFillByteWindow checks the allowance of the queue that all shards of a node share.
func TestBlockedShardDoesNotFillByteWindow(t *testing.T) {
	t.Parallel()
	settings := topology.MakeDefaultSettings()
	settings.AsyncPolicy = topology.AsyncManual
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1, Settings: settings, CheckpointSize: 16 << 20}, func(c *Cluster) {
		c.WaitUntilSettled()
		heal := c.Network.CutLink()
		c.RunFor(settings.MaxWriteStall + 2*time.Second)
		leader := c.FindLeader(0)
		getStartSize := func() int {
			writes, _ := leader.GetNode().GetAllowances()
			return writes.StartSize
		}
		idleSize := getStartSize()
		for range 10 {
			attempt := c.StartAttempt(leader, c.newIncompressiblePut(100_000), c.CompleteOperation)
			c.RunFor(100 * time.Millisecond)
			require.Nil(t, attempt.Response)
			require.Equal(t, idleSize, getStartSize())
		}
		c.PollUntil("the blocked shard", 2*time.Second, func() bool { return c.GetSummary().BlockedShardCount == 1 })
		heal()
		c.WaitUntilSettled()
		c.RunFor(10 * time.Second)
		require.Equal(t, idleSize, getStartSize())
	})
}

// The writes use 60% of each connection, so the outage's backlog needs another 4 s to cross.
func TestKnownIssueShortCutOnBusyLinkStartsAsync(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1, CheckpointSize: 16 << 20}, func(c *Cluster) {
		c.WaitUntilSettled()
		leader := c.FindLeader(0)
		c.limitConnections(leader)
		runWrites := func(duration time.Duration) {
			for deadline := c.now + duration; c.now < deadline; c.RunFor(100 * time.Millisecond) {
				c.StartAttempt(leader, c.newIncompressiblePut(12_000), c.CompleteOperation)
			}
		}
		runWrites(5 * time.Second)
		require.EqualValues(t, 1, c.GetStateID())
		heal := c.Network.CutLink()
		runWrites(2800 * time.Millisecond)
		heal()
		runWrites(8 * time.Second)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.EqualValues(t, 1, c.GetStateID()) })
	})
}
