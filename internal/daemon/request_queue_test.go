package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/overload"
)

func TestWritePrecedesFloodOfReads(t *testing.T) {
	queue := newRequestQueue()
	refused, isFirst := queue.addRequests(make([]command.Request, maxQueuedReadCount+1))
	require.Len(t, refused, 1)
	require.True(t, isFirst)
	write := command.Request{Command: []byte{1}}
	refused, isFirst = queue.addRequests([]command.Request{write})
	require.Empty(t, refused)
	require.False(t, isFirst)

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

func TestQueueRefusesWritesBeyondTheFreeCount(t *testing.T) {
	queue := newRequestQueue()
	writes := []command.Request{{Command: []byte{1}}, {Command: []byte{2}}, {Command: []byte{3}}}
	queue.addRequests(writes)
	refused, hasRefused := queue.setWriteLimit(1)
	require.Equal(t, writes[1:], refused)
	require.True(t, hasRefused)
	requests, _ := queue.takeRequests(nil)
	require.Equal(t, writes[:1], requests)

	_, hasRefused = queue.setWriteLimit(0)
	require.False(t, hasRefused)
	refused, isFirst := queue.addRequests(writes)
	require.Equal(t, writes, refused)
	require.False(t, isFirst, "a refusal must not wake the node's thread")
	refused, isFirst = queue.addRequests(make([]command.Request, 1))
	require.Empty(t, refused, "reads have their own limit")
	require.True(t, isFirst)

	_, hasRefused = queue.setWriteLimit(overload.NoLimit)
	require.True(t, hasRefused)
	refused, _ = queue.addRequests(writes)
	require.Empty(t, refused)
}
