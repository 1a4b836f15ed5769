package wal

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/disk"
)

func TestPayloadsStayReadableUntilTheirSegmentIsReturned(t *testing.T) {
	for seed := range uint64(20) {
		random, memory, payloads := rand.New(rand.NewPCG(seed, 0)), newMemory(seed), map[Position]string{}
		options := Options{SegmentSize: 8 * disk.BlockSize, NoteBatch: func(position Position, payload []byte) {
			if earlier, isKnown := payloads[position]; isKnown {
				require.Equal(t, earlier, string(payload), "a position was reused")
			}
			payloads[position] = string(payload)
		}}
		for range 8 {
			memory.Crash()
			log, err := Open(memory, options, func(base.LogSequence, []byte) error { return nil })
			require.NoError(t, err)
			for range 12 {
				payload := make([]byte, 1+random.IntN(9000))
				_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32())}).Read(payload)
				_, err := log.Append(payload)
				require.NoError(t, err)
				if random.IntN(12) == 0 {
					require.NoError(t, log.Rotate())
				}
			}
			require.NoError(t, log.Release(log.GetLastSequence()))
			for _, number := range log.TakeReleasedSegments() {
				file, err := memory.OpenFile(number.GetFileName())
				require.NoError(t, err)
				for position, payload := range payloads {
					if start := len(payload) / 3; position.Segment == number {
						actual, err := ReadPayload(file, position.Offset+int64(start), len(payload)-start, nil)
						require.NoError(t, err)
						require.Equal(t, payload[start:], string(actual))
					}
				}
				if random.IntN(2) == 0 { // The others are released again after the crash.
					require.NoError(t, log.ReturnSegment(number, true))
				}
			}
		}
		_, _, err := openLog(memory, false)
		require.ErrorContains(t, err, "would remove its values")
	}
}
