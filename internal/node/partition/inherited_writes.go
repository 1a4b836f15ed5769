package partition

import (
	"bytes"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// inheritedWrites describes the entries of earlier terms above a leader's commit index. An earlier leader may have
// acknowledged them or not, so I4 allows no read of their keys before this leader commits, which the two-site rule can
// delay indefinitely. Every other key has the same value in both cases.
type inheritedWrites struct {
	// keys is sorted.
	keys            [][]byte
	mayChangeAnyKey bool
}

// getInheritedWrites requires a leader that has not committed in its term.
func (r *replica) getInheritedWrites() *inheritedWrites {
	l := r.leadership
	if l.inheritedWrites != nil {
		return l.inheritedWrites
	}
	writes, commit := &inheritedWrites{}, r.group.GetCommitIndex()
	commitTerm, _ := r.group.GetEntryTerm(commit)
	writes.mayChangeAnyKey = commitTerm.GetRecoveryNumber() != l.term.GetRecoveryNumber() // A forced recovery can undo writes.
	for _, entry := range r.group.GetEntries(commit+1, r.group.GetLastID().Index, math.MaxInt) {
		if entry.Term < l.term {
			writes.addEntry(&entry)
		}
	}
	slices.SortFunc(writes.keys, bytes.Compare)
	l.inheritedWrites = writes
	return writes
}

func (w *inheritedWrites) addEntry(entry *raft.Entry) {
	if entry.Kind != raft.EntryNormal {
		w.mayChangeAnyKey = w.mayChangeAnyKey || entry.Kind == raft.EntrySalvage
		return
	}
	var decoded command.Command
	if err := command.DecodeCommand(entry.Data, &decoded); err != nil || len(decoded.Writes) == 0 && !decoded.IsExpiration && decoded.ReleasedGeneration == 0 {
		w.mayChangeAnyKey = true
		return
	}
	for _, write := range decoded.Writes {
		w.keys = append(w.keys, bytes.Clone(write.Key))
	}
	for _, due := range decoded.DueKeys {
		w.keys = append(w.keys, bytes.Clone(due.Key))
	}
}

// affectsQuery reports whether the writes may change the key of a get, or a key with the prefix of a scan.
func (w *inheritedWrites) affectsQuery(query *command.Query) bool {
	index, isFound := slices.BinarySearchFunc(w.keys, query.Key, bytes.Compare)
	return w.mayChangeAnyKey || isFound ||
		query.Kind != command.QueryGet && index < len(w.keys) && bytes.HasPrefix(w.keys[index], query.Key)
}
