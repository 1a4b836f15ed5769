package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/membudget"
	"github.com/puvela/twinkv/internal/core/version"
)

func TestSplitKeyAcrossPartsOfReapplication(t *testing.T) {
	shard := newPromotedShard(t)
	shard.store.RaiseVersion(version.V4)
	shard.applyCommand(command.AppendVersion3PromotionMarker(nil))
	firstEpoch := shard.epoch + 1
	for index, side := range []string{"credit", "debit"} {
		shard.epoch++
		part := makeVersion3Reapplication(1, side, conditionalRules)
		part.Writes[0].Key, part.Legacy.RemainingPartCount = []byte("{reapplied}"+side), uint64(1-index)
		require.Equal(t, command.StatusApplied, shard.applyCommand(encodeReapplication(part)))
		shard.applyCommand(command.AppendCommand(nil, &command.Command{Writes: []command.Write{{Key: []byte("{separate}" + side)}}}))
	}
	image, err := shard.store.OpenView(0)
	require.NoError(t, err)
	defer image.Close()
	for prefix, expected := range map[string]string{"{reapplied}credit": "{reapplied}debit", "{reapplied}": "", "{separate}credit": ""} {
		splitKey, err := image.FindSplitKey(firstEpoch, shard.epoch+1, []byte(prefix))
		require.NoError(t, err)
		require.Equal(t, expected, string(splitKey), prefix)
	}
}

// The changes fill about ten buffers of a changeSorter.
func TestSplitKeyOfLargeShardNeedsAtMostTwoScans(t *testing.T) {
	const changeCount, memorySize = 50_000, 2 * minSortBufferSize
	for _, insideCount := range []int{1, changeCount / 2, changeCount - 1} {
		for siblingEpoch, expected := range map[base.Epoch]string{1: "b{tag}", 2: ""} {
			budget, scanCount := membudget.New(memorySize), 0
			splitKey, err := findSplitKey(budget.OpenShare(), []byte("a"), func(visit func([]byte, base.Epoch)) error {
				scanCount++
				visit([]byte("b{tag}"), siblingEpoch)
				for index := range changeCount {
					visit(fmt.Appendf(nil, "%s%0400d", map[bool]string{true: "a", false: "b"}[index < insideCount], index), 1)
				}
				visit([]byte("a{tag}"), 1)
				return nil
			})
			require.NoError(t, err)
			require.Equal(t, expected, string(splitKey))
			require.LessOrEqual(t, scanCount, 2, "insideCount=%d", insideCount)
			require.Zero(t, budget.GetUsedSize())
		}
	}
}

func TestScansOfChangesReportProgressWithoutResult(t *testing.T) {
	shard := newPromotedShard(t)
	shard.store.RaiseVersion(version.V4)
	shard.epoch++
	for index := range 4 * progressStep {
		shard.applyCommand(command.AppendCommand(nil, &command.Command{Writes: []command.Write{{Key: fmt.Append(nil, "other", index)}}}))
	}
	image, err := shard.store.OpenView(0)
	require.NoError(t, err)
	defer image.Close()
	reportCount := 0
	image.SetProgressReport(func() { reportCount++ })
	splitKey, err := image.FindSplitKey(shard.epoch, shard.epoch+1, []byte("prefix"))
	require.NoError(t, err)
	require.Nil(t, splitKey)
	require.Equal(t, 4, reportCount)
	for item, err := range image.IterateDifferences(shard.epoch+1, shard.epoch, []byte("prefix")) {
		require.Fail(t, "no key has the prefix", "key=%q error=%v", item.Key, err)
	}
	require.Equal(t, 8, reportCount)
	for _, err := range image.IterateRevisions(shard.epoch, shard.epoch+1) {
		require.NoError(t, err)
	}
	require.GreaterOrEqual(t, reportCount, 12)
}

func TestPartialEpochsOfReapplication(t *testing.T) {
	shard := newPromotedShard(t)
	shard.store.RaiseVersion(version.V4)
	shard.applyCommand(command.AppendVersion3PromotionMarker(nil))
	applyPart := func(epoch base.Epoch, transaction base.Version, remainingPartCount uint64) {
		shard.epoch = epoch
		part := makeVersion4Reapplication(transaction, "", command.ReapplicationRules{})
		part.Writes[0].Key, part.Requests, part.Legacy.RemainingPartCount = []byte{byte(epoch)}, nil, remainingPartCount
		require.Equal(t, command.StatusApplied, shard.applyCommand(encodeReapplication(part)))
	}
	applyPart(10, 1, 2)
	applyPart(20, 1, 1)
	require.Equal(t, []base.Epoch{11, 25}, shard.findPartialEpochs(1, 25))
	applyPart(30, 1, 0)
	applyPart(40, 2, 0)
	require.Equal(t, []base.Epoch{11, 30}, shard.findPartialEpochs(1, 50))
	require.Equal(t, []base.Epoch{0, 0}, shard.findPartialEpochs(1, 10))
	require.Equal(t, []base.Epoch{0, 0}, shard.findPartialEpochs(31, 50))
}

func TestPartialEpochsOfVersion3Apply(t *testing.T) {
	shard := newPromotedShard(t)
	shard.store.RaiseVersion(version.V3)
	shard.applyCommand(command.AppendVersion3PromotionMarker(nil))
	applyPart := func(epoch base.Epoch, transaction base.Version, remainingPartCount uint64, valueSize int) {
		shard.epoch = epoch
		part := makeVersion3Reapplication(transaction, "", conditionalRules)
		part.Writes[0].Key, part.Writes[0].Value = []byte{byte(epoch)}, make([]byte, valueSize)
		part.Requests, part.Legacy.RemainingPartCount = nil, remainingPartCount
		require.Equal(t, command.StatusApplied, shard.applyCommand(encodeReapplication(part)))
	}
	applyPart(4, 1, 0, 100)
	applyPart(7, 2, 0, 100)
	applyPart(10, 3, 2, minLegacyPartSize)
	require.Equal(t, []base.Epoch{11, 15}, shard.findPartialEpochs(1, 15))
	applyPart(20, 3, 1, minLegacyPartSize)
	applyPart(30, 3, 0, 100)
	require.Equal(t, []base.Epoch{11, 30}, shard.findPartialEpochs(1, 35))

	batch := shard.store.NewBatch()
	batch.ExpireHistory(0, 25)
	require.NoError(t, batch.Commit())
	require.Equal(t, []base.Epoch{25, 30}, shard.findPartialEpochs(25, 35))

	applyPart(40, 4, 1, minLegacyPartSize)
	shard.epoch = 50
	require.Equal(t, command.StatusApplied, shard.putOtherKey())
	require.Equal(t, []base.Epoch{41, 50}, shard.findPartialEpochs(41, 60))
}

// A salvage, or too many tombstones, can discard what a promotion under version.V4 has stored.
func TestVersion4ApplyMarksNoEarlierSnapshot(t *testing.T) {
	shard := newPromotedShard(t)
	shard.store.RaiseVersion(version.V4)
	shard.previewReapplication("a")
	batch := shard.store.NewBatch()
	batch.ExpireHistory(0, 5)
	require.NoError(t, batch.Commit())
	shard.epoch = 10
	whole := makeVersion4Reapplication(1, "id", command.ReapplicationRules{IsUnconditional: true})
	require.Equal(t, command.StatusApplied, shard.applyCommand(encodeReapplication(whole)))
	require.Equal(t, []base.Epoch{0, 0}, shard.findPartialEpochs(5, 15))
}

func (s *promotedShard) findPartialEpochs(first, last base.Epoch) []base.Epoch {
	image, err := s.store.OpenView(0)
	require.NoError(s.t, err)
	defer image.Close()
	lowest, highest, err := image.FindPartialEpochs(first, last)
	require.NoError(s.t, err)
	return []base.Epoch{lowest, highest}
}
