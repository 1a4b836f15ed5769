package lineage_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/recovery/lineage/lineagetest"
)

// The leader of term 4 committed an entry of term 2, which node 4 has applied. Node 3 holds a conflicting
// entry of term 3. The highest last term alone would choose node 3.
func TestBestLogHoldsEveryCommittedEntry(t *testing.T) {
	logs := []lineage.ReplicaLog{lineagetest.MakeLog(3, 0, raft.Entry{Term: 3}), lineagetest.MakeLog(4, 1, raft.Entry{Term: 2})}
	lineage.RankLogs(logs)
	require.Equal(t, lineagetest.MakeReplica(4), logs[0].ID)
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
		var logs []lineage.ReplicaLog
		for node := range base.NodeID(3) {
			length := rapid.IntRange(0, len(committed)).Draw(t, "prefix length")
			suffixTerm := base.Term(5 + node + 4*base.NodeID(length)) // No two logs share a term outside the prefix.
			committedCount := rapid.IntRange(0, length).Draw(t, "committed count")
			highestCount = max(highestCount, committedCount)
			logs = append(logs, lineagetest.MakeLog(node+3, committedCount, slices.Concat(committed[:length], drawEntries(suffixTerm))...))
		}
		shuffled := rapid.Permutation(slices.Clone(logs)).Draw(t, "order")
		lineage.RankLogs(logs)
		lineage.RankLogs(shuffled)
		require.Equal(t, logs[0].ID, shuffled[0].ID)
		require.Equal(t, lineagetest.MakeLog(3, highestCount, committed...).Committed.EntryID, logs[0].Committed.EntryID)
	})
}

func TestForcedTermsNeverCollideAcrossGenerations(t *testing.T) {
	choice := lineage.Choice{Log: lineagetest.MakeLog(3, 0)}
	for expected := uint32(1); expected < base.RecoveriesPerGeneration; expected++ {
		choice.Log.Committed.Term = choice.ComputeTerm(1) + 7
		require.Equal(t, expected, choice.Log.Committed.Term.GetRecoveryNumber())
	}
	unaware := lineage.Choice{Log: lineagetest.MakeLog(4, 0)}
	require.Greater(t, base.ComputeVersion(unaware.ComputeTerm(2), 2), base.ComputeVersion(choice.Log.Committed.Term, 1<<39))
}

func FuzzDecodeLogs(f *testing.F) {
	f.Add(lineage.EncodeLogs(lineagetest.MakeLog(3, 1, lineagetest.MakeMarkerEntry(3), lineagetest.MakeConfigEntry(4, 5)), lineagetest.MakeLog(4, 0)))
	f.Fuzz(func(t *testing.T, data []byte) {
		logs, err := lineage.DecodeLogs(data, 4)
		if err != nil || len(logs) == 0 {
			return
		}
		again, err := lineage.DecodeLogs(lineage.EncodeLogs(logs...), 4)
		require.NoError(t, err)
		require.Equal(t, logs, again)
		lineage.RankLogs(logs)
		require.NotEmpty(t, logs[0].ListMembers())
	})
}

func TestPreferredLogLeadsOnlyIfEqual(t *testing.T) {
	entries := []raft.Entry{{Term: 1}, {Term: 1}}
	logs := lineage.RankLogs([]lineage.ReplicaLog{
		lineagetest.MakeLog(1, 2, entries...), lineagetest.MakeLog(2, 0, entries...), lineagetest.MakeLog(3, 0, entries...), lineagetest.MakeLog(4, 0, entries[0]),
	})
	for _, preferred := range []base.NodeID{3, 4} {
		lineage.PreferLog(logs, func(log lineage.ReplicaLog) bool { return log.ID.GetNode() == preferred })
		var nodes []base.NodeID
		for _, log := range logs {
			nodes = append(nodes, log.ID.GetNode())
		}
		require.Equal(t, []base.NodeID{3, 1, 2, 4}, nodes)
		require.Equal(t, logs[1].Committed.Index, logs[0].Committed.Index)
	}
}
