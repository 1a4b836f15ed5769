package server

import (
	"bufio"
	"context"
	"errors"
	"math"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/membudget"
	"github.com/puvela/twinkv/internal/net/access"
	"github.com/puvela/twinkv/internal/net/inputage"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// The gRPC library buffers a whole message before any handler sees it, and a whole response until the
// caller reads it. This file charges those buffers to the server's memory limit by counting each
// connection's bytes.

const (
	maxCallCount              = 16384
	maxCallCountPerConnection = 1024
	// maxWatchCount is the share of maxCallCount for the calls that isWatchMethod selects.
	maxWatchCount = maxCallCount / 2
	// maxUnsentSize bounds the responses that one connection has not read.
	maxUnsentSize = 64 << 20
	// operatorOverdraftSize lets the administrative calls of an operator work while other callers have taken all buffer memory.
	operatorOverdraftSize = 16 << 20
	// batchResultSize is reserved for each result of a batch before it runs. It covers an acknowledgment or a usual error.
	batchResultSize = 128
	// slowCallDelay is the longest time from the headers of a call to the start of its supervision by superviseCall.
	slowCallDelay = 20 * time.Millisecond
	// writeTimeout closes a connection whose client does not read. While its requests arrive, the keepalive does not.
	writeTimeout = keepaliveInterval + transferTimeout
	// messagePrefixSize is the compression flag and the length that precede each gRPC message.
	messagePrefixSize = 5
	// readBufferSize is the library's default.
	readBufferSize = 32 << 10
)

// meteredCredentials meters a connection after its handshake, where the HTTP/2 frames are not encrypted.
type meteredCredentials struct {
	credentials.TransportCredentials
	memory  *membudget.Budget
	drainer *connectionDrainer
}

func (m meteredCredentials) ServerHandshake(rawConnection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection, caller, err := m.TransportCredentials.ServerHandshake(rawConnection)
	if err != nil {
		return nil, nil, err
	}
	metered := newMeteredConnection(connection, m.memory)
	metered.untrack = m.drainer.trackGRPCConnection(metered)
	return metered, caller, nil
}

func (m meteredCredentials) Clone() credentials.TransportCredentials {
	return meteredCredentials{m.TransportCredentials.Clone(), m.memory, m.drainer}
}

// meteredConnection fails a read that would exceed the memory limit, which closes the connection.
type meteredConnection struct {
	net.Conn
	// reader replaces the library's read buffer. The library then reads one frame at a time and calls admitCall
	// before the next, so streams.highestStreamID identifies the call's stream.
	reader *bufio.Reader
	memory *membudget.Budget
	// untrack, unless it is nil, removes the connection from its connectionDrainer.
	untrack func()
	// isDraining is set by sendGoAway.
	isDraining atomic.Bool

	// writeMutex is held during each write, and precedes mutex. It guards needsGoAway. A change of writeCount or streams.sent needs both.
	writeMutex  sync.Mutex
	needsGoAway bool

	mutex sync.Mutex
	// streams finds the DATA frames. Only they are charged, because no request would release the bytes of headers, pings
	// or window updates while another call keeps receivingCount above zero.
	streams openStreams
	// streamedSize is the part of streams.total.receivedSize that the handlers of running client streams have received.
	streamedSize int64
	// receivingCount is the number of calls whose request is incomplete, and receivedSize their bytes.
	receivingCount, receivedSize int64
	reservedSize                 int64
	writeCount                   uint64
	closed                       bool
	// recentCalls await superviseSlowCalls, which is scheduled while there are any.
	recentCalls []*meteredCall
}

func newMeteredConnection(connection net.Conn, memory *membudget.Budget) *meteredConnection {
	return &meteredConnection{Conn: connection, reader: bufio.NewReaderSize(connection, readBufferSize), memory: memory, streams: makeOpenStreams()}
}

// meteredAddress leads from a call's peer to its connection.
type meteredAddress struct {
	net.Addr
	connection *meteredConnection
}

func (c *meteredConnection) RemoteAddr() net.Addr { return meteredAddress{c.Conn.RemoteAddr(), c} }

func (c *meteredConnection) Read(buffer []byte) (int, error) {
	size, err := c.reader.Read(buffer)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.adjustUsageLocked(0, c.streams.scanReceived(buffer[:size])) {
		return 0, newMemoryRefusal(int64(size))
	}
	return size, err
}

func (c *meteredConnection) Write(buffer []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	defer c.flushGoAway()
	if err := c.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return 0, err
	}
	c.mutex.Lock()
	c.streams.isWriting = true
	c.writeCount++
	c.mutex.Unlock()
	size, err := c.Conn.Write(buffer)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return size, errors.Join(err, c.Close()) // The library would keep reading requests.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.streams.isWriting = false
	c.streams.scanSent(buffer[:size])
	c.adjustUsageLocked(0, 0)
	if writeCount := c.writeCount; len(c.streams.resetResponses) > 0 {
		time.AfterFunc(slowCallDelay, func() { c.releaseAfterLastWrite(writeCount) })
	}
	return size, err
}

// releaseAfterLastWrite releases the responses of all reset streams, unless a write has followed the first writeCount.
func (c *meteredConnection) releaseAfterLastWrite(writeCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writeCount == writeCount {
		c.streams.releaseResetResponses(math.MaxUint32)
		c.adjustUsageLocked(0, 0)
	}
}

func (c *meteredConnection) Close() error {
	if c.untrack != nil {
		c.untrack()
	}
	c.mutex.Lock()
	c.memory.Release(c.reservedSize)
	c.reservedSize, c.closed = 0, true
	c.mutex.Unlock()
	return c.Conn.Close()
}

// adjustUsage adds to the counters, unless the result needs memory that is not free. Clamping receivedSize
// discards the requests that no handler has received.
func (c *meteredConnection) adjustUsage(receivingCount, receivedSize int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.adjustUsageLocked(receivingCount, receivedSize)
}

// reserveResponse charges size bytes until they are sent or their stream ends, and reports whether they fit. Only a connection
// without other large responses may exceed maxUnsentSize.
func (c *meteredConnection) reserveResponse(streamID uint32, size int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if unsentSize := c.streams.total.unsentSize; unsentSize > unreservedSize && unsentSize+size > maxUnsentSize {
		return false
	}
	c.streams.adjustSizes(streamID, streamSizes{unsentSize: size})
	fits := c.adjustUsageLocked(0, 0)
	if !fits {
		c.streams.adjustSizes(streamID, streamSizes{unsentSize: -size})
	}
	return fits
}

// overdrawResponse charges the response of a call that has had an effect, although it does not fit.
func (c *meteredConnection) overdrawResponse(streamID uint32, size int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previousCharge := c.computeUnsentCharge()
	if c.streams.adjustSizes(streamID, streamSizes{unsentSize: size}) && !c.closed {
		increase := max(c.computeUnsentCharge()-previousCharge, 0)
		c.memory.Overdraw(increase)
		c.reservedSize += increase
	}
}

func (c *meteredConnection) computeUnsentCharge() int64 {
	return max(c.streams.total.unsentSize-unreservedSize, 0)
}

// checkOverdraft refuses the further calls of a connection that has not read the responses of overdrawResponse.
func (c *meteredConnection) checkOverdraft(allowedSize int64) *client.Error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if size := c.streams.total.unsentSize; size > maxUnsentSize || size > unreservedSize && c.memory.GetOverdraft() > allowedSize {
		return newRefusal(client.CodeOverloaded, "the connection has unread responses of size=%d, and no buffer memory is free for it", size)
	}
	return nil
}

// adjustStreamedSize adds a request that a client stream has delivered, or subtracts all those of one that has ended.
func (c *meteredConnection) adjustStreamedSize(size int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.streamedSize += size
	c.adjustUsageLocked(0, -max(size, 0))
}

func (c *meteredConnection) adjustUsageLocked(receivingCount, receivedSize int64) bool {
	c.receivingCount += receivingCount
	receivedSize = min(max(c.receivedSize+receivedSize, 0), c.receivingCount*maxMessageSize)
	// Beside a client stream, receivedSize keeps the requests of refused calls, whose streams have ended.
	bufferedSize := min(receivedSize, c.streams.total.receivedSize-c.streamedSize)
	increase := max(bufferedSize-unreservedSize, 0) + c.computeUnsentCharge() - c.reservedSize
	if c.closed || increase > 0 && !c.memory.TryAcquire(increase) {
		return false
	}
	if increase < 0 {
		c.memory.Release(-increase)
	}
	c.receivedSize, c.reservedSize = receivedSize, c.reservedSize+increase
	return true
}

// addRecentCall counts the call whose headers the library has just read. The calls of one slowCallDelay share a timer.
// Nearly all of them reach their handler before it fires, and then need no timer or context callback of their own.
func (c *meteredConnection) addRecentCall(call *meteredCall) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call.streamID = c.streams.highestStreamID
	c.adjustUsageLocked(1, 0)
	if len(c.recentCalls) == 0 {
		time.AfterFunc(slowCallDelay, c.superviseSlowCalls)
	}
	c.recentCalls = append(c.recentCalls, call)
}

func (c *meteredConnection) superviseSlowCalls() {
	c.mutex.Lock()
	calls := c.recentCalls
	c.recentCalls = nil
	c.mutex.Unlock()
	for _, call := range calls {
		if !call.received.Load() {
			call.superviseCall()
		}
	}
}

// callMeter bounds the number of calls.
type callMeter struct {
	callCount, watchCount atomic.Int64
	accessLog             *access.Log
	// isDrained is frontend.isDrained.
	isDrained func(address net.Addr, hasFailed bool) bool
}

// meteredCall is the context of a call, and that context's value for meteredCallKey.
type meteredCall struct {
	context.Context
	cancel     context.CancelFunc
	meter      *callMeter
	connection *meteredConnection
	guard      *access.Guard
	streamID   uint32
	// isWatch is set if the call counts in meter.watchCount.
	isWatch bool
	// received is set once the call no longer counts in connection.receivingCount, and released once it no longer
	// counts in meter.callCount.
	received, released atomic.Bool
	// isClientStream exempts the call from transferTimeout.
	isClientStream atomic.Bool
}

type meteredCallKey struct{}

// Value implements context.Context.
func (c *meteredCall) Value(key any) any {
	switch key.(type) {
	case meteredCallKey:
		return c
	case access.ContextKey:
		return c.guard
	case membudget.ContextKey:
		return c.connection.memory
	default:
		return c.Context.Value(key)
	}
}

// isWatchMethod reports whether a caller with the monitor role can keep a call of the method open indefinitely.
func isWatchMethod(fullMethodName string) bool {
	return fullMethodName == grpc_health_v1.Health_Watch_FullMethodName || strings.HasPrefix(fullMethodName, "/grpc.reflection.")
}

// admitCall runs when the headers of a call arrive, before its request is buffered. It must not block.
func (m *callMeter) admitCall(ctx context.Context, info *tap.Info) (context.Context, error) {
	caller, _ := peer.FromContext(ctx)
	var guard *access.Guard
	if identified := security.GetGRPCCaller(ctx); !identified.IsAnonymous() {
		guard = m.accessLog.NewGuard(identified, caller.Addr.String())
	}
	if err := authorizeCall(guard, info.FullMethodName); err != nil {
		return refuseCall(ctx, info, makeForbidden(err))
	}
	if m.callCount.Add(1) > maxCallCount {
		m.callCount.Add(-1)
		return refuseCall(ctx, info, newRefusal(client.CodeOverloaded, "the node is running maxCallCount=%d calls", maxCallCount))
	}
	call := &meteredCall{meter: m, guard: guard, connection: caller.Addr.(meteredAddress).connection}
	if call.isWatch = isWatchMethod(info.FullMethodName); call.isWatch && m.watchCount.Add(1) > maxWatchCount {
		m.watchCount.Add(-1)
		m.callCount.Add(-1)
		return refuseCall(ctx, info, newRefusal(client.CodeOverloaded, "the node is running maxWatchCount=%d streams", maxWatchCount))
	}
	call.Context, call.cancel = context.WithCancel(ctx)
	call.connection.addRecentCall(call)
	return call, nil
}

// refusalKey is the context key of the *client.Error with which admitCall has refused a call of the KV service.
type refusalKey struct{}

// refuseCall leaves a call of the KV service to wrapKVHandler or meterStreamCall, because the library sends no trailers with an error of admitCall.
func refuseCall(ctx context.Context, info *tap.Info, refusal *client.Error) (context.Context, error) {
	if isKVMethod(info.FullMethodName) {
		return context.WithValue(ctx, refusalKey{}, refusal), nil
	}
	return nil, convertToStatus(refusal)
}

// superviseCall covers a call that may never reach meterUnaryCall. It cancels the call if its request does not arrive,
// and releases it once it has ended.
func (c *meteredCall) superviseCall() {
	receiveTimer := time.AfterFunc(transferTimeout, func() {
		if !c.received.Load() && !c.isClientStream.Load() {
			c.cancel()
		}
	})
	context.AfterFunc(c.Context, func() {
		receiveTimer.Stop()
		c.releaseCall()
	})
}

// releaseCall runs at least once for each admitted call.
func (c *meteredCall) releaseCall() {
	if c.released.CompareAndSwap(false, true) {
		c.finishReceiving(0)
		c.meter.callCount.Add(-1)
		if c.isWatch {
			c.meter.watchCount.Add(-1)
		}
	}
}

func (c *meteredCall) finishReceiving(size int64) {
	if c.received.CompareAndSwap(false, true) {
		c.connection.adjustUsage(-1, -size)
	}
}

// mayOverdraw reports whether c may use operatorOverdraftSize.
func (c *meteredCall) mayOverdraw(fullMethodName string) bool {
	return !isKVMethod(fullMethodName) && security.GetGRPCCaller(c).CheckRole(security.RoleOperator) == nil &&
		c.connection.memory.GetOverdraft() <= operatorOverdraftSize && c.connection.checkOverdraft(operatorOverdraftSize) == nil
}

func isKVMethod(fullMethodName string) bool {
	return strings.HasPrefix(fullMethodName, "/"+twinkvv1.KV_ServiceDesc.ServiceName+"/")
}

func computeWireSize(request any) int64 {
	return int64(messagePrefixSize + proto.Size(request.(proto.Message)))
}

// meterUnaryCall refuses a read whose response does not fit in memory. A batch may write, so it runs only
// if its results fit without their values, and afterwards only its values are dropped. The response of any
// other call that may have had an effect overdraws the memory.
func meterUnaryCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	call := ctx.Value(meteredCallKey{}).(*meteredCall)
	defer call.releaseCall()
	call.finishReceiving(computeWireSize(request))
	if refusal := call.connection.checkOverdraft(0); refusal != nil && !call.mayOverdraw(info.FullMethod) {
		return nil, convertCallError(ctx, refusal)
	}
	var reservedSize int64
	if batch, isBatch := request.(*twinkvv1.BatchRequest); isBatch {
		reservedSize = int64(len(batch.Operations)) * batchResultSize
		if !call.connection.reserveResponse(call.streamID, reservedSize) {
			return nil, convertCallError(ctx, newMemoryRefusal(reservedSize))
		}
	}
	var address net.Addr
	if _, isForwarded := info.Server.(twinkvv1.KVServer); isForwarded {
		var cancel context.CancelFunc
		address = call.connection.LocalAddr()
		ctx, cancel = inputage.LimitContext(inputage.AnnotateContext(ctx, address), address)
		defer cancel()
	} else if call.mayOverdraw(info.FullMethod) {
		ctx = membudget.AllowOverdraft(ctx, operatorOverdraftSize)
	}
	response, err := handler(ctx, request)
	if address != nil && call.meter.isDrained(address, err != nil) {
		call.connection.sendGoAway() // It precedes the response, so a retry uses a new connection.
	}
	if err != nil {
		return nil, convertCallError(ctx, err)
	}
	size := int64(proto.Size(response.(proto.Message)))
	if call.connection.reserveResponse(call.streamID, size-reservedSize) {
		return response, nil
	}
	if batch, isBatch := response.(*twinkvv1.BatchResponse); isBatch {
		refusal := &twinkvv1.OperationResult_Error{Error: encodeError(newMemoryRefusal(size))}
		for _, result := range batch.Results {
			if result.GetGet() != nil {
				result.Kind = refusal
			}
		}
		size = int64(proto.Size(batch))
	} else if role := getMethodRole(info.FullMethod); (role == security.RoleMonitor || role == security.RoleRead) && !call.mayOverdraw(info.FullMethod) {
		return nil, convertCallError(ctx, newMemoryRefusal(size))
	}
	call.connection.overdrawResponse(call.streamID, size-reservedSize)
	return response, nil
}

// meterStreamCall releases each request of a streaming call as its handler receives it. If the client sends a stream,
// the call has no receive timeout, and counts as receiving until it ends.
func meterStreamCall(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if refusal, isRefused := stream.Context().Value(refusalKey{}).(*client.Error); isRefused {
		return convertCallError(stream.Context(), refusal)
	}
	call := stream.Context().Value(meteredCallKey{}).(*meteredCall)
	defer call.releaseCall()
	call.isClientStream.Store(info.IsClientStream)
	metered := &meteredStream{ServerStream: stream, call: call, method: info.FullMethod}
	defer func() { call.connection.adjustStreamedSize(-metered.streamedSize.Load()) }()
	return handler(service, metered)
}

type meteredStream struct {
	grpc.ServerStream
	call         *meteredCall
	method       string
	streamedSize atomic.Int64
}

// SendMsg charges response, and counts the keys of a backup in the access log.
func (s *meteredStream) SendMsg(response any) error {
	if copied, hasKeys := response.(*adminpb.CopyShardResponse); hasKeys && s.call.guard != nil {
		counts := access.Counts{KeyCount: copied.Page.GetKeyCount() + int64(len(copied.Items)), ByteCount: copied.Page.GetDataBytes()}
		for _, item := range copied.Items {
			counts.ByteCount += int64(len(item.Key) + len(item.Value))
		}
		s.call.guard.RecordCall(getMethodOperation(s.method), counts)
	}
	if err := s.awaitMemory(computeWireSize(response)); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(response)
}

// awaitMemory charges the next response, which the library keeps also after the handler has returned.
func (s *meteredStream) awaitMemory(size int64) error {
	for deadline := time.Now().Add(transferTimeout); !s.call.connection.reserveResponse(s.call.streamID, size); time.Sleep(slowCallDelay) {
		if s.call.mayOverdraw(s.method) {
			s.call.connection.overdrawResponse(s.call.streamID, size)
			return nil
		}
		if err := s.Context().Err(); err != nil {
			return status.FromContextError(err).Err()
		}
		if time.Now().After(deadline) {
			return convertCallError(s.Context(), newMemoryRefusal(size))
		}
	}
	return nil
}

func (s *meteredStream) RecvMsg(request any) error {
	if err := s.ServerStream.RecvMsg(request); err != nil {
		return err
	}
	if s.call.isClientStream.Load() {
		size := computeWireSize(request)
		s.streamedSize.Add(size)
		s.call.connection.adjustStreamedSize(size)
	} else { // The library returns the only request after the client has closed its direction.
		s.call.finishReceiving(computeWireSize(request))
	}
	return nil
}
