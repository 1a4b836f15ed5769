package epoch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// The entry at index 2 is from a deposed leader. The committed one there has epoch 9.
func TestEntryOfDeposedLeaderCompletesNoSnapshot(t *testing.T) {
	id := base.MakeReplicaID(base.MakeStoreID(selfNode, 1), 1)
	applied := raft.ImageMeta{EntryID: raft.EntryID{Index: 1, Term: 1}, Config: &raft.Config{Members: []raft.Member{{ID: id}}, NextSerial: 2}}
	replica := Replica{Group: raft.NewGroup(id, &raftHost{}, raft.InitialState{Applied: applied})}
	replica.Group.Step(&raft.Message{
		Type: raft.MessageAppend, From: base.MakeReplicaID(base.MakeStoreID(peerNode, 1), 2), To: id, Term: 2, Index: 1, LogTerm: 1,
		Entries: []raft.Entry{{Index: 2, Term: 2, Epoch: 3}},
	})
	replica.RaisePulledEpoch(9)
	require.Zero(t, replica.GetCompleteEpoch())

	require.NoError(t, replica.Group.AppendCommitted(3, 0, applied.EntryID, []raft.Entry{{Index: 2, Term: 3, Epoch: 9}}))
	replica.RaisePulledEpoch(12)
	require.EqualValues(t, 12, replica.GetNextEpoch())
}
