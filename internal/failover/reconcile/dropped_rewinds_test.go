package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

func TestRewindWhoseEndPrecedesItsWritesIsIncomplete(t *testing.T) {
	rewind := droppedRewind{members: []*rewindMember{{shard: 0, version: 5}, {shard: 1, version: 7}}, shardCount: 2}
	later := &Transaction{}
	later.Version, later.Requests = 8, []command.RequestRecord{{RequestID: command.MakeRewindJobRequestID(1), Result: command.Result{Version: 5}}}
	markIncompleteMembers(rewind.members[1:], later)
	require.True(t, rewind.isComplete())
	markIncompleteMembers(rewind.members[:1], later)
	require.False(t, rewind.isComplete())
}

// A range would hold back the single-tag transactions between both reverts, which the multi-tag ones would then overtake.
func TestWriteAfterItsOwnRevertEndStartsNoRange(t *testing.T) {
	var index revertIndex
	addTransaction := func(version base.Version, requests ...command.RequestRecord) *Transaction {
		transaction := &Transaction{Reapplication: command.Reapplication{Version: version, Requests: requests}}
		require.NoError(t, index.addTransaction(transaction))
		return transaction
	}
	makeWrite := func(version base.Version) command.RequestRecord {
		return command.RequestRecord{RequestID: command.MakeRewindJobRequestID(command.JobID(version)), Result: command.Result{Version: version}}
	}
	addTransaction(5, command.MakeRewindEnd(&command.Rewind{First: 1, End: 2}, 5))
	lateWrite := addTransaction(8, makeWrite(5))
	nextRevert := addTransaction(20, makeWrite(20), command.MakeRewindEnd(&command.Rewind{First: 1, End: 4}, 20))
	require.Empty(t, index.ranges)
	index.setRules(lateWrite)
	index.setRules(nextRevert)
	require.True(t, lateWrite.IsRefused)
	require.False(t, nextRevert.IsRefused)
}
