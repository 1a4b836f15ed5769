package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
)

func TestArchiveHasRunsOnlyFromVersion5(t *testing.T) {
	const earlyCount, lateCount = 10, 2*maxRunEntryCount + 1
	var log []raft.Entry
	for index := range base.LogIndex(earlyCount + lateCount) {
		log = append(log, makePut(index+1, 0, "", fmt.Sprint(index), make([]byte, 100)))
	}
	store := buildStore(t, newTestEngine(), Options{}, 0, log)
	batch := store.NewBatch()
	store.RaiseVersion(version.V4)
	require.NoError(t, batch.Archive(0, raft.EntryID{}, log[:earlyCount], ArchiveSequential))
	store.RaiseVersion(version.V5)
	require.NoError(t, batch.Archive(0, raft.EntryID{}, log, ArchiveSequential))
	require.NoError(t, batch.Commit())
	require.NoError(t, store.Flush())

	countsByIsList := map[bool]int{}
	require.NoError(t, scanArchive(store.engine, 0, 0, func(cursor engine.Cursor) (bool, error) {
		countsByIsList[cursor.GetRecord().IsList()]++
		return true, nil
	}))
	require.Equal(t, map[bool]int{false: earlyCount, true: 3}, countsByIsList)
	_, entries, err := store.ReadArchive(0, 1, 1<<30)
	require.NoError(t, err)
	require.Equal(t, log, entries)
}
