package inheritedwrites

import (
	"bytes"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// Set has the keys that the inherited entries of one leader may change.
type Set struct {
	// keys is sorted.
	keys            [][]byte
	mayChangeAnyKey bool
}

// Collect requires a leader that has not committed in its term.
func Collect(leader *raft.Group) *Set {
	writes, commit := &Set{}, leader.GetCommitIndex()
	commitTerm, _ := leader.GetEntryTerm(commit)
	writes.mayChangeAnyKey = commitTerm.GetRecoveryNumber() != leader.GetTerm().GetRecoveryNumber() // A forced recovery can undo writes.
	for _, entry := range leader.GetEntries(commit+1, leader.GetLastID().Index, math.MaxInt) {
		if entry.Term < leader.GetTerm() {
			writes.addEntry(&entry)
		}
	}
	slices.SortFunc(writes.keys, bytes.Compare)
	return writes
}

func (w *Set) addEntry(entry *raft.Entry) {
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

// AffectsQuery reports whether the writes may change the key of a get, or a key with the prefix of a scan.
func (w *Set) AffectsQuery(query *command.Query) bool {
	index, isFound := slices.BinarySearchFunc(w.keys, query.Key, bytes.Compare)
	return w.mayChangeAnyKey || isFound ||
		query.Kind != command.QueryGet && index < len(w.keys) && bytes.HasPrefix(w.keys[index], query.Key)
}
