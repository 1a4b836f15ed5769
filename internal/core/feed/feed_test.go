package feed

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
)

var testWindow = Window{From: base.Snapshot{Cluster: 1, Generation: 1, Epoch: 5}, To: base.Snapshot{Cluster: 1, Generation: 1, Epoch: 6}}

func makeDeltaItem(commitEpoch base.Epoch, amount, counter int64) *Item {
	return &Item{
		HasHeader: true, IsPart: true, Header: Header{Attempt: transaction.AttemptID{Term: 1, Sequence: uint64(counter)}, CommitEpoch: commitEpoch},
		Write: Write{Operation: OperationDelta, Key: []byte("balance"), Amount: amount}, Counter: counter,
	}
}

func TestSumHasEarlierWindowsAndNoLaterOne(t *testing.T) {
	var reader ShardReader
	for _, item := range []*Item{makeDeltaItem(6, 100, 100), makeDeltaItem(5, -10, 90), makeDeltaItem(4, 1, 91), makeDeltaItem(7, 1000, 1091)} {
		require.NoError(t, reader.AddPage(testWindow, &ShardPage{Items: item.AppendTo(nil)}, 1))
	}

	require.Len(t, reader.Records, 1)
	require.Equal(t, []Write{{Key: []byte("balance"), Value: []byte("-9")}}, reader.ListSums())
}

func TestLargestReadRequestIsValid(t *testing.T) {
	request := ReadRequest{Window: testWindow, Generation: 1, Prefix: make([]byte, command.MaxKeySize), OmitsRequestIDs: true, NeedsPrimaryCopy: true, ShardSizeLimit: MaxPageSize}
	for range MaxShardCount {
		request.Shards = append(request.Shards, ShardPosition{math.MaxUint32, Position{base.MaxEpoch - 1, math.MaxUint64, math.MaxUint32}})
	}

	query := request.MakeQuery()
	decoded, err := DecodeReadRequest(&query)

	require.NoError(t, err)
	require.NoError(t, command.ValidateQuery(&query))
	require.Equal(t, request, decoded)
}

func FuzzDecodedRequestHasOrderedWindow(f *testing.F) {
	f.Add((&ReadRequest{Window: testWindow, Shards: []ShardPosition{{Position: Position{Epoch: 5}}}}).MakeQuery().After)
	f.Add((&ReadRequest{Window: Window{From: testWindow.To, To: testWindow.From}}).MakeQuery().After)
	f.Fuzz(func(t *testing.T, data []byte) {
		if request, err := DecodeReadRequest(&command.Query{After: data}); err == nil {
			require.Less(t, request.From.Epoch, request.To.Epoch)
			require.LessOrEqual(t, len(request.Shards), MaxShardCount)
		}
	})
}
