package stream

import (
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/puvela/twinkv/internal/core/command"
)

// BenchmarkCarrier sends 700-byte writes to a backend that answers at once, over TCP and, for comparison,
// over a gRPC stream that carries one batch of the same frames in each message. The CPU time covers both ends.
func BenchmarkCarrier(b *testing.B) {
	for _, load := range []struct{ connectionCount, windowSize int }{{1, 1}, {500, 1}, {4, 256}} {
		for _, carrier := range []struct {
			name  string
			serve func(*testing.B, *Server, net.Listener) (dial func() net.Conn)
		}{{"tcp", serveTCP}, {"grpc", serveGRPC}} {
			b.Run(fmt.Sprintf("connections=%d/window=%d/%s", load.connectionCount, load.windowSize, carrier.name), func(b *testing.B) {
				server := NewServer(backendFunc(answerRequests), semaphore.NewWeighted(testMemorySize))
				b.Cleanup(server.Close)
				listener, err := net.Listen("tcp", "127.0.0.1:0")
				require.NoError(b, err)
				runClosedLoop(b, carrier.serve(b, server, listener), load.connectionCount, load.windowSize)
			})
		}
	}
}

var appliedResponse = &command.Response{Generation: 1, StateID: 1, Result: command.Result{Status: command.StatusApplied, Version: 1}}

func answerRequests(requests []command.Request) {
	for _, request := range requests {
		request.Responder.Respond(request.Tag, appliedResponse)
	}
}

type responderFunc func()

func (f responderFunc) Respond(uint64, *command.Response) { f() }

func runClosedLoop(b *testing.B, dial func() net.Conn, connectionCount, windowSize int) {
	request := &command.Request{Command: encodePut(700)}
	var sentCount atomic.Int64
	var unanswered sync.WaitGroup
	unanswered.Add(b.N)
	senders := make([]func(), connectionCount)
	for index := range senders {
		connection, client := dial(), NewClient()
		require.NoError(b, ExchangeHello(connection, testClusterID))
		senders[index] = func() {
			if sentCount.Add(1) <= int64(b.N) {
				client.SendRequest(request)
			}
		}
		go func() { _ = client.Run(connection, responderFunc(func() { senders[index](); unanswered.Done() })) }()
	}
	b.ReportAllocs()
	b.ResetTimer()
	startTime := getCPUTime(b)
	for index := range connectionCount * windowSize {
		senders[index%connectionCount]()
	}
	unanswered.Wait()
	b.StopTimer()
	b.ReportMetric(float64(getCPUTime(b)-startTime)/float64(b.N), "cpu-ns/op")
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func serveTCP(b *testing.B, server *Server, listener net.Listener) func() net.Conn {
	go server.Serve(listener)
	b.Cleanup(func() { _ = listener.Close() })
	return func() net.Conn {
		connection, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(b, err)
		return connection
	}
}

func serveGRPC(b *testing.B, server *Server, listener net.Listener) func() net.Conn {
	const windowSize = 4 << 20
	grpcServer := grpc.NewServer(grpc.StaticStreamWindowSize(windowSize), grpc.StaticConnWindowSize(windowSize),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			server.AddConnection(&grpcConnection{stream: stream})
			<-stream.Context().Done()
			return nil
		}))
	go func() { _ = grpcServer.Serve(listener) }()
	b.Cleanup(grpcServer.Stop)
	return func() net.Conn {
		connection, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithStaticStreamWindowSize(windowSize), grpc.WithStaticConnWindowSize(windowSize))
		require.NoError(b, err)
		b.Cleanup(func() { _ = connection.Close() })
		stream, err := connection.NewStream(b.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/benchmark/Exchange")
		require.NoError(b, err)
		return &grpcConnection{stream: stream}
	}
}

// grpcConnection is the part of net.Conn that this package uses.
type grpcConnection struct {
	net.Conn
	stream interface {
		SendMsg(any) error
		RecvMsg(any) error
	}
	received wrapperspb.BytesValue
}

func (c *grpcConnection) Read(buffer []byte) (int, error) {
	if len(c.received.Value) == 0 {
		if err := c.stream.RecvMsg(&c.received); err != nil {
			return 0, err
		}
	}
	size := copy(buffer, c.received.Value)
	c.received.Value = c.received.Value[size:]
	return size, nil
}

func (c *grpcConnection) Write(data []byte) (int, error) {
	return len(data), c.stream.SendMsg(wrapperspb.Bytes(data))
}

func (*grpcConnection) Close() error                     { return nil }
func (*grpcConnection) SetDeadline(time.Time) error      { return nil }
func (*grpcConnection) SetReadDeadline(time.Time) error  { return nil }
func (*grpcConnection) SetWriteDeadline(time.Time) error { return nil }
