package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// makeCompletedRead returns a read of key 0 that observed version, which is zero for an absent key.
func makeCompletedRead(version base.Version, start, end time.Duration) *Operation {
	response := &command.Response{}
	if version != 0 {
		response.Page.Items = []command.Item{{Version: version}}
	}
	query := command.Query{Kind: command.QueryGet, Key: []byte("0")}
	return &Operation{Query: query, Response: response, StartedAt: start, EndedAt: end}
}

// drawHistory executes operations sequentially, and gives them random intervals that may contradict that order.
func drawHistory(random *rand.Rand) (history []*Operation) {
	var state shardModel
	for index := range 10 {
		start := time.Duration(index + random.IntN(6))
		operation := makeCompletedRead(state.versions[0], start, start+time.Duration(random.IntN(5)))
		if random.IntN(3) > 0 {
			operation.Command = &command.Command{Writes: []command.Write{{Key: []byte("0"), Delete: random.IntN(2) == 0}}}
			if random.IntN(2) == 0 {
				operation.Command.Conditions = []command.Condition{{Key: []byte("0"), Version: base.Version(random.IntN(2))}}
			}
			operation.Response.Result, state = state.executeWrite(operation.Command, base.Version(index+1))
		}
		history = append(history, operation)
	}
	return history
}

func TestLinearizabilityCheckMatchesPorcupine(t *testing.T) {
	model := porcupine.Model{
		Init: func() any { return shardModel{} },
		Step: func(state, input, _ any) (bool, any) { return state.(shardModel).applyOperation(input.(*Operation)) },
	}
	verdictCounts := map[bool]int{}
	for seed := range uint64(10_000) {
		history := drawHistory(rand.New(rand.NewPCG(seed, 0)))
		var entries []porcupine.Operation
		for _, o := range history {
			entries = append(entries, porcupine.Operation{Input: o, Call: int64(o.StartedAt), Return: int64(o.EndedAt)})
		}
		expected := porcupine.CheckOperations(model, entries)
		require.Equal(t, expected, isLinearizable(history), "seed=%d", seed)
		verdictCounts[expected]++
	}
	require.Greater(t, min(verdictCounts[false], verdictCounts[true]), 1000)
}

// A backtracking search visits every subset of the 100 reads before it rejects the history.
func TestLinearizabilityCheckWithManyConcurrentReads(t *testing.T) {
	var history []*Operation
	for range 100 {
		history = append(history, makeCompletedRead(0, 0, 10))
	}
	require.True(t, isLinearizable(history))
	require.False(t, isLinearizable(append(history, makeCompletedRead(1, 1, 2))))
}
