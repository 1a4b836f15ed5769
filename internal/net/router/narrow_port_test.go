package router_test

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/net/router"
)

// rateLimitedConnection receives 10 kB/s.
type rateLimitedConnection struct{ net.Conn }

func (c rateLimitedConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer[:min(len(buffer), 100)])
	time.Sleep(time.Duration(size) * 100 * time.Microsecond)
	return size, err
}

// Node 1 has lost its leadership, and redirects each request as it arrives.
func TestRequestsLeaveNarrowPortOfFormerLeader(t *testing.T) {
	const callCount = 1000
	var maxLatency time.Duration
	synctest.Test(t, func(t *testing.T) {
		isRedirected := map[string]bool{}
		cluster := &testCluster{rateLimitedNode: 1, answer: func(request *command.Request) *command.Response {
			if isRedirected[string(request.Command)] {
				return &command.Response{}
			}
			isRedirected[string(request.Command)] = true
			return &command.Response{Code: command.CodeNotLeader, Leader: 2}
		}}
		requestRouter, stop := cluster.startRouter(10 * time.Second)
		defer stop()
		startedAt, results := time.Now(), make(chan error, callCount)
		handler := handlerFunc(func(outcome router.Outcome) { results <- outcome.Err })
		for index := range callCount {
			requestRouter.Submit(&router.Call{Request: command.Request{Command: encodeWrite(index)}, Handler: handler})
		}
		for range callCount {
			require.NoError(t, <-results)
		}
		maxLatency = time.Since(startedAt)
	})
	require.LessOrEqual(t, maxLatency, 1500*time.Millisecond)
}
