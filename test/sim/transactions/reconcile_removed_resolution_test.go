package transactions

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// A retry has executed the later put of one account, so the resolution of the transfer has a part without keys.
func TestLostResolutionWithEmptyPartIsRepeated(t *testing.T) {
	t.Parallel()
	losses := map[string]transactionLoss{"dropped": dropTransactions, "removed": removeSlowTransactions, "without entries": dropWithoutEntries}
	for name, loseTransactions := range losses {
		for _, accounts := range [][2]base.ShardID{{0, 1}, {1, 0}, {1, laggingShard}, {laggingShard, 1}} {
			for _, hasConflict := range []bool{false, true} {
				replaced, other := accounts[0], accounts[1]
				t.Run(fmt.Sprintf("%s/replaced=%d,other=%d,conflict=%t", name, replaced, other, hasConflict), func(t *testing.T) {
					runDisaster(t, func(d *disaster) {
						transfer := []command.Write{d.makeAddition(min(replaced, other), 7), d.makeAddition(max(replaced, other), 7)}
						requests := d.listConflicts(transfer, []command.Write{d.makePut(replaced, 400)})
						d.requireRetries(requests[1:], false)
						d.loseInSecondPromotion(loseTransactions, func() {
							d.commitWrites(d.makeNote(3, "note", "unrelated"), d.makeNote(0, "note", "unrelated"))
							d.resolveFirstItems(1)
						}, func() {
							if hasConflict {
								d.commitCondition(other, d.getAccount(other))
							}
						})
						require.Equal(t, "unrelated", d.readNote(3, "note"))
						require.Equal(t, map[bool]string{false: "107", true: "100"}[hasConflict], d.readNote(other, "balance"))
						d.resolveAllItems()
						d.requireRetries(requests, true)
						require.Equal(t, []string{"400", "107"}, []string{d.readNote(replaced, "balance"), d.readNote(other, "balance")})
					})
				})
			}
		}
	}
}
