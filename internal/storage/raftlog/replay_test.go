package raftlog

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

var testStoreID = base.MakeStoreID(1, 1)

func makeReplicaRecord(serial uint32) []byte {
	return appendReplicaRecord(nil, 0, base.MakeReplicaID(testStoreID, serial), raft.HardState{})
}

func makeEntries(previous base.LogIndex, term base.Term, count int) (entries []raft.Entry) {
	for offset := range base.LogIndex(count) {
		entries = append(entries, raft.Entry{Index: previous + 1 + offset, Term: term, Data: []byte("data")})
	}
	return entries
}

// FuzzReplayBatch checks that every replayed log is contiguous.
func FuzzReplayBatch(f *testing.F) {
	batch := append([]byte{initialVersion}, makeReplicaRecord(1)...)
	batch = appendEntriesRecord(batch, 0, raft.EntryID{Index: 1, Term: 1}, makeEntries(1, 1, 3))
	batch = appendEntriesRecord(batch, 0, raft.EntryID{Index: 2, Term: 1}, makeEntries(2, 2, 1))
	batch = appendNamedRecord(appendRemovedRecord(appendFlushedRecord(batch, 0, 1), 1, 4), "key", []byte("value"))
	f.Add(AppendWitnessRecord(batch, base.Witness{Store: testStoreID}))
	f.Fuzz(func(t *testing.T, data []byte) {
		contents := NewContents()
		if contents.ReplayBatch(1, data) != nil {
			return
		}
		for _, replica := range contents.Replicas {
			for offset, entry := range replica.Entries {
				require.Equal(t, replica.Previous.Index+1+base.LogIndex(offset), entry.Index)
			}
		}
	})
}

// The records from a checkpoint onward must replay to the same log with any older records before them, because
// the log releases whole segments.
func TestReplayIgnoresRecordsBeforeCheckpoint(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log := []raft.Entry{{Index: 1, Term: 1}} // log[i] has index i+1.
		records := [][]byte{makeReplicaRecord(1)}
		applied, checkpointStart := 1, 0
		for term := range base.Term(rapid.IntRange(1, 20).Draw(t, "step count")) {
			if rapid.Bool().Draw(t, "is checkpoint") {
				applied, checkpointStart = rapid.IntRange(applied, len(log)).Draw(t, "applied"), len(records)
				if records = append(records, makeReplicaRecord(1)); applied < len(log) {
					records = append(records, appendEntriesRecord(nil, 0, log[applied-1].GetID(), log[applied:]))
				}
				continue
			}
			keptCount := rapid.IntRange(applied, len(log)).Draw(t, "kept count")
			entries := makeEntries(base.LogIndex(keptCount), term+2, rapid.IntRange(1, 3).Draw(t, "entry count"))
			log = append(log[:keptCount], entries...)
			records = append(records, appendEntriesRecord(nil, 0, log[keptCount-1].GetID(), entries))
		}
		contents := NewContents()
		for _, record := range records[rapid.IntRange(0, checkpointStart).Draw(t, "released count"):] {
			require.NoError(t, contents.ReplayBatch(1, append([]byte{initialVersion}, record...)))
		}
		state := contents.Replicas[0].InitialState
		state.Applied.EntryID = log[applied-1].GetID()
		group := raft.NewGroup(contents.Replicas[0].ID, nil, state)
		require.Equal(t, log[len(log)-1].GetID(), group.GetLastID())
		for _, entry := range log[applied:] {
			term, _ := group.GetEntryTerm(entry.Index)
			require.Equal(t, entry.Term, term)
		}
	})
}

func FuzzDecodeIdentity(f *testing.F) {
	history := base.DiskHistory{}.Begin(6, 7)
	f.Add((&Identity{DiskID: 1, ClusterID: 2, Generation: 3, Store: 4, StateID: 5, Fenced: true, History: history}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, err := DecodeIdentity(map[string][]byte{IdentityKey: data})
		if err != nil {
			require.ErrorIs(t, err, codec.ErrMalformed)
			return
		}
		decoded, err := DecodeIdentity(map[string][]byte{IdentityKey: expected.Encode()})
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
	})
}
