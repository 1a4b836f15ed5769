package simtest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/test/sim"
)

// DropEntriesTo lets only heartbeats, probes and control frames reach receivers, until Network.Filter is reset.
func DropEntriesTo(c *sim.Cluster, receivers ...*sim.Process) {
	c.Network.Filter = func(frame *sim.Frame) bool {
		return !slices.Contains(receivers, frame.To) || frame.IsLivenessCheck() || frame.Header.Kind == wire.KindControl
	}
}

func Release(p *sim.Process) {
	p.IsHeldDown = false
	p.Start()
}

func StartAllExcept(c *sim.Cluster, excluded ...*sim.Process) {
	for _, p := range c.Processes {
		if !slices.Contains(excluded, p) {
			p.Start()
		}
	}
}

func CutPowerOfAll(processes []*sim.Process) {
	for _, p := range processes {
		p.CutPower()
	}
}

// LoseUnwitnessedWrites commits writes on A and S only, stops the cluster, and rolls victim back.
func LoseUnwitnessedWrites(c *sim.Cluster, victim *sim.Process, writeCount int) {
	layout := c.GetLayout(0)
	for _, p := range c.Processes {
		if p != layout[0] && p != layout[2] {
			p.Pause()
		}
	}
	backup := victim.CopyDisk()
	for range writeCount {
		WaitForResponse(c, c.SubmitAttempt(layout[0], c.NewPut(0, 0)))
	}
	CutPowerOfAll(c.Processes)
	victim.RestoreDisk(backup)
	c.RunFor(2 * sim.MaxRetransmissionTime)
}

func WaitForRepairs(c *sim.Cluster, minCount uint64, processes ...*sim.Process) {
	c.PollUntil("the repairs", time.Minute, func() bool {
		return !slices.ContainsFunc(processes, func(p *sim.Process) bool {
			storage := p.GetNode().CollectMeasurements().Storage
			return storage.DamagedReplicaCount > 0 || storage.RepairedReplicaCount < minCount
		})
	})
}

// DamageRecords makes every value of one key kind of package kv unreadable.
func DamageRecords(t *testing.T, p *sim.Process, kind byte) {
	keys := p.ListStateKeys([]byte{kind})
	require.NotEmpty(t, keys)
	for _, key := range keys {
		p.Storage.State.DamageValue(key)
	}
}

// TrimLogWithTwoReplicasDown kills the follower and the learner of shard 0, and writes more than the archive holds.
func TrimLogWithTwoReplicasDown(c *sim.Cluster) {
	layout := c.GetLayout(0)
	layout[1].Kill()
	layout[3].Kill()
	c.RunOperations(time.Minute, c.NewPut(0, 0))
	WriteBulkKeys(c, 0, 200, 400)
}

// HoldDownNodes returns the names of nodes.
func HoldDownNodes(nodes ...*sim.Process) (names []string) {
	for _, p := range nodes {
		p.HoldDown()
		names = append(names, p.Spec.Name)
	}
	return names
}

// LoseWriteBehindCutLink acknowledges one write in async state 2, of which the secondary site never hears.
func LoseWriteBehindCutLink(c *sim.Cluster) (heal func()) {
	heal = c.Network.CutLink()
	WaitForState(c, 2)
	c.RunOperations(5*time.Second, c.NewPut(0, 0))
	return heal
}

// DropReplicationTo keeps nodes up and in contact with the controller, but lets none of their replicas advance.
func DropReplicationTo(c *sim.Cluster, nodes ...*sim.Process) {
	c.Network.Filter = func(frame *sim.Frame) bool {
		return !slices.Contains(nodes, frame.To) || frame.IsLivenessCheck() || frame.Header.Kind == wire.KindControl
	}
}

// DivergeSites drops updates, deletes and inserts of the primary site by a promotion, and makes others afterwards.
// It returns the size of the values that the old primary lacks.
func DivergeSites(c *sim.Cluster, primary base.SiteID, firstKey int) (changedSize int) {
	changeKeys := func(first int) {
		WriteBulkKeys(c, first, changeCount, BulkValueSize)
		WriteBulkKeys(c, first+changeCount, changeCount, 0)
		WriteBulkKeys(c, first+BulkKeyCount, changeCount, BulkValueSize)
	}
	healLink := c.Network.CutLink()
	changeKeys(firstKey)
	// Promote would retry the dropped writes in the new generation.
	_, err := promotion.FencePrimary(c.NewCoordinator(nil), c.DestroySite(primary))
	if err == nil {
		_, err = promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
	}
	if err != nil {
		c.Failf("fence and promote: %v", err)
	}
	healLink()
	changeKeys(firstKey + 90)
	return 4 * changeCount * BulkValueSize * c.Options.ShardCount
}
