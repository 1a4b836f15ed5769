package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// removeRevert removes a revert of two commands, a payment that follows it in the same epoch, and then one command
// for each of laterMinuteCount minutes.
func removeRevert(t *testing.T, clusterVersion version.Version, laterMinuteCount int) []command.Reapplication {
	var entries []raft.Entry
	addEntry := func(minute int, data []byte) {
		entries = append(entries, raft.Entry{
			Index: base.LogIndex(len(entries) + 1), Term: 1, Epoch: base.Epoch(2 + minute), Time: uint32(1000 + 60*minute), Data: data,
		})
	}
	addPut := func(minute int, key string, requestID []byte) {
		addEntry(minute, command.AppendCommand(nil, &command.Command{RequestID: requestID, Writes: []command.Write{{Key: []byte(key)}}}))
	}
	addPut(0, "credit", command.MakeRewindRequestID("1"))
	addPut(0, "debit", command.MakeRewindRequestID("2"))
	end := command.RequestRecord{Result: command.Result{Status: command.StatusApplied}, Rewind: &command.Rewind{First: 1, End: 2, IsFinished: true}}
	addEntry(0, command.AppendRestoration(nil, []command.RequestRecord{end}))
	addPut(0, "debit", []byte("payment"))
	for minute := range laterMinuteCount {
		addPut(minute+1, "clock", nil)
	}
	store := buildVersionedStore(t, clusterVersion, entries)
	store.RaiseVersion(version.Latest)
	startRemoval(t, entries, 2).completeRemoval(store)
	view, err := store.OpenView(0)
	require.NoError(t, err)
	defer view.Close()
	page, err := view.ReadRemovedPart(2, 0)
	require.NoError(t, err)
	return page.Pieces
}

// listRemovedRequests returns the request IDs of each result of removeRevert that has any.
func listRemovedRequests(t *testing.T, clusterVersion version.Version, laterMinuteCount int) (units [][]string) {
	for _, piece := range removeRevert(t, clusterVersion, laterMinuteCount) {
		var requestIDs []string
		for _, request := range piece.Requests {
			requestIDs = append(requestIDs, string(request.RequestID))
		}
		if requestIDs != nil {
			units = append(units, requestIDs)
		}
	}
	return units
}

const removedRevertEndID = "twinkv-rewind-revert-end-0000000000000001"

func TestRemovalIdentifiesRevertAfterRequestIDsExpire(t *testing.T) {
	require.Equal(t, [][]string{{"twinkv-rewind-1"}, {"twinkv-rewind-2", removedRevertEndID, "payment"}}, listRemovedRequests(t, version.Latest, 1))
	require.Equal(t, [][]string{{"twinkv-rewind-1"}, {"twinkv-rewind-2", removedRevertEndID}}, listRemovedRequests(t, version.Latest, 40))
}

// Nothing identifies such a revert once its request IDs have expired, so it must not be divided from any later write.
func TestRemovalKeepsRevertOfVersion3Whole(t *testing.T) {
	require.Equal(t, [][]string{{"twinkv-rewind-1"}, {"twinkv-rewind-2", removedRevertEndID, "payment"}}, listRemovedRequests(t, version.V3, 1))
	pieces := removeRevert(t, version.V3, 40)
	require.Len(t, pieces, 1)
	require.True(t, pieces[0].IsMerged)
	require.Len(t, pieces[0].Writes, 42)
	require.Len(t, removeRevert(t, version.V4, 40), 41)
}

func TestRemovalKeepsEndOfJobWithItsReplacedWrites(t *testing.T) {
	end := command.MakeRewindEnd(&command.Rewind{First: 1, End: 2, IsFinished: true}, 5)
	write := command.RequestRecord{RequestID: command.MakeRewindJobRequestID(1), Result: command.Result{Version: 5}}
	for _, items := range [][]removalItem{{{unit: 5, request: &end}, {unit: 8, request: &write}}, {{unit: 8, request: &write}, {unit: 5, request: &end}}} {
		orderRewindEnds(items)
		require.Equal(t, []base.Version{8, 8}, []base.Version{items[0].unit, items[1].unit})
	}
}

// A second end would count as another revert, which the shards that export from their logs lack.
func TestRemovalExportsOnlyOriginalEndOfReappliedRevert(t *testing.T) {
	original := command.Rewind{Prefix: []byte("config/"), First: 3, End: 4, IsFinished: true}
	end := command.MakeRewindEnd(&original, 5)
	for _, isInexact := range []bool{false, true} {
		converted := command.Rewind{Prefix: original.Prefix, First: 3, End: 20, EndVersion: 5, IsFinished: true, IsInexact: isInexact}
		stored := command.RequestRecord{Result: command.Result{Status: command.StatusApplied, Version: 9}, Rewind: &converted}
		require.Equal(t, []removalItem{{unit: 5, request: &end}}, newUnitBuilder().listItems([]command.RequestRecord{end, stored}))
	}
}
