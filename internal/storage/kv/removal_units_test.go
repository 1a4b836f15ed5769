package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// The history lacks the value of the first put. If its request ID were a unit by itself, apply would store that despite a conflict
// of the key, and a retry would report a write that is absent.
func TestReplacedPutSharesUnitWithItsReplacement(t *testing.T) {
	var entries []raft.Entry
	for index, key := range []string{"replaced", "independent", "replaced"} {
		put := command.Command{RequestID: fmt.Append(nil, "request", index+1), Writes: []command.Write{{Key: []byte(key), Value: fmt.Append(nil, index+1)}}}
		entries = append(entries, raft.Entry{Index: base.LogIndex(index + 1), Term: 1, Epoch: 1, Data: command.AppendCommand(nil, &put)})
	}
	for _, clusterVersion := range []version.Version{version.V5, version.Latest} {
		store := buildVersionedStore(t, clusterVersion, entries)
		startRemoval(t, entries, 1).completeRemoval(store)
		view, err := store.OpenView(0)
		require.NoError(t, err)
		removed, err := view.ReadRemovedPart(2, 0)
		require.NoError(t, err)
		var units [][]string
		for index, piece := range removed.Pieces {
			if index == 0 || piece.Version != removed.Pieces[index-1].Version {
				units = append(units, nil)
			}
			unit := &units[len(units)-1]
			for _, write := range piece.Writes {
				*unit = append(*unit, fmt.Sprintf("%s=%s", write.Key, write.Value))
			}
			for _, request := range piece.Requests {
				*unit = append(*unit, string(request.RequestID))
			}
		}
		require.Equal(t, [][]string{{"independent=2", "request2"}, {"replaced=3", "request1", "request3"}}, units, "cluster_version=%d", clusterVersion)
		require.NoError(t, view.Close())
	}
}
