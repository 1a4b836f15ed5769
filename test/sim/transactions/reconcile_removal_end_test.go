package transactions

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reapplier"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// listLastRemovedConflict removes a prepare and then a put, which is the last entry of its shard. It returns the conflict of the put.
func (d *disaster) listLastRemovedConflict() reconcile.WorkItem {
	d.enterAsync()
	resolves := d.dropSteps(1, transaction.StepResolve)
	d.commitTransfer(0, 1, 10)
	d.commitWrites(d.makeNote(1, "status", "paid"))
	d.RunFor(100 * time.Millisecond)
	d.promoteAndExport(promotion.PromoteOptions{})
	resolves.release()
	require.Contains(d.t, string(d.removed), fmt.Sprintf(`"write_step":%d`, command.UndoneStep))
	d.commitWrites(d.makeNote(1, "status", "queried"))
	require.Equal(d.t, []reconcile.Reason{reconcile.ReasonKeyChanged}, d.applyExports())
	return d.listOpenItems()[0]
}

func TestConflictOfLastRemovedTransactionKeepsItsWrites(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeApplied}, d.resolveItems(command.ReapplyForce, d.listLastRemovedConflict()))
		require.Equal(t, "paid", d.readNote(1, "status"))
	})
}

func TestConflictWithErasedWritesNeedsAnotherRun(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		item := d.listLastRemovedConflict()
		leaders, err := reapplier.New(d.NewCoordinator(nil), d.ReadPlan().Report.Generation, d.WaitForLeaders)
		require.NoError(t, err)
		end := command.Reapplication{Version: item.Version, ReapplicationRules: command.ReapplicationRules{Generation: item.Generation}}
		require.NoError(t, leaders.RunQueues([]*reapplier.Queue{{Shard: 1, Commands: [][]byte{command.AppendReapplication(nil, &end)}}}))
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomePartsMissing}, d.resolveItems(command.ReapplyForce, item))
		d.applyExports()
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeApplied}, d.resolveItems(command.ReapplyForce, item))
		require.Equal(t, "paid", d.readNote(1, "status"))
	})
}
