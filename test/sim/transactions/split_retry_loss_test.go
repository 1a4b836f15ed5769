package transactions

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/storage/schema"
	"github.com/puvela/twinkv/test/sim"
)

// salvageRecord damages the records of kind that contain text in all replicas of shard, and confirms their loss.
func (d *disaster) salvageRecord(shard base.ShardID, kind schema.Kind, text []byte) {
	d.RunFor(time.Second)
	for _, p := range d.SelectProcesses(func(p *sim.Process) bool { return p.GetGroup(shard) != nil }) {
		for _, key := range p.ListStateKeys([]byte{byte(kind)}) {
			if bytes.Contains(key, text) {
				p.RecordDamagedKeys(key, key)
				p.Storage.State.DamageValue(key)
			}
		}
		p.Storage.State.StartScrub()
	}
	d.RunFor(sim.RepairRoundDuration)
	losses := d.FindLeader(shard).FindLosses()
	require.Len(d.t, losses, 1)
	d.FindLeader(shard).SalvageShard(losses[0])()
	d.RunFor(sim.RepairRoundDuration)
	if d.GetLayout(shard)[topology.SlotSecondaryVoter] != nil {
		d.WaitUntilSettled()
	}
}

// requireReplayStatus is requireRetryStatus for a cluster without a recovery.
func (d *disaster) requireReplayStatus(request command.Request, expected command.Status) {
	d.t.Helper()
	require.Equal(d.t, expected, d.retryRequest(request).Result.Status)
}

func TestRetryAfterSalvageOfOtherShardIsPartlyReverted(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		broken, whole := d.commitTransfer(0, 1, 30, d.makeNote(1, "lost", "1")), d.commitTransfer(0, 1, 5)
		d.waitUntilForgotten()
		d.salvageRecord(1, schema.KindData, d.makeKey(1, "lost"))
		d.requireReplayStatus(broken, command.StatusPartlyReverted)
		d.requireReplayStatus(whole, command.StatusApplied)
		d.requireBalances(65, 135)
	})
}

// The resolve finds no intent, and the salvage has lost no key.
func TestRetryAfterSalvageOfIntentIsPartlyReverted(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		resolves := d.dropSteps(1, transaction.StepResolve)
		transfer := d.commitTransfer(0, 1, 30)
		d.RunFor(100 * time.Millisecond)
		intent := d.loadTable(1).ListIntents()[0]
		d.salvageRecord(1, schema.KindInternal, transaction.AppendRecordKey(nil, transaction.RecordIntent, intent.Attempt))
		resolves.release()
		d.waitUntilForgotten()
		d.requireReplayStatus(transfer, command.StatusPartlyReverted)
		d.requireBalances(70, 100)
	})
}

// Only shard 0 expires its request IDs and receipts, so it cannot tell a whole transfer from a split one.
func TestExpiredRetryOfWholeTransferIsNotPartlyApplied(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		withoutReceipt, withoutResult := d.commitTransfer(1, 0, 30), d.commitTransfer(0, 1, 5)
		d.splitAtPromotion(2, func() {})
		d.expireRequestIDs()
		d.requireRetryStatus(withoutReceipt, command.StatusPartlyReverted)
		d.requireRetryStatus(withoutResult, command.StatusPartlyReverted)
		d.requireBalances(125, 75)
	})
}

// Earlier periods have expired, but not those of the transfers.
func TestSplitTransferIsPartlyAppliedAfterEarlierExpiry(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		d.expireRequestIDs()
		var withoutReceipt, withoutResult command.Request
		d.splitAtPromotion(0, func() { withoutReceipt, withoutResult = d.commitTransfer(1, 0, 30), d.commitTransfer(0, 1, 5) })
		d.requireRetryStatus(withoutReceipt, command.StatusPartlyApplied)
		d.requireRetryStatus(withoutResult, command.StatusPartlyApplied)
		d.requireBalances(100, 75)
	})
}

// Neither shard has a record of the transfer.
func TestRetryAfterSalvageOfReceiptRepeatsNoPart(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		var transfer command.Request
		d.splitAtPromotion(0, func() { transfer = d.commitTransfer(0, 1, 30) })
		d.rejoinOldSite()
		d.salvageRecord(1, schema.KindInternal, binary.BigEndian.AppendUint64(nil, command.ComputeFingerprint(transfer.Command)))
		d.requireRetryStatus(transfer, command.StatusPartlyReverted)
		d.commitTransfer(0, 1, 5)
		d.requireBalances(95, 135)
	})
}
