package kv

import (
	"bytes"
	"cmp"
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

// commandLog is a random log in which every command succeeds. A command can write a key several times.
type commandLog struct {
	entries []raft.Entry
	// states has the keys after each entry, and commands the exported form of each.
	states   []map[string]string
	commands map[base.Version]*command.Reapplication
}

func drawCommandLog(random *rand.Rand) commandLog {
	log, epoch := commandLog{commands: map[base.Version]*command.Reapplication{}}, base.Epoch(1)
	state, versions, counters, additionShare := map[string]string{}, map[string]base.Version{}, map[string]int64{}, random.IntN(10)
	drawKey := func() []byte { return fmt.Append(nil, "key\x00", random.IntN(8)) }
	for index := range 120 {
		next, entryVersion := command.Command{RequestID: fmt.Append(nil, index)}, base.ComputeVersion(1, base.LogIndex(index+1))
		key := drawKey()
		if random.IntN(4) == 0 {
			next.Conditions = []command.Condition{{Key: key, Version: versions[string(key)]}}
		}
		for writeIndex := range 1 + random.IntN(2)*random.IntN(4) {
			if random.IntN(3) == 0 {
				key = drawKey()
			}
			write := command.Write{Key: key, Value: bytes.Repeat(fmt.Append(nil, index, writeIndex), [...]int{0, 1, 15, 200}[random.IntN(4)])}
			if state[string(key)], versions[string(key)] = string(write.Value), entryVersion; random.IntN(4) == 0 {
				write.Value, write.Delete, versions[string(key)] = nil, true, 0
				delete(state, string(key))
			}
			next.Writes = append(next.Writes, write)
		}
		var sums command.Counters
		if key := fmt.Sprint("counter", random.IntN(2)); random.IntN(10) <= additionShare {
			addition := &command.Addition{Amount: random.Int64N(100), Min: -5, Max: 1 << 20}
			next.Writes, counters[key] = append(next.Writes, command.Write{Key: []byte(key), Add: addition}), counters[key]+addition.Amount
			state[key], sums = fmt.Sprint(counters[key]), command.MakeCounters(counters[key])
		}
		exported := &command.Reapplication{Writes: next.ListExportedWrites(entryVersion)}
		exported.IsCommand, exported.IsUnconditional = true, len(next.Conditions) == 0 && sums == ""
		command.SetSums(exported.Writes, sums)
		command.SetStoredExpiries(exported.Writes, nil)
		epoch += base.Epoch(random.IntN(10) / 9)
		log.entries = append(log.entries, raft.Entry{Index: base.LogIndex(index + 1), Term: 1, Epoch: epoch, Data: command.AppendCommand(nil, &next)})
		log.states, log.commands[entryVersion] = append(log.states, maps.Clone(state)), exported
	}
	return log
}

// mayBeMerged reports whether the command at index has one write, and shares its key and epoch with another such command.
func (l *commandLog) mayBeMerged(index int) bool {
	getWrites := func(entry raft.Entry) []command.ExportedWrite {
		return l.commands[base.ComputeVersion(1, entry.Index)].Writes
	}
	own := l.entries[index]
	return len(getWrites(own)) == 1 && slices.ContainsFunc(l.entries, func(other raft.Entry) bool {
		return other.Index != own.Index && other.Epoch == own.Epoch && len(getWrites(other)) == 1 && bytes.Equal(getWrites(other)[0].Key, getWrites(own)[0].Key)
	})
}

// requireExport checks the pieces that follow the first startCount entries. Only the last unit of a removal has another version.
func (l *commandLog) requireExport(t *testing.T, startCount int, pieces []command.Reapplication) {
	state, exported, requestCount := map[string]string{}, map[base.Version]*command.Reapplication{}, 0
	if startCount > 0 {
		state = maps.Clone(l.states[startCount-1])
	}
	require.True(t, slices.IsSortedFunc(pieces, func(a, b command.Reapplication) int { return int(a.Version - b.Version) }))
	for _, piece := range pieces {
		requestCount += len(piece.Requests)
		for _, write := range piece.Writes {
			applyExportedWrite(state, &write)
			if piece.IsCommand {
				whole := cmp.Or(exported[write.Version], &command.Reapplication{})
				whole.IsCommand, whole.IsUnconditional, whole.IsMerged, write.IsOverwritten = true, piece.IsUnconditional, piece.IsMerged, false
				whole.Writes, exported[write.Version] = append(whole.Writes, write), whole
			}
		}
	}
	require.Equal(t, l.states[len(l.states)-1], state)
	require.Equal(t, len(l.entries)-startCount, requestCount)
	for index := startCount; index < len(l.entries); index++ {
		if entryVersion := base.ComputeVersion(1, l.entries[index].Index); exported[entryVersion] != nil || !l.mayBeMerged(index) {
			require.NotNil(t, exported[entryVersion], "version=%d", entryVersion)
			require.Equal(t, command.AppendReapplication(nil, l.commands[entryVersion]), command.AppendReapplication(nil, exported[entryVersion]), "version=%d", entryVersion)
		}
	}
}

func applyExportedWrite(state map[string]string, write *command.ExportedWrite) {
	if write.Delete {
		delete(state, string(write.Key))
	} else if !write.IsCondition {
		state[string(write.Key)] = string(write.Value)
	}
}

func TestHistoryHasEachCommandAsItsTransaction(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		log := drawCommandLog(random)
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

// Each last write of a key in a unit is that of its command, or says that it may not be.
func TestHistoryOfVersion5MarksUnknownValues(t *testing.T) {
	unknownCount := 0
	for seed := range uint64(50) {
		log := drawCommandLog(rand.New(rand.NewPCG(seed, 0)))
		store := buildVersionedStore(t, version.V5, log.entries)
		store.RaiseVersion(version.V6)
		startRemoval(t, log.entries, 1).completeRemoval(store)
		view, err := store.OpenView(0)
		require.NoError(t, err)
		removed, err := view.ReadRemovedPart(2, 0)
		require.NoError(t, err)
		for _, piece := range removed.Pieces {
			for index := 0; index < len(piece.Writes) && !piece.IsCommand; index++ {
				write := &piece.Writes[index]
				if write.IsCondition {
					continue
				}
				sameKey := slices.DeleteFunc(slices.Clone(log.commands[write.Version].Writes), func(other command.ExportedWrite) bool { return !bytes.Equal(other.Key, write.Key) })
				if last := sameKey[len(sameKey)-1]; write.IsValueUnknown {
					require.Greater(t, len(sameKey), 1)
					unknownCount++
				} else {
					require.Equal(t, []any{last.Delete, string(last.Value)}, []any{write.Delete, string(write.Value)}, "seed=%d version=%d", seed, write.Version)
				}
			}
		}
		require.NoError(t, view.Close())
	}
	require.Positive(t, unknownCount)
}

// A replica that lags at the finalization applies entries of version.V5 under version.V6, and then the steps of a leader that did not.
func TestReplicaThatLagsAtFinalizationStoresSameRemovedValues(t *testing.T) {
	key, addition := []byte("key"), &command.Addition{Amount: 1, Max: 100}
	var entries []raft.Entry
	for index, writes := range [][]command.Write{
		{{Key: []byte("counter"), Add: addition}},
		{{Key: key, Value: bytes.Repeat([]byte("v"), maxRecordedValueSize+1)}, {Key: key, Value: []byte("5")}},
		{{Key: key, Add: addition}},
	} {
		data := command.AppendCommand(nil, &command.Command{Writes: writes})
		entries = append(entries, raft.Entry{Index: base.LogIndex(index + 1), Term: 1, Epoch: 1, Data: data})
	}
	// A step of version.V6 contains the intermediate value. A step of version.V5 refers to the follower's own record of it.
	for _, stepVersion := range []version.Version{version.V5, version.V6} {
		leader, follower := buildVersionedStore(t, version.V5, entries), buildVersionedStore(t, version.V6, entries)
		leader.RaiseVersion(stepVersion)
		log := startRemoval(t, entries, 1)
		log.completeRemoval(leader)
		log.applyTo(follower)
		require.Equal(t, readStoredUnits(t, leader, 2), readStoredUnits(t, follower, 2), "stepVersion=%d", stepVersion)
	}
}

// The follower keeps no short intermediate value of a recorded command, but the leader's history of version.V5 needs it.
func TestReplicaThatLagsAtFinalizationStoresShortValue(t *testing.T) {
	key, addition := []byte("a"), &command.Addition{Amount: 1, Max: 100}
	var entries []raft.Entry
	for index, writes := range [][]command.Write{
		{{Key: []byte("counter"), Add: addition}},
		{{Key: key, Value: []byte("1")}, {Key: []byte("b"), Value: []byte("2")}},
		{{Key: key, Add: addition}},
	} {
		data := command.AppendCommand(nil, &command.Command{Writes: writes})
		entries = append(entries, raft.Entry{Index: base.LogIndex(index + 1), Term: 1, Epoch: 1, Data: data})
	}
	leader, follower := buildVersionedStore(t, version.V5, entries), buildVersionedStore(t, version.V6, entries)
	currentFollower := buildVersionedStore(t, version.V5, entries)
	leader.RaiseVersion(version.V6)
	currentFollower.RaiseVersion(version.V6)
	log := startRemoval(t, entries, 1)
	log.completeRemoval(leader)
	log.applyTo(currentFollower)
	log.applyTo(follower)
	require.Equal(t, readStoredUnits(t, leader, 2), readStoredUnits(t, follower, 2))
}

func TestReplicasOfDifferentHistoryVersionsStoreSameRemovedValues(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		entries := drawCommandLog(random).entries[:2+random.IntN(12)]
		versions := [...]version.Version{version.V5, version.V6}
		leader, follower := buildVersionedStore(t, versions[seed%2], entries), buildVersionedStore(t, versions[1-seed%2], entries)
		leader.RaiseVersion(version.V6)
		follower.RaiseVersion(version.V6)
		log := startRemoval(t, entries, 1)
		log.completeRemoval(leader)
		_, err := log.tryApply(follower)
		require.NoError(t, err, "seed=%d", seed)
		require.Equal(t, readStoredUnits(t, leader, 2), readStoredUnits(t, follower, 2), "seed=%d", seed)
	}
}

// A replica of version.V5 decodes the history in an image, and the pieces in a step of a removal.
func TestVersion5WritesNoHistoryOfVersion6(t *testing.T) {
	for seed := range uint64(20) {
		log := drawCommandLog(rand.New(rand.NewPCG(seed, 0)))
		store := buildVersionedStore(t, version.V5, log.entries)
		startRemoval(t, log.entries, 1).completeRemoval(store)
		view, err := store.OpenView(0)
		require.NoError(t, err)
		removed, err := view.ReadRemovedPart(2, 0)
		require.NoError(t, err)
		for _, piece := range removed.Pieces {
			require.Equal(t, piece.HasDelta(), piece.IsCommand)
			require.False(t, slices.ContainsFunc(piece.Writes, func(write command.ExportedWrite) bool {
				return write.IsOverwritten || write.IsValueUnknown || write.ExpiryOrigin != command.ExpiryOriginUnknown
			}))
		}
		require.NoError(t, view.Close())
	}
}
