package feedreader

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/feed"
	"github.com/puvela/twinkv/internal/core/transaction"
)

const joinedShardCount = 3

func isConflict(a, b feed.Write) bool {
	return string(a.Key) == string(b.Key) && (a.Operation != feed.OperationDelta || b.Operation != feed.OperationDelta)
}

func hasConflict(first, second []feed.Write) bool {
	return slices.ContainsFunc(first, func(a feed.Write) bool {
		return slices.ContainsFunc(second, func(b feed.Write) bool { return isConflict(a, b) })
	})
}

// drawLogs returns serializable logs in which each shard has reordered the transactions that do not conflict. The Version of a
// write is the index of its transaction in writes.
func drawLogs(t *rapid.T) (logs [joinedShardCount][]feed.Record, writes [][]feed.Write) {
	for index := range rapid.IntRange(1, 30).Draw(t, "transactionCount") {
		shards := rapid.SliceOfNDistinct(rapid.IntRange(0, joinedShardCount-1), 1, -1, rapid.ID).Draw(t, "shards")
		writes = append(writes, nil)
		for partIndex, shard := range shards {
			record, operations := feed.Record{Header: feed.Header{Index: base.LogIndex(index + 1)}}, []feed.Operation{feed.OperationPut}
			if len(shards) > 1 {
				record.Attempt = transaction.AttemptID{Term: 1, Sequence: uint64(index), Home: base.ShardID(shards[0])}
				operations = append(operations, feed.OperationDelta, feed.OperationDelta)
			}
			if len(shards) > 1 && partIndex == 0 {
				record.PartCount = len(shards)
			}
			for range rapid.IntRange(max(1-partIndex, 0), 2).Draw(t, "writeCount") {
				key := fmt.Appendf(nil, "%d/%d", shard, rapid.IntRange(0, 1).Draw(t, "key"))
				record.Writes = append(record.Writes, feed.Write{Operation: rapid.SampledFrom(operations).Draw(t, "operation"), Key: key, Version: base.Version(index)})
			}
			position := len(logs[shard])
			for position > 0 && !hasConflict(logs[shard][position-1].Writes, record.Writes) && rapid.Bool().Draw(t, "overtakes") {
				position--
			}
			logs[shard], writes[index] = slices.Insert(logs[shard], position, record), append(writes[index], record.Writes...)
		}
	}
	return logs, writes
}

func TestJoinerDeliversWholeTransactionsInKeyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		logs, writes := drawLogs(t)
		var order []int
		joined := newJoiner(joinedShardCount, func(change *Change) {
			index := int(change.Writes[0].Version)
			require.ElementsMatch(t, writes[index], change.Writes)
			require.Equal(t, writes[index][0], change.Writes[0], "the home is first")
			for _, earlier := range order {
				require.False(t, earlier == index || earlier > index && hasConflict(writes[earlier], writes[index]), "order=%v index=%d", order, index)
			}
			order = append(order, index)
		})
		for slices.ContainsFunc(logs[:], func(log []feed.Record) bool { return len(log) > 0 }) {
			shard := rapid.IntRange(0, joinedShardCount-1).Draw(t, "nextShard")
			for len(logs[shard]) == 0 {
				shard = (shard + 1) % joinedShardCount
			}
			joined.addRecord(base.ShardID(shard), &logs[shard][0])
			logs[shard] = logs[shard][1:]
		}
		require.Len(t, order, len(writes))
		require.Empty(t, joined.lastGroups)
		require.Zero(t, joined.heldSize)
	})
}

func TestJoinerMarksTransactionWithoutAllParts(t *testing.T) {
	var changes []Change
	joined := newJoiner(joinedShardCount, func(change *Change) { changes = append(changes, *change) })
	writes := []feed.Write{{Key: []byte("key")}}
	joined.addRecord(0, &feed.Record{Header: feed.Header{Attempt: transaction.AttemptID{Term: 1}, PartCount: 2}, Writes: writes})
	joined.addRecord(0, &feed.Record{Header: feed.Header{Index: 7, SettledEpoch: 1}, Writes: writes})
	require.Empty(t, changes)
	require.True(t, joined.finishWindow())
	require.Equal(t, []Change{
		{ID: "t-0-1-0", Cause: CauseRequest, IsPartial: true, Writes: writes}, {ID: "e-0-1-7", Cause: CauseRequest, Writes: writes},
	}, changes)
}
