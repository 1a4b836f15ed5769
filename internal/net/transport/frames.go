package transport

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/puvela/twinkv/internal/core/wire"
)

const (
	// lengthSize is the size of the little-endian length that precedes each frame.
	lengthSize = 4
	// readBufferSize is the most that one read returns. A longer frame is read into its own allocation.
	readBufferSize = 64 << 10
	// continuedPartLength replaces the length before wire.MaxFrameSize bytes that are not the last part of their frame.
	continuedPartLength = 1<<31 | wire.MaxFrameSize
)

func appendFrame(buffer, frame []byte) []byte {
	for ; len(frame) > wire.MaxFrameSize; frame = frame[wire.MaxFrameSize:] {
		buffer = append(binary.LittleEndian.AppendUint32(buffer, continuedPartLength), frame[:wire.MaxFrameSize]...)
	}
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(len(frame))), frame...)
}

// getFrameEnd returns the size of the first frame of data with its length, which data must hold.
func getFrameEnd(data []byte) int { return lengthSize + int(binary.LittleEndian.Uint32(data)) }

// readFrames delivers frames until reader fails. The frames of one read share one allocation of
// exactly their size, so a retained frame pins no unused buffer space.
func readFrames(reader io.Reader, deliverFrame func(frame []byte)) error {
	var earlierParts []byte
	deliver := func(frame []byte) {
		if earlierParts != nil {
			frame, earlierParts = append(earlierParts, frame...), nil
		}
		deliverFrame(frame)
	}
	buffer := make([]byte, readBufferSize)
	for bufferedSize := 0; ; {
		readSize, readErr := reader.Read(buffer[bufferedSize:])
		rest := deliverCompleteFrames(buffer[:bufferedSize+readSize], deliver)
		if readErr != nil {
			return readErr
		}
		if len(rest) < lengthSize || getFrameEnd(rest) <= len(buffer) {
			bufferedSize = copy(buffer, rest)
			continue
		}
		frameSize := getFrameEnd(rest) - lengthSize
		isContinued := frameSize == continuedPartLength
		if len(earlierParts) >= wire.MaxControlFrameSize {
			return fmt.Errorf("a frame exceeds MaxControlFrameSize=%d", wire.MaxControlFrameSize)
		}
		if frameSize > wire.MaxFrameSize && !isContinued {
			return fmt.Errorf("frame size=%d exceeds MaxFrameSize=%d", frameSize, wire.MaxFrameSize)
		}
		frame := make([]byte, min(frameSize, wire.MaxFrameSize))
		if _, err := io.ReadFull(reader, frame[copy(frame, rest[lengthSize:]):]); err != nil {
			return err
		}
		if isContinued {
			earlierParts = append(earlierParts, frame...)
		} else {
			deliver(frame)
		}
		bufferedSize = 0
	}
}

// deliverCompleteFrames returns the part of data that follows its last complete frame.
func deliverCompleteFrames(data []byte, deliver func(frame []byte)) (rest []byte) {
	rest = data
	for len(rest) >= lengthSize && getFrameEnd(rest) <= len(rest) {
		rest = rest[getFrameEnd(rest):]
	}
	for frames := bytes.Clone(data[:len(data)-len(rest)]); len(frames) > 0; {
		end := getFrameEnd(frames)
		deliver(frames[lengthSize:end:end])
		frames = frames[end:]
	}
	return rest
}
