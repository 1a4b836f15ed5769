package failover

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

const secondarySite base.SiteID = 1

func makeReplica(node base.NodeID) base.ReplicaID {
	return base.MakeReplicaID(base.MakeStoreID(node, 1), uint32(node))
}

// makeConfig has the primary voters 1 and 2, and the given secondary members, of which the first votes.
func makeConfig(secondaries ...base.NodeID) *raft.Config {
	config := &raft.Config{NextSerial: 100, Members: []raft.Member{{ID: makeReplica(1), Voter: true}, {ID: makeReplica(2), Voter: true}}}
	for i, node := range secondaries {
		config.Members = append(config.Members, raft.Member{ID: makeReplica(node), Site: secondarySite, Voter: i == 0})
	}
	return config
}

func makeConfigEntry(secondaries ...base.NodeID) raft.Entry {
	return raft.Entry{Term: 1, Kind: raft.EntryConfig, Data: raft.AppendConfig(nil, makeConfig(secondaries...))}
}

func makeMarkerEntry(id base.StateID) raft.Entry {
	return raft.Entry{Term: 1, Kind: raft.EntryMarker, Data: codec.AppendUvarint(nil, id)}
}

// makeLog returns a log that starts with the members 3 and 4 at index 1, and has committed committedCount of entries.
func makeLog(node base.NodeID, committedCount int, entries ...raft.Entry) ReplicaLog {
	log := ReplicaLog{
		ID: makeReplica(node), Tail: slices.Clone(entries),
		Committed: raft.ImageMeta{EntryID: raft.EntryID{Index: 1, Term: 1}, Config: makeConfig(3, 4)},
	}
	for i := range log.Tail {
		log.Tail[i].Index = base.LogIndex(i + 2)
	}
	log.advanceCommit(base.LogIndex(committedCount + 1))
	return log
}

// The leader of term 4 committed an entry of term 2, which node 4 has applied. Node 3 holds a conflicting
// entry of term 3. The highest last term alone would choose node 3.
func TestBestLogHoldsEveryCommittedEntry(t *testing.T) {
	logs := []ReplicaLog{makeLog(3, 0, raft.Entry{Term: 3}), makeLog(4, 1, raft.Entry{Term: 2})}
	RankLogs(logs)
	require.Equal(t, makeReplica(4), logs[0].ID)
}

// Each log is a prefix of the committed log, followed by an arbitrary suffix.
func TestRankingIgnoresInputOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawEntries := func(firstTerm base.Term) (entries []raft.Entry) {
			for _, step := range rapid.SliceOfN(rapid.IntRange(0, 1), 0, 4).Draw(t, "term steps") {
				firstTerm += base.Term(4 * step)
				entries = append(entries, raft.Entry{Term: firstTerm})
			}
			return entries
		}
		committed, highestCount := drawEntries(4), 0
		var logs []ReplicaLog
		for node := range base.NodeID(3) {
			length := rapid.IntRange(0, len(committed)).Draw(t, "prefix length")
			suffixTerm := base.Term(5 + node + 4*base.NodeID(length)) // No two logs share a term outside the prefix.
			committedCount := rapid.IntRange(0, length).Draw(t, "committed count")
			highestCount = max(highestCount, committedCount)
			logs = append(logs, makeLog(node+3, committedCount, slices.Concat(committed[:length], drawEntries(suffixTerm))...))
		}
		shuffled := rapid.Permutation(slices.Clone(logs)).Draw(t, "order")
		RankLogs(logs)
		RankLogs(shuffled)
		require.Equal(t, logs[0].ID, shuffled[0].ID)
		require.Equal(t, makeLog(3, highestCount, committed...).Committed.EntryID, logs[0].Committed.EntryID)
	})
}

func TestForcedTermsNeverCollideAcrossGenerations(t *testing.T) {
	choice := Choice{Log: makeLog(3, 0)}
	for expected := uint32(1); expected < recoveriesPerGeneration; expected++ {
		choice.Log.Committed.Term = choice.computeTerm(1) + 7
		require.Equal(t, expected, choice.Log.Committed.Term.GetRecoveryNumber())
	}
	unaware := Choice{Log: makeLog(4, 0)}
	require.Greater(t, base.ComputeVersion(unaware.computeTerm(2), 2), base.ComputeVersion(choice.Log.Committed.Term, 1<<39))
}

func FuzzDecodeLogs(f *testing.F) {
	f.Add(appendLogs(nil, []ReplicaLog{makeLog(3, 1, makeMarkerEntry(3), makeConfigEntry(4, 5)), makeLog(4, 0)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		logs, err := decodeLogs(data, 4)
		if err != nil || len(logs) == 0 {
			return
		}
		again, err := decodeLogs(appendLogs(nil, logs), 4)
		require.NoError(t, err)
		require.Equal(t, logs, again)
		RankLogs(logs)
		require.NotEmpty(t, logs[0].listMembers())
	})
}
