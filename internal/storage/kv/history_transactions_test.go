package kv

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// additionLog is a random log in which some commands have an addition. Every command succeeds.
type additionLog struct {
	entries []raft.Entry
	// states has the keys after each entry, and additions the exported form of each command with an addition.
	states    []map[string]string
	additions map[base.Version][]command.ExportedWrite
}

func drawAdditionLog(random *rand.Rand) additionLog {
	log, epoch := additionLog{additions: map[base.Version][]command.ExportedWrite{}}, base.Epoch(1)
	state, counters, additionShare := map[string]string{}, map[string]int64{}, random.IntN(10)
	for index := range 120 {
		next, entryVersion := command.Command{RequestID: fmt.Append(nil, index)}, base.ComputeVersion(1, base.LogIndex(index+1))
		for range 1 + random.IntN(3) {
			key := fmt.Append(nil, "key\x00", random.IntN(8))
			if command.FindLastWrite(next.Writes, key) == nil {
				write := command.Write{Key: key, Value: bytes.Repeat(next.RequestID, [...]int{0, 1, 15, 200}[random.IntN(4)])}
				if state[string(key)] = string(write.Value); random.IntN(4) == 0 {
					write.Value, write.Delete = nil, true
					delete(state, string(key))
				}
				next.Writes = append(next.Writes, write)
			}
		}
		if key := fmt.Sprint("counter", random.IntN(2)); random.IntN(10) <= additionShare {
			addition := &command.Addition{Amount: random.Int64N(100), Min: -5, Max: 1 << 20}
			next.Writes, counters[key] = append(next.Writes, command.Write{Key: []byte(key), Add: addition}), counters[key]+addition.Amount
			state[key], log.additions[entryVersion] = fmt.Sprint(counters[key]), next.ListExportedWrites(entryVersion)
			command.SetSums(log.additions[entryVersion], command.MakeCounters(counters[key]))
		}
		epoch += base.Epoch(random.IntN(10) / 9)
		log.entries = append(log.entries, raft.Entry{Index: base.LogIndex(index + 1), Term: 1, Epoch: epoch, Data: command.AppendCommand(nil, &next)})
		log.states = append(log.states, maps.Clone(state))
	}
	return log
}

// requireExport checks the pieces that follow the first startCount entries. Only the last unit of a removal has another version.
func (l *additionLog) requireExport(t *testing.T, startCount int, pieces []command.Reapplication) {
	state, exported, requestCount := map[string]string{}, map[base.Version][]command.ExportedWrite{}, 0
	if startCount > 0 {
		state = maps.Clone(l.states[startCount-1])
	}
	require.True(t, slices.IsSortedFunc(pieces, func(a, b command.Reapplication) int { return int(a.Version - b.Version) }))
	for _, piece := range pieces {
		requestCount += len(piece.Requests)
		for _, write := range piece.Writes {
			if state[string(write.Key)] = string(write.Value); write.Delete {
				delete(state, string(write.Key))
			}
			if piece.IsCommand {
				exported[write.Version] = append(exported[write.Version], write)
			}
		}
	}
	require.Equal(t, l.states[len(l.states)-1], state)
	require.Equal(t, len(l.entries)-startCount, requestCount)
	for entryVersion, writes := range l.additions {
		if entryVersion > base.ComputeVersion(1, base.LogIndex(startCount)) {
			expected, actual := command.Reapplication{Writes: writes}, command.Reapplication{Writes: exported[entryVersion]}
			require.Equal(t, command.AppendReapplication(nil, &expected), command.AppendReapplication(nil, &actual), "version=%d", entryVersion)
		}
	}
}

func TestHistoryHasEachAdditionAsItsTransaction(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		log := drawAdditionLog(random)
		store := buildVersionedStore(t, version.Latest, log.entries[:1+random.IntN(len(log.entries))])
		reinstallShard(t, store) // That forgets the epochSummary.
		(&promotedLog{t: t, entries: log.entries}).applyTo(store)

		image, err := store.OpenImage(0)
		require.NoError(t, err)
		start := log.entries[random.IntN(len(log.entries))]
		var pieces []command.Reapplication
		for piece, err := range image.IterateTransactionsAfter(raft.ImageMeta{EntryID: start.GetID(), Epoch: start.Epoch}) {
			require.NoError(t, err)
			pieces = append(pieces, *piece)
		}
		log.requireExport(t, int(start.Index), pieces)
		retainedCount := slices.IndexFunc(log.entries, func(entry raft.Entry) bool { return entry.Epoch == start.Epoch })
		page, err := image.QueryAt(start.Epoch, &command.Query{Kind: command.QueryScan})
		require.NoError(t, err)
		require.True(t, retainedCount == 0 || len(page.Items) == len(log.states[retainedCount-1]), "no snapshot has an intermediate value")
		require.NoError(t, image.Close())

		startRemoval(t, log.entries, start.Epoch).completeRemoval(store)
		view, err := store.OpenView(0)
		require.NoError(t, err)
		removed, err := view.ReadRemovedPart(2, 0)
		require.NoError(t, err)
		log.requireExport(t, retainedCount, removed.Pieces)
		require.NoError(t, view.Close())
	}
}
