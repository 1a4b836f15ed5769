package stream

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/puvela/twinkv/internal/core/codec"
)

const readBufferSize = 32 << 10

// frameReader splits a connection into frames.
type frameReader struct {
	connection net.Conn
	buffer     *bufio.Reader
	// transferTimeout bounds the wait for the rest of a frame whose header has arrived.
	transferTimeout time.Duration
}

// notifyingReader calls notify whenever bytes arrive.
type notifyingReader struct {
	source io.Reader
	notify func()
}

func (r notifyingReader) Read(buffer []byte) (int, error) {
	size, err := r.source.Read(buffer)
	if size > 0 {
		r.notify()
	}
	return size, err
}

func newFrameReader(connection net.Conn, transferTimeout time.Duration, notify func()) *frameReader {
	return &frameReader{
		connection:      connection,
		buffer:          bufio.NewReaderSize(notifyingReader{connection, notify}, readBufferSize),
		transferTimeout: transferTimeout,
	}
}

// hasFrame reports whether the next frame can be read without blocking.
func (r *frameReader) hasFrame() bool {
	if r.buffer.Buffered() < headerSize {
		return false
	}
	data, _ := r.buffer.Peek(headerSize)
	return r.buffer.Buffered() >= headerSize+decodeHeader(data).payloadSize
}

func (r *frameReader) readHeader() (frameHeader, error) {
	data, err := r.buffer.Peek(headerSize)
	if err != nil {
		return frameHeader{}, err
	}
	header := decodeHeader(data)
	if header.payloadSize > maxPayloadSize {
		return header, fmt.Errorf("%w: payloadSize=%d exceeds maxPayloadSize=%d", codec.ErrMalformed, header.payloadSize, maxPayloadSize)
	}
	_, err = r.buffer.Discard(headerSize)
	return header, err
}

// readPayload returns a new slice, so that retaining it pins no other frame.
func (r *frameReader) readPayload(size int) ([]byte, error) {
	if size <= r.buffer.Buffered() {
		payload, err := r.borrowPayload(size)
		return append([]byte{}, payload...), err
	}
	payload := make([]byte, size)
	return payload, r.runWithTimeout(func() error {
		_, err := io.ReadFull(r.buffer, payload)
		return err
	})
}

// borrowPayload returns a slice that is valid until the next read.
func (r *frameReader) borrowPayload(size int) ([]byte, error) {
	if size > r.buffer.Buffered() {
		return r.readPayload(size)
	}
	payload, _ := r.buffer.Peek(size)
	_, err := r.buffer.Discard(size)
	return payload, err
}

func (r *frameReader) discardPayload(size int) error {
	return r.runWithTimeout(func() error {
		_, err := r.buffer.Discard(size)
		return err
	})
}

// runWithTimeout applies transferTimeout to read. A failure to set a deadline means that the connection
// is closed, which the next read reports.
func (r *frameReader) runWithTimeout(read func() error) error {
	_ = r.connection.SetReadDeadline(time.Now().Add(r.transferTimeout))
	err := read()
	_ = r.connection.SetReadDeadline(time.Time{})
	return err
}
