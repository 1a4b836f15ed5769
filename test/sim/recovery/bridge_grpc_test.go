package recovery

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/net/shardmap"
	"github.com/puvela/twinkv/internal/server/admin"
	"github.com/puvela/twinkv/test/sim"
)

// nodeServer replaces the gRPC server of one run of a node. It calls the production handlers without a connection.
type nodeServer struct {
	nodeThread
	// handlers is indexed by the full name of a method.
	handlers map[string]func(grpc.ServerStream) error
}

// findServer returns nil if p is not running.
func (b *bridge) findServer(p *sim.Process) *nodeServer {
	if p.GetNode() == nil {
		return nil
	}
	if index := slices.IndexFunc(b.servers, func(s *nodeServer) bool { return s.machine == p.GetNode() }); index >= 0 {
		return b.servers[index]
	}
	s := &nodeServer{nodeThread: nodeThread{b, p, p.GetNode(), make(chan struct{})}, handlers: map[string]func(grpc.ServerStream) error{}}
	options := admin.Options{Self: p.Spec, Peers: rpc.Endpoints{DialOptions: b.makeDialOptions()}, ReadThreadTime: func() time.Duration { return 0 }}
	admin.NewService(&s.nodeThread, s.machine, options).RegisterServices(s, slog.New(slog.DiscardHandler))
	b.servers = append(b.servers, s)
	return s
}

func (b *bridge) closeStoppedServers() {
	b.servers = slices.DeleteFunc(b.servers, func(s *nodeServer) bool {
		isStopped := s.process.GetNode() != s.machine
		if isStopped {
			b.ready = append(b.ready, func() { close(s.stopped) })
		}
		return isStopped
	})
}

// RegisterService implements grpc.ServiceRegistrar.
func (s *nodeServer) RegisterService(service *grpc.ServiceDesc, implementation any) {
	for _, method := range service.Methods {
		s.handlers["/"+service.ServiceName+"/"+method.MethodName] = func(stream grpc.ServerStream) error {
			response, err := method.Handler(implementation, stream.Context(), stream.RecvMsg, nil)
			if err != nil {
				return err
			}
			return stream.SendMsg(response)
		}
	}
	for _, method := range service.Streams {
		s.handlers["/"+service.ServiceName+"/"+method.StreamName] = func(stream grpc.ServerStream) error {
			return method.Handler(implementation, stream)
		}
	}
}

// fillShardMap answers GetShardMap on the caller's goroutine, because a backup calls it with a contended mutex held.
func fillShardMap(p *sim.Process, response *twinkvv1.ShardMap) error {
	if p.GetNode() == nil || p.GetNode().GetTopology() == nil {
		return status.Error(codes.Unavailable, "the node has no topology")
	}
	current := p.GetNode().GetTopology()
	response.ClusterId, response.Generation, response.Version = uint64(current.ClusterID), uint32(current.Generation), current.Version
	shardmap.AddPlacement(response, current)
	return nil
}

// makeDialOptions intercepts every call, so no connection is ever opened.
func (b *bridge) makeDialOptions() []grpc.DialOption {
	newStream := func(ctx context.Context, connection *grpc.ClientConn, method string) *clientStream {
		isTarget := func(p *sim.Process) bool { return connection.Target() == "passthrough:///"+p.Spec.Addresses.GRPC }
		return &clientStream{bridge: b, ctx: ctx, process: b.cluster.Processes[slices.IndexFunc(b.cluster.Processes, isTarget)], method: method}
	}
	return []grpc.DialOption{
		grpc.WithUnaryInterceptor(func(
			ctx context.Context, method string, request, response any, connection *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption,
		) error {
			stream := newStream(ctx, connection, method)
			if shardMap, isShardMap := response.(*twinkvv1.ShardMap); isShardMap {
				return fillShardMap(stream.process, shardMap)
			}
			return cmp.Or(stream.SendMsg(request), stream.RecvMsg(response))
		}),
		grpc.WithStreamInterceptor(func(
			ctx context.Context, _ *grpc.StreamDesc, connection *grpc.ClientConn, method string, _ grpc.Streamer, _ ...grpc.CallOption,
		) (grpc.ClientStream, error) {
			return newStream(ctx, connection, method), nil
		}),
	}
}

// clientStream is a call with one request. SendMsg runs the whole handler, and RecvMsg returns its buffered responses.
type clientStream struct {
	grpc.ClientStream
	bridge    *bridge
	ctx       context.Context
	process   *sim.Process
	method    string
	responses [][]byte
	err       error
}

func (s *clientStream) SendMsg(request any) error {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(request.(proto.Message))
	if err != nil {
		return err
	}
	var server *nodeServer
	var isKilled bool
	s.bridge.awaitCall(fmt.Sprint(s.method, s.process, string(encoded)), func() {
		server, encoded = s.bridge.findServer(s.process), s.bridge.replaceRandomIDs(encoded)
		isKilled = s.bridge.isKilled
	})
	if isKilled {
		s.err = status.Error(codes.Canceled, "the command was killed")
		return nil
	}
	if s.err = status.Error(codes.Unavailable, errNodeStopped.Error()); server != nil && s.ctx.Err() == nil {
		ctx := metadata.NewIncomingContext(s.ctx, metadata.Pairs("user-agent", fmt.Sprintf("twinkv-cluster-version/%d", version.Latest)))
		stream := &serverStream{ctx: peer.NewContext(ctx, &peer.Peer{Addr: &net.UnixAddr{Name: "operator"}}), request: encoded}
		s.err = status.Convert(server.handlers[s.method](stream)).Err()
		s.responses = stream.responses
	}
	if err := s.ctx.Err(); err != nil {
		s.responses, s.err = nil, status.FromContextError(err).Err()
	}
	return nil
}

func (*clientStream) CloseSend() error { return nil }

func (s *clientStream) RecvMsg(response any) error {
	if len(s.responses) == 0 {
		return cmp.Or(s.err, io.EOF)
	}
	encoded := s.responses[0]
	s.responses = s.responses[1:]
	return proto.Unmarshal(encoded, response.(proto.Message))
}

// serverStream is the handler's end of a clientStream.
type serverStream struct {
	grpc.ServerStream
	ctx       context.Context
	request   []byte
	responses [][]byte
}

func (s *serverStream) Context() context.Context { return s.ctx }

func (s *serverStream) RecvMsg(request any) error {
	return proto.Unmarshal(s.request, request.(proto.Message))
}

func (s *serverStream) SendMsg(response any) error {
	encoded, err := proto.Marshal(response.(proto.Message))
	s.responses = append(s.responses, encoded)
	return err
}
