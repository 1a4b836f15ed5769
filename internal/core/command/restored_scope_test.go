package command

import (
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
)

// restoreRecord gives record the Scope that a restore at epoch 1 imports, and returns the imported key lists.
func restoreRecord(t require.TestingT, record *RequestRecord, stored []RequestRecord) (imported []RequestRecord) {
	rewinds := CollectRewinds(stored)
	record.Scope = rewinds.ComputeScope(record, nil)
	annotation := record.EncodeAnnotation()
	record.Scope, record.Epoch = nil, 1
	require.NoError(t, record.DecodeAnnotation(annotation))
	for _, list := range rewinds.SelectKeyLists([]RequestRecord{*record}) {
		imported = append(imported, RequestRecord{Epoch: 1, Rewind: &list})
		require.False(t, imported[len(imported)-1].IsRewindEnd())
	}
	return imported
}

func hashKeys(keys ...string) (hashes []uint64) {
	for _, key := range keys {
		hashes = append(hashes, xxhash.Sum64String(key))
	}
	slices.Sort(hashes)
	return slices.Compact(hashes)
}

func TestRestoredScopeHasExactKeptTags(t *testing.T) {
	record := RequestRecord{Epoch: 1, Result: Result{Status: StatusApplied}}
	stored := []RequestRecord{{Epoch: 2, Rewind: &Rewind{End: 2, IsFinished: true, KeptHashes: hashKeys("kept")}}}
	rewinds := CollectRewinds(restoreRecord(t, &record, stored))
	require.Equal(t, PresenceKept, rewinds.ComputePresence(&record, []byte("{kept}/key")))
	require.Equal(t, PresenceRemoved, rewinds.ComputePresence(&record, []byte("{replaced}/key")))
	require.Equal(t, PresenceUnknown, Rewinds{}.ComputePresence(&record, []byte("{replaced}/key")), "without the key list")
}

// A restore never turns a Presence into another known one. It is exact unless a Rewind is unfinished.
func TestRestorePreservesPresence(t *testing.T) {
	keys := []string{"a", "ab", "ac", "b"}
	rapid.Check(t, func(t *rapid.T) {
		record, isExact := RequestRecord{Epoch: 1, Result: Result{Status: StatusApplied}}, rapid.Bool().Draw(t, "isExact")
		var stored []RequestRecord
		for range 3 {
			for index := range rapid.IntRange(0, 5).Draw(t, "rewindCount") {
				epoch := base.Epoch(index + 2)
				rewind := Rewind{End: epoch, IsFinished: isExact || rapid.Bool().Draw(t, "isFinished")}
				rewind.Prefix = []byte(rapid.SampledFrom([]string{"", "a", "ab"}).Draw(t, "prefix"))
				listed := rapid.SliceOfN(rapid.SampledFrom(keys), 1, 3).Draw(t, "listed")
				switch rapid.SampledFrom([]string{"restore", "revert", "salvage"}).Draw(t, "operation") {
				case "restore":
					rewind.KeptHashes = hashKeys(listed...)
				case "revert":
					rewind.First = base.Epoch(rapid.IntRange(1, int(epoch)).Draw(t, "first"))
				default:
					rewind = Rewind{End: epoch + 1, IsFinished: true, IsInexact: true, Bounds: [][]byte{[]byte(listed[0]), []byte(listed[0] + "\x00")}}
				}
				stored = append(stored, RequestRecord{Epoch: epoch, Rewind: &rewind})
			}
			original, rewinds := record, CollectRewinds(stored)
			stored = restoreRecord(t, &record, stored)
			for _, key := range keys {
				if actual := CollectRewinds(stored).ComputePresence(&record, []byte(key)); isExact || actual != PresenceUnknown {
					require.Equal(t, rewinds.ComputePresence(&original, []byte(key)), actual, "key=%s", key)
				}
			}
		}
	})
}
