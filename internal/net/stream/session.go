package stream

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/net/inputage"
)

const (
	// unreservedSize is what a connection may hold in each direction without reserving it from
	// Server.memory, so that stalled connections cannot deny small requests to the others.
	unreservedSize = 64 << 10
	// maxPageBacklog is the unsent output beyond which a read is refused as overloaded.
	maxPageBacklog = 64 << 20
	// maxUnreservedBacklog is the unsent, unreserved output beyond which no further request is read.
	maxUnreservedBacklog = 256 << 10
	// unaskedPongInterval is how long a client may send without hearing anything. Its own ping may be
	// queued behind large requests.
	unaskedPongInterval = 200 * time.Millisecond
	// maxRetainedOperationCount bounds the decoding scratch space that a connection keeps.
	maxRetainedOperationCount = 64
)

// session is the server's end of one connection.
type session struct {
	server    *Server
	clusterID base.ClusterID
	guard     sessionGuard
	// socket is nil unless the connection is a PolledConnection.
	socket PolledSocket
	reader *frameReader
	writer *frameWriter
	// startNodeScan starts a scan that is canceled when the connection ends.
	startNodeScan func(command.Request)
	// announcedToken is the value of the latest kindRecoveryToken frame. The mutex of writer guards it.
	announcedToken recoverytoken.Token
	// announcedState is that of the latest kindStateSignature frame, under the same mutex.
	announcedState command.StateReport

	// The reading goroutine owns these fields.
	batch           []command.Request
	scratch         command.Command
	silentSince     time.Time
	lastWrittenSize int64
	readScore       int
	// announcedStall is the value of the latest kindMaxWriteStall frame.
	announcedStall time.Duration
}

// serveSession returns when connection fails, is closed, or violates the protocol.
func serveSession(server *Server, connection net.Conn) {
	defer connection.Close()
	establishedAt := time.Now() // A client sends no request before the answer to its hello.
	clusterID, err := answerHello(connection, server.transferTimeout)
	if err != nil {
		return
	}
	s := &session{server: server, clusterID: clusterID, silentSince: time.Now(), readScore: readWeight}
	s.writer = newFrameWriter(server.memory)
	if polled, isPolled := connection.(PolledConnection); isPolled {
		if polled.Socket.Attach() != nil {
			return
		}
		connection, s.socket = polled.Conn, polled.Socket
		s.writer.enableInlineWrites(polled)
	}
	s.guard.open(server.AccessLog, connection)
	defer s.guard.flushTotals()
	input := inputage.WrapConnection(connection, establishedAt, inputage.MaxAge)
	s.reader = newFrameReader(input, server.transferTimeout, s.noteReceived)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	server.goroutines.Go(func() { input.CloseBeforeExpiry(ctx) })
	s.startNodeScan = func(request command.Request) { server.startNodeScan(ctx, request) }
	var writers sync.WaitGroup
	writers.Go(func() { s.writer.writeFrames(connection, server.transferTimeout) })
	if s.socket != nil {
		s.socket.RunReader(s.readFrames)
	} else {
		s.readFrames()
	}
	s.writer.close()
	_ = connection.Close()
	writers.Wait()
}

func (s *session) readFrames() {
	for s.readFrame() == nil {
		if !s.reader.hasFrame() {
			s.submitBatch()
		}
	}
}

// answerHello sends the server's version to a client of any version, so that it can name a mismatch.
func answerHello(connection net.Conn, timeout time.Duration) (base.ClusterID, error) {
	_ = connection.SetDeadline(time.Now().Add(timeout))
	var data [headerSize + 8]byte
	if _, err := io.ReadFull(connection, data[:]); err != nil {
		return 0, err
	}
	if _, err := connection.Write(appendHeader(nil, kindHello, protocolVersion)); err != nil {
		return 0, err
	}
	if header := decodeHeader(data[:]); header != (frameHeader{payloadSize: 8, kind: kindHello, tag: protocolVersion}) {
		return 0, fmt.Errorf("%w: hello kind=%d version=%d", codec.ErrMalformed, header.kind, header.tag)
	}
	return base.ClusterID(binary.LittleEndian.Uint64(data[headerSize:])), connection.SetDeadline(time.Time{})
}

// noteReceived runs after each read from the connection, and applies backpressure to a client that does
// not read its responses.
func (s *session) noteReceived() {
	writtenSize, now := s.writer.waitForBacklog(maxUnreservedBacklog, s.detachReader), time.Now()
	if writtenSize != s.lastWrittenSize {
		s.lastWrittenSize, s.silentSince = writtenSize, now
	} else if now.Sub(s.silentSince) > unaskedPongInterval {
		s.silentSince = now
		s.writer.sendEmptyFrame(kindPong, 0)
	}
}

func (s *session) readFrame() error {
	header, err := s.reader.readHeader()
	switch {
	case err != nil:
		return err
	case header == frameHeader{kind: kindPing}:
		s.writer.sendEmptyFrame(kindPong, 0)
		return nil
	case header.kind == kindStateReport:
		return s.readStateReport(header)
	case header.kind != kindCommand && header.kind != kindQuery:
		return fmt.Errorf("%w: frame kind=%d, expected a request", codec.ErrMalformed, header.kind)
	case header.tag&releaseTagBit == 0:
		s.server.AccessLog.RecordRefusal(s.guard.identity, s.reader.connection.RemoteAddr(), errEarlierClient)
		return s.refuseFrame(header, command.CodeInvalid)
	case header.kind == kindCommand && s.guard.checkWriteRole() != nil:
		return s.refuseFrame(header, command.CodeForbidden)
	case header.kind == kindCommand && header.tag&signatureTagBit == 0 && s.guard.identity.NeedsSignedReports:
		s.server.AccessLog.RecordRefusal(s.guard.identity, s.reader.connection.RemoteAddr(), errUnsignedClient)
		return s.refuseFrame(header, command.CodeForbidden)
	case header.payloadSize > unreservedSize:
		if !s.server.memory.TryAcquire(int64(header.payloadSize)) {
			s.refuseRequest(header.tag, command.CodeOverloaded)
			return s.reader.discardPayload(header.payloadSize)
		}
		defer s.server.memory.Release(int64(header.payloadSize))
	}
	payload, err := s.reader.readPayload(header.payloadSize)
	if err != nil {
		return err
	}
	s.addRequest(header, payload)
	return s.updateDeferral(header.kind == kindQuery)
}

// errEarlierClient refuses a client that would drop a ttl, or take a rejection for final that a promotion can revive.
var errEarlierClient = errors.New("the Go client or proxy is of cluster version 3 or earlier; upgrade it")

func (s *session) refuseFrame(header frameHeader, code command.Code) error {
	s.refuseRequest(header.tag, code)
	return s.reader.discardPayload(header.payloadSize)
}

func (s *session) addRequest(header frameHeader, payload []byte) {
	current := s.server.backend.GetTopology()
	if current == nil || current.ClusterID != s.clusterID || s.guard.isRemovedNode(current) {
		s.refuseRequest(header.tag, command.CodeNotServing)
		return
	}
	s.announceMaxWriteStall()
	request, err := decodeRequest(header, payload)
	if err == nil && s.answerStreamQuery(&request) {
		return
	}
	if err == nil {
		err = command.ValidateRequest(&request, len(current.Layouts), &s.scratch)
	}
	refusalCode := command.CodeInvalid
	if err == nil {
		refusalCode, err = command.CodeForbidden, s.guard.admitRequest(&request, &s.scratch)
	}
	if len(payload) > unreservedSize || cap(s.scratch.Writes)+cap(s.scratch.Conditions) > maxRetainedOperationCount {
		s.scratch = command.Command{}
	}
	if err != nil {
		s.refuseRequest(header.tag, refusalCode)
		return
	}
	request.Responder = s
	if request.Query.IsNodeScan() {
		s.startNodeScan(request)
		return
	}
	s.batch = append(s.batch, request)
}

func (s *session) announceMaxWriteStall() {
	if s.server.GetMaxWriteStall == nil {
		return
	}
	if current := s.server.GetMaxWriteStall(); current != s.announcedStall {
		s.announcedStall = current
		s.writer.sendEmptyFrame(kindMaxWriteStall, uint64(current))
	}
}

func (s *session) submitBatch() {
	s.guard.flushTotals()
	if len(s.batch) > 0 {
		s.server.backend.SubmitRequests(s.batch)
		clear(s.batch)
		s.batch = s.batch[:0]
	}
}

func (s *session) refuseRequest(tag uint64, code command.Code) {
	s.Respond(tag, &command.Response{Code: code})
}

// Respond implements command.Responder. It refuses a read whose Page does not fit in memory.
func (s *session) Respond(tag uint64, response *command.Response) {
	var pageSize int64
	for _, item := range response.Page.Items {
		pageSize += int64(len(item.Key) + len(item.Value))
	}
	s.guard.observeResponse(tag, len(response.Page.Items), pageSize)
	s.writer.lockBuffer()
	if backlog := s.writer.getBacklog() + pageSize; pageSize > 0 && backlog > unreservedSize {
		if backlog > maxPageBacklog || !s.writer.reserveMemory(pageSize) {
			response = &command.Response{Code: command.CodeOverloaded}
		}
	}
	if tag&tokenTagBit != 0 && response.RecoveryToken != s.announcedToken {
		s.announcedToken = response.RecoveryToken
		s.writer.buffer = appendHeader(s.writer.buffer, kindRecoveryToken, uint64(s.announcedToken))
	}
	if tag&signatureTagBit != 0 {
		s.announceStateSignature(response)
	}
	s.writer.buffer = appendResponse(s.writer.buffer, tag, response)
	s.writer.unlockAndSend()
	s.server.responseCounts[response.Code].Add(1)
}
