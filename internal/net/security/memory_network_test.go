package security_test

import (
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/puvela/twinkv/internal/net/security"
)

const memoryBufferSize = 64 << 10

var (
	// memoryListeners maps an address to its *bufconn.Listener.
	memoryListeners sync.Map
	lastMemoryPort  atomic.Int64
)

// listenInMemory returns an address for dialInMemory, which no other process can dial.
func listenInMemory(t testing.TB) (listener net.Listener, address string) {
	listener, address = bufconn.Listen(memoryBufferSize), fmt.Sprint("127.0.0.1:", lastMemoryPort.Add(1))
	memoryListeners.Store(address, listener)
	t.Cleanup(func() { _ = listener.Close() })
	return listener, address
}

// dialInMemory returns once the listener has accepted the connection.
func dialInMemory(t testing.TB, address string) net.Conn {
	listener, _ := memoryListeners.Load(address)
	conn, err := listener.(*bufconn.Listener).Dial()
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// runInSimulatedTime is for a test whose certificate expires within seconds, which a slow setup must not use up.
func runInSimulatedTime(t *testing.T, test func(t *testing.T)) {
	security.CreateHandshakeSlots(bufconn.Listen(memoryBufferSize).Addr().String())
	synctest.Test(t, test)
}
