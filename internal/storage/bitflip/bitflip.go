// Package bitflip corrects one flipped bit in data that a CRC-32C protects.
//
// CRC-32C has a Hamming distance of at least 4 for all sizes up to 256 MiB, so each single-bit error has its own
// syndrome and no double-bit error shares one. Random damage to n bits of data is mistaken for a single-bit error
// with probability n/2^32. Correction is therefore used only for small records that no other node can supply.
package bitflip

import (
	"hash/crc32"
	"math/bits"
)

var table = crc32.MakeTable(crc32.Castagnoli)

// CorrectBit reports whether exactly one bit of data, or of checksum, explains their mismatch. If so, data is
// correct afterwards. Otherwise it is unchanged.
func CorrectBit(data []byte, checksum uint32) bool {
	syndrome := crc32.Checksum(data, table) ^ checksum
	if bits.OnesCount32(syndrome) == 1 {
		return true
	}
	// A CRC is linear: the syndrome of the last bit is the polynomial, and each earlier bit adds one shift.
	candidate := uint32(crc32.Castagnoli)
	for bitIndex := len(data)*8 - 1; bitIndex >= 0; bitIndex-- {
		if candidate == syndrome {
			data[bitIndex/8] ^= 1 << (bitIndex % 8)
			return true
		}
		candidate = candidate>>1 ^ (candidate&1)*crc32.Castagnoli
	}
	return false
}
