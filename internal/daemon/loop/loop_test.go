package loop

import (
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
)

type testMachine struct {
	onFrame   func(env.Lane, []byte)
	onAdvance func() env.Instant
}

func (m *testMachine) ReceiveFrame(lane env.Lane, frame []byte) { m.onFrame(lane, frame) }

func (m *testMachine) Advance() env.Instant {
	if m.onAdvance == nil {
		return env.Never
	}
	return m.onAdvance()
}

func newLoop(tb testing.TB) *Loop {
	l, err := New(tb.Context(), nil)
	require.NoError(tb, err)
	return l
}

func TestTasksFinishInSubmissionOrder(t *testing.T) {
	l := newLoop(t)
	errDone := errors.New("done")
	var ran, finished, expected []int
	l.Post(func() {
		for i := range 1000 {
			expected = append(expected, i)
			env.SubmitFunc(l, env.QueueLog, func() { ran = append(ran, i) }, func() { finished = append(finished, i) })
		}
		env.SubmitFunc(l, env.QueueLog, func() {}, func() { l.Stop(errDone) })
	})
	require.ErrorIs(t, l.Run(&testMachine{}), errDone)
	l.WaitForTasks()
	require.Equal(t, expected, ran)
	require.Equal(t, expected, finished)
	require.ErrorIs(t, l.Call(t.Context(), func() {}), ErrStopped)
}

// The timer is the only input. Each deadline costs one call of Advance, so none fires early or is lost.
func TestAdvanceRunsAtItsDeadline(t *testing.T) {
	const deadlineCount = 50
	l := newLoop(t)
	deadline, reachedCount, callCount := l.GetInstant().Add(time.Millisecond), 0, 0
	machine := &testMachine{onAdvance: func() env.Instant {
		callCount++
		if now := l.GetInstant(); now >= deadline {
			deadline = now.Add(time.Duration(reachedCount) * 20 * time.Microsecond)
			if reachedCount++; reachedCount == deadlineCount {
				l.Stop(context.Canceled)
			}
		}
		return deadline
	}}
	require.ErrorIs(t, l.Run(machine), context.Canceled)
	l.WaitForTasks()
	require.LessOrEqual(t, callCount, deadlineCount+2, "the start of Run and of the timer add one call each")
}

// The race detector reports two goroutines that run the Machine at once.
func TestConcurrentSendersKeepTheirOrder(t *testing.T) {
	const senderCount, frameCount = 8, 5000
	l := newLoop(t)
	var counts [senderCount]int
	totalCount, misorderedCount := 0, 0
	machine := &testMachine{onFrame: func(_ env.Lane, frame []byte) {
		if frame[1] != byte(counts[frame[0]]) {
			misorderedCount++
		}
		counts[frame[0]]++
		if totalCount++; totalCount == senderCount*frameCount {
			l.Stop(context.Canceled)
		}
	}}
	l.Post(func() {
		for sender := range byte(senderCount) {
			go func() {
				for index := range frameCount {
					l.ReceiveFrame(env.LaneForeground, []byte{sender, byte(index)})
					runtime.Gosched()
				}
			}()
		}
	})
	require.ErrorIs(t, l.Run(machine), context.Canceled)
	require.Zero(t, misorderedCount)
}

func TestFullInboxBlocksDataButNotControlFrames(t *testing.T) {
	l := newLoop(t)
	receiveFrame := func(lane env.Lane, size int) {
		l.WaitForCapacity(lane)
		l.ReceiveFrame(lane, make([]byte, size))
	}
	receiveFrame(env.LaneForeground, maxInboxSize+1)
	var isBulkAccepted atomic.Bool
	go func() {
		receiveFrame(env.LaneBulk, 0)
		isBulkAccepted.Store(true)
	}()
	require.Never(t, isBulkAccepted.Load, 100*time.Millisecond, 10*time.Millisecond)
	receiveFrame(env.LaneControl, 0)
	var lanes []env.Lane
	machine := &testMachine{onFrame: func(lane env.Lane, _ []byte) {
		if lanes = append(lanes, lane); len(lanes) == 3 {
			l.Stop(context.Canceled)
		}
	}}
	require.ErrorIs(t, l.Run(machine), context.Canceled)
	require.Equal(t, []env.Lane{env.LaneForeground, env.LaneControl, env.LaneBulk}, lanes)
}
