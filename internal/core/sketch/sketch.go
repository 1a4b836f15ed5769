// Package sketch finds the difference between two sets of 64-bit hashes, with traffic in proportion to the size of
// the difference and not of the sets. It is a rateless invertible Bloom lookup table (Yang, Gilad and Alizadeh, 2024).
//
// A set defines an unbounded sequence of symbols. Symbol i combines each hash with probability 1/(1+i/2). Hashes that
// are in both sets cancel, so any prefix of about 1.4 symbols for each differing hash reveals all of them.
package sketch

import (
	"encoding/binary"
	"iter"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/puvela/twinkv/internal/core/codec"
)

// SymbolSize is the size of an encoded Symbol.
const SymbolSize = 12

// Symbol is the XOR of some hashes, and of a nonlinear check value of each.
type Symbol struct {
	hash  uint64
	check uint32
}

func makeSymbol(hash uint64) Symbol {
	return Symbol{hash: hash, check: uint32(rand.NewPCG(hash, ^hash).Uint64())}
}

func (s *Symbol) combineWith(other Symbol) { s.hash, s.check = s.hash^other.hash, s.check^other.check }

// iterateIndexes yields, in ascending order, the indexes below end of the symbols that contain hash.
func iterateIndexes(hash uint64, end int) iter.Seq[int] {
	return func(yield func(int) bool) {
		random := rand.NewPCG(hash, hash)
		for index := 0; index < end && yield(index); {
			uniform := float64(random.Uint64()>>32+1) / (1 << 32)
			index += 1 + int((float64(index)+1.5)*(1/math.Sqrt(uniform)-1))
		}
	}
}

// ComputeSymbols returns the first count symbols of a set.
func ComputeSymbols(hashes []uint64, count int) []Symbol {
	symbols := make([]Symbol, count)
	for _, hash := range hashes {
		added := makeSymbol(hash)
		for index := range iterateIndexes(hash, count) {
			symbols[index].combineWith(added)
		}
	}
	return symbols
}

// FindDifference returns the hashes that are in exactly one of two sets, given the first symbols of one set and the
// hashes of the other. It returns false if it needs more symbols.
func FindDifference(remoteSymbols []Symbol, localHashes []uint64) (difference []uint64, isComplete bool) {
	symbols := ComputeSymbols(localHashes, len(remoteSymbols))
	pendingIndexes := make([]int, 0, len(symbols))
	for index := range symbols {
		symbols[index].combineWith(remoteSymbols[index])
		pendingIndexes = append(pendingIndexes, index)
	}
	// Each hash empties one symbol, so the second condition only ends the loop on invalid symbols.
	for ; len(pendingIndexes) > 0 && len(difference) < len(symbols); pendingIndexes = pendingIndexes[1:] {
		single := symbols[pendingIndexes[0]]
		if single == (Symbol{}) || single != makeSymbol(single.hash) {
			continue
		}
		difference = append(difference, single.hash)
		for index := range iterateIndexes(single.hash, len(symbols)) {
			symbols[index].combineWith(single)
			pendingIndexes = append(pendingIndexes, index)
		}
	}
	return difference, len(symbols) > 0 && !slices.ContainsFunc(symbols, func(s Symbol) bool { return s != Symbol{} })
}

// AppendSymbols encodes symbols with their count.
func AppendSymbols(buffer []byte, symbols []Symbol) []byte {
	buffer = codec.AppendUvarint(buffer, len(symbols))
	for _, symbol := range symbols {
		buffer = binary.LittleEndian.AppendUint32(codec.AppendUint64(buffer, symbol.hash), symbol.check)
	}
	return buffer
}

// ReadSymbols decodes the output of AppendSymbols.
func ReadSymbols(reader *codec.Reader) (symbols []Symbol) {
	for encoded := range slices.Chunk(reader.ReadFixed(reader.ReadCount()*SymbolSize), SymbolSize) {
		symbols = append(symbols, Symbol{binary.LittleEndian.Uint64(encoded), binary.LittleEndian.Uint32(encoded[8:])})
	}
	return symbols
}
