package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/fdlimit"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/connlimit"
	"github.com/puvela/twinkv/internal/net/dial"
	"github.com/puvela/twinkv/internal/net/poller"
	"github.com/puvela/twinkv/internal/net/security"
)

// A peer handshake consists of the dialer's preface, the acceptor's verdict and address, the dialer's address,
// a second verdict and the dialer's confirmation. Without the last,
// an attempt that the dialer has abandoned could replace a working connection when it arrives late.

// acceptRetryInterval is the pause after a failed accept, which usually means no free descriptor.
const acceptRetryInterval = 50 * time.Millisecond

// acceptConnections returns when listener is closed.
func acceptConnections(listener *net.TCPListener, handle func(*net.TCPConn)) {
	for {
		conn, err := listener.AcceptTCP()
		switch {
		case err == nil:
			handle(conn)
		case errors.Is(err, net.ErrClosed):
			return
		default:
			time.Sleep(acceptRetryInterval)
		}
	}
}

// answerConnection reads a preface and sends the verdict of check and of the caller's role. It returns
// conn, or TLS over it, which the caller must close even after an error.
func answerConnection(conn net.Conn, credentials *security.Credentials, role security.Role, check func(dial.Preface) error) (net.Conn, dial.Preface, error) {
	preface, err := dial.ReadPreface(conn)
	if err != nil {
		return conn, preface, err
	}
	var refusal error
	switch {
	case credentials == nil && preface.IsEncrypted:
		refusal = errors.New("this process does not use TLS")
	case credentials != nil && !preface.IsEncrypted:
		refusal = errors.New("this process requires TLS and a client certificate")
	case credentials != nil:
		encrypted := credentials.NewServerConn(conn)
		if err := encrypted.Handshake(); err != nil {
			return encrypted, preface, err
		}
		conn, refusal = encrypted, credentials.CheckConnectionRole(encrypted, role)
	}
	if refusal == nil {
		refusal = check(preface)
	}
	return conn, preface, errors.Join(refusal, dial.WriteVerdict(conn, refusal))
}

func (t *Transport) dialNode(ctx context.Context, node *topology.Node, lane env.Lane, timeout time.Duration) (*connection, error) {
	conn, err := dial.ConnectWithBackoff(ctx, t.getPeerAddress(node), t.ensurePeer(node.ID).channels[lane].backoffReset)
	if err != nil {
		return nil, err
	}
	preface := t.makePreface(node, lane)
	established := &connection{socket: t.options.Poller.NewSocket(conn), stream: conn, isPreferred: preface.From < preface.To}
	err = dial.RunHandshake(ctx, conn, timeout, func() (err error) {
		established.stream, err = dial.RequestConnection(established.socket, preface, t.options.Credentials.GetConfigSource(), node.Addresses.Peer)
		if err == nil {
			err = t.presentAddress(established.stream)
		}
		return err
	})
	if err == nil {
		// The confirmation commits both sides to the connection, so cancellation no longer applies.
		err = dial.WriteVerdict(established.stream, nil)
	}
	if err != nil {
		_ = established.stream.Close()
		return nil, err
	}
	established.establishedAt = time.Now()
	return established, nil
}

// acceptPeers returns when the listener is closed. A connection counts towards a limit until its handshake has
// shown it to be a peer's.
func (t *Transport) acceptPeers() {
	handshakes := connlimit.New(fdlimit.GetQuotas().PeerHandshakeCount)
	acceptConnections(t.listener, func(conn *net.TCPConn) {
		accepted := t.options.Poller.NewSocket(conn)
		if admitted, err := handshakes.AdmitConnection(t.ctx, accepted); err == nil {
			t.startGoroutine(func() { t.acceptPeer(accepted, admitted) })
		}
	})
}

// acceptPeer runs the handshake on conn, which wraps accepted, and then serves the connection.
func (t *Transport) acceptPeer(accepted *poller.Socket, conn *connlimit.Conn) {
	var preface dial.Preface
	established := &connection{socket: accepted, stream: conn}
	err := dial.RunHandshake(t.ctx, conn, dial.HandshakeTimeout, func() (err error) {
		established.stream, preface, err = answerConnection(conn, t.options.Credentials, security.RoleNode, t.checkPreface)
		if err != nil {
			return err
		}
		if err := t.refuseDuplicate(established.stream, preface.From); err != nil {
			return err
		}
		return dial.ReadVerdict(established.stream)
	})
	if err != nil {
		_ = established.stream.Close()
		if !errors.Is(err, io.EOF) && t.ctx.Err() == nil {
			t.refusalLog.Do(func() {
				t.options.Logger.Warn("peer handshake failed", "remote_address", conn.RemoteAddr().String(), "error", err)
			})
		}
		return
	}
	conn.Release()
	established.isPreferred, established.establishedAt = preface.From < preface.To, time.Now()
	t.serveConnection(&t.ensurePeer(preface.From).channels[preface.Lane], established)
}

func (t *Transport) checkPreface(preface dial.Preface) error {
	self := &t.options.Self
	switch {
	case preface.Lane == dial.LaneStream:
		return fmt.Errorf("%s is a peer_address, not a stream_address", self.Addresses.Peer)
	case preface.HandshakeRevision != dial.PeerHandshakeRevision:
		return fmt.Errorf("node ID=%d runs cluster version 1 and node ID=%d a later one; this upgrade needs a full stop of the cluster",
			preface.From, self.ID)
	case preface.ClusterName != t.options.ClusterName:
		return fmt.Errorf("the connection is from cluster %q, and this is cluster %q", preface.ClusterName, t.options.ClusterName)
	case preface.To != self.ID:
		return fmt.Errorf("the connection is for node ID=%d, and this is node ID=%d", preface.To, self.ID)
	case preface.From == 0:
		return errors.New("the connection is from node ID=0")
	}
	return nil
}

// isProcessAbsent reports whether a dial was refused, or was closed without an answer, as a proxy does.
func isProcessAbsent(err error) bool {
	return errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, io.EOF)
}

func (t *Transport) makePreface(node *topology.Node, lane env.Lane) dial.Preface {
	return dial.Preface{
		HandshakeRevision: dial.PeerHandshakeRevision, Lane: lane,
		From: t.options.Self.ID, To: node.ID, ClusterName: t.options.ClusterName,
	}
}
