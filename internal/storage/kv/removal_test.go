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
	"github.com/puvela/twinkv/internal/storage/schema"
)

// removalLog is a random log whose entries from removedIndex on have the epoch target or a later one.
type removalLog struct {
	entries      []raft.Entry
	commands     []command.Command
	removedIndex int
	target       base.Epoch
}

func drawRemovalLog(random *rand.Rand) (log removalLog) {
	epoch, keyCount := base.Epoch(1), 3+random.IntN(40)
	for index := range 120 {
		next := command.Command{RequestID: fmt.Append(nil, index)}
		for _, key := range random.Perm(keyCount)[:1+random.IntN(3)] {
			write := command.Write{Key: fmt.Append(nil, "key\x00", key), Delete: random.IntN(3) == 0}
			if !write.Delete {
				write.Value = bytes.Repeat(next.RequestID, random.IntN(3))
			}
			next.Writes = append(next.Writes, write)
		}
		epoch += base.Epoch(random.IntN(10) / 9)
		log.commands, log.entries = append(log.commands, next), append(log.entries, raft.Entry{
			Index: base.LogIndex(index + 1), Term: 1, Epoch: epoch, Data: command.AppendCommand(nil, &next),
		})
	}
	log.target = log.entries[random.IntN(len(log.entries))].Epoch
	log.removedIndex = slices.IndexFunc(log.entries, func(entry raft.Entry) bool { return entry.Epoch == log.target })
	return log
}

// listUnits returns the indexes of the commands of each unit. Without listsAllWrites, a unit is a whole epoch.
func (l *removalLog) listUnits(listsAllWrites bool) (units [][]int) {
	for index := l.removedIndex; index < len(l.entries); index++ {
		isConnected := func(other int) bool {
			return l.entries[other].Epoch == l.entries[index].Epoch && slices.ContainsFunc(l.commands[other].Writes, func(a command.Write) bool {
				return !listsAllWrites || slices.ContainsFunc(l.commands[index].Writes, func(b command.Write) bool { return bytes.Equal(a.Key, b.Key) })
			})
		}
		merged := []int{index}
		units = slices.DeleteFunc(units, func(unit []int) bool {
			if slices.ContainsFunc(unit, isConnected) {
				merged = append(merged, unit...)
			}
			return slices.Contains(merged, unit[0])
		})
		units = append(units, slices.Sorted(slices.Values(merged)))
	}
	return units
}

// describeUnit maps each key to its last write, and each request ID to its version.
func (l *removalLog) describeUnit(indexes []int) map[string]string {
	unit := command.Reapplication{}
	for _, index := range indexes {
		result := command.Result{Version: base.ComputeVersion(1, l.entries[index].Index)}
		unit.Requests = append(unit.Requests, command.RequestRecord{RequestID: l.commands[index].RequestID, Result: result})
		for _, write := range l.commands[index].Writes {
			unit.Writes = append(unit.Writes, command.ExportedWrite{Write: write, Version: result.Version})
		}
	}
	return describePiece(&unit)
}

func describePiece(piece *command.Reapplication) map[string]string {
	items := map[string]string{}
	for _, write := range piece.Writes {
		if items[string(write.Key)] = "deleted"; !write.Delete {
			items[string(write.Key)] = fmt.Sprintf("%q at %d", write.Value, write.Version)
		}
	}
	for _, request := range piece.Requests {
		items[string(request.RequestID)] = fmt.Sprint(request.Result.Version)
	}
	return items
}

func openRemoval(t *testing.T, store *Store, unapplied []raft.Entry, target base.Epoch) *RemovalReader {
	overlay, err := store.OpenOverlay()
	require.NoError(t, err)
	reader, err := overlay.OpenRemoval(0, unapplied, target, base.ComputeVersion(2, 0))
	require.NoError(t, err)
	return reader
}

func TestRemovalUnitsMatchModel(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		log, store := drawRemovalLog(random), buildStore(t, newTestEngine(), Options{}, 0, nil)
		listsAllWrites := seed%4 != 0
		if listsAllWrites {
			store.RaiseVersion(version.V3)
		}
		batch, appliedCount := store.NewBatch(), random.IntN(len(log.entries)+1)
		require.NoError(t, batch.Apply(0, log.entries[:appliedCount], nil))
		require.NoError(t, batch.Commit())
		reader := openRemoval(t, store, log.entries[appliedCount:], log.target)
		reader.requests.maxCount = 2 + random.IntN(60)
		require.Equal(t, base.ComputeVersion(1, log.entries[log.removedIndex].Index), reader.FirstVersion)
		var actual, expected []map[string]string
		var previous base.Version
		for hasMore := true; hasMore; {
			page, err := reader.ReadPage(random.IntN(4096))
			require.NoError(t, err)
			for _, piece := range page.Pieces {
				if require.GreaterOrEqual(t, piece.Version, previous); piece.Version > previous {
					actual, previous = append(actual, map[string]string{}), piece.Version
				}
				decoded, err := command.DecodeReapplication(command.AppendReapplication(nil, &piece))
				require.NoError(t, err)
				maps.Copy(actual[len(actual)-1], describePiece(decoded))
			}
			hasMore = page.HasMore
		}
		for _, unit := range log.listUnits(listsAllWrites) {
			expected = append(expected, log.describeUnit(unit))
		}
		require.Equal(t, expected, actual, "seed=%d", seed)
		require.Equal(t, reader.lastVersion, previous)
	}
}

func listReplicatedRecords(t *testing.T, store *Store) (records []string) {
	image, err := store.OpenImage(0)
	require.NoError(t, err)
	require.NoError(t, image.scanRecords([]schema.Kind{schema.KindData, schema.KindRequest}, nil, func(kind schema.Kind, key, value []byte) bool {
		records = append(records, string(schema.AppendChunkRecord(nil, kind, key, value)))
		return true
	}))
	require.NoError(t, image.Close())
	return records
}

func reinstallShard(t *testing.T, store *Store) {
	image, err := store.OpenImage(0)
	require.NoError(t, err)
	installer, err := store.BeginInstall(0)
	require.NoError(t, err)
	for _, data := range readChunks(t, image, 1024) {
		require.NoError(t, installer.WriteChunk(data))
	}
	require.NoError(t, installer.Commit(image.GetMeta()))
	require.NoError(t, image.Close())
}

func TestRemovalCopiesNoStoredValueIntoMemory(t *testing.T) {
	put, overwrite := makePut(1, 0, "", "key", make([]byte, 1000)), makePut(2, 0, "", "key", nil)
	put.Epoch, overwrite.Epoch = 1, 2
	store := buildStore(t, newTestEngine(), Options{}, 0, []raft.Entry{put})
	require.NoError(t, store.Flush())
	reader := openRemoval(t, store, []raft.Entry{overwrite}, 1)
	stored, err := reader.image.view.GetRecord(schema.AppendUndoKey(nil, 0, 0, []byte("key"), 2), nil)
	require.NoError(t, err)
	require.True(t, stored.Exists())
	require.Less(t, len(stored), 100)
}
