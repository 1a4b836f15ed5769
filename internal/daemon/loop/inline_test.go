package loop

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
)

// inlineTask is an env.InlineTask of two functions.
type inlineTask struct {
	run    func(beforeWait func())
	finish func()
}

func (t *inlineTask) Run()                        { t.run(func() {}) }
func (t *inlineTask) RunInline(beforeWait func()) { t.run(beforeWait) }
func (t *inlineTask) Finish()                     { t.finish() }
func (t *inlineTask) IsSmall() bool               { return true }

// Every third task waits for the Machine, which would be a deadlock on the Machine's thread.
func TestInlineTaskLeavesTheLoopBeforeItWaits(t *testing.T) {
	const queueCount, taskCount = 4, 500
	l := newLoop(t)
	var runCounts [queueCount]int
	finishedQueueCount := 0
	var submitTask func(queue env.Queue, index int)
	submitTask = func(queue env.Queue, index int) {
		require.Equal(t, index, runCounts[queue])
		if index == taskCount {
			if finishedQueueCount++; finishedQueueCount == queueCount {
				l.Stop(context.Canceled)
			}
			return
		}
		run := func(beforeWait func()) {
			for range 2 {
				if index%3 == 0 {
					beforeWait()
					_ = l.Call(t.Context(), func() {})
				}
			}
			runCounts[queue]++
		}
		l.SubmitTask(env.QueueApply+queue, &inlineTask{run: run, finish: func() { submitTask(queue, index+1) }})
	}
	for queue := range env.Queue(queueCount) {
		l.Post(func() { submitTask(queue, 0) })
	}
	require.ErrorIs(t, l.Run(&testMachine{}), context.Canceled)
	l.WaitForTasks()
	require.Equal(t, queueCount, finishedQueueCount)
}
