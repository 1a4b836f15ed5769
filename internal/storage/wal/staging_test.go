package wal

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/disk"
)

const stagedSegmentSize = 4 * initialSegmentSize

func makeStagingPayload(sequence base.LogSequence) []byte {
	return bytes.Repeat([]byte{byte(sequence)}, 30_000)
}

// openStagingLog checks every batch that it replays.
func openStagingLog(t *testing.T, memory *disk.Memory) *Log {
	log, err := Open(memory, Options{SegmentSize: stagedSegmentSize}, func(sequence base.LogSequence, payload []byte) error {
		require.Equal(t, makeStagingPayload(sequence), payload)
		return nil
	})
	require.NoError(t, err)
	return log
}

func appendStagingBatch(t *testing.T, log *Log, shouldPrepare bool) {
	_, err := log.Append(makeStagingPayload(log.GetLastSequence() + 1))
	require.NoError(t, err)
	if shouldPrepare && log.NeedsPrepare() {
		require.NoError(t, log.PrepareStep())
		require.False(t, log.NeedsPrepare())
	}
}

func TestSegmentIsFilledInSteps(t *testing.T) {
	log := openStagingLog(t, newMemory(1))
	sumFilledSize := func() (size int64) {
		for _, listed := range log.segments {
			size += listed.size
		}
		return size + log.stagedSize
	}
	for log.activeIndex < 4 {
		previousSize := sumFilledSize()
		appendStagingBatch(t, log, true)
		require.LessOrEqual(t, sumFilledSize()-previousSize, int64(initialSegmentSize))
	}
	require.EqualValues(t, stagedSegmentSize, log.segments[log.activeIndex].size)
}

func TestPartlyFilledSegmentLosesNoBatch(t *testing.T) {
	for name, batchCount := range map[string]int{"abandoned by a crash": 0, "taken by an append": 200} {
		t.Run(name, func(t *testing.T) {
			memory := newMemory(1)
			log := openStagingLog(t, memory)
			for range 2 {
				for log.stagedSize <= initialSegmentSize {
					appendStagingBatch(t, log, true)
				}
				for range batchCount {
					appendStagingBatch(t, log, false)
				}
				lastSequence := log.GetLastSequence()
				memory.Crash()
				log = openStagingLog(t, memory)
				require.Equal(t, lastSequence, log.GetLastSequence())
			}
		})
	}
}

// Small batches start to fill the staging file, and large ones then complete it without zeros.
func TestStagingFollowsAnyBatchSizes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		memory, options := newMemory(1), Options{SegmentSize: 2 * initialSegmentSize}
		log, err := Open(memory, options, nil)
		require.NoError(t, err)
		var writtenSizes, replayedSizes []int
		for range 4 {
			size := rapid.SampledFrom([]int{30_000, 200_000}).Draw(t, "size")
			for range rapid.IntRange(1, 600_000/size).Draw(t, "count") {
				_, err := log.Append(make([]byte, size))
				require.NoError(t, err)
				writtenSizes = append(writtenSizes, size)
			}
			if rapid.Bool().Draw(t, "shouldPrepare") {
				require.NoError(t, log.PrepareStep())
			}
		}
		memory.Crash()
		_, err = Open(memory, options, func(_ base.LogSequence, payload []byte) error {
			replayedSizes = append(replayedSizes, len(payload))
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, writtenSizes, replayedSizes)
	})
}
