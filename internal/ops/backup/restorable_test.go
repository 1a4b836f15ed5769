package backup

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/ops/filestore"
)

func TestPartialSnapshotIsNotRestorableButMayBeContinued(t *testing.T) {
	root := t.TempDir()
	for epoch := 1; epoch <= 3; epoch++ {
		snapshot := makeSnapshot(epoch)
		m := &manifest{Shards: make([]shardEntry, 1), Summary: Summary{
			FormatVersion: FormatVersion, ShardCount: 1, StartedAt: snapshot.GetTime(),
			Snapshot: snapshot.String(), BaseSnapshot: makeSnapshot(epoch - 1).String(),
		}}
		if epoch == 2 {
			m.PartialRewinds = []partialRewind{{FirstEpoch: 2, LastEpoch: 2}}
		}
		directory, err := filestore.OpenForWriting(t.Context(), filepath.Join(root, snapshot.String()))
		require.NoError(t, err)
		require.NoError(t, writeManifest(directory, m))
		require.NoError(t, directory.Close())
	}
	listings, err := List(t.Context(), []string{root}, 1)
	require.NoError(t, err)
	require.Len(t, listings, 3)
	for index, expected := range []State{StateComplete, StatePartial, StateComplete} {
		require.Equal(t, expected, listings[index].State)
		err := VerifyListing(t.Context(), listings, listings[index], Options{Concurrency: 1})
		require.Equal(t, expected == StateComplete, err == nil, err)
	}
}
