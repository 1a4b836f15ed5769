package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoreAcceptsOnlyItsOwner(t *testing.T) {
	storePath, owner := t.TempDir(), Owner{ClusterName: "payments", NodeID: 1}
	require.NoError(t, owner.CheckStore(filepath.Join(storePath, "absent")))
	require.NoError(t, owner.MarkStore(storePath))
	require.NoError(t, owner.CheckStore(storePath))
	for _, other := range []Owner{
		{ClusterName: "staging", NodeID: 1}, {ClusterName: "payments", NodeID: 2}, {ClusterName: "payments", NodeID: 1, IsController: true},
	} {
		require.ErrorContains(t, other.CheckStore(storePath), "it has the file owner.payments.node-1")
	}
}

func TestUnmarkedStoreShowsItsRole(t *testing.T) {
	storePath, node, controller := t.TempDir(), Owner{}, Owner{IsController: true}
	require.NoError(t, os.Mkdir(filepath.Join(storePath, LogDirectory), 0o700))
	require.NoError(t, node.CheckStore(storePath))

	require.NoError(t, os.WriteFile(filepath.Join(storePath, LogDirectory, "00000001.wal"), nil, 0o600))
	require.ErrorContains(t, node.CheckStore(storePath), "layout of a controller")
	require.NoError(t, controller.CheckStore(storePath))

	require.NoError(t, os.Mkdir(filepath.Join(storePath, StateDirectory), 0o700))
	require.ErrorContains(t, controller.CheckStore(storePath), "layout of a node")
	require.NoError(t, node.CheckStore(storePath))
}
