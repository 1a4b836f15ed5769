package transaction

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
)

func TestSplitKeepsOrderAndTranslatesRejections(t *testing.T) {
	const shardCount = 20_000
	whole := &command.Command{
		RequestID:  []byte("id"),
		Conditions: []command.Condition{{Key: []byte("{c}1")}, {Key: []byte("{b}1")}},
		Writes:     []command.Write{{Key: []byte("{a}1")}, {Key: []byte("{b}1")}, {Key: []byte("{a}2")}, {Key: []byte("{b}2")}},
	}
	makePart := func(key string, part command.Command) Part {
		return Part{Shard: topology.ComputeShard([]byte(key), shardCount), Data: command.AppendCommand(nil, &part)}
	}
	parts := Split(whole, shardCount)
	require.Equal(t, []Part{
		makePart("{a}", command.Command{RequestID: whole.RequestID, Writes: []command.Write{whole.Writes[0], whole.Writes[2]}}),
		makePart("{b}", command.Command{Conditions: whole.Conditions[1:], Writes: []command.Write{whole.Writes[1], whole.Writes[3]}}),
		makePart("{c}", command.Command{Conditions: whole.Conditions[:1]}),
	}, parts)
	require.Equal(t, 3, parts[1].TranslateRejection(command.Result{Status: command.StatusOverflow, FailedCondition: 1}, whole, shardCount).FailedCondition)
	require.Equal(t, 1, parts[1].TranslateRejection(command.Result{Status: command.StatusConditionFailed}, whole, shardCount).FailedCondition)
}

func TestCarriedOverRecordsStayUntilSync(t *testing.T) {
	sync, async := base.InitialStateID, base.InitialStateID.GetNextAsync()
	earlier, later := sync.GetFirstEpoch(), async.GetFirstEpoch()
	for _, state := range []base.StateID{async, async + 1} {
		require.False(t, MayForgetDecision(earlier, state, earlier), "state=%d", state)
		require.True(t, MayForgetDecision(later, state, later+1), "state=%d", state)
		require.False(t, MayForgetVoteRecord(state), "state=%d", state)
	}
	require.True(t, MayForgetDecision(earlier, async+2, later))
	require.True(t, MayForgetVoteRecord(async+2))
}
