package dial

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

func TestPacedDialerBoundsRepeatedHandshakes(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var handshakeCount atomic.Int64
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if _, err := ReadPreface(conn); err == nil {
				handshakeCount.Add(1)
			}
			_ = conn.Close()
		}
	}()
	dialer := NewPacedDialer(topology.Node{ID: 1}, func() *tls.Config { return &tls.Config{} })
	// No token arrives before the deadline, so an attempt beyond the burst fails at once.
	dialer.limiter.SetLimit(rate.Every(time.Hour))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	dialRepeatedly := func(id base.NodeID, address string) {
		for range 3 * handshakeBurst {
			_, err := dialer.OpenStream(ctx, topology.Node{ID: id, Addresses: topology.Addresses{Stream: address}})
			require.Error(t, err)
		}
	}

	dialRepeatedly(2, "127.0.0.1") // The TCP connect fails for the missing port.
	dialRepeatedly(3, listener.Addr().String())
	require.EqualValues(t, 1+handshakeBurst, handshakeCount.Load())
	dialRepeatedly(4, listener.Addr().String())
	require.EqualValues(t, 2+handshakeBurst, handshakeCount.Load())
}
