package reconcile

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// epochTimeline converts the epochs of a dropped revert to versions, because the request IDs that it covers return in other epochs.
// It covers the transactions of one shard in one run.
type epochTimeline struct {
	starts      []epochStart
	lastVersion base.Version
	// hasFirstTransaction is set if no exported transaction precedes the first of starts.
	hasFirstTransaction bool
	// isInexact is set after a transaction whose request IDs may be of several epochs, or have the versions of an earlier generation.
	isInexact bool
}

// epochStart says that the transactions from firstVersion on are of epoch or a later one.
type epochStart struct {
	epoch        base.Epoch
	firstVersion base.Version
}

// addTransaction returns the command.Reapplication.Reverted of t.
func (l *epochTimeline) addTransaction(t *Transaction) command.RevertedVersions {
	if t.IsRejection {
		return command.RevertedVersions{}
	}
	// A merged transaction from the history is of one epoch.
	l.isInexact = l.isInexact || t.Epoch == 0 || t.IsMerged && !t.LacksRejections || t.OriginalGeneration != 0 || t.IsRemoved && t.Generation > 1
	if len(l.starts) == 0 {
		l.hasFirstTransaction = t.Previous == 0 && t.After == 0
	}
	if len(l.starts) == 0 || t.Epoch > l.starts[len(l.starts)-1].epoch {
		l.starts = append(l.starts, epochStart{t.Epoch, l.lastVersion + 1})
	}
	l.lastVersion = t.Version
	requests := t.listRewindRequests()
	index := slices.IndexFunc(requests, func(request command.RequestRecord) bool { return request.IsExactRevertEnd() })
	if index < 0 || l.isInexact {
		return command.RevertedVersions{}
	}
	rewind := requests[index].DecodeRevertEnd()
	switch first, end := l.findStart(rewind.First), l.findStart(rewind.End); {
	case first < 0 || end < first || first == 0 && !l.hasFirstTransaction:
		return command.RevertedVersions{}
	case end == 0:
		return command.RevertedVersions{End: command.NoRevertedVersion}
	case first == 0:
		return command.RevertedVersions{End: l.starts[end].firstVersion}
	default:
		return command.RevertedVersions{First: l.starts[first].firstVersion, End: l.starts[end].firstVersion}
	}
}

// findStart returns the index of the first element of starts from epoch on, or -1.
func (l *epochTimeline) findStart(epoch base.Epoch) int {
	return slices.IndexFunc(l.starts, func(start epochStart) bool { return start.epoch >= epoch })
}
