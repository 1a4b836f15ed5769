package lineage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/recovery/lineage/lineagetest"
)

// makeThirdVoterLogs returns the logs of the log-only voter 5 and of voter 2, which lacks the entries 2 and 3.
func makeThirdVoterLogs(firstIndex base.LogIndex) []lineage.ReplicaLog {
	config := lineagetest.MakeConfig()
	config.Members = append(config.Members, raft.Member{ID: lineagetest.MakeReplica(5), Voter: true, LogOnly: true})
	logs := []lineage.ReplicaLog{lineagetest.MakeLog(5, 2, raft.Entry{Term: 1}, raft.Entry{Term: 1}), lineagetest.MakeLog(2, 0)}
	logs[0].Committed.Config, logs[1].Committed.Config = config, config
	logs[0].Committed.IsLogOnly, logs[0].FirstIndex = true, firstIndex
	return logs
}

func TestLogOnlyReplicaIsNeverChosen(t *testing.T) {
	logs, err := lineage.DecodeLogs(lineage.EncodeLogs(makeThirdVoterLogs(2)...), 1)
	require.NoError(t, err)
	require.EqualValues(t, 2, logs[0].FirstIndex)
	require.Empty(t, lineage.RankLogs(logs[:1]))
	choice := lineage.MakeChoice(lineage.RankLogs(logs))
	require.Equal(t, lineagetest.MakeReplica(2), choice.Log.ID)
	require.Zero(t, choice.Partner)
}

func TestLogOnlyVoterCountsOnlyWithoutGap(t *testing.T) {
	require.True(t, lineage.CanElectLeader(lineage.RankLogs(makeThirdVoterLogs(2))))
	require.False(t, lineage.CanElectLeader(lineage.RankLogs(makeThirdVoterLogs(3))))
}

func TestRecoveryChoosesLogOnlyReplicaOnlyIfItsEntriesConnect(t *testing.T) {
	for tailTerm, expected := range map[base.Term]base.NodeID{1: 2, 2: 5} {
		logs := []lineage.ReplicaLog{lineagetest.MakeLog(2, 0, raft.Entry{Term: tailTerm}), lineagetest.MakeLog(5, 2, raft.Entry{Term: 2}, raft.Entry{Term: 3})}
		logs[1].Committed.IsLogOnly, logs[1].FirstIndex, logs[1].PreviousTerm = true, 3, 2
		require.Equal(t, lineagetest.MakeReplica(expected), lineage.MakeRecoveryChoice(lineage.RankLogs(logs)).Log.ID)
	}
}
