package kv

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/replicamerge"
	"github.com/puvela/twinkv/internal/storage/schema"
)

func makeAddition(amount, minimum int64) command.Write {
	return command.Write{Key: []byte("k"), Add: &command.Addition{Amount: amount, Min: minimum, Max: math.MaxInt64}}
}

func makeWritesEntry(index base.LogIndex, writes ...command.Write) raft.Entry {
	data := command.AppendCommand(nil, &command.Command{RequestID: []byte("id"), Writes: writes})
	return raft.Entry{Index: index, Term: 1, Kind: raft.EntryNormal, Data: data}
}

func TestAdditions(t *testing.T) {
	type writes = []command.Write
	key, increment := []byte("k"), makeAddition(1, math.MinInt64)
	for name, test := range map[string]struct {
		before, after string
		writes        writes
		status        command.Status
		counters      []int64
	}{
		"reaches the bound": {"+007", "0", writes{makeAddition(-7, 0)}, command.StatusApplied, []int64{0}},
		"same key twice":    {"-1", "1", writes{increment, increment}, command.StatusApplied, []int64{0, 1}},
		"after a put":       {"x", "6", writes{{Key: key, Value: []byte("5")}, increment}, command.StatusApplied, []int64{6}},
		"after a delete":    {"x", "1", writes{{Key: key, Delete: true}, increment}, command.StatusApplied, []int64{1}},
		"before a put":      {"1", "x", writes{increment, {Key: key, Value: []byte("x")}}, command.StatusApplied, []int64{2}},
		"below the bound":   {"7", "7", writes{increment, makeAddition(-9, 0)}, command.StatusOutOfBounds, []int64{8}},
		"overflow":          {"1", "1", writes{makeAddition(math.MaxInt64, math.MinInt64)}, command.StatusOverflow, []int64{1}},
		"underflow":         {"-1", "-1", writes{makeAddition(math.MinInt64, 0)}, command.StatusOverflow, []int64{-1}},
		"empty value":       {"", "", writes{increment}, command.StatusNotInteger, nil},
		"line end":          {"1\n", "1\n", writes{increment}, command.StatusNotInteger, nil},
		"too large":         {"9223372036854775808", "9223372036854775808", writes{increment}, command.StatusNotInteger, nil},
	} {
		t.Run(name, func(t *testing.T) {
			store := buildStore(t, newTestEngine(), Options{}, 0, []raft.Entry{makePut(1, 0, "", "k", []byte(test.before))})
			batch, results := store.NewBatch(), make([]command.Result, 2)
			entries := []raft.Entry{makeWritesEntry(2, test.writes...), makeWritesEntry(3, test.writes...)}
			require.NoError(t, batch.Apply(0, entries, results))
			require.NoError(t, batch.Commit())
			require.Equal(t, test.status, results[0].Status)
			require.Equal(t, test.counters, results[0].Counters.ListValues())

			var imported command.Command
			record := command.RequestRecord{RequestID: key, Result: results[0]}
			require.NoError(t, command.DecodeCommand(command.AppendImport(nil, []command.RequestRecord{record}), &imported))
			require.Equal(t, record, imported.Imports[0])
			results[0].Replayed = true
			require.Equal(t, results[0], results[1])

			page, err := store.Query(0, &command.Query{Kind: command.QueryGet, Key: key})
			require.NoError(t, err)
			require.Equal(t, test.after, string(page.Items[0].Value))
			effect, err := store.ReadEffect(0, 2)
			require.NoError(t, err)
			require.Equal(t, test.status == command.StatusApplied, effect.HasWritten)
			if effect.HasWritten {
				require.Equal(t, test.counters, effect.Sums.ListValues())
			}
		})
	}
}

func TestSalvageLosesWritesThatDependOnLostCounter(t *testing.T) {
	source := surveyStore(t, buildStore(t, newTestEngine(), Options{}, 0, nil), nil)
	source.Unreadable = recordloss.Loss{recordloss.MakeSingleKeyRange(recordloss.MakeKey(schema.KindData, []byte("k")))}
	source.Entries = []raft.Entry{makeWritesEntry(1, makeAddition(-1, 0), command.Write{Key: []byte("record")})}
	loss, _, err := EstimateLoss(source, []*replicamerge.Source{source})
	require.NoError(t, err)
	require.True(t, loss.ContainsKey([]byte("record")))
}

func TestCommandWithMostAdditions(t *testing.T) {
	const keyCount = command.MaxAdditionCount / 2
	var writes []command.Write
	var expected []int64
	for index := range int64(command.MaxAdditionCount) {
		writes, expected = append(writes, makeCredit(fmt.Sprint(index%keyCount), 1)), append(expected, 1+index/keyCount)
	}
	writes[0].Expiry.TTL = 1000
	f, data := newJobFixture(t), command.AppendCommand(nil, &command.Command{RequestID: []byte("id"), Writes: writes})
	require.Equal(t, expected, f.applyData(data).Counters.ListValues())
	require.Equal(t, expected, f.applyData(data).Counters.ListValues())
	effect, err := f.store.ReadEffect(0, 1)
	require.NoError(t, err)
	require.Equal(t, expected, effect.Sums.ListValues())
	require.Len(t, effect.Expiries, len(writes))
	require.True(t, effect.Expiries[keyCount].IsSet())
}
