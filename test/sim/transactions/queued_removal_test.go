package transactions

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/test/sim"
)

// applyQueueCount covers the apply queues of a simulated node.
const applyQueueCount = 16

// scheduleElectionWithQueuedEntries stops the application of entries once shard has a leader in the next generation. After delay,
// that node transfers its leaderships, and gets them back. Its logs in memory then lack the entries in its apply queues.
func (d *disaster) scheduleElectionWithQueuedEntries(shard base.ShardID, delay time.Duration) (hasEnded func() bool) {
	nodes, isEnded := d.GetSiteNodes(1-d.GetTopology().PrimarySite), false
	var pollLeader func()
	pollLeader = func() {
		first := d.FindLeader(shard)
		if !slices.Contains(nodes, first) {
			d.Schedule(200*time.Microsecond, pollLeader)
			return
		}
		for _, p := range nodes {
			for index := range env.Queue(applyQueueCount) {
				p.HungQueues[env.QueueApply+index] = true
			}
		}
		d.Schedule(delay, func() { d.transferLeaderships(first) })
		d.Schedule(delay+400*time.Millisecond, func() {
			for _, p := range nodes {
				clear(p.HungQueues)
			}
			isEnded = true
		})
	}
	pollLeader()
	return func() bool { return isEnded }
}

// transferLeaderships gives each shard that leader leads to another voter, if it has one.
func (d *disaster) transferLeaderships(leader *sim.Process) {
	for shard := range base.ShardID(d.Options.ShardCount) {
		if d.FindLeader(shard) != leader {
			continue
		}
		group := leader.GetGroup(shard)
		for _, member := range group.GetConfig().Members {
			if member.Voter && member.ID != group.GetID() {
				leader.Call(func() { require.NoError(d.t, group.TransferLeadership(member.ID)) })
				break
			}
		}
	}
}

// The consistent point has the decision of a transfer and the intent of its credit. The removal restores both, so the home must
// answer no query from the records that it has before.
func TestQueuedRemovalSplitsNoTransfer(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		d.enterAsync()
		resolves := d.dropSteps(d.other, transaction.StepResolve)
		d.commitTransfer(d.home, d.other, 30)
		d.RunFor(3 * time.Second)
		d.dropItems(func(i *item) bool {
			return i.shard == laggingShard && i.frame.From.Spec.Site != i.frame.To.Spec.Site
		})
		d.commitWrites(d.makeNote(laggingShard, "note", "dropped"))
		d.RunFor(3 * time.Second)
		resolves.release()
		d.waitUntilForgotten()
		d.commitTransfer(d.home, d.other, 5)
		d.RunFor(time.Second)
		d.Network.Filter = nil
		hasEnded := d.scheduleElectionWithQueuedEntries(d.home, 500*time.Millisecond)
		d.promoteAndExport(promotion.PromoteOptions{})
		d.WaitUntil("the election", time.Minute, hasEnded)

		d.RunFor(3 * time.Second)
		removal, _ := d.FindLeader(d.home).GetNode().GetStore().GetRemovalState(d.home)
		assert.False(t, removal.IsRunning(), "the leader has not completed the removal")
		d.transferLeaderships(d.FindLeader(d.home))
		d.requireBalances(70, 130)
		require.Empty(t, d.applyExports())
		d.requireBalances(65, 135)
	})
}
