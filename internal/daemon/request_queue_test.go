package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
)

func TestWritePrecedesFloodOfReads(t *testing.T) {
	var queue requestQueue
	refused, wasEmpty := queue.addRequests(make([]command.Request, maxQueuedReadCount+1))
	require.Len(t, refused, 1)
	require.True(t, wasEmpty)
	write := command.Request{Command: []byte{1}}
	refused, wasEmpty = queue.addRequests([]command.Request{write})
	require.Empty(t, refused)
	require.False(t, wasEmpty)

	requests, hasMore := queue.takeRequests(nil)
	require.Len(t, requests, 1+maxReadsPerIteration)
	require.Equal(t, write, requests[0])
	readCount := maxReadsPerIteration
	for hasMore {
		requests, hasMore = queue.takeRequests(requests)
		readCount += len(requests)
	}
	require.Equal(t, maxQueuedReadCount, readCount)
}
