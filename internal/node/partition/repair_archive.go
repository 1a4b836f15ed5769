package partition

import (
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// archiveCoveredEntries archives the entries in memory that some member lacks, before an image that ends at last replaces
// them. The archive that the repair has kept then reaches the log without a gap.
func (r *replica) archiveCoveredEntries(last raft.EntryID) {
	if term, isHeld := r.group.GetEntryTerm(last.Index); !isHeld || term != last.Term || r.group.GetDiscardIndex() >= last.Index {
		return
	}
	previous := raft.EntryID{Index: r.group.GetFirstIndex() - 1}
	previous.Term, _ = r.group.GetEntryTerm(previous.Index)
	for previous.Index < last.Index {
		entries := r.group.GetEntries(previous.Index+1, last.Index, maxArchiveWriteSize)
		r.queueArchiveWrite(previous, entries)
		previous = entries[len(entries)-1].GetID()
	}
}
