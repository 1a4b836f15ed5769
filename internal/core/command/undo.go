package command

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

const (
	// undoFormat is the first byte of an encoded Command that has only UndoTo. Such a Command has no Writes, so
	// ValidateRequest refuses it from a client.
	undoFormat = 3
	// heldUndoSuffix is the last byte of an Undo with IsHeld.
	heldUndoSuffix = 1
)

// Undo removes the effects of all entries from the epoch Target on. It is the annotation of the forced configuration that
// starts a removal. Below version.V5 it was also the next entry.
type Undo struct {
	Target base.Epoch
	// IsHeld means that those effects must be stored first. From version.V5 on it is always set.
	IsHeld bool
}

// AppendUndo appends the encoding of a Command whose UndoTo is undo.Target, which must not be zero.
func AppendUndo(buffer []byte, undo Undo) []byte {
	buffer = codec.AppendUvarint(append(buffer, undoFormat), undo.Target)
	if undo.IsHeld {
		buffer = append(buffer, heldUndoSuffix)
	}
	return buffer
}

func readUndo(reader *codec.Reader) Undo {
	undo := Undo{Target: base.ReadEpoch(reader)}
	if undo.IsHeld = reader.GetRemaining() > 0; undo.IsHeld && reader.ReadUint8() != heldUndoSuffix {
		reader.Fail()
	}
	return undo
}

// FindUndo decodes data if that is the result of AppendUndo. It reads only the first byte of any other Command.
func FindUndo(data []byte) (undo Undo, found bool) {
	if len(data) == 0 || data[0] != undoFormat {
		return Undo{}, false
	}
	reader := codec.MakeReader(data[1:])
	undo = readUndo(&reader)
	return undo, reader.Finish() == nil && undo.Target != 0
}
