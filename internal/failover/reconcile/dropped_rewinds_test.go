package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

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
