package transactions

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/ops/exportfile"
	"github.com/puvela/twinkv/internal/storage/reapply"
)

// removeLastPayment removes an undecided intent of shard 1, and then its last entry: a payment, which a client's put makes a conflict.
// It returns the empty transaction with which a removal of version.V5 has ended.
func removeLastPayment(d *disaster) command.Reapplication {
	removeTransactions(d, promotion.PromoteOptions{}, func() {
		d.dropSteps(2, transaction.StepPrepare)
		d.dropSteps(3, transaction.StepPrepare)
		d.startWrite(d.makeAddition(0, -1), d.makeNote(1, "undone", "1"), d.makeNote(2, "undone", "1"), d.makeNote(3, "undone", "1"))
		d.RunFor(20 * time.Millisecond)
		d.commitWrites(d.makeAddition(1, 10), d.makeNote(1, "status", "paid"))
	})
	d.Network.Filter = nil
	require.Contains(d.t, string(d.removed), string(d.makeKey(1, "undone")))
	d.commitWrites(d.makeNote(1, "status", "queried"))
	end := command.Reapplication{}
	for _, shard := range d.ReadPlan().Report.Shards {
		if shard.Shard == 1 {
			end.Version, end.Generation = base.Version(shard.RemovedVersions.Last), 1
		}
	}
	return end
}

// requireListedPayment applies the exports, which must leave the payment as the only open conflict.
func (d *disaster) requireListedPayment() {
	d.t.Helper()
	require.Equal(d.t, []reconcile.Reason{reconcile.ReasonKeyChanged}, d.applyExports())
	items := d.listOpenItems()
	require.Len(d.t, items, 1)
	require.Equal(d.t, 2, items[0].WriteCount)
}

func (d *disaster) requirePaymentReturnsOnce() {
	d.t.Helper()
	require.Equal(d.t, []reconcile.Outcome{reconcile.OutcomeApplied}, d.resolveItems(command.ReapplyForce, d.listOpenItems()...))
	require.Empty(d.t, d.applyExports())
	d.requireBalances(100, 110)
	require.Equal(d.t, "paid", d.readNote(1, "status"))
}

func (d *disaster) commitReapplication(next command.Reapplication) command.Status {
	return d.retryRequest(command.Request{Shard: 1, Command: command.AppendReapplication(nil, &next)}).Result.Status
}

func TestLastRemovedConflictKeepsItsWrites(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		end := removeLastPayment(d)
		var endLine bytes.Buffer
		writer := exportfile.NewWriter(&endLine, exportfile.MakeOrigin(d.ReadPlan()))
		require.NoError(t, writer.WriteRemoval(1, &end))
		require.NoError(t, writer.Flush())
		require.NotContains(t, string(d.removed), endLine.String())
		d.requireListedPayment()

		undoneOffset := bytes.Index(d.removed, d.makeKey(1, "undone"))
		endOffset := undoneOffset + bytes.IndexByte(d.removed[undoneOffset:], '\n') + 1
		d.removed = bytes.Join([][]byte{d.removed[:endOffset], endLine.Bytes(), d.removed[endOffset:]}, nil)
		d.requireListedPayment()

		require.Equal(t, d.listOpenItems()[0].Status, d.commitReapplication(end))
		d.requirePaymentReturnsOnce()
	})
}

// The removed prepare belongs to a transfer that has committed.
func TestConflictOfLastRemovedTransactionKeepsItsWrites(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		d.enterAsync()
		resolves := d.dropSteps(1, transaction.StepResolve)
		d.commitTransfer(0, 1, 10)
		d.commitWrites(d.makeNote(1, "status", "paid"))
		d.RunFor(100 * time.Millisecond)
		d.promoteAndExport(promotion.PromoteOptions{})
		resolves.release()
		require.Contains(t, string(d.removed), fmt.Sprintf(`"write_step":%d`, command.UndoneStep))
		d.commitWrites(d.makeNote(1, "status", "queried"))
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyChanged}, d.applyExports())
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeApplied}, d.resolveItems(command.ReapplyForce, d.listOpenItems()...))
		require.Equal(t, "paid", d.readNote(1, "status"))
	})
}

func TestRerunRestoresConflictThatVersion5HasEmptied(t *testing.T) {
	t.Parallel()
	for name, action := range map[string]command.ReapplyAction{"open": command.ReapplyTransaction, "applied": command.ReapplyForce, "discarded": command.ReapplyDiscard} {
		t.Run(name, func(t *testing.T) {
			runDisaster(t, func(d *disaster) {
				end := removeLastPayment(d)
				d.requireListedPayment()
				end.IsVersion5 = true
				d.commitReapplication(end)
				items := d.listOpenItems()
				require.Zero(t, items[0].WriteCount)
				_, err := d.openWorkList().Resolve(items, command.ReapplyForce, command.Resolution{Actor: "test", Reason: "checked"})
				require.ErrorIs(t, err, reconcile.ErrConflictEmpty)
				if action != command.ReapplyTransaction {
					end.Action, end.Resolution = action, command.Resolution{Actor: "test", Reason: "checked"}
					require.Equal(t, command.StatusApplied, d.commitReapplication(end))
					require.Empty(t, d.listOpenItems())
				}
				if action != command.ReapplyDiscard {
					d.requireListedPayment()
					d.requirePaymentReturnsOnce()
					return
				}
				require.Empty(t, d.applyExports())
				items, err = d.openWorkList().FindItems([]reconcile.ConflictID{items[0].GetID()})
				require.NoError(t, err)
				require.Equal(t, reapply.ItemDiscarded, items[0].State)
				require.Equal(t, 2, items[0].WriteCount)
			})
		})
	}
}
