package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// FuzzReplayBatch checks that a batch with a valid checksum and arbitrary content fails or gives a contiguous
// log, and that its image fails or has the parts that every decision reads.
func FuzzReplayBatch(f *testing.F) {
	meta := raft.ImageMeta{Config: &raft.Config{NextSerial: 2, Members: []raft.Member{{ID: base.MakeReplicaID(base.MakeStoreID(1, 1), 1), Voter: true}}}}
	f.Add(controlpb.Marshal(&controlpb.LogBatch{
		FormatVersion: uint32(version.Latest), HardState: raft.AppendHardState(nil, raft.HardState{Term: 1}),
		Appends: [][]byte{raft.AppendEntries(raft.AppendEntryID(nil, raft.EntryID{}), []raft.Entry{{Index: 1, Term: 1}, {Index: 2, Term: 1}})},
		Checkpoint: &controlpb.Checkpoint{Image: &controlpb.Image{
			Meta:  raft.AppendImageMeta(nil, meta),
			State: &controlpb.ClusterState{Roles: &controlpb.SiteRoles{}, Layouts: controlpb.PackLayouts([]topology.Layout{{1, 2, 3, 4}})},
		}},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		replayed := replayedLog{supported: version.GetSupported()}
		if replayed.addBatch(1, data) != nil {
			return
		}
		for offset, entry := range replayed.raftState.Entries {
			require.Equal(t, replayed.raftState.Previous.Index+1+base.LogIndex(offset), entry.Index)
		}
		if image := replayed.checkpoint.GetImage(); image != nil {
			if state, _, err := decodeImage(image); err == nil {
				require.NotEmpty(t, state.Encode().Layouts)
				require.Len(t, state.Topology.Nodes, len(state.Stored.Nodes))
			}
		}
	})
}
