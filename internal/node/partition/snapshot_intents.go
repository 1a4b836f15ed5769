package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/protocol/epoch"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/intents"
)

// A secondary node reports a snapshot only once it knows the outcome of each prepare below it. It can then serve that snapshot
// without the primary site, and every promotion keeps all parts of the transactions below the floor (I15).

// stepRun describes the entries of one epoch that have steps of transactions.
type stepRun struct {
	epoch     base.Epoch
	lastIndex base.LogIndex
}

// maxStepRunCount is the length of replica.unappliedSteps at which an append removes the applied ones.
const maxStepRunCount = 4

// observeSteps takes the entries that replace all after previous. The log itself drops an entry before it is applied.
func (r *replica) observeSteps(previous base.LogIndex, entries []raft.Entry) {
	for index := len(r.unappliedSteps) - 1; index >= 0 && r.unappliedSteps[index].lastIndex > previous; index-- {
		r.unappliedSteps[index].lastIndex = previous
	}
	for index := range entries {
		entry := &entries[index]
		if !intents.HasSteps(*entry) {
			continue
		}
		if last := len(r.unappliedSteps) - 1; last >= 0 && r.unappliedSteps[last].epoch == entry.Epoch {
			r.unappliedSteps[last].lastIndex = entry.Index
			continue
		}
		if len(r.unappliedSteps) >= maxStepRunCount {
			r.dropAppliedSteps()
		}
		r.unappliedSteps = append(r.unappliedSteps, stepRun{entry.Epoch, entry.Index})
		r.partition.rounds.hasTransactions.Store(true)
	}
}

// dropAppliedSteps returns the summary of the applied state.
func (r *replica) dropAppliedSteps() transaction.Summary {
	summary, appliedIndex := r.partition.store.GetTransactionSummary(r.shard)
	r.unappliedSteps = slices.DeleteFunc(r.unappliedSteps, func(run stepRun) bool { return run.lastIndex <= appliedIndex })
	return summary
}

func (r *replica) observeSummary(summary transaction.Summary) {
	if summary.IsUsed {
		r.partition.rounds.hasTransactions.Store(true)
	}
}

// suspendForInstall precedes the replacement of the applied state by an image.
func (r *replica) suspendForInstall(acceptsAppends bool) {
	if !r.isInstalling {
		summary, _ := r.partition.store.GetTransactionSummary(r.shard)
		r.observeSummary(summary)
	}
	r.isInstalling, r.appendsDuringInstall = true, acceptsAppends
}

// HasTransactions implements epoch.Host.
func (h epochHost) HasTransactions() bool { return h.rounds.hasTransactions.Load() }

// SaveCommitIndexes implements epoch.Host.
func (h epochHost) SaveCommitIndexes() { h.saveCommitIndexes() }

// FindUnfinishedEpoch implements epoch.Host. It also finds the transactions of a recovered store or of an image.
func (h epochHost) FindUnfinishedEpoch(target *epoch.Replica) base.Epoch {
	r, unfinished := h.findReplica(target.Shard), base.MaxEpoch
	if r.isInstalling && h.HasTransactions() { // Its log already continues an image whose intents are unknown.
		return 0
	}
	if r.isInstalling { // The store may have the image already, which is not the replica's state before FinishInstall.
		return unfinished
	}
	r.observeSteps(r.group.GetLastID().Index, nil) // An image may have replaced the log.
	summary := r.dropAppliedSteps()
	for _, run := range r.unappliedSteps {
		unfinished = min(unfinished, run.epoch)
	}
	if summary.IntentCount > 0 {
		unfinished = min(unfinished, summary.OldestIntentEpoch)
	}
	r.observeSummary(summary)
	return unfinished
}
