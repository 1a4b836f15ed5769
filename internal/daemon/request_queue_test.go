package daemon

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/overload"
)

func TestWritePrecedesFloodOfReads(t *testing.T) {
	queue := newRequestQueue()
	refused, needsTake := queue.addRequests(make([]command.Request, maxQueuedReadCount+1))
	require.Len(t, refused, 1)
	require.True(t, needsTake)
	write := command.Request{Command: []byte{1}}
	refused, needsTake = queue.addRequests([]command.Request{write})
	require.Empty(t, refused)
	require.False(t, needsTake)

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

func TestQueueRefusesOnlyOnArrival(t *testing.T) {
	for _, isWrite := range []bool{true, false} {
		queue := newRequestQueue()
		data, otherData := []byte{1}, []byte(nil)
		setFreeCount := func(count int) (hasRefused, needsTake bool) {
			var backlog overload.Backlog
			if allowance := (overload.Allowance{StartCount: count, QueueCount: count, StartSize: overload.NoLimit, QueueSize: overload.NoLimit}); isWrite {
				backlog, _, needsTake = queue.setAllowances(allowance, overload.Unlimited)
			} else {
				_, backlog, needsTake = queue.setAllowances(overload.Unlimited, allowance)
			}
			return backlog.HasRefused, needsTake
		}
		if !isWrite {
			data, otherData = otherData, data
		}
		requests := []command.Request{{Tag: 1, Command: data}, {Tag: 2, Command: data}, {Tag: 3, Command: data}}
		queue.addRequests(requests)
		hasRefused, needsTake := setFreeCount(0)
		require.False(t, hasRefused || needsTake)
		taken, needsTake := queue.takeRequests(nil)
		require.Empty(t, taken)
		require.False(t, needsTake)

		refused, needsTake := queue.addRequests(requests)
		require.Equal(t, []*command.Request{&requests[0], &requests[1], &requests[2]}, refused)
		require.False(t, needsTake, "a refusal must not wake the node's thread")
		hasRefused, needsTake = setFreeCount(1)
		require.True(t, hasRefused && needsTake)
		refused, _ = queue.addRequests([]command.Request{{Command: otherData}})
		require.Empty(t, refused, "reads and writes have separate limits")
		taken, _ = queue.takeRequests(nil)
		require.ElementsMatch(t, []command.Request{requests[0], {Command: otherData}}, taken)

		hasRefused, _ = setFreeCount(overload.NoLimit)
		require.False(t, hasRefused)
		taken, needsTake = queue.takeRequests(nil)
		require.Equal(t, requests[1:], taken)
		require.False(t, needsTake)
	}
}

func TestWritesBeyondStartCountWaitInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		queue := newRequestQueue()
		addedCount, takenCount := 0, 0
		for range 30 {
			for range rapid.IntRange(0, 20).Draw(t, "arrivalCount") {
				refused, _ := queue.addRequests([]command.Request{{Tag: uint64(addedCount), Command: []byte{1}}})
				require.Empty(t, refused)
				addedCount++
			}
			startCount := rapid.IntRange(0, 20).Draw(t, "startCount")
			allowance := overload.Unlimited
			allowance.StartCount = startCount
			backlog, _, _ := queue.setAllowances(allowance, overload.Unlimited)
			require.Equal(t, overload.Backlog{WaitingCount: addedCount - takenCount}, backlog)
			taken, _ := queue.takeRequests(nil)
			require.Len(t, taken, min(startCount, backlog.WaitingCount))
			for _, request := range taken {
				require.EqualValues(t, takenCount, request.Tag)
				takenCount++
			}
		}
	})
}

func TestQueueBoundsTheSizeOfWaitingWrites(t *testing.T) {
	queue := newRequestQueue()
	writes := slices.Repeat([]command.Request{{Command: make([]byte, 1<<20)}}, maxQueuedSize>>20+1)
	for range 2 {
		refused, _ := queue.addRequests(writes)
		require.Len(t, refused, 1)
		queue.takeRequests(nil)
	}
}

func TestReadsKeepAShareOfALongIteration(t *testing.T) {
	queue := newRequestQueue()
	queue.addRequests(slices.Repeat([]command.Request{{Command: []byte{1}}, {}}, 4000))
	requests, _ := queue.takeRequests(nil)
	require.Len(t, requests, 4000+1000)
}

func TestQueuedWritesExpireWhenThroughputFalls(t *testing.T) {
	const timeout, tickCount = 5 * time.Second, 400
	queue, startedCount, expiredCount := newRequestQueue(), 0, 0
	allowance := overload.Unlimited
	allowance.StartCount = 1
	for tick := range tickCount {
		now := env.Instant(time.Duration(tick) * timing.TickInterval)
		queue.addRequests(slices.Repeat([]command.Request{{Command: []byte{1}, Tag: uint64(now)}}, 10))
		for _, request := range queue.takeExpiredWrites(now, timeout) {
			require.Equal(t, timeout, now.Sub(env.Instant(request.Tag)))
			expiredCount++
		}
		queue.setAllowances(allowance, overload.Unlimited)
		started, _ := queue.takeRequests(nil)
		require.Len(t, started, 1)
		require.Less(t, now.Sub(env.Instant(started[0].Tag)), timeout)
		startedCount++
	}
	require.Equal(t, 10*tickCount, startedCount+expiredCount+queue.writes.size)
}
