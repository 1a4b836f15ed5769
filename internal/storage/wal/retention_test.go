package wal

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/disk"
)

func TestZeroedSectorIsDamage(t *testing.T) {
	payload := make([]byte, 10*sectorPayloadSize)
	intact := make([]byte, computeBatchSize(len(payload)))
	encodeBatch(intact, 1, payload)
	require.NoError(t, VerifySectors(intact))
	for index := range computeSectorCount(len(payload)) {
		damaged := bytes.Clone(intact)
		clear(damaged[index*disk.SectorSize:][:disk.SectorSize])
		require.ErrorIs(t, VerifySectors(damaged), ErrCorrupt, "index=%d", index)
	}
}

func TestOversizedSegmentIsNotReused(t *testing.T) {
	const segmentSize = 8 * disk.BlockSize
	memory, marker := newMemory(0), []byte("deleted")
	log, err := Open(memory, Options{SegmentSize: segmentSize}, func(base.LogSequence, []byte) error { return nil })
	require.NoError(t, err)
	_, err = log.Append(bytes.Repeat(marker, segmentSize))
	require.NoError(t, err)
	for range 200 {
		_, err = log.Append([]byte("later"))
		require.NoError(t, err)
		require.NoError(t, log.Release(log.GetLastSequence()))
	}
	names, err := memory.ListFiles()
	require.NoError(t, err)
	for _, name := range names {
		data, err := disk.ReadFile(memory, name)
		require.NoError(t, err)
		require.False(t, bytes.Contains(data, marker), "name=%s", name)
	}
}
