package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
)

func TestRestoredScopeHasExactLosses(t *testing.T) {
	makeLoss := func(epoch base.Epoch, first, second string) RequestRecord {
		return RequestRecord{Epoch: epoch, Rewind: &Rewind{
			Prefix: []byte("k"), End: epoch + 1, IsFinished: true, IsInexact: true,
			Bounds: [][]byte{[]byte(first), []byte(first + "\x00"), []byte(second), []byte(second + "\x00")},
		}}
	}
	rewinds := CollectRewinds([]RequestRecord{makeLoss(1, "k0", "k9"), makeLoss(5, "k1", "k5"), makeLoss(7, "k2", "k6")})
	record := RequestRecord{Epoch: 3, Result: Result{Status: StatusApplied}}
	for range 2 { // The second restore is from a backup of the restored shard.
		record.Scope = rewinds.ComputeScope(&record, nil)
		annotation := record.EncodeAnnotation()
		record.Scope = nil
		require.NoError(t, record.DecodeAnnotation(annotation))
		var imported []RequestRecord
		for _, loss := range rewinds.SelectKeyLists([]RequestRecord{record}) {
			imported = append(imported, RequestRecord{Epoch: record.Epoch, Rewind: &loss})
		}
		rewinds = CollectRewinds(imported)
		for key, expected := range map[string]Presence{
			"k1": PresenceUnknown, "k6": PresenceUnknown, "k0": PresenceKept, "k10": PresenceKept, "k3": PresenceKept, "z": PresenceKept,
		} {
			require.Equal(t, expected, rewinds.ComputePresence(&record, []byte(key)), "key=%s", key)
		}
		require.Equal(t, PresenceUnknown, Rewinds{}.ComputePresence(&record, []byte("k3")), "without the lists of lost keys")
	}
}
