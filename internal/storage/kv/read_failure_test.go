package kv

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/enginetest"
)

// openFailingStore returns a restarted store that has applied and archived log. Its tables fail with EIO until endFailure.
func openFailingStore(t *testing.T, log []raft.Entry) (store *Store, endFailure func()) {
	device := enginetest.NewOpenDisk(ListEngineKinds())
	batch := buildStore(t, device.GetEngine(), Options{}, 0, log).NewBatch()
	batch.store.RaiseVersion(version.Latest)
	require.NoError(t, batch.Archive(0, raft.EntryID{}, log, ArchiveSequential))
	require.NoError(t, batch.Commit())
	require.NoError(t, device.GetEngine().Flush())
	database, err := device.OpenEngine()
	require.NoError(t, err)
	store, err = Open(database, Options{})
	require.NoError(t, err)
	device.Tables.SetFault(func(disk.Operation) error { return syscall.EIO })
	return store, func() {
		device.Tables.SetFault(nil)
		found, err := store.FindAuxiliaryDamage(0)
		require.NoError(t, err)
		require.Zero(t, found)
		require.Empty(t, store.TakeDamage().Ranges)
		require.NoError(t, store.DiscardAuxiliaryDamage(0, found))
	}
}

func TestRequestIDSurvivesTransientReadError(t *testing.T) {
	store, endFailure := openFailingStore(t, []raft.Entry{makePut(1, 0, "request", "key", nil)})
	batch, retry, results := store.NewBatch(), []raft.Entry{makePut(2, 0, "request", "key", nil)}, make([]command.Result, 1)
	require.ErrorIs(t, batch.Apply(0, retry, results), disk.ErrReadFailed)
	require.NoError(t, batch.Commit())
	endFailure()
	require.NoError(t, batch.Apply(0, retry, results))
	require.True(t, results[0].Replayed)
}

func TestHistorySurvivesTransientReadError(t *testing.T) {
	log := []raft.Entry{makePut(1, 0, "", "key", []byte("old")), makePut(2, 0, "", "key", []byte("new"))}
	log[0].Epoch, log[1].Epoch = 1, 2
	store, endFailure := openFailingStore(t, log[:1])
	batch := store.NewBatch()
	require.ErrorIs(t, batch.Apply(0, log[1:], nil), disk.ErrReadFailed)
	require.NoError(t, batch.Commit())
	endFailure()
	undo := raft.Entry{Index: 3, Term: 1, Kind: raft.EntryNormal, Data: command.AppendUndo(nil, command.Undo{Target: 2})}
	require.NoError(t, batch.Apply(0, []raft.Entry{log[1], undo}, nil))
	require.NoError(t, batch.Commit())
	page, err := store.Query(0, &command.Query{Kind: command.QueryGet, Key: []byte("key")})
	require.NoError(t, err)
	require.Equal(t, "old", string(page.Items[0].Value))
}

func TestArchiveSurvivesTransientReadError(t *testing.T) {
	var log []raft.Entry
	for index := range base.LogIndex(5) {
		log = append(log, makePut(index+1, 0, "", fmt.Sprint(index), nil))
	}
	store, endFailure := openFailingStore(t, log)
	batch := store.NewBatch()
	require.NoError(t, batch.TrimArchive(0, 2))
	require.NoError(t, batch.Commit())
	endFailure()
	_, entries, err := store.ReadArchive(0, 3, 1<<20)
	require.NoError(t, err)
	require.Len(t, entries, 3)
}
