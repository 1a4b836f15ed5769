// Package pollertest runs a poller.Poller for tests that have no state machine.
package pollertest

import (
	"net"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/net/poller"
)

// Scope is the part of testing.TB that Start needs.
type Scope interface {
	require.TestingT
	Cleanup(func())
}

// Start returns a Poller that runs until the test ends. It reads deferred sockets without delay.
func Start(tb Scope) *poller.Poller {
	p, err := poller.New()
	require.NoError(tb, err)
	tb.Cleanup(p.Close)
	go p.Run(func() {
		p.BeginIteration()
		p.ReadSockets(true)
		p.ArmDeferredSockets()
		p.FinishIteration()
	})
	return p
}

// Connect returns both ends of a loopback connection, which close when the test ends. server is not attached yet.
func Connect(tb Scope, p *poller.Poller) (client *net.TCPConn, server *poller.Socket) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(tb, err)
	defer listener.Close()
	client, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(tb, err)
	accepted, err := listener.AcceptTCP()
	require.NoError(tb, err)
	server = p.NewSocket(accepted)
	tb.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}
