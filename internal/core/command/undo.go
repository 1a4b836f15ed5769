package command

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// undoFormat is the first byte of an encoded Command that has only UndoTo. Such a Command has no Writes, so
// ValidateRequest refuses it from a client.
const undoFormat = 3

// AppendUndo appends the encoding of a Command whose UndoTo is target, which must not be zero.
func AppendUndo(buffer []byte, target base.Epoch) []byte {
	return codec.AppendUvarint(append(buffer, undoFormat), target)
}
