package losses

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/losses/lossespb"
)

// Ledger is an immutable view of a lossespb.Ledger. Its zero value is empty.
type Ledger struct {
	entries           []*lossespb.Entry
	unrecordedStateID uint64
}

// Decode returns a Ledger that shares memory with stored, which may be nil.
func Decode(stored *lossespb.Ledger) Ledger {
	return Ledger{entries: stored.GetEntries(), unrecordedStateID: stored.GetUnrecordedStateId()}
}

// Encode returns a message that shares memory with l.
func (l Ledger) Encode() *lossespb.Ledger {
	return &lossespb.Ledger{Entries: l.entries, UnrecordedStateId: l.unrecordedStateID}
}

// IsEqual takes no time for the entries that l and other share.
func (l Ledger) IsEqual(other Ledger) bool {
	return l.unrecordedStateID == other.unrecordedStateID &&
		slices.EqualFunc(l.entries, other.entries, func(a, b *lossespb.Entry) bool { return a == b || proto.Equal(a, b) })
}

func compareKeys(a, b *lossespb.Entry) int {
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Serial, b.Serial), cmp.Compare(a.Cause, b.Cause))
}

// findEntry returns the entry with the generation, serial and cause of key, or nil.
func (l Ledger) findEntry(key *lossespb.Entry) *lossespb.Entry {
	if index, found := slices.BinarySearchFunc(l.entries, key, compareKeys); found {
		return l.entries[index]
	}
	return nil
}

func (l Ledger) putEntry(entry *lossespb.Entry) Ledger {
	index, found := slices.BinarySearchFunc(l.entries, entry, compareKeys)
	l.entries = slices.Clone(l.entries)
	if found {
		l.entries[index] = entry
	} else {
		l.entries = slices.Insert(l.entries, index, entry)
	}
	return l
}

// AddRecovery records a step of a forced recovery, an import or a salvage, whose audit event is event. Consecutive steps
// with one cause share an entry until it closes. syncStateID is the last confirmed sync state, or zero.
func (l Ledger) AddRecovery(cause lossespb.Cause, event *twinkvv1.AuditEvent, syncStateID uint64) Ledger {
	if cause != lossespb.Cause_CAUSE_SALVAGE { // A salvage truncates no log.
		l = l.withdrawAppliesAfter(event.Generation, syncStateID)
	}
	entry := &lossespb.Entry{Generation: event.Generation, Cause: cause, Serial: 1, Time: event.Time}
	if count := len(l.entries); count > 0 && l.entries[count-1].Generation == event.Generation {
		last := l.entries[count-1]
		entry.Serial = last.Serial + 1
		if last.Cause == cause && computeState(last).IsOpen() {
			entry = proto.CloneOf(last)
		}
	}
	entry.Revision++
	entry.StateId, entry.CurrentStores = event.StateId, event.CurrentStores
	return l.putEntry(entry)
}

// withdrawAppliesAfter reopens each promotion whose writes were put back in generation, in a state above syncStateID.
// The ledger does not know which of them a recovery drops, so all count as missing until the next apply.
func (l Ledger) withdrawAppliesAfter(generation uint32, syncStateID uint64) Ledger {
	for _, entry := range l.entries {
		if entry.LastApply.GetGeneration() != generation || entry.LastApply.GetStateId() <= syncStateID {
			continue
		}
		entry = proto.CloneOf(entry)
		entry.LastApply, entry.Acceptance = nil, nil
		for _, export := range entry.Exports {
			export.Result = nil
		}
		if entry.Removed != nil {
			entry.Removed.Result = nil
		}
		l = l.putEntry(entry)
	}
	return l
}

// Merge adds the recoveries and revisions that only other has. It takes no other progress from there: other comes from
// a log that may not have committed, or from a site whose last writes a promotion has dropped.
func (l Ledger) Merge(other Ledger) Ledger {
	l.unrecordedStateID = max(l.unrecordedStateID, other.unrecordedStateID)
	for _, entry := range other.entries {
		if known := l.findEntry(entry); known == nil || entry.Revision > known.Revision {
			l = l.putEntry(entry)
		}
	}
	return l
}

// SelectBefore omits the entries from generation on. Another site can have started a generation with the same number.
func (l Ledger) SelectBefore(generation uint32) Ledger {
	l.entries = slices.DeleteFunc(slices.Clone(l.entries), func(entry *lossespb.Entry) bool { return entry.Generation >= generation })
	return l
}
