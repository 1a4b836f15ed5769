package wire

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// AppendWitness appends the encoding of witness that heartbeats and log records share.
func AppendWitness(buffer []byte, witness base.Witness) []byte {
	buffer = codec.AppendUint64(codec.AppendUvarint(buffer, witness.Store), witness.Incarnation)
	return codec.AppendUvarint(buffer, witness.Sequence)
}

// ReadWitness decodes the output of AppendWitness.
func ReadWitness(reader *codec.Reader) base.Witness {
	return base.Witness{
		Store:       base.StoreID(reader.ReadUvarint()),
		Incarnation: base.IncarnationID(reader.ReadUint64()),
		Sequence:    base.LogSequence(reader.ReadUvarint()),
	}
}
