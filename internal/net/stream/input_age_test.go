package stream

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/net/inputage"
)

// A client that is paused with a request in its buffer sends it when it resumes.
func TestRequestAfterLongSilenceIsNotExecuted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var executedCount atomic.Int64
		backend := backendFunc(func(requests []command.Request) { executedCount.Add(int64(len(requests))) })
		server := NewServer(backend, semaphore.NewWeighted(testMemorySize))
		defer server.Close()
		clientEnd, serverEnd := net.Pipe()
		server.AddConnection(serverEnd)
		require.NoError(t, ExchangeHello(clientEnd, backend.GetTopology().ClusterID))
		go func() { _, _ = io.Copy(io.Discard, clientEnd) }()
		frame := appendClientRequest(nil, &command.Request{
			Command: command.AppendCommand(nil, &command.Command{RequestID: []byte("debit"), Writes: []command.Write{{Key: []byte("key")}}}),
		})
		for _, silence := range []time.Duration{2 * time.Minute, 2 * time.Minute, 2 * time.Minute, inputage.MaxAge} {
			time.Sleep(silence)
			_, _ = clientEnd.Write(frame)
		}
		synctest.Wait()
		require.EqualValues(t, 3, executedCount.Load())
	})
}
