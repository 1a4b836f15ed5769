package transactions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/node/txmessage"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// repeatRetainedAttempt lets the secondary site receive all prepares of a transaction with writes, and cuts the link. The old site aborts
// that attempt for blockedWrite, and then commits another.
func (d *disaster) repeatRetainedAttempt(blockedWrite command.Write, writes ...command.Write) {
	d.enterAsync()
	votes := d.dropItems(func(i *item) bool { return i.message != nil && i.message.Kind == txmessage.KindResult })
	repeated := d.startWrite(writes...)
	d.RunFor(3 * time.Second)
	d.Network.CutLink()
	d.requireApplied(d.startWrite(blockedWrite))
	votes.release()
	require.Equal(d.t, command.StatusApplied, d.retryRequest(repeated.request).Result.Status)
}

func runWithRemoteShard(t *testing.T, script func(d *disaster)) {
	runDisaster(t, func(d *disaster) {
		d.other = d.findShard(func(leader, _ *sim.Process) bool { return leader != d.FindLeader(0) })
		script(d)
	})
}

func TestLaterWritesFollowRetainedAttemptThatOldSiteRepeated(t *testing.T) {
	for name, options := range map[string]promotion.PromoteOptions{"held writes": simtest.HeldPromotion, "open writes": {}} {
		t.Run(name, func(t *testing.T) {
			runWithRemoteShard(t, func(d *disaster) {
				d.repeatRetainedAttempt(d.makeAddition(0, 1), d.makeAddition(0, -10), d.makeNote(0, "note", "first"), d.makeNote(d.other, "note", "first"))
				d.commitWrites(d.makeNote(0, "note", "second"))
				d.commitWrites(d.makeNote(d.other, "note", "second"), d.makeNote(3, "audit", "second"))
				d.commitWrites(d.makePut(0, 7))
				expected := d.readAllValues()
				d.promoteAndExport(options)
				require.Equal(t, "first", d.readNote(d.other, "note"))
				require.Empty(t, d.applyExports())
				require.Equal(t, expected, d.readAllValues())
			})
		})
	}
}

// The dry run of applyExports must not confirm the delete, or the addition would then return after it.
func TestWriteBetweenRetainedAndRepeatedAttemptIsConflict(t *testing.T) {
	runWithRemoteShard(t, func(d *disaster) {
		d.repeatRetainedAttempt(d.makeAddition(0, 1), command.Write{Key: d.getAccount(0), Delete: true}, d.makeNote(d.other, "note", "first"))
		d.RunFor(50 * time.Millisecond)
		d.promoteAndExport(simtest.HeldPromotion)
		require.Empty(t, d.readNote(0, "balance"))
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyChanged, reconcile.ReasonEarlierConflict}, d.applyExports())
		require.Empty(t, d.readNote(0, "balance"))
	})
}
