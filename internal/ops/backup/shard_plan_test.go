package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
)

func TestWriteBeforeHistoryStartHasUnknownPresence(t *testing.T) {
	plan := shardPlan{rewind: command.Rewind{End: 9}, historyStart: 5}
	var records []command.RequestRecord
	for _, rewind := range append(plan.listRewinds(false), plan.listRewinds(true)...) {
		records = append(records, command.RequestRecord{Epoch: 9, Rewind: &rewind})
	}
	rewinds, key := command.CollectRewinds(records), []byte("outbox")
	require.Nil(t, rewinds.FindUnfinished(nil))
	require.Equal(t, command.PresenceUnknown, rewinds.ComputePresence(&command.RequestRecord{Epoch: 4}, key))
	require.Equal(t, command.PresenceRemoved, rewinds.ComputePresence(&command.RequestRecord{Epoch: 5}, key))
}
