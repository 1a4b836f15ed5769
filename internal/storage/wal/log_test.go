package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/disk"
)

const testSegmentSize = 4 * disk.BlockSize

var errInjected = errors.New("injected I/O error")

type batchMap map[base.LogSequence][]byte

func newMemory(seed uint64) *disk.Memory { return disk.NewMemory(rand.New(rand.NewPCG(seed, 0))) }

func openLog(directory disk.FS, readOnly bool) (*Log, batchMap, error) {
	batches := batchMap{}
	log, err := Open(directory, Options{SegmentSize: testSegmentSize, ReadOnly: readOnly}, func(sequence base.LogSequence, payload []byte) error {
		if len(batches) > 0 && batches[sequence-1] == nil {
			return errors.New("sequences are not consecutive")
		}
		batches[sequence] = payload
		return nil
	})
	return log, batches, err
}

// buildLog writes three batches of two blocks: two in the first segment, one in the second.
func buildLog(t testing.TB) (*disk.Memory, batchMap) {
	memory, batches := newMemory(1), batchMap{}
	log, _, err := openLog(memory, false)
	require.NoError(t, err)
	for sequence := base.LogSequence(1); sequence <= 3; sequence++ {
		batches[sequence] = bytes.Repeat([]byte{byte(sequence)}, 5000)
		_, err := log.Append(batches[sequence])
		require.NoError(t, err)
	}
	require.NoError(t, log.Prepare())
	return memory, batches
}

// crashModel tracks which batches a reopened log must and may hold.
type crashModel struct {
	memory            *disk.Memory
	log               *Log
	batches           batchMap
	firstNeeded, last base.LogSequence
	failed            bool
}

func (m *crashModel) injectFault(t *rapid.T) {
	remainingCount := rapid.IntRange(0, 12).Draw(t, "operationCount")
	m.memory.SetFault(func(operation disk.Operation) error {
		if operation != disk.OperationRead {
			if remainingCount--; remainingCount < 0 {
				return errInjected
			}
		}
		return nil
	})
}

func (m *crashModel) checkError(t *rapid.T, err error) {
	if err != nil {
		require.ErrorIs(t, err, errInjected)
		m.failed = true
	}
}

func (m *crashModel) appendBatch(t *rapid.T) {
	size := rapid.SampledFrom([]int{0, 1, sectorPayloadSize, 3000, 5000, 9000, testSegmentSize + 100}).Draw(t, "size")
	payload := bytes.Repeat([]byte{rapid.Byte().Draw(t, "content")}, size)
	if m.failed {
		_, err := m.log.Append(payload)
		require.ErrorIs(t, err, errInjected)
		return
	}
	m.batches[m.last+1] = payload
	sequence, err := m.log.Append(payload)
	if m.checkError(t, err); err == nil {
		m.last++
		require.Equal(t, m.last, sequence)
	}
}

func (m *crashModel) restart(t *rapid.T) {
	// Without a power loss, unsynced writes stay readable.
	if rapid.Bool().Draw(t, "powerLoss") {
		m.memory.Crash()
	}
	if rapid.Bool().Draw(t, "crashDuringOpen") {
		m.injectFault(t)
		_, _, err := openLog(m.memory, false)
		m.checkError(t, err)
		m.memory.Crash()
	}
	m.memory.SetFault(nil)
	log, batches, err := openLog(m.memory, false)
	require.NoError(t, err)
	require.GreaterOrEqual(t, log.GetLastSequence(), m.last)
	m.log, m.last, m.failed = log, log.GetLastSequence(), false
	for sequence := m.firstNeeded; sequence <= m.last; sequence++ {
		require.Contains(t, batches, sequence)
	}
	for sequence, payload := range batches {
		require.Equal(t, m.batches[sequence], payload, "sequence=%d", sequence)
	}
	delete(m.batches, m.last+1)
}

func TestCrashesLoseNoSyncedBatch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for range 5 {
			m := &crashModel{memory: newMemory(rapid.Uint64().Draw(t, "seed")), batches: batchMap{}, firstNeeded: 1}
			m.restart(t)
			t.Repeat(map[string]func(*rapid.T){
				"append":  m.appendBatch,
				"fault":   m.injectFault,
				"restart": m.restart,
				"prepare": func(t *rapid.T) { m.checkError(t, m.log.Prepare()) },
				"release": func(t *rapid.T) {
					m.firstNeeded = rapid.SampledFrom([]base.LogSequence{m.firstNeeded, (m.firstNeeded + m.last + 1) / 2, m.last + 1}).Draw(t, "before")
					m.checkError(t, m.log.Release(m.firstNeeded))
				},
				"tornAppend": func(t *rapid.T) {
					m.memory.SetFault(func(operation disk.Operation) error {
						return map[disk.Operation]error{disk.OperationSync: errInjected}[operation]
					})
					m.appendBatch(t)
					m.restart(t)
				},
			})
			m.restart(t)
		}
	})
}

func TestOneFlippedBitIsCorrectedAndTwoNeverChangeReplay(t *testing.T) {
	memory, expected := buildLog(t)
	names, err := memory.ListFiles()
	require.NoError(t, err)
	usedSize := computeSectorCount(5000) * disk.SectorSize
	for _, name := range names {
		data, err := disk.ReadFile(memory, name)
		require.NoError(t, err)
		for offset := range data {
			if offset%disk.SectorSize >= sectorHeaderSize && offset%101 != 0 && name != manifestName {
				continue
			}
			bitIndex := int64(offset*8 + offset%7)
			memory.FlipBit(name, bitIndex)
			_, batches, err := openLog(memory, true)
			require.NoError(t, err, "file=%s offset=%d", name, offset)
			require.Equal(t, expected, batches)
			memory.FlipBit(name, bitIndex+1)
			_, batches, err = openLog(memory, true)
			memory.FlipBit(name, bitIndex)
			memory.FlipBit(name, bitIndex+1)
			isUsed := name == manifestName || name == "00000001.wal" && offset%(2*disk.BlockSize) < usedSize ||
				name == "00000002.wal" && offset < usedSize
			if isUsed || err != nil {
				require.ErrorIs(t, err, ErrCorrupt, "file=%s offset=%d", name, offset)
			} else {
				require.Equal(t, expected, batches)
			}
		}
	}
}

func TestMissingOrTruncatedFileIsCorruption(t *testing.T) {
	memory, _ := buildLog(t)
	names, err := memory.ListFiles()
	require.NoError(t, err)
	require.Len(t, names, 4)
	for _, name := range names {
		clone := memory.Clone()
		data, err := disk.ReadFile(clone, name)
		require.NoError(t, err)
		require.NoError(t, disk.ReplaceFile(clone, name, data[:len(data)/2]))
		_, _, err = openLog(clone, false)
		require.ErrorIs(t, err, ErrCorrupt, name)
		require.NoError(t, clone.RemoveFile(name))
		_, _, err = openLog(clone, false)
		require.ErrorIs(t, err, ErrCorrupt, name)
	}
}

func TestLostWriteBeforeLaterBatchIsCorruption(t *testing.T) {
	for _, offset := range []int64{0, disk.BlockSize, 2 * disk.BlockSize, 3 * disk.BlockSize} {
		memory, _ := buildLog(t)
		file, err := memory.OpenFile("00000001.wal")
		require.NoError(t, err)
		require.NoError(t, writeZeros(file, offset, offset+disk.BlockSize))
		_, _, err = openLog(memory, false)
		require.ErrorIs(t, err, ErrCorrupt, "offset=%d", offset)
	}
}

func TestNewerFormatIsRefusedWithoutRebuild(t *testing.T) {
	memory := newMemory(1)
	data := append([]byte(manifestMagic), formatRetained+1)
	require.NoError(t, disk.ReplaceFile(memory, manifestName, binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, checksumTable))))
	_, _, err := openLog(memory, false)
	require.ErrorContains(t, err, "format version 3")
	require.NotErrorIs(t, err, ErrCorrupt)
}

func TestReadOnlyLogWritesNothing(t *testing.T) {
	memory, expected := buildLog(t)
	memory.SetFault(func(operation disk.Operation) error {
		require.Equal(t, disk.OperationRead, operation)
		return nil
	})
	log, batches, err := openLog(memory, true)
	require.NoError(t, err)
	require.Equal(t, expected, batches)
	_, err = log.Append(nil)
	require.ErrorIs(t, err, errReadOnly)
	require.ErrorIs(t, log.Release(4), errReadOnly)
}

func TestMaintenanceRunsConcurrentlyWithAppend(t *testing.T) {
	const batchCount = 300
	directory, err := disk.OpenDirectory(t.TempDir())
	require.NoError(t, err)
	defer directory.Close()
	log, _, err := openLog(directory, false)
	require.NoError(t, err)
	sequences, done := make(chan base.LogSequence, 4), make(chan error)
	go func() {
		var err error
		for sequence := range sequences {
			if err = errors.Join(err, log.Release(sequence)); log.NeedsPrepare() {
				err = errors.Join(err, log.Prepare())
			}
		}
		done <- err
	}()
	for range batchCount {
		sequence, err := log.Append([]byte{byte(log.GetLastSequence() + 1)})
		require.NoError(t, err)
		sequences <- sequence
	}
	close(sequences)
	require.NoError(t, <-done)
	_, err = log.Append(make([]byte, MaxPayloadSize+1))
	require.ErrorContains(t, err, "exceeds the limit")
	require.NoError(t, log.Close())

	names, err := directory.ListFiles()
	require.NoError(t, err)
	require.Less(t, len(names), 8, "released segments must be reused")
	log, batches, err := openLog(directory, false)
	require.NoError(t, err)
	require.Equal(t, []byte{batchCount % 256}, batches[batchCount])
	require.NoError(t, log.Close())
}

// FuzzOpen overwrites part of a file. Open must fail with ErrCorrupt, or return original batches.
func FuzzOpen(f *testing.F) {
	f.Add(uint8(0), uint16(8192), make([]byte, 512))
	f.Add(uint8(1), uint16(4), []byte{9})
	f.Add(uint8(3), uint16(9), []byte{0xff, 0xff})
	original, expected := buildLog(f)
	names, err := original.ListFiles()
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset uint16, data []byte) {
		memory := original.Clone()
		file, err := memory.OpenFile(names[int(fileIndex)%len(names)])
		require.NoError(t, err)
		_, err = file.WriteAt(data, int64(offset%testSegmentSize))
		require.NoError(t, err)
		log, batches, err := openLog(memory, false)
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		for sequence, payload := range batches {
			require.Equal(t, expected[sequence], payload)
		}
		_, err = log.Append(data)
		require.NoError(t, err)
	})
}

// FuzzDecode gives the decoders arbitrary content with valid checksums.
func FuzzDecode(f *testing.F) {
	f.Add([]byte{formatRetained, 1, 1, 1, 0x80, 0x20})
	f.Add([]byte{1, 0, 0, 0, 0, 0, 0, 0, 3, 0, 0, 0, 'a', 'b', 'c'})
	f.Fuzz(func(t *testing.T, content []byte) {
		data := append([]byte(manifestMagic), content...)
		if decoded, err := decodeManifest(binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, checksumTable))); err == nil {
			again, err := decodeManifest(decoded.encode())
			require.NoError(t, err)
			require.Equal(t, decoded, again)
		}
		data = make([]byte, disk.SectorSize)
		copy(data[4:], content)
		binary.LittleEndian.PutUint32(data, crc32.Checksum(data[4:], checksumTable))
		if payload, state := decodeBatch(data, 0, 1); state == batchValid {
			require.True(t, bytes.HasPrefix(data[sectorHeaderSize:], payload))
		}
	})
}
