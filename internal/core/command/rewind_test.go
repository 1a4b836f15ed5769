package command

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRevertedWriteStaysAbsentAfterSalvage(t *testing.T) {
	key := []byte("key")
	revert := &Rewind{First: 2, End: 4, Epoch: 4, IsFinished: true}
	salvage := &Rewind{End: 6, Epoch: 5, IsFinished: true, IsInexact: true, Bounds: [][]byte{key, []byte("key\x00")}}
	rewinds := Rewinds{salvage, revert}
	require.Equal(t, PresenceUnknown, rewinds.ComputePresence(&RequestRecord{Epoch: 1}, key))
	require.Equal(t, PresenceRemoved, rewinds.ComputePresence(&RequestRecord{Epoch: 3}, key))

	salvage.Bounds = [][]byte{{}} // It may have lost a Rewind that undid revert.
	require.Equal(t, PresenceUnknown, rewinds.ComputePresence(&RequestRecord{Epoch: 3}, key))
}

// A restore of one key has imported the first execution, after the second has written all three.
func TestRetryGetsResultOfExecutionWithMostKeys(t *testing.T) {
	records := []RequestRecord{
		{Result: Result{Status: StatusApplied, Version: 2}},
		{Result: Result{Status: StatusApplied, Version: 1}, Scope: Scope{{Presence: PresenceRemoved}, {Prefix: []byte("a")}}},
	}
	result, isDecided := Rewinds{}.DecideRetry(records, 0, []Write{{Key: []byte("a")}, {Key: []byte("b")}, {Key: []byte("c")}})
	require.True(t, isDecided)
	require.Equal(t, Result{Status: StatusApplied, Version: 2, Replayed: true}, result)
}
