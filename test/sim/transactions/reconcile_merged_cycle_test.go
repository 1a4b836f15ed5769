package transactions

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// commitMergedCycle commits a multi-tag transaction that follows a revert in shard 0, and precedes it in shard 1. There the history
// of version.V5 merges the revert with a later transaction, which writes "paid" to the note with laterName.
func (d *disaster) commitMergedCycle(laterName string) {
	getKey := func(shard base.ShardID) []byte { return append([]byte(revertedPrefix), d.makeKey(shard, "limit")...) }
	target := d.createRevertTarget()
	for shard := range base.ShardID(2) {
		d.commitWrites(command.Write{Key: getKey(shard), Value: []byte("1000")})
	}
	delayedOutcomes := d.dropItems(func(i *item) bool { return i.kind == itemJob })
	id := d.decideRewind(revertedPrefix, target, getKey)
	d.RunFor(200 * time.Millisecond)
	d.commitWrites(command.Write{Key: getKey(0), Value: []byte("1")}, d.makeNote(1, "status", "pending"))
	delayedOutcomes.release()
	d.waitForRewind(id)
	d.commitWrites(command.Write{Key: getKey(1), Value: []byte("2")}, d.makeNote(1, laterName, "paid"))
}

func TestResolutionOfMergedCycleRestoresNoReplacedValue(t *testing.T) {
	t.Parallel()
	for name, loseTransactions := range map[string]transactionLoss{"removed": removeSlowTransactions, "without entries": dropWithoutEntries} {
		for _, laterName := range []string{"status", "other"} {
			t.Run(name+"/"+laterName, func(t *testing.T) {
				runVersion5Disaster(t, func(d *disaster) {
					loseTransactions(d, promotion.PromoteOptions{}, func() { d.commitMergedCycle(laterName) })
					if d.applyExports(); laterName == "status" {
						d.discardRefusedConflict()
					}
					require.Subset(t, []reconcile.Outcome{reconcile.OutcomeApplied}, d.resolveItems(command.ReapplyForce, d.listOpenItems()...))
					require.Equal(t, "paid", d.readNote(1, laterName))
					if laterName != "status" {
						require.Equal(t, "pending", d.readNote(1, "status"))
					}
				})
			})
		}
	}
}

// discardRefusedConflict requires that the resolution of all conflicts changes nothing, and names the multi-tag one.
func (d *disaster) discardRefusedConflict() {
	var ids []reconcile.ConflictID
	items, values := d.listOpenItems(), d.readAllValues()
	for _, item := range items {
		ids = append(ids, item.GetID())
	}
	current, err := d.openWorkList().FindItems(ids)
	require.NoError(d.t, err)
	_, err = d.openWorkList().Resolve(current, command.ReapplyForce, command.Resolution{Actor: "test", Reason: "checked"})
	require.ErrorIs(d.t, err, reconcile.ErrMergedCycle)
	require.Equal(d.t, values, d.readAllValues())
	multiTag := items[slices.IndexFunc(items, func(item reconcile.WorkItem) bool { return item.ID.Sequence != 0 })]
	require.ErrorContains(d.t, err, fmt.Sprintf("ID=%s:", multiTag.GetID()))
	require.Equal(d.t, []reconcile.Outcome{reconcile.OutcomeDiscarded}, d.resolveItems(command.ReapplyDiscard, multiTag))
}

// A removal gives what `apply` has returned an ID and a position of its own generation, but the writes keep their first versions.
func TestRemovedReapplicationHasNoMergedCycle(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		getKey := func(shard base.ShardID) []byte { return append([]byte(revertedPrefix), d.makeKey(shard, "limit")...) }
		makePut := func(shard base.ShardID, value string) command.Write {
			return command.Write{Key: getKey(shard), Value: []byte(value)}
		}
		var expected map[string]string
		dropTransactions(d, promotion.PromoteOptions{}, func() {
			target := d.createRevertTarget()
			for _, shard := range []base.ShardID{0, 1, 3} {
				d.commitWrites(makePut(shard, "faulty"))
			}
			d.waitForRewind(d.decideRewind(revertedPrefix, target, getKey))
			d.commitWrites(makePut(0, "paid"))
			d.commitWrites(makePut(1, "paid"), makePut(3, "paid"))
			expected = d.readAllValues()
		})
		d.rejoinOldSite()
		removeSlowTransactions(d, promotion.PromoteOptions{}, func() { require.Empty(t, d.applyExports()) })
		d.Network.Filter = nil
		d.commitWrites(d.makeNote(0, "unrelated", "1"))
		require.NotEmpty(t, d.applyExports())

		require.Subset(t, []reconcile.Outcome{reconcile.OutcomeApplied}, d.resolveItems(command.ReapplyForce, d.listOpenItems()...))
		require.Subset(t, d.readAllValues(), expected)
	})
}
