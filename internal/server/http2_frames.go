package server

import "encoding/binary"

// These are from RFC 9113, sections 3.4, 4.1 and 6.
const (
	http2PrefaceSize           = 24
	http2FrameHeaderSize       = 9
	http2DataFrameType         = 0
	http2HeadersFrameType      = 1
	http2ResetFrameType        = 3
	http2ContinuationFrameType = 9
	http2EndStreamFlag         = 1
	http2EndHeadersFlag        = 4
	http2StreamIDMask          = 1<<31 - 1
)

// http2GoAwayFrame has the highest stream ID and no error, so every call that the client has started continues (section 6.8).
var http2GoAwayFrame = []byte{0, 0, 8, 7, 0, 0, 0, 0, 0, 0x7f, 0xff, 0xff, 0xff, 0, 0, 0, 0}

// http2Frame is the header of a frame, without its length.
type http2Frame struct {
	frameType, flags byte
	streamID         uint32
}

// frameScanner follows the frame boundaries in one direction of an HTTP/2 connection. It validates nothing, because
// the gRPC library parses the same bytes and closes the connection on an error.
type frameScanner struct {
	// header holds the first headerSize bytes of the next frame.
	header     [http2FrameHeaderSize]byte
	headerSize int
	current    http2Frame
	// remainingSize is the unread part of the preface or of the payload of current.
	remainingSize int
}

// scanFrames consumes the next bytes. It calls visit with zero for each header, and with the size of each part of a payload.
func (s *frameScanner) scanFrames(input []byte, visit func(frame http2Frame, payloadSize int)) {
	for len(input) > 0 {
		size := min(s.remainingSize, len(input))
		if size > 0 {
			visit(s.current, size)
		}
		s.remainingSize -= size
		copiedSize := copy(s.header[s.headerSize:], input[size:])
		input = input[size+copiedSize:]
		if s.headerSize += copiedSize; s.headerSize == http2FrameHeaderSize {
			s.headerSize, s.remainingSize = 0, int(binary.BigEndian.Uint32(s.header[:])>>8)
			s.current = http2Frame{s.header[3], s.header[4], binary.BigEndian.Uint32(s.header[5:]) & http2StreamIDMask}
			visit(s.current, 0)
		}
	}
}

// allowsNextFrame reports whether the consumed bytes end neither within a frame nor within a block of headers.
func (s *frameScanner) allowsNextFrame() bool {
	isHeaderBlock := s.current.frameType == http2HeadersFrameType || s.current.frameType == http2ContinuationFrameType
	return s.headerSize == 0 && s.remainingSize == 0 && (!isHeaderBlock || s.current.flags&http2EndHeadersFlag != 0)
}

// openStreams counts the bytes that a server buffers for the streams of a connection that are still open. The library
// frees the response of a reset stream in its writer, in the order of all its output.
type openStreams struct {
	received, sent  frameScanner
	highestStreamID uint32
	sizesByStreamID map[uint32]streamSizes
	total           streamSizes
	// isWriting is set while the library's writer is in a write, which lasts as long as the client does not read.
	isWriting bool
	// resetResponses are those of the streams that the client has reset during a write. They count in total.
	resetResponses []resetResponse
}

// resetResponse has been freed once the server sends a frame of a stream above highestStreamID, or has nothing to send.
type resetResponse struct {
	unsentSize      int64
	highestStreamID uint32
}

type streamSizes struct {
	// receivedSize counts the client's DATA payloads, and unsentSize the part of the response that is not yet in one
	// of the server's.
	receivedSize, unsentSize int64
}

func makeOpenStreams() openStreams {
	return openStreams{received: frameScanner{remainingSize: http2PrefaceSize}, sizesByStreamID: map[uint32]streamSizes{}}
}

// scanReceived consumes the client's next bytes, and returns how many are in DATA payloads of open streams.
func (s *openStreams) scanReceived(input []byte) (dataSize int64) {
	s.received.scanFrames(input, func(frame http2Frame, payloadSize int) {
		switch frame.frameType {
		case http2HeadersFrameType:
			if frame.streamID > s.highestStreamID {
				s.highestStreamID, s.sizesByStreamID[frame.streamID] = frame.streamID, streamSizes{}
			}
		case http2DataFrameType:
			if s.adjustSizes(frame.streamID, streamSizes{receivedSize: int64(payloadSize)}) {
				dataSize += int64(payloadSize)
			}
		case http2ResetFrameType:
			if size := s.sizesByStreamID[frame.streamID].unsentSize; size > 0 && s.isWriting {
				s.resetResponses = append(s.resetResponses, resetResponse{size, s.highestStreamID})
				s.total.unsentSize += size
			}
			s.closeStream(frame.streamID)
		}
	})
	return dataSize
}

// scanSent consumes the server's next bytes. A gRPC server ends a stream with its trailers or a reset.
func (s *openStreams) scanSent(output []byte) {
	s.sent.scanFrames(output, func(frame http2Frame, payloadSize int) {
		s.releaseResetResponses(frame.streamID)
		if frame.frameType == http2DataFrameType {
			s.adjustSizes(frame.streamID, streamSizes{unsentSize: -int64(payloadSize)})
		} else if frame.frameType == http2ResetFrameType || frame.frameType == http2HeadersFrameType && frame.flags&http2EndStreamFlag != 0 {
			s.closeStream(frame.streamID)
		}
	})
}

// releaseResetResponses releases those that were reset before the stream with streamID began.
func (s *openStreams) releaseResetResponses(streamID uint32) {
	for ; len(s.resetResponses) > 0 && s.resetResponses[0].highestStreamID < streamID; s.resetResponses = s.resetResponses[1:] {
		s.total.unsentSize -= s.resetResponses[0].unsentSize
	}
}

// adjustSizes adds change to a stream, if it is open. unsentSize stops at zero, because the charge of a unary response omits its prefix.
func (s *openStreams) adjustSizes(streamID uint32, change streamSizes) (isOpen bool) {
	sizes, isOpen := s.sizesByStreamID[streamID]
	if isOpen {
		change.unsentSize = max(change.unsentSize, -sizes.unsentSize)
		s.sizesByStreamID[streamID] = streamSizes{sizes.receivedSize + change.receivedSize, sizes.unsentSize + change.unsentSize}
		s.total = streamSizes{s.total.receivedSize + change.receivedSize, s.total.unsentSize + change.unsentSize}
	}
	return isOpen
}

func (s *openStreams) closeStream(streamID uint32) {
	sizes := s.sizesByStreamID[streamID]
	s.adjustSizes(streamID, streamSizes{-sizes.receivedSize, -sizes.unsentSize})
	delete(s.sizesByStreamID, streamID)
}
