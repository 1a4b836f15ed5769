package command

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

// A new field of Command fails this test until it has a case, or is known to accompany another field.
func TestFootprintCoversEveryKindOfCommand(t *testing.T) {
	key, requestID := []byte("key"), []byte("id")
	keys, requestIDs, unbounded := [][]byte{key}, [][]byte{requestID}, Footprint{ReadsShardState: true, IsUnbounded: true}
	records := []RequestRecord{{RequestID: requestID}}
	put := AppendCommand(nil, &Command{RequestID: requestID, Writes: []Write{{Key: key}}})
	isCovered := map[string]bool{}
	for _, c := range []struct {
		command  Command
		expected Footprint
	}{
		{Command{}, unbounded},
		{Command{RequestID: requestID, Writes: []Write{{Key: key}}, Stamp: Stamp{Monotonic: 1}}, Footprint{WrittenKeys: keys, RecordedRequestIDs: requestIDs}},
		{Command{Conditions: []Condition{{Key: key}}}, Footprint{ReadKeys: keys}},
		{Command{IsExpiration: true, DueKeys: []DueKey{{Key: key}}}, Footprint{WrittenKeys: keys}},
		{Command{ReplayOnly: &ReplayOnly{Command: put}}, Footprint{OtherRequestIDs: requestIDs}},
		{Command{Imports: records, IsRestoration: true, RestoreEpoch: 1}, Footprint{RecordedRequestIDs: requestIDs}},
		{
			Command{Reapplication: &Reapplication{Writes: []ExportedWrite{{Write: Write{Key: key}, IsCondition: true, IsAbsent: true}}, Requests: records}},
			Footprint{ReadKeys: keys, WrittenKeys: keys, RecordedRequestIDs: requestIDs, ReadsShardState: true},
		},
		{
			Command{Reapplication: &Reapplication{IsDryRun: true, Writes: []ExportedWrite{{Write: Write{Key: key}}}, Requests: records}},
			Footprint{ReadKeys: keys, OtherRequestIDs: requestIDs, ReadsShardState: true},
		},
		{Command{Job: &JobCommand{Operation: JobStage}}, Footprint{}},
		{Command{Job: &JobCommand{Operation: JobPrepare}}, unbounded},
		{Command{IsPromotionMarker: true, TracksConditions: true, StartsProgress: true, PinnedRequestLimit: 1}, Footprint{}},
		{Command{ReleasedGeneration: 1, ReleasesPin: true}, Footprint{}},
		{Command{UndoTo: 1}, unbounded},
		{Command{RemovalStep: &RemovalStep{}}, unbounded},
		{Command{Steps: []byte{1}}, unbounded},
	} {
		require.Equal(t, c.expected, c.command.ComputeFootprint(), "%+v", c.command)
		value := reflect.ValueOf(c.command)
		for index := range value.NumField() {
			name := value.Type().Field(index).Name
			isCovered[name] = isCovered[name] || !value.Field(index).IsZero()
		}
	}
	for name, hasCase := range isCovered {
		require.True(t, hasCase, "no case sets Command.%s", name)
	}
}
