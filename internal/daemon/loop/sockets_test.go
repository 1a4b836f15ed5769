package loop

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/net/poller/pollertest"
)

type roundMachine struct {
	testMachine
	nextRound atomic.Int64
}

func (m *roundMachine) GetNextRound() env.Instant { return env.Instant(m.nextRound.Load()) }

func TestSocketsAreServedWhileTheMachineIsBusy(t *testing.T) {
	l := newLoop(t)
	client, server := pollertest.Connect(t, l.GetPoller())
	require.NoError(t, server.Attach())
	require.NoError(t, server.SetDeferred(true))
	require.NoError(t, client.SetDeadline(time.Now().Add(20*time.Second)))
	go server.RunReader(func() { _, _ = io.Copy(server, server) })
	l.Post(func() {
		for range 3 {
			_, err := client.Write([]byte{0})
			require.NoError(t, err)
			_, err = client.Read(make([]byte, 1))
			require.NoError(t, err)
		}
		l.Stop(context.Canceled)
	})
	require.ErrorIs(t, l.Run(&testMachine{}), context.Canceled)
}

func TestDeferredSocketIsReadAtTheNextRound(t *testing.T) {
	const roundInterval = 30 * time.Millisecond
	l, machine := newLoop(t), &roundMachine{}
	defer l.Stop(context.Canceled)
	go func() { _ = l.Run(machine) }()
	client, server := pollertest.Connect(t, l.GetPoller())
	require.NoError(t, server.Attach())
	require.NoError(t, server.SetDeferred(true))
	readInstants := make(chan env.Instant, 1)
	go server.RunReader(func() {
		for buffer := make([]byte, 2); ; {
			if _, err := server.Read(buffer); err != nil {
				return
			}
			now := l.GetInstant()
			if server.IsReaderDetached() { // The input preceded the reader's first wait.
				now = 0
			}
			machine.nextRound.Store(int64(now.Add(roundInterval)))
			readInstants <- now
		}
	})
	var previous env.Instant
	// After the longer pause, no timer is set and the input itself must wake the loop.
	for _, pause := range []time.Duration{roundInterval, 0, 0, 2 * roundInterval, 0} {
		time.Sleep(pause)
		_, err := client.Write([]byte{0})
		require.NoError(t, err)
		readAt := <-readInstants
		require.True(t, previous == 0 || readAt.Sub(previous) >= roundInterval, "read after %s", readAt.Sub(previous))
		previous = readAt
	}
	require.NotZero(t, previous)
}
