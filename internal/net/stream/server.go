package stream

import (
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/access"
)

const acceptRetryDelay = 50 * time.Millisecond

// Memory is the part of membudget.Budget that a Server uses.
type Memory interface {
	TryAcquire(size int64) bool
	Release(size int64)
}

// Backend executes requests. It bounds the memory of the requests that it has accepted.
type Backend interface {
	// SubmitRequests copies the slice and returns promptly. It may be called from any goroutine.
	SubmitRequests([]command.Request)
	// GetTopology returns nil before the node is admitted.
	GetTopology() *topology.Topology
}

// Server is the server's end of all connections.
type Server struct {
	// GetShardMap, if set before the first connection, answers command.QueryShardMap.
	GetShardMap func() []byte
	// GetMaxWriteStall, if set before the first connection, returns the setting that the Server announces to clients.
	GetMaxWriteStall func() time.Duration
	// AccessLog may be replaced before the first connection.
	AccessLog *access.Log

	backend Backend
	// memory bounds the partly received frames and the unsent pages that exceed unreservedSize.
	memory          Memory
	transferTimeout time.Duration
	goroutines      sync.WaitGroup
	responseCounts  [command.CodeCount]atomic.Uint64
	scans           *scanQueue
	recentReports   recentReports

	mutex       sync.Mutex
	connections map[net.Conn]struct{} // Nil after Close.
}

// NewServer returns a Server that reserves its large buffers, in bytes, from memory.
func NewServer(backend Backend, memory Memory) *Server {
	return &Server{
		AccessLog:       access.NewLog(slog.New(slog.DiscardHandler), nil),
		backend:         backend,
		memory:          memory,
		transferTimeout: defaultTransferTimeout,
		scans:           newScanQueue(),
		connections:     map[net.Conn]struct{}{},
	}
}

// Serve accepts connections until listener is closed.
func (s *Server) Serve(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		switch {
		case err == nil:
			s.AddConnection(connection)
		case errors.Is(err, net.ErrClosed):
			return
		default: // The process is out of file descriptors or memory.
			time.Sleep(acceptRetryDelay)
		}
	}
}

// AddConnection serves connection in the background, or closes it if the Server is closed.
func (s *Server) AddConnection(connection net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connections == nil {
		_ = connection.Close()
		return
	}
	s.connections[connection] = struct{}{}
	s.goroutines.Go(func() {
		serveSession(s, connection)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.connections, connection)
	})
}

// GetConnectionCount returns the number of open connections.
func (s *Server) GetConnectionCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.connections)
}

// GetResponseCount returns the number of responses with code so far.
func (s *Server) GetResponseCount(code command.Code) uint64 { return s.responseCounts[code].Load() }

// Close closes every connection and waits for its goroutines.
func (s *Server) Close() {
	s.mutex.Lock()
	connections := s.connections
	s.connections = nil
	s.mutex.Unlock()
	for connection := range connections {
		_ = connection.Close()
	}
	s.goroutines.Wait()
}
