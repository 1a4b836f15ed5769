package backup

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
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

// addRequests takes those of one shard of a backup. A binary of cluster version 4 has copied them without HasMultiTagCommit.
func (u *multiTagUsage) addRequests(records []command.RequestRecord) {
	if slices.ContainsFunc(records, func(record command.RequestRecord) bool {
		return record.Result.Parts != "" || bytes.HasPrefix(record.RequestID, []byte(transaction.ReceiptIDPrefix))
	}) {
		u.hasCommit.Store(true)
	}
}

// checkMultiTagSplit decides for every restore and revert. leavesKeys says that some keys or shards keep their state. usages
// describe the current state and the one to which the keys return.
func checkMultiTagSplit(leavesKeys bool, usages ...*multiTagUsage) error {
	if leavesKeys && slices.ContainsFunc(usages, func(usage *multiTagUsage) bool { return usage.hasCommit.Load() }) {
		return errMultiTagSplit
	}
	return nil
}
