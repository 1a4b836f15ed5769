package inputage

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// delayedConn fills each buffer after delay.
type delayedConn struct {
	net.Conn
	delay time.Duration
}

func (c *delayedConn) Read(buffer []byte) (int, error) {
	time.Sleep(c.delay)
	return len(buffer), nil
}

func (*delayedConn) Write(buffer []byte) (int, error) { return len(buffer), nil }

func (*delayedConn) LocalAddr() net.Addr { return nil }

// readAge answers a request for which Read blocks for delay, and returns its age.
func readAge(t *testing.T, c *Conn, delay time.Duration) time.Duration {
	age := readPartAge(t, c, delay)
	_, err := c.Write(nil)
	require.NoError(t, err)
	return age
}

// readPartAge is readAge without the response.
func readPartAge(t *testing.T, c *Conn, delay time.Duration) time.Duration {
	c.Conn = &delayedConn{delay: delay}
	_, err := c.Read(make([]byte, 4096))
	require.NoError(t, err)
	ctx, cancel := LimitContext(t.Context(), c.LocalAddr())
	defer cancel()
	return GetAge(ctx)
}

func TestAgeIsBoundedWhenEveryReadFillsItsBuffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, delay := range []time.Duration{time.Millisecond, time.Second} {
			c := WrapConnection(nil, time.Now(), MaxAge)
			for range 1000 {
				require.LessOrEqual(t, readAge(t, c, delay), delay+backlogInterval)
			}
		}
	})
}

func TestBacklogKeepsAgeOfPause(t *testing.T) {
	const pause = time.Minute
	synctest.Test(t, func(t *testing.T) {
		for _, pauseInRead := range []time.Duration{0, pause} {
			c := WrapConnection(nil, time.Now(), MaxAge)
			readAge(t, c, backlogInterval-time.Millisecond)
			time.Sleep(pause - pauseInRead)
			require.GreaterOrEqual(t, readAge(t, c, pauseInRead), pause)
			for _, handlerDuration := range []time.Duration{0, 0, time.Second, time.Second} {
				time.Sleep(handlerDuration)
				require.GreaterOrEqual(t, readAge(t, c, time.Millisecond), pause)
			}
		}
	})
}

func TestRequestKeepsAgeAcrossSecondPacketLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := WrapConnection(nil, time.Now(), MaxAge)
		readAge(t, c, time.Second)
		readPartAge(t, c, time.Minute)
		require.Equal(t, time.Minute+time.Second, readAge(t, c, time.Second))
		require.Equal(t, time.Second, readAge(t, c, time.Second))
	})
}

func TestMultiplexedRequestHasGreaterOfBothAges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := WrapConnection(nil, time.Now(), MaxAge)
		getMultiplexedAge := func(sentAfter time.Time) time.Duration {
			ctx, cancel := LimitMultiplexedContext(t.Context(), c.LocalAddr(), sentAfter)
			defer cancel()
			return GetAge(ctx)
		}
		readAge(t, c, 2*time.Second)
		readAge(t, c, time.Minute)
		pingSentAt := time.Now()
		readPartAge(t, c, time.Millisecond) // The acknowledgment precedes the rest of the backlog.
		const backlogAge = time.Minute + time.Millisecond
		require.Equal(t, backlogAge, getMultiplexedAge(pingSentAt))
		require.Equal(t, backlogAge+time.Second, getMultiplexedAge(c.establishedAt.Add(time.Second)))
		require.Equal(t, backlogAge+2*time.Second, getMultiplexedAge(time.Time{}))
	})
}

func TestOutputDuringSilenceKeepsAgeOfInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := WrapConnection(nil, time.Now(), MaxAge)
		readAge(t, c, time.Second)
		time.Sleep(time.Minute)
		_, err := c.Write(nil)
		require.NoError(t, err)
		require.Equal(t, time.Minute+time.Second, readAge(t, c, time.Second))
	})
}
