package loop

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/net/poller/pollertest"
)

type pollingMachine struct{ testMachine }

func (*pollingMachine) ShouldBusyPoll() bool { return true }

// Inputs arrive before, at and after the end of the polling. No timer would deliver one whose wake-up is lost.
func TestBusyPollingLosesNoInput(t *testing.T) {
	const inputCount, timeout = 600, 20 * time.Second
	l := newLoop(t)
	defer l.Stop(context.Canceled)
	go func() { _ = l.Run(&pollingMachine{}) }()
	client, server := pollertest.Connect(t, l.GetPoller())
	require.NoError(t, server.Attach())
	go server.RunReader(func() { _, _ = io.Copy(server, server) })
	require.NoError(t, client.SetDeadline(time.Now().Add(timeout)))
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	for index := range inputCount {
		for start := time.Now(); time.Since(start) < 2*maxPollDuration*time.Duration(index)/inputCount; {
			require.NoError(t, ctx.Err()) // time.Sleep is too coarse.
		}
		if index%2 == 0 {
			require.NoError(t, l.Call(ctx, func() {}))
			continue
		}
		_, err := client.Write([]byte{0})
		require.NoError(t, err)
		_, err = client.Read(make([]byte, 1))
		require.NoError(t, err)
	}
}
