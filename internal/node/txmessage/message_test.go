package txmessage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
)

const testShard = 7

func listTestMessages() []Message {
	attempt := transaction.AttemptID{Home: 3, Term: 2, Sequence: 1000}
	reply, query := transaction.Step{Kind: transaction.StepPrepare, Attempt: attempt}, transaction.Step{Attempt: attempt}
	prepare := reply
	prepare.Prepare = transaction.Prepare{Priority: 9, Part: command.AppendCommand(nil, &command.Command{Writes: []command.Write{{Key: []byte("a")}}})}
	return []Message{
		{Kind: KindStep, Shard: testShard, Step: prepare, IsWide: true, RequiredToken: 4},
		{Kind: KindPoll, Shard: testShard, Step: reply},
		{Kind: KindCopyCheck, Shard: testShard, Step: query, PrimarySite: 1},
		{Kind: KindResult, Shard: testShard, Step: reply, Status: transaction.StatusPrepared, Vote: transaction.Vote{Version: 5, Epoch: 6}, Clock: 8},
		{Kind: KindResult, Shard: testShard, Step: reply, Status: transaction.StatusRejected, Result: command.Result{Status: command.StatusConditionFailed, Version: 4}},
		{Kind: KindRefusal, Shard: testShard, Step: reply, Code: command.CodeNotLeader, Leader: 2},
		{Kind: KindWait, Shard: testShard, Step: reply},
		{Kind: KindQuery, Shard: testShard, Step: query},
		{Kind: KindAbortRequest, Shard: testShard, Step: query, IsOlder: true},
	}
}

func decodeMessage(data []byte) (decoded Message, err error) {
	reader := codec.MakeReader(data)
	decoded.ReadFrom(&reader, testShard)
	return decoded, reader.Finish()
}

func TestMessageRoundTrip(t *testing.T) {
	for _, expected := range listTestMessages() {
		encoded := expected.AppendTo(nil)
		for size := range encoded {
			_, err := decodeMessage(encoded[:size])
			require.Error(t, err)
		}
		actual, err := decodeMessage(encoded)
		require.NoError(t, err)
		clear(encoded)
		require.Equal(t, expected, actual)
	}
}

func TestStepForHomeIsMalformed(t *testing.T) {
	decide := transaction.Step{Kind: transaction.StepDecide, Attempt: transaction.AttemptID{Home: testShard}, Outcome: transaction.OutcomeAbort}
	_, err := decodeMessage((&Message{Kind: KindStep, Step: decide}).AppendTo(nil))
	require.Error(t, err)
}

func FuzzMessage(f *testing.F) {
	for _, message := range listTestMessages() {
		f.Add(message.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if expected, err := decodeMessage(data); err == nil {
			actual, err := decodeMessage(expected.AppendTo(nil))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}
