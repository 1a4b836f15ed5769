package failover

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// makeThirdVoterLogs returns the logs of the log-only voter 5 and of voter 2, which lacks the entries 2 and 3.
func makeThirdVoterLogs(firstIndex base.LogIndex) []ReplicaLog {
	config := makeConfig()
	config.Members = append(config.Members, raft.Member{ID: makeReplica(5), Voter: true, LogOnly: true})
	logs := []ReplicaLog{makeLog(5, 2, raft.Entry{Term: 1}, raft.Entry{Term: 1}), makeLog(2, 0)}
	logs[0].Committed.Config, logs[1].Committed.Config = config, config
	logs[0].Committed.IsLogOnly, logs[0].FirstIndex = true, firstIndex
	return logs
}

func TestLogOnlyReplicaIsNeverChosen(t *testing.T) {
	logs, err := decodeLogs(appendLogs(nil, makeThirdVoterLogs(2)), 1)
	require.NoError(t, err)
	require.EqualValues(t, 2, logs[0].FirstIndex)
	require.Empty(t, RankLogs(logs[:1]))
	choice := makeChoice(RankLogs(logs))
	require.Equal(t, makeReplica(2), choice.Log.ID)
	require.Zero(t, choice.Partner)
}

func TestLogOnlyVoterCountsOnlyWithoutGap(t *testing.T) {
	require.True(t, canElectLeader(RankLogs(makeThirdVoterLogs(2))))
	require.False(t, canElectLeader(RankLogs(makeThirdVoterLogs(3))))
}

func TestRecoveryChoosesLogOnlyReplicaOnlyIfItsEntriesConnect(t *testing.T) {
	for tailTerm, expected := range map[base.Term]base.NodeID{1: 2, 2: 5} {
		logs := []ReplicaLog{makeLog(2, 0, raft.Entry{Term: tailTerm}), makeLog(5, 2, raft.Entry{Term: 2}, raft.Entry{Term: 3})}
		logs[1].Committed.IsLogOnly, logs[1].FirstIndex, logs[1].previousTerm = true, 3, 2
		require.Equal(t, makeReplica(expected), makeRecoveryChoice(RankLogs(logs)).Log.ID)
	}
}
