package wal

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/bitflip"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// Each sector starts with a CRC-32C of its other bytes, the sequence of its batch, and the number of
// payload bytes from this sector to the end of the batch. Payload bytes never occupy the position of a
// header, so no payload can be mistaken for a batch.
const (
	sectorHeaderSize  = 16
	sectorPayloadSize = disk.SectorSize - sectorHeaderSize
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// sector is a decoded sector. A sector of zeros is intact and has sequence zero.
type sector struct {
	intact        bool
	sequence      base.LogSequence
	remainingSize int
}

func computeSectorCount(payloadSize int) int {
	return max(1, (payloadSize+sectorPayloadSize-1)/sectorPayloadSize)
}

// computeBatchSize returns the bytes that a batch occupies: whole blocks, so that no later write
// touches a block with synced data.
func computeBatchSize(payloadSize int) int {
	return disk.RoundUpToBlock(computeSectorCount(payloadSize) * disk.SectorSize)
}

// encodeBatch fills buffer, which has computeBatchSize(len(payload)) bytes.
func encodeBatch(buffer []byte, sequence base.LogSequence, payload []byte) {
	for range computeSectorCount(len(payload)) {
		data := buffer[:disk.SectorSize]
		binary.LittleEndian.PutUint64(data[4:], uint64(sequence))
		binary.LittleEndian.PutUint32(data[12:], uint32(len(payload)))
		size := copy(data[sectorHeaderSize:], payload)
		clear(data[sectorHeaderSize+size:])
		binary.LittleEndian.PutUint32(data, crc32.Checksum(data[4:], checksumTable))
		buffer, payload = buffer[disk.SectorSize:], payload[size:]
	}
	clear(buffer)
}

// decodeSector decodes the sector at offset. Sectors past the end of data count as zeros.
func decodeSector(data []byte, offset int) sector {
	if offset+disk.SectorSize > len(data) {
		return sector{intact: true}
	}
	data = data[offset : offset+disk.SectorSize]
	if [disk.SectorSize]byte(data) == [disk.SectorSize]byte{} {
		return sector{intact: true}
	}
	remainingSize := binary.LittleEndian.Uint32(data[12:])
	if binary.LittleEndian.Uint32(data) != crc32.Checksum(data[4:], checksumTable) || remainingSize > MaxPayloadSize {
		return sector{}
	}
	return sector{true, base.LogSequence(binary.LittleEndian.Uint64(data[4:])), int(remainingSize)}
}

// correctSectors corrects each sector of data that has exactly one flipped bit, and returns their number. The log
// holds votes and entries of all shards, so giving it up would cost every replica of the node.
func correctSectors(data []byte) (correctedCount int) {
	for offset := 0; offset+disk.SectorSize <= len(data); offset += disk.SectorSize {
		if decodeSector(data, offset).intact {
			continue
		}
		damaged, setBitCount := data[offset:offset+disk.SectorSize], 0
		for _, value := range damaged {
			setBitCount += bits.OnesCount8(value)
		}
		switch {
		case setBitCount == 1:
			clear(damaged)
		case bitflip.CorrectBit(damaged[4:], binary.LittleEndian.Uint32(damaged)):
			binary.LittleEndian.PutUint32(damaged, crc32.Checksum(damaged[4:], checksumTable))
		default:
			continue
		}
		correctedCount++
	}
	return correctedCount
}

type batchState uint8

const (
	// batchAbsent means that at least one sector was never written: the batch was not synced.
	batchAbsent batchState = iota
	// batchDamaged means that a sector has content that no interrupted write explains.
	batchDamaged
	batchValid
)

// decodeBatch returns a copy of the payload of the batch with the given sequence at offset.
func decodeBatch(data []byte, offset int, sequence base.LogSequence) ([]byte, batchState) {
	first := decodeSector(data, offset)
	if !first.intact {
		return nil, batchDamaged
	}
	sectorCount := computeSectorCount(first.remainingSize)
	if first.sequence != sequence || offset+sectorCount*disk.SectorSize > len(data) {
		return nil, batchAbsent
	}
	payload, state := make([]byte, first.remainingSize), batchValid
	for index := range sectorCount {
		start, remaining := offset+index*disk.SectorSize, payload[index*sectorPayloadSize:]
		current := decodeSector(data, start)
		if current.intact && current.sequence < sequence {
			return nil, batchAbsent
		}
		if current != (sector{true, sequence, len(remaining)}) {
			state = batchDamaged
		}
		copy(remaining, data[start+sectorHeaderSize:start+disk.SectorSize])
	}
	return payload, state
}
