package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// runSnapshotRequest submits request to p once, and returns the code and the snapshot of the response.
func (p *Process) runSnapshotRequest(request command.Request) (code command.Code, snapshot base.Snapshot) {
	isAnswered := false
	p.submitRequest(request, func(response *command.Response) {
		snapshot, _ = command.DecodeSnapshotPage(response.Page)
		code, isAnswered = response.Code, true
	})
	p.cluster.WaitUntil("the response", time.Minute, func() bool { return isAnswered })
	return code, snapshot
}

// requireSnapshotAtTime restarts coordinator after a failover, and requires that unixMilli selects expected on every node.
func requireSnapshotAtTime(t *testing.T, c *Cluster, coordinator *Process, unixMilli int64, expected base.Snapshot) {
	c.RunFor(2 * maxRetransmissionTime)
	c.CreateSnapshot(time.Minute)
	c.Network.Filter = nil
	coordinator.Start()
	c.WaitUntilSettled()
	c.WaitBetweenSnapshotRounds()
	for _, p := range c.GetLayout(0) {
		query := command.Query{Kind: command.QueryFindSnapshot, Snapshot: &base.Snapshot{UnixMilli: unixMilli}}
		_, found := p.runSnapshotRequest(command.Request{Query: query})
		require.Equal(t, expected, found, p.String())
	}
}

func TestTimeSelectsRequestedSnapshotAfterCoordinatorCrash(t *testing.T) {
	for name, isolatedSlot := range map[string]int{"without the primary voter": 1, "without the secondary voter": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
				c.WaitUntilSettled()
				c.WaitBetweenSnapshotRounds()
				layout := c.GetLayout(0)
				c.dropReplicationTo(layout[isolatedSlot])
				created := c.CreateSnapshot(time.Minute)
				c.Network.Filter = func(frame *Frame) bool { return frame.From != layout[0] }
				layout[0].Kill()
				requireSnapshotAtTime(t, c, layout[0], created.UnixMilli, created)
			})
		})
	}
}

func TestNoTimeSelectsSnapshotThatOnlyFormerCoordinatorKnows(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.WaitBetweenSnapshotRounds()
		coordinator := c.FindLeader(command.CoordinatorShard)
		catalog := coordinator.GetNode().GetSnapshotCatalog()
		previous := catalog.GetNewest()
		c.WaitUntil("a periodic snapshot", time.Minute, func() bool { return catalog.GetNewest() != previous })
		c.Network.Filter = func(frame *Frame) bool { return frame.From != coordinator }
		c.RunFor(100 * time.Millisecond)
		coordinator.Kill()
		skipped := catalog.GetNewest()
		requireSnapshotAtTime(t, c, coordinator, skipped.UnixMilli, previous)
		require.Equal(t, skipped, coordinator.GetNode().GetSnapshotCatalog().FindByEpoch(skipped.Epoch))
	})
}
