package server

const (
	// The sizes of the client's connection preface and of a frame header, from RFC 9113, sections 3.4 and 4.1.
	http2PrefaceSize     = 24
	http2FrameHeaderSize = 9
	http2DataFrameType   = 0
)

// frameScanner follows the frame boundaries in the bytes that an HTTP/2 client sends. It validates nothing, because the
// gRPC library parses the same bytes and closes the connection on an error.
type frameScanner struct {
	// header holds the first headerSize bytes of the next frame: a 24-bit payload length, and then the type.
	header     [http2FrameHeaderSize]byte
	headerSize int
	// remainingSize is the unread part of the preface or of the current payload.
	remainingSize int
	isData        bool
}

func makeFrameScanner() frameScanner { return frameScanner{remainingSize: http2PrefaceSize} }

// countDataBytes consumes the next bytes of the connection, and returns how many are in payloads of DATA frames.
func (s *frameScanner) countDataBytes(input []byte) (dataSize int) {
	for len(input) > 0 {
		size := min(s.remainingSize, len(input))
		if s.isData {
			dataSize += size
		}
		s.remainingSize -= size
		copiedSize := copy(s.header[s.headerSize:], input[size:])
		input = input[size+copiedSize:]
		if s.headerSize += copiedSize; s.headerSize == http2FrameHeaderSize {
			s.remainingSize = int(s.header[0])<<16 | int(s.header[1])<<8 | int(s.header[2])
			s.headerSize, s.isData = 0, s.header[3] == http2DataFrameType
		}
	}
	return dataSize
}
