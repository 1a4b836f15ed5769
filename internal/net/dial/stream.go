package dial

import (
	"context"
	"fmt"
	"net"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/security"
)

// OpenStream connects to the stream address of target. self is nil for a client that is not a server.
func OpenStream(ctx context.Context, self *topology.Node, target topology.Node, source security.ConfigSource) (net.Conn, error) {
	address := SelectAddress(self, &target, target.Addresses.Stream, target.Addresses.CrossSiteStream)
	conn, err := connectWithInterval(ctx, address, streamConnectInterval)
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
