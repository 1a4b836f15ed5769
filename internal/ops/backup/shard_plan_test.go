package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
)

func TestWriteBeforeHistoryStartHasUnknownPresence(t *testing.T) {
	plan := shardPlan{rewind: command.Rewind{End: 9}, historyStart: 5}
	var records []command.RequestRecord
	for _, rewind := range plan.listRewinds() {
		records = append(records, command.RequestRecord{Epoch: 9, Rewind: &rewind})
	}
	rewinds, key := command.CollectRewinds(records), []byte("outbox")
	require.Nil(t, rewinds.FindUnfinished(nil))
	require.Equal(t, command.PresenceUnknown, rewinds.ComputePresence(&command.RequestRecord{Epoch: 4}, key))
	require.Equal(t, command.PresenceRemoved, rewinds.ComputePresence(&command.RequestRecord{Epoch: 5}, key))
}

func TestListOfRestoredTagsNeedsNoHistory(t *testing.T) {
	plan := shardPlan{rewind: command.Rewind{End: 9}, historyStart: 5}
	plan.limitToTags([]uint64{hashTag([]byte("{restored}a"))})
	record := command.RequestRecord{Epoch: 9}
	require.NoError(t, record.DecodeAnnotation((&command.RequestRecord{Rewind: &plan.listRewinds()[0]}).EncodeAnnotation()))
	rewinds := command.CollectRewinds([]command.RequestRecord{record})
	write := command.RequestRecord{Epoch: 4, Result: command.Result{Status: command.StatusApplied}}
	// A later backup of the shard must restore the same answers.
	imported, lists := convertRequests([]command.RequestRecord{write, record}, nil, command.Origin{ShardCount: 1}, 1)
	importedLists := command.CollectRewinds([]command.RequestRecord{{Rewind: &lists[0]}})
	for key, expected := range map[string]command.Presence{"{restored}b": command.PresenceRemoved, "outbox": command.PresenceKept} {
		require.Equal(t, expected, rewinds.ComputePresence(&write, []byte(key)))
		require.Equal(t, expected, importedLists.ComputePresence(&imported[0], []byte(key)))
	}
}
