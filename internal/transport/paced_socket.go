package transport

import (
	"net"
	"runtime"
)

// handshakePermits bounds the stream handshakes of a server that compute at once. After a partition, every
// other node and every client reconnects together. Go runs goroutines in order of arrival, so each timer and
// each answer would wait behind all of their TLS computations (journal/separate-machines.md).
var handshakePermits = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))

// pacedSocket holds a permit during runPaced, except in Read and Write, so a silent peer delays no other.
type pacedSocket struct {
	*blockingSocket
	hasPermit bool
}

// runPaced calls exchange with a socket for conn, which stays usable afterwards. If isPaced is set, exchange
// computes only while it has one of handshakePermits.
func runPaced(conn *net.TCPConn, isPaced bool, exchange func(net.Conn) error) error {
	blocking, err := newBlockingSocket(conn)
	if err != nil {
		return err
	}
	if !isPaced {
		return exchange(blocking)
	}
	paced := &pacedSocket{blockingSocket: blocking}
	paced.acquirePermit()
	defer paced.releasePermit()
	return exchange(paced)
}

func (s *pacedSocket) acquirePermit() {
	handshakePermits <- struct{}{}
	s.hasPermit = true
}

func (s *pacedSocket) releasePermit() {
	s.hasPermit = false
	<-handshakePermits
}

func (s *pacedSocket) Read(buffer []byte) (int, error) {
	if s.hasPermit {
		s.releasePermit()
		defer s.acquirePermit()
	}
	return s.blockingSocket.Read(buffer)
}

func (s *pacedSocket) Write(data []byte) (int, error) {
	if s.hasPermit {
		s.releasePermit()
		defer s.acquirePermit()
	}
	return s.blockingSocket.Write(data)
}
