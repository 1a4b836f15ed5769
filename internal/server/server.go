package server

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/fdlimit"
	"github.com/puvela/twinkv/internal/core/membudget"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/connlimit"
	"github.com/puvela/twinkv/internal/net/poller"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/net/stream"
	"github.com/puvela/twinkv/internal/net/transport"
)

const (
	// maxBufferMemory bounds the large buffers of all requests, feeds and exports together.
	maxBufferMemory = 256 << 20
	unreservedSize  = membudget.UnreservedSize
	// transferTimeout bounds the reception of a request, and the transmission of an HTTP response.
	transferTimeout = 10 * time.Second
	// shutdownTimeout is how long Close lets running gRPC and HTTP requests finish.
	shutdownTimeout = time.Second
)

// Backend is the storage node. Its methods may be called from any goroutine.
type Backend interface {
	stream.Backend
	GetSettings() topology.Settings
	GetStatus(context.Context) (*twinkvv1.Status, error)
	// IsServing reports whether the node is admitted and not fenced.
	IsServing() bool
	// IsRemoved reports whether the node knows that it is no longer a member.
	IsRemoved() bool
	// IsReady reports whether the node accepts requests and knows of a serving shard.
	IsReady() bool
	// HasAvailableShard reports whether it reaches one of its own shards.
	HasAvailableShard() bool
}

// Options configure a Server.
type Options struct {
	Self    topology.Node
	Backend Backend
	// Memory, unless it is nil, is a result of NewBudget.
	Memory *membudget.Budget
	// Poller serves the connections of the stream listener.
	Poller *poller.Poller
	// Credentials, if set, make every listener require mutual TLS and check roles.
	Credentials *security.Credentials
	// RegisterServices, if set, adds gRPC services.
	RegisterServices func(*grpc.Server)
	// Dashboard, if set, serves "/" and the paths below "/dashboard/".
	Dashboard http.Handler
	// Gatherer, if set, adds to /metrics.
	Gatherer prometheus.Gatherer
	Logger   *slog.Logger
	// HandleFailure takes the error of a listener that accepts no further connection.
	HandleFailure func(error)
}

// Server owns the listeners of one storage node.
type Server struct {
	options   Options
	memory    *membudget.Budget
	limiter   *connlimit.Limiter
	forwarder *forwarder

	addresses      topology.Addresses
	streamListener net.Listener
	streams        *stream.Server
	frontend       *frontend
	goroutines     sync.WaitGroup
}

// NewBudget returns the buffer memory of one process.
func NewBudget() *membudget.Budget { return membudget.New(maxBufferMemory) }

// Start listens on the Stream, GRPC and HTTP addresses of options.Self.
func Start(options Options) (*Server, error) {
	limiter := connlimit.New(fdlimit.GetQuotas().ClientConnectionCount)
	streamListener, err := transport.ListenStream(options.Self, options.Credentials, limiter, options.Poller)
	if err != nil {
		return nil, err
	}
	s := &Server{options: options, memory: cmp.Or(options.Memory, NewBudget()), limiter: limiter, streamListener: streamListener}
	s.streams = stream.NewServer(options.Backend, s.memory)
	s.streams.GetShardMap = (&shardMapCache{backend: options.Backend}).getEncodedMap
	s.streams.GetMaxWriteStall = func() time.Duration { return options.Backend.GetSettings().MaxWriteStall }
	s.streams.AccessLog = newAccessLog(options.Logger, options.Credentials)
	s.forwarder = newForwarder(options.Self, options.Credentials.GetConfigSource(), options.Backend, s.streams)
	s.frontend = &frontend{
		clients: s.forwarder, status: nodeStatus{options.Backend, s.forwarder}, memory: s.memory, credentials: options.Credentials, logger: options.Logger,
		maxStreamCount: maxCallCountPerConnection, accessLog: s.streams.AccessLog, handleFailure: options.HandleFailure,
	}
	handler := s.frontend.newHTTPHandler(s.newGatherer(), options.Dashboard)
	if s.addresses, err = s.frontend.startServers(options.Self.Addresses, limiter, s.registerServices, handler); err != nil {
		return nil, errors.Join(err, streamListener.Close())
	}
	s.addresses.Stream = streamListener.Addr().String()
	s.goroutines.Go(func() { s.streams.Serve(streamListener) })
	return s, nil
}

func (s *Server) registerServices(grpcServer *grpc.Server) {
	s.frontend.registerKVService(grpcServer, &nodeKVService{kvService: s.frontend.newKVService(), backend: s.options.Backend})
	if s.options.RegisterServices != nil {
		s.options.RegisterServices(grpcServer)
	}
}

// GetAddresses returns the addresses that the listeners are bound to.
func (s *Server) GetAddresses() topology.Addresses { return s.addresses }

// Close stops the listeners. Running gRPC and HTTP requests get shutdownTimeout to finish at other nodes.
func (s *Server) Close() {
	_ = s.streamListener.Close()
	s.streams.Close()
	s.frontend.stopServers(shutdownTimeout)
	s.goroutines.Wait()
	s.forwarder.router.Close()
	s.streams.AccessLog.Flush()
}
