package connlimit

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// stubConn always has a byte to read.
type stubConn struct {
	net.Conn
	isClosed bool
}

func (c *stubConn) Read([]byte) (int, error) { return 1, nil }

func (c *stubConn) Close() error {
	c.isClosed = true
	return nil
}

func admitConnections(t *testing.T, limiter *Limiter, count int, isUsed bool) (connections []*Conn) {
	for range count {
		time.Sleep(time.Microsecond)
		conn, err := limiter.AdmitConnection(t.Context(), &stubConn{})
		require.NoError(t, err)
		if isUsed {
			_, _ = conn.Read(nil)
		}
		connections = append(connections, conn)
	}
	return connections
}

func listOpenIndexes(connections []*Conn) (indexes []int) {
	for index, conn := range connections {
		if !conn.Conn.(*stubConn).isClosed {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestUnusedConnectionsReplaceEachOtherWithoutDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(6)
		used := admitConnections(t, limiter, 3, true)
		time.Sleep(time.Hour)
		start := time.Now()
		unused := admitConnections(t, limiter, 100, false)
		require.Less(t, time.Since(start), retryInterval)
		require.Equal(t, []int{0, 1, 2}, listOpenIndexes(used))
		require.Equal(t, []int{97, 98, 99}, listOpenIndexes(unused))
		require.EqualValues(t, 97, limiter.GetEvictionCount())
	})
}

func TestNewConnectionWaitsForTheLongestIdleOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, start := New(3), time.Now()
		used := admitConnections(t, limiter, 3, true)
		time.Sleep(time.Microsecond)
		_, _ = used[0].Read(nil)

		ctx, cancel := context.WithTimeout(t.Context(), minIdleDuration/2)
		defer cancel()
		refused := &stubConn{}
		_, err := limiter.AdmitConnection(ctx, refused)
		require.ErrorIs(t, err, net.ErrClosed)
		require.True(t, refused.isClosed)

		admitConnections(t, limiter, 1, true)
		require.GreaterOrEqual(t, time.Since(start), minIdleDuration)
		require.Equal(t, []int{0, 2}, listOpenIndexes(used))
	})
}

func TestReleasedAndClosedConnectionsAreNotCounted(t *testing.T) {
	limiter := New(2)
	first := admitConnections(t, limiter, 2, false)
	first[0].Release()
	require.NoError(t, first[1].Close())
	admitConnections(t, limiter, 2, false)
	require.Zero(t, limiter.GetEvictionCount())
	admitConnections(t, limiter, 10, false)
	require.Equal(t, []int{0}, listOpenIndexes(first))
}
