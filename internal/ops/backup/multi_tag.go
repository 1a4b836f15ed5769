package backup

import (
	"fmt"
	"sync/atomic"

	"github.com/puvela/twinkv/internal/server/adminpb"
)

// errMultiTagSplit refuses a restore or a revert that leaves some keys alone. No tag tells which of them belong together.
var errMultiTagSplit = fmt.Errorf("%w: the keys have had multi-tag transactions, so only a change of all keys and shards is known to keep "+
	"them whole (with --overwrite, that needs --delete-extra-keys)", ErrPartialTransactions)

// multiTagUsage is safe for concurrent use.
type multiTagUsage struct {
	// hasCommit is set if any shard has had a step of a multi-tag transaction.
	hasCommit atomic.Bool
}

func (u *multiTagUsage) addSummary(summary *adminpb.CopySummary) {
	if summary.HasMultiTagCommit {
		u.hasCommit.Store(true)
	}
}
