package dial

import (
	"context"
	"fmt"
	"net"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/keylimit"
	"github.com/puvela/twinkv/internal/net/security"
)

// maxConcurrentDialCount bounds the unfinished handshakes of this process with one stream address. Thousands of them
// would advance together, step by step, and all reach their timeout before any has finished.
const maxConcurrentDialCount = 32

var dialSlots = keylimit.New[string](maxConcurrentDialCount)

// OpenStream connects to the stream address of target. self is nil for a client that is not a server.
func OpenStream(ctx context.Context, self *topology.Node, target topology.Node, source security.ConfigSource) (stream net.Conn, err error) {
	address := SelectAddress(self, &target, target.Addresses.Stream, target.Addresses.CrossSiteStream)
	err = dialSlots.RunInSlot(ctx, address, func() (err error) {
		stream, err = dialStream(ctx, address, self, target, source)
		return err
	})
	return stream, err
}

func dialStream(ctx context.Context, address string, self *topology.Node, target topology.Node, source security.ConfigSource) (net.Conn, error) {
	conn, err := connectStream(ctx, address, self != nil)
	if err != nil {
		return nil, err
	}
	preface := Preface{Lane: LaneStream, To: target.ID}
	if self != nil {
		preface.From = self.ID
	}
	var stream net.Conn = conn
	err = RunHandshake(ctx, conn, HandshakeTimeout, func() (err error) {
		blocking, err := NewSocket(conn)
		if err != nil {
			return err
		}
		stream, err = RequestConnection(blocking, preface, source, target.Addresses.Stream)
		return err
	})
	if err != nil {
		_ = stream.Close()
		return nil, fmt.Errorf("stream handshake with %s: %w", address, err)
	}
	return stream, nil
}

// connectStream makes parallel attempts only for a server. Thousands of clients may be dialing the same node, and if that
// makes connects slow, more of them would exhaust its backlog and their descriptors.
func connectStream(ctx context.Context, address string, isServer bool) (*net.TCPConn, error) {
	if isServer {
		return ConnectTCP(ctx, address)
	}
	conn, err := Connect(ctx, address)
	if err != nil {
		return nil, err
	}
	return conn.(*net.TCPConn), nil
}

// RequestConnection performs the dialer's first step and reads the verdict. It returns conn, or TLS
// over it, which the caller must close even after an error. With TLS, the server's certificate must cover
// the host of address.
func RequestConnection(conn net.Conn, preface Preface, source security.ConfigSource, address string) (net.Conn, error) {
	preface.IsEncrypted = source != nil
	if _, err := conn.Write(preface.Encode()); err != nil {
		return conn, err
	}
	if source != nil {
		conn = source.NewClientConn(conn, address)
	}
	return conn, ReadVerdict(conn)
}
