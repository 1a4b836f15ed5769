package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/dial"
)

// A new connection replaces a peer's current one, so a second process with a running node's ID would take over
// its frames. A process at the node's known address therefore has precedence over one that listens elsewhere.

// probeTimeout bounds the check for such a process. It is below the dialer's firstHandshakeTimeout.
const probeTimeout = 700 * time.Millisecond

func writeAddress(conn net.Conn, address string) error {
	_, err := conn.Write(append([]byte{byte(len(address))}, address...))
	return err
}

func readAddress(conn net.Conn) (string, error) {
	var size [1]byte
	if _, err := io.ReadFull(conn, size[:]); err != nil {
		return "", err
	}
	address := make([]byte, size[0])
	_, err := io.ReadFull(conn, address)
	return string(address), err
}

// presentAddress is the dialer's side of the exchange of listener addresses.
func (t *Transport) presentAddress(conn net.Conn) error {
	if _, err := readAddress(conn); err != nil {
		return err
	}
	if err := writeAddress(conn, t.GetAddress()); err != nil {
		return err
	}
	return dial.ReadVerdict(conn)
}

// refuseDuplicate is the acceptor's side.
func (t *Transport) refuseDuplicate(conn net.Conn, from base.NodeID) error {
	if err := writeAddress(conn, t.GetAddress()); err != nil {
		return err
	}
	address, err := readAddress(conn)
	if err != nil {
		return err
	}
	var refusal error
	if node := t.ensurePeer(from).node.Load(); node != nil && node.Addresses.Peer != address {
		if running, err := t.probeAddress(node); err == nil && running != address {
			refusal = fmt.Errorf("%s already runs at %s, so the process at %q is a duplicate", node.Name, running, address)
		}
	}
	return errors.Join(refusal, dial.WriteVerdict(conn, refusal))
}

// probeAddress returns the listener address of the process that answers as node. It abandons the handshake.
func (t *Transport) probeAddress(node *topology.Node) (address string, err error) {
	ctx, cancel := context.WithTimeout(t.ctx, probeTimeout)
	defer cancel()
	conn, err := dial.ConnectTCP(ctx, t.getPeerAddress(node))
	if err != nil {
		return "", err
	}
	defer conn.Close()
	preface := t.makePreface(node, env.LaneControl)
	err = dial.RunHandshake(ctx, conn, probeTimeout, func() error {
		stream, err := dial.RequestConnection(conn, preface, t.options.Credentials.GetConfigSource(), node.Addresses.Peer)
		if stream != nil {
			defer stream.Close()
		}
		if err == nil {
			address, err = readAddress(stream)
		}
		if err == nil { // The zero bytes that start the first frame of an HTTP/2 server read as an acceptance and an empty address.
			_, _, err = net.SplitHostPort(address)
		}
		return err
	})
	return address, err
}
