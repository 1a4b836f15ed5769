package node

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// requireRoundTrip checks that a value that decode accepts encodes to one that decodes equally.
func requireRoundTrip[T any](t *testing.T, data []byte, decode func([]byte) (T, error), encode func(*T) []byte) {
	value, err := decode(data)
	if err != nil {
		require.ErrorIs(t, err, codec.ErrMalformed)
		return
	}
	decoded, err := decode(encode(&value))
	require.NoError(t, err)
	require.Equal(t, value, decoded)
}

func FuzzDecodeHeartbeat(f *testing.F) {
	f.Add((&heartbeat{sentAt: 1, echoIncarnation: 2, echoSentAt: 3, isHealthy: true, steadyPeers: []base.NodeID{4, 5}}).encode())
	f.Fuzz(func(t *testing.T, data []byte) { requireRoundTrip(t, data, decodeHeartbeat, (*heartbeat).encode) })
}

func FuzzDecodeIdentity(f *testing.F) {
	f.Add((&Identity{DiskID: 1, ClusterID: 2, Generation: 3, Store: 4, StateID: 5, Fenced: true, history: base.DiskHistory{}.Begin(6, 7)}).encode())
	decode := func(data []byte) (Identity, error) { return DecodeIdentity(map[string][]byte{identityKey: data}) }
	f.Fuzz(func(t *testing.T, data []byte) { requireRoundTrip(t, data, decode, (*Identity).encode) })
}

func makeEntries(previous base.LogIndex, term base.Term, count int) (entries []raft.Entry) {
	for offset := range base.LogIndex(count) {
		entries = append(entries, raft.Entry{Index: previous + 1 + offset, Term: term, Data: []byte("data")})
	}
	return entries
}

// FuzzReplayBatch checks that every replayed log is contiguous.
func FuzzReplayBatch(f *testing.F) {
	batch := append([]byte{logFormatVersion}, makeReplicaRecord(1)...)
	batch = appendEntriesRecord(batch, 0, raft.EntryID{Index: 1, Term: 1}, makeEntries(1, 1, 3))
	batch = appendEntriesRecord(batch, 0, raft.EntryID{Index: 2, Term: 1}, makeEntries(2, 2, 1))
	batch = appendNamedRecord(appendRemovedRecord(appendFlushedRecord(batch, 0, 1), 1, 4), "key", []byte("value"))
	f.Add(appendWitness(append(batch, byte(recordWitness)), base.Witness{Store: testStoreID}))
	f.Fuzz(func(t *testing.T, data []byte) {
		contents := NewLogContents()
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

// FuzzReceiveShardMessages checks that no payload creates a replica of another store or of an unknown shard.
func FuzzReceiveShardMessages(f *testing.F) {
	const shardCount = 2
	senderStore := base.MakeStoreID(2, 1)
	payload := raft.AppendMessage([]byte{0, byte(itemMessage), 1}, &raft.Message{
		Type: raft.MessageAppend, From: base.MakeReplicaID(senderStore, 1), To: base.MakeReplicaID(testStoreID, 2),
		Term: 1, Index: 1, LogTerm: 1, Entries: makeEntries(1, 1, 2),
	})
	f.Add(codec.AppendUint64(append(payload, byte(itemRemovalInquiry), 1), base.MakeReplicaID(senderStore, 1)))
	f.Add(codec.AppendUint64(append(payload, byte(itemRemoved), 1), base.MakeReplicaID(testStoreID, 2)))
	f.Fuzz(func(t *testing.T, data []byte) {
		n := newTestStore(t).openNode()
		n.identity.Store, n.isServing, n.topology = testStoreID, true, &topology.Topology{Layouts: make([]topology.Layout, shardCount)}
		sender := n.getPeer(senderStore.GetNode())
		sender.witness.Store = senderStore
		if err := n.receiveShardMessages(sender, data); err != nil {
			require.ErrorIs(t, err, codec.ErrMalformed)
		}
		for r := range n.iterateReplicas {
			require.Less(t, int(r.shard), shardCount)
			require.Equal(t, testStoreID, r.group.GetID().GetStore())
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
		contents := NewLogContents()
		for _, record := range records[rapid.IntRange(0, checkpointStart).Draw(t, "released count"):] {
			require.NoError(t, contents.ReplayBatch(1, append([]byte{logFormatVersion}, record...)))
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
