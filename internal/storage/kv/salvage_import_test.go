package kv

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// drawStoppedReplica returns a damaged replica whose log ends after entryCount entries.
func (s *mergeScenario) drawStoppedReplica(entryCount int) StoppedReplica {
	appliedCount := entryCount - s.random.IntN(2)*s.random.IntN(20)
	replica := StoppedReplica{Store: s.buildDamagedStore(appliedCount), Entries: s.entries[:entryCount], CommitIndex: base.LogIndex(appliedCount)}
	if !s.hasAllOutcomes { // A checkpoint has released the earlier entries.
		replica.Previous, replica.Entries = s.entries[appliedCount-1].GetID(), replica.Entries[appliedCount:]
	}
	return replica
}

func (s *mergeScenario) installImage(image *MergedImage) *Store {
	store := buildStore(s.t, newTestEngine(), s.options, 0, nil)
	installer, err := store.BeginInstall(0)
	require.NoError(s.t, err)
	require.NoError(s.t, image.SendChunks(200, func(chunk []byte, _, _ bool) error { return installer.WriteChunk(chunk) }))
	state, _ := s.intact.GetShardState(0)
	require.NoError(s.t, installer.Commit(state.Applied))
	require.NoError(s.t, image.Close())
	return store
}

func TestImportLosesOnlyWhatNoStoppedReplicaCanRead(t *testing.T) {
	var lostCount, losslessCount int
	for seed := range uint64(500) {
		s := drawMergeScenario(t, seed)
		replicas := []StoppedReplica{s.drawStoppedReplica(mergeEntryCount)}
		for range s.random.IntN(4) {
			replicas = append(replicas, s.drawStoppedReplica(mergeEntryCount-s.random.IntN(2)*s.random.IntN(30)))
		}
		image, err := MergeStoppedReplicas(0, replicas, nil)
		require.NoError(t, err, "seed=%d", seed)
		targetCount := int(image.target.GetApplied().Index)
		for index := range mergeKeyCount {
			key := makeMergeKey(index)
			if !image.Loss.ContainsKey(key) {
				continue
			}
			lostCount++
			hasCurrentValue := slices.ContainsFunc(image.opened, func(source *Image) bool {
				_, err := source.Query(&command.Query{Kind: command.QueryGet, Key: key})
				return err == nil && int(source.GetMeta().Index) >= s.lastWrites[string(key)]
			})
			require.False(t, hasCurrentValue && s.hasAllOutcomes && targetCount == mergeEntryCount, "seed=%d, key=%s", seed, key)
		}
		imported := s.installImage(image)
		if len(image.Loss) == 0 && s.term == 1 { // Tombstones can be dropped without a Loss.
			losslessCount++
			expected, expectedErr := surveyStore(t, s.intact, nil).ReplicaReader.(*Image).ComputeChecksum()
			actual, actualErr := surveyStore(t, imported, nil).ReplicaReader.(*Image).ComputeChecksum()
			require.NoError(t, expectedErr)
			require.NoError(t, actualErr)
			require.Equal(t, expected, actual, "seed=%d", seed)
		}
		s.checkResult(imported, image.Loss, targetCount)
	}
	t.Logf("keys lost=%d; imports without a loss=%d", lostCount, losslessCount)
	require.Positive(t, min(lostCount, losslessCount))
}
