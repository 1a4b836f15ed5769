package engine

import (
	"math"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// Lifetime is the snapshots that a record belongs to: those with an epoch above After, up to and including Last.
type Lifetime struct{ After, Last base.Epoch }

// UnknownLifetime is that of a record that no scan may omit.
var UnknownLifetime = Lifetime{Last: math.MaxUint64}

// blockLifetimes has, for each block of a table, a Lifetime that covers those of its records. A scan of a snapshot thus
// reads one block for a key, however often that was overwritten. It is empty unless the Kind has GetLifetime.
type blockLifetimes []Lifetime

// addRecord requires that blockIndex does not decrease.
func (l blockLifetimes) addRecord(kind *Kind, blockIndex int, key []byte, record Record) blockLifetimes {
	added := UnknownLifetime
	if record.Exists() {
		added = kind.GetLifetime(key, record)
	}
	if blockIndex == len(l) {
		return append(l, added)
	}
	l[blockIndex] = Lifetime{min(l[blockIndex].After, added.After), max(l[blockIndex].Last, added.Last)}
	return l
}

// findBlock returns the first block from blockIndex on that may have a record of epoch, or else the number of blocks.
// Epoch zero accepts every block.
func (l blockLifetimes) findBlock(blockIndex int, epoch base.Epoch) int {
	for epoch != 0 && blockIndex < len(l) && (epoch <= l[blockIndex].After || epoch > l[blockIndex].Last) {
		blockIndex++
	}
	return blockIndex
}

func (l blockLifetimes) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(buffer, len(l))
	for _, lifetime := range l {
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, lifetime.After), lifetime.Last)
	}
	return buffer
}

func readBlockLifetimes(reader *codec.Reader) blockLifetimes {
	l := make(blockLifetimes, reader.ReadCount())
	for index := range l {
		l[index] = Lifetime{base.Epoch(reader.ReadUvarint()), base.Epoch(reader.ReadUvarint())}
	}
	return l
}
