package stream

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
)

// Client is the client's end of one connection. Its methods are safe for concurrent use.
type Client struct {
	writer *frameWriter
	// received is set when bytes arrive. isDelivering is set while Respond runs, and so nothing is read.
	received, isDelivering atomic.Bool
	// acceptsTokens is set once the server has sent a recovery token, which proves that it can decode one.
	acceptsTokens atomic.Bool
}

// NewClient returns a Client that queues requests until Run starts.
func NewClient() *Client { return &Client{writer: newFrameWriter(nil)} }

// SendRequest queues a copy of request and never blocks. It ignores request.Responder, and its Tag must have none of optionTagBits.
func (c *Client) SendRequest(request *command.Request) {
	tagged := *request
	tagged.Tag |= expiryTagBit | releaseTagBit | signatureTagBit | encodeTagClaim(request.Claim)
	if request.Command != nil || request.Query.Kind == command.QueryGet {
		tagged.Tag |= tokenTagBit
	}
	if !request.Claim.IsCondition && !c.acceptsTokens.Load() {
		tagged.Claim = decodeTagClaim(tagged.Tag)
	}
	if request.AllowsDeferral {
		tagged.Tag |= deferralTagBit
	}
	c.writer.lockBuffer()
	c.writer.buffer = appendRequest(c.writer.buffer, &tagged)
	c.writer.shouldYield = request.Command != nil // The delay would be significant for a read.
	c.writer.unlockAndSend()
}

// SendPing asks the server for a sign of liveness, which CheckSilence then reports.
func (c *Client) SendPing() { c.writer.sendEmptyFrame(kindPing, 0) }

// CheckSilence reports whether the Client waits for the server, and no byte has arrived since the previous
// call. A slow Responder is not silence: the server's answers may be waiting in the socket.
func (c *Client) CheckSilence() bool { return !c.received.Swap(false) && !c.isDelivering.Load() }

// ExchangeHello verifies that a live server with the same protocol version is at the other end of
// connection. Closing connection interrupts it.
func ExchangeHello(connection net.Conn, clusterID base.ClusterID) error {
	if _, err := connection.Write(appendClientHello(nil, clusterID)); err != nil {
		return err
	}
	var data [headerSize]byte
	if _, err := io.ReadFull(connection, data[:]); err != nil {
		return err
	}
	if header := decodeHeader(data[:]); header != (frameHeader{kind: kindHello, tag: protocolVersion}) {
		return fmt.Errorf("%w: hello kind=%d version=%d, expected kind=%d version=%d",
			codec.ErrMalformed, header.kind, header.tag, kindHello, protocolVersion)
	}
	return nil
}

// Run sends the queued requests over a connection that passed ExchangeHello, and delivers responses
// until the connection fails or is closed. The Response and its Items are valid only during the call of
// Respond, but the keys and values may be retained. Run closes connection.
func (c *Client) Run(connection net.Conn, responder command.Responder) error {
	var writers sync.WaitGroup
	writers.Go(func() { c.writer.writeFrames(connection, defaultTransferTimeout) })
	err := c.readResponses(connection, responder)
	c.writer.close()
	_ = connection.Close()
	writers.Wait()
	return err
}

// maxPlainResponseSize is at least the payload size of any response without Items.
const maxPlainResponseSize = 64

func (c *Client) readResponses(connection net.Conn, responder command.Responder) error {
	reader := newFrameReader(connection, defaultTransferTimeout, func() { c.received.Store(true) })
	var response command.Response
	var maxWriteStall time.Duration
	var token recoverytoken.Token
	var stateSignature uint64
	for {
		header, err := reader.readHeader()
		if err != nil {
			return err
		}
		if header == (frameHeader{kind: kindPong}) {
			continue
		}
		if header.kind == kindMaxWriteStall && header.payloadSize == 0 {
			maxWriteStall = time.Duration(header.tag)
			continue
		}
		if header.kind == kindRecoveryToken && header.payloadSize == 0 {
			token = recoverytoken.Token(header.tag)
			c.acceptsTokens.Store(true)
			continue
		}
		if header.kind == kindStateSignature && header.payloadSize == 0 {
			stateSignature = header.tag
			continue
		}
		if header.kind != kindResponse {
			return fmt.Errorf("%w: frame kind=%d, expected a response", codec.ErrMalformed, header.kind)
		}
		if err := readResponse(reader, header.payloadSize, &response); err != nil {
			return err
		}
		response.MaxWriteStall, response.StateSignature = maxWriteStall, stateSignature
		if header.tag&tokenTagBit != 0 {
			response.RecoveryToken = token
		}
		c.isDelivering.Store(true)
		responder.Respond(header.tag&^optionTagBits, &response)
		c.isDelivering.Store(false)
		clear(response.Page.Items)
	}
}

// readResponse allocates only for a response with Items.
func readResponse(reader *frameReader, size int, response *command.Response) error {
	read := reader.readPayload
	if size <= maxPlainResponseSize {
		read = reader.borrowPayload
	}
	payload, err := read(size)
	if err == nil {
		err = decodeResponse(payload, response)
	}
	if err == nil && size <= maxPlainResponseSize && len(response.Page.Items) > 0 {
		err = decodeResponse(bytes.Clone(payload), response)
	}
	return err
}
