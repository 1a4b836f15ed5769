package transactions

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The history of version.V5 exports both puts as one transaction, with a version between the prepare and the resolve of the addition.
func TestReturnedAdditionFollowsPutsMergedAcrossItsPrepare(t *testing.T) {
	t.Parallel()
	for name, loseTransactions := range map[string]transactionLoss{"dropped": dropTransactions, "removed": removeSlowTransactions, "without entries": dropWithoutEntries} {
		script := func(d *disaster) { d.checkAdditionBetweenPuts(loseTransactions) }
		t.Run(name, func(t *testing.T) { runDisaster(t, script) })
		t.Run(name+" at version 5", func(t *testing.T) { runVersion5Disaster(t, script) })
	}
}

func (d *disaster) checkAdditionBetweenPuts(loseTransactions transactionLoss) {
	var expected map[string]string
	loseTransactions(d, simtest.HeldPromotion, func() {
		for home := range limitShard {
			counter, note := fmt.Sprint("counter", home), fmt.Sprint("note", home)
			// The puts depend on this transaction, so their rank exceeds that of an addition without dependencies.
			d.commitWrites(d.makeNote(home, note, "0"), d.makeNote(limitShard, note, "0"))
			d.RunFor(time.Second)
			d.commitWrites(d.makeNote(limitShard, counter, "50"), d.makeNote(limitShard, note, "1"))
			resolves := d.dropSteps(limitShard, transaction.StepResolve)
			d.commitWrites(d.makeNote(home, counter, "1"), d.makeLimitAddition(counter, 1, 1000))
			d.commitWrites(d.makeNote(limitShard, note, "2"))
			resolves.release()
			d.RunFor(3 * time.Second)
			require.Equal(d.t, "51", d.readNote(limitShard, counter))
		}
		expected = d.readAllValues()
	})
	require.Empty(d.t, d.applyExports())
	require.Equal(d.t, expected, d.readAllValues())
}

// A part is answered before it is written. A sum that overtakes it gets a new version, which must not count as a client's.
func TestSumThatOvertakesReturnedPartIsNoConflict(t *testing.T) {
	runForEachLoss(t, func(d *disaster, loseTransactions transactionLoss) {
		var expected map[string]string
		loseTransactions(d, simtest.HeldPromotion, func() {
			for home := range limitShard { // At least one home has another leader than limitShard, so its steps are messages.
				counter := fmt.Sprint("counter", home)
				d.commitWrites(d.makeNote(limitShard, counter, "50"))
				d.commitWrites(d.makeAddition(home, 1), d.makeLimitAddition(counter, 1, 1000))
				d.commitWrites(d.makeLimitAddition(counter, 2, 1000))
				d.commitWrites(d.makeNote(limitShard, counter, "7"))
			}
			expected = d.readAllValues()
		})
		firstResolves := d.dropFirstResolves(limitShard)
		require.Empty(d.t, d.applyExports())
		require.NotEmpty(d.t, firstResolves.dropped)
		require.Equal(d.t, expected, d.readAllValues())
	})
}
