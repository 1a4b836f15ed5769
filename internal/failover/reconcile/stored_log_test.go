package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/protocol/raft"
)

// A leader fails before it stores that its last entry has committed. A third voter has all later entries, of a later term.
func TestArchiveProvesTailOfShorterLog(t *testing.T) {
	leader, thirdVoter := &storedLog{firstIndex: 2}, &storedLog{firstIndex: 64, archivePrevious: raft.EntryID{Index: 63, Term: 2}}
	leader.Committed.EntryID, leader.Tail = raft.EntryID{Index: 62, Term: 2}, []raft.Entry{{Index: 63, Term: 2}, {Index: 64, Term: 2}}
	thirdVoter.Committed.EntryID = raft.EntryID{Index: 78, Term: 3}
	findSharedEntries([]*storedLog{thirdVoter, leader})
	require.True(t, leader.holdsIndex(63))
	require.False(t, leader.holdsIndex(64))
}
