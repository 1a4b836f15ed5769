package interfaces_test

import (
	"math"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
)

func checkCounters(c checker) {
	balance, record := c.makeKey("{account}balance"), c.makeKey("{account}record")
	makePosting := func(id string, addition client.Addition) *client.Transaction {
		writes := []client.Write{{Key: record, Value: []byte(id)}, {Key: balance, Add: &addition}}
		return &client.Transaction{RequestID: c.makeKey(id), Writes: writes}
	}
	requireSum := func(expected int64, transaction *client.Transaction) uint64 {
		result, err := c.Commit(c.t.Context(), transaction)
		require.NoError(c.t, err)
		require.Equal(c.t, []int64{expected}, result.Counters)
		return result.Version
	}
	requireFailure := func(code client.Code, currentValue int64, transaction *client.Transaction) {
		_, err := c.Commit(c.t.Context(), transaction)
		failure := c.requireRefusal(code, err)
		require.Equal(c.t, 1, failure.FailedWrite)
		require.Equal(c.t, currentValue, failure.CurrentValue)
	}
	debit := client.Addition{Amount: -250, Min: new(int64(0))}
	requireFailure(client.CodeOutOfBounds, 0, makePosting("refused", debit))
	c.requireAbsent(balance)
	requireSum(300, makePosting("credit", client.Addition{Amount: 300}))
	version := requireSum(50, makePosting("debit", debit))
	requireSum(300, makePosting("credit", client.Addition{Amount: 300}))
	requireFailure(client.CodeOutOfBounds, 0, makePosting("refused", debit))
	requireFailure(client.CodeOutOfBounds, 50, makePosting("too high", client.Addition{Amount: 1, Max: new(int64(50))}))
	requireFailure(client.CodeOverflow, 50, makePosting("overflow", client.Addition{Amount: math.MaxInt64}))
	c.requireValue(balance, []byte("50"), version)
	c.requireValue(record, []byte("debit"), version)

	largest := makePosting("largest", client.Addition{Amount: math.MaxInt64 - 50})
	results, err := c.RunBatch(c.t.Context(), []client.Operation{{Transaction: largest}})
	require.NoError(c.t, err)
	require.Equal(c.t, []int64{math.MaxInt64}, results[0].Write.Counters)

	c.writeKey(client.NewPut(balance, []byte("1.5")))
	requireFailure(client.CodeNotInteger, 0, makePosting("fraction", debit))
	_, err = c.Commit(c.t.Context(), makePosting("empty range", client.Addition{Min: new(int64(1)), Max: new(int64(0))}))
	require.Contains(c.t, c.requireRefusal(client.CodeInvalid, err).Message, "min=1 above max=0")
}
