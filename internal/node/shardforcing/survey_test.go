package shardforcing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// After a restart, the applied state can predate the last promotion.
func TestLaterEntriesDoNotAdvanceRecoveredEpoch(t *testing.T) {
	makeEntry := func(recoveryNumber uint32, epoch base.Epoch) (entry raft.Entry) {
		entry.Term, entry.Epoch = base.MakeRecoveryTerm(recoveryNumber), epoch
		return entry
	}
	entries := []raft.Entry{makeEntry(0, 2), makeEntry(1, 3), makeEntry(1, 4), makeEntry(2, 5), makeEntry(2, 6)}
	var state kv.ShardState
	state.RecoveredEpoch = 1
	for count, expected := range []base.Epoch{1, 1, 3, 3, 5, 5} {
		require.Equal(t, expected, findRecoveredEpoch(&state, entries[:count]))
	}
}
